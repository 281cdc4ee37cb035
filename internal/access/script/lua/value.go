// Package lua evaluates Lua 5.1. It takes only the syntax tree from gopher-lua, and turns each node into a Go
// closure, so there are no registers to allocate and no jumps to patch.
//
// The evaluator reports each allocation to [Limits], and polls it in each loop, call and operator.
package lua

import (
	"fmt"
	"math"
	"strconv"
)

// LValueType is the result of Lua's function type.
type LValueType string

// The types of values.
const (
	LTNil      LValueType = "nil"
	LTBool     LValueType = "boolean"
	LTNumber   LValueType = "number"
	LTString   LValueType = "string"
	LTTable    LValueType = "table"
	LTFunction LValueType = "function"
	LTUserData LValueType = "userdata"
)

// LValue is a Lua value. Go's == on two values is Lua's rawequal.
type LValue interface {
	Type() LValueType
}

type (
	// LNilType is the type of [LNil].
	LNilType struct{}
	// LBool is a boolean.
	LBool bool
	// LNumber is a number.
	LNumber float64
	// LString is a string of bytes.
	LString string
	// LUserData is an opaque value that equals only itself.
	LUserData struct{ objectID }
	// LGFunction is a function written in Go. It returns the number of results that it pushed.
	LGFunction func(state *LState) int
	// LFunction is either a Go function, or a prototype with its upvalues.
	LFunction struct {
		objectID
		// AcceptsTrackedArgument lets the only argument of a Go function be a [Tracked].
		AcceptsTrackedArgument bool

		goFunction LGFunction
		prototype  *FunctionProto
		upvalues   []*upvalue
	}
)

// The values of nil and of the booleans.
var (
	LNil   LValue = LNilType{}
	LTrue  LValue = LBool(true)
	LFalse LValue = LBool(false)
)

// objectID takes the place of an address, so that equal runs print and iterate equally.
type objectID uint32

type object interface{ getID() objectID }

func (id objectID) getID() objectID { return id }

// upvalue holds a local variable that a closure has captured. The variable's stack slot holds the upvalue.
type upvalue struct{ LValue }

// Type implements [LValue].
func (LNilType) Type() LValueType { return LTNil }

// Type implements [LValue].
func (LBool) Type() LValueType { return LTBool }

// Type implements [LValue].
func (LNumber) Type() LValueType { return LTNumber }

// Type implements [LValue].
func (LString) Type() LValueType { return LTString }

// Type implements [LValue].
func (*LTable) Type() LValueType { return LTTable }

// Type implements [LValue].
func (*LFunction) Type() LValueType { return LTFunction }

// Type implements [LValue].
func (*LUserData) Type() LValueType { return LTUserData }

// LVIsFalse reports whether value is nil or false.
func LVIsFalse(value LValue) bool { return value == LNilType{} || value == LBool(false) }

// LVCanConvToString reports whether value is a string or a number.
func LVCanConvToString(value LValue) bool {
	return value.Type() == LTString || value.Type() == LTNumber
}

// FormatNumber is C's "%.14g", which Lua uses.
func FormatNumber(number float64) string {
	switch {
	case math.IsNaN(number) && math.Signbit(number):
		return "-nan"
	case math.IsNaN(number):
		return "nan"
	case math.IsInf(number, 1):
		return "inf"
	case math.IsInf(number, -1):
		return "-inf"
	}
	return strconv.FormatFloat(number, 'g', 14, 64)
}

// FormatValue is tostring without metamethods.
func FormatValue(value LValue) string {
	switch typed := value.(type) {
	case LString:
		return string(typed)
	case LNumber:
		return FormatNumber(float64(typed))
	case LBool:
		return strconv.FormatBool(bool(typed))
	case object:
		return fmt.Sprintf("%s: 0x%012x", value.Type(), typed.getID())
	}
	return "nil"
}
