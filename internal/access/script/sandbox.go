package script

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

const (
	maxCallDepth = 200
	// maxProtectedDepth bounds nested calls of pcall, each of which has its own stack.
	maxProtectedDepth = 16
	// maxStackSize bounds the values on one stack. Lua 5.1 can unpack 8,000.
	maxStackSize = 16 << 10
	// maxArrayLength bounds a table's array part. gopher-lua fills that part up to the highest index.
	maxArrayLength = 1 << 18

	// freeBytes is what a run allocates before it reserves memory, and reservationStep the least that it reserves.
	freeBytes       = 64 << 10
	reservationStep = 256 << 10
)

// What a run is charged for each allocation, besides the bytes of a string.
const (
	stringBytes    = 32
	arraySlotBytes = 48
	hashSlotBytes  = 192
	// tableBytes is high because gopher-lua gives a table room for 32 elements with its first.
	tableBytes   = 2 << 10
	closureBytes = 256
	upvalueBytes = 64
)

func init() {
	lua.MaxArrayIndex = maxArrayLength + 1
	lua.CompatVarArg = false // It allocates a table in each call of a function with variable arguments.
}

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// interrupt is the context that the interpreter polls before each instruction.
type interrupt struct {
	context.Context
	isSet atomic.Bool
}

func (i *interrupt) Done() <-chan struct{} {
	if i.isSet.Load() {
		return closedChannel
	}
	return nil
}

func (i *interrupt) Err() error { return context.Canceled }

// sandbox is an interpreter with its libraries. It runs one script at a time.
type sandbox struct {
	memory *budget.Budget
	// threads[n] runs the code that is within n calls of pcall.
	threads []*lua.LState
	// globals is hidden behind environment, an empty table whose metatable refuses assignments.
	globals, environment *lua.LTable
	// readOnlyMetatable marks the libraries.
	readOnlyMetatable *lua.LTable
	jsonNull          *lua.LUserData
	enterFunction     *lua.LFunction
	mainFunction      *lua.LFunction
	interrupt         interrupt
	timer             *time.Timer
	randomSource      rand.PCG
	// arguments and argumentBytes hold the command that the host is running.
	arguments     [][]byte
	argumentBytes []byte

	runState
}

// runState is the part of a sandbox that each run resets.
type runState struct {
	call   *Call
	output *resp.Writer
	// stopCause is why interrupt is set, or nil if the timer set it.
	stopCause                     error
	allocatedBytes, reservedBytes int
	protectedDepth                int
	// errorLine is where the last error was raised.
	errorLine int
	isRESP3   bool
}

func newSandbox(memory *budget.Budget) *sandbox {
	state := lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxCallDepth,
		RegistrySize: 256, RegistryGrowStep: 1024, RegistryMaxSize: maxStackSize,
	})
	s := &sandbox{memory: memory, threads: []*lua.LState{state}, interrupt: interrupt{Context: context.Background()}}
	s.timer = time.AfterFunc(time.Hour, func() { s.interrupt.isSet.Store(true) })
	s.timer.Stop()
	s.enterFunction = state.NewFunction(s.enterProtectedCall)
	s.mainFunction = state.NewFunction(s.runMain)
	openLibraries(s, state)
	state.SetContext(&s.interrupt)
	return s
}

// run is [Engine.Run]. A sandbox is not reusable once its timer has fired, because that may still set interrupt.
func (s *sandbox) run(call *Call, timeout time.Duration, output *resp.Writer) (isReusable bool, err error) {
	s.runState = runState{call: call, output: output}
	s.randomSource.Seed(call.Seed, 0)
	replyStart := len(output.Buffer)
	state := s.threads[0]
	s.timer.Reset(timeout)
	state.Push(s.enterFunction)
	state.Push(s.mainFunction)
	failure := state.PCall(1, 0, nil)
	isReusable = s.timer.Stop()
	if failure != nil {
		output.Buffer = output.Buffer[:replyStart]
		switch {
		case s.stopCause != nil:
			err = s.stopCause
		case s.interrupt.isSet.Load():
			err = ErrTimeLimit
		default:
			output.WriteError(fmt.Sprintf("%.*s script: on @%s:%d.", maxErrorSize, describeError(getErrorValue(failure)),
				chunkName, s.errorLine))
		}
	}
	s.globals.RawSetString("KEYS", lua.LFalse)
	s.globals.RawSetString("ARGV", lua.LFalse)
	s.memory.Add(-s.reservedBytes)
	// Stale slots of the stacks may still refer to what a large run allocated.
	isReusable = isReusable && s.allocatedBytes < 4*reservationStep
	s.runState = runState{}
	s.interrupt.isSet.Store(false)
	return isReusable, err
}

func (s *sandbox) runMain(state *lua.LState) int {
	s.globals.RawSetString("KEYS", s.newStringArray(state, s.call.Keys))
	s.globals.RawSetString("ARGV", s.newStringArray(state, s.call.Arguments))
	state.Push(&lua.LFunction{Env: s.environment, Proto: s.call.Script.prototype})
	state.Call(0, 1)
	writeReply(s, state, state.Get(-1), 0)
	return 0
}

func (s *sandbox) newStringArray(state *lua.LState, values [][]byte) *lua.LTable {
	array := s.newTable(state, len(values), 0)
	for _, value := range values {
		array.Append(s.newString(state, value))
	}
	return array
}

func (s *sandbox) newString(state *lua.LState, value []byte) lua.LValue {
	s.charge(state, stringBytes+len(value))
	return lua.LString(value)
}

func (s *sandbox) newTable(state *lua.LState, arrayLength, fieldCount int) *lua.LTable {
	s.charge(state, tableBytes/4+arrayLength*arraySlotBytes+fieldCount*hashSlotBytes)
	return state.CreateTable(arrayLength, fieldCount)
}

// charge counts an allocation of size bytes, or stops the script.
func (s *sandbox) charge(state *lua.LState, size int) {
	s.allocatedBytes += size
	excess := s.allocatedBytes - freeBytes - s.reservedBytes
	if excess <= 0 {
		return
	}
	excess = max(excess, reservationStep)
	if s.allocatedBytes > MaxAllocatedBytes {
		s.stop(state, ErrMemoryLimit)
	} else if !s.memory.Reserve(excess, budget.Large) {
		s.stop(state, ErrNoMemory)
	}
	s.reservedBytes += excess
}

// stop ends the run with cause. It does not return.
func (s *sandbox) stop(state *lua.LState, cause error) {
	s.stopCause = cause
	s.interrupt.isSet.Store(true)
	s.checkInterrupt(state)
}

// checkInterrupt unwinds the stack if the run must end. Each loop of a library function calls it, or charge.
func (s *sandbox) checkInterrupt(state *lua.LState) {
	if s.interrupt.isSet.Load() {
		state.Error(lua.LNil, 0)
	}
}

// enterProtectedCall calls its first argument with the others. It is the function that PCall calls, in order to
// replace PCall's handler, whose traceback has a line for each tail call that the script has made.
func (s *sandbox) enterProtectedCall(state *lua.LState) int {
	state.Panic = s.raiseTopValue
	state.Call(state.GetTop()-1, lua.MultRet)
	return state.GetTop()
}

func (s *sandbox) raiseTopValue(state *lua.LState) {
	if line := findLine(state, 1); line > 0 {
		s.errorLine = line
	}
	panic(&lua.ApiError{Type: lua.ApiErrorRun, Object: state.Get(-1), StackTrace: "omitted"})
}

// findLine returns the current line of the Lua function at level, of which the innermost has 1, or 0 if there is none.
func findLine(state *lua.LState, level int) int {
	for frameIndex := range maxCallDepth {
		frame, exists := state.GetStack(frameIndex)
		if !exists {
			break
		}
		if _, err := state.GetInfo("l", frame, lua.LNil); err == nil && frame.CurrentLine > 0 {
			level--
			if level == 0 {
				return frame.CurrentLine
			}
		}
	}
	return 0
}

// callProtected calls the value at index 1 of state with the argumentCount values after it. It pushes true and the
// results, or false and the error, and returns their number.
//
// The call has its own thread because an error closes every upvalue of its thread. That would disconnect the
// caller's locals from the closures that share them.
func (s *sandbox) callProtected(state *lua.LState, argumentCount int) (resultCount int) {
	if s.protectedDepth == maxProtectedDepth {
		state.RaiseError("more than %d nested calls of pcall", maxProtectedDepth)
	}
	if s.protectedDepth+1 == len(s.threads) {
		thread, _ := state.NewThread()
		thread.SetContext(&s.interrupt)
		s.threads = append(s.threads, thread)
	}
	thread := s.threads[s.protectedDepth+1]
	thread.SetTop(0)
	thread.Push(s.enterFunction)
	for index := 1; index <= argumentCount+1; index++ {
		thread.Push(state.Get(index))
	}
	s.protectedDepth++
	failure := thread.PCall(argumentCount+1, lua.MultRet, nil)
	s.protectedDepth--
	s.checkInterrupt(state)
	state.Push(lua.LBool(failure == nil))
	if failure == nil {
		resultCount = thread.GetTop()
		thread.XMoveTo(state, resultCount)
		return 1 + resultCount
	}
	value := getErrorValue(failure)
	if message, isReply := getStringField(value, "err"); isReply {
		value = lua.LString(message)
	} else if message, isString := value.(lua.LString); isString {
		s.charge(state, stringBytes+len(message))
	}
	state.Push(value)
	return 2
}

func getErrorValue(failure error) lua.LValue {
	return failure.(*lua.ApiError).Object //nolint:errorlint // PCall returns no other type.
}

// describeError returns the error reply for a value that a script raised.
func describeError(value lua.LValue) string {
	if message, isReply := getStringField(value, "err"); isReply {
		return message
	}
	if value.Type() == lua.LTTable {
		return "ERR unknown error"
	}
	return "ERR " + formatValue(value)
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
