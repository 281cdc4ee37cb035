package admission

import "slices"

// A sender is starved while its admitted load is below starvedShare of a typical sender's.
const starvedShare = 0.25

// sender is one connection.
type sender struct {
	key any
	// admitted decays like Route.offered.
	admitted Cost
}

// senderLoads has the recent admitted load of each sender.
type senderLoads struct {
	byKey map[any]*sender
	// list has the values of byKey, in an order that makes sums reproducible.
	list []*sender
	// current is the sender of the operations that are being admitted, or nil.
	current *sender
	// typicalLoad is the mean load before the last decay, weighted by load. So idle senders do not lower it.
	typicalLoad Cost
}

func (s *senderLoads) selectSender(key any) {
	if s.current != nil && s.current.key == key {
		return
	}
	s.current = s.byKey[key]
	if s.current == nil {
		s.current = &sender{key: key}
		s.byKey[key] = s.current
		s.list = append(s.list, s.current)
	}
}

func (s *senderLoads) isStarved() bool { return s.current.admitted < starvedShare*s.typicalLoad }

func (s *senderLoads) addCost(cost Cost) {
	if s.current != nil {
		s.current.admitted += cost
	}
}

// decayLoads multiplies each load by decay, and forgets the idle senders.
func (s *senderLoads) decayLoads(decay float64) {
	var sum, squareSum Cost
	s.list = slices.DeleteFunc(s.list, func(sender *sender) bool {
		sum += sender.admitted
		squareSum += sender.admitted * sender.admitted
		sender.admitted *= decay
		if sender.admitted < idleCost {
			delete(s.byKey, sender.key)
		}
		return sender.admitted < idleCost
	})
	s.typicalLoad = squareSum / max(sum, idleCost)
	s.current = nil
}
