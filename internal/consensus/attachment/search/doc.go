// Package search holds an exhaustive search of an import by files: one key, one file, and the log of the target group.
//
// The model elects any replica that has the committed entries, and drops the others' conflicting entries at once. A
// full disk is a file that is never synced, or a step that is postponed. Package ownership/search covers the calls
// between the groups.
package search
