package wire

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newTransactional(opcode Opcode, flags Flags) Operation {
	key := []byte("k")
	body := Transaction{ID: TransactionID{StartTime: 1, Random: 2}}
	if opcode.HasSteps() {
		body.Steps = (&Operation{Opcode: OpGet, Key: key}).Append(nil)
	}
	return Operation{Opcode: opcode, Flags: flags, Key: key, Value: body.Append(nil)}
}

// Release 0.2.0 has encoded the literals.
func TestSharedEncodingsAreThoseOfVersion3(t *testing.T) {
	key := []byte("k")
	prepare := newTransactional(OpPrepare, FlagYields|FlagReserved)
	prepare.ResolveTime = 9
	prepare.BulkSize = 300
	prepare.SetLoadWeight(7)
	commit := newTransactional(OpCommit, FlagBulk)
	commit.TimeBounds = TimeBounds{Min: 4, End: 5}
	commit.SetLoadWeight(0)
	for _, test := range []struct {
		literal   string
		operation Operation
	}{
		{"0104000000016b00", Operation{Opcode: OpGet, Flags: FlagWatch, Key: key}},
		{"0100080000016b0004", Operation{Opcode: OpGet, Flags: FlagReturnAbsence, Key: key}},
		{"0100080000016b000a", Operation{Opcode: OpGet, Flags: FlagLockHolder, Key: key}},
		{"0624010000016b00010000", NewWatch(key)},
		{"0624090000016b0001000002", Operation{Opcode: OpWatch, Flags: FlagOmitValues | FlagReadRole, Key: key}},
		{"0624090000016b000100000c", Operation{Opcode: OpWatch, Flags: FlagOmitValues | FlagGuard, Key: key}},
		{"0900080000016b12010202000000000000000100000000016b0002", newTransactional(OpPrepare, FlagReadRole)},
		{"09403c0000016b12010202000000000000000100000000016b00101100d804", prepare},
		{"07003c0000016b12010202000000000000000100000000016b000206080a", commit},
		{"0a00080000016b0a0102020000000000000002", newTransactional(OpFinish, FlagReadRole)},
		{"0b00080000016b0a0102020000000000000006", newTransactional(OpResolve, FlagBulk)},
		{"0b00080000016b0a0102020000000000000008", newTransactional(OpRenew, 0)},
		{"0700800000016b1b09feffffffffffffffff01000000000000000008000000000000000169", NewRecordLookup(key, []byte("i"), 8)},
	} {
		expected := test.operation
		encoded := expected.Append(nil)
		require.Equal(t, test.literal, hex.EncodeToString(encoded), "%+v", expected)
		require.Equal(t, expected.Opcode, GetOpcode(encoded), test.literal)
		expected.Value = append([]byte{}, expected.Value...)
		checkRoundTrip(t, &expected)
	}
}

// Old logs may hold any option on any opcode. The fields of a write to a record must decode unchanged, because
// idempotency records store their hash.
func TestDecodingOfUnusedOptionsIsStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stored := Operation{Opcode: Opcode(rapid.IntRange(int(OpGet), int(OpForget)).Draw(t, "opcode")), Value: []byte{}}
		stored.Key = []byte("k")
		stored.Flags = Flags(rapid.IntRange(0, int(flagExtended)-1).Draw(t, "flags"))
		if stored.Opcode.IsTransactional() {
			stored = newTransactional(stored.Opcode, stored.Flags&(FlagCounted|FlagOptional))
		} else {
			stored.Condition = Condition(rapid.IntRange(0, int(ConditionValue)).Draw(t, "condition"))
		}
		if stored.Condition != ConditionNone {
			stored.ExpectedValue = []byte{}
		}
		if stored.Opcode <= OpCommit && rapid.Bool().Draw(t, "is idempotent") {
			stored.IdempotencyKey = []byte("i")
		}
		stored.Limit = 1
		stored.Expiry = rapid.Int64Range(0, 3).Draw(t, "expiry")
		stored.Delta = rapid.Int64Range(-2, 7).Draw(t, "delta")
		stored.LowerBound = rapid.Int64Range(-1, 1).Draw(t, "lower bound")
		stored.UpperBound = rapid.Int64Range(-1, 1).Draw(t, "upper bound")
		stored.HasLowerBound = stored.LowerBound != 0
		stored.HasUpperBound = stored.UpperBound != 0

		var first, second Operation
		_, err := first.Decode(stored.appendFields(nil, false))
		require.NoError(t, err)
		require.Equal(t, first.Opcode, GetOpcode(stored.appendFields(nil, false)))
		_, err = second.Decode(first.Append(nil))
		require.NoError(t, err)
		require.Equal(t, first, second)
		if stored.Opcode.IsSingleKey() && stored.Opcode.IsWrite() && first.Opcode != OpWatch {
			require.Equal(t, stored, first)
		}
		if stored.Opcode == OpExpire && len(stored.IdempotencyKey) > 0 {
			require.Equal(t, OpExpire, first.Opcode)
		}
	})
}

func TestDecodeWithoutOptionsAcceptsOnlyValidOperations(t *testing.T) {
	for header := range 1 << 16 {
		var decoded Operation
		if _, err := decoded.Decode([]byte{byte(header >> 8), byte(header), 0, 0, 0, 0, 0}); err == nil {
			require.NoError(t, decoded.Validate(), "header %04x", header)
			require.Less(t, header>>8, firstSharedOpcode)
		}
	}
}

func TestValuesOfSharedOpcodesAreNeverEncoded(t *testing.T) {
	for _, opcode := range []Opcode{OpWatch, OpRenew, OpLookUpRecord} {
		operation := newTransactional(opcode, 0)
		_, err := new(Operation).Decode(operation.appendFields(nil, false))
		require.ErrorContains(t, err, "is unknown")

		var heldBack HeldBack
		encoded := (&HeldBack{Opcode: opcode}).Append(nil)
		_, err = heldBack.Decode(encoded)
		require.NoError(t, err)
		require.LessOrEqual(t, heldBack.Opcode, OpForget)
	}
}

func TestValidateRefusesWhatTheEncodingWouldChange(t *testing.T) {
	slowReader := newTransactional(OpPrepare, FlagReadRole)
	slowReader.ResolveTime = 1
	lookup := newTransactional(OpLookUpRecord, 0)
	lookup.IdempotencyKey = []byte("i")
	for name, operation := range map[string]Operation{
		"increment of the read role": {Opcode: OpIncrement, Flags: FlagReadRole},
		"get that keeps an expiry":   {Opcode: OpGet, Flags: FlagKeepExpiry},
		"absence for a lock holder":  {Opcode: OpGet, Flags: FlagReturnAbsence | FlagLockHolder},
		"guard of the read role":     {Opcode: OpWatch, Flags: FlagReadRole | FlagGuard},
		"idempotent watch":           {Opcode: OpWatch, Options: Options{IdempotencyKey: []byte("i")}},
		"commit that yields":         newTransactional(OpCommit, FlagYields),
		"resolve time of a reader":   slowReader,
		"lookup that could commit":   lookup,
	} {
		require.ErrorIs(t, operation.Validate(), ErrInvalidOperation, name)
	}
}

func BenchmarkAppendPut(b *testing.B) {
	operation := Operation{
		Sequence: 1 << 20, Generation: 5, Opcode: OpPut, Key: make([]byte, 22), Value: make([]byte, 128),
	}
	var buffer []byte
	for b.Loop() {
		buffer = operation.Append(buffer[:0])
	}
}
