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
	// removals holds deletes, and puts with a TTL.
	removals, increments, decrements callPool
	// creations holds the puts, increments and decrements again. A version whose value nobody has read can be due to any.
	creations callPool
	// putNumbers lists the numbers among the values of puts and olderPuts, by bucket.
	putNumbers map[int64][]int64
	// hasForgotten is set once puts were dropped. From then on any value is accepted.
	hasForgotten     bool
	hasOtherRemovers bool
}

type unknownPut struct {
	firstCall, lastCall time.Duration
	count               int
	// isRemoval says that this is a single put that is in removals too.
	isRemoval bool
}

// explanation describes the sequences of unknown writes that can turn one version into a record with some value.
type explanation struct {
	sequenceCount int
	// Every sequence has at least these writes. put is the zero Value if they share none.
	incrementCount, decrementCount, creationCount int64
	hasRemoval                                    bool
	put                                           Value
	// allowsAbsence is false if the key is present throughout every sequence.
	allowsAbsence bool
}

func (u *unknownWrites) add(event *Event) {
	isRemoval := event.Opcode == wire.OpDelete || event.TTL != 0 && event.Condition != wire.ConditionAbsent
	if event.Opcode == wire.OpPut || event.Opcode == wire.OpIncrement {
		u.creations.add(event.Call)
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
	if !exists || event.Call < put.firstCall {
		put.firstCall = event.Call
	}
	put.lastCall = max(put.lastCall, event.Call)
	put.count++
	put.isRemoval = isRemoval && !exists
	u.puts[event.Input] = put
	if event.Input.IsNumber && !exists && !u.hasForgotten {
		if u.putNumbers == nil {
			u.putNumbers = map[int64][]int64{}
		}
		bucket := event.Input.Number >> numberBucketShift
		u.putNumbers[bucket] = append(u.putNumbers[bucket], event.Input.Number)
	}
}

// explainValue finds the sequences of writes, called by deadline, that turn previous into a record with value. The
// empty sequence counts only if allowsNoWrite.
func (u *unknownWrites) explainValue(
	previous version, value Value, deadline time.Duration, allowsNoWrite bool,
) (found explanation) {
	incrementCount := u.increments.countWrites(deadline)
	decrementCount := u.decrements.countWrites(deadline)
	hasIncrements := incrementCount+decrementCount > 0
	hasUnknownBase := !previous.value.IsKnown && !previous.isGone
	switch {
	case u.hasForgotten, hasUnknownBase && allowsNoWrite:
		return explanation{sequenceCount: 1, allowsAbsence: true}
	case !value.IsKnown, value.IsNumber && hasUnknownBase && hasIncrements:
		return explanation{sequenceCount: 1, creationCount: 1, allowsAbsence: true}
	case !value.IsNumber && u.findPut(value, deadline) == nil:
		return explanation{}
	case !value.IsNumber:
		return explanation{sequenceCount: 1, creationCount: 1, put: value, allowsAbsence: true}
	}
	// addSequence adds the writes of start, which leave base, and the fewest increments from there.
	addSequence := func(start explanation, base int64, needsIncrement bool) {
		start.incrementCount = max(value.Number-base, 0)
		start.decrementCount = max(base-value.Number, 0)
		if needsIncrement && base == value.Number {
			start.incrementCount = 1
			start.decrementCount = 1
		}
		start.creationCount += start.incrementCount + start.decrementCount
		if start.incrementCount <= incrementCount && start.decrementCount <= decrementCount {
			found.addSequence(start)
		}
	}
	if !previous.isGone && previous.value.IsNumber {
		addSequence(explanation{}, previous.value.Number, !allowsNoWrite)
	}
	if needsRemoval := previous.getAbsenceTime() > deadline; !needsRemoval || u.hasRemoval(deadline) {
		addSequence(explanation{hasRemoval: needsRemoval, allowsAbsence: true}, 0, true)
	}
	lastBucket := value.Number>>numberBucketShift + decrementCount>>numberBucketShift + 1
	for bucket := value.Number>>numberBucketShift - incrementCount>>numberBucketShift - 1; bucket <= lastBucket; bucket++ {
		for _, number := range u.putNumbers[bucket] {
			if u.findPut(newNumber(number), deadline) != nil {
				addSequence(explanation{creationCount: 1, put: newNumber(number), allowsAbsence: true}, number, false)
			}
		}
	}
	return found
}

// addSequence keeps the writes that e shares with one more sequence.
func (e *explanation) addSequence(added explanation) {
	if e.sequenceCount == 0 {
		*e = added
	}
	e.sequenceCount++
	e.incrementCount = min(e.incrementCount, added.incrementCount)
	e.decrementCount = min(e.decrementCount, added.decrementCount)
	e.creationCount = min(e.creationCount, added.creationCount)
	e.hasRemoval = e.hasRemoval && added.hasRemoval
	e.allowsAbsence = e.allowsAbsence || added.allowsAbsence
	if e.put != added.put {
		e.put = Value{}
	}
}

// takeWrites consumes the writes of found, which explainValue has returned for deadline.
func (u *unknownWrites) takeWrites(found explanation, deadline time.Duration) bool {
	if found.put.IsKnown {
		if !u.takePut(found.put, deadline) {
			return false
		}
		found.creationCount--
	}
	return found.sequenceCount > 0 && u.increments.takeOldest(found.incrementCount, deadline) &&
		u.decrements.takeOldest(found.decrementCount, deadline) && (!found.hasRemoval || u.takeRemoval(deadline)) &&
		u.creations.takeNewest(found.creationCount, deadline)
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
	return u.creations.takeNewest(1, put.lastCall) && (!put.isRemoval || u.takeRemoval(put.lastCall))
}

func (u *unknownWrites) hasRemoval(deadline time.Duration) bool {
	return u.hasOtherRemovers || u.removals.countWrites(deadline) > 0
}

func (u *unknownWrites) takeRemoval(deadline time.Duration) bool {
	return u.hasOtherRemovers || u.removals.takeNewest(1, deadline)
}

// compact forgets the call times before oldestDeadline, which no future deadline precedes.
func (u *unknownWrites) compact(oldestDeadline time.Duration) {
	for _, pool := range []*callPool{&u.removals, &u.increments, &u.decrements, &u.creations} {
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
