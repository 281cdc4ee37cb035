package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// deployment follows docs/operate/install.md on loopback, with the files in deploy.
type deployment struct {
	t                                *testing.T
	executable, directory, endpoints string
}

// startProcess overrides all addresses and paths of the role's example file.
func (d *deployment) startProcess(role, name, zone, address string) {
	process := exec.Command(d.executable, role, "--config", "../../deploy/"+role+".yaml", "--name", name, "--host", name,
		"--zone", zone,
		"--listen", address, "--advertise", address, "--http", "127.0.0.1:0", "--endpoints", d.endpoints, "--credentials",
		filepath.Join(d.directory, "secrets", "node.pem"))
	process.Env = append(os.Environ(), "HOLLOWBROOK_DATA_DIR="+filepath.Join(d.directory, name))
	require.NoError(d.t, process.Start())
	d.t.Cleanup(func() {
		require.NoError(d.t, process.Process.Kill())
		_ = process.Wait() // It reports the signal.
	})
}

func (d *deployment) run(role, line string) (stdout, stderr string, exitCode int) {
	var output, errorOutput bytes.Buffer
	exitCode = Run(append(strings.Fields(line), "--endpoints", d.endpoints, "--credentials",
		filepath.Join(d.directory, "secrets", role+".pem")), &output, &errorOutput)
	return output.String(), errorOutput.String(), exitCode
}

func (d *deployment) mustRun(line string) string {
	d.t.Helper()
	stdout, stderr, exitCode := d.run("admin", line)
	require.Zero(d.t, exitCode, "%s: %s", line, stderr)
	return stdout
}

func readDocument[Document any](d *deployment, line string) (document Document) {
	d.t.Helper()
	require.NoError(d.t, json.Unmarshal([]byte(d.mustRun(line+" --json")), &document))
	return document
}

func startDeployment(t *testing.T) *deployment {
	addresses := []string{suite.ReserveAddress(t), suite.ReserveAddress(t), suite.ReserveAddress(t)}
	d := &deployment{t, clustertest.BuildExecutable(t), t.TempDir(), strings.Join(addresses, ",")}
	require.Zero(t, Run([]string{"cert", filepath.Join(d.directory, "secrets")}, &bytes.Buffer{}, os.Stderr))
	for index, zone := range []string{"a", "b", "c"} {
		d.startProcess("catalog", "catalog-"+zone, zone, addresses[index])
	}
	d.mustRun("init --no-auto-split --replace-after 1h")
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "c1", "c2"} {
		d.startProcess("node", "store-"+name, name[:1], suite.ReserveAddress(t))
	}
	for deadline := time.Now().Add(time.Minute); len(readDocument[documents.Status](d,
		"status").Spares) < 7; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the storage nodes did not register")
	}
	return d
}

func TestThreeZoneDeployment(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	t.Setenv("AWS_ENDPOINT_URL", "")
	d := startDeployment(t)
	requireFailure := func(line, expected string) {
		t.Helper()
		_, stderr, exitCode := d.run("admin", line)
		require.Equal(t, 1, exitCode, line)
		require.Contains(t, stderr, expected)
	}
	require.Contains(t, d.mustRun("init"), "exists already")
	requireFailure("split a", "group add")
	requireFailure("group add store-a1 store-a2 store-b1", `in zone "a"`)
	require.Equal(t, "Created groups: 1 2\n", d.mustRun("group add --count 2"))
	require.Equal(t, "The cluster has enough groups\n", d.mustRun("group add --total 2"))
	requireFailure("settings --leader-zones east", `no node is in zone "east"`)
	require.Regexp(t, `leader zones +a,b,c\n`, d.mustRun("settings --leader-zones c,a,b"))
	require.Regexp(t, `leader zones +all\n`, d.mustRun("settings --leader-zones="))
	status := readDocument[documents.Status](d, "status")
	require.True(t, status.SchedulerPaused)
	for _, group := range status.Groups {
		require.ElementsMatch(t, []string{"a", "b", "c"}, []string{
			group.Replicas[0].Zone, group.Replicas[1].Zone, group.Replicas[2].Zone,
		})
	}
	require.Regexp(t, `replacement +after 1h0m0s`, d.mustRun("status"))

	for index := range 4 {
		d.mustRun(fmt.Sprintf("put seat/%d free", index))
	}
	d.mustRun("prepare seat/ seat0 --groups 2 --until 1h")
	d.mustRun(`split --escaped z\x1b[2J\t --to-group 2`)
	require.Contains(t, d.mustRun("routes"), `z\x1b[2J\t`)
	require.Contains(t, d.mustRun("routes --hex"), "7a1b5b324a09")
	require.Contains(t, d.mustRun("explain seat/3"), "[seat/2, seat0)")
	require.Contains(t, d.mustRun("move --hex 7b --to-group 2"), "already as requested")
	d.mustRun("merge seat/2")
	require.Contains(t, d.mustRun("get seat/3"), "free")
	require.Len(t, readDocument[documents.Routes](d, "routes").Routes, 4)
	require.Len(t, readDocument[documents.Routes](d, "routes --version 1").Routes, 1)
	require.Empty(t, readDocument[documents.Handoffs](d, "handoffs").Handoffs)
	// A new group that is slow to report may also have a skip.
	require.Len(t, readDocument[documents.Decisions](d, "decisions --key zz --action split,move,merge").Decisions, 2)
	require.NotEmpty(t, readDocument[documents.Decisions](d, "decisions --since 10m").Decisions)
	require.Len(t, readDocument[documents.Decisions](d, "decisions --action merge --until 0s").Decisions, 1)
	require.Empty(t, readDocument[documents.Decisions](d, "decisions --until 10m").Decisions)
	requireFailure("decisions --action splits", "is none of split, move")
	require.Regexp(t, `merge +manual`, d.mustRun("decisions"))
	require.Empty(t, readDocument[documents.Decisions](d, "decisions --since 2999-01-01T00:00:00Z").Decisions)
	d.mustRun("scheduler resume")
	require.False(t, readDocument[documents.Status](d, "status").SchedulerPaused)

	d.mustRun("node safe-to-stop --wait catalog-a store-a1 store-a2 store-a3")
	require.Contains(t, d.mustRun("group transfer-leader catalog catalog-c"), "catalog-c leads")
	requireFailure("node safe-to-stop catalog-a catalog-b", "only 1 of its 3")
	requireFailure("node replace store-b1", `in zone "a"`)
	requireFailure("node force-recover 1", "needs no recovery")
	requireFailure("routes --version 999", "version 999 is not available")
	requireFailure("move a --to-group 9", "group 9 does not exist")
	requireFailure("split a --to-group 0", "numbered from 1")
	requireFailure("merge nowhere", "there is no cut")
	requireFailure("split "+strings.Repeat("k", 5000), "the limit is 4097")
	requireFailure("prepare a --groups 2 --until 1h", "START and --prefix")
	requireFailure("prepare a b --prefix --groups 2 --until 1h", "START and --prefix")
	requireFailure("backup gs://bucket/nightly", `unknown scheme "gs"`)
	requireFailure("restore gs://bucket/nightly", `unknown scheme "gs"`)
	requireFailure("backup s3:/bucket/nightly", "must have the form s3://BUCKET/PREFIX")
	for _, command := range []string{"backup", "restore"} {
		requireFailure(command+" s3://bucket/nightly", "needs AWS_ENDPOINT_URL")
		requireFailure(command+" -", "not a standard stream")
	}
	require.NoDirExists(t, "s3:")
	requireFailure("import s3://bucket/seats", "must be a local path")
	requireFailure("export s3://bucket/seats", "must be a local path")
	exported := filepath.Join(t.TempDir(), "exported.jsonl")
	d.mustRun("put exported/1 free")
	require.Contains(t, d.mustRun("export "+exported+" exported/ --prefix"), "Exported 1 key")
	requireFailure("export "+exported, "exists; name a new file")
	d.mustRun("delete exported/1")
	d.mustRun("import " + exported)
	require.Equal(t, `{"key": "exported/1", "value": "free"}`+"\n", d.mustRun("export - exported/ exported0"))
	requireFailure("prepare b a --groups 2 --until 1h", "is empty")
	d.mustRun("prepare row/ --prefix --groups 2 --until 1h --like seat/")
	d.mustRun("prepare hold/ hold0 --groups 2 --until 1h --pattern hold/{u}")
	d.mustRun("prepare box/ box0 --groups 2 --until 1h --pattern box/{i:03} --count 500")
	for _, cut := range []string{"row/2", "hold/8", "box/25"} {
		require.Contains(t, d.mustRun("routes"), cut)
	}
	requireFailure("prepare event/43/ event/430 --groups 2 --until 1h", "--pattern or --like")
	requireFailure("prepare a b --groups 2 --until 1h --pattern c{u}", "is outside")
	requireFailure("prepare a b --groups 2 --until 1h --pattern a{i:3}", "the count must be")
	requireFailure("prepare a b --groups 2 --until 1h --like none/", "no key has this prefix")
	requireFailure("prepare a b --groups 3 --until 1h", "from 1 to 2")
	requireScanImports(d)
	requireFailure("decisions --since yesterday", "neither a duration")

	for _, line := range []string{
		"split q", "scheduler pause", "group drain 1", "node replace store-a1", "node force-recover 1", "init",
	} {
		_, stderr, _ := d.run("write", line)
		require.Contains(t, stderr, "requires role admin", line)
	}
}

// requireScanImports deletes a key with unprintable bytes, and imports it from the records of a scan.
func requireScanImports(d *deployment) {
	d.mustRun(`put --escaped copy/\xff\\ \x00\\ --ttl 1h`)
	original := readDocument[struct{ Records []json.RawMessage }](d, "scan copy/ --prefix").Records
	require.Len(d.t, original, 1)
	path := filepath.Join(d.directory, "copy.jsonl")
	require.NoError(d.t, os.WriteFile(path, original[0], 0o600))
	d.mustRun("delete copy/ --prefix")
	d.mustRun("import " + path)

	var expected recordDocument
	require.NoError(d.t, json.Unmarshal(original[0], &expected))
	imported := readDocument[struct{ Records []recordDocument }](d, "scan copy/ --prefix").Records
	require.Len(d.t, imported, 1)
	expected.Revision = imported[0].Revision
	require.Equal(d.t, expected, imported[0])
	d.mustRun("delete copy/ --prefix")
}
