package script

import (
	"math"
	"sort"

	lua "github.com/yuin/gopher-lua"
)

var tableLibrary = library{lua.OpenTable, "getn maxn", map[string]function{
	"concat": joinElements, "insert": insertElement, "remove": removeElement, "sort": sortElements,
}}

// getMetamethod returns the metamethod called name of a table, or nil.
func getMetamethod(value lua.LValue, name string) lua.LValue {
	if table, isTable := value.(*lua.LTable); isTable {
		if metatable, exists := table.Metatable.(*lua.LTable); exists {
			return metatable.RawGetString(name)
		}
	}
	return lua.LNil
}

func (s *sandbox) isReadOnly(table *lua.LTable) bool {
	return table == s.environment || table.Metatable == s.readOnlyMetatable
}

// checkWritableTable returns the first argument.
func checkWritableTable(s *sandbox, state *lua.LState) *lua.LTable {
	table := state.CheckTable(1)
	if s.isReadOnly(table) {
		state.Error(lua.LString(errorReadOnly), 0)
	}
	return table
}

// getArrayIndex returns key if it belongs in a table's array part, and otherwise 0.
func getArrayIndex(key lua.LValue) int {
	number, isNumber := key.(lua.LNumber)
	if isNumber && number >= 1 && number <= maxArrayLength && float64(number) == math.Trunc(float64(number)) {
		return int(number)
	}
	return 0
}

// setRawField is the only way in which a script adds to an existing table.
func (s *sandbox) setRawField(state *lua.LState, table *lua.LTable, key, value lua.LValue) {
	if table.RawGet(key) == lua.LNil {
		switch index := getArrayIndex(key); {
		case value == lua.LNil && key != lua.LNil:
			return
		case index > 0:
			s.charge(state, max(index-table.Len(), 1)*arraySlotBytes)
		case key == lua.LNumber(maxArrayLength+1) && table.RawGetInt(maxArrayLength) != lua.LNil:
			state.RaiseError("an array may have at most %d elements", maxArrayLength) // Its length would be wrong.
		default:
			s.charge(state, hashSlotBytes)
		}
	}
	// The interpreter allocates numbers in blocks of 32, of which a stored number would retain one.
	if number, isNumber := value.(lua.LNumber); isNumber {
		value = number
	}
	state.RawSet(table, key, value)
}

// setField implements the assignment of argument 3 to the field of argument 1 whose key is argument 2.
func setField(s *sandbox, state *lua.LState) int {
	object := state.Get(1)
	key := state.Get(2)
	for range lua.MaxTableGetLoop {
		table, isTable := object.(*lua.LTable)
		if !isTable {
			state.RaiseError("attempt to index a %s value", object.Type())
		} else if s.isReadOnly(table) {
			state.RaiseError(errorReadOnly)
		}
		object = getMetamethod(table, "__newindex")
		if object == lua.LNil || table.RawGet(key) != lua.LNil {
			s.setRawField(state, table, key, state.Get(3))
			return 0
		}
		if object.Type() == lua.LTFunction {
			state.Call(pushResults(state, object, table, key, state.Get(3))-1, 0)
			return 0
		}
	}
	state.RaiseError("loop in settable")
	return 0
}

// chargeTable follows a constructor. Its arguments are the table and the number of fields in the source.
func chargeTable(s *sandbox, state *lua.LState) int {
	table := state.CheckTable(1)
	s.charge(state, tableBytes+max(checkInteger(state, 2), 0)*hashSlotBytes)
	return pushResults(state, table)
}

// chargeElements returns its arguments, which a constructor is about to store. Those that are nil take memory too.
func chargeElements(s *sandbox, state *lua.LState) int {
	s.charge(state, state.GetTop()*arraySlotBytes)
	return state.GetTop()
}

// chargeTableKey precedes the use of a computed key in a constructor.
func chargeTableKey(s *sandbox, state *lua.LState) int {
	s.charge(state, getArrayIndex(state.Get(1))*arraySlotBytes)
	return pushResults(state, state.Get(1))
}

func callRawSet(s *sandbox, state *lua.LState) int {
	s.setRawField(state, checkWritableTable(s, state), state.CheckAny(2), state.CheckAny(3))
	return pushResults(state, state.Get(1))
}

func callSetMetatable(s *sandbox, state *lua.LState) int {
	table := checkWritableTable(s, state)
	state.CheckTypes(2, lua.LTNil, lua.LTTable)
	if getMetamethod(table, "__metatable") != lua.LNil {
		state.RaiseError("cannot change a protected metatable")
	}
	table.Metatable = state.Get(2)
	return pushResults(state, table)
}

func insertElement(s *sandbox, state *lua.LState) int {
	table := checkWritableTable(s, state)
	index := table.Len() + 1
	switch state.GetTop() {
	case 2:
	case 3:
		position := checkInteger(state, 2)
		for ; index > position; index-- {
			s.checkInterrupt(state)
			s.setRawField(state, table, lua.LNumber(index), table.RawGet(lua.LNumber(index-1)))
		}
		index = position
	default:
		state.RaiseError("wrong number of arguments to 'insert'")
	}
	s.setRawField(state, table, lua.LNumber(index), state.Get(-1))
	return 0
}

func removeElement(s *sandbox, state *lua.LState) int {
	table := checkWritableTable(s, state)
	length := table.Len()
	index := getOptionalInteger(state, 2, length)
	if index < 1 || index > length {
		return 0
	}
	return pushResults(state, table.Remove(index))
}

func unpackElements(_ *sandbox, state *lua.LState) int {
	table := state.CheckTable(1)
	first := getOptionalInteger(state, 2, 1)
	last := getOptionalInteger(state, 3, table.Len())
	for index := first; index <= last; index++ {
		state.Push(table.RawGet(lua.LNumber(index)))
	}
	return max(last-first+1, 0)
}

func joinElements(s *sandbox, state *lua.LState) int {
	table := state.CheckTable(1)
	separator := ""
	if state.Get(2) != lua.LNil {
		separator = checkString(state, 2)
	}
	joined := textBuilder{s: s, state: state}
	last := getOptionalInteger(state, 4, table.Len())
	for index := getOptionalInteger(state, 3, 1); index <= last; index++ {
		element := table.RawGet(lua.LNumber(index))
		if !lua.LVCanConvToString(element) {
			state.RaiseError("invalid value (%s) at index %d in table for 'concat'", element.Type(), index)
		}
		joined.addText(formatValue(element))
		if index < last {
			joined.addText(separator)
		}
	}
	return pushResults(state, joined.getValue())
}

func sortElements(s *sandbox, state *lua.LState) int {
	table := checkWritableTable(s, state)
	comparator := state.OptFunction(2, nil)
	isLess := func(x, y lua.LValue) bool {
		s.checkInterrupt(state)
		if comparator == nil {
			return state.LessThan(x, y)
		}
		state.Call(pushResults(state, comparator, x, y)-1, 1)
		result := state.ToBool(-1)
		state.Pop(1)
		return result
	}
	s.charge(state, table.Len()*arraySlotBytes/2)
	elements := make([]lua.LValue, table.Len())
	for index := range elements {
		elements[index] = table.RawGetInt(index + 1)
	}
	sort.Slice(elements, func(x, y int) bool { return isLess(elements[x], elements[y]) })
	for index, element := range elements {
		table.RawSetInt(index+1, element)
	}
	return 0
}
