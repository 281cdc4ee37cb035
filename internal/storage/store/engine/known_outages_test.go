package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

func TestAlternatingPermanentAndExpiringPrefixesShareTables(t *testing.T) {
	t.Parallel()
	const userCount, maxTableCount = 200, 40
	r := newTestReplica(t)
	value := strings.Repeat("v", 100)
	for user := range userCount {
		var puts []wire.Operation
		for field := range 4 {
			puts = append(puts, newPut(fmt.Sprintf("user:%04d:profile:%d", user, field), value),
				withExpiry(newPut(fmt.Sprintf("user:%04d:session:%d", user, field), value), 24*time.Hour))
		}
		r.commit(puts...)
	}
	r.writeCheckpoint()
	var violation error
	if count, size := r.measureTables(); count > maxTableCount {
		violation = fmt.Errorf("%d bytes are in %d tables", size, count)
	}
	knownbug.ExpectFailure(t, "alternating-ttl-multiplies-tables", "tables", violation)
}

// Each job fills one block, whose middle byte belongs to the permanent record.
func TestSpaceOfExpiredRecordsAroundPermanentOnesReturns(t *testing.T) {
	t.Parallel()
	const jobCount, metadataSize = 2000, 300
	r := newTestReplica(t, withLargeBudget)
	for job := range jobCount {
		r.commit(withExpiry(newPut(fmt.Sprintf("job:%06d:input", job), strings.Repeat("i", 3300)), time.Hour),
			newPut(fmt.Sprintf("job:%06d:meta", job), strings.Repeat("m", metadataSize)),
			withExpiry(newPut(fmt.Sprintf("job:%06d:output", job), strings.Repeat("o", 3450)), time.Hour))
	}
	r.writeCheckpoint()
	r.advanceTime(2 * time.Hour)
	r.writeCheckpoint()
	r.world.RunFor(2 * time.Minute)
	var violation error
	if _, size := r.measureTables(); size > 4*jobCount*metadataSize {
		violation = fmt.Errorf("the tables keep %d bytes for %d bytes of live values", size, jobCount*metadataSize)
	}
	knownbug.ExpectFailure(t, "samples-miss-expired-records", "the tables keep", violation)
}
