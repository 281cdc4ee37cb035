package users

import (
	"sync"
	"sync/atomic"
	"time"
)

// burstDuration is the time for which an unused rate accumulates.
const burstDuration = time.Second

// reservedRatio is the part of the rate that other operations keep while transactions overdraw it.
const reservedRatio = 0.25

// rateLimiter is a token bucket. Unlike that of x/time/rate, it admits a request of any size whenever it is not in
// debt. Small requests thus cannot starve a large one, and no request exceeds the burst of a small share.
type rateLimiter struct {
	// isEnabled is set if userRate is not 0.
	isEnabled atomic.Bool

	mutex    sync.Mutex
	userRate float64
	// shareRatio is the part of userRate that this process admits. It is in (0, 1].
	shareRatio float64
	// debt is the operations that have been admitted beyond the rate at updatedAt. It is negative while there is credit.
	debt      float64
	updatedAt time.Duration
	isUsed    bool
	// Until overdraftEndTime the debt is that of an overdraft, which another operation may pass from nextReservedTime.
	overdraftEndTime, nextReservedTime time.Duration
}

func (r *rateLimiter) setUserRate(rate uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if float64(rate) != r.userRate {
		r.userRate = float64(rate)
		r.isUsed = false
	}
	r.isEnabled.Store(rate != 0)
}

func (r *rateLimiter) getUserRate() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return uint64(r.userRate)
}

func (r *rateLimiter) setShareRatio(ratio float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ratio > 0 {
		r.shareRatio = min(ratio, 1)
	}
}

func (r *rateLimiter) reserve(count int, now, maxDelay time.Duration) (delay time.Duration, isAdmitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rate := r.userRate * r.shareRatio
	if rate == 0 { // The limit has just been removed.
		return 0, true
	}
	// Twice the share carries the clients of a failed server until the catalog has given that server's share away.
	minDebt := -min(2*rate, r.userRate) * burstDuration.Seconds()
	now = max(now, r.updatedAt)
	r.debt = max(r.debt-rate*(now-r.updatedAt).Seconds(), minDebt)
	if !r.isUsed {
		r.debt = minDebt
	}
	r.updatedAt = now
	r.isUsed = true
	delaySeconds := max(r.debt/rate, 0)
	if delaySeconds > maxDelay.Seconds() {
		return 0, false
	}
	r.debt += float64(count)
	return time.Duration(delaySeconds * float64(time.Second)), true
}

func (r *rateLimiter) recordOverdraft(endTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.overdraftEndTime = endTime
}

// takeReserved reports whether count operations may run although an overdraft has left a debt, and adds them to that.
func (r *rateLimiter) takeReserved(count int, now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reservedRate := r.userRate * r.shareRatio * reservedRatio
	if reservedRate == 0 || now >= r.overdraftEndTime || now < r.nextReservedTime {
		return false
	}
	r.nextReservedTime = now + time.Duration(float64(count)/reservedRate*float64(time.Second))
	r.debt += float64(count)
	return true
}
