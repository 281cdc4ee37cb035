package sampler

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A window has maxKeySetCount key sets, or coldKeySetCount on a cold group. If their keys would exceed
	// keySetBytes for each of them, it has fewer, but at least minKeySetCount.
	maxKeySetCount  = 64
	coldKeySetCount = 16
	minKeySetCount  = 4
	keySetBytes     = 256
	// Of a set whose keys exceed maxKeySetBytes, evenly spaced keys are listed.
	maxKeySetBytes = 8 << 10
	// Held-back operations are compared with the window's sampled arrivals, and earlier ones up to minArrivalCount.
	minArrivalCount = 128
)

// keySet describes a sampled operation with several keys. See [pb.KeySet].
type keySet struct {
	// anchor is the key by which the operation was routed.
	anchor string
	// encodedKeys holds the other keys as [wire.AppendBytes] writes them.
	encodedKeys []byte
	// cost is that of the whole operation on one group, and localCost that of the part that this group has received.
	cost            float64
	localCost       float64
	isPrepare       bool
	isReadOnly      bool
	hasLoans        bool
	checksRevisions bool
}

// newKeySet returns the keys of an operation with steps, or nil if it has only one.
func newKeySet(operation *wire.Operation) *keySet {
	if operation.Opcode == wire.OpPrepare {
		return describePrepare(operation)
	}
	transaction := operation.GetTransaction()
	set := keySet{
		cost:       readCost,
		localCost:  estimateTransactionCost(operation),
		isReadOnly: operation.Opcode == wire.OpMultiGet,
		hasLoans:   len(transaction.Loans) > 0,
	}
	keys := slices.AppendSeq(make([][]byte, 0, 8), wire.DecodeKeys(transaction.Participants))
	for _, key := range keys {
		if !isLent(&transaction, key) { // A lent key has its step in the commit.
			set.cost += EstimateCost(wire.OpPut, len(key), 0)
		}
	}
	var step wire.Operation
	for transaction.NextStep(&step) {
		keys = append(keys, step.Key)
		set.cost += EstimateCost(step.Opcode, len(step.Key), len(step.Value))
		set.checksRevisions = set.checksRevisions || step.Condition == wire.ConditionRevision
	}
	// The conditions of a leader's run are from its own records, so no earlier round has to end first.
	set.checksRevisions = set.checksRevisions && len(transaction.Reply) == 0
	keys = slices.DeleteFunc(keys, func(key []byte) bool { return bytes.Equal(key, operation.Key) })
	if len(keys) == 0 {
		return nil
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	size := 0
	for _, key := range keys {
		size += len(key) + 1
	}
	stride := 1 + size/maxKeySetBytes
	set.anchor = string(operation.Key)
	set.encodedKeys = make([]byte, 0, size/stride)
	for index, key := range keys {
		if index%stride == 0 || index == len(keys)-1 {
			set.encodedKeys = wire.AppendBytes(set.encodedKeys, key)
		}
	}
	return &set
}

// describePrepare returns the prepared key and its transaction's anchor, or nil if the prepare takes a shared lock.
func describePrepare(prepare *wire.Operation) *keySet {
	transaction := prepare.GetTransaction()
	if !transaction.HasWriteStep() {
		return nil
	}
	cost := estimateTransactionCost(prepare)
	return &keySet{
		anchor: string(prepare.Key), encodedKeys: wire.AppendBytes(nil, transaction.Anchor), cost: cost, localCost: cost,
		isPrepare: true,
	}
}

func (k *keySet) getSize() int { return len(k.anchor) + len(k.encodedKeys) }

// encode returns the set for a report. localLoad is the part of this group's load that it stands for.
func (k *keySet) encode(localLoad float64) *pb.KeySet {
	return &pb.KeySet{
		Keys: slices.AppendSeq([][]byte{[]byte(k.anchor)}, wire.DecodeKeys(k.encodedKeys)),
		Load: float32(localLoad * k.cost / k.localCost), Cost: float32(k.cost),
		IsReadOnly: k.isReadOnly, HasLoans: k.hasLoans, ChecksRevisions: k.checksRevisions,
	}
}

// getAnchor returns the key by which the sample's operation was routed.
func (s *sample) getAnchor() string {
	if s.keySet == nil {
		return s.key
	}
	return s.keySet.anchor
}

// selectKeySets returns a systematic sample of about count of the prepares among samples, or of their other key sets.
// All samples together stand for offeredLoad.
func (s *Sampler) selectKeySets(samples []sample, isPrepare bool, offeredLoad float64, count int) []*pb.KeySet {
	isCandidate := func(taken sample) bool { return taken.keySet != nil && taken.keySet.isPrepare == isPrepare }
	var selected []*pb.KeySet
	var weight, offeredWeight float64
	var setCount, size int
	for _, taken := range samples {
		if taken.origin != originLookup {
			offeredWeight += taken.weight
		}
		if isCandidate(taken) {
			weight += taken.weight
			size += taken.keySet.getSize()
			setCount++
		}
	}
	if setCount == 0 {
		return nil
	}
	count = min(count, max(minKeySetCount, count*keySetBytes*setCount/size))
	step := weight / float64(count)
	remaining := step * s.drawUniform()
	for _, taken := range samples {
		if !isCandidate(taken) {
			continue
		}
		// A heavy sample is listed once, because the scheduler takes a repeated key for a contended one.
		selectedWeight := 0.0
		for remaining -= taken.weight; remaining < 0; remaining += step {
			selectedWeight += step
		}
		if selectedWeight > 0 {
			selected = append(selected, taken.keySet.encode(selectedWeight/offeredWeight*offeredLoad))
		}
	}
	return selected
}

// expandHeldBack returns samples in which the transactions that clients have held back have all their keys. Otherwise
// an overload would hide its key sets. A report names only the anchor and whether it writes, so it counts as an
// arrival of that kind with a similar anchor.
func (s *Sampler) expandHeldBack(samples []sample) []sample {
	s.keepArrivals(samples)
	isHeldBack := func(taken sample) bool { return taken.origin == originHeldBack }
	if len(s.arrivals) == 0 || !slices.ContainsFunc(samples, isHeldBack) {
		return samples
	}
	return s.matchHeldBack(s.matchHeldBack(samples, true), false)
}

// matchHeldBack is expandHeldBack for the writes if isWrite, and otherwise for the reads.
func (s *Sampler) matchHeldBack(samples []sample, isWrite bool) []sample {
	arrivals := slices.DeleteFunc(slices.Clone(s.arrivals), func(taken sample) bool { return taken.isWrite != isWrite })
	slices.SortStableFunc(arrivals, func(a, b sample) int { return strings.Compare(a.getAnchor(), b.getAnchor()) })
	weights := make([]float64, len(arrivals))
	for index := range samples {
		held := &samples[index]
		if held.origin != originHeldBack || held.isWrite != isWrite {
			continue
		}
		if similarIndex, found := s.findSimilarKeySet(arrivals, held.key); found {
			weights[similarIndex] += held.weight
			held.weight = 0
		}
	}
	for index, arrived := range arrivals {
		arrived.weight = weights[index]
		arrived.origin = originHeldBack
		samples = append(samples, arrived)
	}
	return samples
}

// keepArrivals adds the arrivals among samples to s.arrivals. Few arrive while the clients' windows are full.
func (s *Sampler) keepArrivals(samples []sample) {
	hasKeySet := func(taken sample) bool { return taken.keySet != nil }
	if len(s.arrivals) == 0 && !slices.ContainsFunc(samples, hasKeySet) {
		return
	}
	previousCount := len(s.arrivals)
	for _, taken := range samples {
		if taken.origin == originArrival || taken.origin == originCounted {
			s.arrivals = append(s.arrivals, taken)
		}
	}
	s.arrivals = slices.Delete(s.arrivals, 0, min(previousCount, max(0, len(s.arrivals)-minArrivalCount)))
	if !slices.ContainsFunc(s.arrivals, hasKeySet) {
		s.arrivals = nil
	}
}

// findSimilarKeySet returns the index of a random one of the sorted arrivals with anchor, or else of one next to it.
// found is false if that has no key set.
func (s *Sampler) findSimilarKeySet(arrivals []sample, anchor string) (index int, found bool) {
	first := sort.Search(len(arrivals), func(index int) bool { return arrivals[index].getAnchor() >= anchor })
	end := sort.Search(len(arrivals), func(index int) bool { return arrivals[index].getAnchor() > anchor })
	if first == end {
		if first == 0 || end == len(arrivals) {
			return 0, false
		}
		first--
		end++
	}
	index = first + int(s.drawUniform()*float64(end-first))
	return index, arrivals[index].keySet != nil
}
