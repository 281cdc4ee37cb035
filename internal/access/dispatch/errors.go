package dispatch

import (
	"errors"
	"fmt"
)

// Every [Error] matches exactly one of these two with errors.Is.
var (
	// ErrNotApplied reports that no attempt of the operation changed anything, and that none will.
	ErrNotApplied = errors.New("not applied")
	// ErrUnknownOutcome reports that a write may have applied, or may still apply, at most once.
	ErrUnknownOutcome = errors.New("outcome unknown")
)

// The causes of an [Error], besides wire.ErrInvalidOperation.
var (
	ErrTimeout          = errors.New("timed out")
	ErrOverloaded       = errors.New("overloaded")
	ErrDiskFull         = errors.New("the group refuses writes until it has disk space")
	ErrPermissionDenied = errors.New("permission denied")
	ErrResultExpired    = errors.New("the group no longer stores the result of the write")
	// ErrSessionExpired fails only forwarded operations, whose client must start a new session.
	ErrSessionExpired = errors.New("the group does not accept the session")
	ErrClosed         = errors.New("the client is closed")
	// ErrOutdatedGateway fails only the operations of a client whose gateway is of an earlier release.
	ErrOutdatedGateway = errors.New("the gateway's release lacks a feature of the operation")
)

var errOutsideGrant = fmt.Errorf("%w: the user's role or prefixes exclude the operation", ErrPermissionDenied)

var errStandby = fmt.Errorf("%w: the cluster is a standby, or has an unfinished restore of an archive",
	ErrPermissionDenied)

// ErrRateExceeded is the ErrOverloaded of a user that sends more than its rate.
var ErrRateExceeded = fmt.Errorf("%w: the user has exceeded its rate", ErrOverloaded)

// NoLeaderMessage is part of an ErrTimeout if the engine reached no leader. The clients of a gateway match it.
const NoLeaderMessage = "the key's group has no reachable leader"

// FinalRefusalMessage is part of an ErrSessionExpired if no attempt with the operation's sequence has applied or will,
// whichever path it took. The clients of a gateway match it.
const FinalRefusalMessage = "every attempt is refused"

var errFinalRefusal = fmt.Errorf("%w: %s", ErrSessionExpired, FinalRefusalMessage)

// StartRefusalMessage is part of an ErrOverloaded if a transaction has waited for a group without starting. The clients
// of a gateway match it, and do not repeat the call.
const StartRefusalMessage = "a group of the transaction has no capacity for it"

var errStartRefused = fmt.Errorf("%w: %s", ErrOverloaded, StartRefusalMessage)

// Error is the failure of an operation.
type Error struct {
	Cause error
	// Unknown is set if a write has an attempt that no server refused.
	Unknown bool
}

func (e *Error) Error() string { return e.getOutcome().Error() + ": " + e.Cause.Error() }

// Unwrap returns the outcome and the cause.
func (e *Error) Unwrap() []error { return []error{e.getOutcome(), e.Cause} }

func (e *Error) getOutcome() error {
	if e.Unknown {
		return ErrUnknownOutcome
	}
	return ErrNotApplied
}

// describeTimeout returns ErrTimeout with situation and, unless it is nil, the text of lastError.
func describeTimeout(situation string, lastError error) error {
	if lastError != nil {
		situation += ": " + lastError.Error()
	}
	return fmt.Errorf("%w: %s", ErrTimeout, situation)
}
