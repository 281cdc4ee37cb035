package store

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
)

const (
	preloadWorkerCount = 4
	// A task takes no further entry at maxTaskBytes, and no entry is queued beyond maxQueuedBytes. The records of that
	// many entries stay in the cache until they are applied.
	maxTaskBytes   = 32 << 10
	maxQueuedBytes = 512 << 10
	// maxIndexGap is how far an entry whose predecessor is not queued may be ahead of the applied one.
	maxIndexGap = 64
	// maxEntryPreloadBytes and maxReadPreloadBytes bound the records of one task, and of one [Store.PreloadReads].
	maxEntryPreloadBytes = 4 << 20
	maxReadPreloadBytes  = 1 << 20

	// A preload decodes and looks up each operation a second time. That pays if one in operationsPerSearch searches a
	// block, which filters spare new keys, or if one in operationsPerDiskRead waits for the disk.
	operationsPerSearch   = 16
	operationsPerDiskRead = 128
	// maxPreloadCredit is the operations without a lookup after which preloads end.
	maxPreloadCredit = 16 << 10
	// Without preloads, the first operations of an entry of minSampledBytes show whether it needs one. Its reads
	// would otherwise hold the store's mutex for tenths of a second.
	minSampledBytes = 32 << 10
)

// preloader reads the records that log entries will need, from their append on, so that those reads overlap with each
// other and with the commit. It only fills the engine's cache. So an entry that never commits changes nothing, and
// every error is left for the application of the entry to find.
type preloader struct {
	store   *Store
	workers platform.Executor
	finders sync.Pool
	// searchCredit and diskCredit are the operations that recent lookups justify preloading. Only the apply executor
	// changes them.
	searchCredit atomic.Int64
	diskCredit   atomic.Int64

	mutex        sync.Mutex
	appliedIndex uint64
	// releaseIndex is that of the last announced Release. Later entries wait for it, because most of their operations
	// are then not served, and their reads would keep the whole span's tables in demand.
	releaseIndex uint64
	// queued has the unapplied entries of tasks by index, which take queuedBytes.
	queued      map[uint64]queuedEntry
	queuedBytes int
	// openTask is nil, or has not started.
	openTask *preloadTask
}

type queuedEntry struct {
	term uint64
	size int
	task *preloadTask
}

// preloadTask is entries that are preloaded together, by a worker or by the first of them to be applied.
type preloadTask struct {
	// The preloader's mutex guards entries and size while the task is open.
	entries [][]byte
	size    int
	once    sync.Once
	// cost is what the task has spent and no entry has counted. discardCount is the engine's at its start.
	cost         engine.Cost
	discardCount uint64
}

// startPreloader assumes that the cache of a store with data is empty, as it is after a start.
func (s *Store) startPreloader() {
	p := &s.preloader
	p.store = s
	p.workers = s.config.Platform.NewPool("preload", preloadWorkerCount)
	p.finders.New = func() any { return &missFinder{store: s, loader: s.engine.NewLoader(engine.ForEntry)} }
	p.queued = map[uint64]queuedEntry{}
	p.appliedIndex = s.state.position.Index
	if p.appliedIndex > 0 {
		p.searchCredit.Store(maxPreloadCredit)
	}
}

func (p *preloader) isActive() bool { return p.searchCredit.Load() > 0 || p.diskCredit.Load() > 0 }

// Preload implements [statemachine.Preloader].
func (s *Store) Preload(id statemachine.EntryID, data []byte) (isAccepted bool) {
	p := &s.preloader
	if !p.isActive() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isQueued := p.queued[id.Index]; isQueued || id.Index <= p.appliedIndex {
		return true
	}
	if id.Index > p.releaseIndex && p.releaseIndex > p.appliedIndex {
		return false
	}
	if isReleaseEntry(data) {
		p.releaseIndex = id.Index
	}
	_, followsQueued := p.queued[id.Index-1]
	if p.queuedBytes >= maxQueuedBytes || (!followsQueued && id.Index > p.appliedIndex+maxIndexGap) {
		return false
	}
	if p.openTask == nil || p.openTask.size >= maxTaskBytes {
		task := &preloadTask{}
		p.openTask = task
		p.workers.Submit(func() {
			if s.engine.BeginUse() == nil {
				defer s.engine.EndUse()
				p.runTask(task)
			}
		})
	}
	p.openTask.entries = append(p.openTask.entries, data)
	p.openTask.size += len(data)
	p.queued[id.Index] = queuedEntry{term: id.Term, size: len(data), task: p.openTask}
	p.queuedBytes += len(data)
	return true
}

// runTask returns once task has run, here or on another goroutine. The caller has begun a use of the engine.
func (p *preloader) runTask(task *preloadTask) {
	task.once.Do(func() {
		p.mutex.Lock()
		if p.openTask == task {
			p.openTask = nil
		}
		p.mutex.Unlock()
		finder, _ := p.finders.Get().(*missFinder)
		defer p.finders.Put(finder)
		task.discardCount = finder.findEntryMisses(task.entries, math.MaxInt, p.diskCredit.Load() > 0)
		_ = finder.loader.Preload(maxEntryPreloadBytes)
		task.cost = finder.loader.GetRoundCost()
		task.entries = nil
	})
}

// prepareEntry returns once the records of entry are cached, if preloads are active. It returns their cost.
func (p *preloader) prepareEntry(entry *statemachine.Entry) (cost engine.Cost) {
	if !p.isActive() && (len(entry.Data) < minSampledBytes || !p.isSampleCold(entry.Data)) {
		return cost
	}
	p.mutex.Lock()
	queued, isQueued := p.queued[entry.Index]
	p.mutex.Unlock()
	if isQueued && queued.term == entry.Term {
		p.runTask(queued.task)
		cost = queued.task.cost
		queued.task.cost = engine.Cost{}
		p.store.mutex.RLock()
		isCached := p.store.engine.CountDiscards() == queued.task.discardCount
		p.store.mutex.RUnlock()
		if isCached {
			return cost
		}
	}
	task := &preloadTask{entries: [][]byte{entry.Data}}
	p.runTask(task)
	cost.Add(task.cost)
	return cost
}

// isSampleCold preloads the first operations of entry, and reports whether many of them have searched a block.
func (p *preloader) isSampleCold(entry []byte) bool {
	finder, _ := p.finders.Get().(*missFinder)
	defer p.finders.Put(finder)
	finder.findEntryMisses([][]byte{entry}, prefetchCount, false)
	_ = finder.loader.Preload(maxEntryPreloadBytes)
	return finder.loader.GetRoundCost().SearchCount >= prefetchCount/4
}

// finishEntry follows the application of the entry with index, whose operationCount operations have had cost.
func (p *preloader) finishEntry(index uint64, operationCount int, cost engine.Cost) {
	addCredit := func(credit *atomic.Int64, earned int) {
		credit.Store(min(max(credit.Load()+int64(earned-operationCount), 0), maxPreloadCredit))
	}
	addCredit(&p.searchCredit, operationsPerSearch*cost.SearchCount)
	addCredit(&p.diskCredit, operationsPerDiskRead*cost.DiskReadCount)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index != p.appliedIndex+1 { // A snapshot has replaced the state.
		clear(p.queued)
		p.queuedBytes = 0
	}
	p.appliedIndex = index
	p.queuedBytes -= p.queued[index].size
	delete(p.queued, index)
}

// PreloadReads caches the records of encoded reads, with their disk reads in flight at the same time. Separate calls of
// [Store.Read] would wait for those in turn. It only saves time, and leaves every error to Read.
func (s *Store) PreloadReads(operations []byte) {
	if s.engine.BeginUse() != nil {
		return
	}
	defer s.engine.EndUse()
	r, _ := s.readers.Get().(*reader)
	defer s.readers.Put(r)
	r.finder.findReadMisses(operations)
	_ = r.finder.loader.Preload(maxReadPreloadBytes)
}

// PeekRecord returns the cached record of key, with its value appended to buffer. It ignores ownership and locks, so
// the record is only a prediction. It never waits for the disk.
func (s *Store) PeekRecord(key, buffer []byte) (record engine.Record, isCached bool) {
	reader := s.engine.NewReader()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isCached = reader.GetCached(engine.NewKey(appendDataKey(nil, key)), &record) != engine.Miss
	if record.IsExpired(s.state.logTime) {
		record = engine.Record{}
	}
	record.Value = append(buffer, record.Value...)
	return record, isCached
}
