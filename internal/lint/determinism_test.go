package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// protocolPackages run unchanged in the seeded simulation. The paths are relative to internal/.
var protocolPackages = []string{
	"admission", "api", "catalog", "controller", "datapath", "dispatch", "durable", "handoff", "identity", "keyspace", "node", "ownership",
	"planning", "relay", "replication", "rpc", "sampler", "scheduler", "server", "session", "sketch", "store", "store/cache", "store/lookup", "wal", "wire",
}

var (
	forbiddenImports = []string{"net", "net/http", "math/rand", "math/rand/v2", "crypto/rand"}
	// time.Sleep is allowed: it delays the caller, and no result depends on it.
	clockFunctions = []string{"Now", "Since", "Until", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"}
)

// listViolations returns the constructs in a Go file that bypass the platform and the transport.
// If source is nil, it reads the file at filePath.
func listViolations(t *testing.T, filePath string, source any) (violations []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, filePath, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	addViolation := func(node ast.Node, construct string) {
		violations = append(violations, files.Position(node.Pos()).String()+": "+construct)
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			addViolation(node, "go statement")
		case *ast.ImportSpec:
			if importPath, _ := strconv.Unquote(node.Path.Value); slices.Contains(forbiddenImports, importPath) {
				addViolation(node, "import of "+importPath)
			}
		case *ast.SelectorExpr:
			if qualifier, ok := node.X.(*ast.Ident); ok && qualifier.Name == "time" && slices.Contains(clockFunctions, node.Sel.Name) {
				addViolation(node, "time."+node.Sel.Name)
			}
		}
		return true
	})
	return violations
}

func TestProtocolPackagesAreDeterministic(t *testing.T) {
	for _, name := range protocolPackages {
		filePaths, err := filepath.Glob(path.Join("..", name, "*.go"))
		require.NoError(t, err)
		require.NotEmpty(t, filePaths, name)
		for _, filePath := range filePaths {
			if !strings.HasSuffix(filePath, "_test.go") {
				require.Empty(t, listViolations(t, filePath, nil), "use platform.Platform or transport.Network")
			}
		}
	}
}

func TestListViolationsFindsEachConstruct(t *testing.T) {
	const source = "package p\nimport \"net\"\nfunc f() {\ngo f()\n_ = time.Now().Add(time.Second)\n}"
	require.Equal(t, []string{"p.go:2:8: import of net", "p.go:4:1: go statement", "p.go:5:5: time.Now"}, listViolations(t, "p.go", source))
}
