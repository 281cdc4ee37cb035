package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Client makes calls over one connection per address and expected node name. It is safe for concurrent use. Bulk
// transfers use a Client of their own, so that they do not delay small calls.
type Client struct {
	platform platform.Platform
	network  transport.Network
	executor platform.Executor
	// memory may be nil.
	memory ResponseMemory

	mutex sync.Mutex
	peers map[string]*peer
	// detachedPeers get no new calls, and are closed when their last call ends.
	detachedPeers []*peer
	lastCallID    uint64
	closed        bool
}

// NewClient returns a client whose callbacks run on executor.
func NewClient(host platform.Platform, network transport.Network, executor platform.Executor) *Client {
	return &Client{platform: host, network: network, executor: executor, peers: map[string]*peer{}}
}

// ResponseMemory counts the responses that wait for a client's executor. Any goroutine may call its methods.
type ResponseMemory interface {
	// Reserve returns the error with which the call fails if a response of size bytes must be discarded.
	Reserve(size int) error
	Release(size int)
}

// SetResponseMemory must precede the first call.
func (c *Client) SetResponseMemory(memory ResponseMemory) { c.memory = memory }

// Close closes the connections. Pending and later calls fail.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closed = true
	for _, key := range slices.Sorted(maps.Keys(c.peers)) {
		c.peers[key].conn.Close()
	}
	for _, detached := range c.detachedPeers {
		detached.conn.Close()
	}
}

// Call sends request to address once. It encodes request before it returns, and runs done exactly
// once, on the client's executor.
func Call[Request, Response proto.Message](
	client *Client, address string, method Method[Request, Response], request Request,
	timeout time.Duration, done func(Response, error),
) {
	encoded, err := encodeRequest(method, "", request)
	complete := newCompletion(client, done)
	if err != nil {
		complete(nil, err)
		return
	}
	client.send(address, encoded, timeout, complete)
}

// completion receives an encoded response, which is valid only until it returns.
type completion func(encoded []byte, err error)

func newCompletion[Response proto.Message](client *Client, done func(Response, error)) completion {
	return func(encoded []byte, err error) {
		var response Response
		size := len(encoded)
		isReserved := false
		if err == nil && client.memory != nil {
			err = client.memory.Reserve(size)
			isReserved = err == nil
		}
		if err == nil {
			response, err = decodeMessage[Response](encoded)
		}
		client.executor.Submit(func() {
			if isReserved {
				client.memory.Release(size)
			}
			done(response, err)
		})
	}
}

// encodedRequest is what all attempts of a call have in common.
type encodedRequest struct {
	payload []byte
	// nodeName, unless it is empty, is the only node that may receive payload.
	nodeName         string
	succeedsAnywhere bool
	// isPing is set if the outcome must not decide whether the connection is kept.
	isPing bool
}

func encodeRequest[Request, Response proto.Message](
	method Method[Request, Response], nodeName string, request Request,
) (encodedRequest, error) {
	header := wire.AppendBytes(nil, []byte(method.Name))
	payload, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(header, request)
	return encodedRequest{payload: payload, nodeName: nodeName, succeedsAnywhere: method.SucceedsAnywhere}, err
}

func (c *Client) send(address string, encoded encodedRequest, timeout time.Duration, complete completion) {
	c.sendWatched(address, encoded, timeout, nil, complete)
}

// sendWatched is send with a timeout that transfer may extend, unless it is nil.
func (c *Client) sendWatched(
	address string, encoded encodedRequest, timeout time.Duration, transfer *transferWatch, complete completion,
) {
	c.mutex.Lock()
	if c.closed {
		c.mutex.Unlock()
		complete(nil, Errorf(CodeFailed, "call %s: the client is closed", address))
		return
	}
	defer c.mutex.Unlock()
	target := c.getPeer(address, encoded.nodeName)
	c.lastCallID++
	callID := c.lastCallID
	transfer.watchConn(target.conn)
	timer := c.executor.After(timeout, func() { target.expireCall(callID, timeout, transfer) })
	target.calls[callID] = pendingCall{
		complete: complete, timer: timer, succeedsAnywhere: encoded.succeedsAnywhere, isPing: encoded.isPing,
	}
	target.conn.Send(transport.KindCall, append(binary.AppendUvarint(nil, callID), encoded.payload...))
}

// Connect opens the connection to address, unless it is open, so that a later call waits for no handshake.
func (c *Client) Connect(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.closed {
		c.getPeer(address, "")
	}
}

// getPeer dials address if necessary. The caller holds the mutex.
func (c *Client) getPeer(address, nodeName string) *peer {
	key := address
	if nodeName != "" {
		key += " " + nodeName
	}
	if target := c.peers[key]; target != nil {
		return target
	}
	target := &peer{
		client: c, key: key, address: address, calls: map[uint64]pendingCall{}, lastSuccess: c.platform.Monotonic(),
	}
	if nodeName == "" {
		target.conn = c.network.Dial(address, target)
	} else {
		target.conn = c.network.DialNode(address, nodeName, target)
	}
	c.peers[key] = target
	return target
}

// peer is the connection to one address. client.mutex guards its fields.
type peer struct {
	client  *Client
	key     string // In client.peers.
	address string
	conn    transport.Conn
	calls   map[uint64]pendingCall
	// lastSuccess is the time of the last successful call without [Method.SucceedsAnywhere], or of the dial.
	lastSuccess time.Duration
}

type pendingCall struct {
	complete         completion
	timer            platform.Timer
	succeedsAnywhere bool
	isPing           bool
}

func (p *peer) finishCall(callID uint64, encoded []byte, err error) {
	p.client.mutex.Lock()
	call, found := p.calls[callID]
	delete(p.calls, callID)
	switch now := p.client.platform.Monotonic(); {
	case call.isPing:
	case err == nil && !call.succeedsAnywhere:
		p.lastSuccess = now
	case now-p.lastSuccess > timing.ConnectionTimeout:
		p.detach()
	}
	if isDetached := p.client.peers[p.key] != p; isDetached && len(p.calls) == 0 {
		p.conn.Close()
	}
	p.client.mutex.Unlock()
	if found {
		call.timer.Stop()
		call.complete(encoded, err)
	}
}

func (p *peer) expireCall(callID uint64, timeout time.Duration, transfer *transferWatch) {
	p.client.mutex.Lock()
	call, isPending := p.calls[callID]
	isExtended := isPending && transfer.isAdvancing(p.client.platform.Monotonic())
	if isExtended {
		call.timer = p.client.executor.After(progressTimeout, func() { p.expireCall(callID, timeout, transfer) })
		p.calls[callID] = call
	}
	p.client.mutex.Unlock()
	if !isExtended {
		p.finishCall(callID, nil, newTimeoutError(p.address, timeout))
	}
}

func newTimeoutError(address string, timeout time.Duration) error {
	return Errorf(CodeUnavailable, "%s did not answer within %s", address, timeout)
}

// detach makes later calls use a new connection. The caller holds client.mutex.
func (p *peer) detach() {
	if p.client.peers[p.key] == p {
		delete(p.client.peers, p.key)
		p.client.detachedPeers = append(p.client.detachedPeers, p)
	}
}

func (p *peer) HandleFrame(_ transport.Conn, _ transport.Kind, payload []byte) error {
	reader := wire.NewReader(payload)
	callID := reader.Uvarint()
	code := Code(reader.Byte())
	var failure error
	if code != 0 {
		failure = &Error{Code: code, Message: string(reader.Bytes()), Leader: string(reader.Bytes()), isReply: true}
	}
	if err := reader.Err(); err != nil {
		return err
	}
	p.finishCall(callID, reader.Rest(), failure)
	return nil
}

func (p *peer) HandleClose(_ transport.Conn, cause error) {
	p.client.mutex.Lock()
	p.detach()
	p.client.detachedPeers = slices.DeleteFunc(p.client.detachedPeers, func(other *peer) bool { return other == p })
	callIDs := slices.Sorted(maps.Keys(p.calls))
	p.client.mutex.Unlock()
	failure := &Error{Code: CodeUnavailable, Message: fmt.Sprintf("%s: %v", p.address, cause)}
	failure.isRefused = errors.Is(cause, syscall.ECONNREFUSED)
	if errors.Is(cause, transport.ErrRejected) {
		failure.Code = CodePermissionDenied
		failure.isRejection = true
		failure.isOtherCluster = errors.Is(cause, transport.ErrOtherCluster)
	}
	for _, callID := range callIDs {
		p.finishCall(callID, nil, failure)
	}
}
