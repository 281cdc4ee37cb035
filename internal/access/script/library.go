package script

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

// function is a library function. It returns the number of results that it pushed.
type function func(s *sandbox, state *lua.LState) int

// library holds functions by name.
type library struct{ definitions map[string]function }

var (
	baseLibrary = library{map[string]function{
		"assert": callAssert, "error": callError, "pcall": callProtected, "xpcall": callProtectedWithHandler,
		"rawset": callRawSet, "setmetatable": callSetMetatable, "tonumber": callToNumber, "tostring": callToString,
		"unpack": unpackElements, "getmetatable": callGetMetatable, "ipairs": iterateElements, "next": getNextField,
		"pairs": iterateFields, "rawequal": callRawEqual, "rawget": callRawGet, "select": selectArguments, "type": getType,
	}}
	globalsGuard = library{definitions: map[string]function{"__index": refuseUnknownGlobal}}
)

func (s *sandbox) bindFunction(definition function) *lua.LFunction {
	return s.state.NewFunction(func(state *lua.LState) int { return definition(s, state) })
}

// newTable returns the library's functions, bound to s. Every sandbox iterates them in the same order.
func (l *library) newTable(s *sandbox, state *lua.LState) *lua.LTable {
	table := state.CreateTable(0, len(l.definitions))
	table.IsReadOnly = true
	table.Metatable = newHiddenMetatable(state, lua.LNil)
	for _, name := range slices.Sorted(maps.Keys(l.definitions)) {
		table.RawSetString(name, s.bindFunction(l.definitions[name]))
	}
	return table
}

// newHiddenMetatable returns a metatable that getmetatable does not reveal.
func newHiddenMetatable(state *lua.LState, index lua.LValue) *lua.LTable {
	metatable := state.NewTable()
	metatable.RawSetString("__index", index)
	metatable.RawSetString("__metatable", lua.LFalse)
	return metatable
}

// openLibraries builds the only values that a script can reach.
func openLibraries(s *sandbox, state *lua.LState) {
	s.globals = baseLibrary.newTable(s, state)
	s.globals.Metatable = globalsGuard.newTable(s, state)
	state.Globals = state.NewTable()
	state.Globals.IsReadOnly = true
	state.Globals.Metatable = newHiddenMetatable(state, s.globals)
	s.globals.RawSetString("_G", state.Globals)
	s.globals.RawSetString("_VERSION", lua.LString("Lua 5.1"))
	s.clearArguments()
	s.nextField = s.bindFunction(getNextField)
	s.nextElement = s.bindFunction(getNextElement)
	addLibrary := func(name string, l *library) *lua.LTable {
		table := l.newTable(s, state)
		s.globals.RawSetString(name, table)
		return table
	}
	state.StringMetatable = newHiddenMetatable(state, addLibrary("string", &stringLibrary))
	addLibrary("table", &tableLibrary)
	addLibrary("bit", &bitLibrary)
	mathTable := addLibrary("math", &mathLibrary)
	mathTable.RawSetString("huge", lua.LNumber(math.Inf(1)))
	mathTable.RawSetString("pi", lua.LNumber(math.Pi))
	s.jsonNull = state.NewUserData()
	addLibrary("cjson", &jsonLibrary).RawSetString("null", s.jsonNull)
	server := addLibrary("redis", &serverLibrary)
	for _, name := range slices.Sorted(maps.Keys(serverConstants)) {
		server.RawSetString(name, serverConstants[name])
	}
	s.globals.RawSetString("server", server)
}

func refuseUnknownGlobal(_ *sandbox, state *lua.LState) int {
	state.RaiseError("Script attempted to access nonexistent global variable '%.128s'", lua.FormatValue(state.Get(2)))
	return 0
}

func pushResults(state *lua.LState, values ...lua.LValue) int {
	for _, value := range values {
		state.Push(value)
	}
	return len(values)
}

// checkString returns argument index, which may also be a number.
func checkString(state *lua.LState, index int) string {
	if !lua.LVCanConvToString(state.Get(index)) {
		state.TypeError(index, lua.LTString)
	}
	return lua.FormatValue(state.Get(index))
}

// checkNumber returns argument index, which may also be a string.
func checkNumber(state *lua.LState, index int) float64 {
	number, isValid := state.ConvertNumber(state.Get(index))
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

func getType(_ *sandbox, state *lua.LState) int {
	return pushResults(state, lua.LString(state.CheckAny(1).Type()))
}

func selectArguments(_ *sandbox, state *lua.LState) int {
	if selector, _ := state.Get(1).(lua.LString); strings.HasPrefix(string(selector), "#") {
		return pushResults(state, lua.LNumber(state.GetTop()-1))
	}
	index := checkInteger(state, 1)
	if index < 0 {
		index += state.GetTop()
	}
	if index < 1 {
		state.ArgError(1, "index out of range")
	}
	return max(state.GetTop()-index, 0)
}

func callAssert(s *sandbox, state *lua.LState) int {
	if lua.LVIsFalse(state.CheckAny(1)) {
		message := "assertion failed!"
		if state.Get(2) != lua.LNil {
			message = checkString(state, 2)
		}
		state.SetTop(0)
		state.Push(lua.LString(message))
		return callError(s, state)
	}
	return state.GetTop()
}

func callError(s *sandbox, state *lua.LState) int {
	value := state.Get(1)
	if level := getOptionalInteger(state, 2, 1); level > 0 && lua.LVCanConvToString(value) {
		message := lua.FormatValue(value)
		s.Charge(stringBytes + len(message))
		if line := state.FindLine(level); line > 0 {
			message = fmt.Sprintf("%s:%d: %s", lua.ChunkName, line, message)
		}
		value = lua.LString(message)
	}
	state.RaiseValue(value)
	return 0
}

// callProtected is Valkey's pcall, which returns the text of an error reply in place of its table.
func callProtected(_ *sandbox, state *lua.LState) int {
	state.CheckAny(1)
	failure := state.CallProtected(state.GetTop()-1, lua.MultRet)
	if failure == nil {
		state.Insert(lua.LTrue, 1)
		return state.GetTop()
	}
	if message, isReply := getStringField(failure.Value, "err"); isReply {
		return pushResults(state, lua.LFalse, lua.LString(message))
	}
	return pushResults(state, lua.LFalse, failure.Value)
}

// callProtectedWithHandler is xpcall. As in Lua, the handler also receives its own errors, up to a depth.
func callProtectedWithHandler(_ *sandbox, state *lua.LState) int {
	handler := state.CheckAny(2)
	state.SetTop(1)
	failure := state.CallProtected(0, lua.MultRet)
	if failure == nil {
		state.Insert(lua.LTrue, 1)
		return state.GetTop()
	}
	for depth := 0; depth < lua.MaxGoCallDepth && handler.Type() == lua.LTFunction; depth++ {
		pushResults(state, handler, failure.Value)
		failure = state.CallHandler()
		if failure == nil {
			return pushResults(state, lua.LFalse, state.Get(-1))
		}
	}
	return pushResults(state, lua.LFalse, lua.LString("error in error handling"))
}

func callToString(s *sandbox, state *lua.LState) int {
	value := state.CheckAny(1)
	if handler := state.GetMetamethod(value, "__tostring"); handler != lua.LNil {
		return pushResults(state, state.CallFunction(handler, value))
	}
	s.Charge(2 * stringBytes)
	return pushResults(state, lua.LString(lua.FormatValue(value)))
}

func callToNumber(_ *sandbox, state *lua.LState) int {
	if tracked, isTracked := state.Get(1).(*lua.Tracked); isTracked {
		return pushResults(state, convertTracked(state, tracked))
	}
	number, isValid := state.ConvertNumber(state.CheckAny(1))
	if base := getOptionalInteger(state, 2, 10); base != 10 {
		if base < 2 || base > 36 {
			state.ArgError(2, "base out of range")
		}
		number, isValid = parseUnsigned(cutAtNUL(checkString(state, 1)), base)
	}
	if !isValid {
		return pushResults(state, lua.LNil)
	}
	return pushResults(state, lua.LNumber(number))
}

// parseUnsigned is C's strtoul: an overflow gives the highest value, and a negative number wraps.
func parseUnsigned(text string, base int) (number float64, isValid bool) {
	digits, isNegative := strings.CutPrefix(strings.ToLower(strings.Trim(text, " \t\n\v\f\r")), "-")
	if !isNegative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 {
		digits = strings.TrimPrefix(digits, "0x")
	}
	integer, err := strconv.ParseUint(digits, base, 64)
	if isNegative && err == nil {
		integer = -integer
	}
	return float64(integer), digits != "" && strings.Trim(digits, "0123456789abcdefghijklmnopqrstuvwxyz"[:base]) == ""
}
