package lua

import (
	"math"
	"math/big"
	"sync"
)

// The C library's trigonometric functions are almost always correctly rounded, like those of power.go. Its hyperbolic
// functions are not: they round after each step of the usual identities, and so do these.

const (
	// halfPiHigh, halfPiMiddle and halfPiLow sum to pi/2 within 2^-160.
	halfPiHigh   = 0x1.921fb54442d18p0
	halfPiMiddle = 0x1.1a62633145c07p-54
	halfPiLow    = math.Pi/2 - halfPiHigh - halfPiMiddle
	// maxShortAngle is the largest angle for whose reduction those suffice.
	maxShortAngle = 1 << 20
	// halfPiBitCount suffices for the reduction of the largest number.
	halfPiBitCount = 1280
	// Below minAngle, the sine and the tangent round to the angle.
	minAngle = 0x1p-60
	// From maxHyperbolicArgument on, exp(-x) is below the last bit of exp(x).
	maxHyperbolicArgument = 22
)

// getHalfPi computes Machin's formula, pi/4 = 4 atan(1/5) - atan(1/239).
var getHalfPi = sync.OnceValue(func() *big.Float {
	sum := new(big.Int)
	for _, series := range []struct{ factor, divisor int64 }{{8, 5}, {-2, 239}} {
		power := new(big.Int).Lsh(big.NewInt(series.factor), halfPiBitCount)
		power.Quo(power, big.NewInt(series.divisor))
		for exponent := int64(1); power.Sign() != 0; exponent += 2 {
			sum.Add(sum, new(big.Int).Quo(power, big.NewInt(exponent)))
			power.Quo(power, big.NewInt(-series.divisor*series.divisor))
		}
	}
	return new(big.Float).SetMantExp(new(big.Float).SetInt(sum), -halfPiBitCount)
})

func (x extended) negate() extended { return extended{-x.high, -x.low} }

func (x extended) scale(exponent int) extended {
	return extended{math.Ldexp(x.high, exponent), math.Ldexp(x.low, exponent)}
}

// reduceAngle returns a finite, positive x as a number of right angles and a remainder of at most about pi/4.
func reduceAngle(x float64) (quadrant uint, remainder extended) {
	if x <= maxShortAngle {
		multiple := math.Round(x / halfPiHigh)
		remainder = extended{high: x}
		for _, part := range [...]float64{halfPiHigh, halfPiMiddle, halfPiLow} {
			remainder = remainder.add(extended{high: part}.multiply(extended{high: -multiple}))
		}
		return uint(multiple) % 4, remainder
	}
	rest := new(big.Float).SetPrec(halfPiBitCount).Quo(big.NewFloat(x), getHalfPi())
	multiple, _ := new(big.Float).Add(rest, big.NewFloat(0.5)).Int(nil)
	rest.Mul(rest.Sub(rest, new(big.Float).SetInt(multiple)), getHalfPi())
	remainder.high, _ = rest.Float64()
	remainder.low, _ = rest.Sub(rest, big.NewFloat(remainder.high)).Float64()
	return multiple.Bit(0) + 2*multiple.Bit(1), remainder
}

// computeExtendedSineAndCosine requires a finite x.
func computeExtendedSineAndCosine(x float64) (sine, cosine extended) {
	const lastExponent = 26
	quadrant, remainder := reduceAngle(math.Abs(x))
	negatedSquare := remainder.multiply(remainder).negate()
	one := extended{high: 1}
	sine = one
	cosine = one
	for exponent := float64(lastExponent); exponent > 0; exponent -= 2 {
		sine = sine.multiply(negatedSquare).divide(exponent * (exponent + 1)).add(one)
		cosine = cosine.multiply(negatedSquare).divide(exponent * (exponent - 1)).add(one)
	}
	sine = sine.multiply(remainder)
	sines := [...]extended{sine, cosine, sine.negate(), cosine.negate()}
	sine = sines[quadrant]
	if x < 0 {
		sine = sine.negate()
	}
	return sine, sines[(quadrant+1)%4]
}

// isOrdinaryAngle is false for a NaN, an infinity and a tiny angle, for which package math is exact.
func isOrdinaryAngle(x float64) bool { return math.Abs(x) >= minAngle && !math.IsInf(x, 0) }

// ComputeSine is C's sin.
func ComputeSine(x float64) float64 {
	if !isOrdinaryAngle(x) {
		return math.Sin(x)
	}
	sine, _ := computeExtendedSineAndCosine(x)
	return sine.high
}

// ComputeCosine is C's cos.
func ComputeCosine(x float64) float64 {
	if !isOrdinaryAngle(x) {
		return math.Cos(x)
	}
	_, cosine := computeExtendedSineAndCosine(x)
	return cosine.high
}

// ComputeTangent is C's tan.
func ComputeTangent(x float64) float64 {
	if !isOrdinaryAngle(x) {
		return math.Tan(x)
	}
	sine, cosine := computeExtendedSineAndCosine(x)
	estimate := sine.high / cosine.high
	return estimate + sine.add(cosine.multiply(extended{high: -estimate})).high/cosine.high
}

// computeAngle refines the angle of the point (x, y) by one step of Newton's method.
func computeAngle(y, x extended) float64 {
	estimate := math.Copysign(math.Atan2(y.high, x.high), y.high) // Its sign is wrong if y/x underflows.
	if !isOrdinaryAngle(estimate) || math.IsInf(x.high, 0) || math.IsInf(y.high, 0) || y.high == 0 {
		return estimate
	}
	_, exponent := math.Frexp(max(math.Abs(x.high), math.Abs(y.high)))
	x = x.scale(-exponent)
	y = y.scale(-exponent)
	sine, cosine := computeExtendedSineAndCosine(estimate)
	return estimate + y.multiply(cosine).add(x.multiply(sine).negate()).high/(x.high*cosine.high+y.high*sine.high)
}

// computeCofunction returns the square root of 1 - x*x.
func computeCofunction(x float64) extended {
	square := addExactly(1, -x).multiply(addExactly(1, x))
	root := math.Sqrt(square.high)
	if root == 0 {
		return extended{}
	}
	return addExactly(root, (math.FMA(-root, root, square.high)+square.low)/(2*root))
}

// ComputeArcsine is C's asin.
func ComputeArcsine(x float64) float64 { return computeAngle(extended{high: x}, computeCofunction(x)) }

// ComputeArccosine is C's acos.
func ComputeArccosine(x float64) float64 {
	return computeAngle(computeCofunction(x), extended{high: x})
}

// ComputeArctangent is C's atan.
func ComputeArctangent(x float64) float64 { return ComputeAngle(x, 1) }

// ComputeAngle is C's atan2.
func ComputeAngle(y, x float64) float64 { return computeAngle(extended{high: y}, extended{high: x}) }

// computeHalfExponential returns exp(x)/2, also if exp(x) overflows.
func computeHalfExponential(x float64) float64 {
	if power := ComputeExponential(x); !math.IsInf(power, 0) {
		return power / 2
	}
	root := ComputeExponential(x / 2)
	return root / 2 * root
}

// ComputeHyperbolicSine is C's sinh.
func ComputeHyperbolicSine(x float64) float64 {
	magnitude := math.Abs(x)
	growth := math.Expm1(magnitude)
	switch {
	case magnitude < 0x1p-28:
		return x
	case magnitude < 1:
		return math.Copysign((2*growth-growth*growth/(growth+1))/2, x)
	case magnitude < maxHyperbolicArgument:
		return math.Copysign((growth+growth/(growth+1))/2, x)
	}
	return math.Copysign(computeHalfExponential(magnitude), x)
}

// ComputeHyperbolicCosine is C's cosh.
func ComputeHyperbolicCosine(x float64) float64 {
	switch magnitude := math.Abs(x); {
	case magnitude < math.Ln2/2:
		growth := math.Expm1(magnitude)
		return 1 + growth*growth/(2*(1+growth))
	case magnitude < maxHyperbolicArgument:
		power := ComputeExponential(magnitude)
		return power/2 + 0.5/power
	default:
		return computeHalfExponential(magnitude)
	}
}

// ComputeHyperbolicTangent is C's tanh.
func ComputeHyperbolicTangent(x float64) float64 {
	switch magnitude := math.Abs(x); {
	case magnitude < minAngle:
		return x
	case magnitude < 1:
		growth := math.Expm1(-2 * magnitude)
		return math.Copysign(-growth/(growth+2), x)
	default:
		return math.Copysign(1-2/(math.Expm1(2*magnitude)+2), x)
	}
}
