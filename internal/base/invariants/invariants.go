// Package invariants switches on checks that are too slow for production.
//
// They run in every test binary, and in a binary that is built with -tags invariants. A check has the form
//
//	if invariants.Enabled && !condition {
//		invariants.Fail("what is wrong, with the values", values...)
//	}
package invariants

import (
	"fmt"
	"testing"
)

// Enabled reports whether the checks run. A benchmark clears it before it starts any work.
var Enabled = hasBuildTag || testing.Testing()

// Fail panics, because the program's state is no longer known.
func Fail(format string, values ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, values...))
}
