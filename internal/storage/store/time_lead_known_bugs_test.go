package store

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestMoveAfterAStepBackExpiresNoKeyWithAShortTTL(t *testing.T) {
	source := newSteppedReplica(t, 1)
	put := newPut("key", "1")
	put.Expiry = (maxIdleLogTimeLag / 2).Milliseconds()
	require.Equal(t, wire.StatusOK, source.write(put).Status)
	require.Equal(t, "1", source.getValue("key"))

	// The groups' log times stop up to an idle interval apart.
	target := newSteppedReplica(t, 2)
	target.stepTime(time.Hour + maxIdleLogTimeLag)
	target.now = source.now
	moveSpan(source, target, keyspace.Span{}, 2)
	var violation error
	if target.getValue("key") != "1" {
		violation = errors.New("the key expired before its TTL")
	}
	knownbug.ExpectFailure(t, "move-after-step-back-expires-key", "expired before its TTL", violation)
}
