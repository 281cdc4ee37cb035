package datapath

import "time"

const (
	// trialOperationCount is the arrivals over which each half of a trial measures their rate. The rates of two halves
	// of a Poisson process then differ by 6%.
	trialOperationCount = 512
	// minTrialDuration extends a half to several rounds at a high rate.
	minTrialDuration = 8 * roundInterval
	// minPacedRateShare is the lowest rate with pacing, relative to that without, at which pacing continues.
	minPacedRateShare = 0.88
	// A verdict holds for minVerdictDuration, and four times as long each time that a trial repeats it.
	minVerdictDuration = 200 * time.Millisecond
	maxVerdictDuration = 16 * minVerdictDuration
)

type trialPhase int

const (
	phaseUnpaced trialPhase = iota
	phasePaced
	phaseVerdict
)

// pacingTrial compares the rate of arrivals with and without pacing. That of independent clients stays the same.
// That of a closed loop falls with each delay, and its rounds grow no larger, so it is not paced.
type pacingTrial struct {
	phase          trialPhase
	phaseStartTime time.Duration
	operationCount int
	// unpacedRate is in operations per second.
	unpacedRate float64
	// isHarmless is the last verdict, which holds for verdictDuration.
	isHarmless      bool
	verdictDuration time.Duration
}

func (t *pacingTrial) permitsPacing() bool {
	return t.phase == phasePaced || t.phase == phaseVerdict && t.isHarmless
}

// addArrivals counts operations that have arrived at now, and starts the next phase if one is complete.
func (t *pacingTrial) addArrivals(count int, now time.Duration) {
	t.operationCount += count
	elapsed := now - t.phaseStartTime
	switch {
	case t.phase == phaseVerdict && elapsed >= t.verdictDuration:
		t.phase = phaseUnpaced
	case t.phase == phaseVerdict, t.operationCount < trialOperationCount, elapsed < minTrialDuration:
		return
	case t.phase == phaseUnpaced:
		t.phase = phasePaced
		t.unpacedRate = float64(t.operationCount) / elapsed.Seconds()
	default:
		t.phase = phaseVerdict
		t.setVerdict(float64(t.operationCount)/elapsed.Seconds() >= minPacedRateShare*t.unpacedRate)
	}
	t.phaseStartTime = now
	t.operationCount = 0
}

func (t *pacingTrial) setVerdict(isHarmless bool) {
	if isHarmless != t.isHarmless {
		t.verdictDuration = 0
	}
	t.isHarmless = isHarmless
	t.verdictDuration = min(max(4*t.verdictDuration, minVerdictDuration), maxVerdictDuration)
}
