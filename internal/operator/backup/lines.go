package backup

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxLineSize holds the largest key and value with every byte escaped.
const maxLineSize = 7 << 20

// importLine is one line of an import file.
type importLine struct {
	Key       *string   `json:"key"`
	KeyHex    *string   `json:"key_hex"`
	Value     *string   `json:"value"`
	ValueHex  *string   `json:"value_hex"`
	ExpiresAt time.Time `json:"expires_at"`
}

// readLines calls visit for each record after line number skippedLines. An error names the line.
func readLines(input io.Reader, path string, skippedLines int64, visit func(lineNumber int64, record wire.Record) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxLineSize)
	var lineNumber int64
	for scanner.Scan() {
		lineNumber++
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if lineNumber <= skippedLines || len(line) == 0 {
			continue
		}
		record, err := parseLine(line)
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

func parseLine(text []byte) (record wire.Record, err error) {
	if !utf8.Valid(text) {
		return record, errors.New("the line is not UTF-8 (binary data goes in key_hex and value_hex)")
	}
	if hasUnpairedSurrogate(text) {
		return record, errors.New(`the line has an unpaired surrogate escape, \ud800 to \udfff (binary data goes in key_hex and value_hex)`)
	}
	var line importLine
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&line); err != nil {
		return record, err
	}
	if decoder.InputOffset() != int64(len(text)) {
		return record, errors.New("text follows the object")
	}
	if record.Key, err = selectBytes("key", line.Key, line.KeyHex); err != nil {
		return record, err
	}
	if record.Value, err = selectBytes("value", line.Value, line.ValueHex); err != nil {
		return record, err
	}
	if !line.ExpiresAt.IsZero() {
		record.ExpiresAt = max(line.ExpiresAt.UnixMilli(), 1)
	}
	return record, (&wire.Operation{Opcode: wire.OpPut, Key: record.Key, Value: record.Value}).Validate()
}

// jsonEscape matches one escape or surrogate pair. Its group matches an unpaired surrogate.
var jsonEscape = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)`)

// hasUnpairedSurrogate reports whether text has an escape that encoding/json would silently replace
// with U+FFFD, so that distinct keys would overwrite each other.
func hasUnpairedSurrogate(text []byte) bool {
	if !bytes.Contains(text, []byte(`\ud`)) && !bytes.Contains(text, []byte(`\uD`)) {
		return false
	}
	return slices.ContainsFunc(jsonEscape.FindAllSubmatch(text, -1), func(match [][]byte) bool { return match[1] != nil })
}

func selectBytes(field string, text, hexadecimal *string) ([]byte, error) {
	switch {
	case (text == nil) == (hexadecimal == nil):
		return nil, fmt.Errorf("exactly one of %s and %s_hex is required", field, field)
	case text != nil:
		return []byte(*text), nil
	}
	return hex.DecodeString(*hexadecimal)
}
