package version

// The features of release 0.4.0 that keep the hot keys of transactions free of needless locks.
const (
	// SharedPendingRecords: a prepare that only reads takes a shared lock although it has a pending record.
	SharedPendingRecords = Feature(Cluster5)
	// EvaluatedLoans: a step that would fail on the stored record gets no loan.
	EvaluatedLoans = Feature(Cluster5)
	// CommitAdvice: a commit that meets a lock names the steps that need a prepare, or the anchor of a loan.
	CommitAdvice = Feature(Cluster5)
	// CarriedForgets: a commit may have the forgets of earlier ones, and the result of a hot anchor invites that.
	CarriedForgets = Feature(Cluster5)
)
