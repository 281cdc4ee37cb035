package raftadapter

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// These tests run nodes on nothing but the library and a log in memory. Each states one behaviour of the
// library that Node relies on. If one fails after an upgrade, read its use again before changing the test.

// memoryLog holds entries from index 1 on.
type memoryLog struct {
	entries              []*raftpb.Entry
	readCount, peekCount int
}

func (*memoryLog) BaseIndex() uint64           { return 0 }
func (l *memoryLog) LastIndex() uint64         { return uint64(len(l.entries)) }
func (*memoryLog) EndBytes(index uint64) int64 { return int64(index) }

func (l *memoryLog) Term(index uint64) uint64 {
	if index == 0 {
		return 0
	}
	return l.entries[index-1].GetTerm()
}

func (l *memoryLog) ReadEntry(index uint64) *raftpb.Entry {
	l.readCount++
	return l.entries[index-1]
}

func (l *memoryLog) PeekEntry(index uint64) *raftpb.Entry {
	l.peekCount++
	return NewEntry(index, l.Term(index), l.entries[index-1].GetType(), nil)
}

type testNode struct {
	*Node
	log memoryLog
	// writes and applies are the storage messages that have not been done, while the node holds them.
	holdsWrites, holdsApplies bool
	writes, applies           []*raftpb.Message
	outbox                    []*raftpb.Message
	applied                   []*raftpb.Entry
	readCount                 int
	hasSnapshot               bool
	entryLimit                func(maxBytes int64) int64
}

// testGroup holds the nodes with the IDs 1 to 3.
type testGroup map[uint64]*testNode

func newConfiguration(roles membership.Roles) *pb.Membership {
	return membership.Derive(&pb.Membership{}, []*pb.Member{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}}, roles)
}

var threeVoters = newConfiguration(membership.Roles{Voters: []uint64{1, 2, 3}})

// newGroup returns a group that node 1 leads in term 2.
func newGroup(t *testing.T) testGroup {
	g := testGroup{}
	for _, id := range threeVoters.Voters {
		n := &testNode{entryLimit: func(maxBytes int64) int64 { return maxBytes }}
		n.Node = New(Config{
			ID: id, Log: &n.log, Logger: slog.New(slog.DiscardHandler),
			LimitEntries: func(_ uint64, maxBytes int64) int64 { return n.entryLimit(maxBytes) },
		}, 0, 0)
		_, err := n.Start(1, 0, threeVoters)
		require.NoError(t, err)
		g[id] = n
	}
	g[1].Campaign()
	g.deliverAmong(1, 2, 3)
	require.Equal(t, State{raft.StateLeader, 2, 1, 1, statemachine.EntryID{Index: 1, Term: 2}, 1}, g[1].State)
	return g
}

// process handles the node's output, and reports whether there was any.
func (n *testNode) process() bool {
	ready, found := n.TakeReady()
	n.readCount += len(ready.ReadStates)
	n.hasSnapshot = n.hasSnapshot || ready.HasSnapshot
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			n.writes = append(n.writes, message)
		case raftpb.MsgStorageApply:
			n.applies = append(n.applies, message)
		default:
			n.outbox = append(n.outbox, message)
		}
	}
	for ; !n.holdsWrites && len(n.writes) > 0; n.writes = n.writes[1:] {
		for _, entry := range n.writes[0].GetEntries() {
			n.log.entries = append(n.log.entries[:entry.GetIndex()-1], entry)
		}
		n.deliverResponses(n.writes[0])
		found = true
	}
	for ; !n.holdsApplies && len(n.applies) > 0; n.applies = n.applies[1:] {
		n.applied = append(n.applied, n.applies[0].GetEntries()...)
		n.deliverResponses(n.applies[0])
		found = true
	}
	return found
}

func (n *testNode) deliverResponses(message *raftpb.Message) {
	for _, response := range message.GetResponses() {
		if response.GetTo() == n.storage.ID {
			n.StepResponse(response)
		} else {
			n.outbox = append(n.outbox, response)
		}
	}
}

// takeMessages returns what the node sends until it is idle.
func (n *testNode) takeMessages() []*raftpb.Message {
	for n.process() {
		continue
	}
	messages := n.outbox
	n.outbox = nil
	return messages
}

// deliverAmong runs the nodes ids until they are idle. Their messages to others are lost.
func (g testGroup) deliverAmong(ids ...uint64) {
	for isIdle := false; !isIdle; {
		isIdle = true
		for _, id := range ids {
			for _, message := range g[id].takeMessages() {
				if slices.Contains(ids, message.GetTo()) {
					g[message.GetTo()].StepPeerMessage(message)
					g[message.GetTo()].process()
					isIdle = false
				}
			}
		}
	}
}

func listTypes(messages []*raftpb.Message) (types []raftpb.MessageType) {
	for _, message := range messages {
		types = append(types, message.GetType())
	}
	return types
}

func TestAdoptTermMakesAFollowerWithoutLeaderOrVote(t *testing.T) {
	for _, n := range newGroup(t) {
		n.AdoptTerm(9)
		require.Empty(t, n.takeMessages())
		require.Equal(t, State{Role: raft.StateFollower, Term: 9, Last: n.Last, CommitIndex: 1}, n.State)
	}
}

func TestStepDownKeepsTheTermAndTheVote(t *testing.T) {
	leader := newGroup(t)[1]
	leader.StepDown()
	require.Empty(t, leader.takeMessages())
	require.Equal(t, State{Role: raft.StateFollower, Term: 2, Vote: 1, Last: leader.Last, CommitIndex: 1}, leader.State)
}

func TestSendHeartbeatsReachesEachFollower(t *testing.T) {
	leader := newGroup(t)[1]
	leader.SendHeartbeats()
	require.Equal(t, []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgHeartbeat}, listTypes(leader.takeMessages()))
}

func TestFollowerThatIsNeverTickedGrantsVotesOnlyAfterForgetLeader(t *testing.T) {
	g := newGroup(t)
	g[2].Campaign()
	g.deliverAmong(2, 3)
	require.Equal(t, raft.StatePreCandidate, g[2].Role)
	g[3].ForgetLeader()
	g[2].Campaign()
	g.deliverAmong(2, 3)
	require.Equal(t, raft.StateLeader, g[2].Role)
}

func TestVoteRequestsWaitForTheirTermAndOverrideAKnownLeader(t *testing.T) {
	g := newGroup(t)
	g[2].holdsWrites = true
	g[2].CampaignWithoutPreVote()
	require.Empty(t, g[2].takeMessages())
	g[2].holdsWrites = false
	for _, request := range g[2].takeMessages() {
		require.True(t, IsValidPeerMessage(request.GetType(), request.GetContext()), "context %q", request.GetContext())
		g[2].outbox = append(g[2].outbox, request)
	}
	g.deliverAmong(2, 3)
	require.Equal(t, []uint64{3, 2}, []uint64{g[3].Term, g[3].LeaderID})
}

func TestCampaignRequestElectsAFollowerOnlyIfItHasTheCommittedEntries(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		g := newGroup(t)
		require.True(t, g[1].Propose(&raftpb.Entry{}))
		if isCommitted {
			g.deliverAmong(1, 3)
		}
		g[1].takeMessages()
		require.True(t, g[2].StepPeerMessage(g[1].NewCampaignRequest(2)))
		g.deliverAmong(1, 2, 3)
		require.Equal(t, !isCommitted, g[2].Role == raft.StateLeader)
	}
}

func TestStartTermCountsAsVoted(t *testing.T) {
	n := New(Config{ID: 3, Log: &memoryLog{}, Logger: slog.New(slog.DiscardHandler)}, 0, 0)
	_, err := n.Start(3, 0, threeVoters)
	require.NoError(t, err)
	g := newGroup(t)
	g[3] = &testNode{Node: n}
	g[2].CampaignWithoutPreVote()
	g.deliverAmong(2, 3)
	require.Equal(t, []any{raft.StateCandidate, uint64(3)}, []any{g[2].Role, g[2].Term})
}

func TestAbortTransferResumesProposals(t *testing.T) {
	leader := newGroup(t)[1]
	leader.TransferLeadership(2)
	require.False(t, leader.Propose(&raftpb.Entry{}))
	leader.AbortTransfer()
	require.True(t, leader.Propose(&raftpb.Entry{}))
}

func TestProposeCopiesItsData(t *testing.T) {
	g := newGroup(t)
	data := []byte("data")
	g[1].Propose(&raftpb.Entry{Data: data})
	clear(data)
	g.deliverAmong(1, 2)
	require.Equal(t, "data", string(g[2].applied[1].GetData()))
}

func TestCommitToAppliesWithoutALeaderOrANewTerm(t *testing.T) {
	g := newGroup(t)
	g[1].Propose(&raftpb.Entry{})
	g[2].StepPeerMessage(g[1].takeMessages()[0])
	g[2].Campaign()
	g[2].takeMessages()
	g[2].CommitTo(2)
	for _, message := range g[2].takeMessages() {
		require.False(t, membership.IsValidID(message.GetTo()))
	}
	require.Equal(t, State{Role: raft.StateFollower, Term: 2, Vote: 1, Last: g[2].Last, CommitIndex: 2}, g[2].State)
	require.Len(t, g[2].applied, 2)
}

func TestForceConfigurationCommitsTheWholeLog(t *testing.T) {
	n := newGroup(t)[1]
	n.Propose(&raftpb.Entry{})
	n.takeMessages()
	alone := newConfiguration(membership.Roles{Voters: []uint64{1}})
	n.ForceConfiguration(100, membership.EncodeEntry(alone))
	n.takeMessages()
	last := statemachine.EntryID{Index: 3, Term: 100}
	require.Equal(t, State{Role: raft.StateFollower, Term: 100, Last: last, CommitIndex: 3}, n.State)
	n.SetConfiguration(alone)
	n.Campaign()
	n.takeMessages()
	require.Equal(t, raft.StateLeader, n.Role)
}

func TestOfferedSnapshotIsAcceptedOnlyIfTheLogLacksIt(t *testing.T) {
	n := newGroup(t)[2]
	n.holdsWrites = true
	pair := newConfiguration(membership.Roles{Voters: []uint64{1, 3}, DemotedID: 2})
	n.OfferSnapshot(n.Last, pair)
	n.takeMessages()
	require.False(t, n.hasSnapshot)
	id := statemachine.EntryID{Index: 9, Term: 2}
	n.OfferSnapshot(id, pair)
	n.takeMessages()
	require.True(t, n.hasSnapshot)
	require.Equal(t, id, n.Last)
	require.Equal(t, "voters=(1 3) learners=(2)", n.raw.Status().Config.String())
	require.Same(t, pair, n.configuration)
}

func TestSetConfigurationLeadsFromAnyConfigurationToAnyOther(t *testing.T) {
	configurations := map[string]membership.Roles{
		"voters=(1 2 3)":            {Voters: []uint64{1, 2, 3}},
		"voters=(1 2)&&(1 2 3)":     {Voters: []uint64{1, 2}, OutgoingVoters: []uint64{1, 2, 3}, DemotedID: 3},
		"voters=(1 2) learners=(3)": {Voters: []uint64{1, 2}, DemotedID: 3},
		"voters=(1 2 3)&&(1 2)":     {Voters: []uint64{1, 2, 3}, OutgoingVoters: []uint64{1, 2}},
		"voters=(3) learners=(1 2)": {Voters: []uint64{3}},
	}
	n := newGroup(t)[2]
	for _, first := range configurations {
		for expected, second := range configurations {
			n.SetConfiguration(newConfiguration(first))
			n.SetConfiguration(newConfiguration(second))
			require.Equal(t, expected, n.raw.Status().Config.String())
		}
	}
}

// The survivors of a declaration rely on this: one of them may not have been told yet.
func TestLearnerGrantsVotes(t *testing.T) {
	g := newGroup(t)
	g[3].SetConfiguration(newConfiguration(membership.Roles{Voters: []uint64{1, 2}, DemotedID: 3}))
	g[2].CampaignWithoutPreVote()
	g.deliverAmong(2, 3)
	require.Equal(t, raft.StateLeader, g[2].Role)
}

func TestCampaignNeedsOnlyTheTypesOfUnappliedEntries(t *testing.T) {
	for entryType, expected := range map[raftpb.EntryType]raft.StateType{
		raftpb.EntryNormal: raft.StatePreCandidate, raftpb.EntryConfChangeV2: raft.StateFollower,
	} {
		g := newGroup(t)
		n := g[2]
		n.holdsApplies = true
		g[1].Propose(&raftpb.Entry{Type: &entryType, Data: membership.EncodeEntry(threeVoters)})
		g.deliverAmong(1, 2)
		readCount := n.log.readCount
		n.Campaign()
		for _, message := range n.takeMessages() {
			require.Empty(t, message.GetEntries())
		}
		require.Equal(t, expected, n.Role)
		require.Equal(t, readCount, n.log.readCount)
		require.Positive(t, n.log.peekCount)
		require.Len(t, n.applies, 1, "an entry without its data must not be applied")
	}
}

func TestWithheldEntriesAreSentAfterTheNextResponse(t *testing.T) {
	g := newGroup(t)
	leader := g[1]
	leader.ReportUnreachable(3)
	leader.Propose(&raftpb.Entry{})
	g.deliverAmong(1, 2)
	leader.entryLimit = func(int64) int64 {
		require.Equal(t, uint64(1), leader.CollectProgress()[3].Match, "the progress is readable here")
		return -1
	}
	leader.SendHeartbeats()
	g.deliverAmong(1, 3)
	require.Equal(t, uint64(1), g[3].Last.Index)
	require.NotEqual(t, tracker.StateSnapshot, leader.CollectProgress()[3].State)

	leader.entryLimit = func(maxBytes int64) int64 { return maxBytes }
	leader.SendHeartbeats()
	g.deliverAmong(1, 3)
	require.Equal(t, uint64(2), g[3].Last.Index)
}

func TestHeartbeatContextCountsReadRoundsOfOneLeadership(t *testing.T) {
	g := newGroup(t)
	for round := range uint64(3) {
		g[1].ReadIndex([]byte("any context"))
		heartbeat := g[1].takeMessages()[0]
		require.True(t, IsValidPeerMessage(heartbeat.GetType(), heartbeat.GetContext()))
		require.Equal(t, round+1, decodeReadContext(heartbeat))
		g[2].StepPeerMessage(heartbeat)
		g.deliverAmong(1, 2)
		require.EqualValues(t, round+1, g[1].readCount)
	}
}

func TestMessagesThatRaftWouldMisreadAreNotStepped(t *testing.T) {
	g := newGroup(t)
	unsentContext := []byte{9, 0, 0, 0, 0, 0, 0, 0}
	for _, message := range []*raftpb.Message{
		{Type: raftpb.MsgHeartbeat.Enum(), Commit: new(uint64(2))},
		{Type: raftpb.MsgAppResp.Enum()},
		{Type: raftpb.MsgAppResp.Enum(), Index: new(uint64(2))},
		{Type: raftpb.MsgHeartbeatResp.Enum(), Context: unsentContext},
		{Type: raftpb.MsgPreVoteResp.Enum()},
	} {
		message.From = new(uint64(2))
		message.Term = new(uint64(2))
		require.False(t, g[1].StepPeerMessage(message), "%v", message)
	}
}

func TestStorageReturnsRaftErrorsUnwrapped(t *testing.T) {
	storage := &newGroup(t)[1].storage
	_, err := storage.Term(2)
	require.Same(t, raft.ErrUnavailable, err)
	_, err = storage.Entries(2, 3, MaxMessageBytes)
	require.Same(t, raft.ErrUnavailable, err)
	_, err = storage.Entries(0, 1, MaxMessageBytes)
	require.Same(t, raft.ErrCompacted, err)
}
