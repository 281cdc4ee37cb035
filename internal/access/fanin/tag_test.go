package fanin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestPortAndOriginAreTheRecipientOfATag(t *testing.T) {
	require.Equal(t, wire.ChannelRecipientMask, portMask|originMask)
}
