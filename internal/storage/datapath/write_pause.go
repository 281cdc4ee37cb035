package datapath

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// minPauseInterval bounds the share of the time in which writes pause, whatever the clocks of the readers.
	minPauseInterval = wire.WritePauseInterval * 3 / 4
	maxPauseReaders  = 1024
	// maxPausedKeyBytes bounds the key sets of a pause, at about a million keys.
	maxPausedKeyBytes = 8 << 20
)

// writePause holds writes back, so that reads of many keys find an instant in which none changes. See
// [wire.WriteQuery]. Like a [lockQueue], it affects no result.
type writePause struct {
	// The pause lasts while it has readers, until endTime at the latest. nextStartTime is that of the next one.
	readers                map[uint64]struct{}
	endTime, nextStartTime time.Duration
	firstKey, lastKey      []byte
	// keySets has the readers' keys. Each set is under half as long as the previous one, so a lookup searches few.
	keySets []wire.KeySet
	// minStartTime is the lowest start time of the two-phase commits that are held.
	minStartTime int64
}

func (p *writePause) isActive(now time.Duration) bool { return len(p.readers) > 0 && now < p.endTime }

// updatePause lets the reader of get, which lists writes, join or leave the pause.
func (d *dispatcher) updatePause(get *wire.Operation) {
	s := d.server
	p := &s.pause
	var query wire.WriteQuery
	_ = query.Decode(get.Value) // The operation is valid.
	switch {
	case query.Reader == 0:
	case query.PauseTime == 0:
		delete(p.readers, query.Reader)
		if len(p.readers) == 0 {
			p.keySets = nil
		}
		if len(p.readers) == 0 && len(s.parked.lists[waitsForPause]) > 0 {
			s.timers.Submit(func() {
				s.mutex.Lock()
				defer s.unlockAndSend()
				s.checkParked(waitsForPause)
			})
		}
	case d.now >= p.nextStartTime:
		*p = writePause{
			readers: map[uint64]struct{}{query.Reader: {}}, minStartTime: query.PauseTime,
			endTime: d.now + wire.MaxWritePause, nextStartTime: d.now + minPauseInterval,
			firstKey: bytes.Clone(get.Key), lastKey: bytes.Clone(query.LastKey),
		}
		p.addKeys(query.Keys)
	case p.isActive(d.now) && len(p.readers) < maxPauseReaders:
		p.readers[query.Reader] = struct{}{}
		p.addKeys(query.Keys)
		if bytes.Compare(get.Key, p.firstKey) < 0 {
			p.firstKey = bytes.Clone(get.Key)
		}
		if bytes.Compare(query.LastKey, p.lastKey) > 0 {
			p.lastKey = bytes.Clone(query.LastKey)
		}
	}
}

// addKeys copies keys into the pause, unless that is full. Their reader then needs a later pause.
func (p *writePause) addKeys(keys wire.KeySet) {
	size := len(keys)
	for _, set := range p.keySets {
		size += len(set)
	}
	if len(keys) == 0 || size > maxPausedKeyBytes {
		return
	}
	keys = bytes.Clone(keys)
	for last := len(p.keySets) - 1; last >= 0 && len(p.keySets[last]) <= 2*len(keys); last-- {
		keys = p.keySets[last].Merge(keys)
		p.keySets = slices.Delete(p.keySets, last, last+1)
	}
	p.keySets = append(p.keySets, keys)
}

func (p *writePause) containsKey(key []byte) bool {
	if bytes.Compare(key, p.firstKey) < 0 || bytes.Compare(key, p.lastKey) > 0 {
		return false
	}
	digest := wire.DigestKey(key)
	return slices.ContainsFunc(p.keySets, func(set wire.KeySet) bool { return set.Contains(digest) })
}

func (p *writePause) holdsTransaction(id wire.TransactionID) bool {
	return id.IsZero() || id.StartTime >= p.minStartTime
}

// holdsWrite reports whether the pause applies to the chain that begins with first, and has a write.
func (p *writePause) holdsWrite(first *wire.Operation) bool {
	switch {
	case first.Opcode == wire.OpRun: // Its other keys are unknown until it has run. See [Server.parkEvaluatedRun].
		var run wire.Run
		_ = run.Decode(first.Value) // The operation is valid.
		return !run.MustNotWrite && p.holdsTransaction(run.ID) && p.containsKey(first.Key)
	case first.Opcode.HasSteps():
		transaction := first.GetTransaction()
		var step wire.Operation
		for isHeld := p.holdsTransaction(transaction.ID); isHeld && transaction.NextStep(&step); {
			if p.containsKey(step.Key) {
				return true
			}
		}
		return false
	}
	return first.Opcode.IsSingleKey() && p.containsKey(first.Key)
}

// parkDuringPause parks a new chain that the pause applies to, and reports whether it did.
func (d *dispatcher) parkDuringPause(chain *operationChain) (isParked bool) {
	s := d.server
	if !s.pause.isActive(d.now) || !chain.hasWrite || d.context.isRepeated || d.context.run != nil {
		return false
	}
	if !s.pause.holdsWrite(&chain.first) || !s.canPark(len(chain.encoded), s.config.QueueBytes/2) {
		return false
	}
	d.countOffered(chain)
	s.parkBatch(waitsForPause, &d.context.origin, chain.encoded)
	return true
}

// parkEvaluatedRun parks run if the pause applies to commit, which is its result, and reports whether it did. The run
// is evaluated again afterwards: its commit would conflict with those of the other parked runs of a key.
func (s *Server) parkEvaluatedRun(run *queuedRun, commit *wire.Operation) (isParked bool) {
	if !s.pause.isActive(s.config.Platform.Monotonic()) || !commit.NeedsWriteRole() || !s.pause.holdsWrite(commit) {
		return false
	}
	encoded := run.operation.Append(nil)
	if !s.canPark(len(encoded), s.config.QueueBytes/2) {
		return false
	}
	s.parkBatch(waitsForPause, &run.origin, encoded)
	return true
}
