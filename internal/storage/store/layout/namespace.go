package layout

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The first byte of a storage key selects its namespace.
const (
	DataPrefix        = 'd'
	IdempotencyPrefix = 'i'
	MetadataPrefix    = 'm'
	FeedPrefix        = 's'
	// ExpiryIndexPrefix begins the keys of an index that only format version 1 wrote.
	ExpiryIndexPrefix = 'x'
)

// Contents says what the keys and values of a [Namespace] are.
type Contents uint8

// The contents of namespaces.
const (
	// Unused has no keys that this build knows.
	Unused Contents = iota
	// KeyRecords has the record of each user key, under the prefix and that key.
	KeyRecords
	// AttachedRecords has any number of records for each user key, which move with it. Their keys are the prefix, the
	// escaped user key, 0x00, a terminator other than [EscapedZero], and a suffix. They are in the order of the user keys.
	AttachedRecords
	// Metadata has only [MetadataKey].
	Metadata
	// Garbage is removed without being read.
	Garbage
	// Blobs has large values that differ between replicas. Only snapshots copy them.
	Blobs
)

// Namespace describes the storage keys with one first byte. Exports, imports, deletions of spans, size estimates, the
// scrub, reclamation and backups know namespaces only through this type.
type Namespace struct {
	Prefix   byte
	Contents Contents
	// Section is the part of a backup that has the records.
	Section pb.Section
	// BlockSize is that of the tables, or 0 for the default.
	BlockSize int
	// HasWideFilters makes the filters of the tables half as large again, for a sixteenth of the false positives.
	HasWideFilters bool
}

// namespaces has a row for every byte. Those with records must precede MetadataPrefix: see [RecordKeys].
var namespaces = [256]Namespace{
	DataPrefix: {Prefix: DataPrefix, Contents: KeyRecords, Section: pb.Section_SECTION_DATA},
	// Idempotency records are small, many and hardly ever read, so larger blocks halve their part of the index.
	IdempotencyPrefix: {
		Prefix: IdempotencyPrefix, Contents: AttachedRecords, Section: pb.Section_SECTION_IDEMPOTENCY, BlockSize: 8 << 10,
		HasWideFilters: true, // A new idempotency key is looked up in the tables of every bucket.
	},
	MetadataPrefix:    {Prefix: MetadataPrefix, Contents: Metadata},
	FeedPrefix:        {Prefix: FeedPrefix, Contents: Blobs},
	ExpiryIndexPrefix: {Prefix: ExpiryIndexPrefix, Contents: Garbage},
}

// Limits of a stored pair, other than the metadata.
const (
	MaxKeySize   = 1 + 2*wire.MaxKeySize + 2 + wire.MaxIdempotencyKeySize
	MaxValueSize = wire.MaxValueSize + 64 // An idempotency record holds a result with a value.
)

// EscapedZero follows each 0x00 of an escaped user key.
const EscapedZero = 0xff

var (
	// Data is the one namespace of [KeyRecords].
	Data = &namespaces[DataPrefix]
	// RecordNamespaces is all that hold records, in key order. Data is the first.
	RecordNamespaces = listRecordNamespaces()

	// MetadataKey holds the state machine's metadata at the last checkpoint.
	MetadataKey = []byte{MetadataPrefix}
	// AllKeys contains every namespace.
	AllKeys = keyspace.Span{Start: []byte{0x00}, End: []byte{0xff}}
	// RecordKeys contains the RecordNamespaces, whose live records are equal on all replicas.
	RecordKeys = keyspace.Span{Start: AllKeys.Start, End: MetadataKey}
	// ReplicatedKeys contains RecordKeys and MetadataKey.
	ReplicatedKeys = keyspace.Span{Start: AllKeys.Start, End: BlobKeys.Start}
	// BlobKeys is the one namespace of [Blobs].
	BlobKeys = keyspace.PrefixSpan([]byte{FeedPrefix})
)

// BlobSeriesSize is the length of the prefix that the keys of one series of [Blobs] share.
const BlobSeriesSize = 1 + 8

// SplitBlobKey divides a key or bound within [BlobKeys]. Positions ascend with time, also across series.
func SplitBlobKey(key []byte) (series, position []byte) {
	size := min(len(key), BlobSeriesSize)
	return key[:size:size], key[size:]
}

func listRecordNamespaces() (listed []*Namespace) {
	for index := range namespaces {
		if namespaces[index].HoldsRecords() {
			listed = append(listed, &namespaces[index])
		}
	}
	return listed
}

// FindNamespace returns the namespace of storageKey, which is not empty.
func FindNamespace(storageKey []byte) *Namespace { return &namespaces[storageKey[0]] }

// FindSection returns the namespace that a backup stores as section, or nil.
func FindSection(section pb.Section) *Namespace {
	for _, namespace := range RecordNamespaces {
		if namespace.Section == section {
			return namespace
		}
	}
	return nil
}

// HoldsRecords reports whether the keys belong to user keys, and the values are records.
func (n *Namespace) HoldsRecords() bool {
	return n.Contents == KeyRecords || n.Contents == AttachedRecords
}

// AppendUserKey appends what all storage keys of userKey's records begin with.
func (n *Namespace) AppendUserKey(buffer, userKey []byte) []byte {
	buffer = append(buffer, n.Prefix)
	if n.Contents == KeyRecords {
		return append(buffer, userKey...)
	}
	for _, character := range userKey {
		buffer = append(buffer, character)
		if character == 0 {
			buffer = append(buffer, EscapedZero)
		}
	}
	return buffer
}

// MapSpan returns the storage keys of the records of span, a span of user keys, in new memory.
func (n *Namespace) MapSpan(span keyspace.Span) keyspace.Span {
	mapped := keyspace.Span{Start: n.AppendUserKey(nil, span.Start), End: n.AppendUserKey(nil, span.End)}
	if len(span.End) == 0 {
		mapped.End[0]++
	}
	return mapped
}

// GetUserKey returns the user key of the storage key of a record. It may alias storageKey.
func GetUserKey(storageKey []byte) []byte {
	if storageKey[0] == DataPrefix {
		return storageKey[1:]
	}
	escaped := storageKey[1:FindUserKeyEnd(storageKey)]
	if bytes.IndexByte(escaped, 0) < 0 {
		return escaped
	}
	return bytes.ReplaceAll(escaped, []byte{0, EscapedZero}, []byte{0})
}

// FindUserKeyEnd returns the offset at which the escaped user key ends in a key of [AttachedRecords].
func FindUserKeyEnd(storageKey []byte) int {
	for offset := 1; ; offset += 2 {
		distance := bytes.IndexByte(storageKey[offset:], 0)
		if distance < 0 {
			return len(storageKey)
		}
		offset += distance
		if offset+1 == len(storageKey) || storageKey[offset+1] != EscapedZero {
			return offset
		}
	}
}
