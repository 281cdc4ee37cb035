package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// serverProcess is a running Valkey or gateway.
type serverProcess struct {
	*exec.Cmd
	address string
	exited  chan struct{}
	// startSuccessor follows a SIGTERM, and returns the address of a server with the same data.
	startSuccessor func() string
	// observerAddress, unless empty, is a gateway of the same cluster whose timeout is testTimeout.
	observerAddress string
}

// startServerProcess returns once the server answers a GET. listArguments gets a free port.
func startServerProcess(t *testing.T, program string, listArguments func(port string) []string) *serverProcess {
	p := &serverProcess{address: suite.ReserveAddress(t), exited: make(chan struct{})}
	p.Cmd = exec.CommandContext(t.Context(), program, listArguments(getPort(p.address))...)
	var diagnostics strings.Builder
	p.Stderr = &diagnostics
	require.NoError(t, p.Start())
	go func() {
		_ = p.Wait() // The test's end kills it.
		close(p.exited)
	}()
	t.Cleanup(func() {
		<-p.exited
		if t.Failed() {
			t.Logf("%s has ended with %s: %s", program, p.ProcessState, &diagnostics)
		}
	})
	require.Eventually(t, func() bool { return p.hasExited() || p.isServing() }, testTimeout, pollInterval)
	require.False(t, p.hasExited(), program)
	return p
}

func getPort(address string) string { return address[strings.LastIndexByte(address, ':')+1:] }

func (p *serverProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// isServing is false if another server has taken the port, because the signals of a test would miss that one.
func (p *serverProcess) isServing() bool {
	socket, err := net.Dial("tcp", p.address)
	if err != nil {
		return false
	}
	defer func() { _ = socket.Close() }()
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	_, _ = socket.Write([]byte("GET absent\r\nINFO server\r\n"))
	reader := bufio.NewReader(socket)
	value, _ := readReply(reader)
	info, _ := readReply(reader)
	return value == "$-1\r\n" && strings.Contains(info, fmt.Sprintf("process_id:%d\r\n", p.Process.Pid))
}

// sendSignal ignores that the process may have exited.
func (p *serverProcess) sendSignal(signal syscall.Signal) { _ = p.Process.Signal(signal) }

// pauseProcess returns once all threads have stopped, which a signal alone does not await, or the process has exited.
// The pause lasts until waitForEnd returns.
func (p *serverProcess) pauseProcess(waitForEnd func()) {
	p.sendSignal(syscall.SIGSTOP)
	for err := error(syscall.EINTR); errors.Is(err, syscall.EINTR); {
		_, err = syscall.Wait4(p.Process.Pid, nil, syscall.WUNTRACED, nil)
	}
	go func() {
		waitForEnd()
		p.sendSignal(syscall.SIGCONT)
	}()
}

// startValkey starts a Valkey with default settings, which saves its data in directory at a SIGTERM.
func startValkey(t *testing.T, directory string) *serverProcess {
	p := startServerProcess(t, suite.RequireProgram(t, "valkey-server"), func(port string) []string {
		return []string{"--bind", "127.0.0.1", "--port", port, "--dir", directory, suite.KeepValkeyEnvironment}
	})
	p.startSuccessor = func() string {
		<-p.exited
		return startValkey(t, directory).address
	}
	return p
}

func startGatewayProcess(t *testing.T, cluster *localcluster.Cluster) *serverProcess {
	p := startServerProcess(t, clustertest.BuildExecutable(t), func(port string) []string {
		return []string{
			"gateway", "--listen", "127.0.0.1:" + port, "--endpoints", strings.Join(cluster.Endpoints, ","),
			"--timeout", testTimeout.String(),
		}
	})
	p.startSuccessor = func() string { return cluster.RedisAddress }
	observer, _ := startServer(t, Config{Endpoints: cluster.Endpoints, Timeout: testTimeout})
	p.observerAddress = observer.Address()
	return p
}

// listPipelineClients returns, by name, the programs that take a port and send their input as one pipeline.
func listPipelineClients(t *testing.T) map[string][]string {
	executable := filepath.Join(t.TempDir(), "pipeline")
	build := exec.CommandContext(t.Context(), suite.RequireProgram(t, "go"), "build", "-o", executable, "./pipeline")
	build.Dir = "testdata/goclients"
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	node := suite.RequireProgram(t, "node")
	return map[string][]string{
		"go-redis 8": {executable, "8"},
		"go-redis 9": {executable, "9"},
		"redis-py 8": {suite.RequireProgram(t, "python3"), "testdata/pipeline.py"},
		"ioredis 5":  {node, "testdata/pipeline.js", "ioredis5"},
		"ioredis 6":  {node, "testdata/pipeline.js", "ioredis"},
	}
}

// resendTrigger is a pipeline and a fault. The pipeline follows an INCR, whose applications are counted.
type resendTrigger struct {
	// In commands, "key:" stands for a prefix that is unique to the run.
	commands [][]string
	// prepare, unless nil, sets the fault.
	prepare func(proxy *faultProxy, server *serverProcess)
}

type resendOutcome struct {
	appliedCount int
	// failure is the client's first error.
	failure  string
	duration time.Duration
}

func (o resendOutcome) String() string {
	return fmt.Sprintf("applied %d times in %.2f s, error %.60q", o.appliedCount, o.duration.Seconds(), o.failure)
}

var resendRunCount atomic.Int64

func (r resendTrigger) runClient(t *testing.T, client []string, server *serverProcess) resendOutcome {
	prefix := fmt.Sprint("run", resendRunCount.Add(1), ":")
	var input strings.Builder
	for _, command := range slices.Concat([][]string{{"INCR", "key:first"}}, r.commands) {
		input.WriteString(strings.ReplaceAll(strings.Join(command, "\t"), "key:", prefix) + "\n")
	}
	proxy := &faultProxy{}
	if r.prepare != nil {
		r.prepare(proxy, server)
	}
	port := getPort(proxy.start(t, server.address))
	program := exec.CommandContext(t.Context(), client[0], append(slices.Clone(client[1:]), port)...)
	program.Stdin = strings.NewReader(input.String())
	var diagnostics strings.Builder
	program.Stderr = &diagnostics
	startTime := time.Now()
	failure, err := program.Output()
	require.NoError(t, err, "%s", &diagnostics)
	outcome := resendOutcome{failure: strings.TrimSpace(string(failure)), duration: time.Since(startTime)}
	time.Sleep(time.Second) // An abandoned attempt may still be running.
	reply := dial(t, cmp.Or(server.observerAddress, proxy.getUpstreamAddress())).runCommand("INCRBY", prefix+"first", "0")
	outcome.appliedCount, err = strconv.Atoi(strings.Trim(reply, ":\r\n"))
	require.NoError(t, err)
	return outcome
}

// compareServers runs the trigger against both servers at once.
func (r resendTrigger) compareServers(
	t *testing.T, client []string, cluster *localcluster.Cluster,
) (valkey, gateway resendOutcome) {
	var runs sync.WaitGroup
	runs.Go(func() {
		t.Run("Valkey", func(t *testing.T) { valkey = r.runClient(t, client, startValkey(t, t.TempDir())) })
	})
	t.Run("gateway", func(t *testing.T) { gateway = r.runClient(t, client, startGatewayProcess(t, cluster)) })
	runs.Wait()
	t.Logf("%s: Valkey %s; gateway %s", t.Name(), valkey, gateway)
	assert.LessOrEqual(t, gateway.appliedCount, valkey.appliedCount)
	assert.Positive(t, gateway.appliedCount)
	return valkey, gateway
}

const (
	incrementScript = "return redis.call('INCR', KEYS[1])"
	// settleTime lets a server become idle after its first reply.
	settleTime = 300 * time.Millisecond
)

func pauseNetwork(proxy *faultProxy, _ *serverProcess) { proxy.atMarker = proxy.waitForResend }

// shutDownBehind sends SIGTERM once the server has run the input before the marker.
func shutDownBehind(proxy *faultProxy, server *serverProcess) {
	proxy.waitForFirstReply()
	proxy.replaceUpstream(func() string {
		server.sendSignal(syscall.SIGTERM)
		return server.startSuccessor()
	})
}

func newPauseInShutdown(duration time.Duration) func(*faultProxy, *serverProcess) {
	return func(proxy *faultProxy, server *serverProcess) {
		proxy.atMarker = func() {
			shutDownBehind(proxy, server)
			time.Sleep(duration)
		}
	}
}

func listFaultTriggers() map[string]resendTrigger {
	twoParts := [][]string{pauseMarker, {"INCR", "key:last"}}
	largeSets := slices.Repeat([][]string{{"SET", "key:large", strings.Repeat("v", 1000)}}, 16_000)
	return map[string]resendTrigger{
		"lost reply":    {prepare: func(proxy *faultProxy, _ *serverProcess) { proxy.dropsReply = true }},
		"network pause": {commands: twoParts, prepare: pauseNetwork},
		"server pause": {commands: twoParts, prepare: func(proxy *faultProxy, server *serverProcess) {
			proxy.atMarker = func() {
				proxy.waitForFirstReply()
				server.pauseProcess(proxy.waitForResend)
			}
		}},
		"slow link": {commands: largeSets, prepare: func(proxy *faultProxy, _ *serverProcess) {
			proxy.bytesPerSecond = 2 << 20
		}},
		"short pause in a shutdown": {commands: twoParts, prepare: newPauseInShutdown(750 * time.Millisecond)},
		"long pause in a shutdown":  {commands: twoParts, prepare: newPauseInShutdown(maxPipelinePause + time.Second)},
		"server pause in a shutdown": {commands: twoParts, prepare: func(proxy *faultProxy, server *serverProcess) {
			proxy.atMarker = func() {
				shutDownBehind(proxy, server)
				time.Sleep(retentionTime)
				server.pauseProcess(func() { time.Sleep(drainReadTimeout + time.Second) })
			}
		}},
	}
}

// Under the same trigger, no library applies a command more often than against Valkey. No timeout is reached here, so
// each resend follows a close. The tests of [abort] check the default timeouts on a manual clock.
func TestResendsAgainstValkey(t *testing.T) {
	suite.RequireProgram(t, "valkey-server")
	clients := listPipelineClients(t)
	cluster := clustertest.StartInMemory(t, localcluster.Options{Groups: 1})
	for name, commands := range map[string][][]string{
		"GET and INCR":    slices.Repeat([][]string{{"INCR", "key:a"}, {"GET", "key:a"}}, 50_000),
		"INCR and APPEND": slices.Repeat([][]string{{"INCR", "key:a"}, {"APPEND", "key:b", "x"}}, 10_000),
		"INCR and EVAL":   slices.Repeat([][]string{{"INCR", "key:a"}, {"EVAL", incrementScript, "1", "key:a"}}, 10_000),
		"MSET and GET":    slices.Repeat([][]string{{"MSET", "key:a", "1", "key:b", "2"}, {"GET", "key:b"}}, 10_000),
	} {
		for clientName, client := range clients {
			t.Run(name+"/"+clientName, func(t *testing.T) {
				_, gateway := resendTrigger{commands: commands}.compareServers(t, client, cluster)
				require.Empty(t, gateway.failure)
			})
		}
	}
	for name, trigger := range listFaultTriggers() {
		var runs sync.WaitGroup
		for clientName, client := range clients {
			runs.Go(func() {
				t.Run(name+"/"+clientName, func(t *testing.T) { trigger.compareServers(t, client, cluster) })
			})
		}
		runs.Wait()
	}

	// The client sends its pipeline again, on a server that lacks the script. It is no transaction.
	t.Run("script in a shutdown", func(t *testing.T) {
		valkey, gateway := resendTrigger{
			commands: [][]string{pauseMarker, {"SCRIPT", incrementScript, "key:a"}},
			prepare:  newPauseInShutdown(maxPipelinePause + time.Second),
		}.compareServers(t, clients["redis-py 8"], cluster)
		require.Contains(t, valkey.failure, "NoScriptError")
		require.Regexp(t, "^(NoScriptError .*)?$", gateway.failure)
	})
}

// A second signal ends the gateway as the first ends Valkey, which drops the WATCH.
func TestShutdownWithinWatchAgainstValkey(t *testing.T) {
	suite.RequireProgram(t, "valkey-server")
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Groups: 1})
	for signalCount, server := range map[int]*serverProcess{
		1: startValkey(t, t.TempDir()), 2: startGatewayProcess(t, cluster),
	} {
		watching := dial(t, server.address)
		watching.requireReplies("WATCH seat", ok)
		for range signalCount {
			watching.requireReplies("PING", `\+PONG`)
			server.sendSignal(syscall.SIGTERM)
			time.Sleep(time.Second)
		}
		watching.requireClosed()
	}
}
