package cli

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// maxCellLength is the length at which a table shortens a key. JSON output has the whole key.
const maxCellLength = 60

// printRow prints cells as one row of a table. An empty cell becomes a dash.
func printRow(output io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = cmp.Or(fmt.Sprint(cell), "-")
	}
	fmt.Fprintln(output, strings.Join(texts, "\t"))
}

// formatHexKey returns a key of a document as a table cell, or ifEmpty.
func (f *keyFlags) formatHexKey(keyHex, ifEmpty string) string {
	key, _ := hex.DecodeString(keyHex)
	text := []rune(f.formatBytes(key))
	if len(text) > maxCellLength {
		return string(text[:maxCellLength/2]) + "…" + string(text[len(text)-maxCellLength/2:])
	}
	return cmp.Or(string(text), ifEmpty)
}

// formatBounds returns the START and END cells of span.
func (f *keyFlags) formatBounds(span documents.Span) string {
	return f.formatHexKey(span.StartHex, "-inf") + "\t" + f.formatHexKey(span.EndHex, "+inf")
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Local().Format("2006-01-02 15:04:05.000")
}

func formatPercent(ratio float64) string { return fmt.Sprintf("%.0f%%", 100*ratio) }
