// Package scrub reads all of a group's data in the background, and compares its replicas.
//
// The leader proposes a round: a log entry that names where to read. Each replica captures that part
// of its store at the entry, reads it without delaying the log, and keeps a digest. The read verifies
// the checksums of data that no client uses. The leader then collects the digests. A replica whose
// digest alone differs, beside at least two healthy voters, stops serving and is rebuilt. Any other
// difference erases nothing, and is reported until it ends. See journal/design/scrub.md.
package scrub

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// Config is the environment of a [Service].
type Config struct {
	Platform  platform.Platform
	Network   transport.Network
	Server    *rpc.Server
	ReplicaID uint64
	Store     *store.Store
	Log       *replication.Replica
	Logger    *slog.Logger
	Metrics   *Metrics
	// RequestRebuild takes the replica out of service, and discards its data once its peers are healthy.
	RequestRebuild func(cause error)
	// RoundInterval is the time between rounds. If it is 0, it follows the size of the store.
	RoundInterval time.Duration
}

// Service is one replica's part in the scrub. Its methods are safe for concurrent use and do not block.
type Service struct {
	config Config
	// reader computes digests, and blocks on the disk.
	reader platform.Executor

	// executor owns the fields below.
	executor platform.Executor
	client   *rpc.Client
	// digest is that of the last round that the replica has read, or nil.
	digest *pb.Digest
	// passRoundCount is the rounds that the replica has read since the end of a pass. Followers count too, so
	// that a change of leader does not slow a late pass.
	passRoundCount int
	// isRejected is set while the replica waits for its rebuild, which may take several rounds.
	isRejected bool
}

// Start serves the replica's digests, and runs rounds whenever the replica leads.
func Start(config Config) *Service {
	s := &Service{
		config: config, reader: config.Platform.NewExecutor("scrub-read"), executor: config.Platform.NewExecutor("scrub"),
	}
	rpc.Handle(config.Server, api.GetDigest, s.executor, s.handleGetDigest)
	rpc.Handle(config.Server, api.RejectDigest, s.executor, s.handleRejectDigest)
	s.client = rpc.NewClient(config.Platform, config.Network, s.executor)
	(&coordinator{service: s}).scheduleRound()
	return s
}

// Close stops the service. A read that has started may still be running.
func (s *Service) Close() {
	s.config.Server.Unregister(api.GetDigest.Name, api.RejectDigest.Name)
	s.executor.Close()
	s.reader.Close()
	s.client.Close()
	s.config.Metrics.hasMismatch.Set(0)
}

// NotifyRound must be called after the store has applied a round.
func (s *Service) NotifyRound() {
	s.reader.Submit(func() {
		digest, err := s.config.Store.ComputeDigest()
		switch {
		case err == nil:
			s.config.Metrics.readBytes.Add(float64(digest.GetReadBytes()))
			s.executor.Submit(func() { s.recordDigest(digest) })
		case !errors.Is(err, store.ErrNoCapture) && !errors.Is(err, store.ErrClosed):
			s.config.Logger.Warn("the scrub could not read the store", "error", err)
		}
	})
}

func (s *Service) recordDigest(digest *pb.Digest) {
	s.digest = digest
	s.passRoundCount++
	if len(digest.GetEnd()) == 0 {
		s.passRoundCount = 0
	}
}

func (s *Service) handleGetDigest(request *pb.GetDigestRequest, reply func(*pb.Digest, error)) {
	if request.GetReplicaId() != s.config.ReplicaID || s.digest == nil || s.digest.GetRoundId() != request.GetRoundId() {
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "replica %d has no digest of round %016x for replica %d",
			s.config.ReplicaID, request.GetRoundId(), request.GetReplicaId()))
		return
	}
	reply(s.digest, nil)
}

// handleRejectDigest is harmless when it is late: a replica that was rebuilt has another digest.
func (s *Service) handleRejectDigest(request *pb.RejectDigestRequest, reply func(*pb.RejectDigestResponse, error)) {
	digest := request.GetDigest()
	isOwnDigest := request.GetReplicaId() == s.config.ReplicaID && s.digest != nil && proto.Equal(s.digest, digest)
	if isOwnDigest && !s.isRejected {
		s.isRejected = true
		s.config.Metrics.divergences.Inc()
		s.config.RequestRebuild(
			fmt.Errorf("the other replicas contradict hash %016x of scrub round %016x", digest.GetHash(), digest.GetRoundId()))
	}
	reply(&pb.RejectDigestResponse{}, nil)
}
