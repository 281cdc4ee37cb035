package wire

// TimeBounds restricts the instant at which an OpCommit decides expiries. Both are in Unix milliseconds, or 0.
type TimeBounds struct {
	// Min is the latest time at which another part of the transaction has run. The instant is that or the log time,
	// whichever is later. Relative expiries count from it, and it does not advance the log time.
	Min int64
	// End is the first instant at which the results of the other parts would differ.
	End int64
}

// LimitEnd lowers b.End to end, unless that is 0.
func (b *TimeBounds) LimitEnd(end int64) {
	if end != 0 && (b.End == 0 || end < b.End) {
		b.End = end
	}
}

// Intersect restricts b to the instants that other permits.
func (b *TimeBounds) Intersect(other TimeBounds) {
	b.Min = max(b.Min, other.Min)
	b.LimitEnd(other.End)
}

// IsEmpty reports whether b permits no instant.
func (b *TimeBounds) IsEmpty() bool { return b.End != 0 && b.End <= b.Min }
