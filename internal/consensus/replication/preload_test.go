package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// Preload implements [statemachine.Preloader].
func (m *testMachine) Preload(id statemachine.EntryID, data []byte) bool {
	if m.announced == nil {
		m.announced = map[statemachine.EntryID]string{}
	}
	m.announced[id] = string(data)
	return true
}

func TestEveryReplicaAnnouncesAnEntryAtItsAppend(t *testing.T) {
	g := newGroup(t, 1, 5, Limits{})
	g.commit()
	g.waitUntilConverged()
	leader, followers := g.getRoles()
	for _, follower := range followers[1:] {
		follower.kill()
	}
	next := leader.machine.state.Position.ID()
	next.Index++
	leader.propose(100)
	g.waitUntil("the announcements", time.Second, func() bool {
		return leader.machine.announced[next] != "" && followers[0].machine.announced[next] != ""
	})
	require.Less(t, leader.machine.state.Position.Index, next.Index, "the entry has no majority")
}
