package backup

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// byteOrderMark is what some editors save at the start of a file.
const byteOrderMark = "\ufeff"

// maxLineSize holds the largest key and value with every byte escaped, and again in hexadecimal.
const maxLineSize = 8 << 20

// maxTextExpiryMs is the last time of RFC 3339, which a scan writes as expires_at for any later expiry.
const maxTextExpiryMs = 253_402_300_799_999

// An expires_at_ms between these is a time in Unix seconds, from 2001 on. Importing it would delete its key.
const (
	minUnixSeconds = 1_000_000_000
	maxUnixSeconds = 100_000_000_000
)

// lineParser keeps its memory between lines. Unlike encoding/json, its decoder refuses invalid UTF-8 and
// unpaired surrogates, whose replacement would make distinct keys overwrite each other.
type lineParser struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
	name    []byte
	text    []byte
	key     bytesField
	value   bytesField
	// expiryCount and exactExpiryCount count the fields expires_at and expires_at_ms.
	expiryCount      int
	exactExpiryCount int
	exactExpiryMs    int64
	// hasRevision shows that the line comes from a scan, whose text is escaped.
	hasRevision bool
}

// bytesField is a field that a line gives as text, in hexadecimal, or in both forms as "scan --json" does.
type bytesField struct {
	text      []byte
	textCount int
	// decoded holds the bytes of the hexadecimal form.
	decoded  []byte
	hexCount int
}

// getContents returns the bytes of the field called name.
func (f *bytesField) getContents(name string, mayBeEscaped bool) ([]byte, error) {
	switch {
	case f.textCount+f.hexCount == 0, f.textCount > 1, f.hexCount > 1:
		return nil, fmt.Errorf("exactly one of %s and %[1]s_hex is required", name)
	case f.hexCount == 0 && mayBeEscaped && bytes.ContainsRune(f.text, '\\'):
		return nil, fmt.Errorf(
			"%s may have the escapes of a scan; keep %[1]s_hex, or remove revision if the text is literal", name)
	case f.hexCount == 0:
		return f.text, nil
	case f.textCount == 1 && string(f.text) != keyspace.FormatKey(f.decoded):
		return nil, fmt.Errorf("%s and %[1]s_hex differ; remove one of them", name)
	}
	return f.decoded, nil
}

// parseLine returns a record that is valid until the next call.
func (p *lineParser) parseLine(line []byte) (record wire.Record, err error) {
	p.input = *bytes.NewBuffer(line)
	p.decoder.Reset(&p.input, jsontext.AllowDuplicateNames(true)) // The counts below are cheaper.
	p.key = bytesField{text: p.key.text, decoded: p.key.decoded}
	p.value = bytesField{text: p.value.text, decoded: p.value.decoded}
	p.exactExpiryCount = 0
	p.expiryCount = 0
	p.hasRevision = false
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
	case p.expiryCount > 1, p.exactExpiryCount > 1:
		return record, errors.New("expires_at is repeated")
	case p.exactExpiryCount == 1 && p.expiryCount == 1 && record.ExpiresAt != min(p.exactExpiryMs, maxTextExpiryMs):
		return record, errors.New("expires_at and expires_at_ms differ; remove one of them")
	case p.exactExpiryCount == 1:
		record.ExpiresAt = p.exactExpiryMs
	}
	record.Key, err = p.key.getContents("key", p.hasRevision)
	if err != nil {
		return record, err
	}
	record.Value, err = p.value.getContents("value", p.hasRevision)
	if err != nil {
		return record, err
	}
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
	case "expires_at_ms":
		return p.readExactExpiry(raw)
	case "revision": // A scan's records have it. The target issues its own.
		p.hasRevision = true
		return nil
	default:
		return fmt.Errorf("unknown field %.40q; the fields are key, key_hex, value, value_hex, expires_at and expires_at_ms",
			p.name)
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
	if !bytes.HasSuffix(p.name, []byte("_hex")) {
		field.textCount++
		field.text = append(field.text[:0], p.text...)
		return nil
	}
	field.hexCount++
	field.decoded, err = hex.AppendDecode(field.decoded[:0], p.text)
	if err != nil {
		return fmt.Errorf("%s must be pairs of hexadecimal digits, not %.40q", p.name, p.text)
	}
	return nil
}

func (p *lineParser) readExactExpiry(raw jsontext.Value) (err error) {
	if raw.Kind() == 'n' {
		return nil
	}
	p.exactExpiryCount++
	p.exactExpiryMs, err = strconv.ParseInt(string(raw), 10, 64)
	if err != nil || p.exactExpiryMs <= 0 {
		return fmt.Errorf("expires_at_ms must be a positive integer, not %.40s", raw)
	}
	if p.exactExpiryMs >= minUnixSeconds && p.exactExpiryMs < maxUnixSeconds {
		return fmt.Errorf("expires_at_ms %d is before 1974, so the key would be absent; if it is in seconds, multiply it "+
			"by 1000", p.exactExpiryMs)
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
	if expiry.UnmarshalText(bytes.Replace(text, []byte(" "), []byte("T"), 1)) != nil { // RFC 3339 permits a space.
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
