package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// sortText returns the sorted runs of contents, of about runBytes each.
func sortText(directory, contents string, runBytes int) (*inputSorter, error) {
	sorter := &inputSorter{path: "data.jsonl", directory: directory, runBytes: runBytes, reportProgress: func(Totals) {}}
	return sorter, sorter.sortInput(context.Background(), strings.NewReader(contents))
}

// listRecords returns the records of the batches of sorter, without their lines.
func listRecords(sorter *inputSorter, span keyspace.Span, selection batchSelection) (records []wire.Record, err error) {
	err = sorter.visitBatches(span, selection, func(batch recordBatch) error {
		for len(batch.records) > 0 {
			prefix := batch.takePrefix(putBatchKeyCount, selection.maxBytes/2+1)
			for record, err := range wire.DecodeRecords(prefix.records) {
				if err != nil || !prefix.span.Contains(record.Key) {
					return fmt.Errorf("key %q of the batch %s: %w", record.Key, prefix.span, cmp.Or(err, wire.ErrMalformed))
				}
				record.Revision = 0
				records = append(records, record)
			}
		}
		return nil
	})
	return records, err
}

func parseFile(contents string) ([]wire.Record, error) {
	sorter, err := sortText("", contents, math.MaxInt)
	if err != nil {
		return nil, err
	}
	return listRecords(sorter, keyspace.Span{}, batchSelection{maxBytes: 1})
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
		"if it is in seconds":                     `{"key": "a", "value": "", "expires_at_ms": 1900000000}`,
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
		"UTF-16":                                  "\xff\xfe{\x00",
		"compressed":                              "\x1f\x8b\x08",
		"the line exceeds":                        strings.Repeat("x", maxLineSize+1),
	} {
		_, err := parseFile("\n" + line)
		require.ErrorContains(t, err, "data.jsonl:2: ")
		require.ErrorContains(t, err, message)
		require.Less(t, len(err.Error()), 300)
	}
}

func TestExpiryMayHaveASpaceAfterItsDate(t *testing.T) {
	records, err := parseFile(`{"key": "a", "value": "", "expires_at": "1970-01-01 01:00:02+01:00"}`)
	require.NoError(t, err)
	require.EqualValues(t, 2000, records[0].ExpiresAt)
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
