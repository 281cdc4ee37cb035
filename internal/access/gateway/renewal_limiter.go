package gateway

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// renewalInterval is the mean time between two renewals of records whose commands were refused as overloaded.
	renewalInterval = time.Millisecond
	// maxRenewalBurst is the number of those renewals that may start at once.
	maxRenewalBurst = 1000
	// renewalPeriod is how long one renewal of a record suffices. A record outlives every retention by twice as much.
	renewalPeriod    = 15 * time.Second
	renewalSlotCount = 1 << 14
)

// renewalLimiter bounds the load that renewals add to an overload. It admits each record about once in a renewalPeriod,
// so that a client which repeats many commands in one order has them all renewed. It is safe for concurrent use.
type renewalLimiter struct {
	mutex sync.Mutex
	// idleTime is when the admitted renewals will have used up their intervals.
	idleTime time.Duration
	// tokens holds those of recent renewals, by their remainder. It is nil until the first one.
	tokens []uint64
}

// admitRenewal reports whether the record of key and idempotencyKey may be renewed at the monotonic time now.
func (l *renewalLimiter) admitRenewal(key, idempotencyKey []byte, now time.Duration) (token uint64, isAdmitted bool) {
	token = maphash.Comparable(keySeed, [...]uint64{
		maphash.Bytes(keySeed, key), maphash.Bytes(keySeed, idempotencyKey), uint64(now / renewalPeriod),
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.tokens == nil {
		l.tokens = make([]uint64, renewalSlotCount)
	}
	if l.tokens[token%renewalSlotCount] == token || l.idleTime-now >= maxRenewalBurst*renewalInterval {
		return 0, false
	}
	l.tokens[token%renewalSlotCount] = token
	l.idleTime = max(l.idleTime, now) + renewalInterval
	return token, true
}

// recordFailure lets the next repeat try the renewal that was admitted with token again.
func (l *renewalLimiter) recordFailure(token uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.tokens[token%renewalSlotCount] == token {
		l.tokens[token%renewalSlotCount] = 0
	}
}
