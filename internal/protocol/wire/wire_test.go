package wire

import (
	"encoding/binary"
	"encoding/hex"
	"math"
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
			Limit: 2, AttemptAge: 1 << 31, IdempotencyKey: []byte("i"),
		},
	}
	fullResult = Result{
		Sequence: 5, Status: StatusPermissionDenied, Found: true, Revision: 8, ExpiresAt: 9, Value: []byte("v"),
	}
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

func TestRequestsAndResponsesRoundTrip(t *testing.T) {
	checkRoundTrip(t, &Request{
		Group: 300, Session: SessionID{1, 2}, Channel: 700, SendTime: 1000 * time.Hour, Watermark: 3,
		MaxLatency: time.Second,
		Timeout:    time.Second, HeldBack: []byte("h"), Operations: []byte("o"),
	})
	checkRoundTrip(t, &Response{
		Group: 300, Session: SessionID{1, 2}, Channel: 700, SendTime: 1000 * time.Hour, Time: 3,
		Stages:     NodeStages{Admission: time.Microsecond, Log: time.Millisecond, Apply: time.Second},
		RetryAfter: time.Millisecond, Leader: []byte("l"), Routes: []byte("r"), Results: []byte("x"),
	})
}

func TestSectionsAreForwardedWithoutDecoding(t *testing.T) {
	frame := (&Request{Group: 1, Operations: []byte("a")}).Append(nil)
	frame = (&Request{Channel: 5, Group: 2, Operations: []byte("b")}).Append(frame)
	_, rest, err := NextSection(frame)
	require.NoError(t, err)
	second, rest, err := NextSection(rest)
	require.NoError(t, err)
	require.Empty(t, rest)
	require.Equal(t, uint32(5), GetChannel(second))
	SetChannel(second, 9)
	var request Request
	_, err = request.Decode(second)
	require.NoError(t, err)
	require.Equal(t, Request{Channel: 9, Group: 2, Operations: []byte("b")}, request)

	_, _, err = NextSection(second[:len(second)-1])
	require.ErrorIs(t, err, ErrMalformed)
	require.Zero(t, testing.AllocsPerRun(10, func() { frame = (&Response{Time: 1}).Append(request.Append(frame[:0])) }))
}

// The literals were encoded by the release with format version 1, whose logs and stores contain them.
func TestVersion1RecordsDecode(t *testing.T) {
	const operation = "0502ff80808080802007016b0176040301650212ffffffffffffffffff010708020169"
	expected := fullOperation
	expected.AttemptAge = 0
	require.Equal(t, operation, hex.EncodeToString(expected.Append(nil)))
	checkRoundTrip(t, &expected)

	result := fullResult
	result.Status = StatusNotInteger
	require.Equal(t, "e50508120176", hex.EncodeToString(result.Append(nil)))
}

func TestUnknownExtendedOptionIsRefused(t *testing.T) {
	encoded := (&Operation{Opcode: OpPut, Options: Options{AttemptAge: 1}}).Append(nil)
	encoded = append(binary.AppendUvarint(encoded[:len(encoded)-2], hasAttemptAge|(allExtendedOptions+1)), 1)
	_, err := new(Operation).Decode(encoded)
	require.ErrorIs(t, err, ErrMalformed)
}

func TestAttemptAgeIsNeverUnderstated(t *testing.T) {
	for age, expected := range map[time.Duration]uint32{
		-time.Hour: 1, 0: 1, 1001 * time.Microsecond: 2, time.Second: 1000, math.MaxInt64: math.MaxUint32,
	} {
		var options Options
		options.SetAttemptAge(age)
		require.Equal(t, expected, options.AttemptAge, "age %s", age)
	}
}

func TestEveryStatusHasARowAndFitsItsEncoding(t *testing.T) {
	for status := StatusOK; status < StatusCount; status++ {
		require.NotEmpty(t, status.String(), "status %d", uint8(status))
		checkRoundTrip(t, &Result{Status: status})
	}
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
	first := P(new(T))
	second := P(new(T))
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
		checkReencoding[Request](t, input)
		checkReencoding[Response](t, input)
		if err := new(ScanPage).Decode(input); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
	})
}

func BenchmarkDecodePut(b *testing.B) {
	encoded := (&Operation{
		Sequence: 1 << 20, Generation: 5, Opcode: OpPut, Key: make([]byte, 22), Value: make([]byte, 128),
	}).Append(nil)
	var operation Operation
	for b.Loop() {
		_, _ = operation.Decode(encoded)
	}
}
