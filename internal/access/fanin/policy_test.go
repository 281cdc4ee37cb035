package fanin

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

func TestGatewaysThatAvoidDifferentAggregatorsMostlyAgree(t *testing.T) {
	const gatewayCount, groupCount, slowCount, borderlineCount = 32, 200, 4, 6
	random := rand.New(rand.NewPCG(1, 2))
	views := make([][]bool, gatewayCount)
	for gateway := range views {
		for index := range gatewayCount {
			isAvoided := index < slowCount || index < slowCount+borderlineCount && random.IntN(2) == 0
			views[gateway] = append(views[gateway], !isAvoided || index == gateway)
		}
	}
	linkCounts := make([]int, gatewayCount)
	totalLinkCount := 0
	for group := range keyspace.GroupID(groupCount) {
		senders := map[int]bool{}
		for _, isUsable := range views {
			selected := selectAggregator(group, isUsable)
			require.True(t, isUsable[selected])
			senders[selected] = true
		}
		require.LessOrEqual(t, len(senders), 5)
		for sender := range senders {
			linkCounts[sender]++
			totalLinkCount++
		}
	}
	require.Less(t, totalLinkCount, groupCount*3/2)
	require.LessOrEqual(t, slices.Max(linkCounts), 2*totalLinkCount/gatewayCount)
}
