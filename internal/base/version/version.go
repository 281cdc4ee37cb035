// Package version identifies this build.
package version

// Number is the release that this source tree is, or leads to.
const Number = "0.1.0"
