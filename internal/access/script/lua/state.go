package lua

import (
	"fmt"
	"slices"
)

const (
	// ChunkName is the name of every script in error messages.
	ChunkName = "user_script"
	// MaxGoCallDepth bounds nested calls from library functions and metamethods, as Lua bounds calls from C.
	MaxGoCallDepth = 200
	// maxCallDepth is Lua's bound of nested calls.
	maxCallDepth = 20_000
	// maxFrameSize bounds the values of one call. Lua 5.1 can unpack 8,000.
	maxFrameSize = 16 << 10

	// syntaxLevelBytes is what a call is charged for Go's stack, for each level of its function's syntax tree.
	syntaxLevelBytes = 256
	closureBytes     = 128
	upvalueBytes     = 64
	// firstRunID exceeds the IDs of the libraries' objects.
	firstRunID = 1 << 16
)

// Limits bounds a run. A method ends the run by a panic, which [LState.CallProtected] does not catch.
type Limits interface {
	// Charge counts an allocation of size bytes.
	Charge(size int)
	CheckInterrupt()
}

// LState is a stack of values and calls. Index 1 is the running Go function's first argument, and -1 the top value.
type LState struct {
	// Globals is the table of global variables, and StringMetatable the metatable of all strings.
	Globals, StringMetatable *LTable

	limits  Limits
	stack   []LValue
	frame   frame
	callers []frame
	lastID  objectID
	// goCallDepth counts the active calls of [LState.Call].
	goCallDepth int
	// handlerCallDepth is what the bound of goCallDepth is raised by while an error handler runs.
	handlerCallDepth int
	// chargedStackBytes is the largest size of both stacks in this run.
	chargedStackBytes int
}

// frame is an active call.
type frame struct {
	function *LFunction
	// base is the stack index of the first local or argument. The variable arguments precede it.
	base, varargCount int
	// line is 0 in a Go function.
	line          int
	tailCallCount int
	// goStackBytes includes the callers.
	goStackBytes         int
	acceptsTrackedResult bool
}

// Failure is an error that a script has raised.
type Failure struct {
	Value LValue
	// Line is that of the innermost Lua function.
	Line int
}

// NewState returns a state without globals.
func NewState(limits Limits) *LState { return &LState{limits: limits} }

// Reset drops everything that the last run has left on the stacks.
func (s *LState) Reset() {
	clear(s.stack[:cap(s.stack)])
	clear(s.callers[:cap(s.callers)])
	*s = LState{
		Globals: s.Globals, StringMetatable: s.StringMetatable, limits: s.limits,
		stack: s.stack[:0], callers: s.callers[:0], lastID: firstRunID,
	}
}

func (s *LState) allocateID() objectID {
	s.lastID++
	return s.lastID
}

// NewUserData returns a new opaque value.
func (s *LState) NewUserData() *LUserData { return &LUserData{s.allocateID()} }

// NewFunction returns function as a value.
func (s *LState) NewFunction(function LGFunction) *LFunction {
	s.limits.Charge(closureBytes)
	return &LFunction{objectID: s.allocateID(), goFunction: function}
}

// NewClosure returns a function that runs prototype, and captures variables of the running function.
func (s *LState) NewClosure(prototype *FunctionProto) *LFunction {
	s.limits.Charge(closureBytes + upvalueBytes*len(prototype.captures))
	upvalues := make([]*upvalue, len(prototype.captures))
	for index, source := range prototype.captures {
		if source.local != nil {
			upvalues[index] = s.stack[s.frame.base+source.local.slot].(*upvalue)
		} else {
			upvalues[index] = s.frame.function.upvalues[source.upvalueIndex]
		}
	}
	return &LFunction{objectID: s.allocateID(), prototype: prototype, upvalues: upvalues}
}

// GetTop returns the index of the top value.
func (s *LState) GetTop() int { return len(s.stack) - s.frame.base }

// SetTop drops values, or pushes nil, until index is that of the top value.
func (s *LState) SetTop(index int) { s.resizeStack(s.frame.base + index) }

func (s *LState) resizeStack(size int) {
	for len(s.stack) < size {
		s.stack = append(s.stack, LNil)
	}
	s.stack = s.stack[:size]
}

// Get returns the value at index, or nil if that is above the top.
func (s *LState) Get(index int) LValue {
	switch {
	case index < 0:
		return s.stack[len(s.stack)+index]
	case index > s.GetTop():
		return LNil
	}
	return s.stack[s.frame.base+index-1]
}

// Push adds a value at the top.
func (s *LState) Push(value LValue) {
	if s.GetTop() >= maxFrameSize {
		s.RaiseError("stack overflow")
	}
	s.stack = append(s.stack, value)
}

// Pop drops the top count values.
func (s *LState) Pop(count int) { s.stack = s.stack[:len(s.stack)-count] }

func (s *LState) popValue() LValue {
	value := s.Get(-1)
	s.Pop(1)
	return value
}

// Insert puts value at a positive index, and moves the values from there on up.
func (s *LState) Insert(value LValue, index int) {
	s.stack = slices.Insert(s.stack, s.frame.base+index-1, value)
}

// MultRet is the resultCount that keeps all results.
const MultRet = -1

// Call replaces a function and the argumentCount values above it by resultCount results.
func (s *LState) Call(argumentCount, resultCount int) {
	if s.goCallDepth >= MaxGoCallDepth+s.handlerCallDepth {
		s.RaiseError("stack overflow: more than %d nested calls of pcall, metamethods and callbacks", MaxGoCallDepth)
	}
	functionIndex := len(s.stack) - argumentCount - 1
	s.goCallDepth++
	s.callAt(functionIndex, false)
	s.goCallDepth--
	if resultCount != MultRet {
		s.resizeStack(functionIndex + resultCount)
	}
}

// CallFunction returns the first result of function.
func (s *LState) CallFunction(function LValue, arguments ...LValue) LValue {
	s.Push(function)
	s.stack = append(s.stack, arguments...)
	s.Call(len(arguments), 1)
	return s.popValue()
}

// CallProtected is like [LState.Call], but returns an error that the function raises, and then pushes nothing.
func (s *LState) CallProtected(argumentCount, resultCount int) (failure *Failure) {
	saved := *s
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		failure, _ = cause.(*Failure)
		if failure == nil {
			panic(cause)
		}
		s.stack = s.stack[:len(saved.stack)-argumentCount-1]
		s.callers = s.callers[:len(saved.callers)]
		s.frame = saved.frame
		s.goCallDepth = saved.goCallDepth
	}()
	s.Call(argumentCount, resultCount)
	return nil
}

// resolveFunction returns the function at functionIndex. For another value it inserts the metamethod __call there.
func (s *LState) resolveFunction(functionIndex int) *LFunction {
	callee := s.stack[functionIndex]
	if function, isFunction := callee.(*LFunction); isFunction {
		return function
	}
	function, isFunction := s.GetMetamethod(callee, "__call").(*LFunction)
	if !isFunction {
		s.RaiseError("attempt to call a %s value", callee.Type())
	}
	s.stack = slices.Insert(s.stack, functionIndex, LValue(function))
	return function
}

// callAt replaces the function at functionIndex and all values above it by its results.
func (s *LState) callAt(functionIndex int, acceptsTrackedResult bool) {
	if len(s.callers) >= maxCallDepth {
		s.RaiseError("stack overflow")
	}
	function := s.resolveFunction(functionIndex)
	s.callers = append(s.callers, s.frame)
	for tailCallCount := 0; ; tailCallCount++ {
		s.enterFrame(function, functionIndex+1, tailCallCount)
		s.frame.acceptsTrackedResult = acceptsTrackedResult
		resultCount, outcome := s.runFrame()
		s.stack = append(s.stack[:functionIndex], s.stack[len(s.stack)-resultCount:]...)
		if outcome != flowTailCall {
			break
		}
		function = s.stack[functionIndex].(*LFunction)
	}
	s.frame = s.callers[len(s.callers)-1]
	s.callers = s.callers[:len(s.callers)-1]
}

func (s *LState) enterFrame(function *LFunction, firstArgument, tailCallCount int) {
	s.limits.CheckInterrupt()
	s.frame = frame{
		function: function, base: firstArgument, tailCallCount: tailCallCount,
		goStackBytes: s.callers[len(s.callers)-1].goStackBytes + syntaxLevelBytes,
	}
	if prototype := function.prototype; prototype != nil {
		s.resizeStack(max(len(s.stack), firstArgument+len(prototype.parameters)))
		s.frame.base = len(s.stack)
		s.frame.varargCount = len(s.stack) - firstArgument - len(prototype.parameters)
		s.frame.goStackBytes += prototype.syntaxDepth * syntaxLevelBytes
		s.SetTop(prototype.slotCount)
		s.declareLocals(prototype.parameters, firstArgument)
	}
	if growth := s.frame.goStackBytes + len(s.stack)*arraySlotBytes - s.chargedStackBytes; growth > 0 {
		s.chargedStackBytes += growth
		s.limits.Charge(growth)
	}
}

// runFrame leaves resultCount values at the top: the results, or the function and arguments of a tail call.
func (s *LState) runFrame() (resultCount int, outcome controlFlow) {
	prototype := s.frame.function.prototype
	if prototype == nil {
		return s.frame.function.goFunction(s), flowReturn
	}
	outcome = prototype.body(s)
	return s.GetTop() - prototype.slotCount, outcome
}

// enterLine precedes each operation that can fail or take long.
func (s *LState) enterLine(line int) {
	s.frame.line = line
	s.limits.CheckInterrupt()
}

// FindLine returns the current line of a caller of the running function, of which the nearest has level 1. It
// returns 0 for a Go function, for one that a tail call has replaced, and beyond the outermost.
func (s *LState) FindLine(level int) int {
	for _, caller := range slices.Backward(s.callers) {
		if level == 1 {
			return caller.line
		}
		level -= 1 + caller.tailCallCount
	}
	return 0
}

func (s *LState) findInnermostLine() int {
	line := s.frame.line
	for index := len(s.callers) - 1; line == 0 && index >= 0; index-- {
		line = s.callers[index].line
	}
	return line
}

// RaiseValue raises value as an error. It does not return.
func (s *LState) RaiseValue(value LValue) { panic(&Failure{Value: value, Line: s.findInnermostLine()}) }

// RaiseError raises a message that begins with the current line. It does not return.
func (s *LState) RaiseError(format string, arguments ...any) {
	message := fmt.Sprintf("%s:%d: %s", ChunkName, s.findInnermostLine(), fmt.Sprintf(format, arguments...))
	s.limits.Charge(len(message))
	s.RaiseValue(LString(message))
}

// CallHandler is [LState.CallProtected] for an error handler with one argument and one result. As in Lua, it runs also
// if the error was that [MaxGoCallDepth] is reached.
func (s *LState) CallHandler() *Failure {
	defer func(saved int) { s.handlerCallDepth = saved }(s.handlerCallDepth)
	s.handlerCallDepth = MaxGoCallDepth / 8
	return s.CallProtected(1, 1)
}
