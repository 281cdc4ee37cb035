package gateway

import (
	"errors"
	"net"
	"time"
)

const acceptRetryDelay = 50 * time.Millisecond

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
		if s.tlsConfig == nil { // The send buffer of a new socket is empty, so this does not block.
			_, _ = socket.Write([]byte("-ERR max number of clients reached\r\n"))
		}
		_ = socket.Close()
		return
	}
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
