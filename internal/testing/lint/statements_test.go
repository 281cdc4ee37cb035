package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// isExchange reports whether a value of assignment reads another of its targets, as in a swap.
func isExchange(assignment *ast.AssignStmt) bool {
	for targetIndex, target := range assignment.Lhs {
		for valueIndex, value := range assignment.Rhs {
			if valueIndex != targetIndex && strings.Contains(types.ExprString(value), types.ExprString(target)) {
				return true
			}
		}
	}
	return false
}

// hasEffect reports whether the header statement of an if or a switch does more than declare variables.
func hasEffect(header ast.Stmt) bool {
	assignment, isAssignment := header.(*ast.AssignStmt)
	return header != nil && (!isAssignment || assignment.Tok != token.DEFINE)
}

// listCompressedStatements returns the statements of a Go file that do several things at once.
// If source is nil, it reads the file at filePath.
func listCompressedStatements(t *testing.T, filePath string, source any) (violations []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, filePath, source, parser.ParseComments|parser.SkipObjectResolution)
	require.NoError(t, err)
	if ast.IsGenerated(file) {
		return nil
	}
	report := func(node ast.Node, isViolation bool, construct string) {
		if isViolation {
			violations = append(violations, files.Position(node.Pos()).String()+": "+construct)
		}
	}
	checkStatements := func(statements []ast.Stmt) {
		for _, statement := range statements {
			if assignment, isAssignment := statement.(*ast.AssignStmt); isAssignment {
				report(assignment, len(assignment.Rhs) > 1 && !isExchange(assignment), "several assignments")
			}
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.BlockStmt:
			checkStatements(node.List)
		case *ast.CaseClause:
			checkStatements(node.Body)
		case *ast.CommClause:
			checkStatements(node.Body)
		case *ast.IfStmt:
			report(node, hasEffect(node.Init), "effect in a header")
		case *ast.SwitchStmt:
			report(node, hasEffect(node.Init), "effect in a header")
		}
	}
	return violations
}

func TestEachStatementDoesOneThing(t *testing.T) {
	var violations []string
	for _, directory := range []string{"benchmarks", "client", "cmd", "deploy", "examples", "internal"} {
		for _, described := range listPackages(t, directory) {
			names := slices.Concat(described.GoFiles, described.TestGoFiles, described.XTestGoFiles, described.IgnoredGoFiles)
			for _, name := range names {
				violations = append(violations, listCompressedStatements(t, filepath.Join(described.Dir, name), nil)...)
			}
		}
	}
	require.Zero(t, len(violations), strings.Join(violations, "\n"))
}

func TestListCompressedStatementsFindsEachConstruct(t *testing.T) {
	const source = "package p\nfunc f() {\nx, y = 1, 2\nx, y = y, x\nif g(); x {\n}\nif z := g(); z {\n}\n}"
	expected := []string{"p.go:3:1: several assignments", "p.go:5:1: effect in a header"}
	require.Equal(t, expected, listCompressedStatements(t, "p.go", source))
}
