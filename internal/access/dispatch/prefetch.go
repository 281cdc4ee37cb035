package dispatch

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

// prefetchSize is the number of calls whose memory is read together.
const prefetchSize = 32

// prefetcher reads the calls and routes that a task is about to need. They have left the CPU's cache, and a
// miss costs more than all other work on a call. The iterations of each loop here are short and independent, so
// their misses overlap.
type prefetcher struct {
	// sum takes the values that are read, because Go has no prefetch instruction.
	sum      int
	searches [prefetchSize]keySearch

	// The results after the prefetched ones are response.Results, and then those in frames.
	frames   []byte
	response wire.Response
	// prefetchedCount is the number of prefetched results that the engine has not handled.
	prefetchedCount int
}

func (c *call) readCacheLines() int {
	return int(c.token) + int(c.watermark) + int(c.size) + cap(c.encoded) + int(c.firstOperation[0].end)
}

func (r *cachedRoute) readCacheLines() int { return int(r.inFlightCount) + int(r.Generation) }

// assignRoutes sets the route of each of calls, or nil. There are at most prefetchSize.
func (p *prefetcher) assignRoutes(cache *routeCache, calls []*call) {
	sum := 0
	for _, c := range calls {
		sum += c.readCacheLines() + int(c.encoded[0]) + int(c.encoded[len(c.encoded)-1])
	}
	if cache.index != nil {
		searches := p.searches[:len(calls)]
		for index, c := range calls {
			searches[index].enterNode(cache.index, c.getKey())
		}
		finishSearches(searches)
		for index, c := range calls {
			c.route = cache.getCandidate(searches[index].count)
		}
		for _, c := range calls {
			if c.route != nil {
				sum += c.route.readCacheLines()
			}
		}
		clear(searches)
	}
	// A slow search may build a new index, for which the candidates of the other calls do not hold.
	searchedIndex := cache.index
	for _, c := range calls {
		if cache.index == searchedIndex {
			c.route = cache.confirmCandidate(c.route, c.getKey())
		} else {
			c.route = cache.find(c.getKey())
		}
	}
	p.sum += sum
}

// startFrames announces the responses that the engine handles next.
func (p *prefetcher) startFrames(frames []byte) {
	p.frames = frames
	p.response = wire.Response{}
	p.prefetchedCount = 0
}

// prepareResult precedes the handling of each result of the frames.
func (p *prefetcher) prepareResult(table *forwardedCalls) {
	if p.prefetchedCount <= 0 && table.count > 0 {
		p.readAnsweredCalls(table)
	}
	p.prefetchedCount--
}

// takeBucket returns the bucket of the next result, or nil after the last valid one.
func (p *prefetcher) takeBucket(table *forwardedCalls) **call {
	for len(p.response.Results) == 0 {
		size, err := p.response.Decode(p.frames)
		if err != nil {
			p.startFrames(nil)
			return nil
		}
		p.frames = p.frames[size:]
	}
	var result wire.Result
	size, err := result.Decode(p.response.Results)
	if err != nil {
		return nil
	}
	p.response.Results = p.response.Results[size:]
	return table.getBucket(p.response.Session, result.Sequence)
}

// readAnsweredCalls reads the forwarded calls that the next results answer, and what their removal changes.
func (p *prefetcher) readAnsweredCalls(table *forwardedCalls) {
	var bucketStorage [prefetchSize]**call
	buckets := bucketStorage[:0]
	for len(buckets) < prefetchSize {
		bucket := p.takeBucket(table)
		if bucket == nil {
			break
		}
		buckets = append(buckets, bucket)
	}
	p.prefetchedCount = len(buckets)
	sum := 0
	for _, bucket := range buckets {
		if c := *bucket; c != nil {
			sum += c.readCacheLines()
		}
	}
	for _, bucket := range buckets {
		c := *bucket
		if c == nil || c.route == nil {
			continue
		}
		sum += int(c.route.inFlightCount)
		if c.bucketNext != nil {
			sum += c.bucketNext.readCacheLines()
		}
		if c.wheelPrevious != nil && c.wheelNext != nil {
			sum += cap(c.wheelPrevious.encoded) + cap(c.wheelNext.encoded)
		}
	}
	p.sum += sum
}
