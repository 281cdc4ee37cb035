package transport

import "time"

const (
	// kindProgress is an empty frame that tells the peer that a frame of it is still arriving. No handler gets
	// it. Its value is part of the wire format.
	kindProgress Kind = 255
	// progressInterval is the least time between two steps of a slow frame's progress.
	progressInterval = 40 * time.Millisecond
)

// ProgressCounter is a connection on which a frame takes time to transfer.
type ProgressCounter interface {
	// CountProgress returns a number that grows while a slow frame is advancing, in either direction.
	CountProgress() uint64
}

// ProgressWatch lets a failure detector tell a slow transfer from a silent peer. The zero value is ready for use.
type ProgressWatch struct{ count uint64 }

// HasAdvanced reports whether conn is a [ProgressCounter] whose count has changed since the last call.
func (w *ProgressWatch) HasAdvanced(conn interface{ Close() }) bool {
	previousCount := w.count
	if counter, isCounter := conn.(ProgressCounter); isCounter {
		w.count = counter.CountProgress()
	}
	return w.count != previousCount
}

func (c *tcpConn) CountProgress() uint64 { return c.progressCount.Load() }

// ClientProgressCounter is a network on which the frames of clients take time to arrive.
type ClientProgressCounter interface {
	// CountClientProgress returns a number that grows while a listener is receiving a slow frame from a client.
	CountClientProgress() uint64
}

// CountClientProgress implements [ClientProgressCounter].
func (t *TCP) CountClientProgress() uint64 { return t.clientProgressCount.Load() }

// recordProgress follows a read that has left a frame incomplete. isFrameStart is set if it began in that read.
func (r *frameReader) recordProgress(isFrameStart bool) {
	c := r.conn
	now := time.Now()
	if isFrameStart {
		r.progressTime = now
	} else if now.Sub(r.progressTime) >= progressInterval {
		r.progressTime = now
		c.progressCount.Add(1)
		if c.largeFrames != nil { // Only the accepted connection of a client has a budget.
			c.network.clientProgressCount.Add(1)
		}
		if c.QueuedBytes() == 0 {
			c.Send(kindProgress, nil)
		}
	}
}
