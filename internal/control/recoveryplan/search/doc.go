// Package search has only tests: an exhaustive search of recoveries, with the real planner and an abstract model of
// the groups and their handoffs.
//
// The model has three groups and one key, because the planner decides each interval alone. A cut is a new generation on
// the same group. Any message that was ever sent may arrive at any time, or never. Every earlier catalog keeps running,
// a group may return to any earlier state, any groups may miss a recovery, and a second recovery may interrupt the
// first. The randomized model in package ownership covers several intervals, with the real transitions.
package search
