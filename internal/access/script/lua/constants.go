package lua

import (
	"math"

	"github.com/yuin/gopher-lua/ast"
)

// Lua 5.1 has a table of constants for each function, in which 0 and -0 are one key. The first that it stores decides
// the sign of both. So the compiler folds the expressions that Lua folds, and meets the results in the same order.

// constantTable is that state of one function.
type constantTable struct {
	// folded has the results of foldExpression.
	folded map[ast.Expr]foldedExpression
	// tested has the expressions whose value is discarded. Lua stores no constant for those.
	tested map[ast.Expr]bool
	// zero is the first zero that is stored, or nil.
	zero LValue
}

// foldedExpression is what Lua's compiler knows about an expression.
type foldedExpression struct {
	// value is nil, or the constant with which the expression ends unless "or" or "and" leaves it early.
	value                     LValue
	exitsIfTrue, exitsIfFalse bool
	// isPure is set if value is all that the expression computes.
	isPure bool
}

func newConstantTable() constantTable {
	return constantTable{folded: map[ast.Expr]foldedExpression{}, tested: map[ast.Expr]bool{}}
}

func newPureConstant(value LValue) foldedExpression {
	return foldedExpression{value: value, isPure: true}
}

// getNumber reports whether the expression always results in one number, and returns it.
func (e foldedExpression) getNumber() (LNumber, bool) {
	number, isNumber := e.value.(LNumber)
	return number, isNumber && !e.exitsIfTrue && !e.exitsIfFalse
}

func (c *compiler) foldExpression(node ast.Expr) foldedExpression {
	folded, isKnown := c.constants.folded[node]
	if !isKnown {
		folded = c.foldNewExpression(node)
		c.constants.folded[node] = folded
	}
	return folded
}

func (c *compiler) foldNewExpression(node ast.Expr) foldedExpression {
	switch node := node.(type) {
	case *ast.NilExpr:
		return newPureConstant(LNil)
	case *ast.TrueExpr:
		return newPureConstant(LTrue)
	case *ast.FalseExpr:
		return newPureConstant(LFalse)
	case *ast.StringExpr:
		return newPureConstant(c.restoreName(node.Value))
	case *ast.NumberExpr:
		number, isValid := parseNumber(node.Value)
		if !isValid {
			refuseNode(node, "malformed number near '%s'", node.Value)
		}
		return newPureConstant(LNumber(number))
	case *ast.UnaryMinusOpExpr:
		operand := c.foldExpression(node.Expr)
		if number, isNumber := operand.getNumber(); isNumber {
			return foldedExpression{value: -number, isPure: operand.isPure}
		}
	case *ast.UnaryNotOpExpr:
		operand := c.foldExpression(node.Expr)
		result := foldedExpression{exitsIfTrue: operand.exitsIfFalse, exitsIfFalse: operand.exitsIfTrue}
		if operand.value != nil {
			result.value = LBool(LVIsFalse(operand.value))
			result.isPure = operand.isPure
		}
		return result
	case *ast.LogicalOpExpr:
		return c.foldLogical(node)
	case *ast.ArithmeticOpExpr:
		return c.foldArithmetic(node)
	}
	return foldedExpression{}
}

func (c *compiler) foldLogical(node *ast.LogicalOpExpr) foldedExpression {
	left := c.foldExpression(node.Lhs)
	result := c.foldExpression(node.Rhs)
	isDisjunction := node.Operator == "or"
	continues := left.value != nil && LVIsFalse(left.value) == isDisjunction
	if isDisjunction {
		result.exitsIfTrue = result.exitsIfTrue || left.exitsIfTrue || !continues
	} else {
		result.exitsIfFalse = result.exitsIfFalse || left.exitsIfFalse || !continues
	}
	result.isPure = result.isPure && left.isPure && continues
	return result
}

func (c *compiler) foldArithmetic(node *ast.ArithmeticOpExpr) foldedExpression {
	left := c.foldExpression(node.Lhs)
	right := c.foldExpression(node.Rhs)
	x, isLeftNumber := left.getNumber()
	y, isRightNumber := right.getNumber()
	dividesByZero := y == 0 && (node.Operator == "/" || node.Operator == "%")
	if !isLeftNumber || !isRightNumber || dividesByZero {
		return foldedExpression{}
	}
	result := arithmeticOperators[node.Operator].compute(float64(x), float64(y))
	if math.IsNaN(result) {
		return foldedExpression{}
	}
	return foldedExpression{value: LNumber(result), isPure: left.isPure && right.isPure}
}

// compileFolded compiles node, which always results in a number after its operands have run.
func (c *compiler) compileFolded(node ast.Expr, operandNodes ...ast.Expr) expression {
	var operands []expression
	for _, operandNode := range operandNodes {
		operands = append(operands, c.compileCondition(operandNode))
	}
	result := c.storeConstant(node)
	return func(s *LState) LValue {
		for _, operand := range operands {
			operand(s)
		}
		return result
	}
}

// storeConstant returns the value that node, which folds to a constant, has at run time.
func (c *compiler) storeConstant(node ast.Expr) LValue {
	value := c.foldExpression(node).value
	if c.constants.tested[node] {
		return value
	}
	return c.storeValue(value)
}

func (c *compiler) storeValue(value LValue) LValue {
	if number, isNumber := value.(LNumber); !isNumber || number != 0 {
		return value
	}
	if c.constants.zero == nil {
		c.constants.zero = value
	}
	return c.constants.zero
}

// compileCondition compiles an expression whose value is discarded if it is true.
func (c *compiler) compileCondition(node ast.Expr) expression {
	c.permitTracked(node)
	for last := node; ; {
		c.constants.tested[last] = true
		logical, isLogical := last.(*ast.LogicalOpExpr)
		if !isLogical {
			return c.compileExpression(node)
		}
		last = logical.Rhs
	}
}
