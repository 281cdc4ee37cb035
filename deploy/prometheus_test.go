package deploy

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// startPrometheus runs prometheus.yaml and alerts.yaml against cluster, with short intervals, and returns its URL.
func startPrometheus(t *testing.T, program string, cluster *localcluster.Cluster) string {
	t.Helper()
	directory := t.TempDir()
	copyFile := func(name string, replacements map[string]string) {
		content, err := os.ReadFile(name)
		require.NoError(t, err)
		for pattern, replacement := range replacements {
			require.Regexp(t, pattern, string(content))
			content = regexp.MustCompile(pattern).ReplaceAllLiteral(content, []byte(replacement))
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	var targets []string
	for _, process := range cluster.Processes {
		targets = append(targets, process.HTTPAddress)
	}
	copyFile("prometheus.yaml", map[string]string{
		`(?s)targets:.*`:              "targets: [" + strings.Join(targets, ", ") + "]\n",
		`scrape_interval: \w+`:        "scrape_interval: 1s",
		`/etc/prometheus/hollowbrook`: filepath.Dir(cluster.GetSecretPath("ca.crt")),
	})
	copyFile("alerts.yaml", map[string]string{`for: \w+`: "for: 0s", `    rules:`: "    interval: 1s\n    rules:"})

	address := selectLoopbackSubnet(t) + ".1:9090"
	process := exec.Command(program, "--config.file", filepath.Join(directory, "prometheus.yaml"),
		"--storage.tsdb.path", directory, "--web.listen-address", address)
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
	return "http://" + address
}

// waitForAlerts waits until Prometheus has evaluated each rule without an error, and check accepts the names of
// those that fire.
func waitForAlerts(t *testing.T, url string, check func(t *assert.CollectT, firing []string)) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get(url + "/api/v1/rules")
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		var result struct {
			Data struct {
				Groups []struct {
					Rules []struct {
						Name, State, Health, LastError string
						Alerts                         []struct{ Annotations map[string]string }
					}
				}
			}
		}
		require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
		require.Len(t, result.Data.Groups, 1)
		var firing []string
		for _, rule := range result.Data.Groups[0].Rules {
			require.Equal(t, "ok", rule.Health, "%s: %s", rule.Name, rule.LastError)
			for _, alert := range rule.Alerts {
				require.NotRegexp(t, `<no value>|<error`, fmt.Sprint(alert.Annotations))
			}
			if rule.State == "firing" {
				firing = append(firing, strings.TrimPrefix(rule.Name, "Hollowbrook"))
			}
		}
		check(t, slices.DeleteFunc(firing, func(name string) bool { return slices.Contains(hostAlerts, name) }))
	}, stepTimeout, pollInterval)
}

// hostAlerts depend on the machine that runs the test.
var hostAlerts = []string{"DiskLow", "SlowOperations"}

func TestPrometheusAlertsFollowTheStateOfACluster(t *testing.T) {
	program := suite.RequireProgram(t, "prometheus")
	cluster := clustertest.Start(t, localcluster.Options{Secure: true})
	url := startPrometheus(t, program, cluster)
	waitForHealth := func() {
		t.Helper()
		waitForAlerts(t, url, func(t *assert.CollectT, firing []string) {
			assert.Equal(t, []string{"NoSpares"}, firing)
		})
	}
	waitForHealth()

	for role, expected := range map[localcluster.Role][]string{
		localcluster.RoleStorage: {"GroupHasNoLeader", "ReplicaDown", "ProcessDown"},
		localcluster.RoleCatalog: {"CatalogHasNoLeader", "ProcessDown"},
	} {
		majority := slices.DeleteFunc(slices.Clone(cluster.Processes), func(process *localcluster.Process) bool {
			return process.Role != role
		})[:2]
		for _, process := range majority {
			require.NoError(t, cluster.Kill(process.Name))
		}
		waitForAlerts(t, url, func(t *assert.CollectT, firing []string) { assert.Subset(t, firing, expected) })
		for _, process := range majority {
			require.NoError(t, cluster.Restart(process.Name))
		}
		waitForHealth()
	}
}
