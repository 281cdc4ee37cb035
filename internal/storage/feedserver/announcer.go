package feedserver

import (
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// announceDelay is the pause of the log after which a leader announces the commit of events.
const announceDelay = 4 * time.Millisecond

// announcer tells followers of the commits that their readers need. They would otherwise learn of the last one with the
// next heartbeat. In a busy log the next entry does that, so it sends nothing.
type announcer struct {
	*Server
	isScheduled atomic.Bool
	// announcedStamp is that of the last entry whose commit is announced.
	announcedStamp atomic.Uint64
}

// notifyEntry may be called from any executor.
func (a *announcer) notifyEntry() {
	isNeeded := !a.isScheduled.Load() && a.config.Store.GetFeedStamp() > wire.Stamp(a.announcedStamp.Load())
	if isNeeded && a.config.Log.Status().IsLeader && !a.isScheduled.Swap(true) {
		a.awaitPause(a.config.Store.Stamp())
	}
}

// awaitPause announces the commits once no entry follows stamp for announceDelay.
func (a *announcer) awaitPause(stamp wire.Stamp) {
	a.executor.After(announceDelay, func() {
		if latest := a.config.Store.Stamp(); latest != stamp {
			a.awaitPause(latest)
			return
		}
		a.config.Log.AnnounceCommits()
		a.announcedStamp.Store(uint64(stamp))
		a.isScheduled.Store(false)
		a.notifyEntry()
	})
}
