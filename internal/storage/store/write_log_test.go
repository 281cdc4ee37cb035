package store

import (
	"encoding/binary"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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
		require.NoError(t, decoded.Decode(log.encodeList(since, keyspace.Span{}, 0)))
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

func TestWriteOfASpanEndsOnlyTheListsOfItsKeys(t *testing.T) {
	log := writeLog{getOrigin: func() uint64 { return 1 }}
	isComplete := func(since wire.WritePosition, key string) bool {
		var list wire.WriteList
		require.NoError(t, list.Decode(log.encodeList(since, keyspace.KeySpan([]byte(key)), 0)))
		return list.IsComplete
	}
	before := log.getPosition()
	log.addSpanWrite(keyspace.PrefixSpan([]byte("cart/")))
	require.False(t, isComplete(before, "cart/1"))
	require.True(t, isComplete(before, "seat/1"))
	after := log.getPosition()
	require.True(t, isComplete(after, "cart/1"))
	for range maxSpanWriteCount {
		log.addSpanWrite(keyspace.PrefixSpan([]byte("cart/")))
		require.False(t, isComplete(after, "cart/1"))
	}
}
