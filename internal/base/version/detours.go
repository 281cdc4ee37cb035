package version

// Detours lets a follower forward the requests of a client that cannot reach the leader.
const Detours = Feature(Cluster4)
