// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

// ExpectFailure requires the symptom of the open bug called name, which the README's known
// issues list. violation is the result of the test's check of the promise: nil if the promise held. The
// test fails if violation is nil, or if its text does not contain symptom.
func ExpectFailure(t testing.TB, name, symptom string, violation error) {
	t.Helper()
	switch {
	case violation == nil:
		t.Fatalf("known bug %q did not occur; assert the promise, and remove it from the known issues", name)
	case symptom == "" || !strings.Contains(violation.Error(), symptom):
		t.Fatalf("known bug %q: expected the symptom %q, but got: %v", name, symptom, violation)
	default:
		t.Logf("expected failure of known bug %q: %v", name, violation)
	}
}

// FindViolation returns the first error of check among seedCount seeds from firstSeed, or nil. It is for a bug that
// only some seeds show. firstSeed should be one of them; the others run once a change has altered its execution.
func FindViolation(firstSeed, seedCount uint64, check func(seed uint64) error) error {
	for index := range seedCount {
		if err := check(firstSeed + index); err != nil {
			return fmt.Errorf("seed %d: %w", firstSeed+index, err)
		}
	}
	return nil
}
