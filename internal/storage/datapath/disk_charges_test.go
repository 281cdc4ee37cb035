package datapath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
)

// preloadCounter counts the operations of each call of PreloadReads.
type preloadCounter struct {
	Store
	operationCounts []int
}

func (c *preloadCounter) PreloadReads(operations []byte) {
	get := newGet("key")
	c.operationCounts = append(c.operationCounts, len(operations)/len(get.Append(nil)))
	c.Store.PreloadReads(operations)
}

func TestDiskReadsLowerTheLimitOfTheirClassAndStartPreloads(t *testing.T) {
	counter := &preloadCounter{}
	l := newOwner(t, func(config *Config) {
		counter.Store = config.Store
		config.Store = counter
	})
	c := l.connect("client", transport.RoleWrite)
	require.Equal(t, wire.StatusOK, c.run(newPut("key", "value")).Status)
	require.Equal(t, "value", string(c.run(newGet("key")).Value))
	require.Empty(t, counter.operationCounts)
	previous := l.server.GetStats().Limit

	l.server.work.RecordDiskReads([]byte("key"), 2, false)
	firstSequence := c.queue(1, newGet("key"))
	for range 4 {
		c.queue(1, newGet("key"))
	}
	l.serve()
	require.Len(t, c.getStatuses(firstSequence), 5)
	require.Equal(t, "value", string(c.results[firstSequence+4].Value))
	require.Greater(t, counter.operationCounts[len(counter.operationCounts)-1], 1, "requests share a preload")
	limits := l.server.GetStats().Limit
	require.Less(t, limits[admission.Reads], previous[admission.Reads]/2)
	require.Equal(t, previous[admission.Writes], limits[admission.Writes])
}
