package script

import (
	"fmt"
	"math"
	"math/bits"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

var (
	mathLibrary = library{map[string]function{
		"abs": getAbsoluteValue, "ceil": newUnaryFunction(math.Ceil), "floor": newUnaryFunction(math.Floor),
		"sin": newUnaryFunction(lua.ComputeSine), "cos": newUnaryFunction(lua.ComputeCosine),
		"tan":  newUnaryFunction(lua.ComputeTangent),
		"asin": newPartialFunction(lua.ComputeArcsine, 1), "acos": newPartialFunction(lua.ComputeArccosine, 1),
		"atan": newUnaryFunction(lua.ComputeArctangent),
		"sinh": newUnaryFunction(lua.ComputeHyperbolicSine), "cosh": newUnaryFunction(lua.ComputeHyperbolicCosine),
		"tanh": newUnaryFunction(lua.ComputeHyperbolicTangent),
		"exp":  newUnaryFunction(lua.ComputeExponential), "log": newPartialFunction(lua.ComputeLogarithm, 1),
		"log10": newPartialFunction(lua.ComputeDecimalLogarithm, 1),
		"sqrt":  newUnaryFunction(math.Sqrt), "modf": splitFraction, "frexp": splitExponent,
		"deg":   newUnaryFunction(func(x float64) float64 { return x / (math.Pi / 180) }),
		"rad":   newUnaryFunction(func(x float64) float64 { return x * (math.Pi / 180) }),
		"atan2": computeAngle, "fmod": computeRemainder,
		"pow": computePower, "mod": computeRemainder,
		"max":    newSelection(func(x, y float64) bool { return x > y }),
		"min":    newSelection(func(x, y float64) bool { return x < y }),
		"random": drawRandomNumber, "randomseed": seedRandomNumbers, "ldexp": scaleByPowerOfTwo,
	}}
	bitLibrary = library{definitions: map[string]function{
		"band":    newBitFunction(math.MaxInt, func(x, y uint32) uint32 { return x & y }),
		"bor":     newBitFunction(math.MaxInt, func(x, y uint32) uint32 { return x | y }),
		"bxor":    newBitFunction(math.MaxInt, func(x, y uint32) uint32 { return x ^ y }),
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
)

func newUnaryFunction(compute func(x float64) float64) function {
	return newPartialFunction(compute, -1)
}

// newPartialFunction returns a function whose result outside the domain of compute is a NaN with nanSign.
func newPartialFunction(compute func(x float64) float64, nanSign float64) function {
	return func(_ *sandbox, state *lua.LState) int {
		x := checkNumber(state, 1)
		result := compute(x)
		if math.IsNaN(result) {
			result = lua.SelectNaN(nanSign, x)
		}
		return pushResults(state, lua.LNumber(result))
	}
}

func computeAngle(_ *sandbox, state *lua.LState) int {
	y := checkNumber(state, 1)
	x := checkNumber(state, 2)
	result := lua.ComputeAngle(y, x)
	if math.IsNaN(result) {
		result = lua.SelectNaN(-1, x, y)
	}
	return pushResults(state, lua.LNumber(result))
}

// computeRemainder selects among two NaNs as the x87 instruction of C's fmod does: the larger payload, and of equal
// ones the positive.
func computeRemainder(_ *sandbox, state *lua.LState) int {
	x := checkNumber(state, 1)
	y := checkNumber(state, 2)
	getRank := func(number float64) uint64 { return bits.RotateLeft64(math.Float64bits(number), 1) ^ 1 }
	result := math.Mod(x, y)
	if math.IsNaN(result) && getRank(x) > getRank(y) {
		result = lua.SelectNaN(-1, x, y)
	} else if math.IsNaN(result) {
		result = lua.SelectNaN(-1, y, x)
	}
	return pushResults(state, lua.LNumber(result))
}

func getAbsoluteValue(_ *sandbox, state *lua.LState) int {
	return pushResults(state, lua.LNumber(math.Abs(checkNumber(state, 1))))
}

func computePower(_ *sandbox, state *lua.LState) int {
	return pushResults(state, lua.LNumber(lua.ComputePower(checkNumber(state, 1), checkNumber(state, 2))))
}

// newSelection returns a function that selects one of its arguments.
func newSelection(isPreferred func(x, y float64) bool) function {
	return func(_ *sandbox, state *lua.LState) int {
		result := checkNumber(state, 1)
		for index := 2; index <= state.GetTop(); index++ {
			if number := checkNumber(state, index); isPreferred(number, result) {
				result = number
			}
		}
		return pushResults(state, lua.LNumber(result))
	}
}

func splitFraction(_ *sandbox, state *lua.LState) int {
	integer, fraction := math.Modf(checkNumber(state, 1))
	if math.IsInf(integer, 0) {
		fraction = math.Copysign(0, integer)
	}
	return pushResults(state, lua.LNumber(integer), lua.LNumber(fraction))
}

func splitExponent(_ *sandbox, state *lua.LState) int {
	mantissa, exponent := math.Frexp(checkNumber(state, 1))
	return pushResults(state, lua.LNumber(mantissa), lua.LNumber(exponent))
}

// checkBits takes the low bits of the mantissa after an addition that aligns the units with them, as LuaBitOp does.
func checkBits(state *lua.LState, index int) uint32 {
	return uint32(math.Float64bits(checkNumber(state, index) + (1<<52 + 1<<51)))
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

// newBitFunction returns a function that folds up to operandCount 32-bit arguments with compute.
func newBitFunction(operandCount int, compute func(x, y uint32) uint32) function {
	return func(_ *sandbox, state *lua.LState) int {
		result := checkBits(state, 1)
		if operandCount == 1 {
			return pushResults(state, lua.LNumber(int32(compute(result, 0))))
		}
		for index := 2; index <= min(state.GetTop(), operandCount); index++ {
			result = compute(result, checkBits(state, index))
		}
		return pushResults(state, lua.LNumber(int32(result)))
	}
}

// drawRandomNumber uses the generator of POSIX's lrand48, as Valkey does.
func drawRandomNumber(s *sandbox, state *lua.LState) int {
	s.randomState = (s.randomState*0x5deece66d + 0xb) % (1 << 48)
	fraction := float64(s.randomState>>17%math.MaxInt32) / math.MaxInt32
	if state.GetTop() > 2 {
		state.RaiseError("wrong number of arguments")
	}
	if state.GetTop() == 0 {
		return pushResults(state, lua.LNumber(fraction))
	}
	lowest := int32(1) // The bounds wrap, as C's int does.
	if state.GetTop() > 1 {
		lowest = int32(truncateNumber(checkNumber(state, 1)))
	}
	highest := int32(truncateNumber(checkNumber(state, state.GetTop())))
	if highest < lowest {
		state.ArgError(state.GetTop(), "interval is empty")
	}
	return pushResults(state, lua.LNumber(math.Floor(fraction*float64(highest-lowest+1))+float64(lowest)))
}

func seedRandomNumbers(s *sandbox, state *lua.LState) int {
	s.randomState = uint64(uint32(truncateNumber(checkNumber(state, 1))))<<16 | 0x330e
	return 0
}

func scaleByPowerOfTwo(_ *sandbox, state *lua.LState) int {
	return pushResults(state, lua.LNumber(math.Ldexp(checkNumber(state, 1), checkInteger(state, 2))))
}
