package bulk

import (
	"fmt"
	"hash/crc32"
	"io"
	"sync"
)

// MaxChunkSize is the largest [Chunk.Data]. A chunk takes about 0.2 ms of a core at each end.
const MaxChunkSize = 256 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Chunk is a part of a stream.
type Chunk struct {
	Data []byte
	// Checksum is the CRC-32C of the stream up to the end of Data.
	Checksum uint32
	IsLast   bool
}

var chunkBuffers = sync.Pool{New: func() any { return new([MaxChunkSize]byte) }}

// CloneData copies the data of a chunk out of its frame. An allocation for each would take a quarter of the receiver's
// CPU time. The caller may pass the result to [ReleaseData], once.
func CloneData(data []byte) []byte {
	return append(chunkBuffers.Get().(*[MaxChunkSize]byte)[:0], data...)
}

// ReleaseData ends the use of a chunk's data.
func ReleaseData(data []byte) {
	if cap(data) == MaxChunkSize {
		chunkBuffers.Put((*[MaxChunkSize]byte)(data[:MaxChunkSize]))
	}
}

// Receiver writes the chunks of one stream to Output.
type Receiver struct {
	Output   io.Writer
	checksum uint32
}

// WriteChunk verifies the next chunk and writes it. No call may follow an error.
func (r *Receiver) WriteChunk(chunk Chunk) error {
	r.checksum = crc32.Update(r.checksum, castagnoli, chunk.Data)
	if r.checksum != chunk.Checksum {
		return fmt.Errorf("chunk has checksum %08x, expected %08x", r.checksum, chunk.Checksum)
	}
	_, err := r.Output.Write(chunk.Data)
	return err
}
