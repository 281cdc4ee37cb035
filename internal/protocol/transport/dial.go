package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// maxLookupWait is how long a dial waits for a lookup before it uses the host's previous addresses.
	maxLookupWait = 100 * time.Millisecond
	// dialStagger is the time after which a host's next address is dialed beside a silent one.
	dialStagger = 100 * time.Millisecond
)

// hostDialer opens TCP connections although a name server, or one of a host's addresses, is silent.
type hostDialer struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	dial       func(ctx context.Context, network, address string) (net.Conn, error)
	lookups    singleflight.Group
	// knownIPs maps a host to the []string of its last successful lookup.
	knownIPs sync.Map
}

// systemDialer serves all networks of the process, so that they share its lookups.
var systemDialer = &hostDialer{
	lookUpHost: net.DefaultResolver.LookupHost, dial: (&net.Dialer{Timeout: dialTimeout}).DialContext,
}

// resolveHost returns the IP addresses of host. The lookup outlives ctx, because a resolver asks its second
// name server only after every caller has given up; the result then serves their next attempts.
func (d *hostDialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	finished := d.lookups.DoChan(host, func() (any, error) {
		ips, err := d.lookUpHost(context.WithoutCancel(ctx), host)
		if err == nil {
			d.knownIPs.Store(host, ips)
		} else if failure, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && failure.IsNotFound {
			d.knownIPs.Delete(host)
		}
		return nil, err
	})
	var expired <-chan time.Time
	if _, isKnown := d.knownIPs.Load(host); isKnown {
		expired = time.After(maxLookupWait)
	}
	err := fmt.Errorf("host %s has no address", host)
	select {
	case result := <-finished:
		err = cmp.Or(result.Err, err)
	case <-expired:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if ips, isKnown := d.knownIPs.Load(host); isKnown {
		return ips.([]string), nil
	}
	return nil, err
}

// dialAddress returns a connection to the first IP address of address that accepts one.
func (d *hostDialer) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // dial reports a malformed address.
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return d.dial(ctx, "tcp", address)
	}
	ips, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets := make(chan net.Conn)
	failures := make(chan error, len(ips))
	dialIP := func(ip string) {
		socket, err := d.dial(ctx, "tcp", net.JoinHostPort(ip, port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case sockets <- socket:
		case <-ctx.Done():
			failures <- errors.Join(ctx.Err(), socket.Close())
		}
	}
	for startedCount, failedCount := 0, 0; failedCount < len(ips); {
		if startedCount < len(ips) {
			go dialIP(ips[startedCount])
			startedCount++
		}
		select {
		case socket := <-sockets:
			return socket, nil
		case failure := <-failures:
			err = cmp.Or(err, failure)
			failedCount++
		case <-time.After(dialStagger):
		}
	}
	return nil, err
}
