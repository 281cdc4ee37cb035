package watch

import (
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Cursor names a cut of one feed. The zero value stands for the present.
type Cursor struct {
	ClusterID, FeedID uint64
	Stamp             wire.Stamp
}

// The text of a cursor encodes cursorFormat, its fields and a checksum. Those of one feed sort like their stamps.
const (
	cursorFormat = 1
	cursorSize   = 1 + 3*8 + crc32.Size
)

var cursorEncoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// String returns the text that [ParseCursor] reads.
func (c Cursor) String() string {
	encoded := append(make([]byte, 0, cursorSize), cursorFormat)
	for _, field := range [...]uint64{c.ClusterID, c.FeedID, uint64(c.Stamp)} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return cursorEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseCursor reverses [Cursor.String]. An empty text gives the zero value.
func ParseCursor(text string) (cursor Cursor, err error) {
	if text == "" {
		return Cursor{}, nil
	}
	encoded, err := cursorEncoding.DecodeString(text[:min(len(text), 2*cursorSize)])
	if err == nil && len(encoded) == cursorSize {
		cursor.ClusterID = binary.BigEndian.Uint64(encoded[1:])
		cursor.FeedID = binary.BigEndian.Uint64(encoded[9:])
		cursor.Stamp = wire.Stamp(binary.BigEndian.Uint64(encoded[17:]))
	}
	if cursor.FeedID == 0 || cursor.Stamp == 0 || cursor.String() != text {
		return Cursor{}, fmt.Errorf("%w: %.100q is not a cursor of a feed", wire.ErrInvalidOperation, text)
	}
	return cursor, nil
}
