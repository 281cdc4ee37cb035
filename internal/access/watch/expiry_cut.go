package watch

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

// A cut has the writes up to a stamp, without the records that expire up to a time. It is a state that has existed if:
//
//   - none of its records expires before one of its writes, or before an expiry that it has;
//   - no write after the stamp renews a record that it omits.
//
// Raising the time for the first rule, and the stamp for the second, ends once no renewal lies in between. Raising the
// stamp to all writes up to the time would not end under load, because the groups' clocks differ.

// getEventTime returns the cluster time of event in Unix milliseconds. Before cluster version 5 it may be later.
func getEventTime(event *wire.Event) int64 { return event.Stamp.GetTime() - event.LeadMs }

// findRenewalStamp returns the highest stamp of the events that precede the expiry of their key, if that is at most
// timeMs, or else 0. expiryTimes has the keys of a cut that the events follow.
func findRenewalStamp(events []wire.Event, expiryTimes map[string]int64, timeMs int64) (stamp wire.Stamp) {
	for index := range events {
		event := &events[index]
		if expiresAt := expiryTimes[string(event.Key)]; expiresAt <= timeMs && getEventTime(event) < expiresAt {
			stamp = max(stamp, event.Stamp)
		}
	}
	return stamp
}
