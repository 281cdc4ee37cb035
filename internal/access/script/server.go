package script

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

// CompatibleVersion is the Redis version that clients and scripts see. They select features by it.
const CompatibleVersion = "7.2.4"

const (
	// maxErrorSize bounds the text of an error that a script raises.
	maxErrorSize = 4 << 10
	// maxRetainedSize bounds the buffer that a sandbox keeps for the arguments of commands.
	maxRetainedSize = 16 << 10
)

// serverLibrary is the table that is called both redis and server.
var serverLibrary = library{definitions: map[string]function{
	"call": callCommand, "pcall": callCommandProtected, "sha1hex": hashArgument, "setresp": selectProtocol,
	"error_reply": newErrorReply, "status_reply": newStatusReply,
	"replicate_commands": func(_ *sandbox, state *lua.LState) int { return pushResults(state, lua.LTrue) },
	// A script may run several times, and any client could fill the gateway's log.
	"log": func(*sandbox, *lua.LState) int { return 0 },
}}

var serverConstants = map[string]lua.LValue{
	"LOG_DEBUG": lua.LNumber(0), "LOG_VERBOSE": lua.LNumber(1), "LOG_NOTICE": lua.LNumber(2),
	"LOG_WARNING": lua.LNumber(3), "REDIS_VERSION": lua.LString(CompatibleVersion),
	"REDIS_VERSION_NUM": lua.LNumber(0x070204),
}

// newTaggedReply returns a table with one field, such as {ok = "OK"}.
func newTaggedReply(s *sandbox, state *lua.LState, tag, text string) lua.LValue {
	s.Charge(len(text))
	table := state.CreateTable(0, 1)
	table.RawSetString(tag, lua.LString(text))
	return table
}

func callCommand(s *sandbox, state *lua.LState) int {
	reply := runCommand(s, state)
	if _, isError := getStringField(reply, "err"); isError {
		state.RaiseValue(reply)
	}
	return pushResults(state, reply)
}

func callCommandProtected(s *sandbox, state *lua.LState) int {
	return pushResults(state, runCommand(s, state))
}

// runCommand passes the arguments to the host, and returns its reply as a Lua value.
func runCommand(s *sandbox, state *lua.LState) lua.LValue {
	if state.GetTop() == 0 {
		return newTaggedReply(s, state, "err", "ERR Please specify at least one argument for this call")
	}
	arguments := s.arguments[:0]
	buffer := s.argumentBytes[:0]
	for index := range state.GetTop() {
		start := len(buffer)
		switch argument := state.Get(index + 1).(type) {
		case lua.LString:
			if start+len(argument) > maxRetainedSize {
				s.Charge(len(argument))
			}
			buffer = append(buffer, argument...)
		case lua.LNumber:
			buffer = appendDouble(buffer, float64(argument))
		default:
			return newTaggedReply(s, state, "err", "ERR Command arguments must be strings or integers")
		}
		arguments = append(arguments, buffer[start:len(buffer):len(buffer)])
	}
	reply, counter, err := runOnHost(s, state, arguments)
	if cap(buffer) <= maxRetainedSize {
		s.arguments = arguments
		s.argumentBytes = buffer
	}
	if err != nil {
		stopRun(err)
	}
	value, _ := parseReply(s, state, reply)
	if counter != nil {
		return trackValue(value, counter)
	}
	return value
}

// appendDouble appends number with Valkey's digits. It uses an exponent where Valkey does.
func appendDouble(buffer []byte, number float64) []byte {
	switch {
	case math.IsNaN(number) || math.IsInf(number, 0):
		return append(buffer, lua.FormatNumber(number)...)
	case number == math.Trunc(number) && math.Abs(number) <= 1<<62:
		return strconv.AppendInt(buffer, int64(number), 10)
	case number < 0:
		return appendDouble(append(buffer, '-'), -number)
	}
	significand, lastDigitExponent := computeDigits(number)
	digits := strconv.FormatUint(significand, 10)
	exponent := lastDigitExponent + len(digits) - 1
	switch isPlain := lastDigitExponent > -7 && lastDigitExponent < 8 || max(exponent, -exponent) < 4; {
	case !isPlain:
		return fmt.Appendf(buffer, "%se%+d", strings.TrimSuffix(digits[:1]+"."+digits[1:], "."), exponent)
	case lastDigitExponent >= 0:
		return append(buffer, digits+strings.Repeat("0", lastDigitExponent)...)
	case exponent < 0:
		return append(buffer, "0."+strings.Repeat("0", -exponent-1)+digits...)
	}
	return append(buffer, digits[:exponent+1]+"."+digits[exponent+1:]...)
}

// parseReply converts the first reply of encoded, which the host wrote.
func parseReply(s *sandbox, state *lua.LState, encoded []byte) (value lua.LValue, rest []byte) {
	line, rest, _ := bytes.Cut(encoded[1:], []byte("\r\n"))
	switch encoded[0] {
	case '+':
		return newTaggedReply(s, state, "ok", string(line)), rest
	case '-':
		return newTaggedReply(s, state, "err", string(line)), rest
	}
	number, _ := resp.ParseInteger(line)
	switch {
	case encoded[0] == ':':
		return lua.LNumber(number), rest
	case number < 0 && s.isRESP3:
		return lua.LNil, rest
	case number < 0:
		return lua.LFalse, rest
	case encoded[0] == '$':
		return s.newString(rest[:number]), rest[number+2:]
	}
	array := state.CreateTable(int(number), 0)
	for index := range int(number) {
		value, rest = parseReply(s, state, rest)
		array.RawSetInt(index+1, value)
	}
	return array, rest
}

func hashArgument(s *sandbox, state *lua.LState) int {
	if state.GetTop() != 1 {
		state.RaiseValue(lua.LString("wrong number of arguments"))
	}
	var text string
	if lua.LVCanConvToString(state.Get(1)) {
		text = checkString(state, 1)
	}
	return pushResults(state, s.newString(ComputeDigest([]byte(text))))
}

func selectProtocol(s *sandbox, state *lua.LState) int {
	version := checkNumber(state, 1)
	if version != 2 && version != 3 {
		state.RaiseValue(lua.LString("RESP version must be 2 or 3."))
	}
	s.isRESP3 = version == 3
	return 0
}

const errorArguments = "ERR wrong number or type of arguments"

func newErrorReply(s *sandbox, state *lua.LState) int {
	argument, isString := state.Get(1).(lua.LString)
	message := strings.Trim(strings.TrimPrefix(string(argument), "-"), "\r\n")
	if !isString || state.GetTop() != 1 {
		message = errorArguments
	} else if !strings.Contains(message, " ") {
		message = "ERR " + message
	}
	return pushResults(state, newTaggedReply(s, state, "err", message))
}

func newStatusReply(s *sandbox, state *lua.LState) int {
	if text, isString := state.Get(1).(lua.LString); isString && state.GetTop() == 1 {
		return pushResults(state, newTaggedReply(s, state, "ok", string(text)))
	}
	return pushResults(state, newTaggedReply(s, state, "err", errorArguments))
}

// writeReply converts a value that the script returned.
func writeReply(s *sandbox, value lua.LValue, depth int) {
	s.CheckInterrupt()
	s.Charge(stringBytes)
	switch value := value.(type) {
	case lua.LString:
		writeString(s, string(value))
	case lua.LNumber:
		s.output.WriteInteger(truncateNumber(float64(value)))
	case lua.LBool:
		switch {
		case s.isRESP3:
			s.output.WriteBoolean(bool(value))
		case bool(value):
			s.output.WriteInteger(1)
		default:
			s.output.WriteNull()
		}
	case *lua.LTable:
		if depth >= maxNestingDepth {
			s.output.WriteError("ERR reached lua stack limit")
		} else if !writeTaggedReply(s, value, depth+1) {
			writeArray(s, value, depth+1)
		}
	default:
		s.output.WriteNull()
	}
}

func writeString(s *sandbox, text string) {
	s.Charge(2 * len(text)) // The output grows by copying.
	s.output.WriteStrings(text)
}

// writeArray writes the elements of table before its first nil.
func writeArray(s *sandbox, table *lua.LTable, depth int) {
	length := table.CountLeadingElements()
	s.output.WriteArrayHeader(length)
	for index := range length {
		writeReply(s, table.RawGetInt(index+1), depth)
	}
}

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// writeTaggedReply writes table if one of its fields selects a type of reply, and reports whether one does.
func writeTaggedReply(s *sandbox, table *lua.LTable, depth int) (isWritten bool) {
	if message, isError := getStringField(table, "err"); isError {
		s.Charge(2 * len(message))
		s.output.WriteError(message)
	} else if status, isStatus := getStringField(table, "ok"); isStatus {
		s.Charge(2 * len(status))
		s.output.WriteStatus(lineBreakReplacer.Replace(status))
	} else if number, isDouble := table.RawGetString("double").(lua.LNumber); isDouble {
		s.output.WriteDouble(appendDouble(nil, float64(number)))
	} else if digits, isBig := getStringField(table, "big_number"); isBig {
		s.Charge(2 * len(digits))
		s.output.WriteBigNumber([]byte(lineBreakReplacer.Replace(digits)))
	} else if text, isVerbatim := getStringField(table.RawGetString("verbatim_string"), "string"); isVerbatim {
		s.Charge(3 * len(text))
		s.output.WriteText(text)
	} else if pairs, isMap := table.RawGetString("map").(*lua.LTable); isMap {
		s.output.WriteMapHeader(countFields(pairs))
		for key, value := pairs.Next(lua.LNil); key != lua.LNil; key, value = pairs.Next(key) {
			writeReply(s, key, depth)
			writeReply(s, value, depth)
		}
	} else if members, isSet := table.RawGetString("set").(*lua.LTable); isSet {
		s.output.WriteSetHeader(countFields(members))
		for key, _ := members.Next(lua.LNil); key != lua.LNil; key, _ = members.Next(key) {
			writeReply(s, key, depth)
		}
	} else {
		return false
	}
	return true
}

func countFields(table *lua.LTable) (count int) {
	for key, _ := table.Next(lua.LNil); key != lua.LNil; key, _ = table.Next(key) {
		count++
	}
	return count
}
