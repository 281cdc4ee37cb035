//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// thirdGroup owns the keys from "z" on, which no handoff of these tests moves.
const thirdGroup keyspace.GroupID = 3

// A transactionStep is the moment at which a message of a two-phase commit, or the reply to it, is on the network.
type transactionStep struct {
	opcode  wire.Opcode
	isReply bool
}

var (
	beforePrepare = transactionStep{opcode: wire.OpPrepare}
	afterPrepare  = transactionStep{opcode: wire.OpPrepare, isReply: true}
	beforeCommit  = transactionStep{opcode: wire.OpCommit}
	afterCommit   = transactionStep{opcode: wire.OpCommit, isReply: true}
	beforeFinish  = transactionStep{opcode: wire.OpFinish}

	transactionSteps = []transactionStep{
		beforePrepare, afterPrepare, beforeCommit, afterCommit, beforeFinish, {opcode: wire.OpFinish, isReply: true},
		{opcode: wire.OpForget}, {opcode: wire.OpForget, isReply: true},
	}
)

func (s transactionStep) String() string {
	if s.isReply {
		return "after " + s.opcode.String()
	}
	return "before " + s.opcode.String()
}

// startThreeGroups returns a cluster in which thirdGroup has its keys, and a client that knows the routes.
func startThreeGroups(t *testing.T, options clusterOptions) (*cluster, *transactionClient) {
	options.groupCount = 3
	c := startCluster(t, options)
	c.operator.finishChange(newSplit(newCut("z", thirdGroup)))
	c.observer.latest = nil
	k := c.newTransactionClient("")
	k.execute(newGet(movedKey))
	k.execute(newGet("z"))
	return c, k
}

// holdAtStep makes the network hold everything from and to k as soon as its transaction reaches step, including the
// frame of that step, until the faults end. It returns a test for that moment.
func (k *transactionClient) holdAtStep(step transactionStep) (isReached func() bool) {
	c := k.cluster
	isHeld := false
	hasPrepared := false
	receiver := ""
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if isHeld {
			return simworld.Fate{}
		}
		hasPrepared = hasPrepared || frame.From == k.name && hasOpcode(frame, wire.OpPrepare)
		if hasPrepared && frame.From == k.name && hasOpcode(frame, step.opcode) {
			receiver = frame.To
		}
		isReply := frame.Kind == transport.KindData && frame.From == receiver && frame.To == k.name
		if receiver != "" && (isReply || !step.isReply) {
			isHeld = true
			c.disconnect([]string{k.name}, getNames(c.machines))
		}
		return simworld.Fate{}
	}
	return func() bool { return isHeld }
}

// runToStep starts a transaction of operations, and holds it at step.
func (k *transactionClient) runToStep(step transactionStep, operations ...wire.Operation) *transactionOutcome {
	k.cluster.t.Helper()
	isReached := k.holdAtStep(step)
	submitted := k.startTransaction(operations...)
	k.cluster.waitUntil("the step "+step.String(), isReached)
	return submitted
}

// keyLayouts lists the keys of a transaction by what the move from movedKey on does to them. The anchor is the first.
var keyLayouts = []struct {
	name string
	keys []string
}{
	{"the anchor moves", []string{movedKey, formatKey(5), "z/order"}},
	{"participants move", []string{"z/order", "z/1", "z/2", movedKey, formatKey(5)}},
	{"the anchor leaves its keys", []string{movedKey, formatKey(2), "z/order"}},
	{"keys leave their anchor", []string{formatKey(2), movedKey, formatKey(5), "z/order"}},
}

// newWrites returns an increment of movedKey, and a put of value for each other key.
func newWrites(keys []string, value string) (operations []wire.Operation) {
	for _, key := range keys {
		if key == movedKey {
			operations = append(operations, newIncrement(key))
		} else {
			operations = append(operations, newPut(key, value))
		}
	}
	return operations
}

// reachTransactionStepFirst holds a transaction at its step, and then runs a move up to handoffStep.
func reachTransactionStepFirst(
	k *transactionClient, operations []wire.Operation, at transactionStep, handoffStep step,
) *transactionOutcome {
	submitted := k.runToStep(at, operations...)
	k.cluster.runMoveToStep(handoffStep)
	return submitted
}

// reachHandoffStepFirst holds a move at handoffStep, and then runs a transaction up to its step. The move continues
// only if the transaction needs it to.
func reachHandoffStepFirst(
	k *transactionClient, operations []wire.Operation, at transactionStep, handoffStep step,
) *transactionOutcome {
	c := k.cluster
	c.runMoveToStep(handoffStep)
	source := getNames(c.groups[sourceGroup])
	target := getNames(c.groups[targetGroup])
	c.disconnect(source, target)
	c.disconnect(c.endpoints, slices.Concat(source, target, []string{"operator"}))
	isReached := k.holdAtStep(at)
	submitted := k.startTransaction(operations...)
	if !c.runUntil(isReached, 40*time.Millisecond) {
		c.world.Heal()
		c.waitUntil("the step "+at.String(), isReached)
	}
	return submitted
}

// A transaction applies once or not at all, and commits if its coordinator lives. The seed selects each case's keys,
// which of its two steps comes first, and whether leaders take over. Any 16 consecutive values of -first-seed give
// every case all of those.
func TestCrashAtEveryStepOfATransactionAndAHandoff(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	caseIndex := uint64(0)
	for _, at := range transactionSteps {
		for _, handoffStep := range steps {
			for _, victim := range []string{"coordinator", "source leader", "target leader"} {
				caseIndex++
				seed := *firstSeed + caseIndex
				t.Run(fmt.Sprintf("%s/handoff %s/%s", at, handoffStep.name, victim), func(t *testing.T) {
					t.Parallel()
					crashAtSteps(t, seed, at, handoffStep, victim)
				})
			}
		}
	}
}

func crashAtSteps(t *testing.T, seed uint64, at transactionStep, handoffStep step, victim string) {
	c, k := startThreeGroups(t, clusterOptions{seed: seed})
	c.loadBulkData(stepKeyCount, 24<<10)
	other := c.newClient()
	other.startWorkers(2, 30*time.Millisecond, waitTimeout/2, c.newMixedOperations(stepKeyCount))
	keys := keyLayouts[seed%4].keys
	reachSteps := reachTransactionStepFirst
	if seed/4%2 == 1 {
		reachSteps = reachHandoffStepFirst
	}
	submitted := reachSteps(k, newWrites(keys, "written"), at, handoffStep)
	hasCommitted := submitted.isDone

	switch victim {
	case "coordinator":
		k.crash((*simworld.Process).Kill)
	case "source leader":
		c.findLeader(sourceGroup).kill()
	default:
		c.findLeader(targetGroup).kill()
	}
	if seed/8%2 == 1 { // The held frames then arrive after the leaders have resolved the transaction.
		c.runFor(2 * timing.ResolveDelay)
	}
	c.runFor(c.drawDuration(100 * time.Millisecond))
	c.endFaults()
	if hasCommitted || victim != "coordinator" {
		k.waitForOutcome(submitted, wire.StatusOK)
	}
	k.readValues(keys...)
	c.waitUntil("the split", c.hasCutAtMovedKey)
	c.verifyTransactions()
	require.Len(t, c.operator.listRoutes(0), 3)
	require.Empty(t, other.failures)
}
