package lua

import (
	"fmt"
	"slices"
)

// ArgError raises an error about argument index.
func (s *LState) ArgError(index int, message string) {
	s.RaiseError("bad argument #%d (%s)", index, message)
}

// TypeError raises the error that argument index does not have the expected type.
func (s *LState) TypeError(index int, expected LValueType) {
	s.ArgError(index, fmt.Sprintf("%s expected, got %s", expected, s.Get(index).Type()))
}

// CheckAny returns argument index, which must exist.
func (s *LState) CheckAny(index int) LValue {
	if index > s.GetTop() {
		s.ArgError(index, "value expected")
	}
	return s.Get(index)
}

// CheckTypes requires that argument index exists and has one of the expected types.
func (s *LState) CheckTypes(index int, expected ...LValueType) {
	if index > s.GetTop() || !slices.Contains(expected, s.Get(index).Type()) {
		s.TypeError(index, expected[len(expected)-1])
	}
}

// CheckTable returns argument index, which must be a table.
func (s *LState) CheckTable(index int) *LTable {
	s.CheckTypes(index, LTTable)
	return s.Get(index).(*LTable)
}

// ToBool reports whether the value at index is neither nil nor false.
func (s *LState) ToBool(index int) bool { return !LVIsFalse(s.Get(index)) }
