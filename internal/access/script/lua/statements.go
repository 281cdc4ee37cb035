package lua

import (
	"slices"

	"github.com/yuin/gopher-lua/ast"
)

// controlFlow is how a statement ended.
type controlFlow uint8

const (
	flowNext controlFlow = iota
	flowBreak
	// flowReturn leaves the results on the stack, above the locals.
	flowReturn
	// flowTailCall leaves a Lua function and its arguments there.
	flowTailCall
)

type statement func(s *LState) controlFlow

// leaveLoop returns the outcome of a loop whose body did not end with flowNext.
func (f controlFlow) leaveLoop() controlFlow {
	if f == flowBreak {
		return flowNext
	}
	return f
}

func (c *compiler) compileBlock(nodes []ast.Stmt) statement {
	defer c.closeScope(len(c.locals))
	return c.compileStatements(nodes)
}

// compileStatements leaves the locals that nodes declare in scope.
func (c *compiler) compileStatements(nodes []ast.Stmt) statement {
	statements := make([]statement, len(nodes))
	for index, node := range nodes {
		statements[index] = c.compileStatement(node)
	}
	return func(s *LState) controlFlow {
		for _, run := range statements {
			if outcome := run(s); outcome != flowNext {
				return outcome
			}
		}
		return flowNext
	}
}

func (c *compiler) compileStatement(node ast.Stmt) statement {
	c.enterNode(node)
	defer c.leaveNode()
	switch node := node.(type) {
	case *ast.LocalAssignStmt:
		return c.compileDeclaration(node)
	case *ast.AssignStmt:
		return c.compileAssignment(node.Lhs, node.Rhs)
	case *ast.FuncDefStmt:
		target := node.Name.Func
		if target == nil {
			target = &ast.AttrGetExpr{Object: node.Name.Receiver, Key: &ast.StringExpr{Value: node.Name.Method}}
			node.Func.ParList.Names = slices.Insert(node.Func.ParList.Names, 0, "self")
		}
		return c.compileAssignment([]ast.Expr{target}, []ast.Expr{node.Func})
	case *ast.FuncCallStmt:
		if call, isCall := node.Expr.(*ast.FuncCallExpr); isCall && call.AdjustRet {
			refuseNode(node, "a call in parentheses is no statement")
		}
		c.permitTracked(node.Expr)
		pushResults := c.compileAllValues(node.Expr)
		return func(s *LState) controlFlow {
			s.pushAdjusted(pushResults, 0)
			return flowNext
		}
	case *ast.DoBlockStmt:
		return c.compileBlock(node.Stmts)
	case *ast.IfStmt:
		return c.compileIf(node)
	case *ast.WhileStmt:
		return c.compileWhile(node)
	case *ast.RepeatStmt:
		return c.compileRepeat(node)
	case *ast.NumberForStmt:
		return c.compileNumericFor(node)
	case *ast.GenericForStmt:
		return c.compileGenericFor(node)
	case *ast.ReturnStmt:
		return c.compileReturn(node)
	case *ast.BreakStmt:
		if c.loopDepth == 0 {
			refuseNode(node, "no loop to break")
		}
		return func(*LState) controlFlow { return flowBreak }
	}
	refuseNode(node, "Lua 5.1 has no labels")
	return nil
}

func (c *compiler) compileDeclaration(node *ast.LocalAssignStmt) statement {
	// "local function f" differs from "local f = function" only in that the parser sets its last line.
	if node.LastLine() != 0 {
		local := c.addLocals(node, node.Names...)[0]
		newFunction := c.compileExpression(node.Exprs[0])
		return func(s *LState) controlFlow {
			s.declareLocal(local, LNil)
			function := newFunction(s)
			*s.locateVariable(variable{local: local}) = function
			return flowNext
		}
	}
	for _, value := range node.Exprs {
		c.permitTracked(value)
	}
	pushValues := c.compileList(node.Exprs)
	locals := c.addLocals(node, node.Names...)
	return func(s *LState) controlFlow {
		s.declareLocals(locals, s.pushAdjusted(pushValues, len(locals)))
		s.Pop(len(locals))
		return flowNext
	}
}

// assignmentTarget is a field, or a variable if container is nil.
type assignmentTarget struct {
	variable       variable
	container, key expression
	// Lua reads an operand that is a local only when it stores the field, unless a later target is that local.
	isContainerDeferred, isKeyDeferred bool
}

func (c *compiler) compileTargets(nodes []ast.Expr) []assignmentTarget {
	c.nodeCount += len(nodes)
	targets := make([]assignmentTarget, len(nodes))
	lastAssignmentIndexes := map[*localVariable]int{}
	for index, node := range nodes {
		lastAssignmentIndexes[c.findLocal(node)] = index
	}
	for index, node := range nodes {
		isDeferred := func(operand ast.Expr) bool {
			local := c.findLocal(operand)
			return local != nil && lastAssignmentIndexes[local] <= index
		}
		if field, isField := node.(*ast.AttrGetExpr); isField {
			targets[index] = assignmentTarget{
				container: c.compileExpression(field.Object), key: c.compileExpression(field.Key),
				isContainerDeferred: isDeferred(field.Object), isKeyDeferred: isDeferred(field.Key),
			}
			continue
		}
		name := node.(*ast.IdentExpr).Value
		if resolved, isGlobal := c.resolveName(name); isGlobal {
			targets[index].container = func(s *LState) LValue { return s.Globals }
			targets[index].key = newConstant(LString(name))
		} else {
			targets[index].variable = resolved
		}
	}
	return targets
}

// compileAssignment evaluates the targets' operands and then the values, and assigns from right to left.
func (c *compiler) compileAssignment(targetNodes, valueNodes []ast.Expr) statement {
	targets := c.compileTargets(targetNodes)
	if targets[0].container == nil && len(targets) == 1 {
		c.permitTracked(valueNodes[0])
	}
	pushValues := c.compileList(valueNodes)
	line := valueNodes[len(valueNodes)-1].Line()
	return func(s *LState) controlFlow {
		for _, target := range targets {
			if target.container != nil {
				s.Push(target.container(s))
				s.Push(target.key(s))
			}
		}
		operandIndex := s.pushAdjusted(pushValues, len(targets))
		for _, target := range slices.Backward(targets) {
			value := s.popValue()
			if target.container == nil {
				*s.locateVariable(target.variable) = value
				continue
			}
			operandIndex -= 2
			container := s.stack[operandIndex]
			if target.isContainerDeferred {
				container = target.container(s)
			}
			key := s.stack[operandIndex+1]
			if target.isKeyDeferred {
				key = target.key(s)
			}
			s.enterLine(line)
			s.setField(container, key, value)
		}
		s.resizeStack(operandIndex)
		return flowNext
	}
}

func (c *compiler) compileIf(node *ast.IfStmt) statement {
	condition := c.compileCondition(node.Condition)
	runThen := c.compileBlock(node.Then)
	runElse := c.compileBlock(node.Else)
	return func(s *LState) controlFlow {
		if LVIsFalse(condition(s)) {
			return runElse(s)
		}
		return runThen(s)
	}
}

// compileLoopBody leaves the body's locals in scope.
func (c *compiler) compileLoopBody(nodes []ast.Stmt) statement {
	c.loopDepth++
	body := c.compileStatements(nodes)
	c.loopDepth--
	return func(s *LState) controlFlow {
		s.limits.CheckInterrupt()
		return body(s)
	}
}

func (c *compiler) compileWhile(node *ast.WhileStmt) statement {
	defer c.closeScope(len(c.locals))
	condition := c.compileCondition(node.Condition)
	body := c.compileLoopBody(node.Stmts)
	return func(s *LState) controlFlow {
		for !LVIsFalse(condition(s)) {
			if outcome := body(s); outcome != flowNext {
				return outcome.leaveLoop()
			}
		}
		return flowNext
	}
}

func (c *compiler) compileRepeat(node *ast.RepeatStmt) statement {
	defer c.closeScope(len(c.locals))
	body := c.compileLoopBody(node.Stmts)
	condition := c.compileCondition(node.Condition)
	return func(s *LState) controlFlow {
		for {
			if outcome := body(s); outcome != flowNext || !LVIsFalse(condition(s)) {
				return outcome.leaveLoop()
			}
		}
	}
}

func (c *compiler) compileNumericFor(node *ast.NumberForStmt) statement {
	defer c.closeScope(len(c.locals))
	operands := [3]expression{c.compileExpression(node.Init), c.compileExpression(node.Limit), newConstant(LNumber(1))}
	if node.Step != nil {
		operands[2] = c.compileExpression(node.Step)
	}
	local := c.addLocals(node, node.Name)[0]
	body := c.compileLoopBody(node.Stmts)
	line := node.Line()
	return func(s *LState) controlFlow {
		values := [3]LValue{operands[0](s), operands[1](s), operands[2](s)}
		s.enterLine(line)
		initial := s.checkLoopOperand(values[0], "initial value")
		limit := s.checkLoopOperand(values[1], "limit")
		step := s.checkLoopOperand(values[2], "step")
		// Lua subtracts the step first, which can round the initial value.
		for index := initial - step + step; step > 0 && index <= limit || step <= 0 && index >= limit; index += step {
			s.declareLocal(local, LNumber(index))
			if outcome := body(s); outcome != flowNext {
				return outcome.leaveLoop()
			}
		}
		return flowNext
	}
}

func (s *LState) checkLoopOperand(value LValue, name string) float64 {
	number, isValid := s.ConvertNumber(value)
	if !isValid {
		s.RaiseError("'for' %s must be a number", name)
	}
	return number
}

func (c *compiler) compileGenericFor(node *ast.GenericForStmt) statement {
	// The operands are the iterator function, its state and the control value.
	const operandCount = 3
	defer c.closeScope(len(c.locals))
	pushOperands := c.compileList(node.Exprs)
	locals := c.addLocals(node, node.Names...)
	body := c.compileLoopBody(node.Stmts)
	line := node.Line()
	return func(s *LState) controlFlow {
		start := s.pushAdjusted(pushOperands, operandCount)
		operands := [operandCount]LValue(s.stack[start:])
		for {
			s.stack = append(s.stack[:start], operands[:]...)
			s.enterLine(line)
			s.Call(operandCount-1, len(locals))
			operands[2] = s.stack[start]
			s.declareLocals(locals, start)
			s.resizeStack(start)
			if operands[2] == LNil {
				return flowNext
			}
			if outcome := body(s); outcome != flowNext {
				return outcome.leaveLoop()
			}
		}
	}
}

func (c *compiler) compileReturn(node *ast.ReturnStmt) statement {
	if len(node.Exprs) == 1 {
		if isChunk := c.enclosing.enclosing == nil; isChunk {
			c.permitTracked(node.Exprs[0])
		}
		if call, isCall := node.Exprs[0].(*ast.FuncCallExpr); isCall && !call.AdjustRet {
			return c.compileTailCall(call)
		}
	}
	pushResults := c.compileList(node.Exprs)
	return func(s *LState) controlFlow {
		pushResults(s)
		return flowReturn
	}
}

// compileTailCall keeps the frame while a Go function runs, whose errors name the caller's line.
func (c *compiler) compileTailCall(node *ast.FuncCallExpr) statement {
	pushCall := c.compileCallOperands(node)
	acceptsTracked := c.trackedNodes[node]
	return func(s *LState) controlFlow {
		functionIndex := pushCall(s)
		if s.resolveFunction(functionIndex).prototype != nil {
			return flowTailCall
		}
		s.callAt(functionIndex, acceptsTracked)
		return flowReturn
	}
}
