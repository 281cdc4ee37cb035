package script

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

const (
	// freeBytes is what a run allocates before it reserves memory, and reservationStep the least that it reserves.
	freeBytes       = 64 << 10
	reservationStep = 256 << 10
)

// pollStepCount is the number of calls of CheckInterrupt for each one of [Call.IsInterrupted].
const pollStepCount = 16

// stringBytes is what a run is charged for a string, besides its bytes.
const stringBytes = 32

// stopSignal is the value of the panic that ends a run. The script cannot catch it.
type stopSignal struct{ cause error }

// sandbox is an interpreter with its libraries. It runs one script at a time.
type sandbox struct {
	memory *budget.Budget
	state  *lua.LState
	// globals is hidden behind the state's Globals, an empty table that refuses assignments.
	globals  *lua.LTable
	jsonNull *lua.LUserData
	// nextField and nextElement are the iterators that pairs and ipairs return.
	nextField, nextElement *lua.LFunction
	mainFunction           *lua.LFunction
	isExpired              atomic.Bool
	timer                  *time.Timer
	// arguments and argumentBytes hold the command that the host is running.
	arguments     [][]byte
	argumentBytes []byte

	runState
}

// runState is the part of a sandbox that each run resets.
type runState struct {
	call                          *Call
	output                        *resp.Writer
	allocatedBytes, reservedBytes int
	// randomState is that of math.random.
	randomState uint64
	isRESP3     bool
	stepCount   uint
}

func newSandbox(memory *budget.Budget) *sandbox {
	s := &sandbox{memory: memory}
	s.state = lua.NewState(s)
	s.timer = time.AfterFunc(time.Hour, func() { s.isExpired.Store(true) })
	s.timer.Stop()
	s.mainFunction = s.state.NewFunction(s.runMain)
	openLibraries(s, s.state)
	s.globals.RawGetString("tonumber").(*lua.LFunction).AcceptsTrackedArgument = true
	s.state.Reset()
	return s
}

// run is [Engine.Run]. A sandbox is not reusable after a defect, or once its timer has fired, because that may still
// set isExpired.
func (s *sandbox) run(call *Call, timeout time.Duration, output *resp.Writer) (isReusable bool, err error) {
	s.runState = runState{call: call, output: output, randomState: rand.NewPCG(call.Seed, 0).Uint64()}
	replyStart := len(output.Buffer)
	hasTimer := call.IsInterrupted == nil
	if hasTimer {
		s.timer.Reset(timeout)
	}
	failure, err := s.callMain()
	isReusable = (!hasTimer || s.timer.Stop()) && !errors.Is(err, errInterpreterDefect)
	if failure != nil || err != nil {
		output.Buffer = output.Buffer[:replyStart]
	}
	if failure != nil {
		output.WriteError(fmt.Sprintf("%.*s script: on @%s:%d.", maxErrorSize, describeError(failure.Value),
			lua.ChunkName, failure.Line))
	}
	s.memory.Add(-s.reservedBytes)
	// The stacks keep the capacity that a large run gave them.
	if !isReusable || s.allocatedBytes >= 4*reservationStep {
		return false, err
	}
	s.runState = runState{}
	s.clearArguments()
	s.state.Reset()
	return true, err
}

func (s *sandbox) clearArguments() {
	s.globals.RawSetString("KEYS", lua.LFalse)
	s.globals.RawSetString("ARGV", lua.LFalse)
}

var errInterpreterDefect = errors.New("the interpreter failed")

// callMain returns the error that the script raised, or why it was stopped.
func (s *sandbox) callMain() (failure *lua.Failure, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case stopSignal:
			err = cause.cause
		default:
			err = fmt.Errorf("%w: %v", errInterpreterDefect, cause)
		}
	}()
	s.state.Push(s.mainFunction)
	return s.state.CallProtected(0, 0), nil
}

func (s *sandbox) runMain(state *lua.LState) int {
	s.globals.RawSetString("KEYS", s.newStringArray(state, s.call.Keys))
	s.globals.RawSetString("ARGV", s.newStringArray(state, s.call.Arguments))
	state.Push(state.NewClosure(s.call.Script.prototype))
	state.Call(0, 1)
	writeReply(s, untrackReply(state.Get(-1)), 0)
	return 0
}

func (s *sandbox) newStringArray(state *lua.LState, values [][]byte) *lua.LTable {
	array := state.CreateTable(len(values), 0)
	for index, value := range values {
		array.RawSetInt(index+1, s.newString(value))
	}
	return array
}

func (s *sandbox) newString(value []byte) lua.LValue {
	s.Charge(stringBytes + len(value))
	return lua.LString(value)
}

// Charge counts an allocation of size bytes, or stops the script. The libraries belong to no run.
func (s *sandbox) Charge(size int) {
	s.allocatedBytes += size
	excess := s.allocatedBytes - freeBytes - s.reservedBytes
	if excess <= 0 || s.call == nil {
		return
	}
	excess = max(excess, reservationStep)
	if s.allocatedBytes > cmp.Or(s.call.MaxAllocatedBytes, MaxAllocatedBytes) {
		stopRun(ErrMemoryLimit)
	} else if !s.memory.Reserve(excess, budget.Large) {
		stopRun(ErrNoMemory)
	}
	s.reservedBytes += excess
}

// stopRun ends the run with cause. It does not return.
func stopRun(cause error) { panic(stopSignal{cause}) }

// CheckInterrupt ends a run whose time is over. Each loop of a library function calls it, or Charge.
func (s *sandbox) CheckInterrupt() {
	s.stepCount++
	isPolled := s.stepCount%pollStepCount == 0 && s.call != nil && s.call.IsInterrupted != nil
	if s.isExpired.Load() || isPolled && s.call.IsInterrupted() {
		stopRun(ErrTimeLimit)
	}
}

// describeError returns the error reply for a value that a script raised.
func describeError(value lua.LValue) string {
	if message, isReply := getStringField(value, "err"); isReply {
		return message
	}
	if value.Type() == lua.LTTable {
		return "ERR unknown error"
	}
	return "ERR " + lua.FormatValue(value)
}

// getStringField returns the field called name of value, if that is a table and the field is a string.
func getStringField(value lua.LValue, name string) (field string, exists bool) {
	table, isTable := value.(*lua.LTable)
	if !isTable {
		return "", false
	}
	text, exists := table.RawGetString(name).(lua.LString)
	return string(text), exists
}
