package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type record[T any] interface {
	*T
	Append([]byte) []byte
	Decode([]byte) (int, error)
}

var (
	fullOperation = Operation{
		Sequence: 1 << 40, Generation: 7, Opcode: OpIncrement, Flags: FlagChained, Key: []byte("k"), Value: []byte("v"),
		Options: Options{
			Condition: ConditionValue, ExpiryCondition: ExpiryIfSet, HasLowerBound: true, HasUpperBound: true,
			ExpectedRevision: 3, ExpectedValue: []byte("e"), Expiry: 9, Delta: -1 << 63, LowerBound: -4, UpperBound: 4,
			Limit: 2, IdempotencyKey: []byte("i"),
		},
	}
	fullResult   = Result{Sequence: 5, Status: StatusPermissionDenied, Found: true, Revision: 8, ExpiresAt: 9, Value: []byte("v")}
	fullRecord   = Record{Key: []byte("k"), Value: []byte("v"), Revision: 2, ExpiresAt: 3}
	fullHeldBack = HeldBack{Opcode: OpPut, Key: []byte("k"), Size: 128, Count: 900}
)

func checkRoundTrip[T any, P record[T]](t *testing.T, expected P) {
	encoded := expected.Append(nil)
	decoded := P(new(T))
	size, err := decoded.Decode(append(encoded, 0xff))
	require.NoError(t, err)
	require.Len(t, encoded, size)
	require.Equal(t, expected, decoded)
	for length := range encoded {
		_, err := decoded.Decode(encoded[:length])
		require.Error(t, err, "a prefix of %d bytes", length)
	}
}

func TestRecordsRoundTripAndRejectTruncation(t *testing.T) {
	checkRoundTrip(t, &fullOperation)
	checkRoundTrip(t, &fullResult)
	checkRoundTrip(t, &fullRecord)
	checkRoundTrip(t, &fullHeldBack)
}

func TestFramesRoundTrip(t *testing.T) {
	request := Request{SessionID{1, 2}, 3, time.Second, []byte("h"), []byte("o")}
	var decodedRequest Request
	require.NoError(t, decodedRequest.Decode(request.Append(nil)))
	require.Equal(t, request, decodedRequest)

	response := Response{SessionID{1, 2}, 3, time.Millisecond, []byte("l"), []byte("r"), []byte("x")}
	var decodedResponse Response
	require.NoError(t, decodedResponse.Decode(response.Append(nil)))
	require.Equal(t, response, decodedResponse)
}

func TestDecodeEnforcesLimits(t *testing.T) {
	for message, operation := range map[string]Operation{
		"key has 4097 bytes":      {Opcode: OpGet, Key: make([]byte, MaxKeySize+1)},
		"value has 1048577 bytes": {Opcode: OpPut, Value: make([]byte, MaxValueSize+1)},
		"scan limit 0":            {Opcode: OpScan},
		"opcode 0":                {},
		"expiry -1":               {Opcode: OpPut, Options: Options{Expiry: -1}},
	} {
		_, err := new(Operation).Decode(operation.Append(nil))
		require.ErrorContains(t, err, message)
	}
}

// checkReencoding requires that whatever decodes also survives a round trip.
func checkReencoding[T any, P record[T]](t *testing.T, input []byte) {
	first, second := P(new(T)), P(new(T))
	if size, err := first.Decode(input); err == nil {
		require.LessOrEqual(t, size, len(input))
		_, err = second.Decode(first.Append(nil))
		require.NoError(t, err)
		require.Equal(t, first.Append(nil), second.Append(nil))
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(fullOperation.Append(nil))
	f.Add(fullResult.Append(nil))
	f.Add(fullHeldBack.Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		checkReencoding[Operation](t, input)
		checkReencoding[Result](t, input)
		checkReencoding[Record](t, input)
		checkReencoding[HeldBack](t, input)
		for _, frame := range []interface{ Decode([]byte) error }{&Request{}, &Response{}, &ScanPage{}} {
			if err := frame.Decode(input); err != nil {
				require.ErrorIs(t, err, ErrMalformed)
			}
		}
	})
}

func BenchmarkDecodePut(b *testing.B) {
	encoded := (&Operation{Sequence: 1 << 20, Generation: 5, Opcode: OpPut, Key: make([]byte, 22), Value: make([]byte, 128)}).Append(nil)
	var operation Operation
	for b.Loop() {
		_, _ = operation.Decode(encoded)
	}
}
