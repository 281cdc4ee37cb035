package replication

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func encodeMessageFrame(from, to uint64, message *raftpb.Message) []byte {
	return appendFrame(nil, &frame{frameType: frameMessage, group: testGroupID, from: from, to: to, message: message})
}

func TestDecodeFrameRefusesInvalidInput(t *testing.T) {
	newMessage := func(messageType raftpb.MessageType, context []byte, entries ...*raftpb.Entry) []byte {
		return encodeMessageFrame(1, 2, &raftpb.Message{
			Type: &messageType, Term: new(uint64(5)), Context: context, Entries: entries,
		})
	}
	for expected, payload := range map[string][]byte{
		"has version 9":                 {9},
		"header":                        encodeMessageFrame(0, 2, &raftpb.Message{}),
		"out of range":                  encodeMessageFrame(1, 2, &raftpb.Message{Type: raftpb.MsgVote.Enum()}),
		"MsgHeartbeatResp with 3 bytes": newMessage(raftpb.MsgHeartbeatResp, []byte{1, 2, 3}),
		"MsgProp":                       newMessage(raftpb.MsgProp, nil),
		"entry of term 6":               newMessage(raftpb.MsgApp, nil, raftadapter.NewEntry(1, 6, 0, nil)),
		"type 0 and 2 bytes":            newMessage(raftpb.MsgApp, nil, raftadapter.NewEntry(1, 5, 0, []byte{1, 2})),
		"needs a voter": newMessage(raftpb.MsgApp, nil,
			raftadapter.NewEntry(1, 5, raftpb.EntryConfChangeV2, nil)),
	} {
		_, err := decodeFrame(payload)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeFrame(f *testing.F) {
	g := newStoppedGroup(f, 1, 3, smallLimits)
	seen := map[[2]int]bool{}
	g.interceptFrames(func(sent *frame) simworld.Fate {
		if key := [2]int{int(sent.frameType), int(sent.message.GetType())}; !seen[key] {
			seen[key] = true
			f.Add(appendFrame(nil, sent))
		}
		return simworld.Fate{}
	})
	for _, node := range g.nodes {
		node.start()
	}
	g.commitMany(100)
	g.world.RunFor(time.Second)
	g.nodes[1].restartWith(newDisk())
	g.waitUntilConverged()
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeFrame(payload)
		if err != nil {
			return
		}
		encoded := appendFrame(nil, decoded)
		again, err := decodeFrame(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, appendFrame(nil, again))
	})
}

// drawFrame returns a frame whose numbers are close to those of the receiver, or extreme.
func drawFrame(t *rapid.T, receiver *Replica) []byte {
	drawNear := func(value uint64) *uint64 {
		return new(rapid.SampledFrom([]uint64{
			value, value, value, value + 1, value - 1, value + 9, 0, 1, maxCounter, math.MaxUint64,
		}).Draw(t, "number"))
	}
	ids := rapid.SliceOfNDistinct(rapid.Uint64Range(1, 5), 0, 4, rapid.ID)
	var members []*pb.Member
	for id := range uint64(5) {
		members = append(members, &pb.Member{ReplicaId: id + 1})
	}
	toSorted := func(ids []uint64) []uint64 { return membership.ListVoters(&pb.Membership{Voters: ids}) }
	members = members[:rapid.IntRange(3, 5).Draw(t, "member count")]
	drawn := membership.Derive(&pb.Membership{Group: testGroupID}, members, membership.Roles{
		Voters: toSorted(ids.Draw(t, "voters")), OutgoingVoters: toSorted(ids.Draw(t, "outgoing voters")),
		DemotedID: rapid.Uint64Range(0, 3).Draw(t, "demoted"),
	})
	message := &raftpb.Message{
		Type: rapid.SampledFrom([]raftpb.MessageType{3, 3, 3, 4, 4, 5, 6, 7, 8, 9, 9, 14, 17, 18}).
			Draw(t, "type").Enum(),
		Term: drawNear(receiver.raft.Term), LogTerm: drawNear(receiver.raft.Last.Term),
		Index:  drawNear(receiver.raft.Last.Index),
		Commit: drawNear(receiver.raft.Last.Index), RejectHint: drawNear(receiver.raft.Last.Index),
		Reject: new(rapid.Bool().Draw(t, "reject")),
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		message.Entries = []*raftpb.Entry{
			raftadapter.NewEntry(0, *drawNear(receiver.raft.Term), raftpb.EntryConfChangeV2,
				membership.EncodeEntry(drawn)),
		}
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		message.Context = binary.LittleEndian.AppendUint64(nil, *drawNear(receiver.reads.roundCount))
	}
	drawn.Index = message.GetIndex()
	drawn.Term = message.GetLogTerm()
	return appendFrame(nil, &frame{
		frameType: rapid.SampledFrom([]frameType{1, 1, 1, 1, 1, 1, 2, 3, 4, 5}).Draw(t, "frame type"),
		group:     testGroupID, from: rapid.Uint64Range(1, 4).Draw(t, "from"), to: receiver.id, message: message,
		report: &pb.PeerReport{
			Nonce: receiver.recoverer.nonce, Term: message.GetTerm(), Joined: true, Membership: drawn,
		},
		chunk: &pb.SnapshotChunk{
			Index: message.GetIndex(), Term: message.GetLogTerm(), Membership: membership.Encode(drawn),
			Last: message.GetReject(),
		},
	})
}

// A faulty peer can break the guarantees, but must not crash the process.
func TestPeerFramesNeverPanic(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(property *rapid.T) {
		g := newGroup(t, rapid.Uint64Range(0, 9).Draw(property, "seed"), 3, Limits{})
		peer := g.world.NewProcess("faulty-peer", transport.RoleNode)
		for range rapid.IntRange(1, 40).Draw(property, "frame count") {
			receiver := rapid.SampledFrom([]int{0, 1, 2}).Draw(property, "receiver")
			node := g.nodes[receiver]
			node.read()
			node.propose(1)
			peer.Dial(node.address, &transport.Mux{}).Send(transport.KindRaft, drawFrame(property, node.replica))
			require.NotPanics(property, func() { g.world.RunFor(3 * time.Millisecond) })
		}
		require.NotPanics(property, func() { g.world.RunFor(time.Second) })
		g.checker.violations = nil
	})
}
