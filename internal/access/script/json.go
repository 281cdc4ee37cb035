package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"

	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

// jsonLibrary is cjson. Its strings are bytes, which rules out Go's JSON packages: they replace invalid UTF-8.
var jsonLibrary = library{definitions: map[string]function{"encode": encodeJSON, "decode": decodeJSON}}

// maxNestingDepth bounds the tables within tables of a JSON text and of a reply.
const maxNestingDepth = 1000

// An escape sequence is a backslash and an element of escapeLetters. It stands for that of escapedBytes.
const (
	escapeLetters = `"\/bfnrt`
	escapedBytes  = "\"\\/\b\f\n\r\t"
)

type jsonEncoder struct{ textBuilder }

func encodeJSON(s *sandbox, state *lua.LState) int {
	if state.GetTop() != 1 {
		state.ArgError(1, "expected 1 argument")
	}
	encoder := jsonEncoder{textBuilder{s: s, state: state}}
	encoder.addValue(state.Get(1), 1)
	return pushResults(state, encoder.getValue())
}

func (e *jsonEncoder) addValue(value lua.LValue, depth int) {
	switch value := value.(type) {
	case lua.LString:
		e.addString(string(value))
	case lua.LNumber:
		if math.IsInf(float64(value), 0) || math.IsNaN(float64(value)) {
			e.state.RaiseError("Cannot serialise number: must not be NaN or Inf")
		}
		e.addText(lua.FormatValue(value))
	case lua.LBool:
		e.addText(lua.FormatValue(value))
	case lua.LNilType, *lua.LUserData:
		e.addText("null")
	case *lua.LTable:
		if depth > maxNestingDepth {
			e.state.RaiseError("Cannot serialise, excessive nesting (%d)", depth)
		}
		e.addTable(value, depth)
	default:
		e.raiseError(value, "type not supported")
	}
}

func (e *jsonEncoder) raiseError(value lua.LValue, reason string) {
	e.state.RaiseError("Cannot serialise %s: %s", value.Type(), reason)
}

func (e *jsonEncoder) addString(text string) {
	e.addText(`"`)
	start := 0
	for index := range len(text) {
		character := text[index]
		escapeIndex := strings.IndexByte(escapedBytes, character)
		if escapeIndex < 0 && character >= ' ' && character != 0x7f {
			continue
		}
		e.addText(text[start:index])
		start = index + 1
		if escapeIndex >= 0 {
			e.addText(`\` + escapeLetters[escapeIndex:][:1])
		} else {
			e.addText(fmt.Sprintf(`\u%04x`, character))
		}
	}
	e.addText(text[start:])
	e.addText(`"`)
}

// getArrayLength returns the highest key of table if all its keys are positive integers, and otherwise 0.
func (e *jsonEncoder) getArrayLength(table *lua.LTable) int {
	if length, isDense := table.GetDenseLength(); isDense {
		return length
	}
	var length, count float64
	for key, _ := table.Next(lua.LNil); key != lua.LNil; key, _ = table.Next(key) {
		number, isNumber := key.(lua.LNumber)
		if !isNumber || number < 1 || float64(number) != math.Trunc(float64(number)) {
			return 0
		}
		length = max(length, float64(number))
		count++
	}
	if length > 2*count && length > 10 {
		e.raiseError(table, "excessively sparse array")
	}
	return int(length)
}

func (e *jsonEncoder) addTable(table *lua.LTable, depth int) {
	separator := ""
	if length := e.getArrayLength(table); length > 0 {
		e.addText("[")
		for index := range length {
			e.addText(separator)
			separator = ","
			e.addValue(table.RawGetInt(index+1), depth+1)
		}
		e.addText("]")
		return
	}
	e.addText("{")
	for key, value := table.Next(lua.LNil); key != lua.LNil; key, value = table.Next(key) {
		if !lua.LVCanConvToString(key) {
			e.raiseError(key, "table key must be a number or string")
		}
		e.addText(separator)
		separator = ","
		e.addString(lua.FormatValue(key))
		e.addText(":")
		e.addValue(value, depth+1)
	}
	e.addText("}")
}

type jsonDecoder struct {
	s     *sandbox
	state *lua.LState
	// rest is the end of text that is not decoded yet.
	text, rest string
}

func decodeJSON(s *sandbox, state *lua.LState) int {
	text := checkString(state, 1)
	decoder := jsonDecoder{s: s, state: state, text: text, rest: text}
	value := decoder.readValue(1)
	decoder.skipSpaces()
	if decoder.rest != "" {
		decoder.raiseError("the end")
	}
	return pushResults(state, value)
}

func (d *jsonDecoder) raiseError(expected string) {
	found := "invalid token"
	if d.rest == "" {
		found = "T_END"
	}
	d.state.RaiseError("Expected %s but found %s at character %d", expected, found, len(d.text)-len(d.rest)+1)
}

func (d *jsonDecoder) skipSpaces() { d.rest = strings.TrimLeft(d.rest, " \t\r\n") }

// skipToken reports whether token was next.
func (d *jsonDecoder) skipToken(token string) (isFound bool) {
	d.skipSpaces()
	d.rest, isFound = strings.CutPrefix(d.rest, token)
	return isFound
}

func (d *jsonDecoder) readValue(depth int) lua.LValue {
	switch {
	case d.skipToken(`"`):
		return d.readString()
	case d.skipToken("{"):
		return d.readObject(depth)
	case d.skipToken("["):
		return d.readArray(depth)
	case d.skipToken("true"):
		return lua.LTrue
	case d.skipToken("false"):
		return lua.LFalse
	case d.skipToken("null"):
		return d.s.jsonNull
	}
	number, rest, isFound := lua.CutNumber(d.rest)
	if !isFound || d.rest[0] == '.' {
		d.raiseError("value")
	}
	d.rest = rest
	return lua.LNumber(number)
}

func (d *jsonDecoder) checkDepth(depth int) {
	if depth > maxNestingDepth {
		d.state.RaiseError("Found too many nested data structures (%d) at character %d", depth, len(d.text)-len(d.rest))
	}
}

func (d *jsonDecoder) readArray(depth int) lua.LValue {
	d.checkDepth(depth)
	array := d.state.NewTable()
	for index := 1; !d.skipToken("]"); index++ {
		if index > 1 && !d.skipToken(",") {
			d.raiseError("comma or array end")
		}
		array.RawSet(lua.LNumber(index), d.readValue(depth+1))
	}
	return array
}

func (d *jsonDecoder) readObject(depth int) lua.LValue {
	d.checkDepth(depth)
	object := d.state.NewTable()
	for isFirst := true; !d.skipToken("}"); isFirst = false {
		if !isFirst && !d.skipToken(",") {
			d.raiseError("comma or object end")
		}
		if !d.skipToken(`"`) {
			d.raiseError("object key string")
		}
		key := d.readString()
		if !d.skipToken(":") {
			d.raiseError("colon")
		}
		object.RawSet(key, d.readValue(depth+1))
	}
	return object
}

// readString reads from after the opening quote.
func (d *jsonDecoder) readString() lua.LValue {
	decoded := textBuilder{s: d.s, state: d.state}
	for {
		size := strings.IndexAny(d.rest, `"\`)
		if size < 0 || d.rest[size:] == `\` {
			d.rest = ""
			d.raiseError("the end of a string")
		}
		decoded.addText(d.rest[:size])
		d.rest = d.rest[size:]
		if d.skipToken(`"`) {
			return decoded.getValue()
		}
		if index := strings.IndexByte(escapeLetters, d.rest[1]); index >= 0 {
			decoded.addText(escapedBytes[index:][:1])
			d.rest = d.rest[2:]
			continue
		}
		codePoint := d.readCodeUnit()
		if utf16.IsSurrogate(codePoint) {
			codePoint = utf16.DecodeRune(codePoint, d.readCodeUnit())
			if codePoint == unicode.ReplacementChar {
				d.raiseError("a surrogate pair")
			}
		}
		decoded.addText(string(codePoint))
	}
}

func (d *jsonDecoder) readCodeUnit() rune {
	digits, isEscape := strings.CutPrefix(d.rest, `\u`)
	unit, err := strconv.ParseUint(digits[:min(len(digits), 4)], 16, 16)
	if !isEscape || len(digits) < 4 || err != nil {
		d.raiseError("an escape sequence")
	}
	d.rest = digits[4:]
	return rune(unit)
}
