package controller

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A rate is the mean of the last ratePeriod, which includes the gaps between routes.
	ratePeriod         = 30 * time.Second
	rateSampleInterval = time.Second
)

// rateMeter measures the progress of a copy. The zero value has seen none.
type rateMeter struct {
	totalBytes uint64
	// samples is oldest first.
	samples []rateSample
}

type rateSample struct {
	time       time.Duration
	totalBytes uint64
}

// addBytes counts those since the previous call. The first call of a copy only starts the measurement.
func (m *rateMeter) addBytes(now time.Duration, byteCount uint64) {
	m.totalBytes += byteCount
	m.samples = slices.DeleteFunc(m.samples, func(sample rateSample) bool { return now-sample.time > ratePeriod })
	if len(m.samples) == 0 || now-m.samples[len(m.samples)-1].time >= rateSampleInterval {
		m.samples = append(m.samples, rateSample{time: now, totalBytes: m.totalBytes})
	}
}

// getRate returns bytes per second, or 0 if that is unknown.
func (m *rateMeter) getRate(now time.Duration) float64 {
	for _, sample := range m.samples {
		if age := now - sample.time; age <= ratePeriod && age >= rateSampleInterval/2 {
			return float64(m.totalBytes-sample.totalBytes) / age.Seconds()
		}
	}
	return 0
}

// recordRebuild precedes the replacement of the node's heartbeat by next.
func (n *nodeState) recordRebuild(now time.Duration, next *pb.RegisterNodeRequest) {
	previousBytes := n.heartbeat.GetSnapshotReceivedBytes()
	switch {
	case next.SnapshotTotalBytes == 0:
		n.rebuildRate = rateMeter{}
	case next.SnapshotReceivedBytes < previousBytes:
		n.rebuildRate = rateMeter{}
		n.rebuildRate.addBytes(now, 0)
	default:
		n.rebuildRate.addBytes(now, next.SnapshotReceivedBytes-previousBytes)
	}
}

func subtractBytes(total, done uint64) uint64 { return total - min(done, total) }

// listTransfers returns the rebuilds, the drains and the rebalance. status has its groups and its balance.
func (s *statusService) listTransfers(status *documents.Status) (transfers []documents.Transfer) {
	now := s.now()
	for _, group := range status.ListAllGroups() {
		for _, replica := range group.Replicas {
			node := s.nodes.states[replica.Name]
			if totalBytes := node.heartbeat.GetSnapshotTotalBytes(); totalBytes > 0 && s.nodes.isNodeUp(replica.Name) {
				remainingBytes := subtractBytes(totalBytes, node.heartbeat.GetSnapshotReceivedBytes())
				transfer := documents.NewTransfer(documents.TransferRebuild, remainingBytes, node.rebuildRate.getRate(now))
				transfer.Group = group.ID
				transfer.Node = replica.Name
				transfers = append(transfers, transfer)
			}
		}
	}
	moves := map[keyspace.GroupID]groupMoves{}
	for _, route := range s.view.ListHandoffs() {
		progress := s.handoffs.getProgress(route.Route)
		if progress.phase < pb.HandoffReport_IMPORTED {
			remainingBytes := subtractBytes(progress.totalBytes, progress.importedBytes)
			source := moves[route.SourceGroup]
			source.outgoingBytes += remainingBytes
			moves[route.SourceGroup] = source
			target := moves[route.Group]
			target.incomingBytes += remainingBytes
			moves[route.Group] = target
		}
	}
	return append(transfers, describeMoves(status, func(id keyspace.GroupID) groupMoves {
		group := moves[id]
		group.outgoingRate = s.groups.getGroup(id).exportRate.getRate(now)
		return group
	})...)
}

// groupMoves is what the unfinished handoffs of a group have yet to copy. A group's size omits it.
type groupMoves struct {
	outgoingBytes, incomingBytes uint64
	outgoingRate                 float64
}

// describeMoves returns the drains, and the rebalance if bytes move, or will move, between active groups.
func describeMoves(
	status *documents.Status, getMoves func(keyspace.GroupID) groupMoves,
) (transfers []documents.Transfer) {
	var movingBytes uint64
	var rate float64
	var sizes []float64
	for _, group := range status.Groups {
		switch moves := getMoves(group.ID); group.State {
		case documents.GroupDraining:
			transfer := documents.NewTransfer(documents.TransferDrain, group.SizeBytes+moves.outgoingBytes, moves.outgoingRate)
			transfer.Group = group.ID
			transfers = append(transfers, transfer)
		case documents.GroupActive:
			movingBytes += moves.outgoingBytes
			rate += moves.outgoingRate
			sizes = append(sizes, float64(group.SizeBytes+moves.incomingBytes))
		}
	}
	// A drain fills the emptiest groups, so the balance after it is unknown.
	if balance := status.Balance; balance != nil && !balance.IsEven && len(transfers) == 0 {
		movingBytes += estimateBalancingBytes(sizes, float64(balance.ToleranceBytes))
	}
	if movingBytes > 0 {
		transfers = append(transfers, documents.NewTransfer(documents.TransferRebalance, movingBytes, rate))
	}
	return transfers
}

// estimateBalancingBytes returns the bytes that bring sizes within half of tolerance of their mean.
func estimateBalancingBytes(sizes []float64, tolerance float64) uint64 {
	var mean, excess, deficit float64
	for _, size := range sizes {
		mean += size / float64(len(sizes))
	}
	for _, size := range sizes {
		excess += max(size-mean-tolerance/2, 0)
		deficit += max(mean-tolerance/2-size, 0)
	}
	return uint64(max(excess, deficit))
}
