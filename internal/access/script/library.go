package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// function is a library function. It returns the number of results that it pushed.
type function func(s *sandbox, state *lua.LState) int

// library lists the functions that are taken from gopher-lua, and those that are defined here.
type library struct {
	open        lua.LGFunction
	borrowed    string
	definitions map[string]function
}

var (
	baseLibrary = library{lua.OpenBase, "_VERSION getmetatable ipairs next pairs rawequal rawget select type",
		map[string]function{
			"assert": callAssert, "error": callError, "pcall": callProtected, "xpcall": callProtectedWithHandler,
			"rawset": callRawSet, "setmetatable": callSetMetatable, "tonumber": callToNumber, "tostring": callToString,
			hookConcatenate: concatenateOperands, hookSetField: setField, hookTable: chargeTable,
			hookTableKey: chargeTableKey, hookClosure: chargeClosure, "unpack": unpackElements,
			hookElements: chargeElements,
		}}
	globalsGuard      = library{definitions: map[string]function{"__index": refuseUnknownGlobal}}
	readOnlyFunctions = library{definitions: map[string]function{"__newindex": refuseModification}}
)

const errorReadOnly = "Attempt to modify a readonly table"

// newTable returns the library's functions, bound to s.
func (l *library) newTable(s *sandbox, state *lua.LState) *lua.LTable {
	table := state.NewTable()
	if l.open != nil {
		state.Push(state.NewFunction(l.open))
		state.Call(0, 1)
		for name := range strings.FieldsSeq(l.borrowed) {
			table.RawSetString(name, state.GetField(state.Get(-1), name))
		}
		state.Pop(1)
	}
	for name, definition := range l.definitions {
		table.RawSetString(name, state.NewFunction(func(state *lua.LState) int { return definition(s, state) }))
	}
	return table
}

// openLibraries builds the only values that a script can reach. gopher-lua's own globals are not among them.
func openLibraries(s *sandbox, state *lua.LState) {
	s.globals = baseLibrary.newTable(s, state)
	s.globals.Metatable = globalsGuard.newTable(s, state)
	s.environment = state.NewTable()
	s.globals.RawSetString("_G", s.environment)
	s.readOnlyMetatable = state.NewTable()
	s.readOnlyMetatable.RawSetString("__metatable", lua.LFalse)
	addLibrary := func(name string, l *library) *lua.LTable {
		table := l.newTable(s, state)
		table.Metatable = s.readOnlyMetatable
		s.globals.RawSetString(name, table)
		return table
	}
	addMetatable := func(value lua.LValue, l *library, index *lua.LTable) {
		metatable := l.newTable(s, state)
		metatable.RawSetString("__index", index)
		metatable.RawSetString("__metatable", lua.LFalse)
		state.SetMetatable(value, metatable)
	}
	addMetatable(s.environment, &readOnlyFunctions, s.globals)
	addMetatable(lua.LString(""), &stringOperators, addLibrary("string", &stringLibrary))
	addLibrary("table", &tableLibrary)
	addLibrary("bit", &bitLibrary)
	addLibrary("math", &mathLibrary).RawSetString("huge", lua.LNumber(math.Inf(1)))
	s.jsonNull = state.NewUserData()
	addLibrary("cjson", &jsonLibrary).RawSetString("null", s.jsonNull)
	server := addLibrary("redis", &serverLibrary)
	for name, value := range serverConstants {
		server.RawSetString(name, value)
	}
	s.globals.RawSetString("server", server)
}

func refuseUnknownGlobal(_ *sandbox, state *lua.LState) int {
	state.RaiseError("Script attempted to access nonexistent global variable '%.128s'", formatValue(state.Get(2)))
	return 0
}

func refuseModification(_ *sandbox, state *lua.LState) int {
	state.RaiseError(errorReadOnly)
	return 0
}

func pushResults(state *lua.LState, values ...lua.LValue) int {
	for _, value := range values {
		state.Push(value)
	}
	return len(values)
}

// maxNumberSize exceeds the 309 digits of the largest number. It bounds the time of a function that converts
// thousands of arguments.
const maxNumberSize = 400

// parseNumber accepts what Lua 5.1 does: a decimal or hexadecimal number between spaces.
func parseNumber(text string) (number float64, isValid bool) {
	if len(text) > maxNumberSize {
		return 0, false
	}
	text = strings.Trim(text, " \t\n\v\f\r")
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, (err == nil || math.IsInf(number, 0)) && !strings.Contains(text, "_")
}

func convertNumber(value lua.LValue) (number float64, isValid bool) {
	switch value := value.(type) {
	case lua.LNumber:
		return float64(value), true
	case lua.LString:
		return parseNumber(string(value))
	}
	return 0, false
}

// formatNumber is C's "%.14g", which Lua uses.
func formatNumber(number float64) string {
	switch {
	case math.IsNaN(number):
		return "nan"
	case math.IsInf(number, 1):
		return "inf"
	case math.IsInf(number, -1):
		return "-inf"
	}
	return strconv.FormatFloat(number, 'g', 14, 64)
}

// formatValue is tostring without metamethods.
func formatValue(value lua.LValue) string {
	if number, isNumber := value.(lua.LNumber); isNumber {
		return formatNumber(float64(number))
	}
	return value.String()
}

// checkString returns argument index, which may also be a number.
func checkString(state *lua.LState, index int) string {
	if !lua.LVCanConvToString(state.Get(index)) {
		state.TypeError(index, lua.LTString)
	}
	return formatValue(state.Get(index))
}

// checkNumber returns argument index, which may also be a string.
func checkNumber(state *lua.LState, index int) float64 {
	number, isValid := convertNumber(state.Get(index))
	if !isValid {
		state.TypeError(index, lua.LTNumber)
	}
	return number
}

// checkInteger truncates argument index, and limits it to 32 bits so that no sum of sizes overflows.
func checkInteger(state *lua.LState, index int) int {
	return int(max(min(truncateNumber(checkNumber(state, index)), math.MaxInt32), math.MinInt32))
}

func getOptionalInteger(state *lua.LState, index, defaultValue int) int {
	if state.Get(index) == lua.LNil {
		return defaultValue
	}
	return checkInteger(state, index)
}

// truncateNumber is C's conversion on x86-64, on any processor.
func truncateNumber(number float64) int64 {
	if math.Abs(number) < 1<<63 {
		return int64(number)
	}
	return math.MinInt64
}

func callAssert(_ *sandbox, state *lua.LState) int {
	if lua.LVIsFalse(state.CheckAny(1)) {
		state.RaiseError("%s", state.OptString(2, "assertion failed!"))
	}
	return state.GetTop()
}

func callError(_ *sandbox, state *lua.LState) int {
	value := state.Get(1)
	if level := getOptionalInteger(state, 2, 1); level > 0 && lua.LVCanConvToString(value) {
		if line := findLine(state, level); line > 0 {
			value = lua.LString(fmt.Sprintf("%s:%d: %s", chunkName, line, formatValue(value)))
		}
	}
	state.Error(value, 0)
	return 0
}

func callProtected(s *sandbox, state *lua.LState) int {
	state.CheckAny(1)
	return s.callProtected(state, state.GetTop()-1)
}

func callProtectedWithHandler(s *sandbox, state *lua.LState) int {
	handler := state.CheckFunction(2)
	resultCount := s.callProtected(state, 0)
	if state.Get(-resultCount) == lua.LFalse {
		state.Insert(handler, state.GetTop())
		state.Call(1, 1)
	}
	return resultCount
}

func callToString(s *sandbox, state *lua.LState) int {
	value := state.CheckAny(1)
	if getMetamethod(value, "__tostring") != lua.LNil {
		return pushResults(state, state.ToStringMeta(value))
	}
	s.charge(state, 2*stringBytes)
	return pushResults(state, lua.LString(formatValue(value)))
}

func callToNumber(_ *sandbox, state *lua.LState) int {
	number, isValid := convertNumber(state.CheckAny(1))
	if base := getOptionalInteger(state, 2, 10); base != 10 {
		if base < 2 || base > 36 {
			state.ArgError(2, "base out of range")
		}
		text := strings.ToLower(strings.TrimSpace(checkString(state, 1)))
		if base == 16 {
			text = strings.TrimPrefix(text, "0x")
		}
		integer, err := strconv.ParseUint(text, base, 64)
		number = float64(integer)
		isValid = err == nil
	}
	if !isValid {
		return pushResults(state, lua.LNil)
	}
	return pushResults(state, lua.LNumber(number))
}

func chargeClosure(s *sandbox, state *lua.LState) int {
	s.charge(state, closureBytes+upvalueBytes*len(state.CheckFunction(1).Upvalues))
	return 1
}
