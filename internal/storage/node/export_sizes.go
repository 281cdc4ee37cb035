package node

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxEstimatesPerReport keeps the report of a split into many pieces fast.
const maxEstimatesPerReport = 8

// exportSizes supplies [pb.HandoffReport.TotalBytes] for the spans that a group has released.
type exportSizes struct {
	// byID has those of the last report. The size of one that has not been measured is 0.
	byID map[exportID]uint64
}

type exportID struct {
	generation uint64
	start, end string
}

// fillReports estimates each span once, because a released one does not change.
func (s *exportSizes) fillReports(reports []*pb.HandoffReport, estimateSize func(keyspace.Span) (uint64, error)) {
	next := map[exportID]uint64{}
	estimateCount := 0
	for _, report := range reports {
		if report.Phase != pb.HandoffReport_RELEASED {
			continue
		}
		span := report.Span.Decode()
		id := exportID{generation: report.Generation, start: string(span.Start), end: string(span.End)}
		report.TotalBytes = s.byID[id]
		if report.TotalBytes == 0 && estimateCount < maxEstimatesPerReport {
			size, _ := estimateSize(span) // The store reports its own failures.
			report.TotalBytes = max(size, 1)
			estimateCount++
		}
		next[id] = report.TotalBytes
	}
	s.byID = next
}
