package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
)

// An experiment (journal/transport.md): clients send their frames as the messages of a gRPC
// stream, without TLS, to a second port of each node.
const (
	grpcPortOffset = -10000
	grpcWindowSize = 16 << 20
	grpcBufferSize = 256 << 10
	grpcQueueSize  = 4096
)

type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(message.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, message any) error {
	buffer := message.(*[]byte)
	*buffer = (*buffer)[:0]
	for _, part := range data {
		*buffer = append(*buffer, part.ReadOnlyData()...)
	}
	return nil
}

func getGRPCAddress(address string) string {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort(host, strconv.Itoa(port+grpcPortOffset))
}

type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

type grpcConn struct {
	role        Role
	frames      chan []byte
	queuedBytes atomic.Int64
	lifetime    context.Context
	cancel      context.CancelFunc
}

func newGRPCConn(role Role) *grpcConn {
	conn := &grpcConn{role: role, frames: make(chan []byte, grpcQueueSize)}
	conn.lifetime, conn.cancel = context.WithCancel(context.Background())
	return conn
}

func (c *grpcConn) Send(kind Kind, payload []byte) bool {
	c.queuedBytes.Add(int64(len(payload) + 1))
	select {
	case c.frames <- append(append(make([]byte, 0, len(payload)+1), byte(kind)), payload...):
	default:
		c.cancel()
	}
	return c.lifetime.Err() == nil
}

func (c *grpcConn) QueuedBytes() int    { return int(c.queuedBytes.Load()) }
func (c *grpcConn) SetReceiving(bool)   {}
func (c *grpcConn) PeerRole() Role      { return c.role }
func (c *grpcConn) PeerAddress() string { return "grpc" }
func (c *grpcConn) Close()              { c.cancel() }

func (c *grpcConn) serve(stream messageStream, handler Handler) {
	go func() {
		var frame []byte
		var err error
		for err == nil {
			if err = stream.RecvMsg(&frame); err == nil {
				err = handler.HandleFrame(c, Kind(frame[0]), frame[1:])
			}
		}
		c.cancel()
		handler.HandleClose(c, err)
	}()
	for {
		select {
		case frame := <-c.frames:
			_ = stream.SendMsg(frame) // RecvMsg reports the failure.
			c.queuedBytes.Add(-int64(len(frame)))
		case <-c.lifetime.Done():
			return
		}
	}
}

func dialGRPC(address string, handler Handler) Conn {
	conn := newGRPCConn(RoleNode)
	go func() {
		client, err := grpc.NewClient("passthrough:///"+getGRPCAddress(address), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(grpcWindowSize), grpc.WithStaticConnWindowSize(grpcWindowSize),
			grpc.WithReadBufferSize(grpcBufferSize), grpc.WithWriteBufferSize(grpcBufferSize), grpc.WithNoProxy())
		var stream grpc.ClientStream
		if err == nil {
			defer func() { _ = client.Close() }()
			stream, err = client.NewStream(conn.lifetime, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/hollowbrook/Frames",
				grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(MaxFrameSize))
		}
		if err != nil {
			conn.cancel()
			handler.HandleClose(conn, fmt.Errorf("%w: %w", ErrNotConnected, err))
			return
		}
		conn.serve(stream, handler)
	}()
	return conn
}

func listenGRPC(lifetime context.Context, address string, handler Handler) error {
	socket, err := net.Listen("tcp", getGRPCAddress(address))
	if err != nil {
		return err
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.StaticStreamWindowSize(grpcWindowSize), grpc.StaticConnWindowSize(grpcWindowSize),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			newGRPCConn(RoleAdmin).serve(stream, handler)
			return errors.New("closed")
		}))
	context.AfterFunc(lifetime, server.Stop)
	go func() { _ = server.Serve(socket) }()
	return nil
}
