package wire

// RecordType says how the value of a record is to be read. Its values are part of the stored formats.
type RecordType uint8

// The record types.
const (
	// RecordString is a value that the store does not interpret.
	RecordString RecordType = iota
	// RecordCollection is reserved for a value that begins with its own subtype. No operation writes it yet. Release
	// 0.2.0 would take its mark for a part of the revision, so the first one that does needs a cluster version.
	RecordCollection
)

// recordTypeShift selects a bit that no revision reaches.
const recordTypeShift = 63

// PackRevision returns the number that encodes a record's revision and type. For a string, that is its revision.
func PackRevision(revision uint64, recordType RecordType) uint64 {
	return revision | uint64(recordType)<<recordTypeShift
}

// UnpackRevision returns the arguments of [PackRevision].
func UnpackRevision(packed uint64) (revision uint64, recordType RecordType) {
	return packed &^ (1 << recordTypeShift), RecordType(packed >> recordTypeShift)
}
