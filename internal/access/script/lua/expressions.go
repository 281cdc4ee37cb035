package lua

import (
	"math/bits"

	"github.com/yuin/gopher-lua/ast"
)

// elementsPerStore is how many elements of a constructor Lua stores at once. That decides whether an element or a
// keyed field with its index wins.
const elementsPerStore = 50

type (
	// expression returns one value, and leaves the stack's size unchanged.
	expression func(s *LState) LValue
	// expressionList pushes any number of values.
	expressionList func(s *LState)
)

func newConstant(value LValue) expression { return func(*LState) LValue { return value } }

func (c *compiler) compileExpression(node ast.Expr) expression {
	c.enterNode(node)
	defer c.leaveNode()
	if c.foldExpression(node).isPure {
		return newConstant(c.storeConstant(node))
	}
	switch node := node.(type) {
	case *ast.IdentExpr:
		return c.compileName(node)
	case *ast.FuncCallExpr, *ast.Comma3Expr:
		return keepFirstValue(c.compileAllValues(node))
	case *ast.FunctionExpr:
		prototype := c.compileFunction(node)
		return func(s *LState) LValue { return s.NewClosure(prototype) }
	case *ast.TableExpr:
		return c.compileConstructor(node)
	case *ast.LogicalOpExpr:
		return c.compileLogical(node)
	case *ast.StringConcatOpExpr:
		return c.compileConcatenation(node)
	}
	return c.compileOperator(node)
}

func (c *compiler) compileOperator(node ast.Expr) expression {
	switch node := node.(type) {
	case *ast.AttrGetExpr:
		return c.compileBinary(node.Object, node.Key, (*LState).GetTable)
	case *ast.ArithmeticOpExpr:
		return c.compileArithmetic(node)
	case *ast.RelationalOpExpr:
		return c.compileComparison(node)
	case *ast.UnaryMinusOpExpr:
		if c.foldExpression(node).value != nil {
			return c.compileFolded(node, node.Expr)
		}
		return c.compileUnary(node.Expr, func(s *LState, x LValue) LValue { return s.applyArithmetic(negation, x, x) })
	case *ast.UnaryNotOpExpr:
		operand := c.compileCondition(node.Expr)
		return func(s *LState) LValue { return LBool(LVIsFalse(operand(s))) }
	case *ast.UnaryLenOpExpr:
		return c.compileUnary(node.Expr, (*LState).getLength)
	}
	refuseNode(node, "unexpected expression")
	return nil
}

// compileArithmetic stores a left operand that is a constant number last, as Lua does.
func (c *compiler) compileArithmetic(node *ast.ArithmeticOpExpr) expression {
	operator := arithmeticOperators[node.Operator]
	if c.foldExpression(node).value != nil {
		return c.compileFolded(node, node.Lhs, node.Rhs)
	}
	number, isLeftNumber := c.foldExpression(node.Lhs).getNumber()
	if !isLeftNumber {
		return c.compileBinary(node.Lhs, node.Rhs, func(s *LState, x, y LValue) LValue {
			return s.applyArithmetic(operator, x, y)
		})
	}
	left := c.compileCondition(node.Lhs)
	right := c.compileExpression(node.Rhs)
	x := c.storeValue(number)
	line := node.Rhs.Line()
	return func(s *LState) LValue {
		left(s)
		y := right(s)
		s.enterLine(line)
		return s.applyArithmetic(operator, x, y)
	}
}

func (c *compiler) compileName(node *ast.IdentExpr) expression {
	resolved, isGlobal := c.resolveName(node.Value)
	if !isGlobal && c.trackedNodes[node] {
		return func(s *LState) LValue { return *s.locateVariable(resolved) }
	} else if !isGlobal {
		return func(s *LState) LValue { return Untrack(*s.locateVariable(resolved)) }
	}
	name := LValue(LString(node.Value))
	line := node.Line()
	return func(s *LState) LValue {
		s.enterLine(line)
		return s.GetTable(s.Globals, name)
	}
}

func (c *compiler) compileUnary(node ast.Expr, apply func(s *LState, x LValue) LValue) expression {
	operand := c.compileExpression(node)
	line := node.Line()
	return func(s *LState) LValue {
		x := operand(s)
		s.enterLine(line)
		return apply(s, x)
	}
}

// evaluatePair reads a left operand that is a local after it evaluates the right one, as Lua does.
func (s *LState) evaluatePair(left, right expression, isLeftLocal bool) (x, y LValue) {
	if isLeftLocal {
		y = right(s)
		return left(s), y
	}
	return left(s), right(s)
}

func (c *compiler) compileBinary(leftNode, rightNode ast.Expr, apply func(s *LState, x, y LValue) LValue) expression {
	left := c.compileExpression(leftNode)
	right := c.compileExpression(rightNode)
	isLeftLocal := c.findLocal(leftNode) != nil
	line := rightNode.Line()
	return func(s *LState) LValue {
		x, y := s.evaluatePair(left, right, isLeftLocal)
		s.enterLine(line)
		return apply(s, x, y)
	}
}

func (c *compiler) compileLogical(node *ast.LogicalOpExpr) expression {
	isConjunction := node.Operator == "and"
	compileLeft := c.compileExpression
	if isConjunction {
		compileLeft = c.compileCondition
	}
	if c.trackedNodes[node] {
		c.permitTracked(node.Lhs)
		c.permitTracked(node.Rhs)
	}
	left := compileLeft(node.Lhs)
	right := c.compileExpression(node.Rhs)
	return func(s *LState) LValue {
		if value := left(s); LVIsFalse(value) == isConjunction {
			return value
		}
		return right(s)
	}
}

func (c *compiler) compileConcatenation(node *ast.StringConcatOpExpr) expression {
	var operands []expression
	var last ast.Expr
	for link := node; link != nil; link, _ = last.(*ast.StringConcatOpExpr) {
		operands = append(operands, c.compileExpression(link.Lhs))
		last = link.Rhs
	}
	operands = append(operands, c.compileExpression(last))
	line := last.Line()
	return func(s *LState) LValue {
		start := len(s.stack)
		for _, operand := range operands {
			s.Push(operand(s))
		}
		s.enterLine(line)
		return s.concatenateOperands(start)
	}
}

// hasMultipleValues reports whether node is a call or "..." without parentheses.
func hasMultipleValues(node ast.Expr) bool {
	switch node := node.(type) {
	case *ast.FuncCallExpr:
		return !node.AdjustRet
	case *ast.Comma3Expr:
		return !node.AdjustRet
	}
	return false
}

func keepFirstValue(pushValues expressionList) expression {
	return func(s *LState) LValue {
		s.pushAdjusted(pushValues, 1)
		return s.popValue()
	}
}

// pushAdjusted pushes exactly count values, and returns the stack index of the first.
func (s *LState) pushAdjusted(pushValues expressionList, count int) (start int) {
	start = len(s.stack)
	pushValues(s)
	s.resizeStack(start + count)
	return start
}

// compileAllValues compiles a call or "...".
func (c *compiler) compileAllValues(node ast.Expr) expressionList {
	if call, isCall := node.(*ast.FuncCallExpr); isCall {
		pushCall := c.compileCallOperands(call)
		acceptsTracked := c.trackedNodes[node]
		return func(s *LState) { s.callAt(pushCall(s), acceptsTracked) }
	}
	if !c.hasVarargs {
		refuseNode(node, "cannot use '...' outside a vararg function")
	}
	return func(s *LState) {
		for _, value := range s.stack[s.frame.base-s.frame.varargCount : s.frame.base] {
			s.Push(value)
		}
	}
}

// compileCallOperands returns a function that pushes the callee and its arguments, and returns the callee's index.
func (c *compiler) compileCallOperands(node *ast.FuncCallExpr) func(s *LState) int {
	c.enterNode(node)
	defer c.leaveNode()
	var method LValue
	calleeNode := node.Func
	if node.Receiver != nil {
		method = c.restoreName(node.Method)
		calleeNode = node.Receiver
	}
	callee := c.compileExpression(calleeNode)
	name, isName := node.Func.(*ast.IdentExpr)
	mayTrackArgument := isName && name.Value == "tonumber" && len(node.Args) == 1
	if mayTrackArgument {
		c.permitTracked(node.Args[0])
	}
	pushArguments := c.compileList(node.Args)
	line := node.Line()
	return func(s *LState) int {
		functionIndex := len(s.stack)
		value := callee(s)
		if method != nil {
			s.enterLine(line)
			s.Push(s.GetTable(value, method))
		}
		s.Push(value)
		pushArguments(s)
		if mayTrackArgument {
			s.untrackArgument(functionIndex)
		}
		s.enterLine(line)
		return functionIndex
	}
}

// compileList keeps all values of the last expression, and the first of each other.
func (c *compiler) compileList(nodes []ast.Expr) expressionList {
	c.nodeCount++
	singles := make([]expression, 0, len(nodes))
	pushRest := func(*LState) {}
	for index, node := range nodes {
		if index == len(nodes)-1 && hasMultipleValues(node) {
			pushRest = c.compileAllValues(node)
		} else {
			singles = append(singles, c.compileExpression(node))
		}
	}
	return func(s *LState) {
		for _, single := range singles {
			s.Push(single(s))
		}
		pushRest(s)
	}
}

// roundTableSize rounds up to four significant bits, the precision of a constructor's sizes in Lua's bytecode.
func roundTableSize(size int) int {
	unit := 1 << max(bits.Len(uint(size))-4, 0)
	return (size + unit - 1) / unit * unit
}

func (c *compiler) compileConstructor(node *ast.TableExpr) expression {
	type tableField struct{ key, value expression }
	fields := make([]tableField, 0, len(node.Fields))
	pushRest := func(*LState) {}
	elementCount := 0
	for index, field := range node.Fields {
		switch {
		case field.Key != nil:
			fields = append(fields, tableField{c.compileExpression(field.Key), c.compileExpression(field.Value)})
		case index == len(node.Fields)-1 && hasMultipleValues(field.Value):
			pushRest = c.compileAllValues(field.Value)
		default:
			fields = append(fields, tableField{value: c.compileExpression(field.Value)})
			elementCount++
		}
	}
	isKeyLocal := make([]bool, len(fields))
	for index := range fields {
		isKeyLocal[index] = c.findLocal(node.Fields[index].Key) != nil
	}
	line := node.Line()
	return func(s *LState) LValue {
		table := s.CreateTable(roundTableSize(elementCount), roundTableSize(len(fields)-elementCount))
		start := len(s.stack)
		storedCount := 0
		for index, field := range fields {
			if field.key == nil {
				s.Push(field.value(s))
			} else {
				key, value := s.evaluatePair(field.key, field.value, isKeyLocal[index])
				s.enterLine(line)
				table.RawSet(key, value)
			}
			if len(s.stack)-start == elementsPerStore {
				table.storeElements(storedCount, s.stack[start:])
				s.resizeStack(start)
				storedCount += elementsPerStore
			}
		}
		pushRest(s)
		table.storeElements(storedCount, s.stack[start:])
		s.resizeStack(start)
		return table
	}
}
