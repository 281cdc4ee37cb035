package transport

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// Four clients send frames of the largest size at 40 KiB/s, which takes two minutes.
func TestSlowFramesLeaveBudgetForAFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newFrameBudget()
		newConn := func() *tcpConn {
			conn := &tcpConn{socket: &socket{}}
			conn.lifetime, conn.endLifetime = context.WithCancelCause(t.Context())
			return conn
		}
		for range largeFrameBudget / MaxClientFrameSize {
			conn := newConn()
			release, err := budget.reserveBytes(conn, MaxClientFrameSize, MaxClientFrameSize)
			require.NoError(t, err)
			go func() {
				defer release()
				for {
					select {
					case <-conn.lifetime.Done():
						return
					case <-time.After(100 * time.Millisecond):
						conn.socket.receivedBytes.Add(4 << 10)
					}
				}
			}()
		}
		fast := newConn()
		time.AfterFunc(time.Minute, func() { fast.cancel(errors.New("the frame has waited for a minute")) })
		release, err := budget.reserveBytes(fast, 1<<20, 1<<20)
		if err == nil {
			release()
		}
		knownbug.ExpectFailure(t, "slow-senders-block-large-writes", "has waited", context.Cause(fast.lifetime))
	})
}
