// Package resolver ends the two-phase commits that their coordinators have abandoned.
//
// A leader asks the anchor's group about each of its old intents, and then writes or discards it. For each of its
// old commit records it writes all intents, and then forgets the record. It sends these operations as a client
// does, so they follow moves. Each is harmless when it is late or repeated, and all state is in the logs: the delay
// affects only liveness, and any new leader continues.
package resolver

import (
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

const (
	// What a replica has had for pollsPerDelay polls is abandoned.
	pollsPerDelay = 5
	pollInterval  = timing.ResolveDelay / pollsPerDelay
	// operationTimeout ends an attempt. The next poll repeats it.
	operationTimeout = 2 * time.Second
	// maxStartCount is the number of operations from which a poll starts no further work. Config.Submit bounds the
	// unanswered ones for each destination: those of an unavailable group would exhaust a common limit.
	maxStartCount = 4096
	// finishWindowLength is the number of finishes of one transaction that run at a time.
	finishWindowLength = 2048
)

// Config is the environment of a [Resolver].
type Config struct {
	Platform platform.Platform
	// Executor runs the resolver.
	Executor platform.Executor
	Logger   *slog.Logger
	IsLeader func() bool
	// GetClusterTime returns Unix milliseconds.
	GetClusterTime func() int64
	// ListBacklog is [store.Store.ListBacklog].
	ListBacklog func(last transactions.Serial) (transactions.Backlog, transactions.Serial)
	// Submit sends a copy of operation to the owner of its key. It calls done once, in a later task of Executor. The
	// request's stamp is at least the replica's own, and those of all earlier results.
	Submit func(operation *wire.Operation, deadline time.Duration, done func(*wire.Result, error))
	// CountShed returns the number of the attempts of those operations that groups have shed.
	CountShed func() uint64
}

// Resolver is the service of one replica. Its methods run on Config.Executor.
type Resolver struct {
	config Config
	timer  platform.Timer
	// serials has the last serial of each recent poll, oldest first.
	serials [pollsPerDelay]transactions.Serial
	// active has the intents, commit records and bulk transactions that have unanswered operations.
	active map[any]struct{}
	// attempted has those of the last poll's backlog for which work has ever started.
	attempted map[any]bool
	// anchorQueues is by anchor.
	anchorQueues map[string]*anchorQueue
	// finishedCounts has, for a commit record of the backlog, the number of its first participants that are finished.
	finishedCounts map[*transactions.CommitRecord]int
	// startCount counts the operations since the start of the last poll.
	startCount int
	// nextWarningTime limits the log to one message for each operationTimeout.
	nextWarningTime time.Duration
	isClosed        bool
	abandonedCount  atomic.Int64
}

// Start returns a resolver that polls until Close. It may be called from any goroutine.
func Start(config Config) *Resolver {
	r := &Resolver{config: config, active: map[any]struct{}{}, finishedCounts: map[*transactions.CommitRecord]int{}}
	r.anchorQueues = map[string]*anchorQueue{}
	config.Executor.Submit(r.poll)
	return r
}

// Close stops the polls. Unanswered operations may still apply.
func (r *Resolver) Close() {
	r.isClosed = true
	if r.timer != nil {
		r.timer.Stop()
	}
}

// CountAbandoned returns the old intents and commit records at the last poll. It may be called from any goroutine.
func (r *Resolver) CountAbandoned() int { return int(r.abandonedCount.Load()) }

// poll also runs on a follower, so that a new leader knows the age of what it inherits.
func (r *Resolver) poll() {
	if r.isClosed {
		return
	}
	r.timer = r.config.Executor.After(pollInterval, r.poll)
	backlog, lastSerial := r.config.ListBacklog(r.serials[0])
	copy(r.serials[:], r.serials[1:])
	r.serials[pollsPerDelay-1] = lastSerial
	maps.DeleteFunc(r.finishedCounts, func(record *transactions.CommitRecord, _ int) bool {
		return !slices.Contains(backlog.Commits, record)
	})
	backlog.Intents = slices.DeleteFunc(backlog.Intents, r.isBeforeResolveTime)
	overdueCount := r.resolveSecondaries(backlog.Intents)
	backlog.Intents = slices.DeleteFunc(backlog.Intents, (*transactions.Intent).IsSecondary)
	count := len(backlog.Intents) + len(backlog.Commits)
	r.abandonedCount.Store(int64(count - countLoanCopies(backlog.Commits) + overdueCount))
	attempted := r.attempted
	r.attempted = nil
	if count == 0 || !r.config.IsLeader() {
		r.queueIntents(nil)
		return
	}
	r.queueIntents(backlog.Intents)
	r.attempted = make(map[any]bool, len(attempted))
	r.startCount = 0
	// First attempts precede the others, and the start is random, so that the transactions of an unavailable group do
	// not take every turn.
	start := int(r.config.Platform.Random() % uint64(count))
	for _, isRepeat := range [...]bool{false, true} {
		isSelected := func(item any) bool {
			if isRepeat && attempted[item] {
				r.attempted[item] = true
			}
			return attempted[item] == isRepeat && r.startCount < maxStartCount
		}
		for offset := range count {
			if index := (start + offset) % count; index < len(backlog.Intents) {
				if intent := backlog.Intents[index]; isSelected(intent) {
					r.selectIntent(intent)
				}
			} else if record := backlog.Commits[index-len(backlog.Intents)]; isSelected(record) {
				r.completeCommit(record)
			}
		}
	}
}

// countLoanCopies returns the records that no coordinator forgets.
func countLoanCopies(records []*transactions.CommitRecord) (count int) {
	for _, record := range records {
		if record.IsLoanCopy() {
			count++
		}
	}
	return count
}

// isBeforeResolveTime reports whether the coordinator of intent has asked for more time. The upper bound also covers a
// cluster time that has stepped back.
func (r *Resolver) isBeforeResolveTime(intent *transactions.Intent) bool {
	if intent.ResolveTime == 0 {
		return false
	}
	timeLeft := intent.ResolveTime - r.config.GetClusterTime()
	return timeLeft > 0 && timeLeft <= timing.MaxResolveDelay.Milliseconds()
}

// beginWork returns false if item is active already, and otherwise a function that ends the work.
func (r *Resolver) beginWork(item any) (endWork func(), isNew bool) {
	if _, isActive := r.active[item]; isActive {
		return nil, false
	}
	r.active[item] = struct{}{}
	r.attempted[item] = true
	return func() { delete(r.active, item) }, true
}

// bulkTransaction identifies the intents that one resolve decides.
type bulkTransaction struct {
	id     wire.TransactionID
	anchor string
}

// resolveSecondaries asks once about each bulk transaction that has a secondary among intents. Its coordinator may be
// alive, so overdueCount has only the intents for which the work of an earlier poll has not ended.
func (r *Resolver) resolveSecondaries(intents []*transactions.Intent) (overdueCount int) {
	if len(intents) == 0 || !r.config.IsLeader() {
		return 0
	}
	var order []bulkTransaction
	keys := map[bulkTransaction][][]byte{}
	for _, intent := range intents {
		if intent.IsSecondary() {
			transaction := bulkTransaction{intent.ID, string(intent.Anchor)}
			if keys[transaction] == nil {
				order = append(order, transaction)
			}
			keys[transaction] = append(keys[transaction], intent.Key)
		}
	}
	for _, transaction := range order {
		if _, isActive := r.active[transaction]; isActive {
			overdueCount += len(keys[transaction])
		} else {
			r.resolveBulkTransaction(transaction, keys[transaction])
		}
	}
	return overdueCount
}

func (r *Resolver) resolveBulkTransaction(transaction bulkTransaction, keys [][]byte) {
	r.active[transaction] = struct{}{}
	resolve := newOperation(wire.OpResolve, []byte(transaction.anchor), wire.Transaction{ID: transaction.id})
	resolve.Flags |= wire.FlagBulk
	r.submit(resolve, func(result *wire.Result) {
		var decision wire.TransactionResult
		if result == nil || decision.Decode(result.Value) != nil {
			delete(r.active, transaction)
			return
		}
		body := wire.Transaction{ID: transaction.id, CommitTime: decision.Time, CommitStamp: result.GetCommitStamp()}
		r.finishKeys(keys, body, func(int) { delete(r.active, transaction) })
	})
}

// resolveIntent calls handleAnswer after the resolve, unless intent is active already.
func (r *Resolver) resolveIntent(intent *transactions.Intent, handleAnswer func(isDecided bool)) {
	endWork, isNew := r.beginWork(intent)
	if !isNew {
		return
	}
	r.submit(newOperation(wire.OpResolve, intent.Anchor, wire.Transaction{ID: intent.ID}), func(result *wire.Result) {
		var decision wire.TransactionResult
		if result == nil || decision.Decode(result.Value) != nil {
			endWork()
			handleAnswer(false)
			return
		}
		body := wire.Transaction{ID: intent.ID, CommitTime: decision.Time, CommitStamp: result.GetCommitStamp()}
		body.Effects = decision.Effects
		finish := newOperation(wire.OpFinish, intent.Key, body)
		if intent.HasReadRole {
			finish.MarkReadRole() // Its anchor decides nothing about a writer's intent with the same ID.
		}
		r.submit(finish, func(*wire.Result) { endWork() })
		handleAnswer(true)
	})
}

func (r *Resolver) completeCommit(record *transactions.CommitRecord) {
	endWork, isNew := r.beginWork(record)
	if !isNew {
		return
	}
	keys := slices.Collect(wire.DecodeKeys(record.Participants))
	body := wire.Transaction{ID: record.ID, CommitTime: record.Time, CommitStamp: record.Stamp, Effects: record.Effects}
	r.finishKeys(keys[r.finishedCounts[record]:], body, func(remainingCount int) {
		if remainingCount == 0 { // Without the record, a remaining intent would be discarded.
			forget := newOperation(wire.OpForget, record.Anchor, wire.Transaction{ID: record.ID})
			r.submit(forget, func(*wire.Result) { endWork() })
			return
		}
		if remainingCount < len(keys) {
			r.finishedCounts[record] = len(keys) - remainingCount
		}
		endWork()
	})
}

// finishKeys finishes keys, one window at a time, until a window has a failure. It calls done with the number of keys
// from that window on, or with 0.
func (r *Resolver) finishKeys(keys [][]byte, body wire.Transaction, done func(remainingCount int)) {
	if len(keys) == 0 {
		done(0)
		return
	}
	window := keys[:min(len(keys), finishWindowLength)]
	unansweredCount := len(window)
	hasFailure := false
	handleFinish := func(result *wire.Result) {
		unansweredCount--
		hasFailure = hasFailure || result == nil
		switch {
		case unansweredCount > 0:
		case hasFailure:
			done(len(keys))
		default:
			r.finishKeys(keys[len(window):], body, done)
		}
	}
	for _, key := range window {
		r.submit(newOperation(wire.OpFinish, key, body), handleFinish)
	}
}

func newOperation(opcode wire.Opcode, key []byte, body wire.Transaction) *wire.Operation {
	return &wire.Operation{Opcode: opcode, Key: key, Value: body.Append(nil)}
}

// submit calls done with the operation's result, or with nil unless that has StatusOK.
func (r *Resolver) submit(operation *wire.Operation, done func(*wire.Result)) {
	r.startCount++
	r.config.Submit(operation, r.config.Platform.Monotonic()+operationTimeout, func(result *wire.Result, err error) {
		switch now := r.config.Platform.Monotonic(); {
		case r.isClosed:
		case err == nil && result.Status == wire.StatusOK:
			done(result)
		case err == nil && result.Status == wire.StatusConflict: // The primary intent exists.
			done(nil)
		default:
			if now >= r.nextWarningTime {
				r.nextWarningTime = now + operationTimeout
				r.config.Logger.Warn("an abandoned transaction cannot be ended yet",
					"operation", operation.Opcode.String(), "transaction", operation.GetTransaction().ID, "error", err)
			}
			done(nil)
		}
	})
}
