package lua

import (
	"math"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// A run may stay valid for other values of a counter than the one that it has read. To show that, a Go function returns
// such a value as a [Tracked], which only these uses accept: a condition, a comparison, tonumber, a variable, the
// result of the chunk, and a call statement. Every other expression gets the plain value, and tells the [Tracker] so.

// MaxTrackedMagnitude bounds a tracked integer, so that a number still represents the sum of several exactly.
const MaxTrackedMagnitude = 1 << 50

// Tracker learns how a run depends on the values of one counter.
type Tracker interface {
	// RequireValue says that the run depends on the exact value.
	RequireValue()
	// RequireSameSide says that the run depends on whether value is less than boundary.
	RequireSameSide(value, boundary int64)
}

// Tracked is an integer, as a number or as its canonical string. Its magnitude is at most [MaxTrackedMagnitude].
type Tracked struct {
	Tracker  Tracker
	Integer  int64
	IsString bool
}

// Type implements [LValue].
func (t *Tracked) Type() LValueType {
	if t.IsString {
		return LTString
	}
	return LTNumber
}

func (t *Tracked) getPlainValue() LValue {
	if t.IsString {
		return LString(strconv.FormatInt(t.Integer, 10))
	}
	return LNumber(t.Integer)
}

// Untrack returns value for any use.
func Untrack(value LValue) LValue {
	if tracked, isTracked := value.(*Tracked); isTracked {
		tracked.Tracker.RequireValue()
		return tracked.getPlainValue()
	}
	return value
}

// AcceptsTrackedResult reports whether the running Go function may return one [Tracked].
func (s *LState) AcceptsTrackedResult() bool { return s.frame.acceptsTrackedResult }

// permitTracked says that the consumer of node accepts a [Tracked]. It precedes the compilation of node.
func (c *compiler) permitTracked(node ast.Expr) { c.trackedNodes[node] = true }

// untrackArgument precedes the call at functionIndex, whose first argument may be tracked.
func (s *LState) untrackArgument(functionIndex int) {
	function, isFunction := s.stack[functionIndex].(*LFunction)
	if len(s.stack) > functionIndex+1 && (!isFunction || !function.AcceptsTrackedArgument) {
		s.stack[functionIndex+1] = Untrack(s.stack[functionIndex+1])
	}
}

func (c *compiler) compileComparison(node *ast.RelationalOpExpr) expression {
	c.permitTracked(node.Lhs)
	c.permitTracked(node.Rhs)
	compare := comparisons[node.Operator]
	operator := node.Operator
	mirrored := map[string]string{"<": ">", ">": "<", "<=": ">=", ">=": "<=", "==": "==", "~=": "~="}[operator]
	return c.compileBinary(node.Lhs, node.Rhs, func(s *LState, x, y LValue) LValue {
		left, isLeftTracked := x.(*Tracked)
		right, isRightTracked := y.(*Tracked)
		switch {
		case isLeftTracked:
			y = Untrack(y)
			x = left.recordComparison(operator, y)
		case isRightTracked:
			y = right.recordComparison(mirrored, x)
		}
		return LBool(compare(s, x, y))
	})
}

// recordComparison returns the plain value of t for the expression "t operator other".
func (t *Tracked) recordComparison(operator string, other LValue) LValue {
	number, isNumber := other.(LNumber)
	switch {
	case other.Type() != t.Type(): // The result is constant, or an error that names only the types.
	case !isNumber:
		t.Tracker.RequireValue()
	case !math.IsNaN(float64(number)):
		limited := min(max(float64(number), -4*MaxTrackedMagnitude), 4*MaxTrackedMagnitude)
		if operator != "<=" && operator != ">" {
			t.Tracker.RequireSameSide(t.Integer, int64(math.Ceil(limited)))
		}
		if operator != "<" && operator != ">=" {
			t.Tracker.RequireSameSide(t.Integer, int64(math.Floor(limited))+1)
		}
	}
	return t.getPlainValue()
}
