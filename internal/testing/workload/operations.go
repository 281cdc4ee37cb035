package workload

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/checker"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// maxPutCounter keeps the random integers that a put stores in a counter far from overflow.
const maxPutCounter = 1 << 50

// uniquePrefixSize is the number of random bytes with which the value of a checked key begins.
const uniquePrefixSize = 8

// The first indexes of failureCauses.
const (
	causeError = iota
	causeNeverSent
	causeTimeout
)

var failureCauses = [...]struct {
	name string
	err  error
}{
	causeError:     {name: "error"},
	causeNeverSent: {name: "never_sent"},
	causeTimeout:   {"timeout", dispatch.ErrTimeout},
	{"overloaded", dispatch.ErrOverloaded},
	{"disk_full", dispatch.ErrDiskFull},
	{"permission_denied", dispatch.ErrPermissionDenied},
}

func classifyFailure(err error) int {
	if failure, ok := errors.AsType[*dispatch.Error](err); ok {
		for cause := causeTimeout; cause < len(failureCauses); cause++ {
			if errors.Is(failure.Cause, failureCauses[cause].err) {
				return cause
			}
		}
	}
	return causeError
}

// resetOperation makes g.operation a get of the task's key.
func (g *generator) resetOperation(t *task) {
	g.key = t.stream.Dataset.AppendKey(g.key[:0], t.Instance, t.Index)
	g.operation = wire.Operation{Opcode: wire.OpGet, Key: g.key}
}

func (g *generator) buildFirstCall(t *task) {
	g.resetOperation(t)
	t.keyIndex = -1
	share := t.stream.checkedReadShare
	isOmitted := t.Operation == scenario.Scan || t.Operation == scenario.Get && share < 1 && rand.Float64() >= share
	if g.history != nil && !isOmitted {
		t.keyIndex = g.history.verifier.sample.findKey(g.key)
	}
	switch operation := &g.operation; t.Operation {
	case scenario.Put:
		g.setPut(t)
	case scenario.Delete:
		operation.Opcode = wire.OpDelete
	case scenario.Hold:
		g.setPut(t)
		operation.Condition = wire.ConditionAbsent
		operation.Expiry = t.stream.TTL.Milliseconds()
	case scenario.Increment:
		operation.Opcode = wire.OpIncrement
		operation.Delta = 1
	case scenario.Take:
		operation.Opcode = wire.OpIncrement
		operation.Delta = -1
		operation.HasLowerBound = true
	case scenario.Scan:
		t.scanStart = append(t.scanStart[:0], g.key...)
		t.scanLimit = uint32(t.stream.ScanLimit)
		g.setScan(t)
	}
}

func (g *generator) setPut(t *task) {
	g.operation.Opcode = wire.OpPut
	g.operation.Value = g.drawValue(t.stream.Dataset, t.keyIndex >= 0, &g.value)
}

// drawValue returns a value of dataset, which it may store in buffer.
func (g *generator) drawValue(dataset *scenario.Dataset, isChecked bool, buffer *[]byte) []byte {
	value := selectValue(g.values, dataset, g.random.Uint64())
	switch {
	case dataset.IsCounter:
		*buffer = strconv.AppendInt((*buffer)[:0], g.random.Int64N(maxPutCounter), 10)
		return *buffer
	case isChecked:
		// A unique value identifies its write. It is not seeded, so that a repeated run differs.
		*buffer = append(binary.LittleEndian.AppendUint64((*buffer)[:0], rand.Uint64()), value...)
		return (*buffer)[:len(value)]
	}
	return value
}

// newEvent returns the event of operation on a checked key of dataset.
func newEvent(operation *wire.Operation, dataset *scenario.Dataset, call time.Duration) checker.Event {
	event := checker.NewEvent(operation, call)
	event.IsUnique = !dataset.IsCounter && len(operation.Value) >= uniquePrefixSize
	return event
}

func (g *generator) setScan(t *task) {
	g.operation = wire.Operation{Opcode: wire.OpScan, Key: t.scanStart, Options: wire.Options{Limit: t.scanLimit}}
}

// handleOutcome is the callback of every call.
func (g *generator) handleOutcome(token uint64, response *wire.Result, err error) {
	t := &g.tasks[token]
	now := g.run.getElapsed()
	if g.history != nil {
		g.history.recordCall(t, response, err, now)
	}
	switch {
	case err != nil, response.Status == wire.StatusNotInteger, response.Status == wire.StatusOverflow:
		t.stream.failureCauses[classifyFailure(err)]++
		g.finishTask(token, now, result.Failed)
	case t.Operation == scenario.Scan:
		g.continueScan(token, response, now)
	case t.Operation == scenario.CAS && !t.isWriting:
		t.isWriting = true
		g.resetOperation(t)
		g.setPut(t)
		g.operation.Condition = wire.ConditionRevision
		g.operation.ExpectedRevision = response.Revision
		g.submit(token, now)
	case response.Status == wire.StatusOK && t.Operation.IsWrite() && (t.Operation != scenario.Delete || response.Found):
		g.finishTask(token, now, result.Changed)
	default:
		g.finishTask(token, now, result.Succeeded)
	}
}

// continueScan reads the next page if this one ended before the limit, as it does at a route's end.
func (g *generator) continueScan(token uint64, response *wire.Result, now time.Duration) {
	t := &g.tasks[token]
	resumeKey, err := dispatch.VisitScanPage(response.Value, func(*wire.Record) { t.scanLimit = max(t.scanLimit, 1) - 1 })
	switch {
	case err != nil:
		t.stream.failureCauses[causeError]++
		g.finishTask(token, now, result.Failed)
	case t.scanLimit == 0 || len(resumeKey) == 0:
		g.finishTask(token, now, result.Succeeded)
	default:
		t.scanStart = append(t.scanStart[:0], resumeKey...)
		g.setScan(t)
		g.submit(token, now)
	}
}
