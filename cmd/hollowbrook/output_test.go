package main

import (
	"bufio"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// startWithPipe starts command with its stdout and stderr on a pipe, and returns both ends of that.
func startWithPipe(t *testing.T, command *exec.Cmd) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = reader.Close()
		_ = writer.Close()
	})
	command.Stdout = writer
	command.Stderr = writer
	require.NoError(t, command.Start())
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	return reader, writer
}

func waitForLine(t *testing.T, reader *os.File, text string) {
	lines := bufio.NewScanner(reader)
	for lines.Scan() && !strings.Contains(lines.Text(), text) {
		t.Log(lines.Text())
	}
	require.Contains(t, lines.Text(), text)
}

// fillPipe writes to writer until the pipe accepts no further byte.
func fillPipe(t *testing.T, writer *os.File) {
	descriptor := int(writer.Fd())
	require.NoError(t, syscall.SetNonblock(descriptor, true))
	for err := error(nil); err == nil; {
		_, err = syscall.Write(descriptor, []byte{'\n'})
	}
	require.NoError(t, syscall.SetNonblock(descriptor, false))
}

func TestProcessOutlivesTheReaderOfItsLog(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	for _, fault := range []string{"closed", "blocked"} {
		t.Run(fault, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), cluster.Executable, "gateway", "--listen", "127.0.0.1:0",
				"--endpoints", strings.Join(cluster.Endpoints, ","))
			reader, writer := startWithPipe(t, command)
			waitForLine(t, reader, `"msg":"started"`)
			if fault == "closed" {
				require.NoError(t, reader.Close())
			} else {
				fillPipe(t, writer)
			}
			require.NoError(t, command.Process.Signal(syscall.SIGTERM)) // The process logs before it shuts down.
			defer time.AfterFunc(30*time.Second, func() { _ = command.Process.Kill() }).Stop()
			require.NoError(t, command.Wait())
		})
	}
}

func TestWorkloadUndoesItsFaultsWhenItsTerminalOrPipeCloses(t *testing.T) {
	suite.RequireFull(t)
	// Under nohup(1), a command would inherit that SIGHUP is ignored. A handler is reset to the default action instead.
	if signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
		defer signal.Ignore(syscall.SIGHUP)
	}
	for _, fault := range []string{"terminal", "pipe"} {
		t.Run(fault, func(t *testing.T) {
			cluster := clustertest.Start(t, localcluster.Options{})
			scenario := filepath.Join(t.TempDir(), "pause.yaml")
			require.NoError(t, os.WriteFile(scenario,
				[]byte(`{duration: 5m, datasets: [{name: items, key: "item/{i:01}", count: 5}],
  streams: [{name: writes, dataset: items, operations: {put: 1}, rate: 10}],
  faults: [{at: 0s, action: pause, target: all_nodes, duration: 4m}]}`), 0o600))
			command := exec.CommandContext(t.Context(), cluster.Executable, "workload", "run", scenario, "--dir",
				cluster.Directory())
			reader, _ := startWithPipe(t, command)
			waitForLine(t, reader, "pause")
			if fault == "pipe" {
				require.NoError(t, reader.Close())
			} else {
				require.NoError(t, command.Process.Signal(syscall.SIGHUP))
			}
			require.Error(t, command.Wait())
			_, err := connect(t, cluster).Get(t.Context(), "absent")
			require.ErrorIs(t, err, client.ErrNotFound)
		})
	}
}
