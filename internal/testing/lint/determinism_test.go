package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// simulatedDirectories hold the packages that run unchanged in the seeded simulation. The paths are
// relative to internal/.
var simulatedDirectories = []string{"access", "base", "consensus", "control", "process", "protocol", "storage"}

// systemPackages are the exceptions: they implement the platform, or serve only real sockets and descriptors.
var systemPackages = []string{
	"access/combiner", "access/gateway", "access/resp", "access/script", "base/platform", "process/httpserver",
	"process/logoutput", "protocol/security", "protocol/transport", "protocol/connlimit",
	"storage/store/engine/internal/blockio",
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
			if qualifier, ok := node.X.(*ast.Ident); ok && qualifier.Name == "time" &&
				slices.Contains(clockFunctions, node.Sel.Name) {
				addViolation(node, "time."+node.Sel.Name)
			}
		}
		return true
	})
	return violations
}

func TestProtocolPackagesAreDeterministic(t *testing.T) {
	for _, directory := range simulatedDirectories {
		for name, described := range listPackages(t, "internal/"+directory) {
			if slices.ContainsFunc(systemPackages, func(system string) bool { return isWithin(name, "internal/"+system) }) {
				continue
			}
			for _, fileName := range described.GoFiles {
				violations := listViolations(t, filepath.Join(described.Dir, fileName), nil)
				require.Empty(t, violations, "use platform.Platform or transport.Network")
			}
		}
	}
}

func TestListViolationsFindsEachConstruct(t *testing.T) {
	const source = "package p\nimport \"net\"\nfunc f() {\ngo f()\n_ = time.Now().Add(time.Second)\n}"
	require.Equal(t, []string{"p.go:2:8: import of net", "p.go:4:1: go statement", "p.go:5:5: time.Now"},
		listViolations(t, "p.go", source))
}
