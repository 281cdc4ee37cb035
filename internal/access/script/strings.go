package script

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

var stringLibrary = library{definitions: map[string]function{
	"byte": getBytes, "char": joinBytes, "format": formatArguments, "len": getLength, "rep": repeatString,
	"sub": getSubstring, "reverse": newByteMapping(slices.Reverse[[]byte]),
	"lower": newCaseMapping('A', 'a'), "upper": newCaseMapping('a', 'A'),
	"find": findPattern, "match": matchPattern, "gmatch": iteratePattern, "gsub": replacePattern,
	"gfind": iteratePattern,
}}

// textBuilder is a string whose growth is charged.
type textBuilder struct {
	s       *sandbox
	state   *lua.LState
	builder strings.Builder
}

func (b *textBuilder) addText(text string) {
	b.s.CheckInterrupt()
	if capacity := b.builder.Cap(); b.builder.Len()+len(text) > capacity {
		b.s.Charge(stringBytes + capacity + len(text))
		b.builder.Grow(len(text))
	}
	b.builder.WriteString(text)
}

func (b *textBuilder) getValue() lua.LValue { return lua.LString(b.builder.String()) }

// resolvePosition converts a position that may count from the end of text to one that counts from 1.
func resolvePosition(text string, position int) int {
	if position < 0 {
		return max(position+len(text)+1, 0)
	}
	return position
}

func sliceText(text string, first, last int) string {
	end := min(resolvePosition(text, last), len(text))
	return text[min(max(resolvePosition(text, first)-1, 0), end):end]
}

func getLength(_ *sandbox, state *lua.LState) int {
	return pushResults(state, lua.LNumber(len(checkString(state, 1))))
}

func getSubstring(_ *sandbox, state *lua.LState) int {
	part := sliceText(checkString(state, 1), checkInteger(state, 2), getOptionalInteger(state, 3, -1))
	return pushResults(state, lua.LString(part))
}

func getBytes(_ *sandbox, state *lua.LState) int {
	first := getOptionalInteger(state, 2, 1)
	part := sliceText(checkString(state, 1), first, getOptionalInteger(state, 3, first))
	for index := range len(part) {
		state.Push(lua.LNumber(part[index]))
	}
	return len(part)
}

func joinBytes(s *sandbox, state *lua.LState) int {
	joined := make([]byte, state.GetTop())
	for index := range joined {
		code := checkInteger(state, index+1)
		if code < 0 || code > math.MaxUint8 {
			state.ArgError(index+1, "invalid value")
		}
		joined[index] = byte(code)
	}
	return pushResults(state, s.newString(joined))
}

func repeatString(s *sandbox, state *lua.LState) int {
	text := checkString(state, 1)
	count := max(checkInteger(state, 2), 0)
	s.Charge(stringBytes + count*len(text))
	return pushResults(state, lua.LString(strings.Repeat(text, count)))
}

// newByteMapping returns a function that modifies a copy of its argument.
func newByteMapping(modify func(text []byte)) function {
	return func(s *sandbox, state *lua.LState) int {
		text := []byte(checkString(state, 1))
		modify(text)
		return pushResults(state, s.newString(text))
	}
}

// newCaseMapping returns a function that replaces the 26 letters that start at from by those that start at to.
func newCaseMapping(from, to byte) function {
	return newByteMapping(func(text []byte) {
		for index, character := range text {
			if character-from < 26 {
				text[index] = character - from + to
			}
		}
	})
}

// conversionPattern matches what follows "%" in a format: flags and width, precision, and conversion.
var conversionPattern = regexp.MustCompile(`(?s)^([-+ #0]{0,5}(?:[1-9]\d?)?)(\.\d{0,2})?(.?)`)

var quoteReplacer = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func formatArguments(s *sandbox, state *lua.LState) int {
	formatted := textBuilder{s: s, state: state}
	rest := checkString(state, 1)
	for index := 2; rest != ""; {
		literal, specification, hasConversion := strings.Cut(rest, "%")
		formatted.addText(literal)
		if !hasConversion {
			break
		}
		parts := conversionPattern.FindStringSubmatch(specification)
		rest = specification[len(parts[0]):]
		if parts[0] == "%" {
			formatted.addText("%")
			continue
		}
		formatted.addText(formatArgument(s, state, index, parts[1], parts[2], parts[3]))
		index++
	}
	return pushResults(state, formatted.getValue())
}

// formatNonFinite formats an infinity or a NaN, which has a sign and a width, but no zeros.
func formatNonFinite(number float64, flagsAndWidth, conversion string) string {
	text := lua.FormatNumber(number)
	if conversion == strings.ToUpper(conversion) {
		text = strings.ToUpper(text)
	}
	if text[0] != '-' {
		text = getPositiveSign(flagsAndWidth) + text
	}
	return padText(text, flagsAndWidth)
}

func getPositiveSign(flags string) string {
	switch {
	case strings.Contains(flags, "+"):
		return "+"
	case strings.Contains(flags, " "):
		return " "
	}
	return ""
}

func splitWidth(flagsAndWidth string) (flags string, width int) {
	digits := strings.TrimLeft(flagsAndWidth, "-+ #0")
	width, _ = strconv.Atoi(digits) // Without digits, the width is 0.
	return strings.TrimSuffix(flagsAndWidth, digits), width
}

// padText adds spaces up to a width in bytes. Package fmt would count code points.
func padText(text, flagsAndWidth string) string {
	flags, width := splitWidth(flagsAndWidth)
	padding := strings.Repeat(" ", max(width-len(text), 0))
	if strings.Contains(flags, "-") {
		return text + padding
	}
	return padding + text
}

// cutAtNUL returns text as a C string, through which Lua 5.1 passes each conversion.
func cutAtNUL(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}

// formatUnsigned follows C where package fmt differs: 0 has no prefix, and a prefix counts towards the width.
func formatUnsigned(number uint64, flagsAndWidth, precision, verb string) string {
	flags, width := splitWidth(flagsAndWidth)
	isAlternate := strings.Contains(flags, "#")
	prefix := ""
	if isAlternate && number != 0 && strings.EqualFold(verb, "x") {
		prefix = "0" + verb
	}
	if precision == "" && strings.Contains(flags, "0") && !strings.Contains(flags, "-") {
		precision = "." + strconv.Itoa(max(width-len(prefix), 1))
	}
	digits := fmt.Sprintf("%"+precision+verb, number)
	if isAlternate && verb == "o" && !strings.HasPrefix(digits, "0") {
		prefix = "0"
	}
	return padText(prefix+digits, flagsAndWidth)
}

// formatArgument gives the conversions of C's printf to package fmt.
func formatArgument(s *sandbox, state *lua.LState, index int, flags, precision, conversion string) string {
	switch conversion {
	case "d", "i":
		text := fmt.Sprintf("%"+flags+precision+"d", truncateNumber(checkNumber(state, index)))
		if strings.TrimSpace(text) == "" { // Package fmt omits the sign of a 0 that has no digits.
			return padText(getPositiveSign(flags), flags)
		}
		return text
	case "o", "u", "x", "X":
		verb := strings.Replace(conversion, "u", "d", 1)
		number := checkNumber(state, index)
		if number >= 1<<64 { // C's conversions of numbers that are out of range follow amd64.
			number = 0
		} else if number >= 1<<63 {
			number -= 1 << 64
		}
		return formatUnsigned(uint64(truncateNumber(number)), flags, precision, verb)
	case "c":
		code := truncateNumber(checkNumber(state, index))
		if code < math.MinInt32 || code > math.MaxInt32 {
			code = 0
		}
		return cutAtNUL(padText(string([]byte{byte(code)}), flags))
	case "e", "E", "f", "g", "G":
		number := checkNumber(state, index)
		if math.IsInf(number, 0) || math.IsNaN(number) {
			return formatNonFinite(number, flags, conversion)
		}
		if precision == "" {
			precision = ".6"
		}
		return fmt.Sprintf("%"+flags+precision+conversion, number)
	case "q":
		s.Charge(len(`\000`) * len(checkString(state, index)))
		return `"` + quoteReplacer.Replace(checkString(state, index)) + `"`
	case "s":
		text := checkString(state, index)
		if precision == "" && len(text) >= 100 {
			return text
		}
		if precision != "" {
			size, _ := strconv.Atoi(precision[1:]) // Without digits, the precision is 0.
			text = text[:min(size, len(text))]
		}
		return padText(cutAtNUL(text), flags)
	}
	state.RaiseError("invalid option '%%%s' to 'format'", conversion)
	return ""
}
