package pb

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

const (
	// maxSampleRangeBytes holds about 50 ranges, and maxSampleKeyBytes about 25 keys.
	maxSampleRangeBytes, maxSampleKeyBytes = 3 << 10, 1 << 10
	// From minRetainedUtilization a group keeps its hottest range in a sample of any size.
	minRetainedUtilization = 0.8
)

// KeepBusiestGroups orders the groups of s, and removes the ranges and keys of the less busy ones that
// exceed its size. The busiest group and the overloaded ones always stay.
func (s *LoadSample) KeepBusiestGroups() {
	slices.SortFunc(s.Groups, func(a, b *GroupPeak) int {
		return cmp.Or(cmp.Compare(b.Utilization, a.Utilization), cmp.Compare(a.Group, b.Group))
	})
	var kept []*GroupPeak
	rangeBytes := 0
	keyBytes := 0
	for index, group := range s.Groups {
		switch {
		case rangeBytes < maxSampleRangeBytes:
			rangeBytes += proto.Size(&GroupPeak{Group: group.Group, Utilization: group.Utilization, Ranges: group.Ranges})
		case group.Utilization >= minRetainedUtilization:
			group.Ranges = group.Ranges[:min(len(group.Ranges), 1)]
		default:
			group.Ranges = nil
		}
		if keyBytes >= maxSampleKeyBytes {
			group.Keys = nil
		}
		keyBytes += proto.Size(&GroupPeak{Keys: group.Keys})
		if index == 0 || group.IsOverloaded() || len(group.Ranges)+len(group.Keys) > 0 {
			kept = append(kept, group)
		}
	}
	s.Groups = kept
}

// GetPeakUtilization returns the utilization of the busiest group, or 0 if none reported.
func (s *LoadSample) GetPeakUtilization() float32 {
	if len(s.GetGroups()) == 0 {
		return 0
	}
	return s.Groups[0].Utilization
}

// IsOverloaded reports whether the group exceeded its capacity or refused work.
func (g *GroupPeak) IsOverloaded() bool { return g.GetUtilization() >= 1 || g.GetHasShed() }
