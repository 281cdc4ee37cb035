package election

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// Two pre-candidates that granted each other's requests would split the vote, and two that refused would delay it.
func TestExactlyOneOfTwoPreCandidatesOutranksTheOther(t *testing.T) {
	var contenders []Contender
	for _, logIndex := range []uint64{100, 101} {
		for _, appliedIndex := range []uint64{10, 90, 100} {
			for impairment := range uint8(3) {
				log := statemachine.EntryID{Index: logIndex}
				contenders = append(contenders, Contender{Log: log, AppliedIndex: appliedIndex, Impairment: impairment})
			}
		}
	}
	outranks := func(voter, candidate Contender) bool {
		return Voter{Contender: voter, CanCampaign: true, IsPreCandidate: true}.outranks(candidate)
	}
	for _, first := range contenders {
		for _, second := range contenders {
			first.ID = 1
			second.ID = 2
			require.NotEqual(t, outranks(first, second), outranks(second, first), "%+v and %+v", first, second)
			isEqual := first.Log == second.Log && first.AppliedIndex == second.AppliedIndex
			if first.Log.IsBefore(second.Log) || isEqual && first.Impairment > second.Impairment {
				require.True(t, outranks(second, first))
			}
		}
	}
}

// TestScripts runs the scripts in testdata on replica 2 of three, at a fixed time and without jitter.
// Its flag -rewrite records their output.
//
//	leader id=ID
//	no-leader [poor]
//	campaign [sync=DURATION]
//	vote
//	commit
//	pre-vote id=ID log=INDEX applied=INDEX [pre-candidate] [ineligible]
func TestScripts(t *testing.T) {
	const now = time.Second
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		state := New(2, func() uint64 { return 0 })
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) (output string) {
			timing := Timing{Now: now}
			var candidate Contender
			data.MaybeScanArgs(t, "sync", &timing.SyncLatency)
			data.MaybeScanArgs(t, "id", &candidate.ID)
			data.MaybeScanArgs(t, "log", &candidate.Log.Index)
			data.MaybeScanArgs(t, "applied", &candidate.AppliedIndex)
			switch data.Cmd {
			case "leader":
				state.RecordLeader(candidate.ID)
			case "no-leader":
				state.RecordNoLeader(now, []uint64{1, 2, 3}, data.HasArg("poor"))
			case "campaign":
				state.RecordCampaign(timing)
			case "commit":
				state.RecordCommit()
			case "vote":
				state.RecordVote(timing)
			case "pre-vote":
				voter := Voter{
					Contender:   Contender{ID: 2, Log: statemachine.EntryID{Index: 10}, AppliedIndex: 100},
					CanCampaign: !data.HasArg("ineligible"), IsPreCandidate: data.HasArg("pre-candidate"),
				}
				names := map[Verdict]string{Admit: "admit", Ignore: "ignore", IgnoreAndCampaign: "ignore and campaign"}
				output = names[state.EvaluatePreVote(timing, voter, candidate)] + "; "
			default:
				data.Fatalf(t, "unknown command %q", data.Cmd)
			}
			if state.Deadline() == 0 {
				return output + "no campaign"
			}
			return fmt.Sprintf("%snext campaign in %s", output, state.Deadline()-now)
		})
	})
}
