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

	"github.com/hollowbrook/hollowbrook/client"
)

const (
	multiGetKeyCount    = 8
	transactionKeyCount = 2
	holdTTL             = 30 * time.Second
	// zipfMultiplier is a prime, which scatters the ranks over the records.
	zipfMultiplier = 2654435761
)

// startOperation starts one operation. finish waits for it, and returns its error or a wrong answer.
type startOperation func() (finish func() error)

// generator starts checked operations. It is not safe for concurrent use, but their finish functions are.
type generator struct {
	client  *client.Client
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
