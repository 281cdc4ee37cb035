package dispatch

import (
	"math/bits"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// bucketsPerLine is the number of buckets in a cache line.
	bucketsPerLine = 8
	minBucketCount = 8 * bucketsPerLine
	// minBucketsPerCall keeps chains short, because each further call of a chain is a cache miss.
	minBucketsPerCall = 4
)

// forwardedCalls finds a forwarded call by its client's session and sequence. It is an intrusive hash table.
//
// A client that resends an operation may have several calls with one session and sequence here. A result
// then serves any of them. That is safe because the client adds up the open attempts of all its sends, and
// each refusal closes exactly one attempt, whichever call it is attributed to.
type forwardedCalls struct {
	// len(buckets) is a power of two.
	buckets []*call
	count   int
	// multiplier is random and odd, so that no client can choose sequences that collide.
	multiplier uint64
}

func newForwardedCalls(random uint64) forwardedCalls {
	return forwardedCalls{buckets: make([]*call, minBucketCount), multiplier: random | 1}
}

// getBucket puts consecutive sequences in one cache line.
func (t *forwardedCalls) getBucket(session wire.SessionID, sequence uint64) **call {
	hash := (session.Random*t.multiplier + sequence/bucketsPerLine) * t.multiplier
	index, _ := bits.Mul64(hash, uint64(len(t.buckets)))
	return &t.buckets[index^sequence%bucketsPerLine]
}

func (t *forwardedCalls) link(c *call) {
	bucket := t.getBucket(c.sessionID, c.sequence)
	c.bucketNext = *bucket
	*bucket = c
}

func (t *forwardedCalls) add(c *call) {
	if minBucketsPerCall*t.count >= len(t.buckets) {
		previousBuckets := t.buckets
		t.buckets = make([]*call, 2*len(previousBuckets))
		for _, moved := range previousBuckets {
			for moved != nil {
				next := moved.bucketNext
				t.link(moved)
				moved = next
			}
		}
	}
	t.link(c)
	t.count++
}

func (t *forwardedCalls) remove(c *call) {
	link := t.getBucket(c.sessionID, c.sequence)
	for *link != c {
		link = &(*link).bucketNext
	}
	*link = c.bucketNext
	c.bucketNext = nil
	t.count--
}

// find returns a call with session and sequence that has an open attempt, preferably on p, or nil.
func (t *forwardedCalls) find(session wire.SessionID, sequence uint64, p *peer) (found *call) {
	for c := *t.getBucket(session, sequence); c != nil; c = c.bucketNext {
		if c.sequence != sequence || c.sessionID != session || c.openAttempts == 0 {
			continue
		}
		if c.peer == p {
			return c
		}
		found = c
	}
	return found
}
