// Package lint holds the tests that enforce the architecture: protocol packages are deterministic, and
// no import crosses a layer. See docs/internals/architecture.md.
package lint
