//go:build !race

package search

const (
	maxReplicaCount = 3
	maxLogLength    = 4
)

type guard string

const (
	proposalNeedsFile      guard = "a leader proposes only a file that it has"
	appendNeedsFile        guard = "a follower appends only an entry whose file it has"
	fileNeedsSync          guard = "a file counts only once it is synced"
	fileStaysWithEntry     guard = "a file stays until its entry is truncated"
	deleteNeedsCommit      guard = "the source deletes only after the commit of the import"
	tableIsOldest          guard = "the table is older than the target's records"
	tableIsCutToGaps       guard = "the table has only the keys that are not imported"
	importNeedsGeneration  guard = "an import applies only at its generation"
	tableAwaitsCheckpoint  guard = "the table becomes durable with the checkpoint of its entry"
	absenceIsReplaced      guard = "an import replaces a cached absence"
	spanDeletionForcesCopy guard = "the records are copied while a span deletion awaits its checkpoint"
)

type entryKind uint8

const (
	// importFile is the one entry with the file, whose generation is fileGeneration.
	importFile entryKind = iota + 1
	// importRecord is an import through the log.
	importRecord
	put
	deleteKey
	// increment applies only if the key is imported or has a record.
	increment
	// moveAwayAndBack deletes the span, and acquires it at the next generation.
	moveAwayAndBack
)

// A record is one of these, or a value.
const (
	noRecord  = 0
	tombstone = 255
	putValue  = 100
)

func getSourceValue(generation uint8) uint8 { return 10 * (generation + 1) }

// logicalState is what all replicas must agree on at an index.
type logicalState struct {
	generation, record uint8
	isImported         bool
}

// applyEntry is the specification: an import by a file equals one through the log.
func (l logicalState) applyEntry(kind entryKind, fileGeneration uint8) logicalState {
	switch {
	case kind == importRecord, kind == importFile && l.generation == fileGeneration:
		if !l.isImported && l.record == noRecord {
			l.record = getSourceValue(l.generation)
		}
		l.isImported = true
	case kind == put:
		l.record = putValue
	case kind == deleteKey && l.isImported:
		l.record = noRecord
	case kind == deleteKey:
		l.record = tombstone
	case kind == increment && l.record != noRecord && l.record != tombstone:
		l.record++
	case kind == moveAwayAndBack:
		l = logicalState{generation: l.generation + 1}
	}
	return l
}

// machine is a state machine as the engine stores it.
type machine struct {
	index, generation uint8
	isImported        bool
	// record is in the cache or in a table of a checkpoint, and hides table.
	record, table uint8
	// hasCachedAbsence hides both. isSpanDeleted hides table, and cuts it at the next checkpoint.
	hasCachedAbsence, isSpanDeleted bool
}

func (m machine) getLogicalState() logicalState {
	l := logicalState{generation: m.generation, record: m.record, isImported: m.isImported}
	if m.record == noRecord && !m.isSpanDeleted && !m.hasCachedAbsence {
		l.record = m.table
	}
	return l
}

func (m machine) makeCheckpoint() machine {
	if m.isSpanDeleted {
		m.table = noRecord
	}
	m.isSpanDeleted = false
	m.hasCachedAbsence = false
	return m
}

type fileState uint8

const (
	noFile fileState = iota
	unsyncedFile
	syncedFile
)

// replica has the entries of the leader's log in (base, length].
type replica struct {
	base, length        uint8
	file                fileState
	applied, checkpoint machine
}

type state struct {
	log                           [maxLogLength + 1]entryKind
	replicas                      [maxReplicaCount]replica
	leader, commitIndex           uint8
	fileGeneration                uint8
	isSourceDeleted, hasDiskFault bool
}

// findImport returns the index of the entry with the file, or 0.
func (s *state) findImport() uint8 {
	for index, kind := range s.log {
		if kind == importFile {
			return uint8(index)
		}
	}
	return 0
}

func (s *state) getExpectedState(index uint8) (l logicalState) {
	for _, kind := range s.log[1 : index+1] {
		l = l.applyEntry(kind, s.fileGeneration)
	}
	return l
}

// protocol is the bounds of a search, and the rules apart from omitted.
type protocol struct {
	replicaCount, logLength uint8
	kinds                   []entryKind
	omitted                 guard
}

func (p *protocol) has(g guard) bool { return p.omitted != g }

func (p *protocol) hasFile(r *replica) bool {
	return r.file == syncedFile || r.file == unsyncedFile && !p.has(fileNeedsSync)
}

// applyNext applies the next committed entry of r, and reports whether it could.
func (p *protocol) applyNext(s *state, r *replica) bool {
	m := &r.applied
	if m.index >= min(r.length, s.commitIndex) || s.log[m.index+1] == importFile && r.file == noFile {
		return false
	}
	m.index++
	before := m.getLogicalState()
	after := before.applyEntry(s.log[m.index], s.fileGeneration)
	switch kind := s.log[m.index]; {
	case kind == importFile:
		p.addTable(s, r)
	case kind == moveAwayAndBack:
		*m = machine{index: m.index, generation: after.generation, table: m.table, isSpanDeleted: true}
	case after.record != before.record:
		*m = machine{
			index: m.index, generation: m.generation, isImported: after.isImported, record: after.record,
			isSpanDeleted: m.isSpanDeleted,
		}
	default:
		m.isImported = after.isImported
	}
	return true
}

func (p *protocol) addTable(s *state, r *replica) {
	m := &r.applied
	if m.generation != s.fileGeneration && p.has(importNeedsGeneration) || m.isImported && p.has(tableIsCutToGaps) {
		return
	}
	value := getSourceValue(s.fileGeneration)
	m.isImported = true
	m.hasCachedAbsence = m.hasCachedAbsence && !p.has(absenceIsReplaced)
	switch {
	case !p.has(tableIsOldest), m.isSpanDeleted && p.has(spanDeletionForcesCopy) && m.record == noRecord:
		m.record = value
	case !p.has(tableAwaitsCheckpoint):
		r.checkpoint.table = value
		fallthrough
	default:
		m.table = value
	}
}

// appendNext gives r the leader's next entry, and reports whether it could.
func (p *protocol) appendNext(s *state, r *replica) bool {
	leader := &s.replicas[s.leader]
	if r.length < leader.base || r.length >= leader.length {
		return false
	}
	if s.log[r.length+1] == importFile && !p.hasFile(r) && p.has(appendNeedsFile) {
		return false
	}
	r.length++
	return true
}

// installSnapshot replaces the state of r if the leader lacks its next entry, and reports whether it has.
func (s *state) installSnapshot(r *replica) bool {
	leader := &s.replicas[s.leader]
	if r.length >= leader.base {
		return false
	}
	index := leader.checkpoint.index
	*r = replica{base: index, length: index, file: r.file, applied: leader.checkpoint, checkpoint: leader.checkpoint}
	return true
}

// visitReplicaSteps calls visit with each state after one step of the replica id.
func (p *protocol) visitReplicaSteps(s *state, id uint8, visit func(state)) {
	try := func(step func(next *state, r *replica) bool) {
		if next := *s; step(&next, &next.replicas[id]) {
			visit(next)
		}
	}
	try(p.applyNext)
	try(p.appendNext)
	try((*state).installSnapshot)
	try(p.downloadFile)
	try(p.removeFile)
	try(p.electLeader)
	try(p.eraseDisk)
	try(func(_ *state, r *replica) bool { // A read or a preload misses.
		r.applied.hasCachedAbsence = r.applied.getLogicalState().record == noRecord
		return r.applied.hasCachedAbsence && p.replicaCount == 1
	})
	try(func(_ *state, r *replica) bool {
		r.applied = r.applied.makeCheckpoint()
		r.checkpoint = r.applied
		return true
	})
	try(func(_ *state, r *replica) bool { // Truncation.
		r.base = r.checkpoint.index
		return true
	})
	try(func(_ *state, r *replica) bool { // A power loss.
		r.applied = r.checkpoint
		if r.file == unsyncedFile {
			r.file = noFile
		}
		return true
	})
}

func (*protocol) downloadFile(s *state, r *replica) bool {
	if r.file == syncedFile || r.file == noFile && s.isSourceDeleted && s.replicas[s.leader].file == noFile {
		return false
	}
	r.file++
	return true
}

// removeFile covers the expiry of a staged file, a failed download and the release after a truncation.
func (p *protocol) removeFile(s *state, r *replica) bool {
	index := s.findImport()
	r.file = noFile
	isApplied := index <= r.checkpoint.index && !p.has(fileStaysWithEntry)
	return index <= r.base || index > r.length || isApplied
}

func (p *protocol) electLeader(s *state, r *replica) bool {
	if r.length < s.commitIndex {
		return false
	}
	clear(s.log[r.length+1:])
	for id := range p.replicaCount {
		s.replicas[id].length = min(s.replicas[id].length, r.length)
		if r == &s.replicas[id] {
			s.leader = id
		}
	}
	return true
}

// eraseDisk is the one tolerated loss of a follower's disk. A damaged file has the same effect.
func (*protocol) eraseDisk(s *state, r *replica) bool {
	isTolerated := !s.hasDiskFault && r != &s.replicas[s.leader]
	*r = replica{}
	s.hasDiskFault = true
	return isTolerated
}

// visitLeaderSteps calls visit with each state after a proposal, a commit or the deletion of the source's copy.
func (p *protocol) visitLeaderSteps(s *state, visit func(state)) {
	leader := &s.replicas[s.leader]
	for _, kind := range p.kinds {
		canImport := s.findImport() == 0 && (p.hasFile(leader) || !p.has(proposalNeedsFile)) &&
			s.fileGeneration <= s.getExpectedState(leader.length).generation
		if leader.length < p.logLength && (kind != importFile || canImport) {
			next := *s
			next.replicas[s.leader].length++
			next.log[leader.length+1] = kind
			visit(next)
		}
	}
	if p.isMajority(s, func(r *replica) bool { return r.length > s.commitIndex }) {
		next := *s
		next.commitIndex++
		visit(next)
	}
	if index := s.findImport(); index != 0 && (index <= leader.applied.index || !p.has(deleteNeedsCommit)) {
		next := *s
		next.isSourceDeleted = true
		visit(next)
	}
}

func (p *protocol) isMajority(s *state, isIncluded func(*replica) bool) bool {
	var count uint8
	for id := range p.replicaCount {
		if isIncluded(&s.replicas[id]) {
			count++
		}
	}
	return 2*count > p.replicaCount
}
