package scheduler

import "slices"

// fastQuantile is the quantile of the groups' core speeds from which they rank as equally fast.
const fastQuantile = 0.9

// compareCoreSpeeds sets the relative speeds of the groups. Only those are used, because no measured speed shows what
// the operations of a sale will cost. So a slow machine is a worse target, but needs no relief for being slow.
func (r *round) compareCoreSpeeds() {
	var speeds []float64
	for _, state := range r.states {
		if state.coreSpeed > 0 {
			speeds = append(speeds, state.coreSpeed)
		}
	}
	if len(speeds) == 0 {
		return
	}
	slices.Sort(speeds)
	// Equal machines differ by about the tolerance.
	median := (1 - r.getTolerance()) * speeds[(len(speeds)-1)/2]
	fast := (1 - r.getTolerance()) * speeds[int(fastQuantile*float64(len(speeds)))]
	for _, state := range r.states {
		speed := state.coreSpeed
		if speed == 0 {
			speed = median
		}
		state.lagBehindFast = max(0, 1-speed/fast)
		state.lagBehindMedian = max(0, 1-speed/median)
	}
}
