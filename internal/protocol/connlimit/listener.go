package connlimit

import "net"

// WrapListener returns a listener that admits each connection of inner, and closes those that l refuses.
// A connection is active whenever a read returns data.
func (l *Limiter) WrapListener(inner net.Listener) net.Listener { return listener{inner, l} }

type listener struct {
	net.Listener
	limiter *Limiter
}

func (l listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		closeSocket := func() { _ = socket.Close() } // The connection's owner sees its next call fail.
		if slot := l.limiter.Admit(closeSocket); slot != nil {
			return limitedConn{socket, slot}, nil
		}
		closeSocket()
	}
}

type limitedConn struct {
	net.Conn
	slot *Slot
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.slot.MarkActive()
	}
	return size, err
}

func (c limitedConn) Close() error {
	c.slot.Release()
	return c.Conn.Close()
}
