package checker

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const beginning = time.Duration(math.MinInt64)

// SerialMonitor checks that transactions and single-key operations are atomic and strictly serializable across keys.
// It complements the check of each key by itself, to which the caller passes the same accesses.
//
// Revisions order the versions of each key, so each access gives constraints of the form "this transaction precedes
// that one". The monitor requires an order that satisfies them all and places each transaction between its call and its
// return. A transaction with an unknown outcome takes part once a read has returned one of its values.
//
// It reports no violation in a correct history. Where several orders of one key's accesses remain possible, as for a
// read of an absent key, it searches them. A search that exceeds its work limit is reported as [CheckIncomplete].
//
// A SerialMonitor is not safe for concurrent use.
type SerialMonitor struct {
	options Options
	report  *Report
	keys    []string
	// overlap is how long a transaction is retained after its check, so that a violation across two checks is found.
	overlap       time.Duration
	minSearchWork int

	// transactions holds every added transaction that was called at or after cutoff, and some older ones.
	transactions []*Transaction
	cutoff       time.Duration
	lastCheck    time.Duration
	// discardedWrites summarizes, by key index, the writes that are no longer in transactions.
	discardedWrites map[int]writeEffects
	// discardedUnknown holds the discarded transactions with unknown outcomes by their unique values. A read of such a
	// value, however late, returns its transaction to the next check.
	discardedUnknown map[keyValue]*Transaction
}

type keyValue struct {
	keyIndex int
	value    Value
}

// writeEffects is what writes can do to a record that exists.
type writeEffects struct {
	// unknownReplaceCount and canRemove describe the writes with unknown outcomes.
	unknownReplaceCount int
	canRemove           bool
	// replacedUntil is the latest return of the other writes, if hasReplaced.
	replacedUntil  time.Duration
	hasReplaced    bool
	canRepeatValue bool
}

// canReplaceFrom reports whether one of the writes can take effect at or after instant.
func (e writeEffects) canReplaceFrom(instant time.Duration) bool {
	return e.unknownReplaceCount > 0 || e.hasReplaced && e.replacedUntil >= instant
}

// NewSerialMonitor returns a monitor of keys. It finds the violations whose operations lie within overlap of each
// other, and holds the operations of about twice that time, and the puts with unknown outcomes.
func NewSerialMonitor(keys []string, options Options, overlap time.Duration) *SerialMonitor {
	return &SerialMonitor{
		options: options, report: NewReport(), keys: keys, overlap: overlap, cutoff: beginning, lastCheck: beginning,
		discardedWrites: map[int]writeEffects{}, discardedUnknown: map[keyValue]*Transaction{},
		minSearchWork: minSearchWork,
	}
}

// Add retains t, whose Call must not precede the latest watermark. Every operation on a key must be added, or none.
func (m *SerialMonitor) Add(t *Transaction) {
	if len(t.Accesses) > 0 {
		m.transactions = append(m.transactions, t)
	}
	if len(t.Accesses) > 1 {
		m.report.TransactionsChecked++
	}
	for index := range t.Accesses {
		access := &t.Accesses[index]
		if observed := m.discardedUnknown[keyValue{access.KeyIndex, access.Output}]; observed != nil {
			m.restoreTransaction(observed)
		}
	}
}

// ConfirmCommit notes that t, which has been added with an unknown outcome, had committed by confirmationTime. The
// evidence is a key that the monitor does not check.
func (m *SerialMonitor) ConfirmCommit(t *Transaction, confirmationTime time.Duration) {
	t.IsObserved = true
	t.isConfirmed = true
	t.confirmationTime = confirmationTime
	isDiscarded := slices.ContainsFunc(t.Accesses, func(access Access) bool {
		return m.discardedUnknown[keyValue{access.KeyIndex, access.Input}] == t
	})
	if isDiscarded {
		m.restoreTransaction(t)
	}
}

// discardTransaction summarizes t, which leaves m.transactions.
func (m *SerialMonitor) discardTransaction(t *Transaction) {
	for index := range t.Accesses {
		access := &t.Accesses[index]
		if t.isUnknown() && access.Opcode == wire.OpPut && access.IsUnique {
			m.discardedUnknown[keyValue{access.KeyIndex, access.Input}] = t
		}
		if !access.canReplace() {
			continue
		}
		effects := m.discardedWrites[access.KeyIndex]
		effects.canRepeatValue = effects.canRepeatValue || access.canRepeatValue()
		if t.isUnknown() {
			effects.unknownReplaceCount++
			effects.canRemove = effects.canRemove || access.canRemoveWithoutRevision()
		} else if !effects.hasReplaced || effects.replacedUntil < access.Return {
			effects.replacedUntil = access.Return
			effects.hasReplaced = true
		}
		m.discardedWrites[access.KeyIndex] = effects
	}
}

// restoreTransaction returns a discarded transaction with an unknown outcome to m.transactions.
func (m *SerialMonitor) restoreTransaction(t *Transaction) {
	m.transactions = append(m.transactions, t)
	for index := range t.Accesses {
		access := &t.Accesses[index]
		delete(m.discardedUnknown, keyValue{access.KeyIndex, access.Input})
		if access.canReplace() {
			effects := m.discardedWrites[access.KeyIndex]
			effects.unknownReplaceCount--
			m.discardedWrites[access.KeyIndex] = effects
		}
	}
}

// Advance checks what it can, given that every transaction with a Call before watermark has been added.
func (m *SerialMonitor) Advance(watermark time.Duration) {
	if watermark < m.lastCheck+m.overlap {
		return
	}
	m.lastCheck = watermark
	if m.check(watermark) {
		m.cutoff = max(m.cutoff, watermark-m.overlap)
	} else {
		m.cutoff = watermark // The next check would report the same violation.
	}
	m.transactions = slices.DeleteFunc(m.transactions, func(t *Transaction) bool {
		isOld := t.getLatestTime() < m.cutoff || t.isUnknown() && !t.isConfirmed && t.getCall() < m.cutoff
		if isOld {
			m.discardTransaction(t)
		}
		return isOld
	})
}

// Finish checks the remaining transactions.
func (m *SerialMonitor) Finish() *Report {
	m.check(forever)
	return m.report
}

// check reports whether the retained transactions have an order. The transaction at index i is node i of the graph.
func (m *SerialMonitor) check(watermark time.Duration) bool {
	graph := &precedenceGraph{}
	var keys []*keyOrder
	keysByIndex := map[int]*keyOrder{}
	for _, t := range m.transactions {
		id := graph.addNode(t.getCall(), t.getLatestTime())
		for index := range t.Accesses {
			access := &t.Accesses[index]
			key := keysByIndex[access.KeyIndex]
			if key == nil {
				key = &keyOrder{monitor: m, graph: graph, index: access.KeyIndex, watermark: watermark}
				keysByIndex[access.KeyIndex] = key
				keys = append(keys, key)
			}
			key.accesses = append(key.accesses, nodeAccess{Event: &access.Event, node: id, revision: access.Revision})
		}
	}
	for _, key := range keys {
		key.findObservedWrites()
	}
	for _, key := range keys {
		key.orderVersions()
	}
	if contradiction := propagateEdges(graph, keys); contradiction != nil {
		m.report.AddViolation(CheckSerializable, "%s", m.describeContradiction(contradiction))
		return false
	}
	switch hasOrder, refuted := searchIntervals(graph, keys, m.minSearchWork); {
	case refuted != nil:
		m.report.AddViolation(CheckSerializable,
			"every order of the accesses without a revision fails; in one, %s fits between no two versions of key %q",
			m.transactions[refuted.node].describe(m.keys), m.keys[refuted.key.index])
		return false
	case !hasOrder:
		m.report.AddViolation(CheckIncomplete, "the search for an order of %d transactions did not finish",
			len(m.transactions))
		return false
	}
	for index, t := range m.transactions {
		if t.IsObserved {
			t.CommitDeadline = graph.nodes[index].latest
		}
	}
	return true
}

func (m *SerialMonitor) describeContradiction(path []edge) string {
	text := "the last transaction ended before the first began, but follows it:"
	isCycle := path[0].from == path[len(path)-1].to
	if isCycle {
		text = "each transaction precedes the next, and the last precedes the first:"
	}
	var parts []string
	for _, e := range path {
		if int(e.from) < len(m.transactions) {
			parts = append(parts, fmt.Sprintf("%s, then by key %q", m.transactions[e.from].describe(m.keys),
				m.keys[e.keyIndex]))
		}
	}
	if last := path[len(path)-1].to; !isCycle && int(last) < len(m.transactions) {
		parts = append(parts, m.transactions[last].describe(m.keys))
	}
	if len(parts) > maxDescribedCount {
		parts = slices.Replace(parts, maxDescribedCount/2, len(parts)-maxDescribedCount/2, "...")
	}
	return text + " " + strings.Join(parts, " ")
}
