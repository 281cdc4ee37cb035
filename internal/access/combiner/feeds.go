package combiner

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A feed needs an event for each job that writes one of its keys. So a round commits a step for each such write, and
// only the net effect on any other key. The store verifies that choice: see [wire.Options.OmitsWrites].

const (
	// maxEarlierWriteCount leaves a step for the last write of each key.
	maxEarlierWriteCount = wire.MaxTransactionStepCount - wire.MaxTransactionKeyCount
	// feedPrefixLifetime is how long a feed is assumed to exist. A refused commit then finds out again.
	feedPrefixLifetime = 10 * time.Second
)

// errUnknownVersion leaves a job to the next round.
var errUnknownVersion = errors.New("writes cannot be merged before the cluster version is known")

// history is the writes of a key by the jobs before the one that has written it last.
type history struct {
	// earlier has them if isInFeed is set. Otherwise omitsWrites is set if there are any.
	earlier               []write
	isInFeed, omitsWrites bool
	// writeRun is the run that has written the key last.
	writeRun uint64
}

// prepareHistory precedes the first operation of a run on e.
func (v *View) prepareHistory(e *entry) {
	switch {
	case !e.isWritten || !version.MergedWrites.IsEnabled(v.clusterVersion) || e.omitsWrites || e.isInFeed:
	case e.isPrepared:
		e.isInFeed = e.hasPreparedWrites
	case v.source != nil:
		e.isInFeed = v.source.IsInFeed(e.key)
	default:
		e.isInFeed = v.feeds.containsKey(e.key, v.clock.Monotonic())
	}
	e.ownsValue = e.ownsValue && !e.isInFeed
}

// extendHistory precedes each write of e.
func (v *View) extendHistory(e *entry) {
	switch {
	case !e.isWritten || e.writeRun == v.runNumber:
	case e.isInFeed:
		e.earlier = append(e.earlier, e.write)
		v.earlierWriteCount++
		v.commitBytes += len(e.key) + len(e.pending.Value)
	case version.MergedWrites.IsEnabled(v.clusterVersion):
		e.omitsWrites = true
	case v.clusterVersion == 0:
		v.Fail(errUnknownVersion)
	}
	e.writeRun = v.runNumber
}

// commitStep is one step of a commit. index counts those of its entry.
type commitStep struct {
	*entry
	index int
}

func (s commitStep) isLast() bool { return s.index == len(s.earlier) }

func (s commitStep) getWrite() *write {
	if s.isLast() {
		return &s.write
	}
	return &s.earlier[s.index]
}

// iterateSteps yields the steps of the commit, with their sequences. The first step of each entry, which alone can
// fail, has the index of that entry in v.used.
func (v *View) iterateSteps() iter.Seq2[int, commitStep] {
	return func(yield func(int, commitStep) bool) {
		for sequence, e := range v.used {
			if !yield(sequence, commitStep{entry: e}) {
				return
			}
		}
		sequence := len(v.used)
		for _, e := range v.used {
			for index := range e.earlier {
				if !yield(sequence, commitStep{e, index + 1}) {
					return
				}
				sequence++
			}
		}
	}
}

// appendSteps appends the encoded steps of e, each with Sequence 0.
func (v *View) appendSteps(buffer []byte, e *entry) []byte {
	for index := range len(e.earlier) + 1 {
		step := v.getOperation(commitStep{e, index})
		buffer = step.Append(buffer)
	}
	return buffer
}

// recordFeed reports whether a feed has refused the commit with outcome. The repeated round then has all writes.
func (v *View) recordFeed(outcome *Outcome) (isRefused bool) {
	isRefused = outcome.Status == wire.StatusInFeed
	if isRefused {
		v.feeds.addPrefix(outcome.Results[0].Value, v.clock.Monotonic())
	}
	return isRefused
}

// feedPrefixes is the feeds that have recently refused a commit. It is safe for concurrent use.
type feedPrefixes struct {
	mutex    sync.RWMutex
	prefixes []feedPrefix
}

type feedPrefix struct {
	prefix  []byte
	endTime time.Duration
}

func (f *feedPrefixes) addPrefix(prefix []byte, now time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.prefixes = slices.DeleteFunc(f.prefixes, func(known feedPrefix) bool {
		return now >= known.endTime || bytes.Equal(known.prefix, prefix)
	})
	f.prefixes = append(f.prefixes, feedPrefix{prefix: prefix, endTime: now + feedPrefixLifetime})
}

func (f *feedPrefixes) containsKey(key []byte, now time.Duration) bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return slices.ContainsFunc(f.prefixes, func(known feedPrefix) bool {
		return now < known.endTime && bytes.HasPrefix(key, known.prefix)
	})
}
