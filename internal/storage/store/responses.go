package store

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

// maxRetainedResponseBytes bounds the buffers that one entry with large values leaves behind.
const maxRetainedResponseBytes = 1 << 20

// responses is the outcomes of an entry's operations. It is filled under the store's mutex, and delivered
// after that is released, so that neither sockets nor the caller's locks delay readers.
type responses struct {
	outcome Outcome
	parts   []responsePart
	// partStart is the offset in outcome.Results of the open part.
	partStart int
	// delivered is the argument of Respond, which would otherwise be allocated.
	delivered Outcome
}

// responsePart is the outcome of a batch, or of a part of one with large results.
type responsePart struct {
	batchIndex                         int
	resultsEnd, unservedEnd, lockedEnd int
}

func (r *responses) reset() {
	if cap(r.outcome.Results)+cap(r.outcome.Unserved) > maxRetainedResponseBytes {
		*r = responses{}
	}
	r.outcome.reset()
	r.parts = r.parts[:0]
	r.partStart = 0
}

// addLocked leaves operation unanswered because key has an intent. No part ends within such a chain, which
// adds no results.
func (r *responses) addLocked(key []byte, operation *decodedOperation) {
	if operation.Flags&wire.FlagChained == 0 {
		r.outcome.Locked = append(r.outcome.Locked, LockedOperations{Key: key, Operations: operation.encoded})
		return
	}
	chain := &r.outcome.Locked[len(r.outcome.Locked)-1]
	chain.Operations = chain.Operations[:len(chain.Operations)+len(operation.encoded)]
}

func (r *responses) isPartFull() bool { return len(r.outcome.Results)-r.partStart >= maxResultBytes }

func (r *responses) endPart(batchIndex int) {
	r.partStart = len(r.outcome.Results)
	r.parts = append(r.parts, responsePart{
		batchIndex, len(r.outcome.Results), len(r.outcome.Unserved), len(r.outcome.Locked),
	})
}

func (r *responses) deliver(responder Responder) {
	var previous responsePart
	for _, part := range r.parts {
		r.delivered.Results = r.outcome.Results[previous.resultsEnd:part.resultsEnd:part.resultsEnd]
		r.delivered.Unserved = r.outcome.Unserved[previous.unservedEnd:part.unservedEnd:part.unservedEnd]
		r.delivered.Locked = r.outcome.Locked[previous.lockedEnd:part.lockedEnd]
		responder.Respond(part.batchIndex, &r.delivered)
		previous = part
	}
}
