package wire

import "iter"

// DecodeRecords iterates over a sequence of encoded records, which alias encoded. It ends after an error.
func DecodeRecords(encoded []byte) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for rest := encoded; len(rest) > 0; {
			var record Record
			size, err := record.Decode(rest)
			if !yield(record, err) || err != nil {
				return
			}
			rest = rest[size:]
		}
	}
}
