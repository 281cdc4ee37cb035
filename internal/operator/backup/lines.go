package backup

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxLineSize holds the largest key and value with every byte escaped.
const maxLineSize = 7 << 20

// readLines calls visit for each record after line number skippedLines. The record is valid only during
// the call. An error names the line.
func readLines(
	input io.Reader, path string, skippedLines int64, visit func(lineNumber int64, record wire.Record) error,
) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 1<<20), maxLineSize)
	var parser lineParser
	var lineNumber int64
	for scanner.Scan() {
		lineNumber++
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if lineNumber <= skippedLines || len(line) == 0 {
			continue
		}
		if scanner.Err() != nil { // The line ends at the failed read.
			break
		}
		record, err := parser.parseLine(line)
		if err != nil {
			return fmt.Errorf(`%s:%d: %w; each line must be a JSON object such as {"key": "a", "value": "1"}`,
				path, lineNumber, err)
		}
		if err := visit(lineNumber, record); err != nil {
			return err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%s:%d: the line exceeds %d bytes", path, lineNumber+1, maxLineSize)
	}
	return scanner.Err()
}

// lineParser keeps its memory between lines. Unlike encoding/json, its decoder refuses invalid UTF-8 and
// unpaired surrogates, whose replacement would make distinct keys overwrite each other.
type lineParser struct {
	input       bytes.Buffer
	decoder     jsontext.Decoder
	name, text  []byte
	key, value  bytesField
	expiryCount int
}

// bytesField is a field that a line gives as text or in hexadecimal.
type bytesField struct {
	contents []byte
	count    int
}

// parseLine returns a record that is valid until the next call.
func (p *lineParser) parseLine(line []byte) (record wire.Record, err error) {
	p.input = *bytes.NewBuffer(line)
	p.decoder.Reset(&p.input, jsontext.AllowDuplicateNames(true)) // The counts below are cheaper.
	p.key.count = 0
	p.value.count = 0
	p.expiryCount = 0
	if token, err := p.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return record, errors.New("the line is not an object")
	}
	for p.decoder.PeekKind() != '}' {
		if err := p.readField(&record); err != nil {
			return record, err
		}
	}
	_, err = p.decoder.ReadToken()
	switch {
	case err != nil:
		return record, describeSyntaxError(err)
	case p.decoder.InputOffset() != int64(len(line)):
		return record, errors.New("text follows the object")
	case p.expiryCount > 1:
		return record, errors.New("expires_at is repeated")
	case p.key.count != 1:
		return record, errors.New("exactly one of key and key_hex is required")
	case p.value.count != 1:
		return record, errors.New("exactly one of value and value_hex is required")
	}
	record.Key = p.key.contents
	record.Value = p.value.contents
	return record, (&wire.Operation{Opcode: wire.OpPut, Key: record.Key, Value: record.Value}).Validate()
}

// readField reads one name and its value. A null value counts as absent.
func (p *lineParser) readField(record *wire.Record) error {
	raw, err := p.decoder.ReadValue()
	if err != nil {
		return describeSyntaxError(err)
	}
	p.name = unquote(p.name[:0], raw)
	raw, err = p.decoder.ReadValue()
	if err != nil {
		return fmt.Errorf("field %.40q: %w", p.name, describeSyntaxError(err))
	}
	var field *bytesField
	switch string(p.name) {
	case "key", "key_hex":
		field = &p.key
	case "value", "value_hex":
		field = &p.value
	case "expires_at":
	default:
		return fmt.Errorf("unknown field %.40q; the fields are key, key_hex, value, value_hex and expires_at", p.name)
	}
	if raw.Kind() == 'n' {
		return nil
	}
	if raw.Kind() != '"' {
		return fmt.Errorf("%s must be a string in quotes, not %.40s", p.name, raw)
	}
	p.text = unquote(p.text[:0], raw)
	if field == nil {
		p.expiryCount++
		record.ExpiresAt, err = parseExpiry(p.text)
		return err
	}
	field.count++
	if !bytes.HasSuffix(p.name, []byte("_hex")) {
		field.contents = append(field.contents[:0], p.text...)
		return nil
	}
	field.contents, err = hex.AppendDecode(field.contents[:0], p.text)
	if err != nil {
		return fmt.Errorf("%s must be pairs of hexadecimal digits, not %.40q", p.name, p.text)
	}
	return nil
}

// unquote appends the text of a string that the decoder has validated.
func unquote(buffer []byte, quoted jsontext.Value) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return append(buffer, quoted[1:len(quoted)-1]...)
	}
	buffer, _ = jsontext.AppendUnquote(buffer, quoted)
	return buffer
}

func parseExpiry(text []byte) (expiresAt int64, err error) {
	var expiry time.Time
	if expiry.UnmarshalText(text) != nil {
		return 0, fmt.Errorf("expires_at must be a time such as 2030-06-01T18:00:00Z, not %.40q", text)
	}
	if expiry.IsZero() { // Go programs write this for "no expiry".
		return 0, nil
	}
	return max(expiry.UnixMilli(), 1), nil
}

// describeSyntaxError omits the path of the error, which holds names of any length.
func describeSyntaxError(err error) error {
	syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](err)
	if !isSyntax {
		return err
	}
	return fmt.Errorf("at byte %d: %w (binary data goes in key_hex and value_hex)", syntax.ByteOffset+1, syntax.Err)
}
