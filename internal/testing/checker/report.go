// Package checker verifies what clients observed, and what the catalog recorded, against the
// store's promises. It performs no I/O and reads no clock except to bound a search.
//
//   - [History] checks short histories of any operations for linearizability per key, by search.
//   - [Monitor] checks histories of any length and concurrency in bounded memory, by using
//     revisions as the witness order.
//   - [SerialMonitor] checks that transactions are atomic and strictly serializable across keys.
//     A History runs one too.
//   - [FeedHistory] checks the events and snapshots of a short history, and [FeedMonitor] those of any length.
//   - [CounterTotals] checks that counters are exact.
//   - [CatalogAudit] checks route versions, decisions and their evidence.
//
// A search that does not finish is never a pass.
package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
)

// Check names a property.
type Check string

// The properties.
const (
	CheckLinearizable Check = "linearizable"
	CheckSerializable Check = "serializable"
	CheckCounter      Check = "counter"
	CheckCoverage     Check = "coverage"
	CheckAppliedOnce  Check = "applied_once"
	CheckEvidence     Check = "evidence"
	CheckHandoff      Check = "handoff"
	CheckFeed         Check = "feed"
	// CheckIncomplete means that a property could not be verified.
	CheckIncomplete Check = "incomplete"
)

// Violation is one failure of a property.
type Violation struct {
	Check   Check  `json:"check"`
	Message string `json:"message"`
}

const (
	maxListedViolations    = 50
	maxDescribedViolations = 8
)

// Report accumulates the outcome of checks. Create it with [NewReport].
type Report struct {
	Passed            bool  `json:"passed"`
	OperationsChecked int64 `json:"operations_checked"`
	KeysChecked       int64 `json:"keys_checked"`
	// TransactionsChecked counts the transactions with several checked keys.
	TransactionsChecked int64 `json:"transactions_checked"`
	OrdersChecked       int64 `json:"orders_checked"`
	// EventsChecked and SnapshotsChecked are those of feeds.
	EventsChecked    int64 `json:"events_checked"`
	SnapshotsChecked int64 `json:"snapshots_checked"`
	// OperationsSearched counts the checked operations that Porcupine verified.
	OperationsSearched int64 `json:"operations_searched"`
	CountersChecked    int64 `json:"counters_checked"`
	VersionsChecked    int64 `json:"versions_checked"`
	DecisionsChecked   int64 `json:"decisions_checked"`
	ViolationCount     int64 `json:"violation_count"`
	// Violations lists the first 50.
	Violations []Violation `json:"violations"`
}

// NewReport returns a report without violations.
func NewReport() *Report { return &Report{Passed: true, Violations: []Violation{}} }

// AddViolation records a failure of check.
func (r *Report) AddViolation(check Check, format string, arguments ...any) {
	r.Passed = false
	r.ViolationCount++
	if r.canList(check) {
		r.Violations = append(r.Violations, Violation{Check: check, Message: fmt.Sprintf(format, arguments...)})
	}
}

// canList is true beyond maxListedViolations for the first violation of check, so that one check hides no other.
func (r *Report) canList(check Check) bool {
	return len(r.Violations) < maxListedViolations ||
		!slices.ContainsFunc(r.Violations, func(listed Violation) bool { return listed.Check == check })
}

// Merge adds other to r.
func (r *Report) Merge(other *Report) {
	r.Passed = r.Passed && other.Passed
	r.OperationsChecked += other.OperationsChecked
	r.KeysChecked += other.KeysChecked
	r.TransactionsChecked += other.TransactionsChecked
	r.OrdersChecked += other.OrdersChecked
	r.EventsChecked += other.EventsChecked
	r.SnapshotsChecked += other.SnapshotsChecked
	r.OperationsSearched += other.OperationsSearched
	r.CountersChecked += other.CountersChecked
	r.VersionsChecked += other.VersionsChecked
	r.DecisionsChecked += other.DecisionsChecked
	r.ViolationCount += other.ViolationCount
	for _, violation := range other.Violations {
		if r.canList(violation.Check) {
			r.Violations = append(r.Violations, violation)
		}
	}
}

// Describe returns a summary line, followed by a line for each of the first violations.
func (r *Report) Describe() []string {
	verdict := "passed"
	if !r.Passed {
		verdict = "FAILED with " + english.Plural(int(r.ViolationCount), "violation", "")
	}
	lines := []string{fmt.Sprintf("Check %s: %d operations on %d keys, %d counters, %d catalog versions, %d decisions",
		verdict, r.OperationsChecked, r.KeysChecked, r.CountersChecked, r.VersionsChecked, r.DecisionsChecked)}
	if r.TransactionsChecked > 0 {
		lines[0] += fmt.Sprintf(", %d transactions", r.TransactionsChecked)
	}
	if r.OrdersChecked > 0 {
		lines[0] += fmt.Sprintf(", %d orders", r.OrdersChecked)
	}
	if r.SnapshotsChecked > 0 {
		lines[0] += fmt.Sprintf(", %d events, %d snapshots", r.EventsChecked, r.SnapshotsChecked)
	}
	for _, violation := range r.Violations[:min(len(r.Violations), maxDescribedViolations)] {
		lines = append(lines, fmt.Sprintf("  %s: %s", violation.Check, violation.Message))
	}
	return lines
}

// Err returns nil if the report passed, and otherwise an error that lists the violations.
func (r *Report) Err() error {
	if r.Passed {
		return nil
	}
	return fmt.Errorf("%s", strings.Join(r.Describe(), "\n"))
}
