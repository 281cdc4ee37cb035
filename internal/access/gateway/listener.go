package gateway

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// At most maxRefusalCount connections beyond the limit get a TLS handshake at once, each within refusalTimeout.
	maxRefusalCount = 256
	refusalTimeout  = time.Second
	refusalReply    = "-ERR max number of clients reached\r\n"
)

func (s *Server) visitConnections(visit func(*connection)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		visit(c)
	}
}

func (s *Server) getConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

func (s *Server) acceptConnections() {
	for id := int64(1); ; id++ {
		socket, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		default:
			s.admitConnection(socket, id)
		}
	}
}

func (s *Server) admitConnection(socket net.Conn, id int64) {
	slot := s.limiter.Admit(func() {
		s.metrics.disconnects.WithLabelValues(reasonEvicted).Inc()
		_ = socket.Close()
	})
	if slot == nil {
		s.metrics.disconnects.WithLabelValues(reasonConnectionLimit).Inc()
		s.refuseConnection(socket)
		return
	}
	if s.tlsConfig == nil {
		s.startConnection(socket, slot, id)
		return
	}
	s.goroutines.Add(1)
	s.handshakes.AddConnection(socket, func(isOpen bool) {
		defer s.goroutines.Done()
		if isOpen {
			s.startConnection(socket, slot, id)
		} else {
			slot.Release()
			_ = socket.Close()
		}
	})
}

func (s *Server) startConnection(socket net.Conn, slot *connlimit.Slot, id int64) {
	c := newConnection(s, socket, slot, id)
	s.mutex.Lock()
	s.connections[c] = struct{}{}
	s.mutex.Unlock()
	s.goroutines.Go(func() {
		c.serve()
		slot.Release()
		s.removeConnection(c)
	})
}

// refuseConnection tells the client of socket that the gateway is at its limit, and closes socket. It does not block.
// The client sees any failure as a closed connection.
func (s *Server) refuseConnection(socket net.Conn) {
	closeSocket := func() { _ = socket.Close() }
	if s.tlsConfig == nil {
		_, _ = io.WriteString(socket, refusalReply) // The send buffer of a new socket is empty.
		closeSocket()
		return
	}
	slot := s.refusals.Admit(closeSocket)
	if slot == nil {
		closeSocket()
		return
	}
	s.goroutines.Go(func() {
		defer slot.Release()
		defer closeSocket()
		_ = socket.SetDeadline(time.Now().Add(refusalTimeout))
		stream := tls.Server(socket, s.tlsConfig)
		if _, err := io.WriteString(stream, refusalReply); err == nil && stream.CloseWrite() == nil {
			_, _ = io.Copy(io.Discard, socket) // A close with unread input could reset the connection before the reply.
		}
	})
}
