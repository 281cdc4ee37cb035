package script

import "github.com/hollowbrook/hollowbrook/internal/access/script/lua"

var tableLibrary = library{map[string]function{
	"concat": joinElements, "insert": insertElement, "remove": removeElement, "sort": sortElements,
	"getn": getTableLength, "maxn": findHighestIndex, "foreach": visitFields, "foreachi": visitElements,
}}

// checkWritableTable returns the first argument.
func checkWritableTable(state *lua.LState) *lua.LTable {
	table := state.CheckTable(1)
	if table.IsReadOnly {
		state.RaiseValue(lua.LString(lua.ErrorReadOnly))
	}
	return table
}

func getTableLength(_ *sandbox, state *lua.LState) int {
	return pushResults(state, lua.LNumber(state.CheckTable(1).Len()))
}

func findHighestIndex(_ *sandbox, state *lua.LState) int {
	table := state.CheckTable(1)
	var highest lua.LNumber
	for key, _ := table.Next(lua.LNil); key != lua.LNil; key, _ = table.Next(key) {
		if number, isNumber := key.(lua.LNumber); isNumber {
			highest = max(highest, number)
		}
	}
	return pushResults(state, highest)
}

// visitFields is table.foreach, which returns the first result that is not nil.
func visitFields(s *sandbox, state *lua.LState) int {
	table := state.CheckTable(1)
	state.CheckTypes(2, lua.LTFunction)
	for key, value := table.Next(lua.LNil); key != lua.LNil; key, value = table.Next(key) {
		s.CheckInterrupt()
		if result := state.CallFunction(state.Get(2), key, value); result != lua.LNil {
			return pushResults(state, result)
		}
	}
	return 0
}

// visitElements is table.foreachi.
func visitElements(s *sandbox, state *lua.LState) int {
	table := state.CheckTable(1)
	state.CheckTypes(2, lua.LTFunction)
	for offset := range table.Len() {
		s.CheckInterrupt()
		if result := state.CallFunction(state.Get(2), lua.LNumber(offset+1), table.RawGetInt(offset+1)); result != lua.LNil {
			return pushResults(state, result)
		}
	}
	return 0
}

func iterateFields(s *sandbox, state *lua.LState) int {
	return pushResults(state, s.nextField, state.CheckTable(1), lua.LNil)
}

func getNextField(_ *sandbox, state *lua.LState) int {
	key, value := state.CheckTable(1).Next(state.Get(2))
	if key == lua.LNil {
		return pushResults(state, key)
	}
	return pushResults(state, key, value)
}

func iterateElements(s *sandbox, state *lua.LState) int {
	return pushResults(state, s.nextElement, state.CheckTable(1), lua.LNumber(0))
}

func getNextElement(_ *sandbox, state *lua.LState) int {
	index := checkInteger(state, 2) + 1
	if value := state.CheckTable(1).RawGetInt(index); value != lua.LNil {
		return pushResults(state, lua.LNumber(index), value)
	}
	return 0
}

func callRawEqual(_ *sandbox, state *lua.LState) int {
	return pushResults(state, lua.LBool(state.CheckAny(1) == state.CheckAny(2)))
}

func callRawGet(s *sandbox, state *lua.LState) int {
	table := state.CheckTable(1)
	if table == state.Globals {
		table = s.globals // The script's table is an empty proxy.
	}
	return pushResults(state, table.RawGet(state.CheckAny(2)))
}

func callRawSet(_ *sandbox, state *lua.LState) int {
	checkWritableTable(state).RawSet(state.CheckAny(2), state.CheckAny(3))
	return pushResults(state, state.Get(1))
}

func callGetMetatable(_ *sandbox, state *lua.LState) int {
	metatable := state.GetMetatable(state.CheckAny(1))
	if metatable == nil {
		return pushResults(state, lua.LNil)
	}
	if substitute := metatable.RawGetString("__metatable"); substitute != lua.LNil {
		return pushResults(state, substitute)
	}
	return pushResults(state, metatable)
}

func callSetMetatable(_ *sandbox, state *lua.LState) int {
	table := checkWritableTable(state)
	state.CheckTypes(2, lua.LTNil, lua.LTTable)
	if state.GetMetamethod(table, "__metatable") != lua.LNil {
		state.RaiseError("cannot change a protected metatable")
	}
	table.Metatable, _ = state.Get(2).(*lua.LTable)
	return pushResults(state, table)
}

func insertElement(s *sandbox, state *lua.LState) int {
	table := checkWritableTable(state)
	index := table.Len() + 1
	switch state.GetTop() {
	case 2:
	case 3:
		position := checkInteger(state, 2)
		for ; index > position; index-- {
			s.CheckInterrupt()
			table.RawSetInt(index, table.RawGetInt(index-1))
		}
		index = position
	default:
		state.RaiseError("wrong number of arguments to 'insert'")
	}
	table.RawSet(lua.LNumber(index), state.Get(-1))
	return 0
}

func removeElement(_ *sandbox, state *lua.LState) int {
	table := checkWritableTable(state)
	length := table.Len()
	index := getOptionalInteger(state, 2, length)
	if index < 1 || index > length {
		return 0
	}
	removed := table.RawGetInt(index)
	for ; index < length; index++ {
		table.RawSetInt(index, table.RawGetInt(index+1))
	}
	table.RawSetInt(length, lua.LNil)
	return pushResults(state, removed)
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
		joined.addText(lua.FormatValue(element))
		if index < last {
			joined.addText(separator)
		}
	}
	return pushResults(state, joined.getValue())
}
