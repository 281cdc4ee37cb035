package wire

// PlaceholderValue is the stored value of an idempotency record whose result a restore has yet to store. It decodes as
// no result, so a repeat of its write has no effect and gets [StatusUnknown].
const PlaceholderValue = "\x00"

// NewPlaceholder returns exported, an idempotency record of a backup, with [PlaceholderValue] as its stored value.
func NewPlaceholder(exported Record) (Record, error) {
	reader := NewReader(exported.Value)
	keySuffix := reader.Bytes()
	exported.Value = append(AppendBytes(nil, keySuffix), PlaceholderValue...)
	return exported, reader.Err()
}
