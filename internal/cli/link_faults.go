package cli

import (
	"encoding/json"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

// watchLinkFaults returns faults that SIGUSR1 sets and SIGUSR2 ends. They are those of the file that a local cluster
// has named, or else an isolation from all nodes. It returns nil unless there is such a file name, or isRequested.
func watchLinkFaults(isRequested bool, logger *slog.Logger) *transport.LinkFaults {
	path := os.Getenv(localcluster.LinkFaultsVariable)
	if path == "" && !isRequested {
		return nil
	}
	current := &transport.LinkFaults{}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		for received := range signals {
			faults, err := readLinkFaults(path, received)
			if err != nil {
				logger.Warn("reading the link faults failed", "path", path, "error", err)
			}
			current.Set(faults...)
		}
	}()
	return current
}

// readLinkFaults prefers the file to the signal, because two pending signals arrive in either order.
func readLinkFaults(path string, received os.Signal) (faults []transport.LinkFault, err error) {
	encoded, err := os.ReadFile(path)
	switch {
	case err == nil:
		err = json.Unmarshal(encoded, &faults)
		return faults, err
	case !os.IsNotExist(err):
		return nil, err
	case received == syscall.SIGUSR1:
		return []transport.LinkFault{{AffectsNodes: true, BlocksInbound: true, BlocksOutbound: true}}, nil
	default:
		return nil, nil
	}
}
