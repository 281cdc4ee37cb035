package replication

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	frameVersion = 2
	// maxCounter bounds terms, indexes and times, so that arithmetic on them cannot overflow.
	maxCounter = 1 << 62
	// entryTimeSize is the size of the time that precedes a proposal's data in its entry.
	entryTimeSize = 8
)

// The flags of a frame. They describe its sender.
const (
	flagSuspect = 1 << iota
	flagStalled
	// flagReceiverRedundant is set by a leader whose healthy voters are a quorum without the receiver.
	flagReceiverRedundant
	// flagUnsyncedMembership is set while a restart could forget that the active configuration is committed.
	flagUnsyncedMembership
	// These are the results of IsDiskImpaired, DelaysDeletes and IsDiskExhausted of [Config]. A
	// [senderState] would come too late for a small disk.
	flagLowDisk
	flagDelaysDeletes
	flagExhaustedDisk // The last free bit.
	// flagSenderState announces a [senderState]. It occurs only in the encoding.
	flagSenderState = 1 << 7
)

// frameType values are part of the wire format.
type frameType uint8

const (
	frameMessage frameType = iota + 1
	frameQuery
	frameReply
	frameSnapshotChunk
	frameSnapshotAcknowledgement
)

// frame is one transport.KindRaft payload. Its header describes the sender.
type frame struct {
	frameType frameType
	flags     uint8
	group     uint32
	from, to  uint64
	// appliedIndex guides the choice of a leader, and shows which configuration the sender has activated.
	appliedIndex uint64
	sender       senderState // Only if hasSenderState.

	message *raftpb.Message   // frameMessage.
	report  *pb.PeerReport    // frameQuery and frameReply.
	chunk   *pb.SnapshotChunk // frameSnapshotChunk.
	// maxWindow is in a frameSnapshotAcknowledgement. Release 0.2.0 omits it, and accepts [bulk.MinWindow].
	maxWindow uint8
}

// senderState is the part of a frame's header that changes slowly.
type senderState struct {
	clock      clusterclock.Reading
	wallTime   int64 // Unix milliseconds.
	impairment Impairment
	// hasSlowLinks is set by a leader that asks its followers to measure their links, and hasClients by a
	// follower that clients keep turning to.
	hasSlowLinks, hasClients bool
	// sendTime is the sender's monotonic time, and echoTime the last one that it has had from the receiver.
	// The encoding truncates these and quorumRoundTrip to milliseconds.
	sendTime, echoTime, quorumRoundTrip time.Duration
	// heardIDs holds the other members of a group of three from which the sender has had an answer within
	// demotionTicks, and zeros.
	heardIDs [membership.DemotingVoterCount - 1]uint64
}

// hasSenderState is false for the frames that replicate entries, which are most frames under load.
func (f *frame) hasSenderState() bool {
	return f.frameType != frameMessage || getLane(f.message) != laneAppend
}

// impairmentsByCode defines the wire format of an Impairment.
var impairmentsByCode = [...]Impairment{
	ImpairmentNone, ImpairmentNetwork, ImpairmentClock, ImpairmentDisk, ImpairmentReads,
}

// decodeImpairment returns the worst impairment for an unknown code.
func decodeImpairment(code byte) Impairment {
	if int(code) >= len(impairmentsByCode) {
		return ImpairmentDisk
	}
	return impairmentsByCode[code]
}

func appendSenderState(buffer []byte, state *senderState) []byte {
	impairmentCode := byte(slices.Index(impairmentsByCode[:], state.impairment))
	buffer = append(buffer, impairmentCode, encodeBool(state.hasSlowLinks), encodeBool(state.hasClients))
	clock := state.clock
	buffer = appendUvarints(buffer, clock.Rank, uint64(clock.Origin), uint64(clock.Time),
		uint64(max(state.wallTime, 0)))
	for _, duration := range [...]time.Duration{state.sendTime, state.echoTime, state.quorumRoundTrip} {
		buffer = binary.AppendUvarint(buffer, uint64(duration.Milliseconds()))
	}
	return appendUvarints(buffer, state.heardIDs[:]...)
}

func decodeSenderState(reader *wire.Reader) senderState {
	readDuration := func() time.Duration {
		return time.Duration(min(reader.Uvarint(), clusterclock.MaxTime)) * time.Millisecond
	}
	return senderState{
		impairment:   decodeImpairment(reader.Byte()),
		hasSlowLinks: reader.Byte() != 0, hasClients: reader.Byte() != 0,
		clock:    clusterclock.NewReading(reader.Uvarint(), reader.Uvarint(), reader.Uvarint()),
		wallTime: int64(min(reader.Uvarint(), clusterclock.MaxTime)),
		sendTime: readDuration(), echoTime: readDuration(), quorumRoundTrip: readDuration(),
		heardIDs: [...]uint64{reader.Uvarint(), reader.Uvarint()},
	}
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// appendProto appends a message of this package, all of which can be encoded.
func appendProto(buffer []byte, message proto.Message) []byte {
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return buffer
}

func appendFrame(buffer []byte, f *frame) []byte {
	flags := f.flags
	if f.hasSenderState() {
		flags |= flagSenderState
	}
	buffer = append(buffer, frameVersion, byte(f.frameType), flags)
	buffer = appendUvarints(buffer, uint64(f.group), f.from, f.to, f.appliedIndex)
	if f.hasSenderState() {
		buffer = appendSenderState(buffer, &f.sender)
	}
	switch f.frameType {
	case frameMessage:
		return appendMessage(buffer, f.message)
	case frameQuery, frameReply:
		return appendProto(buffer, f.report)
	case frameSnapshotChunk:
		return appendProto(buffer, f.chunk)
	case frameSnapshotAcknowledgement:
		return append(buffer, f.maxWindow)
	default:
		return buffer
	}
}

func appendMessage(buffer []byte, message *raftpb.Message) []byte {
	buffer = append(buffer, byte(message.GetType()), encodeBool(message.GetReject()))
	buffer = appendUvarints(buffer,
		message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint())
	buffer = wire.AppendBytes(buffer, message.GetContext())
	for _, entry := range message.GetEntries() {
		buffer = append(binary.AppendUvarint(buffer, entry.GetTerm()), byte(entry.GetType()))
		buffer = wire.AppendBytes(buffer, entry.GetData())
	}
	return buffer
}

// decodeFrame decodes payload and checks all that does not depend on the replica's state. The
// result does not alias payload.
func decodeFrame(payload []byte) (*frame, error) {
	reader := wire.NewReader(payload)
	if version := reader.Byte(); version != frameVersion {
		return nil, fmt.Errorf("replication frame has version %d, but this program reads only version %d",
			version, frameVersion)
	}
	f := &frame{
		frameType: frameType(reader.Byte()), flags: reader.Byte(), group: reader.Uint32(),
		from: reader.Uvarint(), to: reader.Uvarint(), appliedIndex: min(reader.Uvarint(), maxCounter),
	}
	hasSenderState := f.flags&flagSenderState != 0
	if hasSenderState {
		f.sender = decodeSenderState(&reader)
		f.flags &^= flagSenderState
	}
	if reader.Err() != nil || !membership.IsValidID(f.from) || f.from == f.to {
		return nil, fmt.Errorf("replication frame header: %w", wire.ErrMalformed)
	}
	var err error
	switch f.frameType {
	case frameMessage:
		f.message, err = decodeMessage(bytes.Clone(reader.Rest()), f.from, f.to)
	case frameQuery, frameReply:
		f.report, err = decodeReport(reader.Rest())
	case frameSnapshotChunk:
		f.chunk, err = decodeChunk(reader.Rest())
	case frameSnapshotAcknowledgement:
		f.maxWindow = reader.Byte()
	default:
		err = errors.New("unknown type")
	}
	if err == nil && hasSenderState != f.hasSenderState() {
		err = errors.New("the header does not match the type")
	}
	if err != nil {
		return nil, fmt.Errorf("replication frame of type %d from replica %d: %w", f.frameType, f.from, err)
	}
	return f, nil
}

// decodeChunk takes the buffer of the data from package bulk, if that is the first field, as it normally is.
func decodeChunk(encoded []byte) (*pb.SnapshotChunk, error) {
	const dataField = 4
	chunk := &pb.SnapshotChunk{}
	if number, wireType, tagSize := protowire.ConsumeTag(encoded); number == dataField && wireType == protowire.BytesType {
		if data, size := protowire.ConsumeBytes(encoded[tagSize:]); size > 0 {
			chunk.Data = bulk.CloneData(data)
			encoded = encoded[tagSize+size:]
		}
	}
	return chunk, proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, chunk)
}

func decodeReport(encoded []byte) (*pb.PeerReport, error) {
	report := &pb.PeerReport{}
	if err := proto.Unmarshal(encoded, report); err != nil {
		return nil, err
	}
	report.Padding = nil // A peer's last query is retained.
	if report.Term > maxCounter {
		return nil, fmt.Errorf("term %d is out of range", report.Term)
	}
	if report.Membership == nil {
		return report, nil
	}
	return report, membership.Validate(report.Membership)
}

// decodeMessage returns a message that aliases encoded.
func decodeMessage(encoded []byte, from, to uint64) (*raftpb.Message, error) {
	reader := wire.NewReader(encoded)
	// One allocation holds the message and the scalars that it points to.
	fields := &struct {
		messageType                                        raftpb.MessageType
		reject                                             bool
		term, logTerm, index, commit, rejectHint, from, to uint64
		message                                            raftpb.Message
	}{
		messageType: raftpb.MessageType(reader.Byte()), reject: reader.Byte() != 0, term: reader.Uvarint(),
		logTerm: reader.Uvarint(), index: reader.Uvarint(), commit: reader.Uvarint(), rejectHint: reader.Uvarint(),
		from: from, to: to,
	}
	fields.message = raftpb.Message{
		Type: &fields.messageType, Reject: &fields.reject, From: &fields.from, To: &fields.to, Term: &fields.term,
		LogTerm: &fields.logTerm, Index: &fields.index, Commit: &fields.commit, RejectHint: &fields.rejectHint,
		Context: reader.Bytes(),
	}
	message := &fields.message
	highestCounter := max(fields.term, fields.index, fields.commit, fields.rejectHint)
	if fields.term == 0 || highestCounter > maxCounter || fields.logTerm > fields.term {
		return nil, fmt.Errorf("term %d, log term %d or highest counter %d is out of range",
			fields.term, fields.logTerm, highestCounter)
	}
	if !raftadapter.IsValidPeerMessage(fields.messageType, message.Context) {
		return nil, fmt.Errorf("message type %s with %d bytes of context is not valid between peers",
			fields.messageType, len(message.Context))
	}
	for previousTerm := max(fields.logTerm, 1); len(reader.Rest()) > 0; {
		index := fields.index + uint64(len(message.Entries)) + 1
		entry := raftadapter.NewEntry(index, reader.Uvarint(), raftpb.EntryType(reader.Byte()), reader.Bytes())
		term := entry.GetTerm()
		if fields.messageType != raftpb.MsgApp || term < previousTerm || term > fields.term {
			return nil, fmt.Errorf("unexpected entry of term %d", term)
		}
		if err := validateEntry(entry); err != nil {
			return nil, err
		}
		message.Entries = append(message.Entries, entry)
		previousTerm = term
	}
	return message, reader.Err()
}

func validateEntry(entry *raftpb.Entry) error {
	size := len(entry.GetData())
	switch {
	case entry.GetType() == raftpb.EntryConfChangeV2:
		_, err := membership.DecodeEntry(entry)
		return err
	case entry.GetType() != raftpb.EntryNormal || (size > 0 && size < entryTimeSize):
		return fmt.Errorf("entry %d has type %d and %d bytes", entry.GetIndex(), entry.GetType(), size)
	default:
		return nil
	}
}
