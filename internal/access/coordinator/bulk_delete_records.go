package coordinator

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxCommitDelay bounds the log time from the last prepare to a commit that needs a claim. The claim must last for the
// retention of the commit, and outlives its own by 30 s.
const maxCommitDelay = 20 * time.Second

// deleteRecords is the idempotency records of a [bulkDelete]. Those methods that every delete calls accept nil.
//
// Normally the first key is the anchor, and the commit stores the only record. But each intent holds the anchor, so a
// long first key among thousands can exceed wire.MaxBulkSize. The shortest key is then the anchor, and there are three:
//
//   - The claim, under the first key and the caller's idempotency key, precedes the commit. It refuses other arguments.
//     If the other records have expired, it gives the commit of a repeat its age, so the anchor's group refuses that.
//   - The commit stores the result under the anchor and digest.
//   - A copy of the result, under the first key and digest, answers a repeat while the anchor's group is down.
type deleteRecords struct {
	call           *bulkCall
	firstKey       []byte
	anchor         []byte
	idempotencyKey []byte
	// digest covers the idempotency key and the keys.
	digest []byte
	// firstAttempt has its age at startTime.
	firstAttempt FirstAttempt
	startTime    time.Duration
	// mayHaveClaim is set once this call may have stored the claim. claimTime is its log time, if an attempt has found it.
	mayHaveClaim bool
	claimTime    int64
}

func newDeleteRecords(call *bulkCall, request *BulkDelete) *deleteRecords {
	hash := sha256.New()
	hash.Write(wire.AppendBytes(nil, request.IdempotencyKey))
	for _, key := range request.Keys {
		hash.Write(wire.AppendBytes(nil, key))
	}
	return &deleteRecords{
		call:           call,
		firstKey:       request.Keys[0],
		idempotencyKey: request.IdempotencyKey,
		digest:         hash.Sum(nil),
		firstAttempt:   request.FirstAttempt,
		startTime:      call.now(),
	}
}

// selectAnchor moves the anchor to the front of keys, which are sorted and distinct.
func (r *deleteRecords) selectAnchor(keys [][]byte) {
	size := 0
	for _, key := range keys {
		size += getIntentSize(key, r.firstKey)
	}
	if size <= wire.MaxBulkSize {
		index, _ := slices.BinarySearchFunc(keys, r.firstKey, bytes.Compare)
		keys[0], keys[index] = keys[index], keys[0]
	} else {
		moveShortestToFront(keys, func(key []byte) []byte { return key })
	}
	r.anchor = keys[0]
}

func (r *deleteRecords) needsClaim() bool { return r != nil && !bytes.Equal(r.anchor, r.firstKey) }

func (r *deleteRecords) getFingerprint() uint64 {
	if r == nil {
		return 0
	}
	return binary.LittleEndian.Uint64(r.digest) | 1
}

// listResultKeys returns the keys that may have the result, and its idempotency key.
func (r *deleteRecords) listResultKeys() (keys [][]byte, idempotencyKey []byte) {
	if r.needsClaim() {
		return [][]byte{r.firstKey, r.anchor}, r.digest
	}
	return [][]byte{r.firstKey}, r.idempotencyKey
}

// findResult passes the recorded result of an earlier call to done, or nil and the failure of a lookup, by deadline.
func (r *deleteRecords) findResult(deadline time.Duration, done func(*wire.Result, error)) {
	keys, idempotencyKey := r.listResultKeys()
	awaitedCount := len(keys)
	var failure error
	handleResult := func(_ uint64, result *wire.Result, err error) {
		failure = cmp.Or(failure, err)
		awaitedCount--
		switch {
		case awaitedCount < 0:
		case err == nil && result.Status == wire.StatusOK:
			awaitedCount = 0
			done(result, nil)
		case awaitedCount == 0:
			isOverloaded := errors.Is(failure, dispatch.ErrOverloaded) && !errors.Is(failure, dispatch.ErrRateExceeded)
			if isOverloaded || errors.Is(failure, dispatch.ErrTimeout) || r.call.now() >= deadline {
				r.renewResult()
			}
			done(nil, failure)
		}
	}
	for _, key := range keys {
		lookup := wire.NewRecordLookup(key, idempotencyKey, r.getFingerprint())
		if err := r.call.Sender.Submit(&lookup, deadline, handleResult, 0); err != nil {
			handleResult(0, nil, err)
		}
	}
}

// renewResult keeps the result for the next repeat, because this one has not learned whether there is one. A call that
// states its first attempt is refused once the result has expired, and needs no renewal.
func (r *deleteRecords) renewResult() {
	if r.firstAttempt.Time != 0 {
		return
	}
	keys, idempotencyKey := r.listResultKeys()
	for _, key := range keys {
		renewal := wire.NewRecordRenewal(key, idempotencyKey)
		_ = r.call.Sender.Submit(&renewal, r.call.now()+r.call.getTimeout(), ignoreResult, 0) // The next repeat tries again.
	}
}

// newRecordWrite returns a commit that only stores preparedResults under the first key and idempotencyKey.
func (r *deleteRecords) newRecordWrite(idempotencyKey, preparedResults []byte) wire.Operation {
	body := wire.Transaction{PreparedResults: preparedResults, Fingerprint: r.getFingerprint()}
	commit := wire.Operation{Opcode: wire.OpCommit, Key: r.firstKey, Value: body.Append(nil)}
	commit.IdempotencyKey = idempotencyKey
	return commit
}

// claimFirstKey stores or renews the claim, if the commit needs one. refusal is nil, or the result of the call.
func (r *deleteRecords) claimFirstKey(done func(refusal *wire.Result, err error)) {
	if !r.needsClaim() {
		done(nil, nil)
		return
	}
	claim := r.newRecordWrite(r.idempotencyKey, encodeDeletedCount(0))
	r.firstAttempt.CopyTo(&claim.Options, r.call.now()-r.startTime)
	r.call.runOperation(claim, func(result *wire.Result, err error) {
		r.mayHaveClaim = r.mayHaveClaim || !errors.Is(err, dispatch.ErrNotApplied)
		switch {
		case err != nil:
			done(nil, err)
		case result.Status == wire.StatusIdempotencyMismatch, result.Status == wire.StatusRetentionExceeded:
			done(result, nil)
		case result.Status != wire.StatusOK:
			done(nil, fmt.Errorf("the idempotency record has status %s", result.Status))
		default:
			r.renewClaim(result, done)
		}
	})
}

// renewClaim continues claimFirstKey after stored, the result of the claim.
func (r *deleteRecords) renewClaim(stored *wire.Result, done func(refusal *wire.Result, err error)) {
	header, summary, err := decodeSingleStep(stored)
	switch {
	case err != nil || !summary.Found:
		done(nil, dispatch.ErrResultExpired)
	case !header.IsRepeat:
		done(nil, nil)
	default:
		r.claimTime = header.Time
		// A claim whose age makes the commit fail must expire, or it would fail that of every later call too.
		renewal := wire.NewRecordRenewal(r.firstKey, r.idempotencyKey)
		renewal.SetAttemptAge(r.getClaimAge())
		r.call.runOperation(renewal, func(_ *wire.Result, err error) { done(nil, err) })
	}
}

func (r *deleteRecords) getClaimAge() time.Duration {
	return time.Duration(r.call.coordinator.config.Submitter.GetClusterTime()-r.claimTime) * time.Millisecond
}

// annotateCommit makes commit store the result. instant is the log time of its last prepare, which precedes the claim.
func (r *deleteRecords) annotateCommit(commit *wire.Operation, instant int64) {
	if r == nil {
		return
	}
	commit.IdempotencyKey = r.idempotencyKey
	r.firstAttempt.CopyTo(&commit.Options, r.call.now()-r.startTime)
	if !r.needsClaim() {
		return
	}
	commit.IdempotencyKey = r.digest
	commit.TimeBounds.End = instant + maxCommitDelay.Milliseconds()
	if r.claimTime != 0 {
		commit.SetAttemptAge(max(r.getClaimAge(), time.Duration(commit.AttemptAge)*time.Millisecond))
	}
}

// copyResult stores committed, the successful result of the commit, under the first key, if that is not the anchor.
// Nothing waits for that, and without the copy a repeat needs the anchor's group.
func (r *deleteRecords) copyResult(committed *wire.Result) {
	var decoded wire.TransactionResult
	if r.needsClaim() && decoded.Decode(committed.Value) == nil {
		write := r.newRecordWrite(r.digest, decoded.Steps)
		_ = r.call.Sender.Submit(&write, r.call.now()+cleanupTimeout, ignoreResult, 0)
	}
}

func ignoreResult(uint64, *wire.Result, error) {}
