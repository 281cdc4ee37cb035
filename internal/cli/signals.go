package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// repeatedSignalDelay is how long after the first signal a second one ends the process at once. It is
// not 0 because timeout(1) signals both the process and its group, which must not skip the shutdown.
const repeatedSignalDelay = 500 * time.Millisecond

// errOutputClosed ends the context of a command whose output has no reader.
var errOutputClosed = errors.New("the output is closed")

// handleSignals returns a context that ends at the first SIGINT, SIGTERM or SIGHUP. Until stop is called, a
// write to a closed stdout or stderr returns EPIPE instead of ending the process.
func handleSignals() (ctx context.Context, stop func()) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup(1) has set it to be ignored.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stopContext := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, func() { time.AfterFunc(repeatedSignalDelay, stopContext) })
	// Sockets raise SIGPIPE too, so the signal itself means nothing. Children would inherit signal.Ignore.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	return ctx, func() {
		stopContext()
		signal.Stop(brokenPipes)
	}
}

// commandOutput cancels its command when the reader of stream has gone, so that the command cleans up.
type commandOutput struct {
	stream io.Writer
	cancel context.CancelCauseFunc
}

func (o commandOutput) Write(data []byte) (int, error) {
	writtenBytes, err := o.stream.Write(data)
	if errors.Is(err, syscall.EPIPE) {
		o.cancel(errOutputClosed)
	}
	return writtenBytes, err
}
