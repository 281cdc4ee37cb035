package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
)

const credentialsSummary = `node.pem	--credentials of storage and catalog nodes
gateway.pem	--credentials of gateways
read.pem, write.pem, admin.pem	--credentials of clients and commands
read.password, write.password, admin.password	for Redis AUTH, the dashboard and profiles
metrics.password	for Prometheus; it reads nothing else
passwords.pem	--passwords of servers whose certificates another authority issues
ca.crt	lets Redis clients and browsers verify the servers
ca.key	renews the certificates; keep it off the cluster's machines
`

func newCertCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "cert DIRECTORY", Short: "Create or renew a cluster's certificates and passwords", Args: cobra.ExactArgs(1),
		Example: "  hollowbrook cert secrets --hosts '*.db.example.com,192.0.2.10'",
	}
	command.AddCommand(newRevokeCommand())
	hosts := command.Flags().StringSlice("hosts", nil,
		"names and addresses under which browsers and Redis clients reach the servers (default: the previous ones)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := security.Create(arguments[0], *hosts); err != nil {
			return err
		}
		return printResult(command, map[string]string{"directory": arguments[0]}, func(output io.Writer) {
			fmt.Fprintf(output, "Wrote to %s:\n%s", arguments[0], credentialsSummary)
		})
	}
	return command
}
