package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// newSecureTCP returns a network with TLS and a self-signed certificate. Package security tests verification.
func newSecureTCP(role Role) *TCP {
	publicKey, privateKey, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{OrganizationalUnit: []string{role.String()}},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		panic(err)
	}
	return NewTCP(role, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:   tls.RequireAnyClientCert, InsecureSkipVerify: true, MinVersion: tls.VersionTLS13,
	})
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, newNetwork func(Role) *TCP)) {
	t.Run("tls", func(t *testing.T) { test(t, newSecureTCP) })
	t.Run("plaintext", func(t *testing.T) { test(t, func(role Role) *TCP { return NewTCP(role, nil) }) })
}

// The reader skips the read that would return EAGAIN, so one readiness event must cover both.
func TestCloseThatArrivesWithTheLastFrameIsNoticed(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, newNetwork func(Role) *TCP) {
		server := newRecorder()
		address := listen(t, newNetwork(RoleNode), server)
		for range 20 {
			socket, err := net.Dial("tcp", address)
			require.NoError(t, err)
			stream, _, err := newNetwork(RoleWrite).performDialerHandshake(newTCPConn(nil), socket, "")
			require.NoError(t, err)
			_, err = stream.Write(appendFrameHeader(nil, KindData, 0))
			require.NoError(t, err)
			require.NoError(t, socket.Close())
			require.Empty(t, receive(t, server.frames))
			require.ErrorIs(t, receive(t, server.closed), io.EOF)
		}
	})
}

// fragmentingConn writes a few bytes at a time, so that wake-ups end within TLS records and frame headers.
type fragmentingConn struct{ net.Conn }

func (c fragmentingConn) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		size, err := c.Conn.Write(rest[:min(len(rest), 1+mathrand.IntN(7))])
		if err != nil {
			return 0, err
		}
		rest = rest[size:]
	}
	return len(data), nil
}

func TestFragmentedFramesAreReassembled(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, newNetwork func(Role) *TCP) {
		server := newRecorder()
		socket, err := net.Dial("tcp", listen(t, newNetwork(RoleNode), server))
		require.NoError(t, err)
		defer func() { require.NoError(t, socket.Close()) }()
		stream, _, err := newNetwork(RoleWrite).performDialerHandshake(newTCPConn(nil), fragmentingConn{socket}, "")
		require.NoError(t, err)
		for size := range 100 {
			payload := bytes.Repeat([]byte{byte(size)}, size)
			_, err = stream.Write(append(appendFrameHeader(nil, KindData, size), payload...))
			require.NoError(t, err)
			require.Equal(t, payload, receive(t, server.frames))
		}
	})
}

// The receiver starts late, so the senders pass from direct writes to the backlog and back.
func TestConcurrentSendersKeepTheirFramesWholeAndInOrder(t *testing.T) {
	const senderCount, frameCount = 4, 200
	getPayload := func(sender, index int) []byte {
		return bytes.Repeat([]byte{byte(sender), byte(index)}, 1+index*index*index%100_000)
	}
	runWithAndWithoutTLS(t, func(t *testing.T, newNetwork func(Role) *TCP) {
		server := newEchoServer()
		client := newRecorder()
		conn := newNetwork(RoleWrite).Dial(listen(t, newNetwork(RoleNode), server), client)
		defer conn.Close()
		conn.Send(KindData, nil)
		stopped := receive(t, server.stopped)
		receive(t, client.frames)
		var sending sync.WaitGroup
		for sender := range senderCount {
			sending.Go(func() {
				for index := range frameCount {
					conn.Send(KindData, getPayload(sender, index))
					if index == frameCount/2 {
						stopped.SetReceiving(true)
					}
				}
			})
		}
		sending.Wait()
		var nextIndexes [senderCount]int
		for range senderCount * frameCount {
			frame := receive(t, client.frames)
			sender := int(frame[0])
			require.True(t, bytes.Equal(getPayload(sender, nextIndexes[sender]), frame))
			nextIndexes[sender]++
		}
	})
}

func TestStoppedClientsHoldNoReadSlot(t *testing.T) {
	server := newEchoServer()
	listener, err := newSecureTCP(RoleNode).Listen("127.0.0.1:0", server)
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	address := listener.(*tcpListener).Addr().String()
	for range cap(listener.(*tcpListener).readSlots) + 1 {
		conn := newSecureTCP(RoleWrite).Dial(address, newRecorder())
		conn.Send(KindData, nil)
		conn.Send(KindData, []byte("waits"))
		receive(t, server.stopped)
	}
	connectAndEcho(t, RoleWrite, address)
}
