package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullListOfViolationsStillNamesEachCheck(t *testing.T) {
	t.Parallel()
	report := NewReport()
	other := NewReport()
	for range 2 * maxListedViolations {
		report.AddViolation(CheckIncomplete, "repeated")
		other.AddViolation(CheckCounter, "merged")
	}
	report.AddViolation(CheckLinearizable, "added")
	report.Merge(other)
	require.EqualValues(t, 4*maxListedViolations+1, report.ViolationCount)
	require.Equal(t, []Violation{{Check: CheckLinearizable, Message: "added"}, {Check: CheckCounter, Message: "merged"}},
		report.Violations[maxListedViolations:])
}
