package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxUnknownPuts bounds the values that one key remembers in each of two generations.
	maxUnknownPuts = 1 << 18
	// numberBucketShift gives the bucket of a number in [unknownWrites.putNumbers].
	numberBucketShift = 16
)

// unknownWrites holds one key's writes with unknown outcomes. Each can explain one effect, at any
// time after its call.
type unknownWrites struct {
	puts, olderPuts map[Value]unknownPut
	// removals holds deletes, and puts with a TTL, whose time in it is their earliest expiry.
	removals, increments, decrements callPool
	// creations holds the increments, the decrements and the puts that require no record again. A version whose value
	// nobody has read can be due to any.
	creations callPool
	// overwrites holds those of creations that have no condition.
	overwrites callPool
	// insertions holds those of creations that can apply to an absent key, which a take cannot.
	insertions callPool
	// writes holds all. It keeps a put with a TTL from serving one result as a removal, and another as a creation.
	writes callPool
	// expectedRevisions holds the first call of the puts that require each revision.
	expectedRevisions map[uint64]time.Duration
	// No increment or decrement has a result outside these bounds. They are valid if hasBounds.
	lowerBound, upperBound int64
	hasBounds              bool
	// putNumbers lists the numbers among the values of puts and olderPuts, by bucket.
	putNumbers map[int64][]int64
	// hasForgotten is set once puts were dropped. From then on any value is accepted.
	hasForgotten bool
	// needsForgotten is set once a value was accepted that no remembered write explains.
	needsForgotten   bool
	hasOtherRemovers bool
	// hasIncrementWithTTL is set once an increment can change the expiry.
	hasIncrementWithTTL bool
	// sequences has those that the last explainVersion has merged, and choices the results that had several.
	sequences []explanation
	choices   []choice
}

type unknownPut struct {
	firstCall, lastCall time.Duration
	earliestExpiry      time.Duration
	count               int
	// isRemoval says that this is a single put that is in removals too.
	isRemoval bool
	// isCreation and isOverwrite say that all of these puts are in creations, or in overwrites, too.
	isCreation, isOverwrite bool
	// isConditional says that this is a single put that requires expectedRevision, which is 0 for an absent key.
	isConditional    bool
	expectedRevision uint64
}

// explanation describes the sequences of unknown writes that can turn one version into a record with some value.
type explanation struct {
	sequenceCount int
	// Every sequence has at least these writes. put is the zero Value if they share none; the counts exclude it.
	incrementCount, decrementCount, creationCount, overwriteCount, insertionCount int64
	hasRemoval                                                                    bool
	put                                                                           Value
	// allowsAbsence is false if the key is present throughout every sequence.
	allowsAbsence bool
	// incrementCountWithAbsence is the fewest increments of the sequences in which the key can be absent.
	incrementCountWithAbsence int64
}

func (u *unknownWrites) add(event *Event, earliestExpiry time.Duration) {
	isRemoval := event.Opcode == wire.OpDelete || event.TTL != 0 && !event.requiresAbsent()
	isConditional := event.Condition != wire.ConditionNone
	isCreation := event.Opcode == wire.OpIncrement || event.Opcode == wire.OpPut && event.Expected.Number == 0
	u.writes.add(event.Call)
	if isCreation {
		u.creations.add(event.Call)
		if !isConditional {
			u.overwrites.add(event.Call)
		}
		if event.Opcode == wire.OpPut || event.Input.Number >= min(event.LowerBound, 0) {
			u.insertions.add(event.Call)
		}
	}
	if event.Opcode == wire.OpIncrement {
		u.widenBounds(event)
		u.hasIncrementWithTTL = u.hasIncrementWithTTL || event.TTL != 0
	}
	switch {
	case event.Opcode == wire.OpIncrement && event.Input.Number == 1:
		u.increments.add(event.Call)
		return
	case event.Opcode == wire.OpIncrement && event.Input.Number == -1:
		u.decrements.add(event.Call)
		return
	case event.Opcode == wire.OpIncrement:
		u.hasForgotten = true
	case isRemoval && event.Opcode == wire.OpPut:
		u.removals.add(max(event.Call, earliestExpiry))
	case isRemoval:
		u.removals.add(event.Call)
	}
	if event.Opcode != wire.OpPut {
		return
	}
	if u.puts == nil || len(u.puts) >= maxUnknownPuts {
		u.hasForgotten = u.hasForgotten || len(u.olderPuts) > 0
		u.puts, u.olderPuts = map[Value]unknownPut{}, u.puts
	}
	put, exists := u.puts[event.Input]
	if !exists {
		put, exists = u.olderPuts[event.Input]
		delete(u.olderPuts, event.Input)
	}
	if !exists || event.Call < put.firstCall {
		put.firstCall = event.Call
	}
	if !exists || earliestExpiry < put.earliestExpiry {
		put.earliestExpiry = earliestExpiry
	}
	put.lastCall = max(put.lastCall, event.Call)
	put.count++
	put.isRemoval = isRemoval && !exists
	put.isCreation = isCreation && (put.isCreation || !exists)
	put.isOverwrite = !isConditional && (put.isOverwrite || !exists)
	put.isConditional = isConditional && !exists
	put.expectedRevision = uint64(event.Expected.Number)
	u.puts[event.Input] = put
	if put.expectedRevision != 0 && !u.hasForgotten && !u.canReplaceRevision(put.expectedRevision, event.Call) {
		if u.expectedRevisions == nil {
			u.expectedRevisions = map[uint64]time.Duration{}
		}
		u.expectedRevisions[put.expectedRevision] = event.Call
	}
	if event.Input.IsNumber && !exists && !u.hasForgotten {
		if u.putNumbers == nil {
			u.putNumbers = map[int64][]int64{}
		}
		bucket := event.Input.Number >> numberBucketShift
		u.putNumbers[bucket] = append(u.putNumbers[bucket], event.Input.Number)
	}
}

func (u *unknownWrites) widenBounds(increment *Event) {
	if !u.hasBounds || increment.LowerBound < u.lowerBound {
		u.lowerBound = increment.LowerBound
	}
	if !u.hasBounds || increment.UpperBound > u.upperBound {
		u.upperBound = increment.UpperBound
	}
	u.hasBounds = true
}

// canReplaceRevision reports whether a put with a call by deadline requires revision.
func (u *unknownWrites) canReplaceRevision(revision uint64, deadline time.Duration) bool {
	call, exists := u.expectedRevisions[revision]
	return exists && call <= deadline
}

// explainVersion finds the sequences of writes, called by deadline, that turn previous into a record with the value of
// next and at most its revision. The empty sequence counts only if allowsNoWrite.
func (u *unknownWrites) explainVersion(
	previous, next version, deadline time.Duration, allowsNoWrite bool,
) explanation {
	value := next.value
	u.sequences = u.sequences[:0]
	incrementCount := u.increments.countWrites(deadline)
	decrementCount := u.decrements.countWrites(deadline)
	hasIncrements := incrementCount+decrementCount > 0
	hasUnknownBase := !previous.value.IsKnown && !previous.isGone
	switch {
	case hasUnknownBase && allowsNoWrite:
		return explanation{sequenceCount: 1, allowsAbsence: true}
	case u.hasForgotten:
		isUnchanged := allowsNoWrite && !previous.isGone && value == previous.value
		u.needsForgotten = u.needsForgotten || value.IsKnown && !isUnchanged && u.findPut(value, deadline) == nil
		return explanation{sequenceCount: 1, allowsAbsence: true}
	case !value.IsKnown, value.IsNumber && hasUnknownBase && hasIncrements:
		u.sequences = u.appendAnyValueSequences(u.sequences, previous, deadline)
		return mergeSequences(u.sequences)
	case !value.IsNumber:
		return u.explainPut(previous, value, next.revision, deadline)
	}
	// addSequence adds the writes of start, which leave base, and the fewest increments from there.
	addSequence := func(start explanation, base int64, needsIncrement bool) {
		start.incrementCount = max(value.Number-base, 0)
		start.decrementCount = max(base-value.Number, 0)
		if needsIncrement && base == value.Number {
			start.incrementCount = 1
			start.decrementCount = 1
		}
		stepCount := start.incrementCount + start.decrementCount
		start.creationCount += stepCount
		start.overwriteCount += stepCount
		start.insertionCount += start.incrementCount
		isInBounds := stepCount == 0 || value.Number >= u.lowerBound && value.Number <= u.upperBound
		isAvailable := start.incrementCount <= incrementCount && start.decrementCount <= decrementCount
		if start.sequenceCount > 0 && isInBounds && isAvailable {
			u.sequences = append(u.sequences, start)
		}
	}
	if !previous.isGone && previous.value.IsNumber {
		addSequence(explanation{sequenceCount: 1}, previous.value.Number, !allowsNoWrite)
	}
	addSequence(u.explainAbsence(previous, deadline), 0, true)
	lastBucket := value.Number>>numberBucketShift + decrementCount>>numberBucketShift + 1
	for bucket := value.Number>>numberBucketShift - incrementCount>>numberBucketShift - 1; bucket <= lastBucket; bucket++ {
		for _, number := range u.putNumbers[bucket] {
			addSequence(u.explainPut(previous, newNumber(number), next.revision, deadline), number, false)
		}
	}
	return mergeSequences(u.sequences)
}

// keepsExpiry reports whether found, the last result of explainVersion, has only increments that keep the expiry of the
// previous version.
func (u *unknownWrites) keepsExpiry(found explanation) bool {
	return len(u.sequences) == 1 && !found.allowsAbsence && !found.put.IsKnown && !u.hasIncrementWithTTL &&
		!u.hasOtherRemovers
}

// explainAbsence finds the sequence that ends previous by deadline, and creates no record.
func (u *unknownWrites) explainAbsence(previous version, deadline time.Duration) explanation {
	needsRemoval := previous.getAbsenceTime() > deadline
	if needsRemoval && !u.hasRemoval(deadline) {
		return explanation{}
	}
	return explanation{sequenceCount: 1, hasRemoval: needsRemoval, allowsAbsence: true}
}

// explainPut finds the sequence that follows previous, and ends with a put of value that creates at most revision.
func (u *unknownWrites) explainPut(
	previous version, value Value, revision uint64, deadline time.Duration,
) (found explanation) {
	switch put, exists := u.findPut(value, deadline)[value]; {
	case !exists:
	case !put.isConditional:
		found = explanation{sequenceCount: 1, allowsAbsence: true}
	case put.expectedRevision == 0:
		found = u.explainAbsence(previous, deadline)
	case put.expectedRevision == previous.revision && !previous.isGone:
		found = explanation{sequenceCount: 1}
	case put.expectedRevision > previous.revision && put.expectedRevision < revision:
		found = mergeSequences(u.appendAnyValueSequences(nil, previous, deadline))
	}
	found.put = value
	return found
}

// appendAnyValueSequences appends the sequences that turn previous into a record whose value nobody has read.
func (u *unknownWrites) appendAnyValueSequences(
	sequences []explanation, previous version, deadline time.Duration,
) []explanation {
	afterAbsence := u.explainAbsence(previous, deadline)
	if afterAbsence.sequenceCount > 0 && u.creations.countWrites(deadline) > 0 {
		afterAbsence.creationCount = 1
		afterAbsence.insertionCount = 1
		sequences = append(sequences, afterAbsence)
	}
	if !previous.isGone && u.overwrites.countWrites(deadline) > 0 {
		overwrite := explanation{sequenceCount: 1, creationCount: 1, overwriteCount: 1, allowsAbsence: true}
		sequences = append(sequences, overwrite)
	}
	if !previous.isGone && u.canReplaceRevision(previous.revision, deadline) {
		sequences = append(sequences, explanation{sequenceCount: 1, allowsAbsence: true})
	}
	return sequences
}

func mergeSequences(sequences []explanation) (merged explanation) {
	for _, sequence := range sequences {
		merged.addSequence(sequence)
	}
	return merged
}

// addSequence keeps the writes that e shares with the sequence of added, if that has one.
func (e *explanation) addSequence(added explanation) {
	if added.sequenceCount == 0 {
		return
	}
	if e.sequenceCount == 0 {
		*e = added
		e.incrementCountWithAbsence = added.incrementCount
	}
	if added.allowsAbsence && (!e.allowsAbsence || added.incrementCount < e.incrementCountWithAbsence) {
		e.incrementCountWithAbsence = added.incrementCount
	}
	e.sequenceCount++
	e.incrementCount = min(e.incrementCount, added.incrementCount)
	e.decrementCount = min(e.decrementCount, added.decrementCount)
	e.creationCount = min(e.creationCount, added.creationCount)
	e.overwriteCount = min(e.overwriteCount, added.overwriteCount)
	e.insertionCount = min(e.insertionCount, added.insertionCount)
	e.hasRemoval = e.hasRemoval && added.hasRemoval
	e.allowsAbsence = e.allowsAbsence || added.allowsAbsence
	if e.put != added.put {
		e.put = Value{}
	}
}

// takeWrites consumes the writes of found, which explainVersion has returned for deadline.
func (u *unknownWrites) takeWrites(found explanation, deadline time.Duration) bool {
	if found.sequenceCount == 0 || found.put.IsKnown && !u.takePut(found.put, deadline) {
		return false
	}
	return u.increments.takeOldest(found.incrementCount, deadline) &&
		u.decrements.takeOldest(found.decrementCount, deadline) && (!found.hasRemoval || u.takeRemoval(deadline)) &&
		u.creations.takeNewest(found.creationCount, deadline) && u.overwrites.takeNewest(found.overwriteCount, deadline) &&
		u.insertions.takeNewest(found.insertionCount, deadline) && u.writes.takeNewest(found.creationCount, deadline)
}

// findPut returns the generation that has a put of value with a call by deadline, or nil.
func (u *unknownWrites) findPut(value Value, deadline time.Duration) map[Value]unknownPut {
	for _, puts := range [...]map[Value]unknownPut{u.puts, u.olderPuts} {
		if put, exists := puts[value]; exists && put.firstCall <= deadline {
			return puts
		}
	}
	return nil
}

// takePut consumes a put that findPut has found. It fails if an earlier result has needed that put.
func (u *unknownWrites) takePut(value Value, deadline time.Duration) bool {
	puts := u.findPut(value, deadline)
	put := puts[value]
	put.count--
	if put.count == 0 {
		delete(puts, value)
	} else {
		puts[value] = put
	}
	return (!put.isCreation || u.creations.takeNewest(1, put.lastCall) && u.insertions.takeNewest(1, put.lastCall)) &&
		(!put.isRemoval || u.hasOtherRemovers || u.removals.takeNewest(1, max(put.lastCall, put.earliestExpiry))) &&
		u.writes.takeNewest(1, put.lastCall) &&
		(!put.isOverwrite || u.overwrites.takeNewest(1, put.lastCall))
}

func (u *unknownWrites) hasRemoval(deadline time.Duration) bool {
	return u.hasOtherRemovers || u.removals.countWrites(deadline) > 0
}

// findFirstRemovalTime returns a lower bound of the calls of the remaining removals.
func (u *unknownWrites) findFirstRemovalTime() time.Duration {
	if u.hasOtherRemovers || u.removals.oldCount > 0 || u.removals.countCalls(forever) == 0 {
		return beginning
	}
	return u.removals.calls[0]
}

func (u *unknownWrites) takeRemoval(deadline time.Duration) bool {
	return u.hasOtherRemovers || u.removals.takeNewest(1, deadline) && u.writes.takeNewest(1, deadline)
}

// compact forgets the call times before oldestDeadline, which no future deadline precedes.
func (u *unknownWrites) compact(oldestDeadline time.Duration) {
	for _, pool := range u.listPools() {
		count := pool.countCalls(oldestDeadline)
		pool.oldCount += int64(count)
		pool.calls = pool.calls[count:]
	}
}

// callPool is a multiset of interchangeable writes, by call time.
type callPool struct {
	// oldCount counts the writes whose call precedes every deadline.
	oldCount   int64
	calls      []time.Duration
	isUnsorted bool
}

func (p *callPool) add(call time.Duration) {
	p.calls = append(p.calls, call)
	p.isUnsorted = true
}

// countCalls returns the number of p.calls up to deadline.
func (p *callPool) countCalls(deadline time.Duration) int {
	if p.isUnsorted {
		slices.Sort(p.calls)
		p.isUnsorted = false
	}
	return sort.Search(len(p.calls), func(index int) bool { return p.calls[index] > deadline })
}

// countWrites returns the number of writes with a call up to deadline.
func (p *callPool) countWrites(deadline time.Duration) int64 {
	return p.oldCount + int64(p.countCalls(deadline))
}

// takeOldest removes count writes. It loses no explanation if deadlines never decrease.
func (p *callPool) takeOldest(count int64, deadline time.Duration) bool {
	recentCount := max(count-p.oldCount, 0)
	if recentCount > int64(p.countCalls(deadline)) {
		return false
	}
	p.oldCount -= count - recentCount
	p.calls = p.calls[recentCount:]
	return true
}

// takeNewest removes count writes. It loses no explanation in any order of deadlines.
func (p *callPool) takeNewest(count int64, deadline time.Duration) bool {
	end := p.countCalls(deadline)
	recentCount := min(count, int64(end))
	p.calls = slices.Delete(p.calls, end-int(recentCount), end)
	return p.takeOldest(count-recentCount, deadline)
}
