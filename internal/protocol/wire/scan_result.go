package wire

import "encoding/binary"

// AppendScanResult appends the successful [Result] of the scan with sequence. Its value is the [ScanPage] with
// resumeKey and the concatenation of recordParts, each of which is copied only once.
func AppendScanResult(buffer []byte, sequence uint64, resumeKey []byte, recordParts ...[]byte) []byte {
	var memory [binary.MaxVarintLen64]byte
	valueSize := binary.PutUvarint(memory[:], uint64(len(resumeKey))) + len(resumeKey)
	for _, part := range recordParts {
		valueSize += len(part)
	}
	headerOffset := len(buffer)
	buffer = (&Result{Sequence: sequence, Status: StatusOK}).Append(buffer)
	buffer[headerOffset] |= resultHasValue
	buffer = AppendBytes(binary.AppendUvarint(buffer, uint64(valueSize)), resumeKey)
	for _, part := range recordParts {
		buffer = append(buffer, part...)
	}
	return buffer
}
