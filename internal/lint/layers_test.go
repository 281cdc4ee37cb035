package lint

import (
	"go/build"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/hollowbrook/hollowbrook/internal/"

var (
	serverPackages  = []string{"admission", "catalog", "controller", "datapath", "handoff", "node", "ownership", "replication", "session", "store", "wal"}
	policyPackages  = []string{"planning", "scheduler"}
	networkPackages = []string{"api", "dispatch", "rpc", "transport"}
)

// layers lists the packages that each of some packages must not import. The paths are relative to internal/.
var layers = []struct{ packages, forbidden []string }{
	{[]string{"../client", "admin", "backup", "checker", "dashboard", "dispatch", "gateway", "relay", "workload"}, slices.Concat(serverPackages, policyPackages)},
	{[]string{"keyspace", "wire"}, slices.Concat(serverPackages, policyPackages, networkPackages, []string{"platform"})},
	{[]string{"replication", "wal"}, slices.Concat(policyPackages, []string{"catalog", "keyspace", "ownership", "store"})},
	{[]string{"catalog", "ownership", "session", "store", "store/cache", "store/lookup"}, slices.Concat(policyPackages, networkPackages)},
	{[]string{"admission", "datapath", "handoff", "node", "sampler", "sketch"}, policyPackages},
	{policyPackages, slices.Concat(networkPackages, []string{"platform", "replication"})},
}

func listForbiddenImports(t *testing.T, name string, forbidden []string) []string {
	described, err := build.ImportDir(filepath.Join("..", name), 0)
	require.NoError(t, err)
	return slices.DeleteFunc(described.Imports, func(importPath string) bool {
		imported, isInternal := strings.CutPrefix(importPath, internalPrefix)
		return !isInternal || !slices.Contains(forbidden, imported)
	})
}

func TestImportsStayWithinLayers(t *testing.T) {
	for _, layer := range layers {
		for _, name := range layer.packages {
			require.Empty(t, listForbiddenImports(t, name, layer.forbidden), "imports of %s", name)
		}
	}
}

func TestListForbiddenImportsFindsAnImport(t *testing.T) {
	require.Equal(t, []string{internalPrefix + "scheduler"}, listForbiddenImports(t, "planning", []string{"scheduler", "store"}))
}
