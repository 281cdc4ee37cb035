//go:build !race

package faulttest

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// cutChecker writes keys, and checks that a backup is one instant of them. Each key has one writer. It
// increments the key a few times, each time under an idempotency key, and may then delete it for good.
// So a key's value tells which of its writes a backup holds.
type cutChecker struct {
	cluster      *cluster
	writes       map[string][]*trackedWrite
	pendingCount int
	isStopped    bool
}

type trackedWrite struct {
	isDelete  bool
	startTime time.Duration
	// seenTime is when the write was first acknowledged or read.
	seenTime time.Duration
}

func (k *cutChecker) startKey() {
	c := k.cluster
	key := fmt.Sprintf("%s/cut/%d", formatKey(c.random.IntN(randomKeyCount)), len(k.writes))
	k.writes[key] = nil
	k.startWrite(key, 1+c.random.IntN(6), c.random.IntN(2) == 0)
}

func (k *cutChecker) startWrite(key string, incrementCount int, endsWithDelete bool) {
	c := k.cluster
	number := len(k.writes[key]) + 1
	if k.isStopped {
		return
	}
	if number > incrementCount+1 || number > incrementCount && !endsWithDelete {
		k.startKey()
		return
	}
	write := &trackedWrite{isDelete: number > incrementCount, startTime: c.world.Now(), seenTime: math.MaxInt64}
	k.writes[key] = append(k.writes[key], write)
	operation := wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}
	if !write.isDelete {
		operation = newIncrement(key)
		operation.IdempotencyKey = fmt.Append(nil, number)
	}
	k.submitUntilAnswered(operation, func(*wire.Result) {
		write.seenTime = min(write.seenTime, c.world.Now())
		c.world.After(c.drawDuration(40*time.Millisecond), func() { k.startWrite(key, incrementCount, endsWithDelete) })
	})
	c.world.After(c.drawDuration(3*time.Millisecond), func() {
		k.submitUntilAnswered(newGet(key), func(result *wire.Result) {
			if string(result.Value) == strconv.Itoa(number) {
				write.seenTime = min(write.seenTime, c.world.Now())
			}
		})
	})
}

func (k *cutChecker) submitUntilAnswered(operation wire.Operation, done func(*wire.Result)) {
	c := k.cluster
	sender := drawElement(c, c.clients)
	k.pendingCount++
	deadline := sender.process.Monotonic() + time.Second
	require.NoError(c.t, sender.engine.Submit(&operation, deadline, func(_ uint64, result *wire.Result, err error) {
		if err == nil {
			k.pendingCount--
			done(result)
			return
		}
		c.world.After(c.drawDuration(10*time.Millisecond), func() {
			k.pendingCount--
			k.submitUntilAnswered(operation, done)
		})
	}, 0))
}

// check returns an error unless b holds every write that was seen before b, or a write in b, began, and
// exactly the idempotency records of the writes that it holds.
func (k *cutChecker) check(b *backup) error {
	latestStart := b.startTime
	latestName := "the backup"
	heldCounts := map[string]int{}
	keys := slices.Sorted(maps.Keys(k.writes))
	for _, key := range keys {
		writes := k.writes[key]
		recordCount := len(b.idempotencyRecords[key])
		value, isPresent := b.values[key]
		heldCount := recordCount
		if !isPresent && recordCount > 0 {
			heldCount++ // The delete.
		}
		switch {
		case isPresent && value != strconv.Itoa(recordCount):
			return fmt.Errorf("%s has the value %q and %d idempotency records", key, value, recordCount)
		case heldCount == 0:
			continue
		case heldCount > len(writes) || writes[heldCount-1].isDelete == isPresent:
			return fmt.Errorf("%s has the value %q and %d idempotency records, which none of its %d writes leaves",
				key, value, recordCount, len(writes))
		}
		heldCounts[key] = heldCount
		if startTime := writes[heldCount-1].startTime; startTime > latestStart {
			latestStart = startTime
			latestName = fmt.Sprintf("write %d of %s", heldCount, key)
		}
	}
	for _, key := range keys {
		for index, write := range k.writes[key] {
			if index >= heldCounts[key] && write.seenTime < latestStart {
				return fmt.Errorf("the backup lacks write %d of %s, which was seen at %s, before %s began at %s",
					index+1, key, write.seenTime, latestName, latestStart)
			}
		}
	}
	return nil
}
