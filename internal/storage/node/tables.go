package node

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/storage/handoff"
)

const (
	// A chunk of tables takes the inverse of chunkBudgetDivisor of the memory budget, up to maxChunkBytes.
	chunkBudgetDivisor = 32
	maxChunkBytes      = 32 << 20
	// A span of under minTableSpanBytes is faster through the log, and would leave a small table.
	minTableSpanBytes = 1 << 20
	// stagingReserveBytes is what a replica may stage between two measurements of its disk.
	stagingReserveBytes = 256 << 20

	// The tables of an export are built in loadedBuildShare of the time, unless the replica has had at most
	// maxIdleEventCount entries and operations in the last activityInterval.
	loadedBuildShare  = 0.4
	maxIdleEventCount = 8
	activityInterval  = 100 * time.Millisecond
)

func (r *replica) newAttachmentService(logger *slog.Logger) *attachment.Service {
	n := r.node
	return attachment.New(attachment.Config{
		Platform: n.config.Platform, Network: n.config.Network, Mux: n.process.Mux, Server: n.process.Server,
		Pacer: n.pacer, Logger: logger, FS: n.config.FS, Group: r.group,
		Directory:        n.config.FS.PathJoin(n.process.Directory.Join(lifecycle.LogDirectory), "attachments"),
		GetFreeBytes:     r.store.GetRewritableBytes,
		GetSpareBytes:    func() int64 { return r.store.GetWritableBytes() - stagingReserveBytes },
		ListCurrentPeers: func() ([]string, bool) { return r.log.Status().ListCurrentPeers() },
		HandleDamage:     r.HandleFailure,
	})
}

func (r *replica) newTableConfig() *handoff.TableConfig {
	config := r.node.config
	tables := &handoff.TableConfig{
		Replica: r, Attachments: r.attachments, Pacer: r.node.pacer, MinSpanBytes: minTableSpanBytes,
		ChunkBytes: cmp.Or(config.TableChunkBytes, int(min(config.MemoryBudget/chunkBudgetDivisor, maxChunkBytes))),
	}
	if config.TableChunkBytes != 0 {
		tables.MinSpanBytes = 1
	}
	return tables
}

// CanImportTables implements [handoff.TableReplica].
func (r *replica) CanImportTables() bool {
	settings := r.store.Settings()
	return settings.Enables(version.TableImports)
}

// DivideSpan implements [handoff.TableReplica].
func (r *replica) DivideSpan(span keyspace.Span, maxPartBytes int64) ([][]byte, error) {
	return r.store.DivideSpan(span, maxPartBytes)
}

// ExportTables implements [handoff.TableReplica].
func (r *replica) ExportTables(
	generation keyspace.Generation, interval keyspace.Span, maxBytes int,
) (handoff.TableChunk, error) {
	if r.awaitsRebuild.Load() {
		return handoff.TableChunk{}, errAwaitsRebuild
	}
	chunk, err := r.store.ExportTables(generation, interval, maxBytes, r.attachments.TakeBuffer(), r.getBuildShare)
	return handoff.TableChunk(chunk), err
}

// activitySample is a replica's work at one time. It is immutable.
type activitySample struct {
	time       time.Duration
	eventCount uint64
	isIdle     bool
}

// getBuildShare returns the part of the time for a job that builds tables. Any goroutine may call it.
func (r *replica) getBuildShare() float64 {
	now := r.node.config.Platform.Monotonic()
	sample := cmp.Or(r.activity.Load(), &activitySample{})
	if elapsed := now - sample.time; elapsed >= activityInterval {
		count := r.log.Status().AppliedIndex + r.CountOperations().Admitted
		isIdle := count-sample.eventCount <= maxIdleEventCount*uint64(min(elapsed/activityInterval, 10))
		sample = &activitySample{time: now, eventCount: count, isIdle: isIdle}
		r.activity.Store(sample)
	}
	if sample.isIdle {
		return 1
	}
	return loadedBuildShare
}
