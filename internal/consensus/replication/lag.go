package replication

const (
	// A follower is behind once it has lacked a committed entry for maxLagTicks, or lacks maxLagBytes of them. It
	// stays so until it acknowledges a commit index within half of that time.
	maxLagTicks = 10
	maxLagBytes = 2 * MaxProposalSize
)

// lagMeter judges whether a follower could replace another one in the quorum without delaying commits for seconds.
type lagMeter struct {
	// awaitedIndex was the commit index at awaitedTick.
	awaitedIndex uint64
	awaitedTick  int64
	isBehind     bool
}

// recordTick takes the follower's matchIndex, and the size of the committed entries after it.
func (m *lagMeter) recordTick(tick int64, matchIndex, commitIndex uint64, missingBytes int64) {
	waitTicks := tick - m.awaitedTick
	if matchIndex >= m.awaitedIndex {
		m.isBehind = m.isBehind && matchIndex < commitIndex && waitTicks > maxLagTicks/2
		m.awaitedIndex = commitIndex
		m.awaitedTick = tick
	} else if waitTicks >= maxLagTicks {
		m.isBehind = true
	}
	// A new leader does not know matchIndex before the first response.
	m.isBehind = m.isBehind || matchIndex > 0 && missingBytes > maxLagBytes
}
