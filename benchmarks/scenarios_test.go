// Package benchmarks_test keeps the benchmarks' scenario files runnable. It measures nothing.
package benchmarks_test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/cli"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestEveryScenarioPlaysForAMoment(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2})
	paths, err := filepath.Glob("*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(path, func(t *testing.T) {
			played, err := scenario.Load(path, scenario.Scale{Rate: 1, Count: 1})
			require.NoError(t, err)
			rateScale := "2000"
			if played.Datasets[0].MaxValueSize > 1<<16 {
				rateScale = "20"
			}
			var stdout, stderr bytes.Buffer
			exitCode := cli.Run([]string{
				"workload", "run", path, "--dir", cluster.Directory(), "--check", "--json",
				"--duration", "1s", "--count-scale", "0.001", "--rate-scale", rateScale,
			}, &stdout, &stderr)
			require.Zero(t, exitCode, stderr.String())
			var document struct {
				result.Document
				Usage []localcluster.Usage
			}
			require.NoError(t, json.Unmarshal(stdout.Bytes(), &document))
			require.Positive(t, document.Streams[0].Scheduled)
			require.NotEmpty(t, document.Usage)
		})
	}
}
