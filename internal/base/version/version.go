// Package version identifies this build, and the cluster version from which each feature may be used.
package version

// Number is the release that this source tree is, or leads to.
const Number = "0.4.0"

// The cluster versions that this build supports. A cluster version names a set of log entries and
// stored formats. The catalog raises it once every member supports the next one, and only then may a
// node write anything that the previous version lacks.
const (
	// MinCluster is the lowest version at which a log serves. Data of versions 1 and 2 opens after a full stop, and
	// its logs then commit the step to this one.
	MinCluster = Cluster3
	// Cluster3 is the version of release 0.2.0. A state machine applies an entry by the rules of
	// release 0.1.0 until its own log has recorded this version.
	Cluster3 uint32 = 3
	// Cluster4 is the version of release 0.3.0.
	Cluster4 uint32 = 4
	// Cluster5 is the version of release 0.4.0.
	Cluster5   uint32 = 5
	MaxCluster uint32 = 5
)
