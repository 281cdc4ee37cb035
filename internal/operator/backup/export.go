package backup

import (
	"bufio"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Export writes the keys of span to output in key order, as the lines of an import. Like a scan, it is no snapshot.
func (c *Cluster) Export(ctx context.Context, span keyspace.Span, output io.Writer) (totals Totals, err error) {
	buffered := bufio.NewWriterSize(output, chunkSize)
	for entry, err := range c.Data.Scan(ctx, string(span.Start), string(span.End)) {
		if err != nil {
			return Totals{}, fmt.Errorf("scan after %s: %w", totals, err)
		}
		record := wire.Record{Key: []byte(entry.Key), Value: entry.Value}
		if !entry.ExpiresAt.IsZero() {
			record.ExpiresAt = entry.ExpiresAt.UnixMilli()
		}
		if err := c.waitForLimiter(ctx, len(record.Key)+len(record.Value)); err != nil {
			return Totals{}, err
		}
		if _, err := buffered.Write(appendLine(buffered.AvailableBuffer(), record)); err != nil {
			return Totals{}, err
		}
		totals.addRecord(&record)
		if totals.KeyCount%exportReportInterval == 0 {
			c.reportProgress("Exported %s", totals)
		}
	}
	return totals, buffered.Flush()
}

// exportReportInterval is the keys between two reads of the clock.
const exportReportInterval = 4096

// appendLine appends record in the form that [lineParser] reads.
func appendLine(line []byte, record wire.Record) []byte {
	line = appendField(append(line, '{'), "key", record.Key)
	line = appendField(append(line, ", "...), "value", record.Value)
	switch {
	case record.ExpiresAt > maxTextExpiryMs:
		line = strconv.AppendInt(append(line, `, "expires_at_ms": `...), record.ExpiresAt, 10)
	case record.ExpiresAt > 0:
		line = time.UnixMilli(record.ExpiresAt).UTC().AppendFormat(append(line, `, "expires_at": "`...), time.RFC3339Nano)
		line = append(line, '"')
	}
	return append(line, "}\n"...)
}

func appendField(line []byte, name string, contents []byte) []byte {
	line = append(append(line, '"'), name...)
	if !utf8.Valid(contents) {
		return append(hex.AppendEncode(append(line, `_hex": "`...), contents), '"')
	}
	line, _ = jsontext.AppendQuote(append(line, `": `...), contents) // Only invalid UTF-8 fails.
	return line
}
