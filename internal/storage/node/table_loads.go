package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store"
)

const (
	// A replica forgets the pieces of a caller's records after uploadTimeout without a request.
	uploadTimeout = 10 * time.Second
	// It offers the tables that it has built for publicationTimeout. A download that has started outlasts that.
	publicationTimeout = attachment.DistributionTimeout
	// maxPublicationCount bounds the memory of those tables.
	maxPublicationCount = 2 * maxJobCount
)

// loadService builds, stages and commits the tables of restores and imports. The executor of parts owns its fields.
type loadService struct {
	*partService
	builds   *jobTable[*pb.BuildTablesResponse]
	stagings *jobTable[*pb.StageTablesResponse]
	// uploads is by job ID.
	uploads map[uint64]*upload
	// uploadBuffers holds the *[]byte of finished uploads.
	uploadBuffers sync.Pool
	// withdrawals ends each publication, by its encoded attachments.
	withdrawals map[string]func()
}

// upload is the records that a caller has sent so far.
type upload struct {
	records []byte
	timer   platform.Timer
}

func startLoadService(parts *partService) {
	l := &loadService{
		partService: parts, uploads: map[uint64]*upload{}, withdrawals: map[string]func(){},
		builds:   newJobTable(parts.executor, &pb.BuildTablesResponse{IsPending: true}),
		stagings: newJobTable(parts.executor, &pb.StageTablesResponse{IsPending: true}),
	}
	server := parts.backups.node.process.Server
	rpc.Handle(server, api.BuildTables, l.executor, l.buildTables)
	rpc.Handle(server, api.StageTables, l.executor, l.stageTables)
	rpc.Handle(server, api.WithdrawLoad, l.executor, l.withdrawLoad)
	rpc.Handle(server, api.CommitTables, l.executor, l.commitTables)
}

func (l *loadService) buildTables(request *pb.BuildTablesRequest, reply func(*pb.BuildTablesResponse, error)) {
	id := request.GetJobId()
	r, err := l.backups.node.getGroupReplica(request.GetGroup())
	switch {
	case err != nil:
	case request.GetSize() > backuppart.MaxSize || request.GetRevision() > store.MaxRaisedRevision:
		err = rpc.Errorf(rpc.CodeInvalidArgument, "the records exceed %d bytes, or their revision %d",
			backuppart.MaxSize, uint64(store.MaxRaisedRevision))
	case l.builds.hasJob(id):
	case len(l.withdrawals) >= maxPublicationCount || l.uploads[id] == nil && len(l.uploads) >= maxJobCount:
		err = rpc.Errorf(rpc.CodeUnavailable, "this replica holds the tables of too many loads")
	case request.GetLocation() == "":
		if receivedSize := l.addPiece(request); receivedSize < request.GetSize() {
			reply(&pb.BuildTablesResponse{IsPending: true, ReceivedSize: receivedSize}, nil)
			return
		}
	}
	if err != nil {
		reply(nil, err)
		return
	}
	replyWithSize := func(response *pb.BuildTablesResponse, err error) {
		if response.GetIsPending() {
			response = &pb.BuildTablesResponse{IsPending: true, ReceivedSize: request.GetSize()}
		}
		reply(response, err)
	}
	l.builds.serve(id, replyWithSize, func(finish func(*pb.BuildTablesResponse, error)) {
		var records []byte
		if received := l.uploads[id]; received != nil {
			records = received.records
			received.timer.Stop()
			delete(l.uploads, id)
		}
		l.transfers.Submit(func() { finish(l.publishTables(r, request, records), nil) })
	})
}

// addPiece returns the bytes that the upload of request has.
func (l *loadService) addPiece(request *pb.BuildTablesRequest) uint64 {
	id := request.GetJobId()
	received := l.uploads[id]
	if received == nil {
		buffer, isPresent := l.uploadBuffers.Get().(*[]byte)
		if !isPresent || uint64(cap(*buffer)) < request.GetSize() {
			buffer = new(make([]byte, 0, request.GetSize()+request.GetSize()/32))
		}
		received = &upload{records: (*buffer)[:0]}
		l.uploads[id] = received
	} else {
		received.timer.Stop()
	}
	received.timer = l.executor.After(uploadTimeout, func() { delete(l.uploads, id) })
	size := len(received.records)
	if request.GetPieceOffset() == uint64(size) && uint64(size+len(request.GetPiece())) <= request.GetSize() {
		received.records = append(received.records, request.GetPiece()...)
	}
	return uint64(len(received.records))
}

// publishTables blocks on the object storage.
func (l *loadService) publishTables(
	r *replica, request *pb.BuildTablesRequest, records []byte,
) *pb.BuildTablesResponse {
	builder := r.store.NewLoadBuilder(
		request.GetSpan().Decode(), request.GetRevision(), int(request.GetSize())*17/16, r.getBuildShare)
	builder.UseBuffer(r.attachments.TakeBuffer())
	err := l.addRecords(builder, request, records)
	if records != nil {
		l.uploadBuffers.Put(&records)
	}
	files, finishErr := builder.Finish()
	if err := errors.Join(err, finishErr); err != nil || len(files) == 0 {
		return &pb.BuildTablesResponse{Refusal: l.formatRefusal(err)}
	}
	descriptors := r.attachments.Publish(files)
	encoded := string(attachment.Encode(descriptors...))
	l.executor.Submit(func() {
		timer := l.executor.After(publicationTimeout, func() { l.withdrawals[encoded]() })
		l.withdrawals[encoded] = func() {
			timer.Stop()
			delete(l.withdrawals, encoded)
			r.attachments.Withdraw(descriptors)
		}
	})
	return &pb.BuildTablesResponse{Attachments: []byte(encoded)}
}

func (l *loadService) addRecords(builder *store.LoadBuilder, request *pb.BuildTablesRequest, records []byte) error {
	if request.GetLocation() == "" {
		for record, err := range wire.DecodeRecords(records) {
			if err == nil {
				err = builder.Add(&record)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	source, err := l.openLocation(request.GetLocation())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, transferTimeout)
	defer cancel()
	return backuppart.Visit(ctx, source, request.GetSha256(), builder.Add)
}

func (l *loadService) withdrawLoad(request *pb.WithdrawLoadRequest, reply func(*pb.WithdrawLoadResponse, error)) {
	if withdraw := l.withdrawals[string(request.GetAttachments())]; withdraw != nil {
		withdraw()
	}
	reply(&pb.WithdrawLoadResponse{}, nil)
}

// decodeRequest returns the leader of group, and the descriptors in attachments.
func (l *loadService) decodeRequest(group uint32, attachments []byte) (*replica, []attachment.Descriptor, error) {
	descriptors, err := attachment.Decode(attachments)
	if err != nil {
		return nil, nil, rpc.Errorf(rpc.CodeInvalidArgument, "decode the attachments: %v", err)
	}
	r, err := l.backups.getLeader(group)
	return r, descriptors, err
}

func (l *loadService) stageTables(request *pb.StageTablesRequest, reply func(*pb.StageTablesResponse, error)) {
	r, descriptors, err := l.decodeRequest(request.GetGroup(), request.GetAttachments())
	if err == nil && !r.hasMember(request.GetAddress()) {
		err = rpc.Errorf(rpc.CodeConflict, "group %d has no replica at %.200q", r.group, request.GetAddress())
	}
	if err != nil {
		reply(nil, err)
		return
	}
	l.stagings.serve(request.GetJobId(), reply, func(finish func(*pb.StageTablesResponse, error)) {
		// A replica that stops meanwhile never reports.
		isFinished := false
		finishOnce := func(err error) {
			if err != nil {
				err = rpc.Errorf(rpc.CodeConflict, "stage the tables in group %d: %v", r.group, err)
			}
			if !isFinished {
				isFinished = true
				finish(&pb.StageTablesResponse{}, err)
			}
		}
		timer := l.executor.After(2*attachment.DistributionTimeout, func() { finishOnce(context.DeadlineExceeded) })
		r.attachments.Distribute(descriptors, request.GetAddress(), func(err error) {
			l.executor.Submit(func() {
				timer.Stop()
				finishOnce(err)
			})
		})
	})
}

func (r *replica) hasMember(address string) bool {
	return slices.ContainsFunc(r.log.Status().Members, func(member replication.MemberStatus) bool {
		return member.Member.GetAddress() == address
	})
}

func (l *loadService) commitTables(request *pb.CommitTablesRequest, reply func(*pb.TableLoadResult, error)) {
	r, descriptors, err := l.decodeRequest(request.GetGroup(), request.GetAttachments())
	entry, encodeErr := store.EncodeTableLoad(request.GetLoad())
	// Only the log can answer a request for the outcome of an earlier commit.
	isInquiry := len(descriptors) == 0 && request.GetLoad().GetRevision() != 0
	switch {
	case err != nil:
		reply(nil, err)
	case encodeErr != nil:
		reply(nil, l.backups.convertStoreError(encodeErr))
	case isInquiry && !r.CanImportTables():
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "the cluster version of group %d has no loads yet", r.group))
	case !r.CanImportTables() || r.store.IsDiskFull() && !isInquiry:
		reply(&pb.TableLoadResult{Outcome: pb.TableLoadResult_NEEDS_PUTS}, nil)
	default:
		r.log.Propose(replication.Proposal{
			Data: entry, Attachments: descriptors, IsBackground: true,
			Tag: completion(func(encoded []byte, err error) {
				if errors.Is(err, replication.ErrMissingAttachment) {
					reply(nil, rpc.Errorf(rpc.CodeConflict, "%v", err))
					return
				}
				var result pb.TableLoadResult
				reply(&result, l.backups.convertStoreError(errors.Join(err, proto.Unmarshal(encoded, &result))))
			}),
		})
	}
}
