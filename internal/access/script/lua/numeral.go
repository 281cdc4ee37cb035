package lua

import (
	"math"
	"strconv"
	"strings"
)

const (
	// maxShortNumeralSize is the size up to which a conversion needs no check of [Limits], and strconv counts all digits.
	maxShortNumeralSize = 400
	// maxExponentDigitCount digits give an exponent that no mantissa in memory can offset.
	maxExponentDigitCount = 12

	decimalDigits     = "0123456789"
	hexadecimalDigits = decimalDigits + "abcdefABCDEF"
	wordCharacters    = hexadecimalDigits + "ghijklmnopqrstuvwxyzGHIJKLMNOPQRSTUVWXYZ_"
	spaceCharacters   = " \t\n\v\f\r"

	// quietNaNBits is C's NAN. math.NaN has a payload, which the bit library would show.
	quietNaNBits = 0x7ff8 << 48
)

// ConvertNumber returns value if it is a number, or a string that holds one.
func (s *LState) ConvertNumber(value LValue) (number float64, isValid bool) {
	switch value := value.(type) {
	case LNumber:
		return float64(value), true
	case LString:
		number, isValid = parseNumber(string(value))
		if len(value) > maxShortNumeralSize { // A library function may convert thousands of arguments.
			s.limits.CheckInterrupt()
			if isValid {
				s.limits.Charge(len(value))
			}
		}
	}
	return number, isValid
}

// parseNumber accepts what Lua 5.1 does: a C string with a numeral between spaces.
func parseNumber(text string) (number float64, isValid bool) {
	number, rest, isValid := CutNumber(strings.TrimLeft(text, spaceCharacters))
	rest = strings.TrimLeft(rest, spaceCharacters)
	return number, isValid && (rest == "" || rest[0] == 0)
}

// CutNumber is C's strtod, without leading spaces. It converts the longest numeral at the start of text.
func CutNumber(text string) (number float64, rest string, isFound bool) {
	sign, rest := cutSign(text)
	rest, isFound = cutFoldedPrefix(rest, "inf")
	if isFound {
		rest, _ = cutFoldedPrefix(rest, "inity")
		return math.Inf(sign), rest, true
	}
	rest, isFound = cutFoldedPrefix(rest, "nan")
	if isFound {
		number, rest = cutNaNPayload(rest)
	} else {
		number, rest, isFound = cutMagnitude(rest)
	}
	return math.Copysign(number, float64(sign)), rest, isFound
}

func cutSign(text string) (sign int, rest string) {
	if rest, isNegative := strings.CutPrefix(text, "-"); isNegative {
		return -1, rest
	}
	return 1, strings.TrimPrefix(text, "+")
}

// cutFoldedPrefix is [strings.CutPrefix] without regard to case.
func cutFoldedPrefix(text, prefix string) (rest string, isFound bool) {
	if len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix) {
		return text[len(prefix):], true
	}
	return text, false
}

// cutCharacters returns the longest prefix of text that consists of characters.
func cutCharacters(text, characters string) (prefix, rest string) {
	rest = strings.TrimLeft(text, characters)
	return text[:len(text)-len(rest)], rest
}

// cutNaNPayload reads the optional word in parentheses after "nan".
func cutNaNPayload(text string) (number float64, rest string) {
	rest, isOpened := strings.CutPrefix(text, "(")
	word, rest := cutCharacters(rest, wordCharacters)
	rest, isClosed := strings.CutPrefix(rest, ")")
	if !isOpened || !isClosed {
		return math.Float64frombits(quietNaNBits), text
	}
	var payload uint64
	if digits, isHexadecimal := cutFoldedPrefix(word, "0x"); isHexadecimal {
		payload, _ = strconv.ParseUint(digits, 16, 64) // Each error comes with the value that strtod uses.
	} else if strings.HasPrefix(word, "0") {
		payload, _ = strconv.ParseUint(word, 8, 64)
	} else {
		payload, _ = strconv.ParseUint(word, 10, 64)
	}
	return math.Float64frombits(quietNaNBits | payload), rest
}

// numeralSyntax describes decimal or hexadecimal numerals.
type numeralSyntax struct {
	prefix, digits, exponentLetter string
	// exponentStep is the change of the exponent that shifts the mantissa by one digit.
	exponentStep int64
}

var numeralSyntaxes = []numeralSyntax{{"0x", hexadecimalDigits, "p", 4}, {"", decimalDigits, "e", 1}}

// cutMagnitude reads a mantissa without a sign, and its optional exponent.
func cutMagnitude(text string) (number float64, rest string, isFound bool) {
	for _, syntax := range numeralSyntaxes {
		rest, hasPrefix := cutFoldedPrefix(text, syntax.prefix)
		if !hasPrefix {
			continue
		}
		integer, rest := cutCharacters(rest, syntax.digits)
		fraction, rest := cutCharacters(strings.TrimPrefix(rest, "."), syntax.digits)
		if integer == "" && fraction == "" {
			continue
		}
		exponent, rest := cutExponent(rest, syntax.exponentLetter)
		numeral := text[:len(text)-len(rest)]
		// strconv requires a binary exponent, and miscounts the digits before the point of a long numeral.
		if syntax.prefix != "" || len(numeral) > maxShortNumeralSize {
			mantissa := strings.TrimLeft(integer+fraction, "0")
			exponent += int64(len(mantissa)-len(fraction)) * syntax.exponentStep
			numeral = syntax.prefix + "0." + mantissa + syntax.exponentLetter + strconv.FormatInt(exponent, 10)
		}
		number, _ = strconv.ParseFloat(numeral, 64) // An overflow gives an infinity.
		return number, rest, true
	}
	return 0, text, false
}

// cutExponent returns 0 and text unless text starts with letter, an optional sign and digits.
func cutExponent(text, letter string) (exponent int64, rest string) {
	rest, hasLetter := cutFoldedPrefix(text, letter)
	sign, rest := cutSign(rest)
	digits, rest := cutCharacters(rest, decimalDigits)
	if !hasLetter || digits == "" {
		return 0, text
	}
	digits = strings.TrimLeft(digits, "0")
	exponent, _ = strconv.ParseInt("0"+digits[:min(len(digits), maxExponentDigitCount)], 10, 64)
	return int64(sign) * exponent, rest
}
