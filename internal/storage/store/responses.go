package store

// maxRetainedResponseBytes bounds the buffers that one entry with large values leaves behind.
const maxRetainedResponseBytes = 4 * maxResultBytes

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
	batchIndex              int
	resultsEnd, unservedEnd int
}

func (r *responses) reset() {
	if cap(r.outcome.Results)+cap(r.outcome.Unserved) > maxRetainedResponseBytes {
		*r = responses{}
	}
	r.outcome.reset()
	r.parts = r.parts[:0]
	r.partStart = 0
}

func (r *responses) isPartFull() bool { return len(r.outcome.Results)-r.partStart >= maxResultBytes }

func (r *responses) endPart(batchIndex int) {
	r.partStart = len(r.outcome.Results)
	r.parts = append(r.parts, responsePart{batchIndex, len(r.outcome.Results), len(r.outcome.Unserved)})
}

func (r *responses) deliver(responder Responder) {
	var previous responsePart
	for _, part := range r.parts {
		r.delivered.Results = r.outcome.Results[previous.resultsEnd:part.resultsEnd:part.resultsEnd]
		r.delivered.Unserved = r.outcome.Unserved[previous.unservedEnd:part.unservedEnd:part.unservedEnd]
		responder.Respond(part.batchIndex, &r.delivered)
		previous = part
	}
}
