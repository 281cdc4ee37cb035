package store

import (
	"encoding/binary"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestWriteLogListsAllWritesOrNone(t *testing.T) {
	log := writeLog{getOrigin: func() uint64 { return 1 }}
	writtenCount := 0
	write := func(count int) (hashes []byte) {
		for range count {
			writtenCount++
			key := []byte(strconv.Itoa(writtenCount))
			log.addWrite(key)
			hashes = binary.LittleEndian.AppendUint32(hashes, wire.HashWrittenKey(key))
		}
		return hashes
	}
	list := func(since wire.WritePosition) (decoded wire.WriteList) {
		require.NoError(t, decoded.Decode(log.appendList(nil, since, 0)))
		return decoded
	}
	write(10)
	require.Nil(t, log.hashes, "no reader needs them")
	for _, count := range []int{0, 5, writeLogCapacity - 2, writeLogCapacity, 7} {
		since := log.getPosition()
		expected := write(count)
		actual := list(since)
		require.True(t, actual.IsComplete)
		require.Equal(t, string(expected), string(actual.Hashes))
	}
	for _, hasOtherReader := range []bool{true, false} {
		since := log.getPosition()
		write(1)
		if hasOtherReader {
			log.getPosition()
		}
		write(writeLogCapacity)
		require.Equal(t, hasOtherReader, log.hashes != nil)
		require.False(t, list(since).IsComplete)
	}
	future := log.getPosition()
	future.Sequence++
	require.False(t, list(future).IsComplete)
}
