package script

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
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
			hookArguments: func(_ *sandbox, state *lua.LState) int { return state.GetTop() },
		}}
	mathLibrary = library{lua.OpenMath, "abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp log log10 " +
		"max min modf pi pow rad sin sinh sqrt tan tanh",
		map[string]function{"random": drawRandomNumber, "randomseed": seedRandomNumbers, "ldexp": scaleByPowerOfTwo}}
	bitLibrary = library{definitions: map[string]function{
		"band":    newBitFunction(2, func(x, y uint32) uint32 { return x & y }),
		"bor":     newBitFunction(2, func(x, y uint32) uint32 { return x | y }),
		"bxor":    newBitFunction(2, func(x, y uint32) uint32 { return x ^ y }),
		"lshift":  newBitFunction(2, func(x, y uint32) uint32 { return x << (y % 32) }),
		"rshift":  newBitFunction(2, func(x, y uint32) uint32 { return x >> (y % 32) }),
		"arshift": newBitFunction(2, func(x, y uint32) uint32 { return uint32(int32(x) >> (y % 32)) }),
		"rol":     newBitFunction(2, func(x, y uint32) uint32 { return bits.RotateLeft32(x, int(y%32)) }),
		"ror":     newBitFunction(2, func(x, y uint32) uint32 { return bits.RotateLeft32(x, -int(y%32)) }),
		"bnot":    newBitFunction(1, func(x, _ uint32) uint32 { return ^x }),
		"bswap":   newBitFunction(1, func(x, _ uint32) uint32 { return bits.ReverseBytes32(x) }),
		"tohex":   formatBits,
		"tobit":   newBitFunction(1, func(x, _ uint32) uint32 { return x }),
	}}
	// stringOperators replace gopher-lua's conversion of operands, which reads "010" as an octal number.
	stringOperators = library{definitions: map[string]function{
		"__add": newOperator(func(x, y float64) float64 { return x + y }),
		"__sub": newOperator(func(x, y float64) float64 { return x - y }),
		"__mul": newOperator(func(x, y float64) float64 { return x * y }),
		"__div": newOperator(func(x, y float64) float64 { return x / y }),
		"__mod": newOperator(func(x, y float64) float64 { return x - math.Floor(x/y)*y }),
		"__pow": newOperator(math.Pow),
		"__unm": newOperator(func(x, _ float64) float64 { return -x }),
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

// parseNumber accepts what Lua 5.1 does: a decimal or hexadecimal number between spaces.
func parseNumber(text string) (number float64, isValid bool) {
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

func newOperator(compute func(x, y float64) float64) function {
	return func(_ *sandbox, state *lua.LState) int {
		var operands [2]float64
		for index := range state.GetTop() {
			var isValid bool
			operands[index], isValid = convertNumber(state.Get(index + 1))
			if !isValid {
				state.RaiseError("attempt to perform arithmetic on a %s value", state.Get(index+1).Type())
			}
		}
		return pushResults(state, lua.LNumber(compute(operands[0], operands[1])))
	}
}

func checkBits(state *lua.LState, index int) uint32 {
	return uint32(truncateNumber(math.RoundToEven(checkNumber(state, index))))
}

// formatBits is bit.tohex. A negative number of digits selects upper case.
func formatBits(_ *sandbox, state *lua.LState) int {
	digits := fmt.Sprintf("%08x", checkBits(state, 1))
	count := getOptionalInteger(state, 2, len(digits))
	if count < 0 {
		digits = strings.ToUpper(digits)
	}
	return pushResults(state, lua.LString(digits[max(len(digits)-max(count, -count), 0):]))
}

// newBitFunction returns a function that folds its 32-bit arguments with compute.
func newBitFunction(operandCount int, compute func(x, y uint32) uint32) function {
	return func(_ *sandbox, state *lua.LState) int {
		result := checkBits(state, 1)
		if operandCount == 1 {
			return pushResults(state, lua.LNumber(int32(compute(result, 0))))
		}
		for index := 2; index <= state.GetTop(); index++ {
			result = compute(result, checkBits(state, index))
		}
		return pushResults(state, lua.LNumber(int32(result)))
	}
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

func drawRandomNumber(s *sandbox, state *lua.LState) int {
	fraction := rand.New(&s.randomSource).Float64()
	if state.GetTop() == 0 {
		return pushResults(state, lua.LNumber(fraction))
	}
	lowest := 1
	if state.GetTop() > 1 {
		lowest = checkInteger(state, 1)
	}
	highest := checkInteger(state, state.GetTop())
	if highest < lowest {
		state.ArgError(state.GetTop(), "interval is empty")
	}
	return pushResults(state, lua.LNumber(lowest+int(fraction*float64(highest-lowest+1))))
}

func seedRandomNumbers(s *sandbox, state *lua.LState) int {
	s.randomSource.Seed(math.Float64bits(checkNumber(state, 1)), 0)
	return 0
}

func scaleByPowerOfTwo(_ *sandbox, state *lua.LState) int {
	return pushResults(state, lua.LNumber(math.Ldexp(checkNumber(state, 1), checkInteger(state, 2))))
}

func chargeClosure(s *sandbox, state *lua.LState) int {
	s.charge(state, closureBytes+upvalueBytes*len(state.CheckFunction(1).Upvalues))
	return 1
}
