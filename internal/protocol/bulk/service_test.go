package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// copyTest is a node "target" that fetches from a node "source".
type copyTest struct {
	t              *testing.T
	world          *simworld.World
	sourceProcess  *simworld.Process
	source, target *Service
	input          io.Reader
	isUrgent       bool
	openCount      int
	results        []error
}

type countedInput struct {
	io.Reader
	openCount *int
}

func (i countedInput) Close() error {
	*i.openCount--
	return nil
}

func newCopyTest(t *testing.T, input io.Reader, targetRole transport.Role) *copyTest {
	c := &copyTest{t: t, world: simworld.NewWorld(1), input: input}
	start := func(process *simworld.Process) *Service {
		mux := &transport.Mux{}
		_, err := process.Listen(process.Name(), mux)
		require.NoError(t, err)
		return Start(Config{Platform: process, Network: process, Mux: mux, Pacer: NewPacer(process), Open: c.openInput})
	}
	c.sourceProcess = c.world.NewProcess("source", transport.RoleNode)
	c.source = start(c.sourceProcess)
	c.target = start(c.world.NewProcess("target", targetRole))
	return c
}

func (c *copyTest) openInput(request []byte) (io.ReadCloser, error) {
	if string(request) != "input" {
		return nil, fmt.Errorf("no stream %q", request)
	}
	c.openCount++
	return countedInput{c.input, &c.openCount}, nil
}

func (c *copyTest) startFetch(request string, output io.Writer) (cancel func()) {
	return c.target.Fetch("source", Request{Name: []byte(request), IsUrgent: c.isUrgent}, output, func(err error) {
		c.results = append(c.results, err)
	})
}

// waitForResult also checks that there is only one, and that the source has closed its input.
func (c *copyTest) waitForResult() (elapsed time.Duration, err error) {
	startTime := c.world.Now()
	require.True(c.t, c.world.RunUntil(func() bool { return len(c.results) > 0 }, 2*ProgressTimeout))
	elapsed = c.world.Now() - startTime
	c.world.RunFor(2 * ProgressTimeout)
	require.Len(c.t, c.results, 1)
	require.Empty(c.t, c.target.fetches)
	if c.sourceProcess.IsAlive() {
		require.Zero(c.t, c.openCount)
	}
	return elapsed, c.results[0]
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // Never fails.
	return data
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestFetchCopiesStreamsOfEachSize(t *testing.T) {
	for _, size := range []int{0, 1, MaxChunkSize, MaxChunkSize + 1, 100*MaxChunkSize - 1} {
		expected := newRandomBytes(size)
		c := newCopyTest(t, iotest.HalfReader(bytes.NewReader(expected)), transport.RoleNode)
		var actual bytes.Buffer
		c.startFetch("input", &actual)
		_, err := c.waitForResult()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual.Bytes()), "size %d", size)
	}
}

func TestFetchReportsEachFailureOnce(t *testing.T) {
	faults := map[string]struct {
		inject   func(c *copyTest, cancel func())
		expected string
	}{
		"cancel":        {func(_ *copyTest, cancel func()) { cancel() }, ErrCancelled.Error()},
		"closed target": {func(c *copyTest, _ func()) { c.target.Close() }, ErrCancelled.Error()},
		"closed source": {func(c *copyTest, _ func()) { c.source.Close() }, "connection closed"},
		"killed source": {func(c *copyTest, _ func()) { c.sourceProcess.Kill() }, "connection closed"},
		"partition":     {func(c *copyTest, _ func()) { c.world.SetBlocked("source", "target", true) }, ""},
		"lost chunk": {func(c *copyTest, _ func()) {
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
				if frame.From == "source" {
					c.world.Intercept = nil
				}
				return simworld.Fate{Drop: frame.From == "source"}
			}
		}, "checksum"},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newCopyTest(t, zeroReader{}, transport.RoleNode)
			cancel := c.startFetch("input", io.Discard)
			c.world.RunFor(50 * time.Millisecond)
			fault.inject(c, cancel)
			_, err := c.waitForResult()
			require.ErrorContains(t, err, fault.expected)
		})
	}
}

func TestFetchReportsTheErrorsOfBothDisks(t *testing.T) {
	truncated := iotest.ErrReader(fmt.Errorf("truncated file: %w", io.EOF))
	for request, expected := range map[string]string{"other": `no stream "other"`, "input": "truncated file"} {
		c := newCopyTest(t, io.MultiReader(io.LimitReader(zeroReader{}, 1<<20), truncated), transport.RoleNode)
		c.startFetch(request, io.Discard)
		_, err := c.waitForResult()
		remote, isRemote := errors.AsType[*RemoteError](err)
		require.True(t, isRemote, "%v", err)
		require.Contains(t, remote.Message, expected)
	}
	c := newCopyTest(t, zeroReader{}, transport.RoleNode)
	c.startFetch("input", fullDisk{})
	_, err := c.waitForResult()
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestOnlyNodesMayFetch(t *testing.T) {
	c := newCopyTest(t, zeroReader{}, transport.RoleAdmin)
	var output bytes.Buffer
	c.startFetch("input", &output)
	_, err := c.waitForResult()
	require.Error(t, err)
	require.Zero(t, output.Len())
}

func TestWindowFillsALongLink(t *testing.T) {
	const size = 256 << 20
	c := newCopyTest(t, io.LimitReader(zeroReader{}, size), transport.RoleNode)
	c.world.MinLatency = 30 * time.Millisecond
	c.world.MaxLatency = 31 * time.Millisecond
	c.startFetch("input", io.Discard)
	elapsed, err := c.waitForResult()
	require.NoError(t, err)
	require.Greater(t, size/elapsed.Seconds(), 100e6) // MinWindow gives 17 MB/s.
}

func TestEitherNodeSlowsACopyDown(t *testing.T) {
	for _, isSource := range []bool{false, true} {
		c := newCopyTest(t, io.LimitReader(zeroReader{}, 2*MinRate), transport.RoleNode)
		map[bool]*Service{false: c.target, true: c.source}[isSource].config.Pacer.Yield(time.Minute)
		c.startFetch("input", io.Discard)
		elapsed, err := c.waitForResult()
		require.NoError(t, err)
		require.InDelta(t, 2, elapsed.Seconds(), 0.3)
	}
}

func TestUrgentFetchIgnoresBothPacers(t *testing.T) {
	c := newCopyTest(t, io.LimitReader(zeroReader{}, 2*MinRate), transport.RoleNode)
	c.isUrgent = true
	c.source.config.Pacer.Yield(time.Minute)
	c.target.config.Pacer.Yield(time.Minute)
	c.startFetch("input", io.Discard)
	elapsed, err := c.waitForResult()
	require.NoError(t, err)
	require.Less(t, elapsed, 200*time.Millisecond)
}
