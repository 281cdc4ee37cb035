package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func TestBalancingAvoidsAHostThatHasStalledUntilItsProcessesRestart(t *testing.T) {
	t.Parallel()
	const groupCount = 6
	c := newCluster(t, groupCount, nil)
	countLeaders := func(status documents.Status) (count int) {
		for _, group := range status.Groups {
			if strings.HasSuffix(group.Leader, "a") {
				count++
			}
		}
		return count
	}
	isEven := func(status documents.Status) bool { return countLeaders(status) == groupCount/3 }
	c.RunFor(2 * minLeaderAge)
	require.True(t, isEven(c.getStatus()))
	var hostA []string
	for group := 1; group <= groupCount; group++ {
		hostA = append(hostA, fmt.Sprint("n", group, "a"))
		c.processes[hostA[group-1]].Pause()
	}
	c.RunFor(time.Second)
	for _, name := range hostA {
		c.processes[name].Resume()
	}
	c.RunFor(2 * minLeaderAge)
	require.Zero(t, countLeaders(c.getStatus()))
	c.restart(hostA...)
	c.waitForStatus(isEven)
}
