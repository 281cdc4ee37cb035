package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

// targetFlags name the cluster that a client command talks to.
type targetFlags struct{ endpoints, directory, credentialsFile string }

// clusterTarget is the resolved form of targetFlags.
type clusterTarget struct {
	endpoints       []string
	credentialsFile string // Empty if security is off.
	// local is non-nil if the cluster was named with --dir.
	local *localcluster.Cluster
	// clusterID is that of local. With 0, the endpoints define the cluster.
	clusterID uint64
}

func newLocalTarget(local *localcluster.Cluster) clusterTarget {
	return clusterTarget{
		endpoints: local.Endpoints, credentialsFile: local.CredentialsFile, local: local, clusterID: local.ReadClusterID(),
	}
}

func addTargetFlags(command *cobra.Command) *targetFlags {
	flags := &targetFlags{}
	command.Flags().StringVar(&flags.endpoints, "endpoints", "",
		"catalog nodes as `HOST:PORT,...` (default $HOLLOWBROOK_ENDPOINTS)")
	command.Flags().StringVar(&flags.directory, "dir", "", "`directory` of a local cluster, instead of --endpoints")
	command.Flags().StringVar(&flags.credentialsFile, "credentials", "",
		"credentials `file` (default $HOLLOWBROOK_CREDENTIALS)")
	command.MarkFlagsMutuallyExclusive("endpoints", "dir")
	return flags
}

func (f *targetFlags) resolveTarget() (clusterTarget, error) {
	if f.directory != "" {
		local, err := localcluster.Open(f.directory)
		if err != nil {
			return clusterTarget{}, err
		}
		// Faults restart processes, but "go run" deletes the binary that started the cluster.
		if _, err := os.Stat(local.Executable); err != nil {
			local.Executable, err = os.Executable()
			if err != nil {
				return clusterTarget{}, err
			}
		}
		target := newLocalTarget(local)
		target.credentialsFile = cmp.Or(f.credentialsFile, target.credentialsFile)
		return target, local.CheckRunning()
	}
	list := cmp.Or(f.endpoints, os.Getenv("HOLLOWBROOK_ENDPOINTS"))
	if list == "" {
		return clusterTarget{},
			errors.New(
				"no cluster is named: pass --endpoints HOST:PORT,..., set HOLLOWBROOK_ENDPOINTS, or pass --dir for a local cluster")
	}
	endpoints, err := parseEndpoints(list)
	return clusterTarget{
		endpoints: endpoints, credentialsFile: cmp.Or(f.credentialsFile, os.Getenv("HOLLOWBROOK_CREDENTIALS")),
	}, err
}

// newAdminNetwork returns a network with the target's credentials.
func (t clusterTarget) newAdminNetwork() (*transport.TCP, error) {
	credentials, err := security.Load(t.credentialsFile)
	network := credentials.NewNetwork(transport.RoleAdmin)
	network.SetClusterID(t.clusterID)
	return network, err
}

// newDataClient returns a client that retries each request for timeout. The caller closes it.
func (t clusterTarget) newDataClient(timeout time.Duration) (*client.Client, error) {
	return client.New(client.Config{
		Endpoints: t.endpoints, ClusterID: t.clusterID, CredentialsFile: t.credentialsFile, Timeout: timeout,
	})
}

func parseEndpoints(list string) ([]string, error) {
	endpoints := strings.Split(list, ",")
	for index, endpoint := range endpoints {
		endpoints[index] = strings.TrimSpace(endpoint)
		if _, port, err := net.SplitHostPort(endpoints[index]); err != nil || port == "" {
			return nil, fmt.Errorf("endpoint %q is not HOST:PORT", endpoint)
		}
	}
	return endpoints, nil
}
