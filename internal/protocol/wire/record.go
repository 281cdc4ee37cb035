package wire

import "encoding/binary"

// Record is a key with its value, as scans return it and handoffs copy it.
type Record struct {
	Key, Value []byte
	Revision   uint64
	// ExpiresAt is in Unix milliseconds, or 0.
	ExpiresAt int64
	Type      RecordType
}

// Append appends the encoded record to buffer.
func (r *Record) Append(buffer []byte) []byte {
	buffer = AppendBytes(AppendBytes(buffer, r.Key), r.Value)
	return binary.AppendVarint(binary.AppendUvarint(buffer, PackRevision(r.Revision, r.Type)), r.ExpiresAt)
}

// Decode overwrites r with the first record of encoded, and returns that record's size.
func (r *Record) Decode(encoded []byte) (size int, err error) {
	reader := NewReader(encoded)
	r.Key = reader.Bytes()
	r.Value = reader.Bytes()
	r.Revision, r.Type = UnpackRevision(reader.Uvarint())
	r.ExpiresAt = reader.Varint()
	return reader.Offset(), reader.Err()
}

// ScanPage is the result of a scan. A page ends at the limit, at a size bound or at the end of
// what the group can serve, so it may be short or empty although keys remain.
type ScanPage struct {
	// ResumeKey is where the scan continues. It is empty once the requested span is exhausted.
	ResumeKey []byte
	// Records is a sequence of encoded [Record] values in key order.
	Records []byte
}

// Append appends the encoded page to buffer.
func (p *ScanPage) Append(buffer []byte) []byte {
	return append(AppendBytes(buffer, p.ResumeKey), p.Records...)
}

// Decode overwrites p with the page in encoded. It does not decode the records.
func (p *ScanPage) Decode(encoded []byte) error {
	reader := NewReader(encoded)
	p.ResumeKey = reader.Bytes()
	p.Records = reader.Rest()
	return reader.Err()
}
