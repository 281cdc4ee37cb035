package script

import (
	"math"
	"math/big"
	"math/bits"
	"sort"
	"strconv"
	"sync"
)

// maxFractionBits bounds the fraction of a fixed-point number that [decimalScale.multiply] returns.
const maxFractionBits = 60

// decimalScale is 10^decimalExponent, rounded to significand / 2^64 * 2^binaryExponent.
type decimalScale struct {
	significand                     uint64
	binaryExponent, decimalExponent int
}

// getDecimalScales returns the powers that Valkey scales by, in ascending order.
var getDecimalScales = sync.OnceValue(func() (scales []decimalScale) {
	for decimalExponent := -348; decimalExponent <= 340; decimalExponent += 8 {
		exact, _ := new(big.Rat).SetString("1e" + strconv.Itoa(decimalExponent))
		power := new(big.Float).SetPrec(64).SetRat(exact)
		binaryExponent := power.MantExp(power)
		significand, _ := power.SetMantExp(power, 64).Uint64()
		scales = append(scales, decimalScale{significand, binaryExponent, decimalExponent})
	}
	return scales
})

// multiply returns value * s.significand / 2^64, rounded.
func (s decimalScale) multiply(value uint64) uint64 {
	high, low := bits.Mul64(value, s.significand)
	return high + low>>63
}

// computeDigits returns the decimal digits * 10^exponent that Valkey prints for number, which is positive and finite.
// Its algorithm, Grisu2, approximates the interval that rounds to number in 64 bits, so the result may be longer than
// that of strconv, or differ in its last digit.
func computeDigits(number float64) (digits uint64, exponent int) {
	_, binaryExponent := math.Frexp(number)
	toFixedPoint := func(value float64) uint64 { return uint64(math.Ldexp(value, 64-binaryExponent)) }
	lowerGap := number - math.Nextafter(number, 0)
	binadeStart := math.Ldexp(0.5, binaryExponent)
	upperGap := math.Nextafter(binadeStart, math.Inf(1)) - binadeStart

	scales := getDecimalScales()
	countFractionBits := func(scale decimalScale) int { return 64 - binaryExponent - scale.binaryExponent }
	scale := scales[sort.Search(len(scales), func(index int) bool {
		return countFractionBits(scales[index]) <= maxFractionBits
	})]
	middle := scale.multiply(toFixedPoint(number))
	lower := scale.multiply(toFixedPoint(number)-toFixedPoint(lowerGap)/2) + 1
	upper := scale.multiply(toFixedPoint(number)+toFixedPoint(upperGap)/2) - 1

	// The unit of the last digit is divisor / multiplier. It shrinks until the interval contains a multiple of it.
	multiplier := uint64(1)
	divisor := uint64(1) << countFractionBits(scale)
	for exponent = -scale.decimalExponent; divisor <= upper/10; exponent++ {
		divisor *= 10
	}
	divideByUnit := func(value uint64) (quotient, remainder uint64) {
		high, low := bits.Mul64(value, multiplier)
		return bits.Div64(high, low, divisor)
	}
	for ; ; exponent-- {
		minDigits, remainder := divideByUnit(lower)
		if remainder > 0 || multiplier > 1 {
			minDigits++
		}
		if maxDigits, _ := divideByUnit(upper); minDigits <= maxDigits {
			digits, remainder = divideByUnit(middle)
			if remainder >= divisor/2 {
				digits++
			}
			return min(max(digits, minDigits), maxDigits), exponent
		}
		if divisor%10 == 0 {
			divisor /= 10
		} else {
			multiplier *= 10
		}
	}
}
