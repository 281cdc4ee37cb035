package backuppart

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Nodes load a part with Visit and commands with Read, so both must find the same records, or both an error.
func FuzzVisitMatchesRead(f *testing.F) {
	record := (&wire.Record{Key: []byte("key"), Value: []byte("value"), ExpiresAt: 1}).Append(nil)
	f.Add(record, uint16(1), uint8(0))
	f.Add(record, uint16(40_000), uint8(0)) // Records cross the end of the scanner's buffer.
	f.Add(record, uint16(2), uint8(1))
	f.Add(record[:len(record)-1], uint16(1), uint8(0))
	f.Fuzz(func(t *testing.T, records []byte, repeatCount uint16, cutSize uint8) {
		var compressed bytes.Buffer
		encoder := s2.NewWriter(&compressed, s2.WriterBlockSize(blockSize))
		_, err := encoder.Write(bytes.Repeat(records[:min(len(records), 64)], int(repeatCount)))
		require.NoError(t, err)
		require.NoError(t, encoder.Close())
		contents := compressed.Bytes()[:max(0, compressed.Len()-int(cutSize))]
		hash := sha256.Sum256(contents)
		store, err := objectstore.Open(t.TempDir(), objectstore.S3Config{})
		require.NoError(t, err)
		require.NoError(t, store.Create(t.Context(), GetName(hash[:]), contents))

		var expected, visited []byte
		decompressed, readErr := Read(t.Context(), store, hash[:])
		for record, err := range wire.DecodeRecords(decompressed) {
			if err != nil {
				readErr = err
				break
			}
			expected = record.Append(expected)
		}
		visitErr := Visit(t.Context(), store, hash[:], func(record *wire.Record) error {
			visited = record.Append(visited)
			return nil
		})
		require.Equal(t, readErr == nil, visitErr == nil, "Read: %v; Visit: %v", readErr, visitErr)
		require.True(t, readErr != nil || bytes.Equal(expected, visited))
	})
}
