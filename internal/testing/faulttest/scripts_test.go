//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	redisgateway "github.com/hollowbrook/hollowbrook/internal/access/gateway"
	"github.com/hollowbrook/hollowbrook/internal/access/script"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// scriptLoad is closed loops of saleScript, one on each of some clients.
type scriptLoad struct {
	*scriptSale
	clients []*scriptClient
}

// startScriptLoad puts the counter on sourceGroup. The receipts are on thirdGroup if spansGroups is set.
func startScriptLoad(t *testing.T, clientCount int, spansGroups bool) *scriptLoad {
	t.Parallel()
	c, _ := startThreeGroups(t, clusterOptions{seed: 2})
	l := &scriptLoad{scriptSale: &scriptSale{cluster: c, counters: []string{lockedKey + "/counter"}}}
	if spansGroups {
		l.receiptPrefix = "z"
	}
	for range clientCount {
		k := c.newScriptClient()
		l.clients = append(l.clients, k)
		l.startLoop(k, saleScript)
	}
	c.waitUntil("runs of all clients", func() bool {
		return !slices.ContainsFunc(l.clients, func(k *scriptClient) bool { return k.countLeaderJobs() == 0 })
	})
	return l
}

func (l *scriptLoad) startLoop(k *scriptClient, source string) {
	if l.isStopped {
		return
	}
	job := l.newSaleJob(source, 1)
	record := job.done
	job.done = func(*scriptJob) {
		record(job)
		l.cluster.world.After(0, func() { l.startLoop(k, source) })
	}
	k.submitJobs(3*time.Second, job)
}

// measureLeaderJobs returns the scripts that leaders run in the next 200 ms, and the rounds that fail.
func (l *scriptLoad) measureLeaderJobs() (jobCount, conflictCount int) {
	for _, sign := range []int{-1, 1} {
		for _, k := range l.clients {
			jobCount += sign * k.countLeaderJobs()
			conflictCount += sign * int(k.combiner.Counters.Conflicts.Load())
		}
		if sign < 0 {
			l.cluster.runFor(200 * time.Millisecond)
		}
	}
	l.cluster.t.Logf("%d jobs, %d conflicts", jobCount, conflictCount)
	return jobCount, conflictCount
}

func (l *scriptLoad) requireNoFailure() {
	events := l.verify()
	require.Zero(l.cluster.t, events["refused scripts"]+events["unknown scripts that applied"])
}

func TestContendedScriptsDoNotConflict(t *testing.T) {
	t.Parallel()
	for _, spansGroups := range []bool{false, true} {
		t.Run(fmt.Sprint("spansGroups=", spansGroups), func(t *testing.T) {
			l := startScriptLoad(t, 6, spansGroups)
			jobCount, conflictCount := l.measureLeaderJobs()
			require.Greater(t, jobCount, 100)
			require.Zero(t, conflictCount)
			l.requireNoFailure()
		})
	}
}

// Each entry has a transaction that writes the counter, or each takes its lock.
func TestRunsTakeTurnsWithOtherWriters(t *testing.T) {
	t.Parallel()
	for name, startWriter := range map[string]func(*scriptLoad){
		"transactions": func(l *scriptLoad) { l.startTransactions(l.cluster.newTransactionClient(""), time.Microsecond) },
		"locks":        func(l *scriptLoad) { l.startLoop(l.cluster.newScriptClient(), timedSaleScript) },
	} {
		t.Run(name, func(t *testing.T) {
			l := startScriptLoad(t, 4, false)
			for range 3 {
				startWriter(l)
			}
			l.cluster.runFor(50 * time.Millisecond)
			saleCount := len(l.sales)
			jobCount, conflictCount := l.measureLeaderJobs()
			require.Greater(t, jobCount, max(20, 2*conflictCount))
			require.Greater(t, len(l.sales)-saleCount-jobCount, 10, "the other writes")
			l.requireNoFailure()
		})
	}
}

// The replies of committed runs are lost, and the next leader, on another group, evaluates the runs again.
func TestResentRunGetsItsFirstReplyAfterACrashAndAMove(t *testing.T) {
	t.Parallel()
	for _, spansGroups := range []bool{false, true} {
		t.Run(fmt.Sprint("spansGroups=", spansGroups), func(t *testing.T) {
			l := startScriptLoad(t, 4, spansGroups)
			c := l.cluster
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
				if hasOpcode(frame, wire.OpRun) {
					c.block(getNames(c.groups[sourceGroup]), []string{frame.From})
				}
				return simworld.Fate{}
			}
			c.runFor(20 * time.Millisecond)
			c.world.Intercept = nil
			c.waitForLeader(sourceGroup).powerOff()
			c.operator.finishChange(newSplit(newCut(lockedKey, targetGroup)))
			c.endFaults()
			c.runFor(100 * time.Millisecond)
			l.requireNoFailure()
		})
	}
}

// The simulated gateway has more time than a leader, but the same memory.
func TestLeaderDeclinesScriptsBeyondItsLimits(t *testing.T) {
	l := startScriptLoad(t, 3, false)
	k := l.clients[0]
	for _, expected := range []struct {
		source string
		err    error
	}{
		{endlessScript, script.ErrTimeLimit},
		{`local text = string.rep('x', 2^21) ` + saleScript, script.ErrMemoryLimit},
		{`for index = 1, 500000 do end ` + saleScript, nil},
		{timedSaleScript, nil},
	} {
		declinedCount := k.countDeclinedRuns()
		job := l.newSaleJob(expected.source, 1)
		k.submitJobs(3*time.Second, job)
		l.cluster.waitUntil("the script", func() bool { return job.isDone })
		require.ErrorIs(t, job.err, expected.err)
		require.Equal(t, declinedCount+1, k.countDeclinedRuns(), expected.source)
	}
	require.Equal(t, 2, l.verify()["refused scripts"])
}

func TestComputedKeysCostNoFurtherRoundTrips(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	k := c.newScriptClient()
	var keys []string
	for index := range 100 {
		keys = append(keys, formatKey(index))
		k.execute(newPut(keys[index], fmt.Sprint(index)))
	}
	frameCount := k.engine.Counters().Frames
	leader := c.waitForLeader(sourceGroup).server.(*node.Node)
	counts := parseIntegers(k.runScript(newScriptJob(auditScript, nil, keys...)))
	require.Len(t, counts, len(keys))
	for index, count := range counts {
		require.EqualValues(t, index, count)
	}
	require.EqualValues(t, 2, k.engine.Counters().Frames-frameCount)
	require.Zero(t, leader.GetTransactionStats().Commits[wire.StatusOK], "a script that only reads needs no log")

	writingSource := "redis.call('INCR', 'count') " + auditScript
	for range 2 {
		require.Equal(t, counts, parseIntegers(k.runScript(newScriptJob(writingSource, nil, keys...))))
	}
	k.requireValue("count", "2")
	require.Equal(t, 3, k.countLeaderJobs())
}

// Each script has a key of its own, so a round has at most 127.
func TestOneGatewayRunsSeveralRoundsOfAKeyAtOnce(t *testing.T) {
	t.Parallel()
	for _, spansGroups := range []bool{false, true} {
		t.Run(fmt.Sprint("spansGroups=", spansGroups), func(t *testing.T) {
			l := startScriptLoad(t, 0, spansGroups)
			c := l.cluster
			k := c.newScriptClient()
			k.execute(newGet(lockedKey))
			const connectionCount = 4 * wire.MaxTransactionKeyCount
			for range connectionCount {
				l.startLoop(k, saleScript)
			}
			c.waitUntil("the first runs", func() bool { return k.countLeaderJobs() > 2*connectionCount })
			require.Greater(t, len(k.scheduler.all), 2, "queues")
			require.LessOrEqual(t, k.combiner.Counters.Conflicts.Load(), uint64(1), "the first run meets earlier intents")
			l.isStopped = true
			k.stopWorkers()
			k.requireValue(l.counters[0], fmt.Sprint(len(l.sales)))
		})
	}
}

// A script needs a load, a prepare and a commit, but must not wait for those of the previous round too.
func TestStepOfScriptsOnSlowGroupsWaitsForNoOtherRound(t *testing.T) {
	const roundTrip, interval = 30 * time.Millisecond, 500 * time.Microsecond
	l := startScriptLoad(t, 0, true)
	c := l.cluster
	clients := []*scriptClient{c.newScriptClient(), c.newScriptClient()}
	c.delayNodeLinks(roundTrip, roundTrip)
	c.runFor(2 * time.Second)
	startTime := c.world.Now()
	var latencies []time.Duration
	for index := range int(2 * time.Second / interval) {
		job := l.newSaleJob(saleScript, 1)
		record := job.done
		callTime := c.world.Now()
		job.done = func(*scriptJob) {
			record(job)
			require.NoError(t, job.err)
			if callTime > startTime+1500*time.Millisecond {
				latencies = append(latencies, c.world.Now()-callTime)
			}
		}
		clients[index%len(clients)].submitJobs(1500*time.Millisecond, job)
		c.runFor(interval)
	}
	c.runFor(time.Second)
	slices.Sort(latencies)
	require.Less(t, latencies[len(latencies)*9/10], 5*roundTrip)
	clients[0].requireValue(l.counters[0], fmt.Sprint(len(l.sales)))
}

// Random commands run on uncommitted records. A gateway then repeats them one by one, in their order, on other keys.
func TestRunsOnUncommittedRecordsMatchASerialOrder(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const source = `local number = redis.call('INCR', KEYS[1])
local reply = redis.pcall(ARGV[1], KEYS[2], unpack(ARGV, 2))
if ARGV[1] == 'RENAME' then reply = redis.pcall('RENAME', KEYS[2], KEYS[3]) end
return {number, reply}`
	commands := []string{
		"GET", "SET 1", "SET 2 EX 1000", "SET 3 KEEPTTL", "SET 4 NX", "SET 5 PXAT 5", "SET 6 EXAT 99999999999", "INCR", "DEL",
		"EXPIRE 1000", "EXPIRE 1000 NX", "EXPIRE 1000 XX", "EXPIRE 0", "PERSIST", "APPEND 7", "RENAME", "GETEX PERSIST",
		"EXISTS", "SETRANGE 20000 x", "INCR", "INCR",
	}
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	newJob := func(prefix string, arguments []string, isSwapped bool) *scriptJob {
		keys := []string{prefix + "number", prefix + "a", prefix + "b"}
		if isSwapped {
			slices.Reverse(keys[1:])
		}
		return newScriptJob(source, keys, arguments...)
	}
	const jobCount = 1500
	var twins, jobs [jobCount + 1]*scriptJob
	startedCount := 0
	var submitNext func(k *scriptClient)
	submitNext = func(k *scriptClient) {
		startedCount++
		if startedCount > jobCount {
			return
		}
		arguments := strings.Fields(drawElement(c, commands))
		isSwapped := c.random.IntN(3) == 0
		job := newJob("leader/", arguments, isSwapped)
		job.done = func(*scriptJob) {
			require.NoError(t, job.err)
			number := parseIntegers(job.reply)[0]
			jobs[number] = job
			twins[number] = newJob("gateway/", arguments, isSwapped)
			c.world.After(0, func() { submitNext(k) })
		}
		k.submitJobs(waitTimeout/2, job)
	}
	var first *scriptClient
	for range 6 {
		first = c.newScriptClient()
		submitNext(first)
	}
	c.waitUntil("all scripts", func() bool { return !slices.Contains(jobs[1:], nil) })
	require.Greater(t, first.countLeaderJobs(), jobCount/12)
	serial := c.newScriptClient()
	serial.isOutdated = true
	for number := 1; number <= jobCount; number++ {
		require.Equal(t, serial.runScript(twins[number]), jobs[number].reply, "%s", jobs[number].call.Arguments)
	}
}

// The commands of a short pipeline share one timeout, and here each waits for the previous one. They take locks, or
// commit on two groups, while one of their ranges is always moving.
func TestMovesExpireNoShortPipelineOfALoneClient(t *testing.T) {
	t.Parallel()
	const pipelineLength, moveCount = 16, 40
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 2})
	keys := []string{formatKey(1), formatKey(2)}
	c.operator.finishChange(newSplit(newCut(keys[0], 1), newCut(keys[1], 1)))
	s := &scriptSale{cluster: c, counters: []string{keys[0] + "/counter", keys[1] + "/counter"}}
	k := c.newScriptClient()
	var deadline time.Duration
	var runCommand func(index int)
	runCommand = func(index int) {
		if index%pipelineLength == 0 {
			deadline = c.world.Now() + redisgateway.DefaultTimeout
		}
		job := s.newSaleJob(drawElement(c, []string{saleScript, timedSaleScript}), 1+c.random.IntN(2))
		record := job.done
		job.done = func(*scriptJob) {
			record(job)
			require.NoError(t, job.err, "command %d", index)
			if !s.isStopped {
				c.world.After(0, func() { runCommand(index + 1) })
			}
		}
		k.submitJobs(deadline-c.world.Now(), job)
	}
	runCommand(0)
	for index := range moveCount {
		c.operator.finishChange(newMove(keys[index%2], keyspace.GroupID(2-index/2%2)))
	}
	require.Greater(t, s.verify()["committed scripts"], 4*moveCount)
}
