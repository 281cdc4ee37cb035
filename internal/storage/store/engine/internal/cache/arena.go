package cache

import (
	"encoding/binary"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// reference is the address of an allocation: a chunk index and an offset in units of alignment.
type reference uint32

const (
	alignment  = 8
	offsetBits = 13
	chunkSize  = alignment << offsetBits
	// An allocation above maxSharedSize gets a chunk of its own, which bounds the unused bytes.
	maxSharedSize = chunkSize / 8
	// MaxLayerSize is the size that a layer must stay below for its references to fit.
	MaxLayerSize = maxSharedSize << (32 - offsetBits)
)

// chunkPool holds the chunks of evicted layers, so that steady state produces no garbage.
type chunkPool struct{ chunks [][]byte }

func (p *chunkPool) getChunk() []byte {
	last := len(p.chunks) - 1
	if last < 0 {
		return make([]byte, chunkSize)
	}
	chunk := p.chunks[last]
	p.chunks[last] = nil
	p.chunks = p.chunks[:last]
	return chunk
}

// addChunks takes those of chunks that have the size of a shared one.
func (p *chunkPool) addChunks(chunks [][]byte) {
	for _, chunk := range chunks {
		if len(chunk) == chunkSize {
			p.chunks = append(p.chunks, chunk)
		}
	}
}

// arena is a bump allocator. Allocations never move and are freed together.
type arena struct {
	pool      *chunkPool
	chunks    [][]byte
	next      reference // The first free address of the shared chunk.
	freeBytes int       // In the shared chunk.
	size      int       // Of all chunks.
	// nodeBytes is the size of all nodes, without the values that have outgrown theirs.
	nodeCount, nodeBytes int
}

func alignUp(size int) int { return (size + alignment - 1) &^ (alignment - 1) }

// allocate returns size uninitialized bytes. size is positive and aligned.
func (a *arena) allocate(size int) reference {
	if size > maxSharedSize {
		return a.addChunk(make([]byte, size))
	}
	if size > a.freeBytes {
		a.next = a.addChunk(a.pool.getChunk())
		a.freeBytes = chunkSize
	}
	allocation := a.next
	a.next += reference(size / alignment)
	a.freeBytes -= size
	return allocation
}

func (a *arena) addChunk(chunk []byte) reference {
	a.chunks = append(a.chunks, chunk)
	a.size += len(chunk)
	return reference(len(a.chunks)-1) << offsetBits
}

// getBytes returns the bytes from address to the end of its chunk.
func (a *arena) getBytes(address reference) []byte {
	return a.chunks[address>>offsetBits][(address&(1<<offsetBits-1))*alignment:]
}

// A node is a header, the key, padding, and space for the first value. A larger value is allocated
// separately, so a node keeps its address. These are the header's offsets.
const (
	revisionOffset      = 0
	expiryOffset        = 8
	valueAddressOffset  = 16 // 0 while the value follows the key.
	valueSizeOffset     = 20
	valueCapacityOffset = 24
	keySizeOffset       = 28
	stateOffset         = 30
	typeOffset          = 31
	headerSize          = 32
)

// The bits of a node's state.
const (
	statePresent = 1 << iota
	stateDirty
)

type node []byte

func (n node) getUint32(offset int) int { return int(binary.LittleEndian.Uint32(n[offset:])) }

func (n node) setUint32(offset, value int) { binary.LittleEndian.PutUint32(n[offset:], uint32(value)) }

func (n node) getKeySize() int { return int(binary.LittleEndian.Uint16(n[keySizeOffset:])) }

func (n node) getKey() []byte { return n[headerSize : headerSize+n.getKeySize()] }

func (a *arena) getKey(address reference) []byte { return node(a.getBytes(address)).getKey() }

func (a *arena) allocateNode(key []byte, valueSize int) (reference, node) {
	size := alignUp(headerSize + len(key) + valueSize)
	address := a.allocate(size)
	a.nodeCount++
	a.nodeBytes += size
	n := node(a.getBytes(address))
	n.setUint32(valueAddressOffset, 0)
	n.setUint32(valueCapacityOffset, size-headerSize-len(key))
	binary.LittleEndian.PutUint16(n[keySizeOffset:], uint16(len(key)))
	copy(n[headerSize:], key)
	return address, n
}

// getValueSpace returns the bytes that begin with n's value.
func (a *arena) getValueSpace(n node) []byte {
	if address := n.getUint32(valueAddressOffset); address != 0 {
		return a.getBytes(reference(address))
	}
	return n[headerSize+n.getKeySize():]
}

// readNode overwrites record with n's contents. The value aliases the arena.
func (a *arena) readNode(n node, record *Record) {
	record.Present = n[stateOffset]&statePresent != 0
	record.Type = wire.RecordType(n[typeOffset])
	record.Revision = binary.LittleEndian.Uint64(n[revisionOffset:])
	record.ExpiresAt = int64(binary.LittleEndian.Uint64(n[expiryOffset:]))
	record.Value = a.getValueSpace(n)[:n.getUint32(valueSizeOffset)]
}

// writeNode overwrites n's contents with record. record.Value may alias n's value.
func (a *arena) writeNode(n node, record *Record, state byte) {
	if capacity := n.getUint32(valueCapacityOffset); len(record.Value) > capacity {
		capacity = alignUp(max(len(record.Value), capacity+capacity/2))
		n.setUint32(valueAddressOffset, int(a.allocate(capacity))) // Address 0 is the first node.
		n.setUint32(valueCapacityOffset, capacity)
	}
	if record.Present {
		state |= statePresent
	}
	n[stateOffset] = state
	n[typeOffset] = byte(record.Type)
	binary.LittleEndian.PutUint64(n[revisionOffset:], record.Revision)
	binary.LittleEndian.PutUint64(n[expiryOffset:], uint64(record.ExpiresAt))
	n.setUint32(valueSizeOffset, len(record.Value))
	copy(a.getValueSpace(n), record.Value)
}

// prefetchNodes loads each node's first bytes: as many as the average node has, up to maxPrefetchedSize.
// See [Cache.Prefetch] for the result.
//
//go:noinline
func (a *arena) prefetchNodes(addresses []reference) (sum uint64) {
	const cacheLineSize, maxPrefetchedSize = 64, 256
	size := min(a.nodeBytes/max(a.nodeCount, 1), maxPrefetchedSize)
	for _, address := range addresses {
		n := a.getBytes(address)
		last := min(size, len(n)) - 1
		for offset := 0; offset < last; offset += cacheLineSize {
			sum += uint64(n[offset])
		}
		sum += uint64(n[last])
	}
	return sum
}
