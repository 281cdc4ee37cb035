package script

import (
	"fmt"
	"slices"
	"strconv"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
)

// The names of the functions that instrumented code calls. No identifier can shadow them.
const (
	hookConcatenate = "(concatenate)"
	hookSetField    = "(set field)"
	hookTable       = "(table)"
	hookTableKey    = "(table key)"
	hookClosure     = "(closure)"
	hookElements    = "(elements)"
)

// maxSyntaxDepth bounds the recursion of the compiler.
const maxSyntaxDepth = 1000

// instrument rewrites a chunk so that concatenations, table constructors, assignments to fields and closures go
// through the hooks. It panics with an error if the chunk is malformed or nested too deeply.
//
// It also avoids constructs that gopher-lua compiles differently from Lua 5.1; TestLanguage has an example of each.
func instrument(chunk []ast.Stmt) []ast.Stmt { return new(rewriter).rewriteBlock(chunk) }

type rewriter struct{ depth int }

func (r *rewriter) enterNode(node ast.PositionHolder) {
	r.depth++
	if r.depth > maxSyntaxDepth {
		panic(fmt.Errorf("line %d: chunk has more than %d syntax levels", node.Line(), maxSyntaxDepth))
	}
}

// locate gives a new node the line of origin.
func locate[T ast.PositionHolder](node T, origin ast.PositionHolder) T {
	node.SetLine(origin.Line())
	node.SetLastLine(max(origin.Line(), origin.LastLine()))
	return node
}

func newName(name string, origin ast.PositionHolder) ast.Expr {
	return locate(&ast.IdentExpr{Value: name}, origin)
}

func newHookCall(hook string, origin ast.PositionHolder, arguments ...ast.Expr) ast.Expr {
	for _, argument := range arguments {
		keepFirstValue(argument)
	}
	return locate(&ast.FuncCallExpr{Func: newName(hook, origin), Args: arguments, AdjustRet: true}, origin)
}

// keepFirstValue has the effect of parentheses around expression.
func keepFirstValue(expression ast.Expr) {
	switch expression := expression.(type) {
	case *ast.FuncCallExpr:
		expression.AdjustRet = true
	case *ast.Comma3Expr:
		expression.AdjustRet = true
	}
}

func (r *rewriter) rewriteBlock(block []ast.Stmt) (rewritten []ast.Stmt) {
	for _, statement := range block {
		r.enterNode(statement)
		// "local function f" differs from "local f = function" only in that the parser sets its last line.
		if local, isLocal := statement.(*ast.LocalAssignStmt); isLocal && local.LastLine() != 0 {
			rewritten = append(rewritten, locate(&ast.LocalAssignStmt{Names: local.Names}, local))
			statement = locate(&ast.AssignStmt{Lhs: []ast.Expr{newName(local.Names[0], local)}, Rhs: local.Exprs}, local)
		}
		rewritten = append(rewritten, r.rewriteStatement(statement))
		r.depth--
	}
	return rewritten
}

func (r *rewriter) rewriteStatement(statement ast.Stmt) ast.Stmt {
	switch s := statement.(type) {
	case *ast.AssignStmt:
		return r.rewriteAssignment(s)
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			method := locate(&ast.StringExpr{Value: s.Name.Method}, s)
			target = locate(&ast.AttrGetExpr{Object: s.Name.Receiver, Key: method}, s)
			s.Func.ParList.Names = append([]string{"self"}, s.Func.ParList.Names...)
		}
		return r.rewriteAssignment(locate(&ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{s.Func}}, s))
	case *ast.LocalAssignStmt:
		r.rewriteList(s.Exprs)
	case *ast.ReturnStmt:
		r.rewriteList(s.Exprs)
	case *ast.FuncCallStmt:
		r.rewriteAll(&s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = r.rewriteBlock(s.Stmts)
	case *ast.WhileStmt:
		r.rewriteAll(&s.Condition)
		s.Stmts = r.rewriteBlock(s.Stmts)
	case *ast.RepeatStmt:
		r.rewriteAll(&s.Condition)
		s.Stmts = r.rewriteBlock(s.Stmts)
	case *ast.IfStmt:
		r.rewriteAll(&s.Condition)
		s.Then = r.rewriteBlock(s.Then)
		s.Else = r.rewriteBlock(s.Else)
	case *ast.NumberForStmt:
		r.rewriteAll(&s.Init, &s.Limit, &s.Step)
		for _, bound := range []*ast.Expr{&s.Init, &s.Limit, &s.Step} {
			*bound = convertToNumber(*bound)
		}
		s.Stmts = r.rewriteBlock(s.Stmts)
	case *ast.GenericForStmt:
		r.rewriteList(s.Exprs)
		s.Stmts = r.rewriteBlock(s.Stmts)
	}
	return statement
}

// convertToNumber makes a loop accept a bound that is a string, such as ARGV[1].
func convertToNumber(bound ast.Expr) ast.Expr {
	if _, isNumber := bound.(*ast.NumberExpr); isNumber || bound == nil {
		return bound
	}
	one := locate(&ast.NumberExpr{Value: "1"}, bound)
	return locate(&ast.ArithmeticOpExpr{Operator: "*", Lhs: bound, Rhs: one}, bound)
}

// rewriteAssignment evaluates all operands into new locals, and then assigns those one by one.
func (r *rewriter) rewriteAssignment(s *ast.AssignStmt) ast.Stmt {
	r.rewriteList(s.Rhs)
	operands := locate(&ast.LocalAssignStmt{}, s)
	addOperand := func() ast.Expr {
		operands.Names = append(operands.Names, "(operand "+strconv.Itoa(len(operands.Names))+")")
		return newName(operands.Names[len(operands.Names)-1], s)
	}
	for _, target := range s.Lhs {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			r.rewriteAll(&field.Object, &field.Key)
			operands.Exprs = append(operands.Exprs, field.Object, field.Key)
			field.Object = addOperand()
			field.Key = addOperand()
		}
	}
	operands.Exprs = append(operands.Exprs, s.Rhs...)
	block := make([]ast.Stmt, 1+len(s.Lhs))
	block[0] = operands
	for index, target := range s.Lhs {
		value := addOperand()
		var store ast.Stmt = &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{value}}
		if field, isField := target.(*ast.AttrGetExpr); isField {
			store = &ast.FuncCallStmt{Expr: newHookCall(hookSetField, s, field.Object, field.Key, value)}
		}
		block[len(s.Lhs)-index] = locate(store, s) // Lua assigns from right to left.
	}
	return locate(&ast.DoBlockStmt{Stmts: block}, s)
}

func (r *rewriter) rewriteList(expressions []ast.Expr) {
	for index := range expressions {
		r.rewriteAll(&expressions[index])
	}
}

func (r *rewriter) rewriteAll(expressions ...*ast.Expr) {
	for _, expression := range expressions {
		if *expression != nil {
			r.enterNode(*expression)
			*expression = r.rewriteExpression(*expression)
			r.depth--
		}
	}
}

func (r *rewriter) rewriteExpression(expression ast.Expr) ast.Expr {
	switch e := expression.(type) {
	case *ast.NumberExpr:
		// gopher-lua reads a leading zero as the prefix of an octal number.
		number, isValid := parseNumber(e.Value)
		if !isValid {
			panic(fmt.Errorf("line %d: malformed number near '%s'", e.Line(), e.Value))
		}
		e.Value = strconv.FormatFloat(number, 'e', -1, 64)
	case *ast.AttrGetExpr:
		r.rewriteAll(&e.Object, &e.Key)
	case *ast.FuncCallExpr:
		r.rewriteAll(&e.Func, &e.Receiver)
		r.rewriteList(e.Args)
	case *ast.LogicalOpExpr:
		r.rewriteAll(&e.Lhs, &e.Rhs)
	case *ast.RelationalOpExpr:
		r.rewriteAll(&e.Lhs, &e.Rhs)
	case *ast.ArithmeticOpExpr:
		r.rewriteAll(&e.Lhs, &e.Rhs)
	case *ast.UnaryMinusOpExpr:
		r.rewriteAll(&e.Expr)
	case *ast.UnaryNotOpExpr:
		r.rewriteAll(&e.Expr)
	case *ast.UnaryLenOpExpr:
		r.rewriteAll(&e.Expr)
	case *ast.StringConcatOpExpr:
		var operands []ast.Expr
		for link := e; link != nil; link, _ = expression.(*ast.StringConcatOpExpr) {
			operands = append(operands, link.Lhs)
			expression = link.Rhs
		}
		operands = append(operands, expression)
		r.rewriteList(operands)
		return newHookCall(hookConcatenate, e, operands...)
	case *ast.TableExpr:
		return r.rewriteTable(e)
	case *ast.FunctionExpr:
		e.Stmts = r.rewriteBlock(e.Stmts)
		return newHookCall(hookClosure, e, e)
	}
	return expression
}

func (r *rewriter) rewriteTable(table *ast.TableExpr) ast.Expr {
	for _, field := range table.Fields {
		r.rewriteAll(&field.Key, &field.Value)
		if field.Key == nil {
			continue
		}
		keepFirstValue(field.Value)
		if _, isString := field.Key.(*ast.StringExpr); !isString {
			field.Key = newHookCall(hookTableKey, table, field.Key)
		}
	}
	if count := len(table.Fields); count > 0 && table.Fields[count-1].Key == nil {
		switch last := table.Fields[count-1]; last.Value.(type) {
		case *ast.FuncCallExpr, *ast.Comma3Expr:
			last.Value = newElementsCall(table, last.Value)
		}
	}
	avoidFullFlush(table)
	fieldCount := locate(&ast.NumberExpr{Value: strconv.Itoa(len(table.Fields))}, table)
	return newHookCall(hookTable, table, table, fieldCount)
}

// newElementsCall returns an expression with all the values of elements.
func newElementsCall(table *ast.TableExpr, elements ...ast.Expr) ast.Expr {
	return locate(&ast.FuncCallExpr{Func: newName(hookElements, table), Args: elements}, table)
}

// avoidFullFlush rewrites a long constructor. The compiler stores the elements in groups of lua.FieldsPerFlush,
// and overwrites a full group if a keyed field or a call with several results follows it.
func avoidFullFlush(table *ast.TableExpr) {
	hasKey := func(field *ast.Field) bool { return field.Key != nil }
	elements := slices.DeleteFunc(slices.Clone(table.Fields), hasKey)
	if len(elements) < lua.FieldsPerFlush {
		return
	}
	last := elements[len(elements)-1]
	if last != table.Fields[len(table.Fields)-1] {
		keepFirstValue(last.Value)
	}
	if len(elements)%lua.FieldsPerFlush == 1 {
		previous := elements[len(elements)-2]
		previous.Value = newElementsCall(table, previous.Value, last.Value)
		elements = elements[:len(elements)-1]
	}
	keyed := slices.DeleteFunc(table.Fields, func(field *ast.Field) bool { return !hasKey(field) })
	table.Fields = slices.Concat(keyed, elements)
}
