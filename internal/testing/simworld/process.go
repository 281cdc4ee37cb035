package simworld

import (
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// Process is one run of a simulated process: its [platform.Platform] and its [transport.Network].
// To restart a process, create another with the same name.
type Process struct {
	*transport.Identity
	// Authenticator, if set, decides on the connections of processes that have a User.
	Authenticator transport.Authenticator
	User          transport.Credential
	// ClockOffset is added to the wall time.
	ClockOffset time.Duration
	// MachineBootID is the result of BootID. If it is empty, each restart counts as a reboot.
	MachineBootID string
	// SuspendedTime is added to the uptime.
	SuspendedTime time.Duration
	// TaskDelay, if set, returns an extra delay before each task of the named executor. It models a
	// slow disk or a slow core.
	TaskDelay func(executorName string) time.Duration

	world   *World
	name    string
	start   time.Duration
	cpuTime time.Duration
	conns   []*conn

	clientProgressCount uint64

	killed, poweredOff, paused bool
	stalled                    map[string]bool // By executor name.
	deferred                   []func()        // Events that wait for Resume or SetStalled.
}

// NewProcess starts a process whose connections have role.
func (w *World) NewProcess(name string, role transport.Role) *Process {
	process := &Process{
		Identity: transport.NewIdentity(role), world: w, name: name, start: w.Now(), stalled: map[string]bool{},
	}
	w.processes[name] = process
	return process
}

// Name returns the process's name.
func (p *Process) Name() string { return p.name }

// IsAlive reports whether the process has not been killed.
func (p *Process) IsAlive() bool { return !p.killed }

// Kill ends the process as SIGKILL does: no further task runs, and its peers see their connections
// close. Called from one of the process's tasks, it suppresses the rest of that task's frames.
func (p *Process) Kill() {
	for _, conn := range slices.Clone(p.conns) {
		conn.Close()
	}
	p.killed = true
}

// PowerOff ends the process without notice to its peers. They see a connection close only when
// they send on it after the process has restarted.
func (p *Process) PowerOff() {
	p.killed = true
	p.poweredOff = true
}

// Pause suspends the process as SIGSTOP does. Its connections stay open.
func (p *Process) Pause() { p.paused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	p.paused = false
	p.retryDeferred()
}

// SetStalled suspends or resumes the executors named executorName, as a stalled disk does.
func (p *Process) SetStalled(executorName string, stalled bool) {
	p.stalled[executorName] = stalled
	p.retryDeferred()
}

func (p *Process) retryDeferred() {
	for _, action := range p.deferred {
		p.world.After(p.world.drawDelay(0, p.world.MaxTaskDelay), action)
	}
	p.deferred = nil
}

// schedule runs action after delay, once neither the process nor executorName is suspended.
func (p *Process) schedule(delay time.Duration, executorName string, action func()) {
	var attempt func()
	attempt = func() {
		switch {
		case p.killed:
		case p.paused || p.stalled[executorName]:
			p.deferred = append(p.deferred, attempt)
		default:
			action()
		}
	}
	p.world.After(delay, attempt)
}

// Monotonic implements [platform.Platform].
func (p *Process) Monotonic() time.Duration { return p.world.Now() - p.start }

// Uptime implements [platform.Platform].
func (p *Process) Uptime() time.Duration { return p.world.Now() + p.SuspendedTime }

// BootID implements [platform.Platform].
func (p *Process) BootID() string { return p.MachineBootID }

// WallTime implements [platform.Platform].
func (p *Process) WallTime() time.Time { return Epoch.Add(p.world.Now() + p.ClockOffset) }

// CPUTime implements [platform.Platform]. Each task costs one microsecond.
func (p *Process) CPUTime() time.Duration { return p.cpuTime }

// CoreCount implements [platform.Platform].
func (*Process) CoreCount() int { return 1 }

// CPUQuota implements [platform.Platform].
func (*Process) CPUQuota() float64 { return math.Inf(1) }

// MachineCoreCount implements [platform.Platform].
func (*Process) MachineCoreCount() int { return 0 }

// SampleCores implements [platform.Platform].
func (*Process) SampleCores() platform.CoreSample { return platform.CoreSample{} }

// Random implements [platform.Platform].
func (p *Process) Random() uint64 { return p.world.random.Uint64() }

// NewExecutor implements [platform.Platform].
func (p *Process) NewExecutor(name string) platform.Executor { return p.NewPool(name, 1) }

// NewPool implements [platform.Platform].
func (p *Process) NewPool(name string, workerCount int) platform.Executor {
	return &executor{process: p, name: name, workerCount: workerCount}
}

type executor struct {
	process     *Process
	name        string
	workerCount int
	busyCount   int
	tasks       []func()
	closed      bool
}

func (e *executor) Submit(task func()) {
	if !e.closed {
		e.tasks = append(e.tasks, task)
		e.startWorker()
	}
}

// Run queues task, which is one of the two behaviours that the interface permits.
func (e *executor) Run(task func()) { e.Submit(task) }

func (e *executor) startWorker() {
	if e.busyCount == e.workerCount || len(e.tasks) == 0 {
		return
	}
	process := e.process
	task := e.tasks[0]
	e.tasks[0] = nil
	e.tasks = e.tasks[1:]
	e.busyCount++
	delay := process.world.drawDelay(time.Microsecond, process.world.MaxTaskDelay)
	if process.TaskDelay != nil {
		delay += process.TaskDelay(e.name)
	}
	process.schedule(delay, e.name, func() {
		if !e.closed {
			process.cpuTime += time.Microsecond
			task()
			e.busyCount--
			e.startWorker()
		}
	})
}

func (e *executor) After(delay time.Duration, task func()) platform.Timer {
	pending := &timer{task: task}
	e.process.schedule(delay, "", func() {
		if pending.task != nil {
			e.Submit(pending.run)
		}
	})
	return pending
}

func (e *executor) Close() {
	e.closed = true
	e.tasks = nil
}

type timer struct{ task func() }

func (t *timer) Stop() { t.task = nil }

func (t *timer) run() {
	if t.task != nil {
		t.task()
	}
}
