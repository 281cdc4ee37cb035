//go:build !race

package faulttest

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/control/controller"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// service is what storage and catalog processes have in common.
type service interface {
	Ready() bool
	IsLeader() bool
	Shutdown(done func())
}

// machine is a disk, a clock and at most one process. Its name is also its address.
type machine struct {
	cluster *cluster
	name    string
	// nodeName, if set, is the name under which a storage node registers.
	nodeName     string
	group        keyspace.GroupID
	disk         *vfs.MemFS
	readFaults   readFaults
	syncTrigger  syncTrigger
	clockOffset  time.Duration
	uptimeOffset time.Duration
	// maxUnattendedOutage is that of a catalog node.
	maxUnattendedOutage time.Duration
	// bootID, if set, makes a restart of the process differ from a reboot.
	bootID         string
	process        *simworld.Process
	server         service // nil while the machine is down.
	isPaused       bool
	isShortOfSpace bool
	// lacksAttachmentSpace fails the writes and the links of attachments.
	lacksAttachmentSpace bool
	hasDamagedAttachment bool
	// observedState is the last state that the observer has checked.
	observedState *ownership.State
}

func (m *machine) start() {
	c := m.cluster
	if m.server != nil {
		return
	}
	c.trace("start %s", m.name)
	m.process = c.world.NewProcess(m.name, transport.RoleNode)
	m.isPaused = false
	m.process.ClockOffset = m.clockOffset
	m.process.MachineBootID = m.bootID
	m.process.SuspendedTime = m.uptimeOffset
	config := serverconfig.Config{
		Platform: m.process, Network: m.process, Directory: "/data",
		FS:   lowSpaceFS{m.readFaults.wrap(m.syncTrigger.wrapDisk(m.wrapAttachments(m.disk))), &m.isShortOfSpace},
		Name: cmp.Or(m.nodeName, m.name), ListenAddress: m.name,
		Host: m.name, Endpoints: c.endpoints, Logger: m.newLogger(), LogLimits: c.logLimits, OnFailure: m.reportFailure,
	}
	config.MaxUnattendedOutage = m.maxUnattendedOutage
	config.MaxClusterVersion = c.maxClusterVersion
	config.Users = users.NewDirectory()
	m.process.Authenticator = config.Users
	var err error
	if m.group == keyspace.CatalogGroup {
		m.server, err = controller.Start(config)
	} else {
		m.server, err = node.Start(node.Config{
			Config: config, MemoryBudget: node.MinMemoryBudget, CapacityLimit: c.capacityLimit,
			ReadsShareWrites: c.readsShareWrites, ScrubInterval: c.scrubInterval,
			NewInterpreter: newScriptInterpreter, BackupRoots: []objectstore.Store{&c.parts},
			TableChunkBytes: c.getTableChunkBytes(),
		})
	}
	require.NoError(c.t, err, "start %s", m.name)
}

// countingHandler counts records, so that a test can assert that a branch was reached. Pebble logs
// from its own goroutines, hence the mutex.
type countingHandler struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (*countingHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}
func (h *countingHandler) WithAttrs([]slog.Attr) slog.Handler { return h }
func (h *countingHandler) WithGroup(string) slog.Handler      { return h }

func (h *countingHandler) Handle(_ context.Context, record slog.Record) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts[record.Message]++
	return nil
}

func (h *countingHandler) getCount(message string) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.counts[message]
}

func (m *machine) newLogger() *slog.Logger {
	if !*isTracing {
		return slog.New(&m.cluster.logs)
	}
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(m.cluster.world.Now())
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useVirtualTime}
	return slog.New(slog.NewMultiHandler(&m.cluster.logs, slog.NewTextHandler(os.Stdout, options))).With("machine", m.name)
}

// copyDisk returns the disk with everything that has been written, or only with what has been synced.
func (m *machine) copyDisk(keepsUnsynced bool) *vfs.MemFS {
	if keepsUnsynced {
		return m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom(0)})
	}
	return m.disk.CrashClone(vfs.CrashCloneCfg{})
}

// kill ends the process as SIGKILL does. It must not be called from a task.
func (m *machine) kill() {
	if m.server != nil {
		m.cluster.trace("kill %s", m.name)
		m.process.Kill()
		m.discardProcess(m.copyDisk(true))
	}
}

// powerOff ends the process without closing its connections, and loses unsynced writes.
func (m *machine) powerOff() {
	if m.server != nil {
		m.cluster.trace("power off %s", m.name)
		m.process.PowerOff()
		m.discardProcess(m.copyDisk(false))
	}
}

func (m *machine) discardProcess(disk *vfs.MemFS) {
	if storage, ok := m.server.(*node.Node); ok {
		storage.Abort()
	}
	m.server = nil
	m.disk = disk
}

// terminate stops the process as SIGTERM does.
func (m *machine) terminate() {
	m.cluster.trace("terminate %s", m.name)
	isStopped := false
	m.server.Shutdown(func() { isStopped = true })
	m.cluster.waitUntil("the shutdown of "+m.name, func() bool { return isStopped })
	m.kill()
}

// replaceDisk kills the process and gives the machine another disk.
func (m *machine) replaceDisk(disk *vfs.MemFS) {
	m.kill()
	m.cluster.trace("replace the disk of %s", m.name)
	m.disk = disk
}

func (m *machine) setPaused(isPaused bool) {
	if m.server == nil || m.isPaused == isPaused {
		return
	}
	m.cluster.trace("%s paused: %t", m.name, isPaused)
	m.isPaused = isPaused
	if isPaused {
		m.process.Pause()
	} else {
		m.process.Resume()
	}
}

func (m *machine) setClockOffset(offset time.Duration) {
	m.cluster.trace("%s clock offset: %s", m.name, offset)
	m.clockOffset = offset
	m.process.ClockOffset = offset
}

// throttleDisk makes each sync of the log take 150 ms.
func (m *machine) throttleDisk() {
	m.process.TaskDelay = func(executorName string) time.Duration {
		if executorName == "log" {
			return 150 * time.Millisecond
		}
		return 0
	}
}

// isReady reports whether the machine runs a replica that has recovered.
func (m *machine) isReady() bool {
	return m.server != nil && !m.isPaused && m.server.Ready() &&
		(m.group == keyspace.CatalogGroup || m.getOwnership() != nil)
}

// getOwnership returns the applied state of a storage node, or nil.
func (m *machine) getOwnership() *ownership.State {
	if storage, ok := m.server.(*node.Node); ok {
		return storage.Ownership()
	}
	return nil
}

// reportFailure fails the test, because no injected fault but an unreadable file may stop a replica.
func (m *machine) reportFailure(err error) {
	if m.readFaults.isExpectedFailure(err) || m.hasDamagedAttachment && errors.Is(err, attachment.ErrDamaged) {
		return
	}
	m.cluster.t.Errorf("seed %d: the replica on %s failed: %v", m.cluster.seed, m.name, err)
}
