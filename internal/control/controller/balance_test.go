package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func TestBalanceComparesTheActiveGroups(t *testing.T) {
	t.Parallel()
	settings := scheduler.DefaultSettings()
	groups := []documents.GroupStatus{
		{State: documents.GroupActive, Capacity: 1, SizeBytes: 723 << 20},
		{State: documents.GroupActive, Capacity: 1},
		{State: documents.GroupDraining, SizeBytes: 9 << 30},
	}
	expected := &documents.Balance{MaxBytes: 723 << 20, ToleranceBytes: 768 << 20, IsEven: true}
	require.Equal(t, expected, describeBalance(groups, &settings))

	groups[0].SizeBytes = 60 << 30
	groups[1].SizeBytes = 40 << 30
	expected = &documents.Balance{MinBytes: 40 << 30, MaxBytes: 60 << 30, ToleranceBytes: 5 << 30}
	require.Equal(t, expected, describeBalance(groups, &settings))

	groups[1].Capacity = 0
	require.Nil(t, describeBalance(groups, &settings), "a group that has not reported is not empty")
}
