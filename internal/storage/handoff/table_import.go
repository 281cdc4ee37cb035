package handoff

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A target has up to maxTableCount chunks between request and commit, so that three replicas of a source each build
	// one while they send another. Beside clients it has maxLoadedTableCount, which end sooner at a low pace.
	maxTableCount       = 6
	maxLoadedTableCount = 3
	// The bytes of those chunks start at initialWindowBytes. They double after a distribution of under fastChunkTime,
	// and halve after one of over slowChunkTime, so that a narrow link has no long queue and no chunk times out.
	initialWindowBytes = 8 << 20
	minWindowBytes     = 256 << 10
	fastChunkTime      = 2 * time.Second
	slowChunkTime      = 2 * fastChunkTime
	// maxPlanCount bounds the unanswered requests for the parts of spans.
	maxPlanCount = 64
	// minStallTime is the part of a stall that does not depend on the chunk's size: see [transfer.hasStalledTables].
	minStallTime = 2 * minHedgeDelay
	// tableRetryDelay follows a chunk that the target's replicas could not stage, or a source's replica not answer.
	tableRetryDelay = time.Second
	// publicationTimeout is how long a source keeps a chunk. Downloads that have started outlast it.
	publicationTimeout = callTimeout
)

var errNeedsCursor = errors.New("a key has too many records for a chunk of tables")

// tableSchedule is what the copies by files of one target share.
type tableSchedule struct {
	chunkCount, planCount int
	windowBytes           int
	// commitTime is that of the last chunk. None starts before retryTime.
	commitTime, retryTime time.Duration
}

// recordDistribution adjusts the window after a distribution that took elapsed.
func (s *tableSchedule) recordDistribution(elapsed time.Duration, err error, chunkBytes int) {
	if elapsed > slowChunkTime {
		s.windowBytes = max(s.windowBytes/2, minWindowBytes)
	} else if elapsed < fastChunkTime && err == nil {
		s.windowBytes = min(2*s.windowBytes, maxTableCount*chunkBytes)
	}
}

// tableState schedules the copy of one span by files, which replaces its sweep.
type tableState struct {
	isPlanning, hasPlan, hasCommittedTables bool
	// tableIntervals is the parts that have no chunk in progress, in the order of their turns.
	tableIntervals []keyspace.Span
	tableCount     int
	// attemptTime is since when the span has had a turn without a commit, or 0.
	attemptTime time.Duration
	// plannedBytes is the source's estimate of the span.
	plannedBytes uint64
}

// tableChunk is one export of tables, their distribution and their import.
type tableChunk struct {
	*transfer
	interval keyspace.Span
	replica  *sourceReplica
}

// yieldTableCopies slows down the chunks in progress for the relief of an overload.
func (s *Service) yieldTableCopies() {
	if s.tables.chunkCount > 0 {
		s.config.Tables.Pacer.Yield(yieldDuration)
	}
}

// canCopyTables reports whether the target has spare capacity for imports by files.
func (s *Service) canCopyTables(now time.Duration) bool {
	return s.config.Tables != nil && now >= max(s.pace.yieldEndTime, s.tables.retryTime) &&
		s.pace.counts.Utilization < maxUtilization && s.config.Tables.Replica.CanImportTables() && s.hasSpareDiskSpace()
}

// startTableCopies reports whether the sweep may leave the span to them.
func (t *transfer) startTableCopies(source *source) (replacesSweep bool) {
	s := t.service
	now := s.config.Platform.Monotonic()
	isUnused := t.hasPlan && len(t.tableIntervals) == 0 && t.tableCount == 0
	if isUnused || len(t.parts) > 0 || !s.canCopyTables(now) {
		return false
	}
	if !t.hasPlan && !t.isPlanning && s.tables.planCount < maxPlanCount {
		t.requestPlan(source)
	}
	maxCount := maxTableCount
	if !s.pace.isIdle(now) {
		maxCount = maxLoadedTableCount
	}
	maxCount = min(maxCount, max(s.tables.windowBytes/s.config.Tables.ChunkBytes, 1))
	for len(t.tableIntervals) > 0 && s.tables.chunkCount < maxCount && !s.config.Replica.IsOverloaded() {
		if !t.startTableChunk(source, now) {
			break
		}
	}
	s.scheduleRetry(retryDelay)
	return !t.hasStalledTables(now) && !t.hasPullBacklog()
}

// hasStalledTables reports whether the span, or the target while the span awaits its turn, has committed no chunk for
// as long as one takes at the lowest pace. The sweep then runs too, whatever the cause. It waits for no silent replica.
func (t *transfer) hasStalledTables(now time.Duration) bool {
	s := t.service
	chunkBytes := uint64(s.config.Tables.ChunkBytes)
	startTime := max(s.tables.commitTime, t.startTime)
	if t.attemptTime != 0 {
		chunkBytes = min(chunkBytes, t.plannedBytes)
		startTime = t.attemptTime
	}
	return now >= startTime+minStallTime+time.Duration(chunkBytes)*time.Second/bulk.MinRate
}

// requestPlan asks for the parts of the span. It leaves a small span without any.
func (t *transfer) requestPlan(source *source) {
	s := t.service
	t.isPlanning = true
	s.tables.planCount++
	request := t.newExportRequest(t.route.Span, s.config.Tables.ChunkBytes)
	request.IsSize = true
	request.DividesInterval = true
	source.export(s.sweepClient, t.route.ID, request, func(plan *pb.ImportCommand, err error) {
		s.tables.planCount--
		t.isPlanning = false
		t.hasPlan = err == nil
		t.plannedBytes = plan.GetIntervalBytes()
		if t.plannedBytes >= uint64(s.config.Tables.MinSpanBytes) {
			rest := t.route.Span
			for _, cut := range plan.GetCuts() {
				t.tableIntervals = append(t.tableIntervals, keyspace.Span{Start: rest.Start, End: cut})
				rest.Start = cut
			}
			t.tableIntervals = append(t.tableIntervals, rest)
		}
		s.resume(err)
	})
}

// selectTableReplica returns the replica with the fewest chunks, or nil. The leader also serves clients, so it counts
// as having more.
func (s *source) selectTableReplica(now time.Duration) (best *sourceReplica) {
	getLoad := func(replica *sourceReplica) int {
		if replica.address == s.leader.Preferred() {
			return 2*replica.tableCount + 3
		}
		return 2 * replica.tableCount
	}
	for _, replica := range s.replicas {
		isSilent := len(replica.pendingStarts) > 0 && replica.getSilence(now) >= maxColdSilence
		if now >= replica.nextTableTime && !isSilent && (best == nil || getLoad(replica) < getLoad(best)) {
			best = replica
		}
	}
	return best
}

// startTableChunk takes the first of tableIntervals, unless no replica of source is available.
func (t *transfer) startTableChunk(source *source, now time.Duration) (isTaken bool) {
	s := t.service
	chunk := tableChunk{transfer: t, interval: t.tableIntervals[0], replica: source.selectTableReplica(now)}
	if t.attemptTime == 0 {
		t.attemptTime = now
	}
	if chunk.replica == nil {
		return false
	}
	t.tableIntervals = t.tableIntervals[1:]
	gap, found := t.claimed.FindFirstGap(chunk.interval)
	if !found {
		return true
	}
	chunk.interval.Start = gap.Start
	t.tableCount++
	s.tables.chunkCount++
	chunk.replica.tableCount++
	request := t.newExportRequest(chunk.interval, min(s.config.Tables.ChunkBytes, s.tables.windowBytes))
	rpc.Call(s.sweepClient, chunk.replica.address, api.ExportTables, request, callTimeout, chunk.handleExport)
	return true
}

func (c *tableChunk) handleExport(export *pb.TableExport, err error) {
	s := c.service
	now := s.config.Platform.Monotonic()
	tables, decodeErr := attachment.Decode(export.GetAttachments())
	if err := errors.Join(err, decodeErr); err != nil {
		c.replica.tableCount--
		c.replica.nextTableTime = now + retryDelay
		c.finish(err)
		return
	}
	if export.GetImport() == nil || c.isRemoved {
		c.handleDistribution(export, nil, errNeedsCursor)
		return
	}
	if covered := export.GetImport().GetInterval().Decode(); !covered.Equal(c.interval) {
		c.tableIntervals = slices.Insert(c.tableIntervals, 0, keyspace.Span{Start: covered.End, End: c.interval.End})
		c.interval = covered
		s.Notify()
	}
	s.config.Tables.Attachments.Distribute(tables, c.replica.address, func(err error) {
		s.executor.Submit(func() {
			s.tables.recordDistribution(s.config.Platform.Monotonic()-now, err, s.config.Tables.ChunkBytes)
			c.handleDistribution(export, tables, err)
		})
	})
}

func (c *tableChunk) handleDistribution(export *pb.TableExport, tables []attachment.Descriptor, err error) {
	s := c.service
	c.replica.tableCount--
	withdrawal := &pb.WithdrawRequest{Attachments: export.GetAttachments()}
	rpc.Call(s.sweepClient, c.replica.address, api.WithdrawTables, withdrawal, callTimeout,
		func(*pb.WithdrawResponse, error) {}) // The source has a timeout too.
	if err != nil && !c.isRemoved {
		s.tables.retryTime = s.config.Platform.Monotonic() + tableRetryDelay
		c.replica.nextTableTime = s.tables.retryTime + tableRetryDelay
	}
	if err != nil || c.isRemoved {
		c.finish(err)
		return
	}
	step := c.prepareImport(export.GetImport(), attachment.SumSizes(tables))
	s.config.Tables.Replica.ProposeWithTables(step, tables, func(_ []byte, err error) {
		s.executor.Submit(func() {
			if err == nil {
				c.recordCommit()
			}
			c.finish(err)
		})
	})
}

func (c *tableChunk) recordCommit() {
	s := c.service
	c.claimed = c.claimed.Add(c.interval)
	c.parts = slices.DeleteFunc(c.parts, func(part *keyPart) bool { return c.claimed.Contains(part.key) })
	s.tables.commitTime = s.config.Platform.Monotonic()
	c.attemptTime = 0
	if c.tableCount > 1 {
		c.attemptTime = s.tables.commitTime
	}
	if !c.hasCommittedTables {
		c.hasCommittedTables = true
		s.config.Logger.Info("handoff imports table files", "route", c.route.ID, "generation", c.route.Generation)
	}
}

func (c *tableChunk) finish(err error) {
	c.tableCount--
	c.service.tables.chunkCount--
	if err != nil {
		c.tableIntervals = slices.Insert(c.tableIntervals, 0, c.interval)
	}
	c.service.resume(err)
}
