package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

// Both constants are part of the log format.
const (
	// maxObservedStep is the longest step of log time that ages idempotency records. It exceeds the time between the
	// entries of an idle leader. A longer step may be an outage, but also a reboot under clocks that are ahead.
	maxObservedStep = 15 * time.Second
	// maxExtensionCount bounds the extensions of a group. Of more, those that end first are dropped.
	maxExtensionCount = 256
)

// extension postpones the expiry of the idempotency records that were live before an unobserved step of log time.
// It is immutable.
//
// It must never apply to a record that has expired, because only some replicas may have removed that record. So an
// extension that comes with a move is limited to the moved span.
type extension struct {
	span keyspace.Span
	// expiries has the buckets of the records in ascending order, and is not empty.
	expiries []int64
	// delay is the sum of that step and all later unobserved ones, in milliseconds.
	delay int64
}

func (e extension) getEndTime() int64 { return e.expiries[len(e.expiries)-1] + e.delay }

func (e extension) hasBucket(expiresAt int64) bool {
	_, found := slices.BinarySearch(e.expiries, expiresAt)
	return found
}

// covers reports whether e keeps every record for at least as long as other does.
func (e extension) covers(other extension) bool {
	return e.delay >= other.delay && e.span.Covers(other.span) &&
		!slices.ContainsFunc(other.expiries, func(expiresAt int64) bool { return !e.hasBucket(expiresAt) })
}

// extensions is ordered by end time. It is immutable, because checkpoints and fetches read it without the mutex.
type extensions []extension

// getDelay returns the milliseconds for which the record under storageKey outlives expiresAt, its stored expiry.
func (x extensions) getDelay(storageKey []byte, expiresAt int64) (delay int64) {
	if len(x) == 0 || storageKey[0] != namespaceIdempotency {
		return 0
	}
	key := getUserKey(storageKey)
	for _, e := range x {
		if e.delay > delay && e.hasBucket(expiresAt) && e.span.Contains(key) {
			delay = e.delay
		}
	}
	return delay
}

// withAdded returns x with added, and without the extensions that it covers.
func (x extensions) withAdded(added extension) extensions {
	if slices.ContainsFunc(x, func(e extension) bool { return e.covers(added) }) {
		return x
	}
	x = append(slices.DeleteFunc(slices.Clone(x), added.covers), added)
	slices.SortStableFunc(x, func(a, b extension) int { return cmp.Compare(a.getEndTime(), b.getEndTime()) })
	return x[max(len(x)-maxExtensionCount, 0):]
}

func (x extensions) append(buffer []byte) []byte {
	for _, e := range x {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, e.span.Start), e.span.End)
		buffer = binary.AppendUvarint(binary.AppendVarint(buffer, e.delay), uint64(len(e.expiries)))
		for _, expiresAt := range e.expiries {
			buffer = binary.AppendVarint(buffer, expiresAt)
		}
	}
	return buffer
}

// decodeExtensions returns extensions that do not alias encoded.
func decodeExtensions(encoded []byte) (decoded extensions, err error) {
	for reader := wire.NewReader(bytes.Clone(encoded)); len(reader.Rest()) > 0; {
		e := extension{span: keyspace.Span{Start: reader.Bytes(), End: reader.Bytes()}, delay: reader.Varint()}
		for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
			e.expiries = append(e.expiries, reader.Varint())
		}
		if reader.Err() != nil || len(e.expiries) == 0 {
			return nil, fmt.Errorf("extension %d is truncated or has no bucket: %w", len(decoded), wire.ErrMalformed)
		}
		decoded = append(decoded, e)
	}
	return decoded, nil
}

// expiryRule decides which records of any namespace have expired at one log index.
type expiryRule struct {
	logTime    int64
	extensions extensions
}

func (r expiryRule) hasExpired(storageKey []byte, record *cache.Record) bool {
	return isExpired(record, r.logTime) && isExpired(record, r.logTime-r.extensions.getDelay(storageKey, record.ExpiresAt))
}

func (h *transferableState) getExpiryRule() expiryRule {
	return expiryRule{logTime: h.logTime, extensions: h.idempotency.extensions}
}

// advanceLogTime raises the log time to now, unless it is higher.
func (h *transferableState) advanceLogTime(now int64) {
	step := now - h.logTime
	if step > maxObservedStep.Milliseconds() && h.settings != nil && h.settings.ClusterVersion >= version.Cluster3 {
		h.idempotency.extendRecords(h.logTime, step)
	}
	h.logTime = max(h.logTime, now)
}

// extendRecords keeps a step of log time from logTime on from aging any record.
func (d *idempotencyDirectory) extendRecords(logTime, step int64) {
	if d.forgottenTime > 0 {
		d.forgottenTime += step
	}
	if d.requestKeyExpiry > logTime {
		d.requestKeyExpiry += step
	}
	d.extensions = slices.Clone(d.extensions)
	for index := range d.extensions {
		d.extensions[index].delay += step
	}
	if firstLive, _ := slices.BinarySearch(d.expiries, logTime+1); firstLive < len(d.expiries) {
		d.extensions = d.extensions.withAdded(extension{expiries: slices.Clone(d.expiries[firstLive:]), delay: step})
	}
}
