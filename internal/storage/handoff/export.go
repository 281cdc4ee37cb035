package handoff

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// maxExportBytes limits the size that an export may ask for.
const maxExportBytes = 4 << 20

// export is the source's work for one [pb.ExportRequest].
//
// It needs no leadership check. The span is immutable from the fence to the delete, and the delete follows the
// target's last import, so a result read during the delete is never imported. The same holds for the copy at
// the span's origin, which is deleted after this one.
type export struct {
	service   *Service
	request   *pb.ExportRequest
	spanState *ownership.SpanState
	interval  keyspace.Span
	maxBytes  int
	reply     func(*pb.ImportCommand, error)
}

// findExportedSpan returns the state of the span of request, if the replica may export it.
func (s *Service) findExportedSpan(request *pb.ExportRequest) (*ownership.SpanState, error) {
	route := request.GetRoute().Decode()
	state := s.config.Replica.Ownership()
	switch interval := request.GetInterval().Decode(); {
	case interval.IsEmpty() || !route.Covers(interval):
		return nil, rpc.Errorf(rpc.CodeInvalidArgument, "the interval is empty or outside %s", route)
	case s.config.Replica.IsForced(): // Its Release may be one that the lost log has replaced.
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the log of the source of %s was forced", route)
	case !state.IsReleased(route):
		return nil, rpc.Errorf(rpc.CodeUnavailable, "this replica has not applied the release of %s", route)
	default:
		return state.Find(route.Start), nil
	}
}

func (s *Service) handleExport(request *pb.ExportRequest, reply func(*pb.ImportCommand, error)) {
	route := request.GetRoute().Decode()
	spanState, err := s.findExportedSpan(request)
	e := &export{
		service: s, request: request, spanState: spanState, interval: request.GetInterval().Decode(),
		maxBytes: int(min(max(request.GetMaxBytes(), 1), maxExportBytes)), reply: reply,
	}
	switch {
	case err != nil:
		reply(nil, err)
	case len(request.GetKeys()) > 0:
		s.fetchPool.Submit(e.fetchRecords)
	case request.GetDividesInterval():
		s.exportPool.Submit(e.divideInterval)
	case request.GetIsSize():
		s.estimateWithOrigins(e.interval, func(size uint64, err error) {
			e.sendReply(&pb.ImportCommand{IntervalBytes: size}, err)
		})
	case request.GetIsTransactions():
		s.fetchPool.Submit(func() {
			e.finish(s.config.Replica.ExportTransactions(route.Generation, e.interval, request.GetCursor(), e.maxBytes))
		})
	case request.GetIsResults(): // A Release may wait for them, so they do not queue behind the chunks of all targets.
		s.fetchPool.Submit(func() {
			e.finish(s.config.Replica.ExportResults(route.Generation, e.interval, request.GetCursor(), e.maxBytes))
		})
	default:
		e.exportRecords()
	}
}

// exportRecords runs on the service's executor. Its chunk ends where the need for the origin changes.
func (e *export) exportRecords() {
	replica := e.service.config.Replica
	generation := e.spanState.Generation
	imported, isImported := e.spanState.Imported.Find(e.interval.Start)
	if isImported {
		e.interval = e.interval.Intersect(imported)
	}
	if isImported || !e.spanState.HasOrigin() {
		e.service.exportPool.Submit(func() {
			e.finish(replica.Export(generation, e.interval, e.request.GetCursor(), e.maxBytes))
		})
		return
	}
	e.interval, _ = e.spanState.Imported.FindFirstGap(e.interval)
	e.callOrigin(nil, func(command *pb.ImportCommand) {
		origin := Chunk{Covered: command.GetInterval().Decode(), Cursor: command.GetCursor(), Data: command.GetData()}
		e.finish(replica.ExportOverOrigin(generation, e.interval, e.request.GetCursor(), e.maxBytes, origin))
	})
}

// fetchRecords runs on the fetch pool.
func (e *export) fetchRecords() {
	replica := e.service.config.Replica
	fetched, err := replica.Fetch(e.spanState.Generation, e.interval, e.request.GetKeys(), e.maxBytes)
	if err != nil || len(fetched.OriginKeys) == 0 {
		e.finishFetch(fetched, err)
		return
	}
	e.service.executor.Submit(func() {
		e.callOrigin(fetched.OriginKeys, func(command *pb.ImportCommand) {
			fetched.IsTruncated = fetched.IsTruncated || command.GetIsTruncated()
			if len(command.GetData()) > 0 || command.GetIsTruncated() {
				fetched.Data, err = replica.MergeFetches(fetched.Data, command.GetData(), command.GetIsTruncated())
			}
			e.finishFetch(fetched, err)
		})
	})
}

// callOrigin repeats the request at the span's origin, for keys if they are set. It runs on the service's
// executor, and runs merge on a pool unless the call fails.
func (e *export) callOrigin(keys []byte, merge func(*pb.ImportCommand)) {
	s := e.service
	origin := e.spanState.Origin
	request := &pb.ExportRequest{
		Route: pb.NewRoute(origin), Interval: pb.NewSpan(e.interval), MaxBytes: uint32(e.maxBytes),
		Cursor: e.request.GetCursor(), Keys: keys,
	}
	client := s.sweepClient
	pool := s.exportPool
	if len(keys) > 0 {
		pool = s.fetchPool
	}
	if len(keys) > 0 || e.maxBytes <= pullBytes {
		client = s.priorityClient
	}
	source := s.getSource(origin.SourceGroup, s.config.Replica.Ownership().GetAddresses(origin.SourceGroup))
	handleAnswer := func(command *pb.ImportCommand, err error) {
		if err != nil {
			e.finish(Chunk{}, err)
			return
		}
		pool.Submit(func() { merge(command) })
	}
	if len(keys) == 0 && e.maxBytes >= firstSpanChunkBytes {
		source.exportFromAnyReplica(client, request, handleAnswer)
	} else {
		source.export(client, e.spanState.ID, request, handleAnswer)
	}
}

func (e *export) finishFetch(fetched FetchResult, err error) {
	e.sendReply(&pb.ImportCommand{
		Interval: pb.NewSpan(e.interval), Data: fetched.Data, IsSparse: true, IsTruncated: fetched.IsTruncated,
	}, err)
}

func (e *export) finish(chunk Chunk, err error) {
	if len(chunk.Cursor) > 0 {
		chunk.Covered = keyspace.KeySpan(e.interval.Start)
	}
	e.sendReply(&pb.ImportCommand{
		Interval: pb.NewSpan(chunk.Covered), Data: chunk.Data, Cursor: chunk.Cursor, IsResults: e.request.GetIsResults(),
		IsTransactions: e.request.GetIsTransactions(), HasUnconfirmedOrigin: e.spanState.HasOrigin(),
	}, err)
}

func (e *export) sendReply(command *pb.ImportCommand, err error) {
	if err != nil {
		e.reply(nil, rpc.Errorf(rpc.CodeUnavailable, "export %s: %v", e.request.GetRoute().Decode(), err))
		return
	}
	e.reply(command, nil)
}
