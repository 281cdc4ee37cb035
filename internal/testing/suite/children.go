package suite

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
)

// reaperScript waits until its standard input ends, which the kernel does when the test process exits for any
// reason. It then kills each process whose environment has the entry $1, and removes the directory $2. It repeats
// the search, because a process may have forked meanwhile.
const reaperScript = `read -r _
for _ in 1 2 3; do
  for file in $(grep -lszxF "$1" /proc/[0-9]*/environ); do
    pid=${file#/proc/}
    kill -9 "${pid%/environ}"
  done
done
rm -rf "$2"`

// SuperviseChildren arranges that each process that this one starts from now on, directly or not, is killed when
// this one exits, also by SIGKILL or a timeout. That needs Linux. It returns a temporary directory that is removed
// then.
var SuperviseChildren = sync.OnceValues(func() (directory string, err error) {
	directory, err = os.MkdirTemp("", "hollowbrook-test-")
	if err != nil {
		return "", err
	}
	input, output, err := os.Pipe()
	if err != nil {
		return "", err
	}
	defer func() { _ = input.Close() }()
	variable := "TEST_SUPERVISOR_" + rand.Text()
	reaper := exec.Command("/bin/sh", "-c", reaperScript, "reaper", variable+"=1", directory)
	reaper.Stdin = input
	reaper.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // A signal to the test's process group must not reach it.
	if err := reaper.Start(); err != nil {
		return "", fmt.Errorf("start the reaper of child processes: %w", err)
	}
	go func() { // The reference keeps the garbage collector from closing output.
		_ = reaper.Wait()
		_ = output.Close()
	}()
	return directory, os.Setenv(variable, "1")
})

// KeepValkeyEnvironment is an argument of valkey-server and redis-server. Without it their process title overwrites
// the environment, by which [SuperviseChildren] finds them.
const KeepValkeyEnvironment = "--set-proc-title no"
