package checker

// CounterTotals counts the unit increments and decrements of one counter, or of the sum of several.
type CounterTotals struct {
	// Acknowledged is the sum of the deltas that are known to have applied.
	Acknowledged int64 `json:"acknowledged"`
	// UnknownIncrements and UnknownDecrements count the operations that may have applied.
	UnknownIncrements int64 `json:"unknown_increments"`
	UnknownDecrements int64 `json:"unknown_decrements"`
}

// Add adds other to t.
func (t *CounterTotals) Add(other CounterTotals) {
	t.Acknowledged += other.Acknowledged
	t.UnknownIncrements += other.UnknownIncrements
	t.UnknownDecrements += other.UnknownDecrements
}

// Check verifies that the counter called name could go from initial to final.
func (t CounterTotals) Check(name string, initial, final int64, report *Report) {
	report.CountersChecked++
	if excess := final - initial - t.Acknowledged; excess < -t.UnknownDecrements || excess > t.UnknownIncrements {
		report.AddViolation(CheckCounter,
			"counter %q is %d, expected %d: initially %d, %+d acknowledged, %d increments and %d decrements unknown",
			name, final, initial+t.Acknowledged, initial, t.Acknowledged, t.UnknownIncrements, t.UnknownDecrements)
	}
}
