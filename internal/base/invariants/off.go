//go:build !invariants

package invariants

const hasBuildTag = false
