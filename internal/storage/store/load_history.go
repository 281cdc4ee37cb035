package store

import (
	"encoding/binary"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxLoadJobCount bounds a [loadHistory]. It is part of the log format.
const maxLoadJobCount = 256

// loadID identifies a load of tables within a group.
type loadID struct{ job, epoch, revision uint64 }

func newLoadID(load *pb.TableLoad) loadID {
	return loadID{load.GetJob(), load.GetEpoch(), load.GetRevision()}
}

// loadHistory is the last load that each job has applied in a group, by ascending revision. One for each job is enough,
// because a run learns the outcome of a load before it commits its next one. It stays in the group when spans move.
type loadHistory []loadID

func (h *loadHistory) add(id loadID) {
	loads := slices.DeleteFunc(slices.Clone(*h), func(other loadID) bool { return other.job == id.job })
	loads = append(loads, id)
	*h = loads[max(0, len(loads)-maxLoadJobCount):]
}

// mayHaveEvicted reports whether id may have been applied although h lacks it.
func (h *loadHistory) mayHaveEvicted(id loadID) bool {
	return len(*h) == maxLoadJobCount && id.revision != 0 && id.revision < (*h)[0].revision
}

func (h *loadHistory) append(buffer []byte) []byte {
	for _, id := range *h {
		buffer = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, id.job), id.epoch), id.revision)
	}
	return buffer
}

func (h *loadHistory) decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	for len(reader.Rest()) > 0 && reader.Err() == nil {
		*h = append(*h, loadID{reader.Uvarint(), reader.Uvarint(), reader.Uvarint()})
	}
	return reader.Err()
}
