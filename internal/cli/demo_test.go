package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemoHasAnArtificialLimitExactlyIfItCannotPinEveryNode(t *testing.T) {
	for _, test := range []struct{ coreCount, cpuCount, groupCount, pinnedCount int }{
		{2, 2, 4, 0}, {2, 64, 4, 0}, {19, 19, 4, 0}, {32, 0, 4, 0}, {20, 20, 4, 12}, {32, 32, 6, 18}, {128, 128, 6, 18},
	} {
		options := sizeDemo(test.coreCount, make([]int, test.cpuCount))
		require.Equal(t, test.groupCount, options.Groups, "%+v", test)
		require.Len(t, options.CPUs, test.pinnedCount, "%+v", test)
		require.Equal(t, test.pinnedCount == 0, options.CapacityLimit > 0, "%+v", test)
	}
}
