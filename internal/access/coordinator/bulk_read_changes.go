package coordinator

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// After maxUnpausedRoundCount rounds, a read pauses the writes of its keys. It starts its rounds catchUpTime before
	// each pause, and leaves out the pause if its last round has found over maxPausedChangeCount changes.
	maxUnpausedRoundCount = 3
	catchUpTime           = 20 * time.Millisecond
	maxPausedChangeCount  = 2 * windowLength
	// pauseStartMargin is the time in which a pause reaches all groups. The transactions of that time still commit.
	pauseStartMargin = 3 * time.Millisecond

	// No pause is long enough for rounds of slowRoundTime. After maxFailedPauseCount pauses, a tenth of one counts too.
	slowRoundTime       = wire.MaxWritePause / 3
	maxFailedPauseCount = 3
)

// changeTracker finds an instant of a [bulkRead] without locks, after that has read all keys.
//
// In each round it asks the groups which keys they have written or locked since, and reads those again. A round that
// finds none ends the read: each result then holds from its get until that round, so all hold at the start of it. A
// round costs as much as the changes, whatever the number of keys.
//
// An expiry is no write. So such a round fixes the time of the instant, and the keys that have expired by then are read
// until they are absent. Another round must then find no write.
type changeTracker struct {
	*bulkRead
	logs []*trackedLog
	// byHash has the first of the gets whose keys have one [wire.HashWrittenKey].
	byHash map[uint32]*BulkGet
	// expiring has the gets that have had an expiry, possibly repeated.
	expiring []*BulkGet
	// instant is 0, or the latest log time of the first round since the last change.
	instant          int64
	roundCount       int
	changedCount     int
	fastestRoundTime time.Duration
	// incompleteRoundCount is the rounds with a list that was not complete. The last of them was lastIncompleteRound.
	incompleteRoundCount, lastIncompleteRound int

	// readerID is 0 until the first pause is scheduled. pauseTimer starts the next one, at the cluster time pauseTime.
	readerID   uint64
	pauseTimer platform.Timer
	pauseTime  int64
	pauseCount int
}

// trackedLog is the writes of one replica.
type trackedLog struct {
	// position is that up to which the writes are known.
	position wire.WritePosition
	// firstKey and lastKey bound the keys of the gets that the replica has answered.
	firstKey, lastKey []byte
	// keys has those keys. It is nil until the first pause that the replica takes part in, and after it has gained one.
	keys wire.KeySet
}

// trackChanges continues r, all of whose gets have a position.
func (r *bulkRead) trackChanges() {
	t := &changeTracker{bulkRead: r, byHash: make(map[uint32]*BulkGet, len(r.gets))}
	for _, get := range r.gets {
		hash := wire.HashWrittenKey(get.Key)
		get.nextWithHash = t.byHash[hash]
		t.byHash[hash] = get
	}
	t.addResults(r.gets)
	t.runRound()
}

// addResults follows the reading of gets.
func (t *changeTracker) addResults(gets []*BulkGet) {
	var log *trackedLog
	for _, get := range gets {
		get.hasChanged = false
		if get.Result.ExpiresAt != 0 {
			t.expiring = append(t.expiring, get)
		}
		if log == nil || log.position.Log != get.position.Log {
			log = t.getLog(get)
		}
		if log.keys != nil && !log.keys.Contains(wire.DigestKey(get.Key)) {
			log.keys = nil
		}
		log.position.Sequence = min(log.position.Sequence, get.position.Sequence)
		if bytes.Compare(get.Key, log.firstKey) < 0 {
			log.firstKey = get.Key
		} else if bytes.Compare(get.Key, log.lastKey) > 0 {
			log.lastKey = get.Key
		}
	}
}

func (t *changeTracker) getLog(get *BulkGet) *trackedLog {
	for _, log := range t.logs {
		if log.position.Log == get.position.Log {
			return log
		}
	}
	log := &trackedLog{position: get.position, firstKey: get.Key, lastKey: get.Key}
	t.logs = append(t.logs, log)
	return log
}

func (l *trackedLog) newQuery(query wire.WriteQuery) wire.Operation {
	options := wire.Options{ListsWrites: true}
	query.LastKey = l.lastKey
	return wire.Operation{Opcode: wire.OpGet, Key: l.firstKey, Value: query.Append(nil), Options: options}
}

func (t *changeTracker) runRound() {
	startTime := t.now()
	if startTime >= t.Deadline {
		t.fail(errKeysKeepChanging)
		return
	}
	var changed []*BulkGet
	var latestTime int64
	newList := func(log *trackedLog) wire.Operation { return log.newQuery(wire.WriteQuery{Since: log.position}) }
	handleList := func(log *trackedLog, result *wire.Result) error {
		var list wire.WriteList
		if err := list.Decode(result.Value); err != nil {
			return err
		}
		latestTime = max(latestTime, list.Time)
		changed = t.appendChanged(changed, log, &list)
		return nil
	}
	runWindows(&t.bulkCall, slices.Clone(t.logs), newList, handleList, onSuccess(t.fail, func() {
		if duration := t.now() - startTime; t.roundCount == 0 || duration < t.fastestRoundTime {
			t.fastestRoundTime = duration
		}
		t.roundCount++
		t.changedCount = len(changed)
		switch {
		case len(changed) > 0:
			t.instant = 0
			t.readChanged(changed)
		case t.instant != 0:
			t.finish(nil)
		default:
			t.instant = max(latestTime, 1)
			t.readExpired(t.finish)
		}
	}))
}

// appendChanged appends the gets that list shows to be outdated, and marks them.
func (t *changeTracker) appendChanged(changed []*BulkGet, log *trackedLog, list *wire.WriteList) []*BulkGet {
	markIfBefore := func(get *BulkGet, sequence uint64) {
		if get.position.Log == log.position.Log && get.position.Sequence < sequence && !get.hasChanged {
			get.hasChanged = true
			changed = append(changed, get)
		}
	}
	if !list.IsComplete {
		if t.incompleteRoundCount == 0 || t.lastIncompleteRound != t.roundCount {
			t.incompleteRoundCount++
			t.lastIncompleteRound = t.roundCount
		}
		for _, get := range t.gets {
			markIfBefore(get, math.MaxUint64)
		}
		t.logs = slices.DeleteFunc(t.logs, func(other *trackedLog) bool { return other == log })
		return changed
	}
	for encoded := range slices.Chunk(list.Hashes, wire.WriteHashSize) {
		log.position.Sequence++
		for get := t.byHash[binary.LittleEndian.Uint32(encoded)]; get != nil; get = get.nextWithHash {
			markIfBefore(get, log.position.Sequence)
		}
	}
	return changed
}

func (t *changeTracker) readChanged(changed []*BulkGet) {
	if t.needsLocks() {
		t.stopPausing()
		t.continueWithLocks()
		return
	}
	t.fetchValues(changed, false, onSuccess(t.fail, func() {
		t.addResults(changed)
		if delay := t.getRoundDelay(); delay > 0 {
			t.continueAfter(delay, t.runRound, t.fail)
		} else {
			t.runRound()
		}
	}))
}

// needsLocks reports whether the network is too slow for a pause, pauses have failed and the locks would be brief, or
// the changes are of a kind that no pause holds.
func (t *changeTracker) needsLocks() bool {
	if t.roundCount < maxUnpausedRoundCount || t.hasMetOverload() {
		return false
	}
	haveFailed := t.pauseCount > maxFailedPauseCount
	return t.fastestRoundTime >= slowRoundTime || t.incompleteRoundCount > maxUnpausedRoundCount ||
		haveFailed && (len(t.gets) <= windowLength || t.fastestRoundTime >= wire.MaxWritePause/10)
}

// readExpired makes the keys absent that have expired at t.instant, and starts another round. If there is none, it runs
// done instead. It keeps their positions, so that round finds a key that a write has saved.
func (t *changeTracker) readExpired(done func(error)) {
	expired := slices.DeleteFunc(slices.Clone(t.expiring), func(get *BulkGet) bool { return !get.hasExpired(t.instant) })
	if len(expired) == 0 {
		done(nil)
		return
	}
	hasRemaining := false
	checkResult := func(get *BulkGet, result *wire.Result) error {
		if !result.Found {
			t.setResult(get, &wire.Result{})
		}
		hasRemaining = hasRemaining || result.Found && result.Revision == get.Result.Revision
		return nil
	}
	runWindows(&t.bulkCall, expired, newMetadataGet, checkResult, onSuccess(t.fail, func() {
		if hasRemaining {
			t.continueAfter(expiryPollInterval, func() { t.readExpired(func(error) { t.runRound() }) }, t.fail)
		} else {
			t.runRound()
		}
	}))
}

// getRoundDelay returns the wait before the next round, and schedules the first pause if that is due.
func (t *changeTracker) getRoundDelay() time.Duration {
	if t.roundCount < maxUnpausedRoundCount {
		return 0
	}
	if t.readerID == 0 {
		t.readerID = t.coordinator.config.Platform.Random() | 1
		t.buildKeySets()
		t.schedulePause(t.coordinator.getStartTime())
	}
	remaining := t.getTimeUntilPause()
	if isPaused := t.pauseCount > 0 && remaining > wire.WritePauseInterval-wire.MaxWritePause; isPaused {
		return 0
	}
	return min(remaining-catchUpTime, wire.WritePauseInterval)
}

func (t *changeTracker) getTimeUntilPause() time.Duration {
	return time.Duration(t.pauseTime-t.coordinator.getStartTime()) * time.Millisecond
}

// schedulePause selects the first pause after the cluster time previousTime.
func (t *changeTracker) schedulePause(previousTime int64) {
	interval := wire.WritePauseInterval.Milliseconds()
	t.pauseTime = previousTime - previousTime%interval + interval
	t.pauseTimer = t.coordinator.executor.After(min(t.getTimeUntilPause(), 2*wire.WritePauseInterval), func() {
		if t.changedCount <= maxPausedChangeCount {
			t.pauseCount++
			t.sendPauseQueries(t.pauseTime + pauseStartMargin.Milliseconds())
		}
		t.schedulePause(t.coordinator.getStartTime() + interval/2)
	})
}

// buildKeySets gives a set to each log that has none.
func (t *changeTracker) buildKeySets() {
	if !slices.ContainsFunc(t.logs, func(log *trackedLog) bool { return log.keys == nil }) {
		return
	}
	digestsByLog := map[uint64][]uint64{}
	for _, get := range t.gets {
		digestsByLog[get.position.Log] = append(digestsByLog[get.position.Log], wire.DigestKey(get.Key))
	}
	for _, log := range t.logs {
		log.keys = wire.NewKeySet(digestsByLog[log.position.Log])
	}
}

// sendPauseQueries joins a pause on each group, or leaves it if pauseTime is 0. A failure only costs time.
func (t *changeTracker) sendPauseQueries(pauseTime int64) {
	sendQuery := func(log *trackedLog, keys wire.KeySet) {
		query := log.newQuery(wire.WriteQuery{Reader: t.readerID, PauseTime: pauseTime, Keys: keys})
		_ = t.Sender.Submit(&query, t.now()+wire.MaxWritePause, func(uint64, *wire.Result, error) {}, 0)
	}
	if pauseTime == 0 {
		for _, log := range t.logs {
			sendQuery(log, nil)
		}
		return
	}
	t.buildKeySets()
	for _, log := range t.logs {
		for keys := range slices.Chunk(log.keys, wire.MaxKeySetSize) {
			sendQuery(log, keys)
		}
	}
}

func (t *changeTracker) stopPausing() {
	if t.pauseTimer != nil {
		t.pauseTimer.Stop()
	}
	if t.pauseCount > 0 {
		t.sendPauseQueries(0)
	}
}

func (t *changeTracker) fail(err error) { t.finish(newNotAppliedError(err)) }

func (t *changeTracker) finish(err error) {
	t.stopPausing()
	t.bulkRead.finish(err)
}
