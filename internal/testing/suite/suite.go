// Package suite selects between the quick test suite, which is the default, and the full one.
//
// The quick suite needs only Go, and runs few seeds of each randomized test. The full suite adds all
// seeds, the slow tests, and the tests that need other programs, and fails if such a program is missing.
package suite

import (
	"os"
	"os/exec"
	"testing"
)

// FullVariable is the environment variable that selects the full suite if it is not empty.
const FullVariable = "HOLLOWBROOK_FULL_TESTS"

// IsFull reports whether the full suite is selected.
func IsFull() bool { return os.Getenv(FullVariable) != "" }

// Select returns the value for the selected suite, such as a count of seeds.
func Select[T any](quick, full T) T {
	if IsFull() {
		return full
	}
	return quick
}

// RequireFull skips the test unless the full suite is selected.
func RequireFull(t testing.TB) {
	t.Helper()
	if !IsFull() {
		t.Skipf("set %s=1 to run this test", FullVariable)
	}
}

// RequireProgram returns the path of the first of names that is on PATH. It skips the test in the quick
// suite, and fails it in the full suite if none is.
func RequireProgram(t testing.TB, names ...string) string {
	t.Helper()
	RequireFull(t)
	if _, err := SuperviseChildren(); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Fatalf("none of %q is on PATH; .ci/run installs the programs of the full suite", names)
	return ""
}
