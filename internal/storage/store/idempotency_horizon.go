package store

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Both are part of the log format.
const (
	// maxAttemptTimeLead is how far a first attempt's time may be ahead of log time. It bounds the life of the record.
	maxAttemptTimeLead = wire.MaxIdempotencyRetention
	// attemptTimePrecision is by how much a repeat may state a later time than the first attempt, because the caller's
	// storage has rounded it.
	attemptTimePrecision = time.Second
)

// attemptHorizon tells which values of [wire.Options.FirstAttemptTime] may belong to a write whose record has expired.
// It compares those values only with each other, so neither a delay nor an error of any clock lets a repeat pass.
//
// Invariant: if a write with first attempt time T has applied, its record is live or T <= forgottenTime.
type attemptHorizon struct {
	// forgottenTime never decreases.
	forgottenTime int64
	// pending has the future values of forgottenTime. Both fields ascend strictly.
	pending []horizonStep
	// restoredTime is 0, or the forgottenTime of a restore's source whose time was ahead of log time. It applies only to
	// first attempt times that are ahead too, because it would otherwise refuse every caller with a correct clock.
	restoredTime int64
}

// horizonStep raises the horizon to attemptTime once log time reaches dueTime.
type horizonStep struct {
	dueTime     int64
	attemptTime int64
}

// addRecord notes a record with attemptTime that lives until at least expiresAt.
func (h *attemptHorizon) addRecord(expiresAt, attemptTime int64) {
	h.addStep(horizonStep{dueTime: expiresAt, attemptTime: attemptTime + attemptTimePrecision.Milliseconds()})
}

// addRestoredRecords notes every record that can have been written until logTime under retention or a longer one. Such
// a record may expire between two buckets of retention, so each step covers the writes of the next bucket too.
func (h *attemptHorizon) addRestoredRecords(retention time.Duration, logTime int64) {
	width := getBucketWidth(retention)
	lifetime := (retention + maxAttemptDelay).Milliseconds()
	for expiresAt := logTime / width * width; expiresAt <= logTime+lifetime; expiresAt += width {
		h.addRecord(expiresAt, min(expiresAt+width-lifetime, logTime))
	}
}

func (h *attemptHorizon) addStep(step horizonStep) {
	end := sort.Search(len(h.pending), func(index int) bool { return h.pending[index].dueTime > step.dueTime })
	if end > 0 && h.pending[end-1].attemptTime >= step.attemptTime {
		return
	}
	start := end
	if end > 0 && h.pending[end-1].dueTime == step.dueTime {
		start--
	}
	for end < len(h.pending) && h.pending[end].attemptTime <= step.attemptTime {
		end++
	}
	h.pending = slices.Replace(h.pending, start, end, step)
}

// trim applies the steps that are due at logTime.
func (h *attemptHorizon) trim(logTime int64) {
	for len(h.pending) > 0 && h.pending[0].dueTime <= logTime {
		h.forgottenTime = max(h.forgottenTime, h.pending[0].attemptTime)
		h.pending = h.pending[1:]
	}
	if h.restoredTime <= logTime+maxAgeError.Milliseconds() {
		h.restoredTime = 0
	}
}

// extendRecords accompanies [idempotencyDirectory.extendRecords].
func (h *attemptHorizon) extendRecords(logTime, step int64) {
	for index := range h.pending {
		if h.pending[index].dueTime > logTime {
			h.pending[index].dueTime += step
		}
	}
}

func (h *attemptHorizon) merge(other *attemptHorizon) {
	h.forgottenTime = max(h.forgottenTime, other.forgottenTime)
	h.restoredTime = max(h.restoredTime, other.restoredTime)
	for _, step := range other.pending {
		h.addStep(step)
	}
}

// isAccepted reports whether a write with attemptTime that has no record at logTime is certainly new, and may apply.
func (h *attemptHorizon) isAccepted(attemptTime, logTime int64) bool {
	isForgottenBySource := attemptTime > logTime+maxAgeError.Milliseconds() && attemptTime <= h.restoredTime
	return attemptTime > h.forgottenTime && attemptTime <= logTime+maxAttemptTimeLead.Milliseconds() &&
		!isForgottenBySource
}

func (h *attemptHorizon) isEmpty() bool {
	return h.forgottenTime == 0 && len(h.pending) == 0 && h.restoredTime == 0
}

func (h *attemptHorizon) append(buffer []byte) []byte {
	buffer = binary.AppendVarint(buffer, h.forgottenTime)
	for _, step := range h.pending {
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, step.dueTime), step.attemptTime)
	}
	if h.restoredTime != 0 { // It needs version.RestoredHorizon.
		buffer = binary.AppendVarint(buffer, h.restoredTime)
	}
	return buffer
}

func (h *attemptHorizon) decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	*h = attemptHorizon{forgottenTime: reader.Varint()}
	for len(reader.Rest()) > 0 && reader.Err() == nil {
		if next := reader.Varint(); len(reader.Rest()) > 0 {
			h.addStep(horizonStep{dueTime: next, attemptTime: reader.Varint()})
		} else {
			h.restoredTime = next
		}
	}
	if reader.Err() != nil {
		return fmt.Errorf("step %d of the attempt horizon is truncated: %w", len(h.pending), wire.ErrMalformed)
	}
	return nil
}

// getRetentionStart returns the log time from which the retention of a record with attemptTime, which may be 0, counts
// if it is written at logTime. The record of a caller whose clock is ahead lives longer, because its expiry would
// otherwise raise the horizon above the times of all other callers. The result is rounded up by at most a quarter of
// that lead, so that such records need few buckets.
func getRetentionStart(attemptTime, logTime int64) int64 {
	if attemptTime <= logTime {
		return logTime
	}
	granularity := max(int64(1)<<bits.Len64(uint64(attemptTime-logTime))/8, 1)
	return (attemptTime + granularity - 1) / granularity * granularity
}
