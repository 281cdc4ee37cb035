package gateway

import (
	"fmt"
	"time"
)

// abortLine cannot interrupt a reply, so a late and large write needs the rate of the link before it begins. A RESP3
// attribute measures that: go-redis skips it, and abortLine may follow it.
const (
	// minLinkRate is the assumed rate of a link that is not measured, in bytes per second.
	minLinkRate = float64(minRefusalSize * time.Second / abortMargin)
	// maxLinkBurstSize is the output that a token bucket may pass at once, and so shows no rate.
	maxLinkBurstSize = 64 << 10
	// maxPaddingSize bounds the padding in transit.
	maxPaddingSize = 1 << 20
)

// paddingBlock is never modified.
var paddingBlock [16 << 10]byte

// waitForLinkRate precedes a write of size bytes. It returns once the link has shown a rate at which those arrive
// before the client's timeout, or else aborts the call.
func (a *abort) waitForLinkRate(size int) {
	c := a.connection
	if size <= minRefusalSize || !c.library.skipsAttributes || !a.isMonitored() {
		return
	}
	clock := a.server.platform
	startTime := clock.Monotonic()
	abortTime := a.writeStart + c.library.callTimeout - abortMargin
	if startTime-a.writeStart < readAheadAge || startTime >= abortTime {
		return
	}
	for sentSize := c.rawSocket.getUnacknowledgedSize(); a.isMonitored() && !c.writer.isBroken; a.checkPipeline() {
		queueSize := c.rawSocket.getUnacknowledgedSize()
		now := clock.Monotonic()
		acknowledgedSize := sentSize - queueSize
		if measuredSize := acknowledgedSize - maxLinkBurstSize; measuredSize > 0 {
			a.linkRate = float64(measuredSize) / max(now-startTime, time.Microsecond).Seconds()
		}
		capacity := int(max(a.linkRate, minLinkRate) * (abortTime - now).Seconds())
		if queueSize+size <= capacity+minRefusalSize {
			return
		}
		if now >= abortTime {
			a.start()
			return
		}
		// The padding in transit doubles with each round trip, as the window of TCP does.
		windowSize := max(min(acknowledgedSize, capacity, maxPaddingSize), 2*len(paddingBlock))
		if blockCount := (windowSize - queueSize) / len(paddingBlock); blockCount > 0 {
			a.writePadding(blockCount)
			sentSize += blockCount * len(paddingBlock)
		} else {
			time.Sleep(time.Millisecond)
		}
	}
}

// writePadding writes an attribute before the output, which always begins with a reply or an element of one.
func (a *abort) writePadding(blockCount int) {
	o := &a.connection.output
	chunks := o.chunks
	buffer := o.Buffer
	size := blockCount * len(paddingBlock)
	o.chunks = [][]byte{fmt.Appendf(nil, "|1\r\n+padding\r\n$%d\r\n", size)}
	for range blockCount {
		o.chunks = append(o.chunks, paddingBlock[:])
	}
	o.Buffer = []byte("\r\n")
	a.connection.writer.writeChunks()
	o.chunks = chunks
	o.Buffer = buffer
	a.outputSize += size
}
