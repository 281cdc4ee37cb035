package gateway

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A repeat must match the idempotency record that a gateway of release 0.1.0 has written.
func TestIdempotentGetExpiringKeepsItsReleasedOperation(t *testing.T) {
	server, _ := startWithoutCluster(t, Config{})
	for commands, expected := range map[string]wire.ExpiryCondition{
		"IDEMPOTENT id GETEX k PERSIST":                   0,
		"MULTI,GETEX k PERSIST,IDEMPOTENT id INCR n,EXEC": 0,
		"MULTI,GETEX k PERSIST,INCR n,EXEC":               wire.ExpiryIfSet,
	} {
		c := newConnection(server, nil, nil, 0)
		for command := range strings.SplitSeq(commands, ",") {
			runCommand(c, bytes.Fields([]byte(command)))
		}
		require.Equal(t, expected, c.pipeline.batch.operations[0].request.ExpiryCondition, commands)
	}
}
