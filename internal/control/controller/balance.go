package controller

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// describeBalance returns nil unless every active group has reported.
func describeBalance(groups []documents.GroupStatus, settings *scheduler.Settings) *documents.Balance {
	var sizes []uint64
	var totalBytes uint64
	for _, group := range groups {
		if group.State != documents.GroupActive {
			continue
		}
		if group.Capacity == 0 {
			return nil
		}
		sizes = append(sizes, group.SizeBytes)
		totalBytes += group.SizeBytes
	}
	if len(sizes) == 0 {
		return nil
	}
	balance := &documents.Balance{MinBytes: slices.Min(sizes), MaxBytes: slices.Max(sizes)}
	balance.ToleranceBytes = uint64(settings.GetBalanceTolerance(float64(totalBytes) / float64(len(sizes))))
	balance.IsEven = balance.MaxBytes-balance.MinBytes < balance.ToleranceBytes
	return balance
}
