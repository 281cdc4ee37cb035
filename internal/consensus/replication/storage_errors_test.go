package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft compares the errors of its storage with ==, and panics on any other error.
func TestStorageReturnsRaftErrorsUnwrapped(t *testing.T) {
	storage := &logStorage{}
	storage.reset(entryID{index: 5, term: 1})
	storage.appendEntries([]*raftpb.Entry{{Index: new(uint64(6)), Term: new(uint64(1))}})
	for index, expected := range map[uint64]error{4: raft.ErrCompacted, 7: raft.ErrUnavailable} {
		_, err := storage.Term(index)
		require.Same(t, expected, err, "term of index %d", index)
		_, err = storage.Entries(index, index+1, maxMessageBytes)
		require.Same(t, expected, err, "entry at index %d", index)
	}
}
