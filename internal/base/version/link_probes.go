package version

// LinkProbes lets a leader whose commits are late ask its followers to measure the links between them.
const LinkProbes = Feature(Cluster5)
