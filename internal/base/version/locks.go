package version

// ExclusiveLocks lets a prepare that writes nothing take an exclusive lock, which the commit of its ID replaces.
const ExclusiveLocks = Feature(Cluster4)

// Loans lets transactions with one anchor share the lock of a contended key, lets a finish store an idempotency record,
// and adds advice to the conflicts of prepares.
const Loans = Feature(Cluster4)
