package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestZeroUsersVersionsNeedNoFieldThatProtocolVersion3Lacks(t *testing.T) {
	for _, sendTime := range []time.Duration{0, time.Millisecond} {
		for _, versions := range []*UsersVersions{nil, {}, {Known: 1}} {
			sent := Request{SendTime: sendTime, UsersVersions: versions}
			frame := sent.Append(nil)
			var received Request
			_, err := received.Decode(frame)
			require.NoError(t, err)
			require.Equal(t, versions, received.UsersVersions)
			require.Equal(t, sendTime, received.SendTime)

			if sendTime == 0 && versions != nil && versions.Known == 0 {
				_, reader := openSection(frame)
				reader.Uint32()
				require.EqualValues(t, requestHasSendTime, reader.readMask(allRequestFields))
			}
		}
	}
}
