package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/backuppart"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// partPageBytes is the records that a node reads and compresses between two pauses. They mostly fit in one block.
	partPageBytes = 240 << 10
	// After pageTimeout without a page, callers are sent to another replica.
	pageTimeout = 5 * time.Second
	// bufferRetention is how long a node keeps the memory of its last parts.
	bufferRetention = 5 * time.Second
	// A small object gets lockTimeout, and a part transferTimeout.
	lockTimeout, transferTimeout = 15 * time.Second, 10 * time.Minute
)

// partService writes and verifies the files of backups at [Config.BackupRoots].
type partService struct {
	backups *backupService
	// executor owns the tables and readQueue. transfers blocks on the object storage.
	executor, transfers platform.Executor
	writes              *jobTable[*pb.WritePartResponse]
	verifications       *jobTable[*pb.VerifyPartResponse]
	// readQueue is the writes that have yet to read their pages. Only the first reads, so that its pin does not seek.
	readQueue []*partWrite
	// lastPageTime is the monotonic time at which readQueue last began or read a page.
	lastPageTime atomic.Int64
	// idleBuffers is those of finished writes. Unlike in a sync.Pool they survive collections, until idleTimer fires.
	idleBuffers []*partBuffers
	idleTimer   platform.Timer
	// ctx ends with the service.
	ctx    context.Context
	cancel context.CancelFunc
}

func startPartService(backups *backupService) *partService {
	n := backups.node
	p := &partService{
		backups: backups, executor: n.config.Platform.NewExecutor("backup-jobs"),
		transfers: n.config.Platform.NewPool("backup-transfer", maxJobCount),
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.writes = newJobTable(p.executor, &pb.WritePartResponse{IsPending: true})
	p.verifications = newJobTable(p.executor, &pb.VerifyPartResponse{IsPending: true})
	rpc.Handle(n.process.Server, api.WritePart, p.executor, p.writePart)
	rpc.Handle(n.process.Server, api.VerifyPart, p.executor, p.verifyPart)
	return p
}

func (p *partService) close() {
	p.cancel()
	p.executor.Close()
	p.transfers.Close()
}

// openLocation returns the store at location, if that is within a root.
func (p *partService) openLocation(location string) (objectstore.Store, error) {
	for _, root := range p.backups.node.config.BackupRoots {
		if location == root.Locate("") {
			return root, nil
		}
		name, isWithin := strings.CutPrefix(location, strings.TrimSuffix(root.Locate(""), "/")+"/")
		if isWithin && objectstore.CheckName(name) == nil {
			return root.Sub(name), nil
		}
	}
	return nil, errors.New("the location is outside its --backup-location")
}

func (p *partService) formatRefusal(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf("node %s: %v", p.backups.node.config.Name, err)
}

func (p *partService) verifyPart(request *pb.VerifyPartRequest, reply func(*pb.VerifyPartResponse, error)) {
	p.verifications.serve(request.GetJobId(), reply, func(finish func(*pb.VerifyPartResponse, error)) {
		p.transfers.Submit(func() {
			ctx, cancel := context.WithTimeout(p.ctx, transferTimeout)
			defer cancel()
			source, err := p.openLocation(request.GetLocation())
			if err == nil {
				err = backuppart.Verify(ctx, source, request.GetSha256())
			}
			finish(&pb.VerifyPartResponse{Refusal: p.formatRefusal(err)}, nil)
		})
	})
}

// partWrite is one job of [api.WritePart]. Its request advances with each page.
type partWrite struct {
	*partService
	request     *pb.WritePartRequest
	finish      func(*pb.WritePartResponse, error)
	destination objectstore.Store
	*partBuffers
	// readSize includes expired records.
	readSize int
}

// partBuffers is the memory of one write.
type partBuffers struct {
	builder      backuppart.Builder
	page, merged []byte
}

func (p *partService) takeBuffers() *partBuffers {
	if len(p.idleBuffers) == 0 {
		return &partBuffers{}
	}
	buffers := p.idleBuffers[0]
	p.idleBuffers = slices.Delete(p.idleBuffers, 0, 1)
	buffers.builder.Reset()
	return buffers
}

func (p *partService) returnBuffers(buffers *partBuffers) {
	p.idleBuffers = append(p.idleBuffers, buffers)
	if p.idleTimer != nil {
		p.idleTimer.Stop()
	}
	p.idleTimer = p.executor.After(bufferRetention, func() { p.idleBuffers = nil })
}

func (p *partService) writePart(request *pb.WritePartRequest, reply func(*pb.WritePartResponse, error)) {
	if request.GetRead() == nil || len(request.GetNewerRecords()) > 2*maxBackupPageBytes {
		reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "a part needs a span, and at most %d bytes of newer records",
			2*maxBackupPageBytes))
		return
	}
	host := p.backups.node.config.Platform
	if len(p.readQueue) > 0 && host.Monotonic()-time.Duration(p.lastPageTime.Load()) > pageTimeout {
		reply(nil, p.backups.convertStoreError(fmt.Errorf("the read of a page has taken over %s", pageTimeout)))
		return
	}
	p.writes.serve(request.GetJobId(), reply, func(finish func(*pb.WritePartResponse, error)) {
		write := &partWrite{partService: p, request: request, finish: finish}
		p.transfers.Submit(func() {
			if err := write.openDestination(); err != nil {
				finish(&pb.WritePartResponse{Refusal: p.formatRefusal(err)}, nil)
				return
			}
			p.executor.Submit(func() {
				write.partBuffers = p.takeBuffers()
				p.readQueue = append(p.readQueue, write)
				if len(p.readQueue) == 1 {
					p.lastPageTime.Store(int64(host.Monotonic()))
					p.backups.reader.Submit(write.readPage)
				}
			})
		})
	})
}

// openDestination checks the lock. That shows that the caller may write to the location itself, that its backup has not
// ended, and that a path is the same directory on both machines.
func (w *partWrite) openDestination() (err error) {
	w.destination, err = w.openLocation(w.request.GetLocation())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(w.ctx, lockTimeout)
	defer cancel()
	lock, err := objectstore.Read(ctx, w.destination, backuppart.LockName, int64(len(w.request.GetLock())))
	if err == nil && (len(lock) == 0 || !bytes.Equal(lock, w.request.GetLock())) {
		return fmt.Errorf("%s is the lock of another backup", w.destination.Locate(backuppart.LockName))
	}
	return err
}

// readPage runs on the reader of the backup service.
func (w *partWrite) readPage() {
	read := w.request.GetRead()
	partBytes := int(min(int64(read.GetMaxBytes()), w.backups.node.config.MemoryBudget/chunkBudgetDivisor,
		backuppart.TargetSize))
	page, err := w.backups.readPage(read, min(partBytes, partPageBytes), w.page)
	if w.readSize == 0 && len(page.GetCursor()) > 0 {
		w.builder.Grow(partBytes)
	}
	if err == nil {
		err = w.addPage(page)
	}
	w.lastPageTime.Store(int64(w.backups.node.config.Platform.Monotonic()))
	delay := w.backups.node.pacer.Reserve(len(page.GetRecords()))
	if err == nil && len(read.Cursor) > 0 && w.readSize < partBytes {
		submitAfter(w.backups.reader, delay, w.readPage)
		return
	}
	w.executor.Submit(func() {
		w.readQueue[0] = nil
		w.readQueue = w.readQueue[1:]
		if len(w.readQueue) > 0 {
			submitAfter(w.backups.reader, delay, w.readQueue[0].readPage)
		}
	})
	if err != nil {
		w.finish(nil, err)
	} else {
		w.transfers.Submit(w.writeFile)
	}
}

// submitAfter starts no timer for a delay of 0.
func submitAfter(executor platform.Executor, delay time.Duration, task func()) {
	if delay > 0 {
		executor.After(delay, task)
	} else {
		executor.Submit(task)
	}
}

func (w *partWrite) addPage(page *pb.PinPage) error {
	w.page = page.GetRecords()
	w.readSize += len(page.GetRecords())
	w.request.Read.Cursor = page.GetCursor()
	newer, rest, err := backuppart.Cut(w.request.GetNewerRecords(), page.GetCursor())
	w.request.NewerRecords = rest
	if err == nil {
		w.merged, err = backuppart.AppendMerged(w.merged[:0], newer, page.GetRecords(), nil, w.request.GetLogTimeMs())
	}
	if err == nil {
		err = w.builder.Add(w.merged)
	}
	return w.backups.convertStoreError(err)
}

func (w *partWrite) writeFile() {
	response := &pb.WritePartResponse{Cursor: w.request.GetRead().GetCursor()}
	if w.builder.GetRecordsSize() > 0 {
		ctx, cancel := context.WithTimeout(w.ctx, transferTimeout)
		defer cancel()
		var err error
		response.Part, err = w.builder.Write(ctx, w.destination, w.request.GetRead().GetSection())
		if err != nil { // The library may still read the builder.
			w.finish(&pb.WritePartResponse{Refusal: w.formatRefusal(err)}, nil)
			return
		}
	}
	w.executor.Submit(func() { w.returnBuffers(w.partBuffers) })
	w.finish(response, nil)
}
