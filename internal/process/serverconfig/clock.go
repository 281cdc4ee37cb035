package serverconfig

import (
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// EncodeClockReading returns the message of reading.
func EncodeClockReading(reading clusterclock.Reading) *pb.ClockReading {
	return &pb.ClockReading{Rank: reading.Rank, OriginMs: uint64(reading.Origin), TimeMs: uint64(reading.Time)}
}

// DecodeClockReading returns the reading in message.
func DecodeClockReading(message *pb.ClockReading) clusterclock.Reading {
	return clusterclock.NewReading(message.GetRank(), message.GetOriginMs(), message.GetTimeMs())
}
