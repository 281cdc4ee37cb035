//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The gateways take turns at the total, while a client reads it together with the stock.
func TestReadOfTwoHotKeysDoesNotStallTheirScripts(t *testing.T) {
	t.Parallel()
	const source = `redis.call('INCR', KEYS[1]) redis.call('INCR', KEYS[2]) return 1`
	const roundTrip, scriptsPerRead = time.Millisecond, 10
	keys := []string{mixedSaleStockKey, mixedSaleSharedKey}
	c, client := startThreeGroups(t, clusterOptions{seed: *firstSeed, scrubInterval: time.Hour})
	gateways := []*scriptClient{c.newScriptClient(), c.newScriptClient(), c.newScriptClient()}
	for _, k := range gateways {
		k.readValues(keys...)
	}
	client.readValues(keys...)
	c.delayNodeLinks(roundTrip, roundTrip)
	c.runFor(2 * time.Second)
	var scripts, reads checkoutOutcomes
	for index := range 1000 {
		callTime := c.world.Now()
		job := newScriptJob(source, keys)
		job.done = func(*scriptJob) { scripts.add(c.world.Now()-callTime, true, job.err) }
		drawElement(c, gateways).submitJobs(mixedSaleTimeout, job)
		if index%scriptsPerRead == 0 {
			read := coordinator.Transaction{Operations: []wire.Operation{
				{Opcode: wire.OpGet, Flags: wire.FlagOptional, Key: []byte(keys[0])},
				{Opcode: wire.OpGet, Flags: wire.FlagOptional, Key: []byte(keys[1])},
			}}
			drawElement(c, gateways).submitUnrecorded(read, mixedSaleTimeout, func(outcome *transactionOutcome) {
				reads.add(c.world.Now()-callTime, true, outcome.err)
			})
		}
		c.runFor(2 * time.Millisecond)
	}
	c.runFor(2 * mixedSaleTimeout)
	t.Logf("scripts: %s; reads: %s", &scripts, &reads)
	require.Zero(t, scripts.failureCount+reads.failureCount)
}
