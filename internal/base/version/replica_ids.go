package version

// UniqueReplicaIDs lets each term of the catalog issue replica IDs from its log time on.
const UniqueReplicaIDs = Feature(Cluster4)
