package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Both followers avoid leading after an overload of cold reads, although their disks are healthy.
func TestImpairedLeaderHandsOverToAVoterWhoseReadsWereLate(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(*testNode){
		"full disk":   func(node *testNode) { node.isDiskImpaired = true },
		"wrong clock": func(node *testNode) { node.setClockOffset(-2 * day) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 1, 3, Limits{})
			g.world.RunFor(2 * time.Second)
			require.Equal(t, 2, g.countLeaderChanges(10*time.Second, 0, 0, func() {
				if leader := g.findLeader(); leader != nil {
					leader.readProgress.OldestStartTime = time.Nanosecond
				}
			}))
			for _, node := range g.nodes {
				node.readProgress = ReadProgress{}
			}
			g.world.RunFor(2 * time.Second)
			leader, _ := g.getRoles()
			require.True(t, leader.replica.Status().OthersHaveDiskSpace)
			impair(leader)
			require.Equal(t, 1, g.countLeaderChanges(5*time.Second, 0, 0, func() {}))
		})
	}
}

// Protocol version 4 has the codes up to 3, and decodes any higher one as ImpairmentDisk.
func TestImpairmentsKeepTheirWireCodes(t *testing.T) {
	t.Parallel()
	impairments := []Impairment{ImpairmentNone, ImpairmentNetwork, ImpairmentClock, ImpairmentDisk, ImpairmentReads}
	for code, impairment := range impairments {
		encoded := appendSenderState(nil, &senderState{impairment: impairment})
		require.EqualValues(t, code, encoded[0])
		reader := wire.NewReader(encoded)
		require.Equal(t, impairment, decodeSenderState(&reader).impairment)
	}
}
