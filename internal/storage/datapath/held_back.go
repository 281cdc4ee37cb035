package datapath

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// A connection of the read role may report maxHeldBackRatio times the cost of the operations that it has sent within
// about creditDecay. That shows any overload, and a report alone causes no load.
const (
	maxHeldBackRatio = 16
	creditDecay      = 100 * time.Millisecond
)

// reportCredit is the held-back cost that a connection of the read role may still report.
type reportCredit struct {
	cost      float64
	updatedAt time.Duration
	// deferredCost was reported beyond the credit. Those operations count when they arrive.
	deferredCost float64
}

// getReportCredit returns the credit of conn at now. The caller holds the mutex.
func (s *Server) getReportCredit(conn transport.Conn, now time.Duration) *reportCredit {
	credit := s.reportCredits[conn]
	if credit == nil {
		credit = &reportCredit{}
		s.reportCredits[conn] = credit
	}
	credit.cost *= math.Exp(-(now - credit.updatedAt).Seconds() / creditDecay.Seconds())
	credit.updatedAt = now
	return credit
}

// addCredit counts an operation that has arrived. c is nil for a connection that may write.
func (c *reportCredit) addCredit(cost float64) {
	if c != nil {
		c.cost += maxHeldBackRatio * cost
	}
}

// countReaderOperation is [sampler.Recorder.Record] for an operation that has just arrived from the read role.
func (d *dispatcher) countReaderOperation(operation *wire.Operation) float64 {
	credit := d.context.credit
	flags := operation.Flags
	isDeferred := flags&wire.FlagCounted != 0 && credit.deferredCost > 0
	if isDeferred {
		operation.Flags &^= wire.FlagCounted
	}
	cost := d.recorder.Record(operation)
	operation.Flags = flags
	if isDeferred {
		credit.deferredCost = max(0, credit.deferredCost-cost)
	}
	credit.addCredit(cost)
	return cost
}

// countHeldBack counts the encoded [wire.HeldBack] records of a request, as far as its credit goes.
func (d *dispatcher) countHeldBack(encoded []byte) error {
	if d.login.HasRate() {
		return nil
	}
	credit := d.context.credit
	share := 1.0
	if credit != nil {
		reportedCost := 0.0
		if err := visitHeldBack(encoded, func(_ *wire.HeldBack, cost float64) { reportedCost += cost }); err != nil {
			return err
		}
		if reportedCost > credit.cost {
			share = credit.cost / reportedCost
			credit.deferredCost += reportedCost - credit.cost
		}
		credit.cost = max(0, credit.cost-reportedCost)
	}
	return visitHeldBack(encoded, func(held *wire.HeldBack, cost float64) {
		if span := d.state.Find(held.Key); span.IsAcquired() {
			d.recorder.RecordHeldBackShare(held, share)
			d.getRoute(span).Offer(share * cost)
		}
	})
}

func visitHeldBack(encoded []byte, visit func(held *wire.HeldBack, cost float64)) error {
	for len(encoded) > 0 {
		var held wire.HeldBack
		size, err := held.Decode(encoded)
		if err != nil {
			return err
		}
		encoded = encoded[size:]
		visit(&held, sampler.EstimateCost(held.Opcode, len(held.Key), int(held.Size))*float64(held.Count))
	}
	return nil
}
