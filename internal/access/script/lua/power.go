package lua

import "math"

// The C library's pow, exp and log are almost always correctly rounded. Those of package math are not, and a script
// stores all 17 digits. So these functions compute about 100 bits, and round once.

// extended is the unevaluated sum of two numbers, of which low is below the last bit of high.
type extended struct{ high, low float64 }

// maxExponent exceeds the magnitude of the natural logarithm of every positive, finite number.
const maxExponent = 750

var extendedLn2 = extended{math.Ln2, math.Ln2 - 0x1.62e42fefa39efp-1}

func addExactly(x, y float64) extended {
	sum := x + y
	roundedY := sum - x
	return extended{sum, (x - (sum - roundedY)) + (y - roundedY)}
}

func (x extended) add(y extended) extended {
	sum := addExactly(x.high, y.high)
	return addExactly(sum.high, sum.low+x.low+y.low)
}

func (x extended) multiply(y extended) extended {
	product := float64(x.high * y.high)
	return addExactly(product, math.FMA(x.high, y.high, -product)+x.high*y.low+x.low*y.high)
}

func (x extended) divide(divisor float64) extended {
	quotient := x.high / divisor
	return addExactly(quotient, (math.FMA(-quotient, divisor, x.high)+x.low)/divisor)
}

// computeExtendedExponential returns e to the power x as fraction times 2 to the power exponent.
func computeExtendedExponential(x extended) (fraction extended, exponent int) {
	const termCount = 22
	multiple := math.Round(x.high / math.Ln2)
	remainder := x.add(extendedLn2.multiply(extended{high: -multiple}))
	for term := termCount; term > 0; term-- {
		fraction = fraction.multiply(remainder).divide(float64(term)).add(extended{high: 1})
	}
	return fraction, int(multiple)
}

// computeExtendedLogarithm refines the logarithm of a positive, finite x by one step of Newton's method.
func computeExtendedLogarithm(x float64) extended {
	mantissa, binaryExponent := math.Frexp(x)
	estimate := math.Log(mantissa) + float64(binaryExponent)*math.Ln2
	inverse, exponent := computeExtendedExponential(extended{high: -estimate})
	return inverse.multiply(extended{high: math.Ldexp(x, exponent)}).add(extended{high: -1}).add(extended{high: estimate})
}

// ComputeExponential is C's exp.
func ComputeExponential(x float64) float64 {
	if math.IsNaN(x) || math.Abs(x) > maxExponent {
		return math.Exp(x)
	}
	fraction, exponent := computeExtendedExponential(extended{high: x})
	return math.Ldexp(fraction.high, exponent)
}

// ComputeLogarithm is C's log.
func ComputeLogarithm(x float64) float64 {
	if x > 0 && x != 1 && !math.IsInf(x, 0) {
		return computeExtendedLogarithm(x).high
	}
	return math.Log(x)
}

// ComputeDecimalLogarithm is C's log10.
func ComputeDecimalLogarithm(x float64) float64 {
	if x > 0 && x != 1 && !math.IsInf(x, 0) {
		return computeExtendedLogarithm(x).multiply(extended{math.Log10E, math.Log10E - 0x1.bcb7b1526e50ep-2}).high
	}
	return math.Log10(x)
}

// ComputePower is C's pow.
func ComputePower(x, y float64) float64 {
	estimate := math.Pow(x, y)
	if math.IsNaN(x) && math.Abs(math.Mod(y, 2)) == 1 {
		return math.Abs(x)
	}
	if math.IsNaN(estimate) {
		return SelectNaN(-1, x, y)
	}
	if y == 0 || y == 2 || math.Abs(x) == 1 || estimate == 0 || math.IsInf(estimate, 0) {
		return estimate
	}
	fraction, exponent := computeExtendedExponential(computeExtendedLogarithm(math.Abs(x)).multiply(extended{high: y}))
	return math.Copysign(math.Ldexp(fraction.high, exponent), estimate)
}

// SelectNaN returns the NaN that the C library returns on amd64: the first among operands, or else one with sign.
func SelectNaN(sign float64, operands ...float64) float64 {
	for _, operand := range operands {
		if math.IsNaN(operand) {
			return operand
		}
	}
	return math.Copysign(math.Float64frombits(quietNaNBits), sign)
}
