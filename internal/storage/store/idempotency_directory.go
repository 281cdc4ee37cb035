package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// bucketsPerRetention trades the lookups of a new idempotency key against the extra lifetime of a record.
	bucketsPerRetention = 10
	// maxAttemptDelay is the time that a record outlives its retention. It covers the time from the
	// measurement of an attempt's age by the client to the application of that attempt.
	maxAttemptDelay = 30 * time.Second
	// maxAgeError is by how much the age of an attempt may be too low when it is sent. The first attempt's time may have
	// been ahead, and an engine adds waits only from ageResolution on.
	maxAgeError   = wire.MaxFirstAttemptLead + ageResolution
	ageResolution = time.Second
	// version1Retention is the lifetime of the records that version 1 entries write.
	version1Retention = 10 * time.Minute
	// extensionsMarker follows the last bucket of an encoded directory that has extensions.
	extensionsMarker = -1
)

// idempotencyDirectory tells where the idempotency records of a group's keys can be, and from which
// time on they are complete. All times are log times.
type idempotencyDirectory struct {
	// A bucket is the records that expire at one time. expiries has those times in ascending order.
	// Invariant: it has the bucket of every record that has not expired.
	expiries []int64
	// lastWriteTimes has, for each bucket, at least the time at which any of its records was written, except for
	// the writes that an extension accounts for.
	lastWriteTimes []int64
	// forgottenTime is the last time at which a record that has expired was written.
	forgottenTime int64
	// requestKeyExpiry is at least the stored expiry of all live records under request keys: those of version 1,
	// and fetched ones. It depends on the checkpoint from which a replica started, so it may only
	// save lookups.
	requestKeyExpiry int64
	// extensions is empty before cluster version 3.
	extensions extensions
	// extendedExpiries is the buckets of extensions in ascending order. nextEndTime is their earliest endTime outside
	// moves, or 0.
	extendedExpiries []int64
	nextEndTime      int64
}

// mayHaveRequestKeys reports whether a record under a request key may be live at logTime.
func (d *idempotencyDirectory) mayHaveRequestKeys(logTime int64) bool {
	return logTime < d.requestKeyExpiry || len(d.extendedExpiries) > 0 && d.extendedExpiries[0] <= d.requestKeyExpiry
}

// getBucketWidth returns the milliseconds between two buckets.
func getBucketWidth(retention time.Duration) int64 {
	return (retention + maxAttemptDelay).Milliseconds() / bucketsPerRetention
}

// getBucketExpiry returns the expiry of a record that is written at logTime.
func getBucketExpiry(logTime int64, retention time.Duration) int64 {
	width := getBucketWidth(retention)
	return ((logTime+(retention+maxAttemptDelay).Milliseconds())/width + 1) * width
}

// addBucket notes that a record which expires at expiresAt was written at writeTime.
func (d *idempotencyDirectory) addBucket(expiresAt, writeTime int64) {
	index, found := slices.BinarySearch(d.expiries, expiresAt)
	if !found {
		d.expiries = slices.Insert(d.expiries, index, expiresAt)
		d.lastWriteTimes = slices.Insert(d.lastWriteTimes, index, writeTime)
	}
	d.lastWriteTimes[index] = max(d.lastWriteTimes[index], writeTime)
}

// noteRecord makes lookups find a record that is stored under storageKey at logTime, and that neither
// an operation nor a release record has announced.
func (d *idempotencyDirectory) noteRecord(storageKey []byte, expiresAt, logTime int64) {
	isLive := expiresAt > logTime || d.extensions.getEndTime(storageKey, expiresAt) != 0
	if storageKey[0] != layout.IdempotencyPrefix || !isLive {
		return
	}
	if isRequestKey(storageKey) {
		d.requestKeyExpiry = max(d.requestKeyExpiry, expiresAt)
	} else {
		d.addBucket(expiresAt, logTime)
	}
}

// endRetention notes that the records written until logTime have only retention, although later ones
// live longer. That includes records which no bucket describes, such as those of version 1.
func (d *idempotencyDirectory) endRetention(retention time.Duration, logTime int64) {
	visitPossibleBuckets(retention, logTime, d.addBucket)
	d.trim(logTime)
}

// visitPossibleBuckets calls visit for each bucket that may have a record that was written until logTime under
// retention, with a bound of the times of those writes. The first has expired, and stands for all earlier ones.
func visitPossibleBuckets(retention time.Duration, logTime int64, visit func(expiresAt, lastWriteTime int64)) {
	width := getBucketWidth(retention)
	lifetime := (retention + maxAttemptDelay).Milliseconds()
	// Version 1 records expire between the buckets. A margin of the whole retention would refuse new writes.
	margin := min(width, retention.Milliseconds()/2)
	for expiresAt := logTime / width * width; expiresAt <= logTime+lifetime; expiresAt += width {
		visit(expiresAt, min(expiresAt+margin-lifetime, logTime))
	}
}

// trim removes the buckets that have expired for every key at logTime.
func (d *idempotencyDirectory) trim(logTime int64) {
	if d.nextEndTime != 0 && d.nextEndTime <= logTime {
		d.updateExtensions(keyspace.Span{}, func(e *extension) {
			if e.moveTime == 0 {
				d.removeEndedBuckets(e, logTime)
			}
		})
	}
	for index := 0; index < len(d.expiries) && d.expiries[index] <= logTime; {
		d.forgottenTime = max(d.forgottenTime, d.lastWriteTimes[index])
		if _, isExtended := slices.BinarySearch(d.extendedExpiries, d.expiries[index]); isExtended {
			index++
			continue
		}
		d.expiries = slices.Delete(d.expiries, index, index+1)
		d.lastWriteTimes = slices.Delete(d.lastWriteTimes, index, index+1)
	}
}

// merge adds the directory of the group that span comes from.
func (d *idempotencyDirectory) merge(other *idempotencyDirectory, span keyspace.Span) {
	span = keyspace.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
	d.setExtensions(d.extensions.replaceSpan(other.extensions.selectSpan(span)))
	d.forgottenTime = max(d.forgottenTime, other.forgottenTime)
	d.requestKeyExpiry = max(d.requestKeyExpiry, other.requestKeyExpiry)
	for index, expiresAt := range other.expiries {
		d.addBucket(expiresAt, other.lastWriteTimes[index])
	}
}

func (d *idempotencyDirectory) append(buffer []byte) []byte {
	buffer = binary.AppendVarint(binary.AppendVarint(buffer, d.forgottenTime), d.requestKeyExpiry)
	for index, expiresAt := range d.expiries {
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, expiresAt), d.lastWriteTimes[index])
	}
	if len(d.extensions) == 0 {
		return buffer
	}
	return d.extensions.append(binary.AppendVarint(buffer, extensionsMarker))
}

func (d *idempotencyDirectory) decode(encoded []byte) error {
	reader := wire.NewReader(encoded)
	d.forgottenTime = reader.Varint()
	d.requestKeyExpiry = reader.Varint()
	for len(reader.Rest()) > 0 {
		expiresAt := reader.Varint()
		if expiresAt == extensionsMarker {
			decoded, err := decodeExtensions(reader.Rest())
			d.setExtensions(decoded)
			return errors.Join(reader.Err(), err)
		}
		if count := len(d.expiries); count > 0 && expiresAt <= d.expiries[count-1] {
			return fmt.Errorf("idempotency bucket %d is out of order: %w", expiresAt, wire.ErrMalformed)
		}
		d.addBucket(expiresAt, reader.Varint())
	}
	return reader.Err()
}
