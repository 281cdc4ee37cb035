package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func parseFile(contents string) (records []wire.Record, err error) {
	err = readLines(strings.NewReader(contents), "data.jsonl", 0, func(_ int64, record wire.Record) error {
		record.Key = append([]byte{}, record.Key...)
		record.Value = append([]byte{}, record.Value...)
		records = append(records, record)
		return nil
	})
	return records, err
}

func TestReadLinesAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	records, err := parseFile("\ufeff{\"key\": \"é\", \"value\": \"\"}\r\n\r\n" +
		`{"key_hex": "ff", "value_hex": "00", "expires_at": "1970-01-01T00:00:01Z"}`)
	require.NoError(t, err)
	require.Equal(t, []wire.Record{
		{Key: []byte("é"), Value: []byte{}}, {Key: []byte{0xff}, Value: []byte{0}, ExpiresAt: 1000},
	}, records)
}

func TestReadLinesNamesTheBadLine(t *testing.T) {
	for message, line := range map[string]string{
		"exactly one of value":       `{"key": "a"}`,
		"exactly one of key":         `{"key": "a", "key": "a", "value": ""}`,
		"value and value_hex differ": `{"key": "a", "value": "edited", "value_hex": "61"}`,
		"value may have the escapes": `{"key": "a", "value": "b\\\\c", "revision": 1}`,
		"key may have the escapes":   `{"key": "\\xff", "value": "", "revision": 1}`,
		"expires_at and expires_at_ms differ": `{"key": "a", "value": "", "expires_at_ms": 1,` +
			`"expires_at": "2030-06-01T18:00:00Z"}`,
		"expires_at_ms must be":                   `{"key": "a", "value": "", "expires_at_ms": "soon"}`,
		"unknown field":                           `{"key": "a", "value": "", "ttl": 1}`,
		"text follows the object":                 `{"key": "a", "value": ""}}`,
		"invalid UTF-8":                           "{\"key\": \"\xff\", \"value\": \"\"}",
		"key has 4097 bytes":                      `{"value": "", "key": "` + strings.Repeat("k", wire.MaxKeySize+1) + `"}`,
		"value must be a string in quotes, not 1": `{"key": "a", "value": 1}`,
		"expires_at must be a time":               `{"key": "a", "value": "", "expires_at": "tomorrow"}`,
		"key_hex must be pairs":                   `{"key_hex": "f", "value": ""}`,
		`unknown field "nnnn`:                     `{"` + strings.Repeat("n", 5<<20) + `": 1}`,
		`field "nnnn`:                             `{"` + strings.Repeat("n", 5<<20) + `": [[{"a": ]`,
		"unexpected EOF":                          `{"key": "a", `,
		"not an object":                           `["a", "1"]`,
		"the line exceeds":                        strings.Repeat("x", maxLineSize+1),
	} {
		_, err := parseFile("\n" + line)
		require.ErrorContains(t, err, "data.jsonl:2: ")
		require.ErrorContains(t, err, message)
		require.Less(t, len(err.Error()), 300)
	}
}

func TestExactExpiryTakesPrecedence(t *testing.T) {
	records, err := parseFile(
		`{"key": "a", "value": "", "expires_at_ms": 300000000000000, "expires_at": "9999-12-31T23:59:59.999Z"}`)
	require.NoError(t, err)
	require.EqualValues(t, 300000000000000, records[0].ExpiresAt)
}

func TestReadLinesRefusesUnpairedSurrogates(t *testing.T) {
	for _, key := range []string{`\udcff`, `\uD800a`, `\ud83d\ude00\ud83d`, `\\\ud800`} {
		_, err := parseFile(`{"value": "", "key": "` + key + `"}`)
		require.ErrorContains(t, err, "invalid surrogate", key)
	}
	records, err := parseFile(`{"value": "", "key": "\ud83d\uDE00 \\ud800 \ud7ff"}`)
	require.NoError(t, err)
	require.Equal(t, "\U0001f600 \\ud800 \ud7ff", string(records[0].Key))
}

func FuzzParseLine(f *testing.F) {
	f.Add([]byte(`{"key": "a", "value_hex": "00", "expires_at": "2030-01-01T00:00:00Z"}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if record, err := new(lineParser).parseLine(line); err == nil {
			require.LessOrEqual(t, len(record.Key), wire.MaxKeySize)
			require.GreaterOrEqual(t, record.ExpiresAt, int64(0))
		}
	})
}

func TestRepeatedExpiryIsRefused(t *testing.T) {
	const expiry = `"expires_at": "2030-01-01T00:00:00Z"`
	_, err := new(lineParser).parseLine([]byte(`{"key": "a", "value": "1", ` + expiry + ", " + expiry + "}"))
	require.ErrorContains(t, err, "expires_at is repeated")
}
