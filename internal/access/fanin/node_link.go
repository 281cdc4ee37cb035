package fanin

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// sendTimeCount is the number of recent frames whose round trip can be measured. It divides frameNumberCount.
const sendTimeCount = 64

// nodeLink is a connection to a node.
type nodeLink struct {
	outbox
	destination *destination
	// origins have had requests forwarded on this link. destination.mutex guards it and progress.
	origins  []*gatewayLink
	progress transport.ProgressWatch
	// forwardedBacklog is at least the unsent requests of origins, so this gateway's own large writes make none of them
	// resend. destination.mutex guards it.
	forwardedBacklog int
	// frameNumber is that of the frame under construction, and sendTimes holds the times of the frames
	// before it, by their number modulo sendTimeCount. outbox.mutex guards both.
	frameNumber uint32
	sendTimes   [sendTimeCount]time.Duration
}

// dialNode needs d.mutex, for which the link's handler waits.
func dialNode(d *destination) *nodeLink {
	h := d.hub
	l := &nodeLink{destination: d}
	l.outbox = outbox{flusher: &h.flusher, kind: transport.KindData, linger: &h.nodeLinger, finishFrame: l.recordSend}
	l.conn = h.config.Network.Dial(d.address, l)
	return l
}

func (l *nodeLink) recordSend(now time.Duration) {
	l.sendTimes[l.frameNumber%sendTimeCount] = now
	l.frameNumber = (l.frameNumber + 1) % frameNumberCount
	l.destination.hub.nodeFrames.Add(1)
}

// addRequests sends requests. Their tags keep the bits of keptMask, and get those of added.
func (l *nodeLink) addRequests(requests []byte, keptMask, added uint32, now time.Duration) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reserve(len(requests), now)
	l.frame, err = appendTagged(l.frame, requests, keptMask, added|l.frameNumber<<(portBits+originBits))
	l.commit(now)
	return err
}

// measureRoundTrip records the time that the first response of frame and its request spent on the network.
func (l *nodeLink) measureRoundTrip(frame []byte, now time.Duration) error {
	var response wire.Response
	if _, err := response.Decode(frame); err != nil {
		return err
	}
	number := getFrameNumber(response.Channel)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if (l.frameNumber-1-number)%frameNumberCount < sendTimeCount {
		l.addRoundTrip(now - l.sendTimes[number%sendTimeCount] - response.Stages.Sum())
		return nil
	}
	// The oldest send time gives a lower bound. Without a sample, the linger would end when it is needed most.
	oldestTime := l.sendTimes[l.frameNumber%sendTimeCount]
	if lowerBound := now - oldestTime - response.Stages.Sum(); oldestTime != 0 && lowerBound > 0 {
		l.addRoundTrip(lowerBound)
	}
	return nil
}

// HandleFrame implements [transport.Handler].
func (l *nodeLink) HandleFrame(conn transport.Conn, _ transport.Kind, frame []byte) error {
	d := l.destination
	now := d.hub.config.Platform.Monotonic()
	if err := l.measureRoundTrip(frame, now); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(frame) > 0 {
		tag, run, rest, err := cutRun(frame, originMask)
		if err != nil {
			return err
		}
		if origin := getOrigin(tag); origin == 0 {
			if err := d.deliverResponses(conn, run); err != nil {
				return err
			}
		} else if gateway := d.hub.gateways[origin].Load(); gateway != nil {
			gateway.addResponses(d.id, run, now)
		}
		frame = rest
	}
	return nil
}

// HandleClose implements [transport.Handler].
func (l *nodeLink) HandleClose(_ transport.Conn, cause error) {
	l.destination.handleLinkClose(l, cause)
}
