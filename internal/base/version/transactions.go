package version

const (
	// UncommittedRevisions marks the revision of a failed step whose record an earlier step has written.
	UncommittedRevisions = Feature(Cluster5)
	// TimeLead keeps records from expiring early, and aborted IDs from filling their table, while the log time is ahead of
	// the cluster time.
	TimeLead = Feature(Cluster5)
)
