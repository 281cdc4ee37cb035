package datapath

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// claim holds later prepares back from all keys of a transaction that waits for the lock of one. Otherwise its keys
// would be free together only by chance. Like a [lockQueue], it affects no result.
//
// A prepare that waits behind a claim waits for the holders of those keys. So it does that only if it may wait for
// the oldest of them, and otherwise yields. No cycle forms.
type claim struct {
	// number is that of its [lockWait].
	number uint64
	// keys has each key once.
	keys []claimedKey
	// entryNumber is the last entry that may have a prepare from before the claim.
	entryNumber uint64
}

type claimedKey struct {
	queue   *claimQueue
	isWrite bool
}

func (c *claim) writesKey(key []byte) bool {
	return slices.ContainsFunc(c.keys, func(claimed claimedKey) bool {
		return claimed.isWrite && bytes.Equal(claimed.queue.key, key)
	})
}

// claimQueue is the claims on one key, oldest first. writeClaims is those of claims that write the key.
type claimQueue struct {
	key                 []byte
	claims, writeClaims []*claim
	// prepareEntry is the number of the entry with the last prepare that has passed the claims.
	prepareEntry uint64
}

// addClaim claims the keys of transaction for the wait with number.
func (s *Server) addClaim(transaction wire.Transaction, number uint64) *claim {
	added := &claim{number: number, entryNumber: s.writes.lastNumber}
	isLast := func(claims []*claim) bool { return len(claims) > 0 && claims[len(claims)-1] == added }
	var step wire.Operation
	for transaction.NextStep(&step) {
		queue := s.parked.claimQueues[string(step.Key)]
		if queue == nil {
			queue = &claimQueue{key: slices.Clone(step.Key)}
			s.parked.claimQueues[string(step.Key)] = queue
		}
		if !isLast(queue.claims) {
			queue.claims = append(queue.claims, added)
			added.keys = append(added.keys, claimedKey{queue: queue})
		}
		if step.Opcode.IsWrite() && !isLast(queue.writeClaims) {
			queue.writeClaims = append(queue.writeClaims, added)
		}
	}
	for index := range added.keys {
		added.keys[index].isWrite = isLast(added.keys[index].queue.writeClaims)
	}
	return added
}

func (s *Server) removeClaim(removed *claim) {
	removeFrom := func(claims []*claim) []*claim {
		index := slices.Index(claims, removed) // It is usually 0.
		copy(claims[1:], claims[:index])
		claims[0] = nil
		return claims[1:]
	}
	for _, claimed := range removed.keys {
		queue := claimed.queue
		queue.claims = removeFrom(queue.claims)
		if claimed.isWrite {
			queue.writeClaims = removeFrom(queue.writeClaims)
		}
		if len(queue.claims) == 0 {
			delete(s.parked.claimQueues, string(queue.key))
		}
	}
}

// findClaim returns the oldest claim that a lock on key would block, if its number is below maxNumber.
func (s *Server) findClaim(key []byte, isShared bool, maxNumber uint64) *claim {
	queue := s.parked.claimQueues[string(key)]
	if queue == nil {
		return nil
	}
	claims := queue.claims
	if isShared {
		claims = queue.writeClaims
	}
	if len(claims) == 0 || claims[0].number >= maxNumber {
		return nil
	}
	return claims[0]
}

// findOldestBlocker returns the oldest transaction whose lock the operation of c would meet, or the zero ID.
func (s *Server) findOldestBlocker(c *claim) (oldest wire.TransactionID) {
	for _, claimed := range c.keys {
		intent := s.config.Store.GetOldestIntent(claimed.queue.key)
		isBlocker := intent != nil && (claimed.isWrite || s.blocksReads(intent)) &&
			s.config.Store.Ownership().Find(intent.Key).IsAcquired()
		if isBlocker && (oldest.IsZero() || intent.ID.Compare(oldest) < 0) {
			oldest = intent.ID
		}
	}
	return oldest
}

// hasClaimEnded reports whether the operation of wait would find all of its keys free, or must yield.
func (s *Server) hasClaimEnded(wait *lockWait) bool {
	if blocker := s.findOldestBlocker(wait.claim); !blocker.IsZero() {
		return !wait.transaction.MayWaitFor(blocker)
	}
	isPreparing := func(claimed claimedKey) bool { return s.writes.appliedNumber < claimed.queue.prepareEntry }
	return s.writes.appliedNumber >= wait.claim.entryNumber && !slices.ContainsFunc(wait.claim.keys, isPreparing)
}

// checkClaims decides about the prepare of wait, whose key is free.
func (s *Server) checkClaims(wait *lockWait) (canResume, mustYield bool) {
	earlier := s.findClaim(wait.queue.key, wait.isShared, wait.number)
	if earlier == nil {
		return true, false
	}
	blocker := s.findOldestBlocker(earlier)
	if blocker == wait.transaction.ID { // The claim waits for this transaction in any case.
		return true, false
	}
	mustYield = !blocker.IsZero() && !wait.transaction.MayWaitFor(blocker)
	return mustYield, mustYield
}
