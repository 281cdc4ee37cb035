// Package feedserver answers the readers of feeds on one replica.
//
// Any replica answers from its applied state, without a lease: one that is behind is only late. A request waits until
// it has events or progress that its reader needs. No work of this package runs on the apply executor, and none holds
// the store's lock while it searches or copies events, so no reader delays a write.
package feedserver

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
)

const (
	// passInterval is the least time between two passes over the waiting requests.
	passInterval = 2 * time.Millisecond
	// readerCount is the workers of new requests, which may have to read much.
	readerCount = 2
	// maxLag is the age of the applied log time from which a reader should try another replica.
	maxLag = 250 * time.Millisecond
)

var errTooManyReaders = rpc.Errorf(rpc.CodeUnavailable, "this replica has %d waiting readers; watch through gateways",
	api.MaxPendingChangesCount)

// Store is the part of the store that the server uses.
type Store interface {
	ReadChanges(feedID uint64, pieces []*pb.FeedPiece, listsLockedSpans bool) (*pb.ReadChangesResponse, error)
	IsArchiveFeed(id uint64) bool
	Stamp() wire.Stamp
	GetFeedStamp() wire.Stamp
	LogTime() int64
}

// Log is the part of [replication.Replica] that the server uses.
type Log interface {
	ReadBarrier(done func(term uint64, err error))
	AnnounceCommits()
	Now() int64
	Status() *replication.Status
}

// Config is the environment of a [Server].
type Config struct {
	Platform platform.Platform
	Network  transport.Network
	Server   *rpc.Server
	Group    keyspace.GroupID
	Store    Store
	Log      Log
	// Clock is that of Log.
	Clock *clusterclock.Clock
	// CheckReplica returns an error while the replica's state may be wrong.
	CheckReplica func() error
	// ProposeFloor commits an entry whose stamp exceeds floor. It calls done once, on any executor.
	ProposeFloor func(floor wire.Stamp, done func())
}

// Server serves [api.ReadChanges] and [api.AdvanceStamp]. Its methods are safe for concurrent use.
type Server struct {
	config    Config
	executor  platform.Executor
	readers   platform.Executor
	advancer  advancer
	announcer announcer
	// needsNotification is set while requests wait and no pass is scheduled.
	needsNotification atomic.Bool
	isClosed          atomic.Bool
	pendingCount      atomic.Int64
	sentBytes         atomic.Uint64

	// executor owns these fields.
	waiting      []*poll
	lastPassTime time.Duration
	// deadlineTimer is nil, or runs a pass at or before the first deadline of waiting.
	deadlineTimer platform.Timer
}

// poll is one unanswered request.
type poll struct {
	request *pb.ReadChangesRequest
	// pieces replace those of request, once a search has found nothing for its reader. It ended at or after stamp.
	pieces   []*pb.FeedPiece
	stamp    wire.Stamp
	deadline time.Duration
	reply    func(*pb.ReadChangesResponse, error)
}

// Start registers the methods.
func Start(config Config) *Server {
	s := &Server{
		config:   config,
		executor: config.Platform.NewExecutor("feed"),
		readers:  config.Platform.NewPool("feed-read", readerCount),
	}
	s.advancer = advancer{Server: s, calls: rpc.NewClient(config.Platform, config.Network, s.executor)}
	s.announcer.Server = s
	rpc.HandleWithLogin(config.Server, api.ReadChanges, s.readers, s.readChanges)
	rpc.Handle(config.Server, api.AdvanceStamp, s.executor, s.advancer.serveAdvance)
	return s
}

// Close fails the waiting requests.
func (s *Server) Close() {
	s.isClosed.Store(true)
	s.config.Server.Unregister(api.ReadChanges.Name, api.AdvanceStamp.Name)
	s.executor.Submit(s.runPass)
	// A request that is on its way to an executor still needs its reply.
	s.executor.After(api.MaxChangesWait, func() {
		s.advancer.calls.Close()
		s.readers.Close()
		s.executor.Close()
	})
}

// Stats are a server's figures.
type Stats struct {
	PendingCount int64
	SentBytes    uint64
}

// GetStats returns the unanswered requests, and the size of the events in all answers.
func (s *Server) GetStats() Stats {
	return Stats{PendingCount: s.pendingCount.Load(), SentBytes: s.sentBytes.Load()}
}

// ObserveClusterStamp takes a stamp that some group has reached.
func (s *Server) ObserveClusterStamp(stamp wire.Stamp) { s.advancer.clusterStamps.Observe(stamp) }

// NotifyEntry reports that the store's state has changed. It never blocks.
func (s *Server) NotifyEntry() {
	s.announcer.notifyEntry()
	s.requestPass()
}

func (s *Server) requestPass() {
	if s.needsNotification.Load() && s.needsNotification.Swap(false) {
		s.executor.Submit(s.schedulePass)
	}
}

func (s *Server) readChanges(
	login *users.Login, request *pb.ReadChangesRequest, reply func(*pb.ReadChangesResponse, error),
) {
	p := &poll{
		request:  request,
		pieces:   request.GetPieces(),
		deadline: s.config.Platform.Monotonic() + api.MaxChangesWait,
		reply:    reply,
	}
	pendingCount := s.pendingCount.Add(1)
	hasCurrentUsers, newerUsers := login.CheckUsersVersions(api.GetUsersVersions(request))
	switch err := api.AuthorizeChanges(login, request); {
	case err != nil:
		s.answer(p, nil, err)
	case newerUsers != nil:
		s.answer(p, &pb.ReadChangesResponse{NewerUsers: newerUsers}, nil)
	case !hasCurrentUsers:
		s.answer(p, nil, api.ErrOutdatedUsers)
	case keyspace.GroupID(request.GetGroup()) != s.config.Group:
		s.answer(p, nil, rpc.Errorf(rpc.CodeUnavailable, "this replica is in group %d, not in group %d",
			s.config.Group, request.GetGroup()))
	case pendingCount > 2*api.MaxPendingChangesCount:
		s.answer(p, nil, errTooManyReaders)
	case api.NeedsLeader(request):
		s.config.Log.ReadBarrier(func(_ uint64, err error) {
			if err != nil {
				s.answer(p, nil, rpc.NewNotLeaderError(s.config.Log.Status().LeaderAddress))
			} else {
				s.readers.Submit(func() { s.startPoll(p) })
			}
		})
	default:
		s.startPoll(p)
	}
}

func (s *Server) startPoll(p *poll) {
	if s.tryAnswer(p) {
		return
	}
	// The readers of many waiting requests may have ended, so those must not block one that needs no wait.
	if s.pendingCount.Load() > api.MaxPendingChangesCount {
		s.answer(p, nil, errTooManyReaders)
		return
	}
	s.executor.Submit(func() {
		s.waiting = append(s.waiting, p)
		s.awaitEntry(p.stamp)
	})
}

// awaitEntry makes a pass follow the first entry after stamp, and the first deadline.
func (s *Server) awaitEntry(stamp wire.Stamp) {
	if len(s.waiting) == 0 {
		return
	}
	if s.deadlineTimer == nil {
		s.deadlineTimer = s.executor.After(s.waiting[0].deadline-s.config.Platform.Monotonic(), func() {
			s.deadlineTimer = nil
			s.runPass()
		})
	}
	s.needsNotification.Store(true)
	if s.config.Store.Stamp() != stamp || s.isClosed.Load() {
		s.requestPass()
	}
}

func (s *Server) schedulePass() {
	if delay := s.lastPassTime + passInterval - s.config.Platform.Monotonic(); delay > 0 {
		s.executor.After(delay, s.runPass)
	} else {
		s.runPass()
	}
}

func (s *Server) runPass() {
	stamp := s.config.Store.Stamp()
	now := s.config.Platform.Monotonic()
	if !slices.ContainsFunc(s.waiting, func(p *poll) bool { return s.needsSearch(p, stamp, now) }) {
		s.awaitEntry(stamp)
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(p *poll) bool { return s.needsSearch(p, stamp, now) && s.tryAnswer(p) })
	s.lastPassTime = s.config.Platform.Monotonic()
	s.awaitEntry(stamp)
}

func (s *Server) needsSearch(p *poll, stamp wire.Stamp, now time.Duration) bool {
	return p.stamp != stamp || now >= p.deadline || s.isClosed.Load()
}

// tryAnswer answers p, unless it should wait, and reports whether it did.
func (s *Server) tryAnswer(p *poll) bool {
	p.stamp = s.config.Store.Stamp()
	response, err := s.searchChanges(p)
	if err != nil || response.GetExpiryReason() != "" {
		s.answer(p, response, err)
		return true
	}
	s.advancer.requestAdvance(p.request)
	isDue := s.config.Platform.Monotonic() >= p.deadline
	if !isDue && !isUseful(p.request, response) {
		p.pieces = response.GetPieces()
		return false
	}
	clock := s.config.Clock.Read()
	response.NowMs = cmp.Or(clock.Time, s.config.Log.Now())
	response.AcceptedMs = clock.GetAcceptedTime()
	response.PrefersOtherReplica = s.prefersOtherReplica(response.NowMs)
	s.answer(p, response, nil)
	return true
}

func (s *Server) searchChanges(p *poll) (*pb.ReadChangesResponse, error) {
	err := s.config.CheckReplica()
	if s.isClosed.Load() {
		err = errors.New("the replica has stopped")
	}
	var response *pb.ReadChangesResponse
	if err == nil {
		response, err = s.config.Store.ReadChanges(p.request.GetFeedId(), p.pieces, p.request.GetListsLockedSpans())
	}
	if err == nil && !p.request.GetAcceptsExtensions() {
		response.Blocks, err = wire.RemoveEventExtensions(response.Blocks)
	}
	switch {
	case p.request.GetLacksBackupRole() && s.config.Store.IsArchiveFeed(p.request.GetFeedId()):
		return nil, rpc.Errorf(rpc.CodePermissionDenied, "the feed of an archive requires role backup")
	case errors.Is(err, wire.ErrEventNeedsExtension):
		return &pb.ReadChangesResponse{ExpiryReason: err.Error()}, nil
	case errors.Is(err, feed.ErrOutsideFeed):
		return nil, rpc.Errorf(rpc.CodeInvalidArgument, "%v", err)
	case err != nil:
		return nil, rpc.Errorf(rpc.CodeUnavailable, "read the changes of group %d: %v", s.config.Group, err)
	}
	return response, nil
}

// isUseful reports whether response has something that the reader of request waits for.
func isUseful(request *pb.ReadChangesRequest, response *pb.ReadChangesResponse) bool {
	hasMoved := slices.ContainsFunc(response.Pieces, func(piece *pb.FeedPiece) bool {
		return piece.Group != request.Group
	})
	hasPosition := request.IsLinearizable || api.NeedsLeader(request) &&
		slices.ContainsFunc(response.Pieces, func(piece *pb.FeedPiece) bool { return piece.Position != 0 })
	oldWatermark, oldTime := findLowestProgress(request.Pieces)
	newWatermark, newTime := findLowestProgress(response.Pieces)
	hasLogTime := response.LogTimeMs != 0 && response.LogTimeMs >= request.MinTimeMs
	return len(response.Blocks) > 0 || response.IsTruncated || hasMoved || hasPosition || hasLogTime ||
		oldWatermark < min(newWatermark, request.MinWatermark) || oldTime < min(newTime, request.MinTimeMs)
}

func findLowestProgress(pieces []*pb.FeedPiece) (watermark uint64, timeMs int64) {
	watermark = math.MaxUint64
	timeMs = math.MaxInt64
	for _, piece := range pieces {
		watermark = min(watermark, piece.GetWatermark())
		timeMs = min(timeMs, piece.GetTimeMs())
	}
	return watermark, timeMs
}

// prefersOtherReplica is true on a replica that may be behind, which an idle one cannot tell, and on a leader with a
// healthy follower.
func (s *Server) prefersOtherReplica(now int64) bool {
	status := s.config.Log.Status()
	if !status.IsLeader {
		return now-s.config.Store.LogTime() > maxLag.Milliseconds()
	}
	return slices.ContainsFunc(status.Members, func(member replication.MemberStatus) bool {
		return member.Member.GetAddress() != status.LeaderAddress && member.Reachable && !member.Suspect && !member.Stalled
	})
}

func (s *Server) answer(p *poll, response *pb.ReadChangesResponse, err error) {
	s.pendingCount.Add(-1)
	s.sentBytes.Add(uint64(len(response.GetBlocks())))
	p.reply(response, err)
}
