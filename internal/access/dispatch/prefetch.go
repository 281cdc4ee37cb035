package dispatch

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

// Calls and routes have left the CPU's cache by the time that a task needs them. Each loop in this file only
// reads what the task will read, in iterations that do not depend on each other, so that the misses overlap.
// Go has no prefetch instruction, so the values are added to Engine.prefetchSum.

// prefetchSize is the number of calls whose memory is read together.
const prefetchSize = 32

func (c *call) readCacheLines() int {
	return int(c.deadline) + int(c.sequence) + int(c.size) + len(c.encoded)
}

// prefetchRoutes sets the route of each of calls, or nil.
func (e *Engine) prefetchRoutes(calls []*call) {
	sum := 0
	for _, c := range calls {
		sum += c.readCacheLines() + int(c.encoded[0]) + int(c.encoded[len(c.encoded)-1])
	}
	for _, c := range calls {
		c.route = e.routes.find(c.getKey())
	}
	for _, c := range calls {
		if c.route != nil {
			sum += int(c.route.inFlightCount) + int(c.route.Generation)
		}
	}
	e.prefetchSum += sum
}

// prefetchAnsweredCalls reads the forwarded calls that the first responses of frames answer.
func (e *Engine) prefetchAnsweredCalls(frames []byte) {
	var buckets [prefetchSize]**call
	count := 0
	var response wire.Response
	var result wire.Result
	for count < len(buckets) && len(frames) > 0 {
		size, err := response.Decode(frames)
		if err != nil {
			break
		}
		frames = frames[size:]
		if _, err := result.Decode(response.Results); err == nil {
			buckets[count] = e.forwarded.getBucket(response.Session, result.Sequence)
			count++
		}
	}
	sum := 0
	for _, bucket := range buckets[:count] {
		if c := *bucket; c != nil {
			sum += c.readCacheLines()
		}
	}
	for _, bucket := range buckets[:count] {
		if c := *bucket; c != nil && c.route != nil {
			sum += int(c.route.inFlightCount)
		}
	}
	e.prefetchSum += sum
}
