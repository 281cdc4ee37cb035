package wire

import "encoding/binary"

// Absence is what one replica knows about an absent key. Two of them can show that the key has not existed in between.
type Absence struct {
	// Sequence numbers the replica's writes that can make a key absent. It starts at a random number.
	Sequence uint64
	// LastRemoval is at least the Sequence of the key's last such write.
	LastRemoval uint64
	// ExpiredRevision is that of the key's expired record, if the replica still has it, or else 0.
	ExpiredRevision uint64
	// Time is the log time of the read, in Unix milliseconds.
	Time int64
}

// Append appends the encoded absence to buffer.
func (a *Absence) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, a.Sequence), a.LastRemoval)
	return binary.AppendVarint(binary.AppendUvarint(buffer, a.ExpiredRevision), a.Time)
}

// DecodeAbsence returns the absence in the result of a get with FlagReturnAbsence, or the zero value if it has none.
func DecodeAbsence(result *Result) Absence {
	if result.Status != StatusOK || result.Found {
		return Absence{}
	}
	reader := NewReader(result.Value)
	decoded := Absence{
		Sequence: reader.Uvarint(), LastRemoval: reader.Uvarint(), ExpiredRevision: reader.Uvarint(), Time: reader.Varint(),
	}
	if reader.Err() != nil {
		return Absence{}
	}
	return decoded
}

// Continues reports whether the key has been absent from earlier until a. That is false for two replicas, whose
// numbers are far apart.
func (a *Absence) Continues(earlier Absence) bool {
	return earlier.Sequence != 0 && a.LastRemoval <= earlier.Sequence && earlier.Sequence <= a.Sequence
}
