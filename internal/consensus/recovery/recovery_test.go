package recovery

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// script is replica 1 in a script of testdata. The flag -rewrite records the output. A log is written
// as (term,index).
//
//	start [incomplete]
//	configuration voters=(..) [outgoing=(..)] [demoted=ID] [learners=(..)] [term=N] [forced]
//	reply id=ID term=N log=LOG [incomplete] [suspect]
//	declare-lost id=ID
//	join stored-term=N log=LOG
//	vote log=LOG
//	apply term=N
//	end-declaration
type script struct {
	state  *State
	newest *pb.Membership
}

type arguments struct {
	*datadriven.TestData
	t *testing.T
}

func (a arguments) getNumbers(name string) (numbers []uint64) {
	a.MaybeScanArgs(a.t, name, &numbers)
	return numbers
}

func (a arguments) getNumber(name string) uint64 { return append(a.getNumbers(name), 0)[0] }

func (a arguments) getLog() statemachine.EntryID {
	return statemachine.EntryID{Term: a.getNumbers("log")[0], Index: a.getNumbers("log")[1]}
}

func (a arguments) getMembership() *pb.Membership {
	m := &pb.Membership{
		Index: 1, Term: a.getNumber("term"), Voters: a.getNumbers("voters"), OutgoingVoters: a.getNumbers("outgoing"),
		DemotedId: a.getNumber("demoted"), Forced: a.HasArg("forced"),
	}
	for _, id := range append(membership.ListFullMembers(m), a.getNumbers("learners")...) {
		m.Members = append(m.Members, &pb.Member{ReplicaId: id})
	}
	return m
}

func (s *script) runCommand(t *testing.T, data *datadriven.TestData) string {
	a := arguments{data, t}
	switch data.Cmd {
	case "start":
		s.state = New(1, a.HasArg("incomplete"))
		return "suspect"
	case "configuration":
		s.newest = a.getMembership()
	case "reply":
		s.state.RecordReply(a.getNumber("id"), Reply{
			Term: a.getNumber("term"), Log: a.getLog(), IsIncomplete: a.HasArg("incomplete"),
			IsSuspect: a.HasArg("suspect"),
		})
	case "declare-lost":
		s.state.DeclareLost(a.getNumber("id"))
	case "join":
		return fmt.Sprint("start_term=", s.state.Join(s.newest, a.getNumber("stored-term"), a.getLog()))
	case "vote":
		return fmt.Sprint("can_vote=", s.state.CanVoteFor(s.newest, a.getLog()))
	case "apply":
		s.state.RecordApplied(a.getNumber("term"))
		return fmt.Sprintf("suspect=%t incomplete=%t", s.state.IsSuspect(), s.state.IsIncomplete())
	case "end-declaration":
		return fmt.Sprint("ended=", s.state.EndDeclaration(s.newest))
	default:
		data.Fatalf(t, "unknown command %q", data.Cmd)
	}
	return fmt.Sprintf("can_join=%t unanswered=%v lost_quorum=%t acting_voters=%v", s.state.CanJoin(s.newest),
		s.state.ListUnanswered(s.newest), s.state.HasLostQuorum(s.newest), s.state.GetActingMembership(s.newest).Voters)
}

func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, (&script{}).runCommand)
	})
}
