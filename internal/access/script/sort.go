package script

import "github.com/hollowbrook/hollowbrook/internal/access/script/lua"

// sorter is a quicksort with the median of three as its pivot. It compares and exchanges the same elements as
// Lua 5.1, because that decides the order of those that compare equal.
type sorter struct {
	s          *sandbox
	state      *lua.LState
	table      *lua.LTable
	comparator lua.LValue
}

func sortElements(s *sandbox, state *lua.LState) int {
	sorting := sorter{s, state, checkWritableTable(state), state.Get(2)}
	if sorting.comparator != lua.LNil {
		state.CheckTypes(2, lua.LTFunction)
	}
	sorting.sortRange(1, sorting.table.Len())
	return 0
}

func (r *sorter) isLess(x, y lua.LValue) bool {
	r.s.CheckInterrupt()
	if r.comparator == lua.LNil {
		return r.state.LessThan(x, y)
	}
	return !lua.LVIsFalse(r.state.CallFunction(r.comparator, x, y))
}

func (r *sorter) swapElements(first, second int) {
	value := r.table.RawGetInt(first)
	r.table.RawSetInt(first, r.table.RawGetInt(second))
	r.table.RawSetInt(second, value)
}

func (r *sorter) orderPair(first, second int) (isSwapped bool) {
	isSwapped = r.isLess(r.table.RawGetInt(second), r.table.RawGetInt(first))
	if isSwapped {
		r.swapElements(first, second)
	}
	return isSwapped
}

// sortRange recurses only into the smaller part.
func (r *sorter) sortRange(low, high int) {
	for low < high {
		r.orderPair(low, high)
		middle := (low + high) / 2
		if high-low > 1 && !r.orderPair(low, middle) {
			r.orderPair(middle, high)
		}
		if high-low <= 2 {
			return
		}
		r.swapElements(middle, high-1)
		if pivotIndex := r.partitionRange(low, high); pivotIndex-low < high-pivotIndex {
			r.sortRange(low, pivotIndex-1)
			low = pivotIndex + 1
		} else {
			r.sortRange(pivotIndex+1, high)
			high = pivotIndex - 1
		}
	}
}

// partitionRange takes the pivot from index high-1, and returns its final index.
func (r *sorter) partitionRange(low, high int) int {
	pivot := r.table.RawGetInt(high - 1)
	left := low
	right := high - 1
	for {
		for left++; r.isLess(r.table.RawGetInt(left), pivot); left++ {
			r.checkOrder(left <= high)
		}
		for right--; r.isLess(pivot, r.table.RawGetInt(right)); right-- {
			r.checkOrder(right >= low)
		}
		if right < left {
			r.swapElements(high-1, left)
			return left
		}
		r.swapElements(left, right)
	}
}

func (r *sorter) checkOrder(isWithinRange bool) {
	if !isWithinRange {
		r.state.RaiseError("invalid order function for sorting")
	}
}
