// Package resp parses commands and encodes replies of the Redis protocol, versions 2 and 3.
//
// Parsing takes time linear in the input, however it is divided into reads, and memory proportional
// to the bytes received, whatever lengths they announce. A command that exceeds a limit is discarded
// as it arrives, so the connection stays usable: a client that loses it would resend its pipeline.
package resp

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
)

// Limits of one command.
const (
	maxCommandSize   = 4 << 20
	maxArgumentCount = 64 << 10
	maxInlineSize    = 64 << 10
	maxLengthLine    = len("$-9223372036854775808\r\n")
	// maxNameSize exceeds the size of every command name.
	maxNameSize = 32
	// maxBulkSize is the limit of Redis, beyond which it too closes the connection.
	maxBulkSize = 512 << 20
)

// MaxSourceSize is at least the size of every valid script.
const MaxSourceSize = 64 << 10

var (
	errCommandSize   = fmt.Errorf("the command is too large, the limit is %d bytes", maxCommandSize)
	errArgumentCount = fmt.Errorf("the command has too many arguments, the limit is %d", maxArgumentCount)
)

// ProtocolError reports input after which the start of the next command is unknown.
type ProtocolError string

func (e ProtocolError) Error() string { return "Protocol error: " + string(e) }

// Parser parses a stream of commands. The zero value is ready for use.
type Parser struct {
	// offset is the number of bytes of the incomplete command that need no second look.
	offset int
	// argumentCount is 0 until the header of an array has been parsed.
	argumentCount int
	bounds        [][2]int32
	arguments     [][]byte
	// requiredSize is the end of the last argument whose length is known.
	requiredSize int

	// discardCause is set while a command is discarded. Then argumentCount is the number of arguments
	// that have not begun, and discardSize the rest of the current one.
	discardCause error
	discardSize  int
	// discardedName is the name of the last discarded command.
	discardedName string
	// discardedSource is its script until TakeDiscardedSource. isSourceLost is set instead if that was incomplete.
	discardedSource []byte
	isSourceLost    bool
}

// GetRequiredSize returns a lower bound of the incomplete command's size.
func (p *Parser) GetRequiredSize() int { return p.requiredSize }

// GetRetainedBytes returns the memory that the parser keeps between commands.
func (p *Parser) GetRetainedBytes() int {
	return 8*cap(p.bounds) + 24*cap(p.arguments) + cap(p.discardedSource)
}

// IsBetweenCommands reports whether the parser has seen no part of the next command.
func (p *Parser) IsBetweenCommands() bool { return p.offset == 0 && p.discardCause == nil }

// IsDiscarding reports whether a command is being discarded.
func (p *Parser) IsDiscarding() bool { return p.discardCause != nil }

// GetDiscardedName returns the name of the last discarded command, which is empty if it was too long to be valid.
func (p *Parser) GetDiscardedName() []byte { return []byte(p.discardedName) }

// TakeDiscardedSource returns, once, the script of the command that is or was last discarded. It is nil without one.
// isLost is set if the command may have had a valid one, which had not arrived.
func (p *Parser) TakeDiscardedSource() (source []byte, isLost bool) {
	source = p.discardedSource
	isLost = p.isSourceLost
	p.discardedSource = nil
	p.isSourceLost = false
	return source, isLost
}

// HasScriptSource reports whether the source of a script follows the command name.
func HasScriptSource(name []byte) bool {
	return bytes.EqualFold(name, []byte("eval")) || bytes.EqualFold(name, []byte("eval_ro"))
}

// DetachArguments keeps the next call of Parse from reusing the slice that the last one returned.
func (p *Parser) DetachArguments() { p.arguments = nil }

// Discard makes Parse consume the incomplete command at the start of input without keeping it, and then return
// cause. It returns false, and has no effect, unless the command is an array whose name is known or invalid.
// The same holds for the source of its script, if that may have at most maxAwaitedSize bytes.
func (p *Parser) Discard(input []byte, cause error, maxAwaitedSize int) bool {
	isNamePending := len(p.bounds) == 0 && p.mayEndWithin(maxNameSize)
	if p.argumentCount == 0 || p.discardCause != nil || isNamePending {
		return false
	}
	name := ""
	if len(p.bounds) > 0 && p.bounds[0][1]-p.bounds[0][0] <= maxNameSize {
		name = string(input[p.bounds[0][0]:p.bounds[0][1]])
	}
	var source []byte
	isSourcePending := false
	if HasScriptSource([]byte(name)) {
		isSourcePending = len(p.bounds) == 1
		if isSourcePending && p.mayEndWithin(maxAwaitedSize) {
			return false
		}
		if !isSourcePending && p.bounds[1][1]-p.bounds[1][0] <= MaxSourceSize {
			source = bytes.Clone(input[p.bounds[1][0]:p.bounds[1][1]])
		}
	}
	*p = Parser{
		discardCause:    cause,
		discardSize:     p.offset,
		argumentCount:   p.argumentCount - len(p.bounds),
		discardedName:   name,
		discardedSource: source,
		isSourceLost:    isSourcePending && p.mayEndWithin(MaxSourceSize),
	}
	return true
}

// mayEndWithin reports whether the next argument may have at most size bytes.
func (p *Parser) mayEndWithin(size int) bool { return p.requiredSize <= p.offset+maxLengthLine+size }

func (p *Parser) discardInput(input []byte) (arguments [][]byte, size int, err error) {
	for {
		skippedSize := min(p.discardSize, len(input)-size)
		size += skippedSize
		p.discardSize -= skippedSize
		if p.discardSize > 0 {
			return nil, size, nil
		}
		if p.argumentCount == 0 {
			err = p.discardCause
			p.discardCause = nil
			return nil, size, err
		}
		length, lineSize, err := parseBulkHeader(input[size:])
		if err != nil {
			return nil, 0, err
		}
		if lineSize == 0 {
			return nil, size, nil
		}
		p.discardSize = lineSize + length + 2
		p.argumentCount--
	}
}

// Parse parses the command at the start of input, and returns its size. Size 0 means that the
// command is incomplete: the next input must start with the same bytes. An empty command has no
// arguments. The arguments alias input, which Parse may modify, and the next call reuses their slice.
//
// A discarded command looks like several empty ones, of which the last has the cause as its error.
// An error with size 0 is a [ProtocolError].
func (p *Parser) Parse(input []byte) (arguments [][]byte, size int, err error) {
	switch {
	case len(input) == 0:
		return nil, 0, nil
	case p.discardCause != nil:
		return p.discardInput(input)
	case input[0] != '*':
		return p.parseInline(input)
	case p.argumentCount == 0:
		count, lineSize, isValid := parseLength(input)
		if !isValid || count > math.MaxInt32 {
			return nil, 0, ProtocolError("invalid multibulk length")
		}
		if lineSize == 0 || count <= 0 {
			return nil, lineSize, nil
		}
		p.argumentCount = int(count)
		p.offset = lineSize
		p.bounds = p.bounds[:0]
	}
	for len(p.bounds) < p.argumentCount {
		isComplete, err := p.parseBulk(input)
		hasTooMany := p.argumentCount > maxArgumentCount
		if p.discardCause != nil || (hasTooMany && p.Discard(input, errArgumentCount, MaxSourceSize)) {
			return p.discardInput(input)
		}
		if !isComplete {
			return nil, 0, err
		}
	}
	p.requiredSize = 0
	p.arguments = p.arguments[:0]
	for _, bounds := range p.bounds {
		p.arguments = append(p.arguments, input[bounds[0]:bounds[1]:bounds[1]])
	}
	size = p.offset
	p.offset = 0
	p.argumentCount = 0
	return p.arguments, size, nil
}

// CountCommands returns the number of commands that begin in input, up to maxCount. It stops at a protocol error.
func CountCommands(input []byte, maxCount int) (count int) {
	for ; len(input) > 0 && count < maxCount; count++ {
		if input[0] != '*' {
			_, input, _ = bytes.Cut(input, []byte{'\n'})
			continue
		}
		argumentCount, lineSize, isValid := parseLength(input)
		if !isValid || lineSize == 0 {
			return count + 1
		}
		for input = input[lineSize:]; argumentCount > 0; argumentCount-- {
			length, lineSize, err := parseBulkHeader(input)
			if err != nil || lineSize == 0 {
				return count + 1
			}
			input = input[min(lineSize+length+2, len(input)):]
		}
	}
	return count
}

// parseBulkHeader parses the line before an argument. lineSize is 0 if the line is incomplete.
func parseBulkHeader(input []byte) (length, lineSize int, err error) {
	if len(input) == 0 {
		return 0, 0, nil
	}
	if input[0] != '$' {
		return 0, 0, ProtocolError(fmt.Sprintf("expected '$', got '%c'", input[0]))
	}
	number, lineSize, isValid := parseLength(input)
	if !isValid || number < 0 || number > maxBulkSize {
		return 0, 0, ProtocolError("invalid bulk length")
	}
	return int(number), lineSize, nil
}

func (p *Parser) parseBulk(input []byte) (isComplete bool, err error) {
	length, lineSize, err := parseBulkHeader(input[p.offset:])
	if lineSize == 0 {
		return false, err
	}
	start := p.offset + lineSize
	end := start + length
	p.requiredSize = end + 2
	if p.requiredSize > maxCommandSize {
		p.Discard(input, errCommandSize, MaxSourceSize)
		return false, nil
	}
	if len(input) < p.requiredSize {
		return false, nil
	}
	if input[end] != '\r' || input[end+1] != '\n' {
		return false, ProtocolError("invalid CRLF in request")
	}
	p.bounds = append(p.bounds, [2]int32{int32(start), int32(end)})
	p.offset = end + 2
	return true, nil
}

// parseLength parses a type byte, an integer and CRLF. lineSize is 0 if the line is incomplete.
func parseLength(input []byte) (length int64, lineSize int, isValid bool) {
	for end := 1; end < min(len(input), maxLengthLine); end++ {
		if input[end] == '\n' {
			if input[end-1] != '\r' {
				return 0, 0, false
			}
			length, isValid = ParseInteger(input[1 : end-1])
			return length, end + 1, isValid
		}
	}
	return 0, 0, len(input) < maxLengthLine
}

// ParseInteger accepts only the canonical decimal form of an int64, as Redis does.
func ParseInteger(text []byte) (value int64, isValid bool) {
	digits := bytes.TrimPrefix(text, []byte{'-'})
	if len(digits) == 0 || len(digits) > 19 || digits[0] == '+' || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	number, err := strconv.Atoi(string(text))
	return int64(number), err == nil
}

func (p *Parser) parseInline(input []byte) (arguments [][]byte, size int, err error) {
	input = input[:min(len(input), maxInlineSize)]
	index := bytes.IndexByte(input[p.offset:], '\n')
	if index < 0 {
		p.offset = len(input)
		if len(input) == maxInlineSize {
			return nil, 0, ProtocolError("too big inline request")
		}
		return nil, 0, nil
	}
	size = p.offset + index + 1
	p.offset = 0
	p.arguments = p.arguments[:0]
	for line := input[:size]; ; {
		line = bytes.TrimLeft(line, whitespace)
		if len(line) == 0 {
			return p.arguments, size, nil
		}
		var argument []byte
		argument, line, err = parseWord(line)
		if err != nil {
			return nil, 0, err
		}
		p.arguments = append(p.arguments, argument)
	}
}

const whitespace = " \t\r\n"

func isWhitespace(character byte) bool { return bytes.IndexByte([]byte(whitespace), character) >= 0 }

// parseWord removes the quotes and escapes of the first word of line, in place. line ends with LF.
func parseWord(line []byte) (word, rest []byte, err error) {
	word = line[:0]
	var quote byte
	for index := 0; index < len(line); index++ {
		character := line[index]
		switch {
		case quote == 0 && isWhitespace(character):
			return word, line[index:], nil
		case quote == 0 && (character == '"' || character == '\''):
			quote = character
			continue
		case quote != 0 && character == quote:
			if isWhitespace(line[index+1]) {
				return word, line[index+1:], nil
			}
			return nil, nil, errUnbalancedQuotes
		case character == '\\' && quote == '"':
			var size int
			character, size = parseEscape(line[index+1:])
			index += size
		case character == '\\' && quote == '\'' && line[index+1] == '\'':
			character = '\''
			index++
		}
		word = append(word, character)
	}
	return nil, nil, errUnbalancedQuotes
}

const errUnbalancedQuotes = ProtocolError("unbalanced quotes in request")

// parseEscape decodes the text after a backslash, which is not empty.
func parseEscape(text []byte) (character byte, size int) {
	if text[0] == 'x' && len(text) >= 3 {
		if value, err := strconv.ParseUint(string(text[1:3]), 16, 8); err == nil {
			return byte(value), 3
		}
	}
	if index := bytes.IndexByte([]byte("nrtba"), text[0]); index >= 0 {
		return "\n\r\t\b\a"[index], 1
	}
	return text[0], 1
}

// ParsePair returns the arguments of input if that is exactly one array of two bulk strings. It needs no [Parser].
func ParsePair(input []byte) (arguments [2][]byte, isPair bool) {
	input, isPair = bytes.CutPrefix(input, []byte("*2\r\n"))
	for index := 0; isPair && index < len(arguments); index++ {
		if len(input) == 0 || input[0] != '$' {
			return arguments, false
		}
		size, lineSize, isValid := parseLength(input)
		if !isValid || lineSize == 0 || size < 0 || size > int64(len(input)-lineSize) {
			return arguments, false
		}
		arguments[index] = input[lineSize:][:size]
		input, isPair = bytes.CutPrefix(input[lineSize+int(size):], []byte("\r\n"))
	}
	return arguments, isPair && len(input) == 0
}
