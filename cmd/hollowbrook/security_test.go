package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/cli"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// runCommand returns the exit code and all output of a command line.
func runCommand(arguments ...string) (int, string) {
	var stdout, stderr bytes.Buffer
	exitCode := cli.Run(arguments, &stdout, &stderr)
	return exitCode, stdout.String() + stderr.String()
}

// closeCause receives the end of a connection.
type closeCause chan error

func (closeCause) HandleFrame(transport.Conn, transport.Kind, []byte) error { return nil }
func (c closeCause) HandleClose(_ transport.Conn, cause error)              { c <- cause }

func TestSecureClusterRefusesUnauthorizedRequests(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, Secure: true})
	foreignSecrets := t.TempDir()
	require.NoError(t, security.Create(foreignSecrets, nil))
	read := cluster.GetSecretPath("read.pem")
	write := cluster.GetSecretPath("write.pem")
	admin := cluster.GetSecretPath("admin.pem")
	foreign := filepath.Join(foreignSecrets, "admin.pem")

	for _, test := range []struct{ credentials, command, expectedError string }{
		{write, "put key 1", ""},
		{read, "get key", ""},
		{read, "status", ""},
		{admin, "split key --to-group 2", ""},
		{admin, "clock accept", ""},
		{read, "put key 2", "permission denied"},
		{read, "delete key", "permission denied"},
		{read, "increment key", "permission denied"},
		{write, "move key --to-group 1", "requires role admin"},
		{write, "scheduler pause", "requires role admin"},
		{write, "group drain 1", "requires role admin"},
		{write, "node replace node-1-1", "requires role admin"},
		{"", "get key", "requires credentials"},
		{"", "status", "requires credentials"},
		{foreign, "get key", "another cluster"},
		{foreign, "status", "another cluster"},
	} {
		exitCode, output := runCommand(append(strings.Fields(test.command), "--endpoints",
			strings.Join(cluster.Endpoints, ","), "--credentials", test.credentials)...)
		require.Equal(t, test.expectedError != "", exitCode != 0, "%+v: %s", test, output)
		require.Contains(t, output, test.expectedError, "%+v", test)
	}
	_, value := runCommand("get", "key", "--dir", cluster.Directory())
	require.Equal(t, "1\n", value)

	checkNodeMessagesAreRefused(t, cluster)
	checkLogsNameCallers(t, cluster)
	checkLogsHoldNoPassword(t, cluster)
}

// checkLogsNameCallers waits for each line, because a process queues its log while its disk stalls.
func checkLogsNameCallers(t *testing.T, cluster *localcluster.Cluster) {
	requireLine := func(pattern string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			var logs []byte
			for _, process := range cluster.Processes {
				log, err := os.ReadFile(process.LogFile)
				require.NoError(collect, err)
				logs = append(logs, log...)
			}
			require.Regexp(collect, pattern, string(logs))
		}, time.Minute, 10*time.Millisecond)
	}
	for _, expected := range []string{
		`"operator call".*"method":"ChangeManually".*"caller":"127.0.0.1:\d+ \(admin.pem, serial \w+\)","succeeded":true`,
		`"operator call".*"method":"AcceptClock"`,
		`"refused a call".*"role":"write","caller":"127.0.0.1:\d+ \(write.pem`,
		`"refused a connection".*"peer":"127.0.0.1:\d+"`,
	} {
		requireLine(expected)
	}
}

func checkNodeMessagesAreRefused(t *testing.T, cluster *localcluster.Cluster) {
	credentials, err := security.Load(cluster.CredentialsFile)
	require.NoError(t, err)
	host := platform.New()
	network := credentials.NewNetwork(transport.RoleNode)
	calls := rpc.NewClient(host, network, host.NewExecutor("test"))
	defer calls.Close()
	for name, methods := range map[string][]string{
		"catalog-1": {api.RegisterNode.Name, api.ReportGroup.Name},
		"node-1-1":  {api.DirectGroup.Name, api.ReleaseSpan.Name, api.ExportSpan.Name, api.DeleteSpan.Name},
	} {
		process, err := cluster.FindProcess(name)
		require.NoError(t, err)
		for _, method := range methods {
			_, err := rpc.Invoke(t.Context(), rpc.NewGroup(calls, []string{process.Address}, time.Minute),
				rpc.Method[*emptypb.Empty, *emptypb.Empty]{Name: method}, &emptypb.Empty{}, time.Minute)
			require.ErrorContains(t, err, "requires role node", method)
		}
		closed := make(closeCause, 1)
		network.Dial(process.Address, closed).Send(transport.KindRaft, nil)
		require.NotErrorIs(t, <-closed, transport.ErrNotConnected, "a Raft frame closes the established connection")
	}
}

func checkLogsHoldNoPassword(t *testing.T, cluster *localcluster.Cluster) {
	password, err := os.ReadFile(cluster.GetSecretPath("admin.password"))
	require.NoError(t, err)
	for _, process := range cluster.Processes {
		log, err := os.ReadFile(process.LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(log), strings.TrimSpace(string(password)))
		require.NotContains(t, string(log), "PRIVATE KEY")
	}
}

func TestProcessesRefuseOtherAddressesWithoutCredentials(t *testing.T) {
	for _, arguments := range [][]string{
		{"node", "--listen", "0.0.0.0:0"}, {"catalog", "--listen", ":0"}, {"gateway", "--listen", "[::]:0"},
		{"catalog", "--http", "0.0.0.0:0"},
	} {
		exitCode, output := runCommand(arguments...)
		require.Equal(t, 1, exitCode)
		require.Contains(t, output, "is not a loopback address: pass --credentials")
	}
}
