package store

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/recoveryplan"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// modelBorrower is a transaction that has borrowed the counter, and has not been finished.
type modelBorrower struct {
	id   wire.TransactionID
	loan []byte
	// decision is nil before the commit.
	decision *wire.TransactionResult
}

// loanModel increments one counter by loans and directly, with any delay between the steps of a transaction.
type loanModel struct {
	t      *testing.T
	random *rand.Rand
	// anchor and owner are elements of groups.
	groups        []*testReplica
	anchor, owner *testReplica
	borrowers     []*modelBorrower
	generation    keyspace.Generation
	incarnation   uint64
	// stableLength is the length of the logs, by group, that a forced recovery keeps.
	stableLength map[*testReplica]int
	// minValue is the highest value that the counter's group has stored, and has not lost.
	minValue int
	// values has the value of each revision that a client has seen.
	values      map[uint64]string
	commitCount int
}

func newLoanModel(t *testing.T, seed uint64) *loanModel {
	m := &loanModel{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), generation: 1,
		stableLength: map[*testReplica]int{}, values: map[uint64]string{},
	}
	for group := range keyspace.GroupID(3) {
		m.groups = append(m.groups, newStampedReplica(t, group+1))
		m.groups[group].isDiskSlow = seed%2 == 0
	}
	m.anchor = m.groups[0]
	m.owner = m.groups[0]
	m.owner.write(newPut(lentKey, "0"))
	m.moveToFreeGroup(&m.owner, keyspace.Span{Start: []byte(lentKey)})
	return m
}

func (m *loanModel) moveToFreeGroup(holder **testReplica, span keyspace.Span) {
	index := slices.IndexFunc(m.groups, func(group *testReplica) bool { return group != m.anchor && group != m.owner })
	m.generation++
	moveSpan(*holder, m.groups[index], span, m.generation)
	*holder = m.groups[index]
	m.markLogsAsStable()
}

func (m *loanModel) markLogsAsStable() {
	for _, group := range m.groups {
		m.stableLength[group] = len(group.log)
	}
}

// observeRecord requires that no revision names two values.
func (m *loanModel) observeRecord(result wire.Result) {
	if earlier, isSeen := m.values[result.Revision]; isSeen && result.Revision != 0 {
		require.Equal(m.t, earlier, string(result.Value), "revision %d", result.Revision)
	}
	m.values[result.Revision] = string(result.Value)
}

// checkStoredValue requires that the counter never falls on its own group.
func (m *loanModel) checkStoredValue() {
	record, isCached := m.owner.PeekRecord([]byte(lentKey), nil)
	if isCached {
		value, err := strconv.Atoi(string(record.Value))
		require.NoError(m.t, err)
		require.GreaterOrEqual(m.t, value, m.minValue)
		m.minValue = value
	}
}

func (m *loanModel) borrowCounter() {
	id := wire.TransactionID{StartTime: m.anchor.SessionTime(m.anchor.now), Random: m.random.Uint64()}
	header := wire.Transaction{ID: id, Anchor: []byte(loanAnchor)}
	prepare := newTransactional(wire.OpPrepare, lentKey, header, newIncrement(lentKey, 1))
	prepare.MayLend = true
	prepared, _ := decodeSteps(m.t, m.owner.write(prepare))
	require.NotEmpty(m.t, prepared.Loan)
	m.borrowers = append(m.borrowers, &modelBorrower{id: id, loan: prepared.Loan})
}

// advanceBorrower commits or finishes the borrower with index.
func (m *loanModel) advanceBorrower(index int) {
	borrower := m.borrowers[index]
	finish := wire.Transaction{ID: borrower.id}
	if borrower.decision == nil {
		header := wire.Transaction{ID: borrower.id, Loans: borrower.loan}
		header.Participants = wire.AppendBytes(nil, []byte(lentKey))
		result := m.anchor.write(newTransactional(wire.OpCommit, loanAnchor, header, newIncrement(lentKey, 1)))
		if result.Status == wire.StatusOK {
			decision, steps := decodeSteps(m.t, result)
			borrower.decision = &decision
			m.observeRecord(steps[0])
			m.commitCount++
			return
		}
		require.Equal(m.t, wire.StatusAborted, result.Status)
	} else {
		finish.CommitTime = borrower.decision.Time
		finish.Effects = borrower.decision.Effects
	}
	m.owner.write(newTransactional(wire.OpFinish, lentKey, finish))
	m.borrowers = slices.Delete(m.borrowers, index, index+1)
}

func (m *loanModel) endLoan() {
	for len(m.borrowers) > 0 {
		m.advanceBorrower(m.random.IntN(len(m.borrowers)))
		m.checkStoredValue()
	}
}

// failTransaction reports the counter after some increments that never commit.
func (m *loanModel) failTransaction() {
	var steps []wire.Operation
	for range m.random.IntN(4) {
		steps = append(steps, newIncrement(lentKey, -1000))
	}
	failing := newIncrement(lentKey, 1)
	failing.HasUpperBound = true
	failing.UpperBound = -1_000_000
	result := m.owner.write(newTransactional(wire.OpCommit, lentKey, wire.Transaction{}, append(steps, failing)...))
	require.Equal(m.t, wire.StatusOutOfBounds, result.Status)
	var failure wire.TransactionResult
	require.NoError(m.t, failure.Decode(result.Value))
	m.observeRecord(decodeResults(m.t, failure.Steps)[0])
}

// forceGroup replaces the log of holder with a prefix, and recovers the groups.
func (m *loanModel) forceGroup(holder **testReplica) {
	lost := *holder
	forced := newTestReplica(m.t, lost.config.Group)
	length := m.stableLength[lost] + m.random.IntN(len(lost.log)-m.stableLength[lost]+1)
	for _, entry := range lost.log[len(forced.log):length] {
		forced.log = append(forced.log, entry)
		forced.applyEntry(entry)
	}
	forced.now = lost.now
	forced.session = wire.SessionID{StartTime: lost.now, Random: m.random.Uint64()}
	forced.termGap = lost.termGap + wire.ForcedTermGap
	forced.isDiskSlow = lost.isDiskSlow
	m.groups[lost.config.Group-1] = forced
	*holder = forced

	m.incarnation += 1 << 40
	input := recoveryplan.Input{Incarnation: m.incarnation, CanAbortLoans: true}
	for _, group := range m.groups {
		request := &pb.SealGroupRequest{Incarnation: m.incarnation, Groups: []uint32{1, 2, 3}}
		entry, err := EncodeSeal(request)
		require.NoError(m.t, err)
		require.NoError(m.t, group.commit(entry).rejection)
		input.Inventories = append(input.Inventories, group.Describe(0, nil))
	}
	plan, err := recoveryplan.Build(input)
	require.NoError(m.t, err)
	for index, group := range m.groups {
		require.NoError(m.t, group.install(recoveryplan.DivideInstall(plan.Installs[index], 1<<20)[0]))
	}
	m.generation = keyspace.Generation(plan.Version)
	m.markLogsAsStable()
}

// forceOwner loses writes of the counter. The resolver would discard the intents whose finishes are lost.
func (m *loanModel) forceOwner() {
	m.endLoan()
	m.forceGroup(&m.owner)
	m.minValue = 0
	for _, intent := range m.owner.state.transactions.ListIntents(keyspace.Span{}) {
		m.owner.write(newTransactional(wire.OpFinish, lentKey, wire.Transaction{ID: intent.ID}))
	}
}

func (m *loanModel) runRandomStep() {
	switch choice := m.random.IntN(100); {
	case choice < 32:
		m.borrowCounter()
	case choice < 77 && len(m.borrowers) > 0:
		m.advanceBorrower(m.random.IntN(len(m.borrowers)))
	case choice < 80:
		m.endLoan()
		m.observeRecord(m.owner.write(newIncrement(lentKey, 1)))
	case choice < 85:
		m.endLoan()
		m.failTransaction()
	case choice < 89:
		for _, group := range m.groups {
			group.stepTime(time.Millisecond)
		}
	case choice < 93:
		m.groups[m.random.IntN(len(m.groups))].writeCheckpoint()
	case choice < 94:
		m.moveToFreeGroup(&m.owner, keyspace.Span{Start: []byte(lentKey)})
	case choice < 95:
		m.moveToFreeGroup(&m.anchor, keyspace.Span{End: []byte(lentKey)})
	case choice < 98:
		m.forceGroup(&m.anchor)
	case choice < 99:
		m.forceOwner()
	}
	m.checkStoredValue()
}

// Loans meet failed transactions, moves, evictions and forced recoveries of either group. No revision may name two
// values, and only a loss on its own group may lower the counter.
func TestLoansMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			m := newLoanModel(t, seed)
			for range 300 {
				m.runRandomStep()
			}
			require.Greater(t, m.commitCount, 20)
		})
	}
}
