package node

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

// maxBackupPageBytes bounds a page of a pin, and the idempotency records of one entry. Either may
// exceed it by one record.
const maxBackupPageBytes = 2 << 20

// backupService serves the calls of backups and restores.
type backupService struct {
	node  *Node
	parts *partService
	// reader blocks on the disk.
	reader platform.Executor
	// barrier never blocks, because every group's writes wait for it. It owns the fields below.
	barrier platform.Executor
	// pausedPin is the attempt of the last pause, until its marker or release. It is 0 otherwise.
	pausedPin store.PinID
	// nextPauseTime is the monotonic time from which another pause may begin.
	nextPauseTime time.Duration
	// readBudgetTime is the monotonic time at which the backup role has its whole budget of pauses again.
	readBudgetTime time.Duration
}

func startBackupService(n *Node) *backupService {
	host := n.config.Platform
	b := &backupService{node: n, reader: host.NewExecutor("backup-read"), barrier: host.NewExecutor("backup")}
	b.parts = startPartService(b)
	startLoadService(b.parts)
	rpc.HandleWithLogin(n.process.Server, api.PauseLog, b.barrier, b.pauseLog)
	rpc.HandleWithLogin(n.process.Server, api.MarkLog, b.barrier, b.markLog)
	rpc.Handle(n.process.Server, api.ReleasePin, b.barrier, b.releasePin)
	rpc.Handle(n.process.Server, api.RestoreIdempotency, b.barrier, b.restoreIdempotency)
	rpc.Handle(n.process.Server, api.DescribePin, b.reader, b.describePin)
	rpc.Handle(n.process.Server, api.ReadPin, b.reader, b.readPin)
	return b
}

func (b *backupService) close() {
	b.parts.close()
	b.reader.Close()
	b.barrier.Close()
}

// getPinReplica is [Node.getGroupReplica] for a read of a pin, which holds any wrong data of its replica.
func (b *backupService) getPinReplica(group uint32) (*replica, error) {
	r, err := b.node.getGroupReplica(group)
	if err == nil && r.awaitsRebuild.Load() {
		return nil, b.convertStoreError(errAwaitsRebuild)
	}
	return r, err
}

func (b *backupService) getLeader(group uint32) (*replica, error) {
	r, err := b.node.getGroupReplica(group)
	if err != nil {
		return nil, err
	}
	if isLeader, address := r.GetLeader(); !isLeader {
		return nil, rpc.NewNotLeaderError(address)
	}
	if r.IsForced() {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "group %d was forced, and its recovery has not ended", group)
	}
	return r, nil
}

func (b *backupService) pauseLog(login *users.Login, request *pb.PauseLogRequest, reply func(*pb.LogPosition, error)) {
	r, err := b.getLeader(request.GetPin().GetGroup())
	timeout := time.Duration(request.GetTimeoutNanos())
	now := b.node.config.Platform.Monotonic()
	switch {
	case err != nil:
		reply(nil, err)
	case timeout < 0 || timeout > api.MaxLogPause || request.GetPin().GetId() == 0:
		reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "a pause needs a pin ID and at most %s", api.MaxLogPause))
	case now < b.nextPauseTime:
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "the last pause began less than %s ago", api.MinLogPauseInterval))
	case !login.CanWrite() && b.readBudgetTime-now > api.ReadPauseBurst*api.ReadPauseDivisor:
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "the backup role may pause writes for only 1/%d of the time",
			api.ReadPauseDivisor))
	case timeout == 0:
		reply(&pb.LogPosition{}, nil)
	default:
		b.pausedPin = store.PinID(request.GetPin().GetId())
		b.nextPauseTime = now + api.MinLogPauseInterval
		if !login.CanWrite() {
			b.readBudgetTime = max(b.readBudgetTime, now) + timeout*api.ReadPauseDivisor
		}
		r.log.PauseProposals(timeout, func(last statemachine.Position, err error) {
			if err != nil {
				err = rpc.NewNotLeaderError("")
			}
			reply(&pb.LogPosition{
				Index: last.Index, Term: last.Term, AppliedStamp: uint64(r.store.Stamp()), NowMs: r.log.Now(),
			}, err)
		})
	}
}

func (b *backupService) markLog(
	login *users.Login, request *pb.MarkLogRequest, reply func(*pb.MarkLogResponse, error),
) {
	id := store.PinID(request.GetPin().GetId())
	r, err := b.getLeader(request.GetPin().GetGroup())
	if err == nil && (id == 0 || id != b.pausedPin) {
		err = rpc.Errorf(rpc.CodeConflict, "the log was not paused for pin %s", id)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	b.pausedPin = 0
	last := statemachine.Position{Index: request.GetLast().GetIndex(), Term: request.GetLast().GetTerm()}
	if request.GetCutStamp() != 0 {
		markCut(r, login, last, wire.Stamp(request.GetCutStamp()), reply)
		return
	}
	hasFollower := slices.ContainsFunc(r.log.Status().Members, func(member replication.MemberStatus) bool {
		return member.Member.GetReplicaId() != r.id && !member.Member.GetLearner()
	})
	r.log.ProposeAfter(last, replication.Proposal{
		Data: store.Marker{PinID: id, PinsOnProposer: !hasFollower}.Encode(),
		Tag:  completion(func(_ []byte, err error) { reply(&pb.MarkLogResponse{}, err) }),
	})
}

// markCut ends a pause with an entry that separates the stamps up to cut from all higher ones.
func markCut(
	r *replica, login *users.Login, last statemachine.Position, cut wire.Stamp, reply func(*pb.MarkLogResponse, error),
) {
	if limited, isAccepted := cut.Limit(r.log.Now(), login.CanWrite()); !isAccepted || limited != cut ||
		r.store.Stamp() == 0 {
		r.log.ResumeProposals()
		reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "group %d refuses the stamp %d of this caller", r.group, cut))
		return
	}
	r.log.ProposeAfter(last, replication.Proposal{
		Data: store.EncodeStampFloor(cut),
		Tag: completion(func(_ []byte, err error) {
			if err == nil && r.store.GetPrecedingStamp() > cut {
				err = rpc.Errorf(rpc.CodeConflict, "group %d had passed the stamp %d before its pause", r.group, cut)
			}
			reply(&pb.MarkLogResponse{}, err)
		}),
	})
}

func (b *backupService) releasePin(name *pb.PinName, reply func(*pb.ReleasePinResponse, error)) {
	r, err := b.node.getGroupReplica(name.GetGroup())
	if err != nil {
		reply(nil, err)
		return
	}
	id := store.PinID(name.GetId())
	if id == b.pausedPin {
		b.pausedPin = 0
		r.log.ResumeProposals()
	}
	r.store.ReleasePin(id)
	reply(&pb.ReleasePinResponse{}, nil)
}

func (b *backupService) describePin(name *pb.PinName, reply func(*pb.PinDescription, error)) {
	r, err := b.getPinReplica(name.GetGroup())
	if err != nil {
		reply(nil, err)
		return
	}
	description, err := r.store.DescribePin(store.PinID(name.GetId()))
	usesLoans := len(description.GetLoans())+len(description.GetPendingRecords()) > 0
	if usesLoans && !version.Loans.IsEnabled(name.GetMaxClusterVersion()) { // The caller would ignore both fields.
		reply(nil, rpc.Errorf(rpc.CodeFailed,
			"the backup command of release 0.2.0 cannot capture transactions on hot keys; use that of release %s",
			version.Number))
		return
	}
	reply(description, b.convertStoreError(err))
}

func (b *backupService) readPin(request *pb.ReadPinRequest, reply func(*pb.PinPage, error)) {
	page, err := b.readPage(request, int(min(request.GetMaxBytes(), maxBackupPageBytes)), nil)
	if delay := b.node.pacer.Reserve(len(page.GetRecords())); err == nil && delay > 0 {
		b.parts.executor.After(delay, func() { reply(page, nil) })
	} else {
		reply(page, err)
	}
}

func (b *backupService) readPage(request *pb.ReadPinRequest, maxBytes int, buffer []byte) (*pb.PinPage, error) {
	r, err := b.getPinReplica(request.GetPin().GetGroup())
	if err != nil {
		return nil, err
	}
	page, err := r.store.ReadPin(
		store.PinID(request.GetPin().GetId()), request.GetSection(), request.GetSpan().Decode(), request.GetCursor(),
		maxBytes, request.GetIdempotencyExtensions(), buffer,
	)
	return page, b.convertStoreError(err)
}

func (b *backupService) restoreIdempotency(
	request *pb.RestoreIdempotencyRequest, reply func(*pb.RestoreIdempotencyResponse, error),
) {
	r, err := b.getLeader(request.GetGroup())
	switch {
	case err != nil:
		reply(nil, err)
	case len(request.GetRecords()) > 2*maxBackupPageBytes:
		reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "the records exceed %d bytes", 2*maxBackupPageBytes))
	case r.IsOverloaded() || r.store.IsDiskFull():
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "group %d is overloaded or short of disk space", r.group))
	default:
		r.log.Propose(replication.Proposal{
			Data: store.EncodeFencedIdempotency(request.GetRecords(), request.GetRestoreEpoch()), IsBackground: true,
			Tag: completion(func(_ []byte, err error) {
				if errors.Is(err, wire.ErrFenced) {
					reply(&pb.RestoreIdempotencyResponse{IsFenced: true}, nil)
					return
				}
				reply(&pb.RestoreIdempotencyResponse{}, b.convertStoreError(err))
			}),
		})
	}
}

// convertStoreError makes the caller try another replica, unless that cannot help.
func (b *backupService) convertStoreError(err error) error {
	code := rpc.CodeUnavailable
	switch {
	case err == nil:
		return nil
	case errors.Is(err, store.ErrNotServed):
		code = rpc.CodeConflict
	case errors.Is(err, wire.ErrMalformed) && !errors.Is(err, store.ErrCorrupt):
		code = rpc.CodeInvalidArgument
	}
	return rpc.Errorf(code, "node %s: %v", b.node.config.Name, err)
}
