// Package capture reads one instant of a whole cluster. If the result holds a write, it holds every
// write that was acknowledged or read before that one, or the capture, began.
//
// Groups share no order, so an instant needs a barrier:
//
//  1. Each leader pauses its proposals and reports its last entry.
//  2. Once all have, each appends a marker directly after that entry. If one cannot, the attempt is repeated.
//  3. Followers pin their state at the markers.
//  4. The pinned ownership, not the catalog, selects the copy of each key, which is then read.
//  5. An intent replaces the record of its key if any pin has its commit record, and is ignored otherwise.
//
// A write before a marker was appended before the last report. A write after a marker was appended
// after it. So the first cannot depend on the second. The logs prove this; no clock does.
//
// The package runs on a [platform.Platform], and therefore in the seeded simulation too.
package capture

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	defaultTimeout   = 2 * time.Minute
	defaultPageBytes = 1 << 20
	// attemptTimeout is how long a silent node delays a small call to the next one.
	attemptTimeout = time.Second
	retryDelay     = time.Second
	// A pause lasts about one round trip. Its timeout grows after each barrier that failed, up to api.MaxLogPause.
	initialPauseTimeout, pauseTimeoutStep = 25 * time.Millisecond, 10 * time.Millisecond
)

// ErrRestoring reports a cluster that holds only a part of a backup.
var ErrRestoring = errors.New(
	"the cluster holds an unfinished restore; finish that first with restore --resume, or end it with restore --abandon")

// Config describes one capture.
type Config struct {
	Platform platform.Platform
	Network  transport.Network
	// Endpoints holds the addresses of catalog nodes.
	Endpoints []string
	// WritePage receives encoded wire.Record values, none of which had expired at the instant. It may
	// block, and is called concurrently. An idempotency record may be received twice. The keys of a data page ascend,
	// and no other page or part has a key between them.
	WritePage func(section pb.Section, records []byte) error
	// IsCut pins and reads nothing. The markers only give the instant a stamp, which makes it an exact cut of the feeds.
	IsCut bool
	// Destination, if set, is where the nodes that can write the records as parts. The others go to WritePage.
	Destination *Destination
	// PartBytes is the approximate size of a part. Consecutive pages are joined up to that size too.
	PartBytes int
	// OnRetry, if set, receives the cause of each attempt that is repeated.
	OnRetry func(cause error)
	// Timeout bounds the attempts at a barrier, and later the wait for each page. The default is 2 minutes.
	Timeout time.Duration
	// PageBytes is the approximate size of a page. The default is 1 MiB.
	PageBytes int
}

// Destination is the location of a backup.
type Destination struct {
	// Location and Lock are those of [pb.WritePartRequest].
	Location string
	Lock     []byte
	// AddPart receives each part that a node has written. It is called like [Config.WritePage].
	AddPart func(*pb.BackupPart) error
	// OnRefusal receives the reason for which a node has written none.
	OnRefusal func(reason string)
}

// Result describes a finished capture.
type Result struct {
	ClusterID string
	// LogTime is the latest log time of any marker, or the cluster time of a cut.
	LogTime time.Time
	// Stamp is set for a cut. Exactly the writes before the instant have a stamp up to it.
	Stamp wire.Stamp
	// MaxRevision is at least the revision of every write before the instant.
	MaxRevision uint64
	// RestoredAttemptTimeMs is the highest [pb.PinDescription.RestoredAttemptTimeMs].
	RestoredAttemptTimeMs int64
	// ShortestRetentionSeconds is at most every idempotency retention that the cluster had before the instant.
	ShortestRetentionSeconds float64
}

// Capture is a running capture. Its executor owns all fields.
type Capture struct {
	config   Config
	executor platform.Executor
	writers  platform.Executor
	calls    *rpc.Client
	catalog  *rpc.Group
	done     func(Result, error)

	deadline     time.Duration
	pauseTimeout time.Duration
	// attempt is nil between attempts.
	attempt    *attempt
	isFinished bool
	// writingCount is the calls of Config.WritePage and Destination.AddPart that have not returned.
	writingCount int
}

// Start begins a capture. It calls done once, after the last call of Config.WritePage has returned and
// the reachable replicas have released their pins.
func Start(config Config, done func(Result, error)) *Capture {
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	config.PageBytes = cmp.Or(config.PageBytes, defaultPageBytes)
	config.PartBytes = max(config.PartBytes, 1)
	host := config.Platform
	c := &Capture{
		config: config, done: done, deadline: host.Monotonic() + config.Timeout, pauseTimeout: initialPauseTimeout,
		executor: host.NewExecutor("capture"), writers: host.NewPool("capture-write", readerCount),
	}
	c.calls = rpc.NewClient(host, config.Network, c.executor)
	c.catalog = rpc.NewGroup(c.calls, config.Endpoints, attemptTimeout)
	c.executor.Submit(c.startAttempt)
	return c
}

// Cancel ends the capture with cause, unless it has ended.
func (c *Capture) Cancel(cause error) { c.executor.Submit(func() { c.finish(Result{}, cause) }) }

func (c *Capture) readStatus(timeout time.Duration, done func(documents.Status, error)) {
	rpc.CallGroup(c.catalog, api.GetStatus, &pb.AdminQuery{}, timeout, func(document *pb.AdminDocument, err error) {
		var status documents.Status
		if err == nil {
			err = json.Unmarshal(document.GetJson(), &status)
		}
		done(status, err)
	})
}

func (c *Capture) startAttempt() {
	c.readStatus(searchTimeout, func(status documents.Status, err error) {
		switch {
		case c.isFinished:
		case err != nil:
			c.retry(fmt.Errorf("list the groups at the catalog: %w", err))
		case status.RestoringBackup != "":
			c.finish(Result{}, ErrRestoring)
		default:
			c.attempt = newAttempt(c, status)
			c.attempt.findLeaders()
		}
	})
}

// retry abandons the current attempt, and starts another unless that cannot succeed.
func (c *Capture) retry(cause error) {
	if rpc.GetCode(cause) == rpc.CodePermissionDenied {
		c.finish(Result{}, cause)
		return
	}
	if c.config.Platform.Monotonic() >= c.deadline {
		c.finish(Result{}, fmt.Errorf("no attempt at a consistent instant succeeded within %s: %w", c.config.Timeout, cause))
		return
	}
	c.endAttempt(func() {})
	if c.config.OnRetry != nil {
		c.config.OnRetry(cause)
	}
	c.executor.After(retryDelay, c.startAttempt)
}

// endAttempt releases the pauses and pins of the current attempt, if there is one, and then calls done.
func (c *Capture) endAttempt(done func()) {
	ended := c.attempt
	c.attempt = nil
	if ended == nil {
		done()
		return
	}
	ended.releasePins(done)
}

func (c *Capture) finish(result Result, err error) {
	if c.isFinished {
		return
	}
	c.isFinished = true
	var closeWhenIdle func()
	closeWhenIdle = func() {
		if c.writingCount > 0 {
			c.executor.After(time.Millisecond, closeWhenIdle)
			return
		}
		c.calls.Close()
		c.writers.Close()
		c.executor.Close()
		c.done(result, err)
	}
	c.endAttempt(closeWhenIdle)
}
