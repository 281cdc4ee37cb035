// Package resp parses commands and encodes replies of the Redis protocol, versions 2 and 3.
//
// Parsing takes time linear in the input, however it is divided into reads, and memory proportional
// to the bytes received, whatever lengths they announce.
package resp

import (
	"bytes"
	"fmt"
	"strconv"
)

// Limits of one command.
const (
	maxCommandSize   = 4 << 20
	maxArgumentCount = 64 << 10
	maxInlineSize    = 64 << 10
	maxLengthLine    = len("$-9223372036854775808\r\n")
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
}

// Parse parses the command at the start of input, and returns its size. Size 0 means that the
// command is incomplete: the next input must start with the same bytes. An empty command has no
// arguments. The arguments alias input, which Parse may modify, and the next call reuses their slice.
func (p *Parser) Parse(input []byte) (arguments [][]byte, size int, err error) {
	switch {
	case len(input) == 0:
		return nil, 0, nil
	case input[0] != '*':
		return p.parseInline(input)
	case p.argumentCount == 0:
		count, lineSize, isValid := parseLength(input)
		if !isValid || count > maxArgumentCount {
			return nil, 0, ProtocolError("invalid multibulk length")
		}
		if lineSize == 0 || count <= 0 {
			return nil, lineSize, nil
		}
		p.argumentCount, p.offset, p.bounds = int(count), lineSize, p.bounds[:0]
	}
	for len(p.bounds) < p.argumentCount {
		if isComplete, err := p.parseBulk(input); !isComplete {
			return nil, 0, err
		}
	}
	p.arguments = p.arguments[:0]
	for _, bounds := range p.bounds {
		p.arguments = append(p.arguments, input[bounds[0]:bounds[1]:bounds[1]])
	}
	size, p.offset, p.argumentCount = p.offset, 0, 0
	return p.arguments, size, nil
}

func (p *Parser) parseBulk(input []byte) (isComplete bool, err error) {
	rest := input[p.offset:]
	if len(rest) == 0 {
		return false, nil
	}
	if rest[0] != '$' {
		return false, ProtocolError(fmt.Sprintf("expected '$', got '%c'", rest[0]))
	}
	length, lineSize, isValid := parseLength(rest)
	start := p.offset + lineSize
	switch {
	case !isValid || length < 0:
		return false, ProtocolError("invalid bulk length")
	case length > int64(maxCommandSize-start-2):
		return false, ProtocolError(fmt.Sprintf("invalid bulk length: a command has at most %d bytes", maxCommandSize))
	case lineSize == 0 || len(input) < start+int(length)+2:
		return false, nil
	}
	end := start + int(length)
	if input[end] != '\r' || input[end+1] != '\n' {
		return false, ProtocolError("invalid CRLF in request")
	}
	p.bounds, p.offset = append(p.bounds, [2]int32{int32(start), int32(end)}), end+2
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
		if p.offset = len(input); len(input) == maxInlineSize {
			return nil, 0, ProtocolError("too big inline request")
		}
		return nil, 0, nil
	}
	size, p.offset, p.arguments = p.offset+index+1, 0, p.arguments[:0]
	for line := input[:size]; ; {
		if line = bytes.TrimLeft(line, whitespace); len(line) == 0 {
			return p.arguments, size, nil
		}
		var argument []byte
		if argument, line, err = parseWord(line); err != nil {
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
