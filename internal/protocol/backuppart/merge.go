package backuppart

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// AppendMerged appends the records that are live at logTime to merged: those of newer, and those of older that
// precede olderEnd and whose key newer lacks. Unless older is empty, both are in key order.
func AppendMerged(merged, newer, older, olderEnd []byte, logTime int64) ([]byte, error) {
	for len(newer) > 0 || len(older) > 0 {
		var newerRecord, olderRecord wire.Record
		newerSize, err := decodeFirstRecord(newer, &newerRecord)
		if err != nil {
			return nil, err
		}
		olderSize, err := decodeFirstRecord(older, &olderRecord)
		if err != nil {
			return nil, err
		}
		order := bytes.Compare(newerRecord.Key, olderRecord.Key)
		switch {
		case olderSize > 0 && !keyspace.IsBeforeEnd(olderRecord.Key, olderEnd):
			older = nil
		case olderSize > 0 && newerSize > 0 && order == 0:
			older = older[olderSize:]
		case olderSize > 0 && (newerSize == 0 || order > 0):
			merged = appendIfLive(merged, older[:olderSize], olderRecord.ExpiresAt, logTime)
			older = older[olderSize:]
		default:
			merged = appendIfLive(merged, newer[:newerSize], newerRecord.ExpiresAt, logTime)
			newer = newer[newerSize:]
		}
	}
	return merged, nil
}

// Cut divides records in key order into those before end, which is all if it is empty, and the rest.
func Cut(records, end []byte) (before, rest []byte, err error) {
	var record wire.Record
	for rest = records; len(rest) > 0 && len(end) > 0; {
		size, err := record.Decode(rest)
		if err != nil || bytes.Compare(record.Key, end) >= 0 {
			return records[:len(records)-len(rest)], rest, err
		}
		rest = rest[size:]
	}
	return records, nil, nil
}

// decodeFirstRecord returns a size of 0 if records is empty.
func decodeFirstRecord(records []byte, record *wire.Record) (size int, err error) {
	if len(records) == 0 {
		return 0, nil
	}
	return record.Decode(records)
}

func appendIfLive(buffer, encoded []byte, expiresAt, logTime int64) []byte {
	if expiresAt != 0 && expiresAt <= logTime {
		return buffer
	}
	return append(buffer, encoded...)
}
