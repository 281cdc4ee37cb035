package lua

import (
	"fmt"
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

const (
	// maxSyntaxDepth bounds the recursion of the compiler, and that of the evaluator within one call.
	maxSyntaxDepth = 1000
	// maxLocalCount is Lua's bound of the locals that are in scope in one function.
	maxLocalCount = 200
	// syntaxNodeBytes is the memory of one compiled statement or expression.
	syntaxNodeBytes = 96
)

// FunctionProto is a compiled function. It is immutable.
type FunctionProto struct {
	body       statement
	parameters []*localVariable
	// captures holds the source of each upvalue in the enclosing function.
	captures               []variable
	slotCount, syntaxDepth int
}

type localVariable struct {
	name string
	slot int
	// isCaptured is final only once the variable's scope is compiled, so the evaluator reads it at each access.
	isCaptured bool
}

// variable is a local, or an upvalue if local is nil.
type variable struct {
	local        *localVariable
	upvalueIndex int
}

// compiler compiles one function.
type compiler struct {
	enclosing *compiler
	prototype *FunctionProto
	// locals holds the variables in scope, by slot.
	locals     []*localVariable
	hasVarargs bool
	// depth counts the levels of the syntax tree within the function, and outerDepth those around it.
	depth, outerDepth int
	loopDepth         int
	nodeCount         int
	// gotoAlias is the argument of adaptSource.
	gotoAlias string
	constants constantTable
	// trackedNodes has the expressions that may result in a [Tracked].
	trackedNodes map[ast.Expr]bool
}

// Compile returns the function of a chunk, and an estimate of its memory in bytes.
func Compile(source string) (prototype *FunctionProto, size int, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s: %v", ChunkName, cause)
		}
	}()
	root := compiler{gotoAlias: getGotoAlias(source)}
	statements, err := parse.Parse(strings.NewReader(adaptSource(source, root.gotoAlias)), ChunkName)
	if err != nil {
		return nil, 0, err
	}
	prototype = root.compileFunction(&ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true}, Stmts: statements})
	return prototype, root.nodeCount * syntaxNodeBytes, nil
}

// refuseNode ends the compilation with an error.
func refuseNode(node ast.PositionHolder, format string, arguments ...any) {
	panic(fmt.Sprintf("line %d: %s", node.Line(), fmt.Sprintf(format, arguments...)))
}

func (c *compiler) enterNode(node ast.PositionHolder) {
	c.nodeCount++
	c.depth++
	c.prototype.syntaxDepth = max(c.prototype.syntaxDepth, c.depth)
	if c.outerDepth+c.depth > maxSyntaxDepth {
		refuseNode(node, "chunk has more than %d syntax levels", maxSyntaxDepth)
	}
}

func (c *compiler) leaveNode() { c.depth-- }

func (c *compiler) compileFunction(node *ast.FunctionExpr) *FunctionProto {
	prototype := &FunctionProto{}
	inner := &compiler{
		enclosing: c, prototype: prototype, hasVarargs: node.ParList.HasVargs, outerDepth: c.outerDepth + c.depth,
		gotoAlias: c.gotoAlias, constants: newConstantTable(), trackedNodes: map[ast.Expr]bool{},
	}
	prototype.parameters = inner.addLocals(node, node.ParList.Names...)
	prototype.body = inner.compileBlock(node.Stmts)
	c.nodeCount += inner.nodeCount + 2 + len(prototype.captures)
	return prototype
}

// addLocals brings new variables into scope.
func (c *compiler) addLocals(node ast.PositionHolder, names ...string) []*localVariable {
	if len(c.locals)+len(names) > maxLocalCount {
		refuseNode(node, "function has more than %d local variables", maxLocalCount)
	}
	for _, name := range names {
		c.locals = append(c.locals, &localVariable{name: name, slot: len(c.locals)})
	}
	c.nodeCount += len(names)
	c.prototype.slotCount = max(c.prototype.slotCount, len(c.locals))
	return slices.Clone(c.locals[len(c.locals)-len(names):])
}

// closeScope keeps only the first localCount variables in scope.
func (c *compiler) closeScope(localCount int) { c.locals = c.locals[:localCount] }

// resolveName finds the variable called name, and captures it if it belongs to an enclosing function.
func (c *compiler) resolveName(name string) (resolved variable, isGlobal bool) {
	for _, local := range slices.Backward(c.locals) {
		if local.name == name {
			return variable{local: local}, false
		}
	}
	if c.enclosing == nil {
		return variable{}, true
	}
	source, isGlobal := c.enclosing.resolveName(name)
	if isGlobal {
		return variable{}, true
	}
	if source.local != nil {
		source.local.isCaptured = true
	}
	if !slices.Contains(c.prototype.captures, source) {
		c.prototype.captures = append(c.prototype.captures, source)
	}
	if len(c.prototype.captures) > maxLocalCount {
		panic(fmt.Sprintf("function has more than %d upvalues", maxLocalCount))
	}
	return variable{upvalueIndex: slices.Index(c.prototype.captures, source)}, false
}

// findLocal returns the local of this function that node names, or nil.
func (c *compiler) findLocal(node ast.Expr) *localVariable {
	name, isName := node.(*ast.IdentExpr)
	if !isName {
		return nil
	}
	resolved, _ := c.resolveName(name.Value)
	return resolved.local
}

// declareLocal creates a new instance of local. Closures keep the instance that they captured.
func (s *LState) declareLocal(local *localVariable, value LValue) {
	if local.isCaptured {
		value = &upvalue{value}
	}
	s.stack[s.frame.base+local.slot] = value
}

// declareLocals takes the values from stack index start on.
func (s *LState) declareLocals(locals []*localVariable, start int) {
	for index, local := range locals {
		s.declareLocal(local, s.stack[start+index])
	}
}

// locateVariable returns the storage of v, which is valid until the next push.
func (s *LState) locateVariable(v variable) *LValue {
	if v.local == nil {
		return &s.frame.function.upvalues[v.upvalueIndex].LValue
	}
	slot := &s.stack[s.frame.base+v.local.slot]
	if v.local.isCaptured {
		return &(*slot).(*upvalue).LValue
	}
	return slot
}
