//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/hollowbrook/hollowbrook/client"
)

const (
	multiGetKeyCount    = 8
	transactionKeyCount = 2
	scanKeyCount        = 100
	holdTTL             = 30 * time.Second
	// zipfMultiplier is a prime, which scatters the ranks over the records.
	zipfMultiplier = 2654435761
)

// startOperation starts one operation. finish waits for it, and returns its error or a wrong answer.
type startOperation func() (finish func() error)

// generator starts checked operations. It is not safe for concurrent use, but their finish functions are.
type generator struct {
	client  *client.Client
	redis   *redis.Client
	dataset *dataset
	random  *rand.Rand
	// recordCount is the number of records, from the first on, that operations select from.
	recordCount int
}

func (g generator) drawRecord(isWrite bool) record {
	return g.dataset.acquireRecord(g.random.IntN(g.recordCount), isWrite)
}

func (g generator) startGetOf(r record) func() error {
	future := g.client.GetAsync(context.Background(), r.getKey())
	return func() error { return r.finishRead(future.Wait()) }
}

func (g generator) startPutOf(r record, options ...client.Option) func() error {
	future := g.client.PutAsync(context.Background(), r.getKey(), r.getNextValue(), options...)
	return func() error { return r.finishWrite(future.Wait()) }
}

func (g generator) startGet() func() error { return g.startGetOf(g.drawRecord(false)) }

// startZipfGet draws a log-uniform rank, which approximates a Zipf distribution with the exponent 1.
func (g generator) startZipfGet() func() error {
	rank := int(math.Pow(float64(g.recordCount), g.random.Float64()))
	return g.startGetOf(g.dataset.acquireRecord(rank*zipfMultiplier%g.recordCount, false))
}

func (g generator) startPut() func() error { return g.startPutOf(g.drawRecord(true)) }

func (g generator) startConditionalPut() func() error {
	r := g.drawRecord(true)
	return g.startPutOf(r, client.IfRevision(r.state.getRevision()))
}

// startConcurrently starts an operation of several rounds.
func startConcurrently(run func() error) func() error {
	outcome := make(chan error, 1)
	go func() { outcome <- run() }()
	return func() error { return <-outcome }
}

// startUpdate reads a record, and then puts it on the condition that it is unchanged.
func (g generator) startUpdate() func() error {
	r := g.drawRecord(true)
	return startConcurrently(func() error {
		result, err := g.client.Get(context.Background(), r.getKey())
		if err != nil {
			return r.finishRead(result, err)
		}
		return g.startPutOf(r, client.IfRevision(result.Revision))()
	})
}

// startScan must not run beside writes.
func (g generator) startScan() func() error {
	first := g.random.IntN(g.recordCount - scanKeyCount)
	return startConcurrently(func() error {
		number := first
		for entry, err := range g.client.Scan(context.Background(), g.dataset.getKey(first), "",
			client.WithLimit(scanKeyCount)) {
			r := record{dataset: g.dataset, number: number, state: recordState(g.dataset.states[number].Load())}
			if err := r.checkRead(client.Result{Value: entry.Value, Revision: entry.Revision}, err); err != nil {
				return err
			}
			number++
		}
		if number != first+scanKeyCount {
			return fmt.Errorf("%w: a scan from record %d has ended at %d", errWrongAnswer, first, number)
		}
		return nil
	})
}

// readScript declares only the first of its keys, so it runs at the leader.
var readScript = redis.NewScript(`local values = {redis.call("GET", KEYS[1])}
for index = 1, #ARGV do values[index + 1] = redis.call("GET", ARGV[index]) end
return values`)

func (g generator) startScript() func() error {
	records := make([]record, multiGetKeyCount)
	var keys []any
	for index := range records {
		records[index] = g.drawRecord(false)
		keys = append(keys, records[index].getKey())
	}
	return startConcurrently(func() (joined error) {
		values, err := readScript.Run(context.Background(), g.redis, []string{records[0].getKey()}, keys[1:]...).StringSlice()
		for index, r := range records {
			result := client.Result{Revision: r.state.getRevision()} // Redis has no revisions.
			if index < len(values) {
				result.Value = []byte(values[index])
			}
			joined = errors.Join(joined, r.finishRead(result, err))
		}
		return joined
	})
}

func (g generator) newIdempotencyKey() client.Option {
	return client.WithIdempotencyKey(strconv.FormatUint(g.random.Uint64(), 36))
}

func (g generator) startIdempotentPut() func() error {
	r := g.drawRecord(true)
	return g.startPutOf(r, client.IfRevision(r.state.getRevision()), g.newIdempotencyKey())
}

// startNormalOperation starts 40% Zipf gets, and 20% each of uniform gets, puts and conditional puts.
func (g generator) startNormalOperation() func() error {
	switch g.random.IntN(5) {
	case 0:
		return g.startGet()
	case 1:
		return g.startPut()
	case 2:
		return g.startConditionalPut()
	default:
		return g.startZipfGet()
	}
}

func (g generator) startMultiGet() func() error {
	records := make([]record, multiGetKeyCount)
	operations := make([]client.Operation, len(records))
	for index := range records {
		records[index] = g.drawRecord(false)
		operations[index] = client.Get(records[index].getKey())
	}
	return g.startTransactionOf(records, operations, record.finishRead)
}

func (g generator) startTransaction() func() error {
	records := make([]record, transactionKeyCount)
	operations := make([]client.Operation, len(records))
	for index := range records {
		r := g.drawRecord(true)
		records[index] = r
		operations[index] = client.Put(r.getKey(), r.getNextValue(), client.IfRevision(r.state.getRevision()))
	}
	return g.startTransactionOf(records, operations, record.finishWrite)
}

func (g generator) startTransactionOf(
	records []record, operations []client.Operation, finishRecord func(record, client.Result, error) error,
) func() error {
	future := g.client.TransactAsync(context.Background(), operations)
	return func() (joined error) {
		results, err := future.Wait()
		if err != nil {
			results = make([]client.Result, len(records))
		}
		for index, r := range records {
			joined = errors.Join(joined, finishRecord(r, results[index], err))
		}
		return joined
	}
}

// startHold puts a new key with a TTL, which must be absent.
func (g generator) startHold() func() error {
	key := formatUUID("hold/", g.random.Uint64(), g.random.Uint64())
	value := newValue(g.random.Int(), 0)
	future := g.client.PutAsync(context.Background(), key, value, client.IfAbsent(), client.WithTTL(holdTTL))
	return func() error {
		_, err := future.Wait()
		if errors.Is(err, client.ErrConditionFailed) {
			return fmt.Errorf("%w: the new key %s exists", errWrongAnswer, key)
		}
		return err
	}
}
