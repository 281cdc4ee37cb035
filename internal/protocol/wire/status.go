package wire

import "fmt"

// Status is the outcome of one attempt of an operation. Its values are part of the wire and stored formats.
//
// A final status is the outcome of the operation. Any other says that this attempt did not and will not
// apply, and says nothing about earlier attempts.
type Status uint8

// The statuses. Each has a row in statusTable.
const (
	// StatusOK: the operation ran. A get, delete or expire of an absent key has Found false.
	StatusOK Status = iota + 1
	// StatusConditionFailed: nothing changed; the result describes the current record.
	StatusConditionFailed
	// StatusOutOfBounds: the increment would cross a bound; Value is the current value.
	StatusOutOfBounds
	// StatusOverflow: the increment would overflow int64; Value is the current value.
	StatusOverflow
	// StatusNotInteger: the value is not canonical decimal int64 text.
	StatusNotInteger
	// StatusUnknown: the operation may have applied, but its result is no longer stored.
	StatusUnknown
	// StatusRedirect: the route is stale; Response.Routes has newer ones.
	StatusRedirect
	// StatusNotLeader: send to Response.Leader, or to another replica if that is empty.
	StatusNotLeader
	// StatusRetry: the group cannot serve the key yet. The client keeps its route.
	StatusRetry
	// StatusOverloaded: the route's load was shed; hold it back for Response.RetryAfter.
	StatusOverloaded
	// StatusSessionExpired: the session's start time is outside the accepted interval. A new session
	// can use Response.Time. With Result.Found, the session has recorded the refusal, so no attempt with that
	// sequence has applied or will.
	StatusSessionExpired
	// StatusDiskFull: the group refuses writes until it has disk space.
	StatusDiskFull
	// StatusPermissionDenied: the credential does not permit the operation.
	StatusPermissionDenied
	// StatusIdempotencyMismatch: nothing changed, because the idempotency key was used with other arguments.
	StatusIdempotencyMismatch
	// StatusRetentionExceeded: nothing changed. The idempotency key has no record, and its first attempt is so old
	// that an earlier call with that key may have applied.
	StatusRetentionExceeded
	// StatusWrongGroup: the node is no replica of Request.Group, so the client's address is stale.
	StatusWrongGroup
	// StatusValueTooLarge: the value exceeds the get's Limit. Value is its size, as an unsigned varint.
	StatusValueTooLarge
	// StatusNotOwned: nothing changed, because the group of the transaction's anchor cannot run some of its steps.
	StatusNotOwned
	// StatusConflict: nothing changed, because a key is locked by an older transaction. No condition has failed.
	StatusConflict
	// StatusAborted: nothing changed, because the transaction's ID was resolved as aborted, or its start time is outside
	// the accepted interval. A new ID can use Response.Time.
	StatusAborted
	// StatusLocked: the operation has waited in vain for a transaction's lock. The route is healthy, and the next
	// attempt needs no delay.
	StatusLocked
	// StatusFenced: nothing changed, because a later run of the [FencingToken]'s job has written. The result's
	// Revision is the epoch of that run.
	StatusFenced
	// StatusOutdatedUsers: the node has newer users than Request.UsersVersions. If the sender lacks them, the Value of
	// one such result for each frame is an encoded pb.UserTable.
	StatusOutdatedUsers
	// StatusInFeed: nothing changed, because the key of a step with [Options.OmitsWrites] is in a feed. Value is the
	// prefix of that feed.
	StatusInFeed

	// StatusCount exceeds every status. A result's encoding can hold 32.
	StatusCount
)

var statusTable = [StatusCount]struct {
	name    string
	isFinal bool
}{
	StatusOK:                  {"ok", true},
	StatusConditionFailed:     {"condition_failed", true},
	StatusOutOfBounds:         {"out_of_bounds", true},
	StatusOverflow:            {"overflow", true},
	StatusNotInteger:          {"not_integer", true},
	StatusUnknown:             {"unknown", true},
	StatusRedirect:            {"redirect", false},
	StatusNotLeader:           {"not_leader", false},
	StatusRetry:               {"retry", false},
	StatusOverloaded:          {"overloaded", false},
	StatusSessionExpired:      {"session_expired", false},
	StatusDiskFull:            {"disk_full", false},
	StatusPermissionDenied:    {"permission_denied", false},
	StatusIdempotencyMismatch: {"idempotency_mismatch", true},
	StatusRetentionExceeded:   {"retention_exceeded", true},
	StatusWrongGroup:          {"wrong_group", false},
	StatusValueTooLarge:       {"value_too_large", true},
	StatusNotOwned:            {"not_owned", true},
	StatusConflict:            {"conflict", true},
	StatusAborted:             {"aborted", true},
	StatusLocked:              {"locked", false},
	StatusFenced:              {"fenced", true},
	StatusOutdatedUsers:       {"outdated_users", false},
	StatusInFeed:              {"in_feed", true},
}

// IsKnown reports whether this build defines the status.
func (s Status) IsKnown() bool { return s >= StatusOK && s < StatusCount }

// IsFinal reports whether s is the outcome of the operation, not only of one attempt.
func (s Status) IsFinal() bool { return s < StatusCount && statusTable[s].isFinal }

// IsStepFailure reports whether s says that the key's record or feed did not permit the operation.
func (s Status) IsStepFailure() bool {
	return s >= StatusConditionFailed && s <= StatusNotInteger || s == StatusInFeed
}

func (s Status) String() string {
	if !s.IsKnown() {
		return fmt.Sprintf("status(%d)", uint8(s))
	}
	return statusTable[s].name
}
