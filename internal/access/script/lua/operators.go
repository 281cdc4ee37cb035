package lua

import (
	"math"
	"strings"
)

const (
	// ErrorReadOnly is the message for a change of a read-only table.
	ErrorReadOnly = "Attempt to modify a readonly table"
	// maxMetatableChain bounds the tables that one access follows through __index or __newindex.
	maxMetatableChain = 100
	stringHeaderBytes = 16
)

// arithmeticOperator is an operator's effect on numbers, and the metamethod for other operands.
type arithmeticOperator struct {
	metamethod string
	compute    func(x, y float64) float64
}

var (
	negation            = arithmeticOperator{"__unm", func(x, _ float64) float64 { return -x }}
	arithmeticOperators = map[string]arithmeticOperator{
		"+": {"__add", func(x, y float64) float64 { return x + y }},
		"-": {"__sub", func(x, y float64) float64 { return x - y }},
		"*": {"__mul", func(x, y float64) float64 { return x * y }},
		"/": {"__div", func(x, y float64) float64 { return x / y }},
		// The conversion rounds the product, which the compiler could otherwise fuse with the subtraction.
		"%": {"__mod", func(x, y float64) float64 { return x - float64(math.Floor(x/y)*y) }},
		"^": {"__pow", ComputePower},
	}
	comparisons = map[string]func(s *LState, x, y LValue) bool{
		"==": (*LState).isEqual,
		"~=": func(s *LState, x, y LValue) bool { return !s.isEqual(x, y) },
		"<":  (*LState).LessThan,
		">":  func(s *LState, x, y LValue) bool { return s.LessThan(y, x) },
		"<=": func(s *LState, x, y LValue) bool { return s.isOrdered(x, y, true) },
		">=": func(s *LState, x, y LValue) bool { return s.isOrdered(y, x, true) },
	}
)

// GetMetatable returns the metatable of value, or nil.
func (s *LState) GetMetatable(value LValue) *LTable {
	switch value := value.(type) {
	case *LTable:
		return value.Metatable
	case LString:
		return s.StringMetatable
	}
	return nil
}

// GetMetamethod returns the field called name of the metatable of value, or [LNil].
func (s *LState) GetMetamethod(value LValue, name string) LValue {
	if metatable := s.GetMetatable(value); metatable != nil {
		return metatable.RawGetString(name)
	}
	return LNil
}

// GetTable is the expression container[key].
func (s *LState) GetTable(container, key LValue) LValue {
	for range maxMetatableChain {
		table, isTable := container.(*LTable)
		if isTable {
			if value := table.RawGet(key); value != LNil {
				return value
			}
		}
		handler := s.GetMetamethod(container, "__index")
		switch {
		case handler == LNil && isTable:
			return LNil
		case handler == LNil:
			s.RaiseError("attempt to index a %s value", container.Type())
		case handler.Type() == LTFunction:
			return s.CallFunction(handler, container, key)
		}
		container = handler
	}
	s.RaiseError("loop in gettable")
	return LNil
}

// setField is the statement container[key] = value.
func (s *LState) setField(container, key, value LValue) {
	for range maxMetatableChain {
		handler := s.GetMetamethod(container, "__newindex")
		if table, isTable := container.(*LTable); isTable {
			if table.IsReadOnly {
				s.RaiseError(ErrorReadOnly)
			}
			if slot := table.findOrAddSlot(key); *slot != LNil || handler == LNil {
				*slot = value
				return
			}
		} else if handler == LNil {
			s.RaiseError("attempt to index a %s value", container.Type())
		}
		if handler.Type() == LTFunction {
			s.CallFunction(handler, container, key, value)
			return
		}
		container = handler
	}
	s.RaiseError("loop in settable")
}

// findBinaryMetamethod prefers the metamethod of x.
func (s *LState) findBinaryMetamethod(x, y LValue, name string) LValue {
	if handler := s.GetMetamethod(x, name); handler != LNil {
		return handler
	}
	return s.GetMetamethod(y, name)
}

func (s *LState) applyArithmetic(operator arithmeticOperator, x, y LValue) LValue {
	left, isLeftValid := s.ConvertNumber(x)
	right, isRightValid := s.ConvertNumber(y)
	if isLeftValid && isRightValid {
		return LNumber(operator.compute(left, right))
	}
	handler := s.findBinaryMetamethod(x, y, operator.metamethod)
	if handler == LNil {
		if isLeftValid {
			x = y
		}
		s.RaiseError("attempt to perform arithmetic on a %s value", x.Type())
	}
	return s.CallFunction(handler, x, y)
}

// callComparison calls the metamethod called name, if x and y have the same one.
func (s *LState) callComparison(x, y LValue, name string) (result, exists bool) {
	handler := s.GetMetamethod(x, name)
	if handler == LNil || handler != s.GetMetamethod(y, name) {
		return false, false
	}
	return !LVIsFalse(s.CallFunction(handler, x, y)), true
}

func (s *LState) isEqual(x, y LValue) bool {
	if _, isTable := x.(*LTable); !isTable || x == y {
		return x == y
	}
	result, _ := s.callComparison(x, y, "__eq")
	return result
}

// LessThan is the expression x < y.
func (s *LState) LessThan(x, y LValue) bool { return s.isOrdered(x, y, false) }

func (s *LState) isOrdered(x, y LValue, allowsEqual bool) bool {
	if x.Type() != y.Type() {
		s.RaiseError("attempt to compare %s with %s", x.Type(), y.Type())
	}
	switch left := x.(type) {
	case LNumber:
		return left < y.(LNumber) || allowsEqual && x == y
	case LString:
		return left < y.(LString) || allowsEqual && x == y
	}
	if allowsEqual {
		if result, exists := s.callComparison(x, y, "__le"); exists {
			return result
		}
		x, y = y, x // Without __le, x <= y is not (y < x).
	}
	result, exists := s.callComparison(x, y, "__lt")
	if !exists {
		s.RaiseError("attempt to compare two %s values", x.Type())
	}
	return result != allowsEqual
}

// concatenateOperands pops the values from stack index start on, and joins them from the right with the operator "..".
func (s *LState) concatenateOperands(start int) LValue {
	var storage [8]string
	for len(s.stack) > start+1 {
		first := len(s.stack)
		for first > start && LVCanConvToString(s.stack[first-1]) {
			first--
		}
		if first >= len(s.stack)-1 {
			s.callConcatenation()
			continue
		}
		parts := storage[:0]
		for _, operand := range s.stack[first:] {
			parts = append(parts, FormatValue(operand))
			s.limits.Charge(stringHeaderBytes + len(parts[len(parts)-1]))
		}
		s.stack = append(s.stack[:first], LString(strings.Join(parts, "")))
	}
	return s.popValue()
}

// callConcatenation replaces the top two values by the result of their metamethod.
func (s *LState) callConcatenation() {
	y := s.popValue()
	x := s.popValue()
	handler := s.findBinaryMetamethod(x, y, "__concat")
	if handler == LNil {
		if LVCanConvToString(x) {
			x = y
		}
		s.RaiseError("attempt to concatenate a %s value", x.Type())
	}
	s.Push(s.CallFunction(handler, x, y))
}

// getLength is the expression #value.
func (s *LState) getLength(value LValue) LValue {
	switch value := value.(type) {
	case LString:
		return LNumber(len(value))
	case *LTable:
		return LNumber(value.Len())
	}
	s.RaiseError("attempt to get length of a %s value", value.Type())
	return LNil
}
