package suite

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const victimVariable = "SUITE_TEST_IS_VICTIM"

// runVictim starts a child in a session of its own, which holds standard output, and waits to be killed.
func runVictim(t *testing.T) {
	directory, err := SuperviseChildren()
	require.NoError(t, err)
	child := exec.Command("sleep", "60")
	child.Stdout = os.Stdout
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, child.Start())
	fmt.Println(directory)
	require.NoError(t, child.Wait())
}

func TestKilledTestLeavesNoProcess(t *testing.T) {
	if os.Getenv(victimVariable) != "" {
		runVictim(t)
		return
	}
	victim := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	victim.Env = append(os.Environ(), victimVariable+"=1")
	output, err := victim.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, victim.Start())
	directory, _, err := bufio.NewReader(output).ReadLine()
	require.NoError(t, err)
	require.DirExists(t, string(directory))

	killTime := time.Now()
	require.NoError(t, victim.Process.Kill())
	_, err = io.Copy(io.Discard, output)
	require.NoError(t, err)
	require.Less(t, time.Since(killTime), 30*time.Second, "the child kept standard output open")
	require.Error(t, victim.Wait())
	require.Eventually(t, func() bool {
		_, err := os.Stat(string(directory))
		return os.IsNotExist(err)
	}, 30*time.Second, 10*time.Millisecond)
}
