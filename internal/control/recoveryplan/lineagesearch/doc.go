// Package lineagesearch has only tests: an exhaustive search of a catalog that is restored from copies, with the real
// transitions of the groups and the real planner.
//
// The model has three groups and one key. Any message that was ever sent may arrive at any time, or never, also after
// the restore. The catalog ignores a report that shows the restore, but continues, as it does after each new election.
package lineagesearch
