package transport

import (
	"net"
	"os"
	"slices"
	"sync"
)

// IsLocalAddress reports whether the host of address is this machine's name or one of its addresses.
func IsLocalAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && slices.Contains(listLocalHosts(), host)
}

// listLocalHosts omits what the system does not tell.
var listLocalHosts = sync.OnceValue(func() (hosts []string) {
	if name, err := os.Hostname(); err == nil {
		hosts = append(hosts, name)
	}
	addresses, _ := net.InterfaceAddrs()
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP {
			hosts = append(hosts, network.IP.String())
		}
	}
	return hosts
})
