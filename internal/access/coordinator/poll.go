package coordinator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// poll sends parts of a call in parallel, and collects their results within the call's limit of values.
type poll struct {
	call  *call
	votes []vote
	// awaitedCount is the number of votes that are missing, and valueSize the size of the values in the others.
	awaitedCount  atomic.Int32
	valueSize     atomic.Int64
	hasFailedVote atomic.Bool
	handleVotes   func()
	// setOptions, unless nil, completes the operation of the vote at an index.
	setOptions func(index int, options *wire.Options)
	// rewrittenSize is the size of the stored values that the prepares have copied into their intents.
	rewrittenSize atomic.Uint64
}

// vote is the outcome of one part.
type vote struct {
	// status is 0 if the operation failed with err.
	status wire.Status
	err    error
	// result is the encoded [wire.TransactionResult], if there is one and the values are within the limit.
	result []byte
	// The part has run from sendTime to receiveTime, on the monotonic clock.
	sendTime    time.Duration
	receiveTime time.Duration
	// advice accompanies wire.StatusConflict, or is 0.
	advice wire.Advice
	// anchorHash is empty, or the [wire.HashAnchor] that accompanies wire.AdviceAnchor.
	anchorHash []byte
	// timeEnd is the ExpiresAt of the operation's result.
	timeEnd int64
	// responseTime is the group's time after it has applied the operation, for a call that locks.
	responseTime int64
}

// getSteps returns the results of the steps in a vote that has a result.
func (v *vote) getSteps() []byte {
	var decoded wire.TransactionResult
	_ = decoded.Decode(v.result) // Whoever decodes the steps finds them missing.
	return decoded.Steps
}

// requestVotes adds votes until there are voteCount, and runs handleVotes after the last. getPart returns the key
// and the body of the operation for the vote at an index.
func (p *poll) requestVotes(
	opcode wire.Opcode, voteCount int, getPart func(index int) ([]byte, wire.Transaction), handleVotes func(),
) {
	firstIndex := len(p.votes)
	p.votes = append(p.votes, make([]vote, voteCount-firstIndex)...)
	p.submitParts(opcode, firstIndex, getPart, handleVotes)
}

// submitParts submits the parts from firstIndex on. Those that find the sender overloaded follow the earlier votes.
func (p *poll) submitParts(
	opcode wire.Opcode, firstIndex int, getPart func(index int) ([]byte, wire.Transaction), handleVotes func(),
) {
	c := p.call
	p.handleVotes = handleVotes
	p.awaitedCount.Store(1) // It keeps the last vote from continuing the call during this loop.
	hasSubmitted := false
	handleVote := p.handleVote
	now := c.coordinator.config.Platform.Monotonic()
	var value []byte
	for index := firstIndex; index < len(p.votes); index++ {
		key, body := getPart(index)
		value = body.Append(slices.Grow(value[:0], maxHeaderSize+len(body.Anchor)+len(body.Steps)))
		operation := c.newOperation(opcode, key, value, c.limit)
		if p.setOptions != nil {
			p.setOptions(index, &operation.Options)
		}
		p.votes[index].sendTime = now
		p.awaitedCount.Add(1)
		err := c.sender.Submit(operation, c.deadline, handleVote, uint64(index))
		if hasSubmitted && errors.Is(err, dispatch.ErrOverloaded) {
			nextIndex := index
			p.handleVotes = func() { p.submitParts(opcode, nextIndex, getPart, handleVotes) }
			p.awaitedCount.Add(-1)
			break
		} else if err != nil {
			handleVote(uint64(index), nil, err)
		}
		hasSubmitted = hasSubmitted || err == nil
	}
	p.countVote()
}

// handleVote may run for several parts at once.
func (p *poll) handleVote(index uint64, result *wire.Result, err error) {
	defer p.countVote()
	received := &p.votes[index]
	received.receiveTime = p.call.coordinator.config.Platform.Monotonic()
	if err != nil {
		received.err = err
		return
	}
	received.status = result.Status
	if p.call.lock != nil {
		received.responseTime = p.call.coordinator.config.Submitter.GetClusterTime()
	}
	received.timeEnd = result.ExpiresAt
	limit := int64(p.call.limit)
	switch {
	case result.Status == wire.StatusValueTooLarge:
		size, _ := binary.Uvarint(result.Value)
		p.valueSize.Add(max(int64(uint32(size)), limit+1))
		return
	case result.Status == wire.StatusOK:
		p.rewrittenSize.Add(result.Revision)
		var size int64
		size, received.err = measureValues(result.Value, len(p.call.results))
		if p.valueSize.Add(size) > limit {
			return
		}
	case result.Status == wire.StatusConflict:
		received.advice = wire.Advice(result.Revision)
		received.anchorHash = bytes.Clone(result.Value)
		return
	case !result.Status.IsStepFailure():
		return
	case p.hasFailedVote.Swap(true):
		return // One failure decides, and each may hold a large value.
	}
	received.result = bytes.Clone(result.Value)
	p.call.coordinator.pendingBytes.Add(int64(len(received.result)))
}

// measureValues returns the size of the values in an encoded [wire.TransactionResult].
func measureValues(encoded []byte, stepCount int) (size int64, err error) {
	var decoded wire.TransactionResult
	if err := decoded.Decode(encoded); err != nil {
		return 0, err
	}
	err = visitResults(decoded.Steps, stepCount, func(_ int, result wire.Result) { size += int64(len(result.Value)) })
	return size, err
}

// recordLatencies passes the votes to t. getGroup returns the group of the vote at an index.
func (p *poll) recordLatencies(t *ticket, kind roundKind, getGroup func(index int) uint64) {
	for index := range p.votes {
		v := &p.votes[index]
		t.recordRound(getGroup(index), kind, v.receiveTime-v.sendTime, v.err)
	}
}

func (p *poll) countVote() {
	if p.awaitedCount.Add(-1) == 0 {
		p.handleVotes()
	}
}

// objection is the weightiest reason among the votes why a call cannot go on. At most one field is set.
type objection struct {
	// failed is a vote with a failed step.
	failed *vote
	// excessSize is a size that the values reach, and that exceeds the limit.
	excessSize int64
	err        error
	// retryStatus is the status of a vote that another attempt may not get.
	retryStatus wire.Status
}

// findObjection reports whether any vote keeps the call from going on.
func (p *poll) findObjection() (_ objection, found bool) {
	var err error
	var retryStatus wire.Status
	for index := range p.votes {
		switch v := &p.votes[index]; {
		case v.status.IsStepFailure() && v.result != nil:
			return objection{failed: v}, true
		case errors.Is(v.err, dispatch.ErrResultExpired), v.status == wire.StatusAborted:
			retryStatus = wire.StatusAborted
		case v.err != nil:
			err = cmp.Or(err, v.err)
		case v.status != wire.StatusOK:
			retryStatus = cmp.Or(retryStatus, v.status)
		}
	}
	switch size := p.valueSize.Load(); {
	case size > int64(p.call.limit):
		return objection{excessSize: size}, true
	case err != nil:
		return objection{err: err}, true
	}
	return objection{retryStatus: retryStatus}, retryStatus != 0
}

// reportObjection ends c with o, which has no retryStatus.
func (c *call) reportObjection(o objection) {
	switch {
	case o.failed != nil:
		c.reportResult(&wire.Result{Status: o.failed.status, Value: o.failed.result}, nil)
	case o.err != nil:
		c.reportNotApplied(o.err)
	default:
		c.reportResult(newTooLargeResult(o.excessSize), nil)
	}
}

func newTooLargeResult(size int64) *wire.Result {
	return &wire.Result{Status: wire.StatusValueTooLarge, Value: binary.AppendUvarint(nil, uint64(size))}
}

// joinResults returns the results of the steps of all votes, which have no objection.
func (p *poll) joinResults() (encoded []byte) {
	if len(p.votes) == 1 {
		return p.votes[0].getSteps()
	}
	for index := range p.votes {
		encoded = append(encoded, p.votes[index].getSteps()...)
	}
	return encoded
}

// getTimeBounds returns the instants that the votes permit, which have no objection.
func (p *poll) getTimeBounds() (bounds wire.TimeBounds) {
	for index := range p.votes {
		var decoded wire.TransactionResult
		_ = decoded.Decode(p.votes[index].result) // measureValues has decoded it.
		bounds.Intersect(wire.TimeBounds{Min: decoded.Time, End: p.votes[index].timeEnd})
	}
	return bounds
}

// reset discards the votes. Results that were taken from them stay valid.
func (p *poll) reset() {
	size := 0
	for index := range p.votes {
		size += len(p.votes[index].result)
	}
	p.call.coordinator.pendingBytes.Add(-int64(size))
	p.votes = nil
	p.valueSize.Store(0)
	p.rewrittenSize.Store(0)
	p.hasFailedVote.Store(false)
}
