package version

// PlannedRecovery is the recovery by Seal, plan and Install. From its version on, a forced log applies no change of
// ownership until it has installed a plan.
const PlannedRecovery = Feature(Cluster4)

const (
	// EarlierLosses makes the result of a recovery keep the lossy spans of the preceding ones.
	EarlierLosses = Feature(Cluster5)
	// AbortedLoans lets an Install end the loans. The catalog tests it, because a forced log may lack the version.
	AbortedLoans = Feature(Cluster5)
)
