package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/result"
)

// serializeProgress returns a function that is safe for concurrent use, also if progress is nil.
func serializeProgress(progress func(string)) func(string) {
	if progress == nil {
		return func(string) {}
	}
	var mutex sync.Mutex
	return func(line string) {
		mutex.Lock()
		defer mutex.Unlock()
		progress(line)
	}
}

func (r *run) printEvent(at time.Duration, event fmt.Stringer) {
	r.options.Progress(fmt.Sprintf("       > %.1f s: %s", at.Seconds(), event))
}

// followSeconds reports each second once all its operations have ended.
func (r *run) followSeconds(ctx context.Context) {
	r.options.Progress("second   offered/s   succeeded/s   failed   p99 ms   routes   hottest group")
	for second, isLastRound := 0, false; !isLastRound; {
		isLastRound = sleep(ctx, flushInterval) != nil
		for ; second < r.totals.lag.SecondCount() && !r.isStopping.Load(); second++ {
			streams := r.summarizeSecond(second)
			if streams == nil {
				break
			}
			r.options.Progress(r.formatSecond(streams))
			if r.options.handleSecond != nil {
				r.options.handleSecond(streams)
			}
		}
	}
}

// summarizeSecond returns each stream's result, or nil if the second is incomplete.
func (r *run) summarizeSecond(second int) (streams []result.Second) {
	r.totals.mutex.Lock()
	defer r.totals.mutex.Unlock()
	end := min(time.Duration(second+1)*time.Second, r.scenario.Duration)
	if min(slices.Min(r.totals.started), r.getElapsed()) < end {
		return nil
	}
	for _, series := range r.totals.streams {
		summary := series.SummarizeSecond(second)
		if summary.Succeeded+summary.Failed < summary.Scheduled {
			return nil
		}
		streams = append(streams, summary)
	}
	return streams
}

// formatSecond shows the sum of the streams and the worst one's 99th percentile.
func (r *run) formatSecond(streams []result.Second) string {
	total := result.Second{Second: streams[0].Second}
	for _, stream := range streams {
		total.Add(stream.Counts)
		total.P99Ms = max(total.P99Ms, stream.P99Ms)
	}
	line := fmt.Sprintf("%6d %11d %13d %8d %8.1f", total.Second, total.Scheduled, total.Succeeded, total.Failed,
		total.P99Ms)
	if r.observer != nil {
		status := r.observer.status.Load()
		utilization := 0.0
		for _, group := range status.Groups {
			utilization = max(utilization, group.Utilization)
		}
		line += fmt.Sprintf(" %8d %14.0f%%", status.RouteCount, 100*utilization)
	}
	if !total.IsClean() {
		line += "   not clean"
	}
	return line
}
