package fanin

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

// The channel field of a section holds a tag, which the node repeats in its responses. From its lowest
// bits, a tag has the engine's port, the origin, and the number of the frame that went to the node.
// The origin is 0, or the aggregator's number for the gateway that sent the request.
const (
	portBits   = 8
	originBits = 12

	// MaxPortCount bounds Config.PortCount.
	MaxPortCount     = 1 << portBits
	originCount      = 1 << originBits
	frameNumberCount = 1 << (32 - portBits - originBits)

	portMask   = MaxPortCount - 1
	originMask = (originCount - 1) << portBits
)

func getOrigin(tag uint32) uint32      { return tag & originMask >> portBits }
func getFrameNumber(tag uint32) uint32 { return tag >> (portBits + originBits) }

// appendTagged appends sections to buffer. Their tags keep the bits of keptMask, and get those of added.
func appendTagged(buffer, sections []byte, keptMask, added uint32) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, sections...)
	for rest := buffer[start:]; len(rest) > 0; {
		section, next, err := wire.NextSection(rest)
		if err != nil {
			return buffer[:start], err
		}
		wire.SetChannel(section, wire.GetChannel(section)&keptMask|added)
		rest = next
	}
	return buffer, nil
}

// cutRun divides sections, which is not empty, before the first one whose tag differs from the first
// one's in the bits of mask.
func cutRun(sections []byte, mask uint32) (tag uint32, run, rest []byte, err error) {
	for rest = sections; len(rest) > 0; {
		section, next, err := wire.NextSection(rest)
		if err != nil {
			return 0, nil, nil, err
		}
		if len(rest) == len(sections) {
			tag = wire.GetChannel(section)
		} else if (wire.GetChannel(section)^tag)&mask != 0 {
			break
		}
		rest = next
	}
	return tag, sections[:len(sections)-len(rest)], rest, nil
}
