package datapath

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// neighborRetention covers the stale requests that a client has in flight when it learns of a cut.
const neighborRetention = time.Second

// neighborHistory is the recipients that have recently been sent the neighbors of a redirected key. Those are a hundred
// times the size of the key's own route, and each recipient has thousands of stale requests in flight after a cut.
// Every redirect still has its own route, so a recipient that has missed the neighbors only needs more redirects.
type neighborHistory struct {
	sent map[sentNeighborhood]struct{}
	// endTime is when sent is emptied.
	endTime time.Duration
}

type sentNeighborhood struct {
	conn      transport.Conn
	recipient uint32
	ownership.Neighborhood
}

func (h *neighborHistory) expire(now time.Duration) {
	if now >= h.endTime {
		h.sent = nil
	}
}

// needsNeighbors reports whether the current request's recipient lacks neighborhood, and assumes that it gets it.
func (d *dispatcher) needsNeighbors(neighborhood ownership.Neighborhood) bool {
	h := &d.sentNeighbors
	key := sentNeighborhood{d.context.conn, d.context.channel & wire.ChannelRecipientMask, neighborhood}
	if _, isSent := h.sent[key]; isSent {
		return false
	}
	if h.sent == nil {
		h.sent = map[sentNeighborhood]struct{}{}
		h.endTime = d.now + neighborRetention
	}
	h.sent[key] = struct{}{}
	return true
}
