package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A key moves between three groups, which get the catalog's settings late, repeatedly or never. The settings of its
// owner must not go back, and a repeat must never apply.
func TestSettingsFollowAMovingKey(t *testing.T) {
	t.Parallel()
	retentions := []time.Duration{time.Second, time.Minute, time.Hour}
	rapid.Check(t, func(t *rapid.T) {
		groups := []*testReplica{newTestReplica(t, 1), newTestReplica(t, 2), newTestReplica(t, 3)}
		owner := groups[0]
		generation := keyspace.Generation(1)
		issued := []Settings{{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: time.Minute}}
		owner.commit(EncodeSettings(issued[0]))
		var writeTimes []int64
		writeOrder := func(index int) wire.Result {
			age := max(time.Duration(owner.now-writeTimes[index]), 1) * time.Millisecond
			return owner.write(newIdempotentIncrement(1, strconv.Itoa(index), age))
		}
		t.Repeat(map[string]func(*rapid.T){
			"change the settings": func(t *rapid.T) {
				next := issued[len(issued)-1]
				next.Revision++
				next.IdempotencyRetention = rapid.SampledFrom(retentions).Draw(t, "retention")
				issued = append(issued, next)
			},
			"deliver settings": func(t *rapid.T) {
				groups[rapid.IntRange(0, 2).Draw(t, "group")].commit(EncodeSettings(rapid.SampledFrom(issued).Draw(t, "settings")))
			},
			"move": func(t *rapid.T) {
				target := groups[(int(owner.config.Group)+rapid.IntRange(0, 1).Draw(t, "target"))%len(groups)]
				generation++
				moveSpan(owner, target, keyspace.Span{}, generation)
				require.GreaterOrEqual(t, target.Settings().Revision, owner.Settings().Revision)
				require.Equal(t, issued[target.Settings().Revision-1], target.Settings())
				owner = target
			},
			"advance the time": func(t *rapid.T) {
				duration := rapid.SampledFrom(retentions).Draw(t, "duration") / 2
				for _, group := range groups {
					group.advanceTime(duration)
				}
			},
			"write": func(t *rapid.T) {
				writeTimes = append(writeTimes, owner.now)
				require.Equal(t, strconv.Itoa(len(writeTimes)), string(writeOrder(len(writeTimes)-1).Value))
			},
			"": func(t *rapid.T) {
				for index := range writeTimes {
					if result := writeOrder(index); result.Status != wire.StatusRetentionExceeded {
						require.Equal(t, strconv.Itoa(index+1), string(result.Value))
					}
				}
			},
		})
	})
}
