package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxUnknownPuts bounds the values that one key remembers in each of two generations.
const maxUnknownPuts = 1 << 18

// unknownWrites holds one key's writes with unknown outcomes. Each can explain one effect, at any
// time after its call.
type unknownWrites struct {
	puts, olderPuts map[Value]unknownPut
	// removals holds deletes, and puts with a TTL.
	removals, increments, decrements callPool
	// hasReplacement is set by any write other than a unit increment or decrement.
	hasReplacement bool
	// hasForgotten is set once puts were dropped. From then on any value is accepted.
	hasForgotten     bool
	hasOtherRemovers bool
}

type unknownPut struct {
	firstCall time.Duration
	count     int
}

func (u *unknownWrites) add(event *Event) {
	switch {
	case event.Opcode == wire.OpIncrement && event.Input.Number == 1:
		u.increments.add(event.Call)
		return
	case event.Opcode == wire.OpIncrement && event.Input.Number == -1:
		u.decrements.add(event.Call)
		return
	case event.Opcode == wire.OpIncrement:
		u.hasForgotten = true
	case event.Opcode == wire.OpDelete, event.TTL != 0 && event.Condition != wire.ConditionAbsent:
		u.removals.add(event.Call)
	}
	u.hasReplacement = true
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
	put.count++
	u.puts[event.Input] = put
}

// isAmbiguous reports whether a counter may have been replaced without anybody seeing it.
func (u *unknownWrites) isAmbiguous() bool { return u.hasReplacement }

// explainValue reports whether at least one write that was called by deadline can turn previous into
// a record with value, and consumes the writes if they are the only explanation.
func (u *unknownWrites) explainValue(previous version, value Value, deadline time.Duration) bool {
	hasIncrements := u.increments.has(deadline) || u.decrements.has(deadline)
	hasUnknownBase := u.hasReplacement || previous.expires || !previous.value.IsKnown && !previous.isGone
	switch {
	case u.hasForgotten:
		return true
	case !value.IsKnown:
		return hasIncrements || len(u.puts)+len(u.olderPuts) > 0
	case value.IsNumber && hasIncrements && hasUnknownBase:
		return true
	case takePut(u.puts, value, deadline), takePut(u.olderPuts, value, deadline):
		return true
	case !value.IsNumber || !previous.isGone && !previous.value.IsNumber:
		return false
	}
	difference := value.Number
	if !previous.isGone {
		difference -= previous.value.Number
	}
	if difference == 0 {
		return u.increments.takeOldest(1, deadline) && u.decrements.takeOldest(1, deadline)
	}
	return u.increments.takeOldest(max(difference, 0), deadline) && u.decrements.takeOldest(max(-difference, 0), deadline)
}

func takePut(puts map[Value]unknownPut, value Value, deadline time.Duration) bool {
	put, exists := puts[value]
	if !exists || put.firstCall > deadline {
		return false
	}
	put.count--
	if put.count == 0 {
		delete(puts, value)
	} else {
		puts[value] = put
	}
	return true
}

func (u *unknownWrites) hasRemoval(deadline time.Duration) bool {
	return u.hasOtherRemovers || u.removals.has(deadline)
}

func (u *unknownWrites) takeRemoval(deadline time.Duration) bool {
	return u.hasOtherRemovers || u.removals.takeNewest(deadline)
}

// compact forgets the call times before oldestDeadline, which no future deadline precedes.
func (u *unknownWrites) compact(oldestDeadline time.Duration) {
	for _, pool := range []*callPool{&u.removals, &u.increments, &u.decrements} {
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

func (p *callPool) has(deadline time.Duration) bool {
	return p.oldCount > 0 || p.countCalls(deadline) > 0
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

// takeNewest removes one write. It loses no explanation in any order of deadlines.
func (p *callPool) takeNewest(deadline time.Duration) bool {
	if count := p.countCalls(deadline); count > 0 {
		p.calls = slices.Delete(p.calls, count-1, count)
		return true
	}
	return p.takeOldest(1, deadline)
}
