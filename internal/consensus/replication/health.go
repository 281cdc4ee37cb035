package replication

import (
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
)

// A replica is stalled once one log write or one batch of entries has taken this many ticks.
const (
	writeStallTicks = 10
	applyStallTicks = 50
)

// Impairment is why a replica that works should leave the leadership to another.
type Impairment string

// The impairments. Their text is for operators.
const (
	ImpairmentNone  Impairment = ""
	ImpairmentDisk  Impairment = "its disk is full or failing"
	ImpairmentClock Impairment = "its wall clock differs from the cluster time by over a minute"
)

// health judges whether this replica can lead, and whether it should.
type health struct {
	*core
	writer  *logWriter
	applier *applier

	impairment Impairment
	// isDisqualified is true once the state machine is known to be wrong.
	isDisqualified bool
}

// tick updates the impairment. A wrong wall clock is one because it fails the certificate check of new
// connections, while the established ones keep the leader's quorum.
func (h *health) tick() {
	impairment := ImpairmentNone
	switch {
	case h.config.IsDiskImpaired != nil && h.config.IsDiskImpaired():
		impairment = ImpairmentDisk
	case h.config.Clock.GetSkew().Abs() > clusterclock.MaxSkew:
		impairment = ImpairmentClock
	}
	if impairment != h.impairment {
		h.logger.Warn("the impairment of this replica changed", "impairment", impairment, "previous", h.impairment)
	}
	h.impairment = impairment
}

func (h *health) isImpaired() bool { return h.impairment != ImpairmentNone }

func (h *health) isLogStalled() bool {
	return h.writer.err != nil || h.writer.isBusyFor(writeStallTicks, h.tickCount)
}

// isStalled reports whether this replica cannot lead.
func (h *health) isStalled() bool {
	return h.isDisqualified || h.isLogStalled() || h.applier.isBusyFor(applyStallTicks, h.tickCount)
}

// getFlags returns the flags that tell a peer about this replica.
func (h *health) getFlags() (flags uint8) {
	if h.isCatchingUp() {
		flags |= flagSuspect
	}
	if h.shuttingDown || h.isStalled() {
		flags |= flagStalled
	}
	if h.isImpaired() {
		flags |= flagImpaired
	}
	return flags
}
