package pb

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
)

const (
	// minCompressedDocumentSize is the size of the status of about 30 groups.
	minCompressedDocumentSize = 32 << 10
	maxDocumentSize           = 256 << 20
)

// Compress returns d with CompressedJson instead of Json, or d itself if it is small.
func (d *AdminDocument) Compress() *AdminDocument {
	if len(d.Json) < minCompressedDocumentSize {
		return d
	}
	var compressed bytes.Buffer
	// The level is valid, and a write to a buffer never fails.
	writer, _ := flate.NewWriter(&compressed, flate.BestSpeed)
	_, _ = writer.Write(d.Json)
	_ = writer.Close()
	return &AdminDocument{CompressedJson: compressed.Bytes()}
}

// Decompress returns the JSON of d, whether it is compressed or not.
func (d *AdminDocument) Decompress() ([]byte, error) {
	if len(d.CompressedJson) == 0 {
		return d.Json, nil
	}
	decompressed, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(d.CompressedJson)), maxDocumentSize))
	if err != nil {
		return nil, fmt.Errorf("decompress the catalog's document: %w", err)
	}
	return decompressed, nil
}
