package platform

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestCPUQuotaIsTheLowestOfTheVisibleCgroups(t *testing.T) {
	for name, test := range map[string]struct {
		memberships string
		limits      map[string]string
		expected    float64
	}{
		"no cgroup":         {expected: math.Inf(1)},
		"no limit":          {"0::/a\n", map[string]string{"a/cpu.max": "max 100000\n"}, math.Inf(1)},
		"private namespace": {"0::/\n", map[string]string{"cpu.max": "50000 100000\n"}, 0.5},
		"lower ancestor": {
			"0::/a/b\n", map[string]string{"a/cpu.max": "150000 100000\n", "a/b/cpu.max": "400000 100000\n"}, 1.5,
		},
		"version 1 in a container": {
			"4:cpuset:/other\n3:cpu,cpuacct:/docker/1\n0::/\n",
			map[string]string{
				"cpu/cpu.cfs_quota_us": "100000\n", "cpu/cpu.cfs_period_us": "100000\n",
				"cpu/other/cpu.cfs_quota_us": "1000\n", "cpu/other/cpu.cfs_period_us": "100000\n",
			},
			1,
		},
		"version 1 without a limit": {
			"1:cpu:/\n", map[string]string{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, math.Inf(1),
		},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.memberships)}}
		for file, content := range test.limits {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(content)}
		}
		require.Equal(t, test.expected, readCPUQuota(root), name)
	}
}
