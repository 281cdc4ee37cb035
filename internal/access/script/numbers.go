package script

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

var (
	mathLibrary = library{lua.OpenMath, "pi", map[string]function{
		"abs": newUnaryFunction(math.Abs), "ceil": newUnaryFunction(math.Ceil), "floor": newUnaryFunction(math.Floor),
		"sin": newUnaryFunction(math.Sin), "cos": newUnaryFunction(math.Cos), "tan": newUnaryFunction(math.Tan),
		"asin": newUnaryFunction(math.Asin), "acos": newUnaryFunction(math.Acos), "atan": newUnaryFunction(math.Atan),
		"sinh": newUnaryFunction(math.Sinh), "cosh": newUnaryFunction(math.Cosh), "tanh": newUnaryFunction(math.Tanh),
		"exp": newUnaryFunction(math.Exp), "log": newUnaryFunction(math.Log), "log10": newUnaryFunction(math.Log10),
		"sqrt": newUnaryFunction(math.Sqrt), "modf": splitFraction, "frexp": splitExponent,
		"deg":   newUnaryFunction(func(x float64) float64 { return x / (math.Pi / 180) }),
		"rad":   newUnaryFunction(func(x float64) float64 { return x * (math.Pi / 180) }),
		"atan2": newBinaryFunction(math.Atan2), "fmod": newBinaryFunction(math.Mod), "pow": newBinaryFunction(math.Pow),
		"max": newFold(math.Max), "min": newFold(math.Min),
		"random": drawRandomNumber, "randomseed": seedRandomNumbers, "ldexp": scaleByPowerOfTwo,
	}}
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
)

func newUnaryFunction(compute func(x float64) float64) function {
	return func(_ *sandbox, state *lua.LState) int {
		return pushResults(state, lua.LNumber(compute(checkNumber(state, 1))))
	}
}

func newBinaryFunction(compute func(x, y float64) float64) function {
	return func(_ *sandbox, state *lua.LState) int {
		return pushResults(state, lua.LNumber(compute(checkNumber(state, 1), checkNumber(state, 2))))
	}
}

// newFold returns a function that combines all its arguments with compute.
func newFold(compute func(x, y float64) float64) function {
	return func(_ *sandbox, state *lua.LState) int {
		result := checkNumber(state, 1)
		for index := 2; index <= state.GetTop(); index++ {
			result = compute(result, checkNumber(state, index))
		}
		return pushResults(state, lua.LNumber(result))
	}
}

func splitFraction(_ *sandbox, state *lua.LState) int {
	integer, fraction := math.Modf(checkNumber(state, 1))
	return pushResults(state, lua.LNumber(integer), lua.LNumber(fraction))
}

func splitExponent(_ *sandbox, state *lua.LState) int {
	mantissa, exponent := math.Frexp(checkNumber(state, 1))
	return pushResults(state, lua.LNumber(mantissa), lua.LNumber(exponent))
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
