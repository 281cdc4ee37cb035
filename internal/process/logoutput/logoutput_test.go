package logoutput

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// blockedOutput accepts lines once unblocked is closed.
type blockedOutput struct {
	unblocked chan struct{}
	buffer    bytes.Buffer
}

func (o *blockedOutput) Write(text []byte) (int, error) {
	<-o.unblocked
	return o.buffer.Write(text)
}

func TestWriteReturnsAfterTheLineIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		fmt.Fprintln(New(&output), "line")
		require.Equal(t, "line\n", output.String())
	})
}

func TestBlockedOutputDelaysOnceAndDropsTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excessCount = 1024, 7
		output := &blockedOutput{unblocked: make(chan struct{})}
		writer := New(output)
		start := time.Now()
		for index := range maxQueuedBytes/lineBytes + excessCount {
			fmt.Fprintf(writer, "%01023d\n", index)
		}
		require.Equal(t, maxWriteDelay, time.Since(start))
		writer.Flush(time.Second)
		require.Equal(t, maxWriteDelay+time.Second, time.Since(start))

		close(output.unblocked)
		synctest.Wait()
		lines := strings.Split(strings.TrimSpace(output.buffer.String()), "\n")
		require.Len(t, lines, maxQueuedBytes/lineBytes+1)
		for index, text := range lines[:len(lines)-1] {
			require.Equal(t, fmt.Sprintf("%01023d", index), text)
		}
		require.Contains(t, lines[len(lines)-1], fmt.Sprintf(`"count":%d`, excessCount))
	})
}
