// Package attachment keeps the large files that belong to the entries of one replica's log, and copies them between
// nodes apart from that log.
//
// The log keeps one invariant: a replica has the synced files of every entry that it stores. So a majority has the
// files of a committed entry, every leader can supply those of the entries that it sends, and no application waits for
// a file. Package search checks that.
//
// A proposer's steps, in order:
//
//  1. Any node calls [Service.Publish] with the contents.
//  2. The leader calls [Service.Distribute], so that no append waits for a download.
//  3. The leader proposes an entry with the descriptors, and the first node calls [Service.Withdraw].
//
// The log calls [Service.Retain] before it stores an entry, [Service.FetchMissing] if that fails on a follower, and
// [Service.Release] after a truncation.
package attachment

import (
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// descriptorSize is that of an encoded [Descriptor].
const descriptorSize = 20

// Descriptor names the contents of a file.
type Descriptor struct {
	// ID is random, so that no client can choose values with the name of another file.
	ID uint64
	// Checksum is the XXH64 of the contents.
	Checksum uint64
	Size     uint32
}

func (d Descriptor) String() string { return fmt.Sprintf("%016x%016x", d.ID, d.Checksum) }

// Encode returns the encoding of descriptors, which is part of the log format.
func Encode(descriptors ...Descriptor) (encoded []byte) {
	for _, d := range descriptors {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, d.ID), d.Checksum)
		encoded = binary.LittleEndian.AppendUint32(encoded, d.Size)
	}
	return encoded
}

// Decode reverses [Encode].
func Decode(encoded []byte) (descriptors []Descriptor, err error) {
	if len(encoded)%descriptorSize != 0 {
		return nil, fmt.Errorf("descriptors of attachments have %d bytes: %w", len(encoded), wire.ErrMalformed)
	}
	for ; len(encoded) > 0; encoded = encoded[descriptorSize:] {
		descriptors = append(descriptors, Descriptor{
			ID:       binary.LittleEndian.Uint64(encoded),
			Checksum: binary.LittleEndian.Uint64(encoded[8:]),
			Size:     binary.LittleEndian.Uint32(encoded[16:]),
		})
	}
	return descriptors, nil
}

// SumSizes returns the size of the files of descriptors.
func SumSizes(descriptors []Descriptor) (size int64) {
	for _, d := range descriptors {
		size += int64(d.Size)
	}
	return size
}
