package lint

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// allowedImports lists, for each directory of internal/ and for the public client, the directories and
// packages of this module that its non-test code may import besides its own.
var allowedImports = map[string][]string{
	"base":      {},
	"protocol":  {"base"},
	"consensus": {"base", "protocol"},
	"process":   {"base", "protocol", "consensus"},
	"storage":   {"base", "protocol", "consensus", "process", "access/dispatch"},
	"control":   {"base", "protocol", "consensus", "process"},
	"access":    {"base", "protocol"},
	"client":    {"base", "protocol", "access/coordinator", "access/dispatch", "access/relay", "access/watch"},
	"operator":  {"base", "protocol", "client", "access/watch"},
	"testing":   {"base", "protocol", "storage/sampler", "control", "access", "client", "operator"},
	"cli": {
		"base", "protocol", "process", "storage/node", "control", "access/gateway", "client", "operator", "testing",
		"scenarios",
	},
}

// listForbiddenImports returns the imports of this module that the package called name may not have.
func listForbiddenImports(name string, imports []string) []string {
	directory, _, _ := strings.Cut(strings.TrimPrefix(name, "internal/"), "/")
	allowed := append([]string{directory}, allowedImports[directory]...)
	return slices.DeleteFunc(slices.Clone(imports), func(importPath string) bool {
		imported, isLocal := strings.CutPrefix(importPath, modulePrefix)
		imported = strings.TrimPrefix(imported, "internal/")
		return !isLocal || slices.ContainsFunc(allowed, func(prefix string) bool { return isWithin(imported, prefix) })
	})
}

func isWithin(name, directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }

func TestImportsAreAllowed(t *testing.T) {
	for _, directory := range []string{"internal", "client"} {
		for name, described := range listPackages(t, directory) {
			require.Empty(t, listForbiddenImports(name, described.Imports), "imports of %s", name)
		}
	}
}

// State machines and the policy are functions of their input, so they must not reach the network.
func TestStateMachinesImportNoNetworkPackage(t *testing.T) {
	packages := listPackages(t, "internal")
	networkPackages := []string{"consensus/replication", "protocol/api", "protocol/rpc", "protocol/transport"}
	for _, name := range []string{
		"consensus/election", "consensus/membership", "consensus/recovery", "consensus/statemachine",
		"control/catalog", "control/planning", "control/scheduler", "protocol/wire",
		"storage/dedup", "storage/feed", "storage/ownership", "storage/store", "storage/transactions",
	} {
		for _, forbidden := range networkPackages {
			importPath := path.Join(modulePrefix, "internal", forbidden)
			require.NotContains(t, packages["internal/"+name].Imports, importPath, "imports of %s", name)
		}
	}
}

func TestListForbiddenImportsFindsAnImport(t *testing.T) {
	store := modulePrefix + "internal/storage/store"
	imports := []string{"fmt", modulePrefix + "internal/protocol/wire", store}
	require.Equal(t, []string{store}, listForbiddenImports("internal/access/gateway", imports))
	require.Equal(t, imports[1:], listForbiddenImports("internal/unlisted", imports))
}
