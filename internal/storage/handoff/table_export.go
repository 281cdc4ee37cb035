package handoff

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxTableExportCount bounds the chunks of tables in the memory of a source's replica.
const maxTableExportCount = 3

// TableConfig describes the moves by table files.
type TableConfig struct {
	Replica     TableReplica
	Attachments *attachment.Service
	Pacer       *bulk.Pacer
	// ChunkBytes bounds the records of one import. A span of under MinSpanBytes goes through the log.
	ChunkBytes, MinSpanBytes int
}

// TableReplica is the part of a [Replica] that moves by table files need.
type TableReplica interface {
	// CanImportTables reports whether the group's cluster version has such imports.
	CanImportTables() bool
	// DivideSpan returns ascending keys inside span that divide it into parts of up to about maxPartBytes. It runs on a
	// worker pool and may block on the disk.
	DivideSpan(span keyspace.Span, maxPartBytes int64) (cuts [][]byte, err error)
	// ExportTables is [Replica.Export] into table files.
	ExportTables(generation keyspace.Generation, interval keyspace.Span, maxBytes int) (TableChunk, error)
	// ProposeWithTables is [Replica.Propose] for an import with attachments, which the replica has staged.
	ProposeWithTables(command *pb.OwnershipCommand, tables []attachment.Descriptor, done func([]byte, error))
}

// TableChunk is the result of [TableReplica.ExportTables].
type TableChunk struct {
	// Covered is a prefix of the interval, or nil if its first key needs a [Chunk.Cursor].
	Covered *keyspace.Span
	// Data is that of the import, and Files its attachments.
	Data  []byte
	Files [][]byte
}

func (s *Service) getChunkBytes(request *pb.ExportRequest) int {
	return min(max(int(request.GetMaxBytes()), 1), s.config.Tables.ChunkBytes)
}

// divideInterval runs on the export pool. Only the log carries the records that come through an origin.
func (e *export) divideInterval() {
	s := e.service
	if s.config.Tables == nil || e.spanState.HasOrigin() {
		e.sendReply(&pb.ImportCommand{}, nil)
		return
	}
	size, err := s.config.Replica.EstimateSize(e.interval)
	var cuts [][]byte
	// Most parts then fit in one chunk, although a table has its keys in less space.
	if partBytes := s.getChunkBytes(e.request)*7/8 + 1; err == nil && size > uint64(partBytes) {
		cuts, err = s.config.Tables.Replica.DivideSpan(e.interval, int64(partBytes))
	}
	e.sendReply(&pb.ImportCommand{IntervalBytes: size, Cuts: cuts}, err)
}

func (s *Service) handleTableExport(request *pb.ExportRequest, reply func(*pb.TableExport, error)) {
	spanState, err := s.findExportedSpan(request)
	switch {
	case err != nil:
		reply(nil, err)
		return
	case spanState.HasOrigin():
		reply(nil, rpc.Errorf(rpc.CodeConflict, "%s has records at its origin", spanState.Route))
		return
	case s.tableExportCount == maxTableExportCount:
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "this replica is exporting %d chunks of tables", maxTableExportCount))
		return
	}
	s.tableExportCount++
	tables := s.config.Tables
	s.tablePool.Submit(func() {
		interval := request.GetInterval().Decode()
		chunk, err := tables.Replica.ExportTables(spanState.Generation, interval, s.getChunkBytes(request))
		response := &pb.TableExport{}
		if err != nil {
			err = rpc.Errorf(rpc.CodeUnavailable, "export the tables of %s: %v", spanState.Route, err)
		} else if chunk.Covered != nil {
			response.Import = &pb.ImportCommand{Interval: pb.NewSpan(*chunk.Covered), Data: chunk.Data}
			response.Attachments = attachment.Encode(tables.Attachments.Publish(chunk.Files)...)
		}
		s.executor.Submit(func() {
			s.scheduleWithdrawal(string(response.GetAttachments()))
			reply(response, err)
		})
	})
}

// scheduleWithdrawal ends an export whose target has failed.
func (s *Service) scheduleWithdrawal(attachments string) {
	if attachments == "" {
		s.tableExportCount--
		return
	}
	s.withdrawalTimers[attachments] = s.executor.After(publicationTimeout, func() { s.withdrawTables(attachments) })
}

func (s *Service) handleWithdrawal(request *pb.WithdrawRequest, reply func(*pb.WithdrawResponse, error)) {
	s.withdrawTables(string(request.GetAttachments()))
	reply(&pb.WithdrawResponse{}, nil)
}

func (s *Service) withdrawTables(attachments string) {
	if timer := s.withdrawalTimers[attachments]; timer != nil {
		timer.Stop()
		delete(s.withdrawalTimers, attachments)
		s.tableExportCount--
		descriptors, _ := attachment.Decode([]byte(attachments)) // This replica has encoded them.
		s.config.Tables.Attachments.Withdraw(descriptors)
	}
}
