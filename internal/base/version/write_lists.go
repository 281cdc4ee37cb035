package version

// WriteLists lets a get return a position in its replica's writes, list the later writes, and pause writes.
const WriteLists = Feature(Cluster5)
