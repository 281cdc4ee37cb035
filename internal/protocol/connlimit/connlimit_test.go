package connlimit

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongestIdleConnectionYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(3, time.Second)
		var evicted []string
		admit := func(name string) *Slot {
			defer time.Sleep(time.Millisecond)
			return limiter.Admit(func() { evicted = append(evicted, name) })
		}
		busy := admit("busy")
		active := admit("active")
		idle := admit("idle")
		require.True(t, busy.MarkBusy())
		require.Nil(t, admit("early"), "no connection has been idle for a second")

		active.MarkActive()
		time.Sleep(time.Second)
		require.NotNil(t, admit("first"))
		require.Equal(t, []string{"idle"}, evicted)
		require.False(t, idle.MarkBusy(), "an evicted connection starts no command")
		idle.Release()
		require.NotNil(t, admit("second"))
		require.Equal(t, []string{"idle", "active"}, evicted)

		busy.MarkIdle()
		require.Nil(t, admit("third"), "the idle time starts after the reply")
		busy.Release()
		require.NotNil(t, admit("fourth"))
		require.Equal(t, Stats{OpenCount: 3, MaxCount: 3, EvictedCount: 2, RefusedCount: 2}, limiter.GetStats())
	})
}

func TestListenerClosesAnIdleSocketForANewOne(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	limiter := New(1, 0)
	limited := limiter.WrapListener(inner)
	defer func() { require.NoError(t, limited.Close()) }()
	connect := func() (dialed, accepted net.Conn) {
		dialed, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, dialed.Close()) })
		accepted, err = limited.Accept()
		require.NoError(t, err)
		return dialed, accepted
	}
	idle, _ := connect()
	_, accepted := connect()
	_, err = idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, accepted.Close())
	require.Zero(t, limiter.GetStats().OpenCount)
}
