package cli

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/hollowbrook/hollowbrook/internal/control/controller"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/operator/dashboard"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const dashboardHistoryFile = "load-history"

func newCatalogCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "catalog", Short: "Run a catalog node, with the dashboard on --http", Args: cobra.NoArgs,
		Example: "  hollowbrook catalog --data-dir /var/lib/hollowbrook --listen 0.0.0.0:7000 --advertise catalog-1:7000 " +
			"\\\n" +
			"    --http 0.0.0.0:8000 --zone a --endpoints catalog-1:7000,catalog-2:7000,catalog-3:7000 --credentials node.pem",
	}
	flags := addReplicaFlags(command, "127.0.0.1:7000")
	maxOutage := command.Flags().Duration("max-unattended-outage", 0,
		"longest reboot of all machines that needs no \"hollowbrook clock accept\"; fast clocks can expire keys that early")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *maxOutage < 0 {
			return fmt.Errorf("--max-unattended-outage %s is negative", *maxOutage)
		}
		prepared, config, err := flags.prepareReplica(command, func() int { return transport.MaxClientCount })
		if err != nil {
			return err
		}
		config.MaxUnattendedOutage = *maxOutage
		ctx := command.Context()
		running, err := controller.Start(config)
		if err != nil {
			return explainStartError(err)
		}
		var page http.Handler
		if flags.httpAddress != "" {
			network := prepared.credentials.NewNetwork(transport.RoleRead)
			// This node names the leader even after all configured endpoints have been replaced.
			endpoints := prepared.endpointList
			if !slices.Contains(endpoints, config.AdvertiseAddress) {
				endpoints = append(slices.Clone(endpoints), config.AdvertiseAddress)
			}
			page = dashboard.Start(ctx, dashboard.Config{
				Source:      admin.New(admin.Config{Endpoints: endpoints, Network: network}),
				HistoryFile: filepath.Join(config.Directory, dashboardHistoryFile), Logger: config.Logger,
			})
		}
		return prepared.serveUntilDone(ctx, running, page)
	}
	return command
}
