package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// newFakeDialer returns a dialer whose lookups return ips after lookupTime. Only the IP "live" answers.
func newFakeDialer(lookupTime time.Duration, ips ...string) *hostDialer {
	return &hostDialer{
		lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			select {
			case <-time.After(lookupTime):
				return ips, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
		dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "live:1" {
				socket, _ := net.Pipe()
				return socket, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}
}

func tryDial(t *testing.T, dialer *hostDialer) error {
	ctx, cancel := context.WithTimeout(t.Context(), timing.ConnectionTimeout)
	defer cancel()
	_, err := dialer.dialAddress(ctx, "node:1")
	return err
}

func TestSlowLookupServesLaterDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupTime = 5 * time.Second
		defer time.Sleep(lookupTime)
		dialer := newFakeDialer(lookupTime, "live")
		require.Error(t, tryDial(t, dialer))
		require.Error(t, tryDial(t, dialer))
		require.NoError(t, tryDial(t, dialer))
		require.NoError(t, tryDial(t, dialer), "a known host waits for no slow lookup")
	})
}

func TestSilentFirstAddressIsPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, tryDial(t, newFakeDialer(0, "silent", "live"))) })
}
