package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	logDirectory, mergedDirectory = "log", "merged"
	// The high half of the end stamp is a directory, which thus has the segments of 72 minutes.
	segmentNameFormat = "%016x/%08x/%08x-%016x-%016x-%016x-%x-%x-%x-%x-%x.zst"
	// maxSegmentSize bounds the decoded size. A writer exceeds its target only by the events of one stamp.
	maxSegmentSize = 1 << 30
)

// segment describes the events of one shard whose stamps are in (start, end]. Its name has all fields but size. Its
// contents are that name with its length and then the events in stamp order, as one Zstandard frame with a checksum.
type segment struct {
	shard int
	// isMerged is set if it has only the last event of each key.
	isMerged   bool
	feedID     uint64
	start, end wire.Stamp
	// The cut at end has every write that was acknowledged before completeMs, and no write of the shard that began after
	// latestMs. Both are cluster times, or 0 if the writer was catching up.
	completeMs, latestMs int64
	// acceptedMs is the time to which an operator has set the timeline of completeMs, or 0.
	acceptedMs int64
	// steps is not in the name. markClockSteps sets it.
	steps stepMarks
	// The lead of a merged segment has only firstMs: the earliest time of any event that it replaces, or 0.
	lead stampLead
	// firstStampMs is the time of the first event's stamp in a log segment, or 0.
	firstStampMs int64
	size         int64
}

// stampLead summarizes the events whose stamps were ahead of their times. The stamp of a time in (firstMs, lastMs]
// precedes some of those with earlier times, but none that is more than maxMs earlier.
type stampLead struct{ firstMs, lastMs, maxMs int64 }

func (l *stampLead) addEvent(event *wire.Event) {
	if event.LeadMs == 0 {
		return
	}
	stampMs := event.Stamp.GetTime()
	if timeMs := stampMs - event.LeadMs; l.maxMs == 0 || timeMs < l.firstMs {
		l.firstMs = timeMs
	}
	l.lastMs = max(l.lastMs, stampMs)
	l.maxMs = max(l.maxMs, event.LeadMs)
}

// getCompleteTime returns the time, up to timeMs, before which all the events have stamps below that of timeMs.
func (l stampLead) getCompleteTime(timeMs int64) int64 {
	if timeMs <= l.firstMs || timeMs > l.lastMs {
		return timeMs
	}
	return max(l.firstMs, timeMs-l.maxMs)
}

// getEarliestTimeAfter returns a lower bound of the times of those events whose stamps exceed stamp.
func (l stampLead) getEarliestTimeAfter(stamp wire.Stamp) int64 {
	return max(l.firstMs, (stamp+1).GetTime()-l.maxMs)
}

func (s segment) hasTime() bool { return s.completeMs != 0 && !s.steps.isTimeRevoked }

// isFarAhead reports whether end was more than maxClockError ahead of the cluster time. A log time may then have been
// ahead too, which no event's lead shows.
func (s segment) isFarAhead() bool {
	return s.hasTime() && s.end.GetTime()-s.latestMs > maxClockError.Milliseconds()
}

func getShardPrefix(shard int, isMerged bool) string {
	if isMerged {
		return fmt.Sprintf("%s/%03d/", mergedDirectory, shard)
	}
	return fmt.Sprintf("%s/%03d/", logDirectory, shard)
}

// getName returns a name that sorts by feedID, and then by end.
func (s segment) getName() string {
	return getShardPrefix(s.shard, s.isMerged) + fmt.Sprintf(segmentNameFormat, s.feedID, uint32(s.end>>32),
		uint32(s.end), uint64(s.start), s.completeMs, s.latestMs, //nolint:gosec // These are the halves of end.
		s.lead.firstMs, s.lead.lastMs, s.lead.maxMs, s.acceptedMs, s.firstStampMs)
}

// listSegments returns the segments of shard that end at or after position of feedID, or belong to a later feed. They
// are ordered by feed, and then by start.
func (a *Archive) listSegments(ctx context.Context, shard int, feedID uint64, position wire.Stamp) ([]segment, error) {
	var segments []segment
	// A merged segment is written before the log segments that it replaces are deleted, so this order misses neither.
	for _, isMerged := range []bool{false, true} {
		prefix := getShardPrefix(shard, isMerged)
		first := segment{shard: shard, isMerged: isMerged, feedID: feedID, end: position}
		objects, err := a.listObjects(ctx, prefix, first.getName()[:len(prefix)+len("0123456789abcdef/01234567/01234567")])
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			s := segment{shard: shard, isMerged: isMerged, size: object.Size}
			var high, low wire.Stamp
			_, err := fmt.Sscanf(object.Name[len(prefix):], segmentNameFormat, &s.feedID, &high, &low, &s.start,
				&s.completeMs, &s.latestMs, &s.lead.firstMs, &s.lead.lastMs, &s.lead.maxMs, &s.acceptedMs, &s.firstStampMs)
			s.end = high<<32 | low
			if err != nil || s.getName() != object.Name || s.start > s.end {
				return nil, fmt.Errorf("%s is not a segment of the archive; remove it", a.store.Locate(object.Name))
			}
			segments = append(segments, s)
		}
	}
	slices.SortStableFunc(segments, func(a, b segment) int {
		return cmp.Or(cmp.Compare(a.feedID, b.feedID), cmp.Compare(a.start, b.start))
	})
	return segments, nil
}

// selectFeed returns those of segments, a result of listSegments, that belong to feedID.
func selectFeed(segments []segment, feedID uint64) []segment {
	compare := func(s segment, feedID uint64) int { return cmp.Compare(s.feedID, feedID) }
	first, _ := slices.BinarySearchFunc(segments, feedID, compare)
	end, _ := slices.BinarySearchFunc(segments, feedID+1, compare)
	return segments[first:end]
}

// findEnd returns the highest end of segments, or 0.
func findEnd(segments []segment) (end wire.Stamp) {
	for _, s := range segments {
		end = max(end, s.end)
	}
	return end
}

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxSegmentSize))
		return decoder
	})
)

// writeSegment stores events, which are in stamp order. It sets the lead and firstStampMs of a log segment.
func (a *Archive) writeSegment(ctx context.Context, s segment, events []wire.Event) error {
	for index := 0; index < len(events) && !s.isMerged; index++ {
		s.lead.addEvent(&events[index])
		s.firstStampMs = events[0].Stamp.GetTime()
	}
	name := s.getName()
	size := 2 * len(name)
	for index := range events {
		size += getEventSize(&events[index])
	}
	encoded := wire.AppendBytes(make([]byte, 0, size), []byte(name))
	for index := range events {
		encoded = events[index].Append(encoded, s.end)
	}
	if len(encoded) > maxSegmentSize {
		return fmt.Errorf("segment %s has %d bytes, the limit is %d", name, len(encoded), maxSegmentSize)
	}
	return a.writeObject(ctx, name, getEncoder().EncodeAll(encoded, nil))
}

// getEventSize returns about the encoded size of event.
func getEventSize(event *wire.Event) int { return len(event.Key) + len(event.Value) + 24 }

// visitEvents verifies s, and calls visit for each of its events, which is valid during the call.
func (a *Archive) visitEvents(ctx context.Context, s segment, visit func(*wire.Event)) error {
	name := s.getName()
	compressed, err := a.readObject(ctx, name, min(s.size, maxSegmentSize))
	if err != nil {
		return err
	}
	encoded, err := getDecoder().DecodeAll(compressed, nil)
	reader := wire.NewReader(encoded)
	if err == nil && string(reader.Bytes()) != name {
		err = wire.ErrMalformed
	}
	var event wire.Event
	for rest := reader.Rest(); err == nil && len(rest) > 0; {
		var size int
		size, err = event.Decode(rest, s.end)
		if err == nil {
			visit(&event)
			rest = rest[size:]
		}
	}
	if err != nil {
		return fmt.Errorf("%s is damaged: %w", a.store.Locate(name), err)
	}
	return nil
}
