package clustertest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	moveInterval = 20 * time.Millisecond
	moveTimeout  = time.Minute
)

// NewAdmin returns an admin client of cluster, which is closed when the test ends.
func NewAdmin(t testing.TB, cluster *localcluster.Cluster) *admin.Client {
	t.Helper()
	client, err := cluster.NewAdminClient()
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// StartMoving cuts at each of keys in turn and moves the piece to the next group, over and over.
// stop, which also runs when the test ends, waits for the current handoff and returns the number
// of handoffs that completed.
func StartMoving(t testing.TB, cluster *localcluster.Cluster, keys ...string) (stop func() int) {
	t.Helper()
	client := NewAdmin(t, cluster)
	stopped := make(chan struct{})
	counted := make(chan int)
	go func() {
		moveCount := 0
		for index := 0; ; index++ {
			ctx, cancel := context.WithTimeout(context.Background(), moveTimeout)
			group := keyspace.GroupID(1 + (1+index%len(keys)+index/len(keys))%cluster.Groups)
			if _, err := client.Split(ctx, []admin.Cut{{Key: []byte(keys[index%len(keys)]), Group: group}}); err == nil {
				moveCount++
			} else {
				t.Logf("move %d: %v", index, err) // A fault that the test injects may cancel a handoff.
			}
			cancel()
			select {
			case <-stopped:
				counted <- moveCount
				return
			case <-time.After(moveInterval):
			}
		}
	}()
	stop = sync.OnceValue(func() int {
		close(stopped)
		return <-counted
	})
	t.Cleanup(func() { stop() })
	return stop
}
