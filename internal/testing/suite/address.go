package suite

import (
	"errors"
	"net"
	"testing"
)

// ReserveAddress returns a loopback address on which a server may listen. It leaves a connection in the state
// TIME_WAIT there. For about a minute the kernel then assigns the port to no listener on port 0 and to no outgoing
// connection, whereas a listener that names it can bind it with SO_REUSEADDR.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	if err := errors.Join(closeConnectionActively(listener), listener.Close()); err != nil {
		t.Fatalf("reserve %s: %v", address, err)
	}
	return address
}

// closeConnectionActively connects to listener, and closes the accepted socket first.
func closeConnectionActively(listener net.Listener) error {
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	accepted, err := listener.Accept()
	if err == nil {
		err = accepted.Close()
	}
	return errors.Join(err, dialed.Close())
}
