package version

// ExclusiveLocks lets a prepare that writes nothing take an exclusive lock, which the commit of its ID replaces.
const ExclusiveLocks = Feature(Cluster4)
