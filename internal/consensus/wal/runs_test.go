package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunsMatchASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var runs Runs[int]
	expected := []int{0}
	firstIndex := 1 // Index 0 is unused.
	for range 5000 {
		index := len(expected)
		if random.IntN(10) == 0 {
			index = max(firstIndex, index-random.IntN(8))
		}
		expected = append(expected[:index], random.IntN(4)/3)
		runs.SetFrom(uint64(index), expected[index])
		if random.IntN(20) == 0 {
			firstIndex += random.IntN(len(expected) - firstIndex + 1)
			runs.DropBefore(uint64(firstIndex))
		}
		for index := firstIndex; index < len(expected); index++ {
			require.Equal(t, expected[index], runs.Get(uint64(index)), "index %d", index)
		}
		require.LessOrEqual(t, len(runs.runs), len(expected)-firstIndex+1)
	}
}
