package gateway

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A cursor is a hash of the issuing gateway's relay address, and a random number. It has 53 bits, so it is
// exact in clients that hold it in a float64.
const (
	cursorIssuerBits = 10
	cursorRandomBits = 43
	// cursorGenerationDivisor is the memory budget divided by the size of each of a table's two generations.
	cursorGenerationDivisor = 32
	cursorOverheadBytes     = 56
)

func getIssuerHash(relayAddress string) uint64 {
	return xxhash.Sum64String(relayAddress) >> (64 - cursorIssuerBits)
}

// scanPosition is where a scan continues. The zero value is its start.
type scanPosition struct {
	resumeKey string
	// pageLimit is the limit of the page that ended there.
	pageLimit uint32
}

// cursorTable maps cursors to positions, because a key does not fit in 64 bits. It forgets the oldest
// cursors first. It is safe for concurrent use.
type cursorTable struct {
	issuerHash      uint64
	generationBytes int

	mutex             sync.Mutex
	current, previous map[uint64]scanPosition
	currentBytes      int
}

func (t *cursorTable) addCursor(position scanPosition) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || t.currentBytes > t.generationBytes {
		t.previous = t.current
		t.current = map[uint64]scanPosition{}
		t.currentBytes = 0
	}
	// Cursors are random, so that one from before a restart is refused instead of misread.
	cursor := t.issuerHash<<cursorRandomBits | (1 + rand.Uint64N(1<<cursorRandomBits-1))
	t.current[cursor] = position
	t.currentBytes += len(position.resumeKey) + cursorOverheadBytes
	return cursor
}

// findPosition returns the position of cursor, which is zero if the cursor is unknown.
func (t *cursorTable) findPosition(cursor uint64) scanPosition {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return cmp.Or(t.current[cursor], t.previous[cursor])
}

// serveCursor answers another gateway.
func (t *cursorTable) serveCursor(request *pb.FindCursorRequest, reply func(*pb.ScanPosition, error)) {
	position := t.findPosition(request.Cursor)
	reply(&pb.ScanPosition{ResumeKey: []byte(position.resumeKey), PageLimit: position.pageLimit}, nil)
}

// findScanPosition returns the position of cursor, from this gateway or the one that issued it, or else
// the text of an error reply.
func (c *connection) findScanPosition(cursor uint64) (position scanPosition, problem string) {
	s := c.server
	position = s.cursors.findPosition(cursor)
	problem = "ERR invalid cursor: it has expired, or the gateway that issued it has stopped; restart the scan"
	isIssuer := func(address string) bool {
		return address != s.advertisedAddress && getIssuerHash(address) == cursor>>cursorRandomBits
	}
	if position.resumeKey == "" && !slices.ContainsFunc(s.ListGateways(), isIssuer) {
		// The issuer may have registered since the last heartbeat.
		now := s.platform.Monotonic()
		s.registration.refreshGateways(min((c.backlog.getDeadline(now)-now)/2, timing.GatewayHeartbeatInterval))
		c.arrivals.advance(s.platform.Monotonic(), true)
	}
	for _, address := range s.ListGateways() {
		if position.resumeKey != "" || !isIssuer(address) {
			continue
		}
		now := s.platform.Monotonic()
		timeout := (c.backlog.getDeadline(now) - now) / 2
		done := make(chan error, 1)
		rpc.Call(s.peerCalls, address, api.FindCursor, &pb.FindCursorRequest{Cursor: cursor}, timeout,
			func(found *pb.ScanPosition, err error) {
				position = scanPosition{resumeKey: string(found.GetResumeKey()), pageLimit: found.GetPageLimit()}
				done <- err
			})
		if err := <-done; err != nil {
			problem = "ERR not applied: ask the gateway that issued the cursor: " + err.Error()
		}
		c.arrivals.advance(s.platform.Monotonic(), true)
	}
	if position.resumeKey != "" {
		problem = ""
	}
	return position, problem
}
