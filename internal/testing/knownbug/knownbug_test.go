package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Fatalf(string, ...any) { r.hasFailed = true }

func TestExpectFailurePassesOnlyWithTheSymptom(t *testing.T) {
	for _, testCase := range []struct {
		symptom           string
		violation         error
		isFailureExpected bool
	}{
		{"applied twice", errors.New("INCR applied twice"), false},
		{"applied twice", errors.New("connection refused"), true},
		{"applied twice", nil, true},
		{"", errors.New("INCR applied twice"), true},
	} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "example", testCase.symptom, testCase.violation)
		require.Equal(t, testCase.isFailureExpected, recorder.hasFailed, "%+v", testCase)
	}
}

func TestFindViolationReturnsTheFirstWithinItsSeeds(t *testing.T) {
	check := func(seed uint64) error {
		if seed >= 7 {
			return errors.New("applied twice")
		}
		return nil
	}
	require.NoError(t, FindViolation(4, 3, check))
	require.EqualError(t, FindViolation(4, 5, check), "seed 7: applied twice")
}
