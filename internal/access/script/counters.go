package script

import (
	"strconv"

	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

// Counter learns how a run depends on the integer in one key. See [lua.Tracked].
type Counter interface {
	lua.Tracker
	// RecordReply says that the reply of the run is value.
	RecordReply(value int64)
}

// CounterHost is a [Host] that can commit a run for other values of its counters than those that it has read.
type CounterHost interface {
	// RunCounterCommand is RunCommand for a command whose reply is the value of counter. If counter is nil, it has not
	// run the command. Any command that it has not run depends on the exact values of its keys.
	RunCounterCommand(arguments [][]byte) (reply []byte, counter Counter, err error)
}

// runOnHost returns the reply to a command. counter is nil unless the caller's result may be tracked.
func runOnHost(s *sandbox, state *lua.LState, arguments [][]byte) (reply []byte, counter Counter, err error) {
	if host, hasCounters := s.call.Host.(CounterHost); hasCounters && state.AcceptsTrackedResult() {
		reply, counter, err = host.RunCounterCommand(arguments)
	}
	if counter == nil {
		reply, err = s.call.Host.RunCommand(arguments)
	}
	return reply, counter, err
}

// trackValue returns the reply of a command on counter, as a [lua.Tracked] if it is a small integer.
func trackValue(value lua.LValue, counter Counter) lua.LValue {
	tracked := &lua.Tracked{Tracker: counter}
	isInteger := false
	switch value := value.(type) {
	case lua.LNumber:
		isInteger = max(value, -value) <= lua.MaxTrackedMagnitude
		tracked.Integer = int64(value)
	case lua.LString:
		integer, err := strconv.ParseInt(string(value), 10, 64)
		isInteger = err == nil && -lua.MaxTrackedMagnitude <= integer && integer <= lua.MaxTrackedMagnitude &&
			strconv.FormatInt(integer, 10) == string(value)
		tracked.Integer = integer
		tracked.IsString = true
	}
	if !isInteger {
		counter.RequireValue()
		return value
	}
	return tracked
}

// convertTracked returns the result of tonumber for tracked.
func convertTracked(state *lua.LState, tracked *lua.Tracked) lua.LValue {
	number := &lua.Tracked{Tracker: tracked.Tracker, Integer: tracked.Integer}
	if !state.AcceptsTrackedResult() {
		return lua.Untrack(number)
	}
	return number
}

// untrackReply returns the plain form of a value that the script has returned.
func untrackReply(value lua.LValue) lua.LValue {
	tracked, isTracked := value.(*lua.Tracked)
	if !isTracked || tracked.IsString {
		return lua.Untrack(value)
	}
	tracked.Tracker.(Counter).RecordReply(tracked.Integer)
	return lua.LNumber(tracked.Integer)
}
