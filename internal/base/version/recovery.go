package version

// PlannedRecovery is the recovery by Seal, plan and Install. From its version on, a forced log applies no change of
// ownership until it has installed a plan.
const PlannedRecovery = Feature(Cluster4)
