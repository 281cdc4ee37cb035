package gateway

import (
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// Group 2 and the only running catalog node have missed the removal of a user. Group 1 enforces it, and is paused
// while a gateway starts and that user queues its writes.
func TestGatewayWithUsersOfALaggingGroupAppliesNoWriteOfARemovedUser(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := secureCluster{Cluster: clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, Secure: true})}
	c.directory = filepath.Dir(c.CredentialsFile)
	applyToProcesses := func(action func(name string) error, names string) {
		for name := range strings.FieldsSeq(names) {
			require.NoError(t, action(name))
		}
	}
	const currentNodes, laggingNodes = "node-1-1 node-1-2 node-1-3", "node-2-1 node-2-2 node-2-3"
	c.mustRun(t, "split m --to-group 2 --timeout 1m")
	c.mustRun(t, "user add former --role write --timeout 1m")
	fault := c.isolateCatalogNode(t, "catalog-1")
	applyToProcesses(c.Kill, "gateway")
	applyToProcesses(c.Pause, laggingNodes) // After a restart they would wait for the catalog.
	for name := range strings.FieldsSeq(currentNodes) {
		c.removeUserFromNode(t, "former", name)
	}
	applyToProcesses(c.Kill, "catalog-2 catalog-3")
	applyToProcesses(c.Pause, currentNodes)
	applyToProcesses(c.Resume, laggingNodes)

	config := c.addCredentials(t, Config{Endpoints: c.Endpoints, Timeout: 5 * time.Second, RelayAddress: "127.0.0.1:0"})
	config.Users = nil
	c.server, _ = startServer(t, config)
	directory := c.server.config.Users
	require.Eventually(t, c.server.Ready, testTimeout, time.Millisecond)
	require.NotNil(t, usertable.FindUser(directory.GetTable(), "former"))
	writer := c.logIn(t, "write")
	waitForReply := func(expected string, command ...string) {
		t.Helper()
		for deadline := time.Now().Add(testTimeout); ; {
			reply := writer.runCommand(command...)
			if reply == expected {
				return
			}
			require.True(t, reply[0] == '-' && time.Now().Before(deadline), "%s: %q", command, reply)
		}
	}
	waitForReply("+OK\r\n", "SET", "z", "1")

	relayed, err := client.New(client.Config{
		Gateway: c.server.RelayAddress(), CredentialsFile: filepath.Join(c.directory, "former.pem"), Timeout: time.Hour,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, relayed.Close()) }()
	relayed.IncrementAsync(t.Context(), "a:relay", 1)
	require.Eventually(t, func() bool { return c.server.relay.CountOperations() > 0 }, testTimeout, time.Millisecond)
	pipelines := map[*rawClient][][]string{
		c.logIn(t, "former"): {{"INCR", "a:plain"}},
		c.logIn(t, "former"): {{"MSET", "z:transaction", "1", "a:transaction", "1"}},
		c.logIn(t, "former"): {{"EVAL", "return redis.call('INCR', KEYS[1])", "1", "a:script"}},
	}
	for connection, commands := range pipelines {
		connection.writeText(encodeCommands(commands...))
	}
	applyToProcesses(c.Resume, currentNodes)
	waitForReply("+OK\r\n", "SET", "a", "1")
	for connection := range pipelines {
		waitForClose(t, connection)
	}
	c.dial(t, c.server.Address()).requireReplies("AUTH former "+c.readFile(t, "former.password"), "-WRONGPASS.*")

	isConfirmed := func() bool { return !directory.NeedsConfirmation(c.server.platform.Monotonic()) }
	require.False(t, isConfirmed())
	require.NoError(t, c.RemoveLinkFault("catalog-1", fault))
	applyToProcesses(c.Restart, "catalog-2 catalog-3")
	require.Eventually(t, isConfirmed, testTimeout, time.Millisecond)
	waitForReply(":0\r\n", "EXISTS", "a:relay", "a:plain", "a:script", "a:transaction", "z:transaction")
}

// The gateway's timeout exceeds the test's, so the other user must not wait for that of the removed one's command.
func TestGatewayWithoutTheCatalogAppliesNoWriteOfARemovedUser(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Groups: 1, NoAutoSplit: true, Secure: true, GatewayTimeout: 3 * testTimeout}
	c := secureCluster{Cluster: clustertest.Start(t, options)}
	c.directory = filepath.Dir(c.CredentialsFile)
	c.mustRun(t, "user add former --role write --timeout 1m")
	connect := func(name string) (connection *rawClient) {
		require.Eventually(t, func() bool {
			connection = c.dial(t, c.RedisAddress)
			return connection.runCommand("AUTH", name, c.readFile(t, name+".password")) == "+OK\r\n" &&
				connection.runCommand("SET", name, "1") == "+OK\r\n"
		}, testTimeout, 100*time.Millisecond)
		return connection
	}
	former := connect("former")
	writer := connect("write")
	require.NoError(t, c.AddLinkFault("gateway", &transport.LinkFault{
		NodeNames: []string{"catalog-1", "catalog-2", "catalog-3"}, BlocksInbound: true, BlocksOutbound: true,
	}))
	c.mustRun(t, "user remove former --timeout 1m")

	former.writeText(encodeCommands([]string{"INCR", "count"}))
	var reply string
	require.Eventually(t, func() bool {
		reply = writer.runCommand("EXISTS", "count")
		return reply[0] != '-'
	}, testTimeout, time.Millisecond)
	require.Equal(t, ":0\r\n", reply)
	waitForClose(t, former)
	require.Eventually(t, func() bool { return writer.runCommand("EXISTS", "count") == ":0\r\n" }, testTimeout,
		time.Millisecond)
}

// A change of the users waits only for the gateways whose reports the catalog's leader has.
func TestOnlyTheCatalogLeaderConfirmsAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &registration{
			platform: platform.New(), network: transport.NewTCP(transport.RoleWrite, nil), users: users.NewDirectory(),
		}
		r.users.RequireConfirmation()
		now := r.platform.Monotonic()
		r.recordCurrentUsers(&pb.GatewayList{}, now)
		require.True(t, r.users.IsLoaded())
		require.True(t, r.users.NeedsConfirmation(now))
		r.recordCurrentUsers(&pb.GatewayList{IsFromLeader: true}, now)
		require.False(t, r.users.NeedsConfirmation(now))
	})
}

// isolateCatalogNode disconnects the node called name from the other catalog nodes, once it has applied all changes.
func (c secureCluster) isolateCatalogNode(t *testing.T, name string) *transport.LinkFault {
	process, err := c.FindProcess(name)
	require.NoError(t, err)
	host := platform.New()
	executor := host.NewExecutor("calls")
	network := c.addCredentials(t, Config{}).Credentials.NewNetwork(transport.RoleWrite)
	calls := rpc.NewClient(host, network, executor)
	defer executor.Submit(func() {
		calls.Close()
		executor.Close()
	})
	waitForReply := func(request *pb.RegisterGatewayRequest, isExpected func(*pb.GatewayList) bool) {
		require.Eventually(t, func() bool {
			results := make(chan bool, 1)
			executor.Submit(func() {
				rpc.Call(calls, process.Address, api.RegisterGateway, request, testTimeout,
					func(list *pb.GatewayList, err error) { results <- err == nil && isExpected(list) })
			})
			return <-results
		}, testTimeout, 10*time.Millisecond)
	}
	waitForReply(&pb.RegisterGatewayRequest{Name: "probe"},
		func(list *pb.GatewayList) bool { return list.Users.GetTable() != nil })
	fault := &transport.LinkFault{
		NodeNames: []string{"catalog-1", "catalog-2", "catalog-3"}, BlocksInbound: true, BlocksOutbound: true,
	}
	require.NoError(t, c.AddLinkFault(name, fault))
	waitForReply(&pb.RegisterGatewayRequest{NeedsCurrentUsers: true, HasUnconfirmedUsers: true},
		(*pb.GatewayList).GetMayHaveOutdatedUsers)
	return fault
}

// removeUserFromNode removes userName, and waits until the node called nodeName refuses its credential.
func (c secureCluster) removeUserFromNode(t *testing.T, userName, nodeName string) {
	process, err := c.FindProcess(nodeName)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, _ = c.runCommandLine("user remove " + userName) // It fails during an election, and as a repetition.
		output, _ := c.runCommandLine("routes --credentials " + userName + ".pem --endpoints " + process.Address)
		return strings.Contains(output, "the credential is refused")
	}, 2*testTimeout, 100*time.Millisecond)
}
