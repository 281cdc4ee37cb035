package version

// Feature is a change of a log entry's effect, of a stored format or of a message. Its value is the
// first cluster version that has it. Each feature is a constant of this package, such as
//
//	const Name = Feature(Cluster4)
//
// and code tests the feature, never a version number.
type Feature uint32

// IsEnabled reports whether clusterVersion has the feature. A state machine passes the version that its
// own log has recorded, so that all replicas, and each replay, change their rules at the same entry.
func (f Feature) IsEnabled(clusterVersion uint32) bool { return clusterVersion >= uint32(f) }
