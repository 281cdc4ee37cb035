package gateway

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// Some libraries have one timeout for the write of a whole pipeline, or for all its replies, and then send the pipeline
// again. No speed prevents that at every size, so the gateway ends such a call before its timeout. The commands of
// go-redis expire at its pipelineLimit. If their refusals would take too long, or the client cannot finish its write,
// the gateway aborts the call: it discards the input unparsed, and writes abortLine instead of all further replies.
const (
	// abortLine is no valid RESP. So go-redis and redis-py fail the whole call with it, and retry nothing.
	abortLine = "UNKNOWN outcome: the gateway has ended this pipeline early, and it may have applied in part\r\n"
	// abortMargin is the part of a client's timeout that remains at the latest abort.
	abortMargin = 500 * time.Millisecond
	// From readAheadAge on, a pipeline is read as it arrives, so that its commands do not block its client's write.
	readAheadAge = 250 * time.Millisecond
	// minRefusalSize is the output that any expired pipeline may have.
	minRefusalSize = 64 << 10
	// A pipeline that has run less than minBulkLoadSize in a third of its client's timeout has slow commands.
	minBulkLoadSize = 4 << 20
	// maxDiscardTime bounds the wait for the close of a client that never stops sending.
	maxDiscardTime    = 30 * time.Second
	discardBufferSize = 64 << 10
)

// abort ends a call that its client would otherwise send again. Its methods belong to the goroutine that owns the
// input, which is that of readAhead while a write blocks.
type abort struct {
	server     *Server
	connection *connection
	// discardDone is closed when discardInput returns.
	discardDone chan struct{}
	// isAnswered is set once abortLine has ended the output.
	isAnswered bool
	// refusalSize counts the output since the current pipeline has expired.
	refusalSize int
	// blockedStart is the backlogStart of the last pipeline whose input had to wait for memory.
	blockedStart time.Duration
	// writeStart is the backlogStart of the last pipeline with a write. outputSize counts the output of the pipeline
	// whose backlogStart is outputStart.
	writeStart, outputStart time.Duration
	outputSize              int
	// linkRate is the rate that waitForLinkRate has measured for that pipeline, in bytes per second, or 0.
	linkRate float64
}

func (a *abort) isStarted() bool { return a.connection.rawSocket.isDiscarding.Load() }

// isMonitored reports whether the client may time out on its current pipeline, although each command is answered
// within the gateway's timeout, and then repeat a write.
func (a *abort) isMonitored() bool { return !a.connection.backlog.isShortPipeline && a.canStart() }

// canStart reports whether an abort would keep the client from repeating a write after its timeout.
func (a *abort) canStart() bool {
	c := a.connection
	return c.library.callTimeout != 0 && c.role >= transport.RoleWrite &&
		a.server.config.Timeout <= maxPipelineLimit && !c.subscriber.isSubscribed() && !a.isStarted()
}

// monitorWait calls wait, which must not use the connection, for a command that runs outside the batches. Meanwhile it
// writes the earlier replies, reads ahead, and aborts the call if that is due. Such a command need not end by the
// deadline of its pipeline, so that also holds for a short one.
func (a *abort) monitorWait(wait func()) {
	c := a.connection
	if !a.canStart() {
		wait()
		return
	}
	var isDone atomic.Bool
	go func() {
		wait()
		isDone.Store(true)
		c.pipeline.progress.signal()
	}()
	for {
		if a.server.platform.Monotonic()-c.input.readTime >= maxReplyDelay {
			c.attendToClient()
		}
		a.checkPipeline()
		if a.canStart() && a.isWriteAboutToRepeat() {
			a.start()
		}
		if a.isStarted() {
			c.writer.writeOutput()
		}
		c.pipeline.progress.wait(firstPollInterval)
		if isDone.Load() {
			return
		}
	}
}

// isWriteAboutToRepeat reports whether the current pipeline has a write, and less than abortMargin of its client's
// timeout. A single command keeps the gateway's timeout.
func (a *abort) isWriteAboutToRepeat() bool {
	c := a.connection
	timerStart := c.arrivals.backlogStart
	if c.library.pipelineLimit == 0 {
		timerStart = c.backlog.getSilenceStart()
	}
	now := a.server.platform.Monotonic()
	return a.writeStart == a.outputStart && now >= timerStart+c.library.callTimeout-abortMargin &&
		now > c.backlog.getEarliestExpiry()
}

// checkPipeline runs before each wait and each write. It reads ahead, and then aborts the call if that is due.
func (a *abort) checkPipeline() {
	c := a.connection
	if !a.isMonitored() || a.server.platform.Monotonic()-c.arrivals.backlogStart < readAheadAge {
		return
	}
	for c.input.readOverflowPart() {
	}
	if c.input.isOverflowFull() {
		a.blockedStart = c.arrivals.backlogStart
	}
	a.startIfDue()
}

// countOutput runs before size bytes of replies are written.
func (a *abort) countOutput(size int) {
	s := a.server
	refusalTime := s.getStartLimit(a.connection.arrivals.getExpiryTime(s.config.Timeout))
	if a.isMonitored() && s.platform.Monotonic() > refusalTime {
		a.refusalSize += size
	} else {
		a.refusalSize = 0
	}
	if a.writeStart == a.outputStart {
		a.waitForAcknowledgement()
		a.waitForLinkRate(size)
	}
	a.outputSize += size
}

// resetEarlierOutput follows each read. The backlog restarts before its last replies are written, but those still
// belong to the same pipeline.
func (a *abort) resetEarlierOutput() {
	if backlogStart := a.connection.arrivals.backlogStart; a.outputStart != backlogStart {
		a.outputStart = backlogStart
		a.outputSize = 0
		a.linkRate = 0
	}
}

// admitWriteCommand precedes each command that a resend would apply again, and reports whether it may run. The first
// of a pipeline waits for the output of the earlier reads, which its reply cannot overtake.
func (a *abort) admitWriteCommand() bool {
	if a.writeStart == a.outputStart {
		return true
	}
	a.writeStart = a.outputStart
	a.waitForAcknowledgement()
	return !a.isStarted()
}

// waitForAcknowledgement waits while the send buffer may hold more than the link carries until the latest abort,
// because abortLine cannot overtake that. It aborts the call once another wait of the same length would end too late.
func (a *abort) waitForAcknowledgement() {
	c := a.connection
	if a.outputSize <= minRefusalSize || c.library.pipelineLimit == 0 || c.backlog.isStream() {
		return
	}
	getAge := func() time.Duration { return a.server.platform.Monotonic() - a.writeStart }
	startAge := getAge()
	abortAge := c.library.callTimeout - abortMargin
	for age := startAge; startAge >= readAheadAge && startAge < abortAge && a.isMonitored(); age = getAge() {
		queueSize := c.rawSocket.getUnacknowledgedSize()
		minRate := float64(a.outputSize-queueSize) / age.Seconds()
		if queueSize <= minRefusalSize || float64(queueSize) <= max(minRate, 0)*(abortAge-age).Seconds() {
			return
		}
		if age+min(age-startAge, abortMargin) >= abortAge {
			a.start()
			return
		}
		time.Sleep(time.Millisecond)
		a.checkPipeline()
	}
}

func (a *abort) startIfDue() {
	if a.isMonitored() && a.isDue() {
		a.start()
	}
}

func (a *abort) isDue() bool {
	c := a.connection
	in := &c.input
	age := a.server.platform.Monotonic() - c.arrivals.backlogStart
	switch {
	case len(in.overflow) >= maxReadAhead: // The rest has an unknown size, and needs most of the timeout.
		return age >= c.library.callTimeout/3
	case c.library.pipelineLimit == 0: // It times out only if the gateway has no memory for the rest of its write.
		if c.backlog.parsedBytes >= minBulkLoadSize { // It may finish, and synchronous redis-py needs no abort.
			return age >= c.library.callTimeout/2 && a.isWriteBlocked()
		}
		return age >= c.library.callTimeout/3 && a.isWriteBlocked()
	case in.isBetweenCommands() && in.wasDrained, c.backlog.isStream():
		return false
	case age >= c.library.callTimeout/3 && a.isWriteBlocked():
		return true
	default:
		return age >= c.library.callTimeout-abortMargin || a.refusalSize > a.getMaxRefusalSize()
	}
}

// isWriteBlocked reports whether the client's write may be waiting for the gateway's memory.
func (a *abort) isWriteBlocked() bool {
	c := a.connection
	return c.input.isOverflowFull() && c.rawSocket.hasUnreadInput()
}

// getMaxRefusalSize returns the output that reaches the client within abortMargin, at the rate at which its input has
// arrived. The link may be slower towards the client, so the refusals also stay below the input that they answer.
func (a *abort) getMaxRefusalSize() int {
	c := a.connection
	if a.blockedStart == c.arrivals.backlogStart { // The rate was the gateway's own.
		return max(c.backlog.parsedBytes, minRefusalSize)
	}
	inputSize := c.backlog.parsedBytes + len(c.input.getRest()) + len(c.input.overflow)
	inputTime := max(c.rawSocket.readTime-c.arrivals.backlogStart, abortMargin)
	transferSize := int(float64(inputSize) * float64(abortMargin) / float64(inputTime))
	return max(min(transferSize, c.backlog.parsedBytes), minRefusalSize)
}

// start makes the connection run no further command.
func (a *abort) start() {
	a.discardDone = make(chan struct{})
	a.connection.rawSocket.isDiscarding.Store(true)
	go a.discardInput()
}

// discardInput lets the client finish its write, and returns once it has closed the connection. An earlier close, even
// of the output alone, which a proxy may pass on as a whole, would make it send the pipeline again.
func (a *abort) discardInput() {
	defer close(a.discardDone)
	socket := a.connection.rawSocket.Conn
	clock := a.server.platform
	buffer := make([]byte, discardBufferSize)
	startTime := clock.Monotonic()
	for now, inputTime := startTime, startTime; now-inputTime < maxPipelinePause && now-startTime < maxDiscardTime; {
		_ = socket.SetReadDeadline(time.Now().Add(time.Second)) // Others shorten it. Read reports a failure.
		size, err := socket.Read(buffer)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		now = clock.Monotonic()
		if size > 0 || a.connection.rawSocket.hasUnreadInput() { // After a stall, a read times out despite input.
			inputTime = now
		}
	}
}

// answer writes abortLine, once. The output must be empty.
func (a *abort) answer() {
	c := a.connection
	if a.isAnswered || c.writer.isBroken {
		return
	}
	a.isAnswered = true
	if c.writer.isLineFeedWithheld { // One write, so that a client that reads its last reply also buffers the line.
		c.writer.isLineFeedWithheld = false
		c.output.Buffer = append(c.output.Buffer, '\n')
	}
	c.output.Buffer = append(c.output.Buffer, abortLine...)
	c.writer.writeChunks()
	c.output.Buffer = c.output.Buffer[:0]
}
