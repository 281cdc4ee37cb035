package cli

import (
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

const leaderZonesUsage = "keep all leaders in these `zones`, such as the one with the clients; \"\" is all zones"

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "settings", Short: "Show or change the cluster's settings", Args: cobra.NoArgs,
		Example: "  hollowbrook settings\n  hollowbrook settings --idempotency-retention 1h",
	}
	flags := command.Flags()
	flags.Duration("idempotency-retention", 0, "how long a repeat with an idempotency key returns the first result")
	flags.Duration("history-retention", 0, "how long the catalog keeps decisions and old versions of the routes")
	leaderZones := flags.StringSlice("leader-zones", nil, leaderZonesUsage)
	getChanged := func(name string) *time.Duration {
		if value, _ := flags.GetDuration(name); flags.Changed(name) {
			return &value
		}
		return nil
	}
	return setAdminAction(command, func(ctx context.Context, call adminCall) error {
		idempotency := getChanged("idempotency-retention")
		history := getChanged("history-retention")
		if idempotency != nil || history != nil {
			if err := call.client.SetRetentions(ctx, idempotency, history); err != nil {
				return err
			}
		}
		if flags.Changed("leader-zones") {
			if err := call.client.SetLeaderZones(ctx, *leaderZones); err != nil {
				return err
			}
		}
		status, err := call.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return printResult(command, status.ClusterSettings, func(output io.Writer) {
			printRow(output, "cluster version", status.ClusterVersion)
			printRow(output, "idempotency retention", convertSeconds(status.IdempotencyRetentionSeconds))
			printRow(output, "history retention", convertSeconds(status.HistoryRetentionSeconds))
			printRow(output, "leader zones", cmp.Or(strings.Join(status.LeaderZones, ","), "all"))
		})
	})
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
