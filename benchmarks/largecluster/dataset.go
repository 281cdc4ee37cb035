//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/client"
)

const (
	keySize    = len("acct/") + 36
	valueSize  = 129
	recordSize = keySize + valueSize
)

var errWrongAnswer = errors.New("wrong answer")

// recordState is what the benchmark knows of one record: from the lowest bit on, two flags, the number of its writes
// modulo 65,536, and its revision.
type recordState uint64

const (
	// isInUse is set while an operation on the record is in flight, so each answer has one right value.
	isInUse recordState = 1 << iota
	// isUncertain is set once a write has had an unknown outcome. The record is then only read.
	isUncertain

	versionShift  = 2
	revisionShift = versionShift + 16
)

func (s recordState) getVersion() uint16  { return uint16(s >> versionShift) }
func (s recordState) getRevision() uint64 { return uint64(s >> revisionShift) }

// dataset is the state of every record. It is safe for concurrent use.
type dataset struct {
	path   string
	states []atomic.Uint64
}

// openDataset takes the states of an earlier run, if there are any. It removes their file, which is stale from then on.
func openDataset(s settings) (d *dataset, isLoaded bool, err error) {
	d = &dataset{path: filepath.Join(s.directory, "states"), states: make([]atomic.Uint64, s.dataMiB<<20/recordSize)}
	saved, err := os.ReadFile(d.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return d, false, nil
	case err != nil:
		return nil, false, err
	case len(saved) != len(d.getBytes()):
		return nil, false, fmt.Errorf("%s is from a run with another -data-mib than %d", d.path, s.dataMiB)
	}
	copy(d.getBytes(), saved)
	return d, true, os.Remove(d.path)
}

func (d *dataset) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&d.states[0])), len(d.states)*int(unsafe.Sizeof(d.states[0])))
}

// save needs all operations to have finished.
func (d *dataset) save() error { return os.WriteFile(d.path, d.getBytes(), 0o600) }

func formatUUID(prefix string, high, low uint64) string {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], low)
	key := hex.AppendEncode(append(make([]byte, 0, keySize), prefix...), id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		key = hex.AppendEncode(append(key, '-'), group)
	}
	return string(key)
}

// getKey returns the key of record number. The keys ascend with number, and are spread evenly over all UUIDs.
func (d *dataset) getKey(number int) string {
	var random rand.PCG
	random.Seed(uint64(number), math.MaxUint64)
	stride := math.MaxUint64 / uint64(len(d.states))
	return formatUUID("acct/", uint64(number)*stride+random.Uint64()%stride, random.Uint64())
}

// newValue returns the random value that record number has at version.
func newValue(number int, version uint16) []byte {
	var random rand.PCG
	random.Seed(uint64(number), uint64(version))
	value := make([]byte, 0, valueSize+8)
	for len(value) < valueSize {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:valueSize]
}

// record is one record that is in use, with its state before the operation.
type record struct {
	dataset *dataset
	number  int
	state   recordState
}

// acquireRecord returns the first record from number on that is not in use, and that is certain if isWrite.
func (d *dataset) acquireRecord(number int, isWrite bool) record {
	for ; ; number = (number + 1) % len(d.states) {
		state := recordState(d.states[number].Load())
		isAvailable := state&isInUse == 0 && (!isWrite || state&isUncertain == 0)
		if isAvailable && d.states[number].CompareAndSwap(uint64(state), uint64(state|isInUse)) {
			return record{dataset: d, number: number, state: state}
		}
	}
}

func (r record) getKey() string { return r.dataset.getKey(r.number) }

func (r record) getNextValue() []byte { return newValue(r.number, r.state.getVersion()+1) }

func (r record) release(state recordState) { r.dataset.states[r.number].Store(uint64(state)) }

// finishRead releases the record, and returns err or a wrong answer.
func (r record) finishRead(result client.Result, err error) error {
	r.release(r.state)
	return r.checkRead(result, err)
}

func (r record) checkRead(result client.Result, err error) error {
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	expected := newValue(r.number, r.state.getVersion())
	isCurrent := result.Revision == r.state.getRevision() && bytes.Equal(result.Value, expected)
	if isCurrent || (r.state&isUncertain != 0 && bytes.Equal(result.Value, r.getNextValue())) {
		return nil
	}
	return fmt.Errorf("%w: key %s has revision %d and value %x, expected %d and %x",
		errWrongAnswer, r.getKey(), result.Revision, result.Value, r.state.getRevision(), expected)
}

// finishWrite releases the record after a put of its next value, and returns err or a wrong answer.
func (r record) finishWrite(result client.Result, err error) error {
	switch {
	case err == nil && result.Revision > r.state.getRevision():
		r.release(recordState(r.state.getVersion()+1)<<versionShift | recordState(result.Revision)<<revisionShift)
	case err == nil || errors.Is(err, client.ErrConditionFailed):
		r.release(r.state)
		return fmt.Errorf("%w: a put of key %s at revision %d returned revision %d and the error %w",
			errWrongAnswer, r.getKey(), r.state.getRevision(), result.Revision, err)
	case errors.Is(err, client.ErrUnknownOutcome):
		r.release(r.state | isUncertain)
	default:
		r.release(r.state)
	}
	return err
}
