package gateway

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pauseMarker is the command before which a faultProxy calls atMarker.
var pauseMarker = []string{"ECHO", "marker"}

// faultProxy forwards connections to a server. Each fault occurs once, except for the rate.
type faultProxy struct {
	// atMarker, unless nil, runs between the input before pauseMarker and the rest.
	atMarker func()
	// dropsReply closes the connection instead of forwarding the first integer.
	dropsReply bool
	// abortsAfter, unless empty, is the reply that abortLine follows.
	abortsAfter string
	// bytesPerSecond, unless 0, limits the input of each connection.
	bytesPerSecond int

	hasInjected     atomic.Bool
	connectionCount atomic.Int64
	// hasFirstReply is set once the server has sent an integer or an error.
	hasFirstReply atomic.Bool
	// mutex guards upstreamAddress, and holds new connections while the server restarts.
	mutex           sync.Mutex
	upstreamAddress string
}

// start returns the proxy's address.
func (p *faultProxy) start(t *testing.T, upstreamAddress string) string {
	p.upstreamAddress = upstreamAddress
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			p.connectionCount.Add(1)
			go p.forwardConnection(downstream)
		}
	}()
	return listener.Addr().String()
}

// replaceUpstream sends new connections to the address that replace returns.
func (p *faultProxy) replaceUpstream(replace func() string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.upstreamAddress = replace()
}

// waitForFirstReply returns once the server has run the input before the marker, or after testTimeout.
func (p *faultProxy) waitForFirstReply() {
	for limit := time.Now().Add(testTimeout); !p.hasFirstReply.Load() && time.Now().Before(limit); {
		time.Sleep(pollInterval)
	}
	time.Sleep(settleTime)
}

// waitForResend returns shortly after the client has connected again, or after maxResendDelay. A fixed duration could
// end just before a timeout of the client in one run, and just after it in the run that is compared with that.
func (p *faultProxy) waitForResend() {
	const maxResendDelay = 8 * time.Second // The longest default timeout is 5 s, and ioredis has none.
	for limit := time.Now().Add(maxResendDelay); p.connectionCount.Load() < 2 && time.Now().Before(limit); {
		time.Sleep(pollInterval)
	}
	time.Sleep(settleTime)
}

func (p *faultProxy) getUpstreamAddress() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.upstreamAddress
}

func (p *faultProxy) forwardConnection(downstream net.Conn) {
	defer func() { _ = downstream.Close() }()
	upstream, err := net.Dial("tcp", p.getUpstreamAddress())
	if err != nil {
		return
	}
	go p.forwardInput(downstream, upstream)
	for buffer := make([]byte, 64<<10); ; {
		size, err := upstream.Read(buffer)
		if err != nil || (p.dropsReply && buffer[0] == ':' && !p.hasInjected.Swap(true)) {
			return
		}
		if buffer[0] == ':' || buffer[0] == '-' {
			p.hasFirstReply.Store(true)
		}
		output := buffer[:size]
		if p.abortsAfter != "" && string(output) == p.abortsAfter && !p.hasInjected.Swap(true) {
			output = append(output, abortLine...)
		}
		if _, err := downstream.Write(output); err != nil {
			return
		}
	}
}

func (p *faultProxy) forwardInput(downstream, upstream net.Conn) {
	defer func() { _ = upstream.Close() }()
	marker := []byte(encodeCommands(pauseMarker))
	for buffer := make([]byte, 64<<10); ; {
		size, err := downstream.Read(buffer)
		if err != nil {
			return
		}
		data := buffer[:size]
		if index := bytes.Index(data, marker); p.atMarker != nil && index >= 0 && !p.hasInjected.Swap(true) {
			_, _ = upstream.Write(data[:index]) // The next write reports a failure.
			data = data[index:]
			p.atMarker()
		}
		if p.bytesPerSecond > 0 {
			time.Sleep(time.Duration(size) * time.Second / time.Duration(p.bytesPerSecond))
		}
		if _, err := upstream.Write(data); err != nil {
			return
		}
	}
}
