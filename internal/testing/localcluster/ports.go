package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const maxPort = 65535

// portRange is the ports from first to last, inclusive.
type portRange struct{ first, last int }

func (r portRange) countPorts() int { return r.last - r.first + 1 }

// portRegistry selects ports that no other cluster of this user has, whether it runs or not.
//
// Its file lists cluster directories, and their manifests list the ports. So a cluster keeps its
// ports while its processes start, are killed or are stopped, and releases them when it is deleted.
type portRegistry struct {
	path       string
	candidates portRange
}

func newPortRegistry() portRegistry {
	ephemeral := portRange{49152, maxPort} // The default of systems without /proc.
	if contents, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(contents), &ephemeral.first, &ephemeral.last) // The kernel writes two integers.
	}
	// Ports belong to the machine, so programs with different values of TMPDIR must share the registry.
	directory := "/tmp"
	if unix.Access(directory, unix.W_OK) != nil {
		directory = os.TempDir()
	}
	return portRegistry{
		filepath.Join(directory, fmt.Sprintf("hollowbrook-ports-%d", os.Getuid())), selectCandidatePorts(ephemeral),
	}
}

// selectCandidatePorts avoids the ephemeral range, from which the kernel assigns ports to outgoing
// connections and to listeners on port 0, unless that range leaves too few ports.
func selectCandidatePorts(ephemeral portRange) portRange {
	const minPortCount = 1000
	preferred := portRange{20000, 31999}
	for _, candidates := range []portRange{
		{preferred.first, min(preferred.last, ephemeral.first-1)}, {ephemeral.last + 1, maxPort},
	} {
		if candidates.countPorts() >= minPortCount {
			return candidates
		}
	}
	return preferred
}

// reservePorts selects portCount consecutive ports for the cluster in directory. It calls
// saveManifest with the first of them, while it excludes all other selections.
func (r portRegistry) reservePorts(directory string, portCount int, saveManifest func(basePort int) error) error {
	file, err := os.OpenFile(r.path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return fmt.Errorf("open the port registry, or pass --base-port: %w", err)
	}
	unlock, err := WaitForLock(context.Background(), file)
	if err != nil {
		return err
	}
	defer unlock()
	contents, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	directories, reserved := listReservedPorts(strings.Split(string(contents), "\x00"))
	basePort, err := r.findFreePorts(portCount, reserved)
	if err != nil {
		return err
	}
	contents = []byte(strings.Join(append(directories, directory), "\x00"))
	if _, err := file.WriteAt(contents, 0); err != nil {
		return err
	}
	if err := file.Truncate(int64(len(contents))); err != nil {
		return err
	}
	return saveManifest(basePort)
}

// listReservedPorts returns those of directories that still hold a cluster, and those clusters' ports.
func listReservedPorts(directories []string) (existing []string, reserved map[int]bool) {
	reserved = map[int]bool{}
	for _, directory := range directories {
		cluster, err := Open(directory)
		if err != nil || !filepath.IsAbs(directory) {
			continue
		}
		existing = append(existing, directory)
		for _, process := range cluster.Processes {
			for _, port := range process.listPorts() {
				reserved[port] = true
			}
		}
	}
	return existing, reserved
}

// findFreePorts starts at a random port, so that a client of a deleted cluster rarely reaches a new one.
// It probes no reserved port, because a probe could make that cluster's own bind fail.
func (r portRegistry) findFreePorts(portCount int, reserved map[int]bool) (basePort int, err error) {
	candidateCount := r.candidates.countPorts()
	start := rand.IntN(candidateCount)
	freeCount := 0
	for offset := range candidateCount + portCount {
		port := r.candidates.first + (start+offset)%candidateCount
		if port == r.candidates.first {
			freeCount = 0
		}
		if reserved[port] || probePort(port) != nil {
			freeCount = 0
			continue
		}
		freeCount++
		if freeCount == portCount {
			return port - portCount + 1, nil
		}
	}
	return 0,
		fmt.Errorf("found no %d consecutive free ports in [%d, %d]; delete unused local clusters or pass --base-port",
			portCount, r.candidates.first, r.candidates.last)
}

// checkRequestedPorts returns an error unless portCount ports from basePort on are free.
func checkRequestedPorts(basePort, portCount int) error {
	if basePort < 0 || basePort > maxPort-portCount+1 {
		return fmt.Errorf("base port %d: the cluster needs %d ports in [1, %d]", basePort, portCount, maxPort)
	}
	for port := basePort; port < basePort+portCount; port++ {
		if err := probePort(port); err != nil {
			return fmt.Errorf("bind %s: %w; the cluster needs ports %d to %d, so choose another --base-port",
				formatAddress(port), err, basePort, basePort+portCount-1)
		}
	}
	return nil
}

// CheckPorts returns an error if the named process has exited, and could not bind one of its ports.
func (c *Cluster) CheckPorts(name string) error {
	process, err := c.FindProcess(name)
	if err != nil {
		return err
	}
	if pid, err := c.getRunningPID(process); err != nil || pid != 0 {
		return err
	}
	for _, port := range process.listPorts() {
		if err := probePort(port); err != nil {
			return fmt.Errorf("bind %s: %w", formatAddress(port), err)
		}
	}
	return nil
}

func (p *Process) listPorts() (ports []int) {
	for _, address := range []string{p.Address, p.HTTPAddress, p.RelayAddress} {
		if parsed, err := netip.ParseAddrPort(address); err == nil {
			ports = append(ports, int(parsed.Port()))
		}
	}
	return ports
}

// probePort binds port as a listener would. It excludes forks, because a child would hold the socket
// until its exec.
func probePort(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	if err == nil {
		err = syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	return errors.Join(err, syscall.Close(socket))
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
