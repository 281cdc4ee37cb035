package dashboard

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// Seconds that are older than detailAge are merged into intervals of coarseIntervalMs, except up to
	// maxDetailedOverloadCount intervals with an overload.
	detailAge                = time.Hour
	coarseIntervalMs         = 10_000
	maxDetailedOverloadCount = 360
	// maxHistoryBytes holds a day, unless bounds of kilobytes or a hundred busy groups last for hours.
	maxHistoryBytes = 64 << 20
)

// entry is an encoded sample, which takes a fifth of the memory, and what a search needs of it.
type entry struct {
	startMs      int64
	endMs        int64
	maxLatencyMs float32
	overloads    []groupPeak
	encoded      []byte
}

type groupPeak struct {
	group       uint32
	utilization float32
}

func (e entry) isOverloaded() bool { return len(e.overloads) > 0 }

func newEntry(sample *pb.LoadSample) entry {
	created := entry{
		startMs:      sample.GetStartMs(),
		endMs:        sample.GetStartMs() + sample.GetDurationMs(),
		maxLatencyMs: sample.GetMaxLatencyMs(),
	}
	// A stored sample of format 3 does not name the group that shed its load, which is probably the busiest.
	isSheddingGroupUnknown := sample.GetShedLoad() > 0 && !slices.ContainsFunc(sample.Groups, (*pb.GroupPeak).GetHasShed)
	for index, group := range sample.GetGroups() {
		if group.IsOverloaded() || (index == 0 && isSheddingGroupUnknown) {
			created.overloads = append(created.overloads, groupPeak{group.GetGroup(), group.GetUtilization()})
		}
	}
	created.encoded, _ = proto.Marshal(sample) // A message without text always encodes.
	return created
}

func (e entry) decode() *pb.LoadSample {
	sample := &pb.LoadSample{}
	_ = proto.Unmarshal(e.encoded, sample) // newEntry has encoded it.
	return sample
}

// history is the load of the cluster. A copy stays valid, because entries are only appended.
type history struct {
	entries []entry // In order of time, and disjoint.
}

func (h *history) getEndMs() int64 {
	if len(h.entries) == 0 {
		return 0
	}
	return h.entries[len(h.entries)-1].endMs
}

// add ignores a sample that does not follow the last one.
func (h *history) add(sample *pb.LoadSample) {
	if sample.GetStartMs() >= h.getEndMs() && sample.GetDurationMs() > 0 {
		h.entries = append(h.entries, newEntry(sample))
	}
}

// findEntries returns the entries that overlap [startMs, endMs).
func (h *history) findEntries(startMs, endMs int64) []entry {
	rest := h.entries[sort.Search(len(h.entries), func(index int) bool { return h.entries[index].endMs > startMs }):]
	return rest[:sort.Search(len(rest), func(index int) bool { return rest[index].startMs >= endMs })]
}

// compact returns h without what is older than retention or exceeds its size, and with old seconds merged.
// It also drops entries from the future, which would otherwise block new ones after the clock went back.
func (h *history) compact(now time.Time, retention time.Duration) history {
	var kept []entry // Newest first.
	rest := h.findEntries(now.Add(-retention).UnixMilli(), now.Add(time.Minute).UnixMilli())
	size := 0
	overloadCount := 0
	for len(rest) > 0 && size < maxHistoryBytes {
		startMs := rest[len(rest)-1].startMs / coarseIntervalMs * coarseIntervalMs
		first := sort.Search(len(rest), func(index int) bool { return rest[index].startMs >= startMs })
		interval := rest[first:]
		rest = rest[:first]
		keepsDetail := len(interval) == 1 || startMs > now.Add(-detailAge).UnixMilli()
		if !keepsDetail && slices.ContainsFunc(interval, entry.isOverloaded) {
			overloadCount++
			keepsDetail = overloadCount <= maxDetailedOverloadCount
		}
		if !keepsDetail {
			interval = []entry{newEntry(mergeEntries(interval, interval[0].startMs, interval[len(interval)-1].endMs))}
		}
		for _, retained := range slices.Backward(interval) {
			kept = append(kept, retained)
			size += len(retained.encoded)
		}
	}
	slices.Reverse(kept)
	return history{kept}
}

// mergeEntries returns the peaks of entries as one sample of [startMs, endMs). If they leave a part of that
// interval uncovered, every key is unmeasured in the result.
func mergeEntries(entries []entry, startMs, endMs int64) *pb.LoadSample {
	merged := &pb.LoadSample{StartMs: startMs, DurationMs: endMs - startMs}
	groups := map[uint32]*pb.GroupPeak{}
	var unmeasured keyspace.Intervals
	var coveredMs int64
	for _, e := range entries {
		sample := e.decode()
		coveredMs += min(e.endMs, endMs) - max(e.startMs, startMs)
		merged.Load = max(merged.Load, sample.Load)
		merged.ShedLoad = max(merged.ShedLoad, sample.ShedLoad)
		merged.MaxLatencyMs = max(merged.MaxLatencyMs, sample.MaxLatencyMs)
		for _, group := range sample.Groups {
			groups[group.Group] = mergePeaks(group, groups[group.Group])
		}
		for _, span := range sample.UnmeasuredSpans {
			unmeasured = unmeasured.Add(span.Decode())
		}
	}
	if coveredMs < merged.DurationMs {
		unmeasured = keyspace.Intervals{{}}
	}
	for _, span := range unmeasured {
		merged.UnmeasuredSpans = append(merged.UnmeasuredSpans, pb.NewSpan(span))
	}
	merged.Groups = slices.Collect(maps.Values(groups))
	merged.KeepBusiestGroups()
	return merged
}

// mergePeaks returns the higher of two peaks of one group, with the hottest keys of both. other may be nil.
func mergePeaks(peak, other *pb.GroupPeak) *pb.GroupPeak {
	if other != nil && other.Utilization >= peak.Utilization {
		peak, other = other, peak
	}
	peak.HasShed = peak.HasShed || other.GetHasShed()
	count := max(len(peak.GetKeys()), len(other.GetKeys()))
	for _, key := range other.GetKeys() {
		index := slices.IndexFunc(peak.Keys, func(known *pb.KeyPeak) bool { return bytes.Equal(known.Key, key.Key) })
		if index < 0 {
			peak.Keys = append(peak.Keys, key)
		} else {
			peak.Keys[index].Utilization = max(peak.Keys[index].Utilization, key.Utilization)
		}
	}
	sort.SliceStable(peak.Keys, func(a, b int) bool { return peak.Keys[a].Utilization > peak.Keys[b].Utilization })
	peak.Keys = peak.Keys[:count]
	return peak
}

// overload is a period in which one group had more load than capacity, or refused work.
type overload struct {
	StartMs      int64   `json:"start_ms"`
	EndMs        int64   `json:"end_ms"`
	Peak         float32 `json:"peak"`
	Group        uint32  `json:"group"`
	MaxLatencyMs float32 `json:"max_latency_ms"`
}

// listOverloads returns all overloads, newest first. The latency of the second after one counts, because
// the operations that waited end then.
func (h *history) listOverloads() []overload {
	overloads := []overload{}
	var openIndexes []int // The overloads that lasted to the end of the previous entry.
	for _, e := range h.entries {
		indexByGroup := map[uint32]int{}
		for _, index := range openIndexes {
			if open := &overloads[index]; open.EndMs == e.startMs {
				open.MaxLatencyMs = max(open.MaxLatencyMs, e.maxLatencyMs)
				indexByGroup[open.Group] = index
			}
		}
		openIndexes = openIndexes[:0]
		for _, peak := range slices.Backward(e.overloads) { // The busiest group is first after the reversal.
			index, isOpen := indexByGroup[peak.group]
			if !isOpen {
				index = len(overloads)
				overloads = append(overloads, overload{StartMs: e.startMs, Group: peak.group, MaxLatencyMs: e.maxLatencyMs})
			}
			overloads[index].EndMs = e.endMs
			overloads[index].Peak = max(overloads[index].Peak, peak.utilization)
			openIndexes = append(openIndexes, index)
		}
	}
	slices.Reverse(overloads)
	return overloads
}
