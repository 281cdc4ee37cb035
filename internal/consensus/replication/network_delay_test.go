package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbeMatchesItsTruncatedEcho(t *testing.T) {
	meter := distanceMeter{probeTime: time.Second + 500*time.Microsecond}
	meter.addSample(time.Second, 40*time.Millisecond, 1)
	meter.addSample(1100*time.Millisecond, 200*time.Millisecond, 2)
	require.Equal(t, addJitterMargin(40*time.Millisecond), meter.getMaxDistance())
}
