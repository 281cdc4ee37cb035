package coordinator

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// This file runs the production [changeTracker] against a model of two groups, in every order of its operations and of
// a bounded number of changes. Each result must be the state at some time during the read.

// The keys are single bytes. The first two start on group 0, and the last on group 1.
const (
	firstModelKey = iota
	movingModelKey
	lastModelKey
	modelKeyCount
)

// modelDefect removes one rule from the groups, to show that the search needs it.
type modelDefect string

const (
	listsNoLocks    modelDefect = "locks are not listed"
	readsPassLocks  modelDefect = "a get passes a lock"
	keepsLogAtMove  modelDefect = "a move keeps the source's list"
	keepsLogAtReset modelDefect = "an unlisted write keeps the list"
	listsNoTime     modelDefect = "a list has no time"
)

type modelRecord struct {
	// revision is 0 if the key is absent.
	revision  uint64
	expiresAt int64
}

func (r modelRecord) getRevisionAt(time int64) uint64 {
	if r.expiresAt != 0 && r.expiresAt <= time {
		return 0
	}
	return r.revision
}

type modelGroup struct {
	logID   uint64
	logTime int64
	hashes  []byte
}

type modelRequest struct {
	operation wire.Operation
	callback  dispatch.Callback
	token     uint64
}

// readModel is one run. It is the reader's [dispatch.Submitter].
type readModel struct {
	defect  modelDefect
	groups  [2]modelGroup
	owners  [modelKeyCount]int
	records [modelKeyCount]modelRecord
	// A transaction writes movingModelKey and, as its anchor, lastModelKey. committed is the record of its intent once it
	// has committed.
	isLocked  bool
	committed modelRecord
	lastID    uint64
	// states has the revisions of all keys, at each time since the start of the read.
	states   [][modelKeyCount]uint64
	requests []modelRequest
}

func (m *readModel) GetClusterTime() int64     { return 1 }
func (*readModel) Counters() dispatch.Counters { return dispatch.Counters{} }
func (*readModel) Close(done func())           { done() }

func (m *readModel) Submit(operation *wire.Operation, _ time.Duration, callback dispatch.Callback, token uint64) error {
	var query wire.WriteQuery
	if isPause := operation.ListsWrites && query.Decode(operation.Value) == nil && query.Reader != 0; !isPause {
		m.requests = append(m.requests, modelRequest{*operation, callback, token})
	}
	return nil
}

func (m *readModel) takeID() uint64 {
	m.lastID++
	return m.lastID
}

func (m *readModel) getTime() int64 { return max(m.groups[0].logTime, m.groups[1].logTime) }

func (m *readModel) recordState() {
	var state [modelKeyCount]uint64
	for key, record := range m.records {
		if key == movingModelKey && m.committed.revision != 0 {
			record = m.committed
		}
		state[key] = record.getRevisionAt(m.getTime())
	}
	m.states = append(m.states, state)
}

func (m *readModel) listWrite(key int) {
	g := &m.groups[m.owners[key]]
	g.hashes = binary.LittleEndian.AppendUint32(g.hashes, wire.HashWrittenKey([]byte{byte(key)}))
}

func (m *readModel) writeRecord(key int, record modelRecord) {
	m.records[key] = record
	m.listWrite(key)
}

func (m *readModel) toggleKey(key int) {
	if m.records[key].revision != 0 {
		m.writeRecord(key, modelRecord{})
	} else {
		m.writeRecord(key, modelRecord{revision: m.takeID()})
	}
}

// advanceTransaction runs the next of the prepare, the commit and the finish.
func (m *readModel) advanceTransaction() {
	switch {
	case !m.isLocked:
		m.isLocked = true
		if m.defect != listsNoLocks {
			m.listWrite(movingModelKey)
		}
	case m.committed.revision == 0:
		m.committed = modelRecord{revision: m.takeID()}
		m.writeRecord(lastModelKey, m.committed)
	default:
		m.writeRecord(movingModelKey, m.committed)
		m.committed = modelRecord{}
		m.isLocked = false
	}
}

// moveKey takes the lock and the log time along.
func (m *readModel) moveKey() {
	source := &m.groups[m.owners[movingModelKey]]
	m.owners[movingModelKey] ^= 1
	target := &m.groups[m.owners[movingModelKey]]
	target.logTime = max(target.logTime, source.logTime)
	if m.defect != keepsLogAtMove {
		source.logID = m.takeID()
	}
}

// writeWithoutListing stands for a span deletion, a load, a snapshot, a new leader and a list that has wrapped.
func (m *readModel) writeWithoutListing() {
	m.records[firstModelKey] = modelRecord{revision: m.takeID()}
	if m.defect != keepsLogAtReset {
		m.groups[0].logID = m.takeID()
	}
}

var modelChanges = []func(*readModel){
	func(m *readModel) { m.toggleKey(firstModelKey) },
	func(m *readModel) { m.toggleKey(lastModelKey) },
	(*readModel).advanceTransaction,
	(*readModel).moveKey,
	(*readModel).writeWithoutListing,
	func(m *readModel) { m.groups[0].logTime++ },
	func(m *readModel) { m.groups[1].logTime++ },
}

func (m *readModel) isBlocked(request *modelRequest) bool {
	get := &request.operation
	return m.isLocked && m.defect != readsPassLocks && !get.ListsWrites && get.Key[0] == movingModelKey
}

func (m *readModel) answerRequest(index int) {
	request := m.requests[index]
	m.requests = slices.Delete(m.requests, index, index+1)
	get := &request.operation
	g := &m.groups[m.owners[get.Key[0]]]
	result := wire.Result{Status: wire.StatusOK}
	if get.ListsWrites {
		var query wire.WriteQuery
		_ = query.Decode(get.Value) // Submit has decoded it.
		list := wire.WriteList{IsComplete: query.Since.Log == g.logID}
		if m.defect != listsNoTime {
			list.Time = g.logTime
		}
		if list.IsComplete {
			list.Hashes = g.hashes[query.Since.Sequence*wire.WriteHashSize:]
		}
		result.Value = list.Append(nil)
	} else if record := m.records[get.Key[0]]; record.getRevisionAt(g.logTime) != 0 {
		result.Found = true
		result.Revision = record.revision
		result.ExpiresAt = record.expiresAt
	}
	if get.ReturnsPosition {
		result.Value = wire.WritePosition{Log: g.logID, Sequence: uint64(len(g.hashes) / wire.WriteHashSize)}.Append(nil)
	}
	request.callback(request.token, &result, nil)
}

// choicePath enumerates all sequences of choices, depth first.
type choicePath struct {
	choices, optionCounts []int
	index                 int
}

func (p *choicePath) chooseOption(optionCount int) int {
	if p.index == len(p.choices) {
		p.choices = append(p.choices, 0)
		p.optionCounts = append(p.optionCounts, optionCount)
	}
	p.index++
	return p.choices[p.index-1]
}

// advancePath returns false after the last sequence.
func (p *choicePath) advancePath() bool {
	p.index = 0
	for last := len(p.choices) - 1; last >= 0; last-- {
		if p.choices[last]+1 < p.optionCounts[last] {
			p.choices[last]++
			p.choices = p.choices[:last+1]
			p.optionCounts = p.optionCounts[:last+1]
			return true
		}
	}
	return false
}

// runSchedule answers requests and makes up to changeCount changes, until isDone is set.
func (m *readModel) runSchedule(world *simworld.World, path *choicePath, changeCount int, isDone *bool) {
	// Reads commute, so those between two changes run in the order of their submission. minIndex is the next in it.
	for minIndex := 0; !*isDone; m.recordState() {
		if len(m.requests) == 0 { // The reader waits for a timer, and the group that lags catches up meanwhile.
			m.groups[0].logTime = m.getTime()
			m.groups[1].logTime = m.getTime()
			world.RunUntil(func() bool { return *isDone || len(m.requests) > 0 }, time.Minute)
			continue
		}
		var indexes []int
		for index := minIndex; index < len(m.requests) && (changeCount > 0 || len(indexes) == 0); index++ {
			if !m.isBlocked(&m.requests[index]) {
				indexes = append(indexes, index)
			}
		}
		optionCount := len(indexes) + len(modelChanges)*min(changeCount, 1)
		if optionCount == 0 {
			m.advanceTransaction()
			minIndex = 0
		} else if option := path.chooseOption(optionCount); option >= len(indexes) {
			modelChanges[option-len(indexes)](m)
			changeCount--
			minIndex = 0
		} else {
			minIndex = indexes[option] * min(len(m.requests)-1, 1)
			m.answerRequest(indexes[option])
		}
	}
}

// searchReads returns the first violation among the runs with up to changeCount changes.
func searchReads(defect modelDefect, changeCount int) (runCount int, violation error) {
	world := simworld.NewWorld(1)
	process := world.NewProcess("client", transport.RoleWrite)
	m := &readModel{}
	limits := NewBulkLimits(BulkConfig{
		Timeout: time.Minute, Budget: budget.New(1<<30, func() int { return 0 }),
		GetClusterVersion: func() uint32 { return version.Cluster5 },
	})
	c := New(Config{Platform: process, Submitter: m, BulkLimits: limits})
	for path, hasNext := new(choicePath), true; hasNext && violation == nil; hasNext = path.advancePath() {
		runCount++
		*m = readModel{
			defect: defect, groups: [2]modelGroup{{logID: 1, logTime: 1}, {logID: 2, logTime: 1}}, lastID: 5,
			owners:  [...]int{0, 0, 1},
			records: [...]modelRecord{{revision: 3}, {revision: 4, expiresAt: 2}, {revision: 5, expiresAt: 2}},
		}
		m.recordState()
		read := BulkRead{BulkRequest: BulkRequest{Sender: m, Deadline: process.Monotonic() + time.Minute}}
		for key := range byte(modelKeyCount) {
			read.Gets = append(read.Gets, BulkGet{Key: []byte{key}})
		}
		isDone := false
		c.ReadBulk(read, func(_ int, err error) {
			violation = err
			isDone = true
		})
		m.runSchedule(world, path, changeCount, &isDone)
		var revisions [modelKeyCount]uint64
		for key := range revisions {
			revisions[key] = read.Gets[key].Result.Revision
		}
		if violation == nil && !slices.Contains(m.states, revisions) {
			violation = fmt.Errorf("choices %v: revisions %v are none of %v", path.choices, revisions, slices.Compact(m.states))
		}
	}
	return runCount, violation
}

func TestEveryOrderOfAReadWithoutLocksReturnsOneInstant(t *testing.T) {
	t.Parallel()
	runCount, violation := searchReads("", suite.Select(2, 3))
	require.NoError(t, violation)
	t.Logf("%d runs", runCount)
}

func TestModelOfAReadWithoutLocksNeedsEachRule(t *testing.T) {
	t.Parallel()
	for _, defect := range []modelDefect{listsNoLocks, readsPassLocks, keepsLogAtMove, keepsLogAtReset, listsNoTime} {
		_, violation := searchReads(defect, 3)
		require.ErrorContains(t, violation, "are none of", defect)
	}
}
