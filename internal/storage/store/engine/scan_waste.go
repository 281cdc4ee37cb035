package engine

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// The waste of a scan is counted in the bytes that a rewrite handles in the same time.
const (
	deadRecordWaste = 32
	extraTableWaste = 2 << 10
	// scanWasteUnit is the waste for which one key is kept.
	scanWasteUnit     = 1 << 20
	maxWastedKeyCount = 4096
)

// scanWasteSample is a sample of the keys at which scans were slow. It is safe for concurrent use.
type scanWasteSample struct {
	totalWaste atomic.Int64
	// hasNewKeys is cleared by listKeys.
	hasNewKeys atomic.Bool

	mutex sync.Mutex
	keys  [][]byte // Oldest first.
}

// addScan notes that a scan from key has read tableCount tables, and passed deadCount dead records in them.
func (s *scanWasteSample) addScan(key []byte, tableCount, deadCount int) {
	waste := int64(max(tableCount-1, 0)*extraTableWaste + deadCount*deadRecordWaste)
	if waste == 0 || s.totalWaste.Add(waste)%scanWasteUnit >= waste {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys = append(s.keys[max(len(s.keys)+1-maxWastedKeyCount, 0):], bytes.Clone(key))
	s.hasNewKeys.Store(true)
}

func (s *scanWasteSample) listKeys() [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasNewKeys.Store(false)
	return slices.Clone(s.keys)
}

// forgetSpan removes the keys of a span that has been rewritten.
func (s *scanWasteSample) forgetSpan(span keyspace.Span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys = slices.DeleteFunc(s.keys, span.Contains)
}
