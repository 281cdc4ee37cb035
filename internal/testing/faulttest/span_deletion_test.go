//go:build !race

package faulttest

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// spanDeleter is the only writer of its cluster, and has one operation in flight. So each get has one right answer.
type spanDeleter struct {
	*client
	// values has the expected value of each key, or "" if it is absent. A key leaves it for good once a write of it
	// has failed, because that may apply at any later time.
	values map[string]string
	counts map[string]int
}

// run submits operation, which the cluster's history does not record. It calls done with nil after a failure.
func (d *spanDeleter) run(operation wire.Operation, done func(*wire.Result)) {
	d.pendingCount++
	deadline := d.process.Monotonic() + 30*time.Second
	require.NoError(d.cluster.t, d.engine.Submit(&operation, deadline, func(_ uint64, result *wire.Result, err error) {
		d.pendingCount--
		if err != nil {
			d.counts["failures"]++
			result = nil
		}
		done(result)
	}, 0))
}

// recordWrite expects value for the keys of span, or nothing if the write has no result.
func (d *spanDeleter) recordWrite(span keyspace.Span, value string, result *wire.Result) {
	for key := range d.values {
		if span.Contains([]byte(key)) && result == nil {
			delete(d.values, key)
		} else if span.Contains([]byte(key)) {
			d.values[key] = value
		}
	}
}

func (d *spanDeleter) deleteSpan(span keyspace.Span) {
	d.run(wire.Operation{Opcode: wire.OpDeleteSpan, Key: span.Start, Value: span.End}, func(result *wire.Result) {
		d.counts["deletions"]++
		if result == nil || len(result.Value) == 0 {
			d.recordWrite(span, "", result)
			d.startNext()
			return
		}
		d.counts["partial deletions"]++
		end := bytes.Clone(result.Value)
		d.recordWrite(keyspace.Span{Start: span.Start, End: end}, "", result)
		d.deleteSpan(keyspace.Span{Start: end, End: span.End})
	})
}

func (d *spanDeleter) startOperation() {
	c := d.cluster
	index := c.random.IntN(randomKeyCount)
	key := formatKey(index)
	switch kind := c.random.IntN(10); {
	case kind == 0:
		d.deleteSpan(keyspace.Span{Start: []byte(key), End: []byte(formatKey(index + 1 + c.random.IntN(8)))})
	case kind < 5:
		d.counts["puts"]++
		value := strconv.Itoa(d.counts["puts"])
		d.run(newPut(key, value), func(result *wire.Result) {
			d.recordWrite(keyspace.PrefixSpan([]byte(key)), value, result)
			d.startNext()
		})
	default:
		d.run(newGet(key), func(result *wire.Result) {
			if expected, isKnown := d.values[key]; isKnown && result != nil {
				d.counts["checked gets"]++
				require.Equal(c.t, expected, string(result.Value), "key %s", key)
			}
			d.startNext()
		})
	}
}

func (d *spanDeleter) startNext() {
	if !d.isStopped {
		d.cluster.world.After(d.cluster.drawDuration(10*time.Millisecond), d.startOperation)
	}
}

func TestSpanDeletionsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		options := clusterOptions{seed: seed, groupCount: 2, scrubInterval: shortScrubInterval, logLimits: tinyLogLimits}
		options.cutsImportingSpans = seed%4 == 2
		c := startCluster(t, options)
		d := &spanDeleter{client: c.newClient(), values: map[string]string{}, counts: map[string]int{}}
		for index := range randomKeyCount {
			d.values[formatKey(index)] = ""
		}
		d.startNext()
		c.injectRandomFaults(newRandom(^seed), faults)
		d.isStopped = true
		c.verify()
		require.Positive(t, d.counts["checked gets"])
		return d.counts
	})
}
