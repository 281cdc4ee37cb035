package security

import (
	"errors"
	"fmt"
	"net"
)

// errUnprotectedListener reports a listener that other machines could use without credentials.
var errUnprotectedListener = errors.New("pass --credentials with a file from \"hollowbrook cert\", " +
	"or --insecure to let anyone who reaches it read and change all data")

// CheckListenAddress refuses an address other than loopback, unless c is non-nil or insecure is set.
func (c *Credentials) CheckListenAddress(address string, insecure bool) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("listen address %q is not HOST:PORT: %w", address, err)
	}
	if c == nil && !insecure && !IsLoopbackHost(host) {
		return fmt.Errorf("listen address %s is not a loopback address: %w", address, errUnprotectedListener)
	}
	return nil
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address.
func IsLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// IsLoopbackAddress reports whether address has the form HOST:PORT with a loopback host.
func IsLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && IsLoopbackHost(host)
}
