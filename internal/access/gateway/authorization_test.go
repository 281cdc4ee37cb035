package gateway

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

const noKeyPermission = "-NOPERM No permissions to access a key.*"

// A command that is added without its keys is denied to users with prefixes, which this test makes a decision.
func TestEveryCommandHasKeysOrIsListed(t *testing.T) {
	for name, entry := range commands {
		isWrapper := entry.flags&hasIdempotencyKey != 0
		require.NotEqual(t, entry.hasKeys() || isWrapper, slices.Contains(keylessCommands, name), name)
	}
	require.False(t, new(command).isWithinPrefixes(users.Prefixes{{'a'}}, [][]byte{[]byte("keys")}))
}

// secureCluster has two groups, the second from "seat:5" on, and a gateway in this process.
type secureCluster struct {
	*localcluster.Cluster
	testTransport
	server *Server
}

func (c secureCluster) runCommandLine(line string) (string, error) {
	command := exec.Command(c.Executable, strings.Fields(line)...)
	command.Dir = c.directory
	command.Env = append(os.Environ(), "HOLLOWBROOK_ENDPOINTS="+strings.Join(c.Endpoints, ","),
		"HOLLOWBROOK_CREDENTIALS="+c.CredentialsFile)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c secureCluster) mustRun(t *testing.T, line string) string {
	output, err := c.runCommandLine(line)
	require.NoError(t, err, "%s: %s", line, output)
	if strings.Contains(output, "warning: these servers") { // They have stalled.
		require.Eventually(t, func() bool {
			list, err := c.runCommandLine("user list --json")
			return err == nil && !strings.Contains(list, "servers_with")
		}, testTimeout, 100*time.Millisecond)
	}
	return output
}

// logIn repeats AUTH, because a command does not wait for a gateway that has stalled.
func (c secureCluster) logIn(t *testing.T, name string) (connection *rawClient) {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(100 * time.Millisecond) {
		connection = c.dial(t, c.server.Address())
		reply := connection.runCommand("AUTH", name, c.readFile(t, name+".password"))
		if reply == "+OK\r\n" {
			return connection
		}
		require.True(t, time.Now().Before(deadline), reply)
	}
}

// newGoClients returns a direct client and one that uses the gateway.
func (c secureCluster) newGoClients(t *testing.T, name string) (clients []*client.Client) {
	for _, config := range []client.Config{{Endpoints: c.Endpoints, Direct: true}, {Gateway: c.server.RelayAddress()}} {
		config.CredentialsFile = filepath.Join(c.directory, name+".pem")
		config.Timeout = testTimeout
		created, err := client.New(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, created.Close()) })
		clients = append(clients, created)
	}
	return clients
}

func waitForClose(t *testing.T, connection *rawClient) {
	_, err := io.Copy(io.Discard, connection.reader)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

// The catalog may have removed the built-in user, or revoked its certificate. An operation that waited for its route
// would run before the first heartbeat has told the gateway so.
func TestGatewayWithoutUsersQueuesNoOperation(t *testing.T) {
	t.Parallel()
	secured := testTransport{directory: t.TempDir()}
	require.NoError(t, security.Create(secured.directory, nil))
	silentCatalog, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, silentCatalog.Close()) }()
	config := secured.addCredentials(t, Config{
		Endpoints:    []string{silentCatalog.Addr().String()},
		Timeout:      200 * time.Millisecond,
		RelayAddress: "127.0.0.1:0",
	})
	config.Users = nil
	server, _ := startServer(t, config)
	const notLoaded = "-ERR not applied: the server has not received the users .*"
	secured.dialAsWriter(t, server.Address()).requireReplies("INCR a", notLoaded, "GET a", notLoaded, "SCAN 0", notLoaded,
		"EVAL return 0", notLoaded, "WATCH a", notLoaded, "FEED.SNAPSHOT a", notLoaded,
		"SCRIPT FLUSH", notLoaded, "PUBSUB CHANNELS", notLoaded, "PING", `\+PONG`)
	secured.dialAsWriter(t, server.Address()).requireCloseWithoutReply("SUBSCRIBE a")

	require.NoError(t, server.registration.network.PinCluster(1)) // The first page of routes does that.
	relayed, err := client.New(client.Config{
		Gateway:         server.RelayAddress(),
		CredentialsFile: filepath.Join(secured.directory, "write.pem"),
		Timeout:         testTimeout,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, relayed.Close()) }()
	relayed.IncrementAsync(t.Context(), "a", 1)
	require.Eventually(t, func() bool { return server.relay.CountRefusals() > 0 }, testTimeout, time.Millisecond)
	require.Zero(t, server.relay.CountOperations())
}

func TestNamedUsers(t *testing.T) {
	t.Parallel()
	c := secureCluster{Cluster: clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true, Secure: true})}
	c.directory = filepath.Dir(c.CredentialsFile)
	config := Config{Endpoints: c.Endpoints, Timeout: testTimeout, RelayAddress: "127.0.0.1:0"}
	c.server, _ = startServer(t, c.addCredentials(t, config))
	require.Eventually(t, c.server.Ready, testTimeout, time.Millisecond)
	c.mustRun(t, "split seat:5 --to-group 2")
	c.mustRun(t, "put secret 1")
	output, err := c.runCommandLine("user add shop --role write --prefix seat:*")
	require.Error(t, err)
	require.Contains(t, output, "is no pattern")
	c.mustRun(t, "user add shop --role write --prefix seat: --prefix order:")

	t.Run("Redis commands", c.testRedisPrefixes)
	t.Run("computed keys", c.testComputedKeys)
	t.Run("Go clients", c.testGoClientPrefixes)
	t.Run("feeds", c.testFeeds)
	t.Run("limits", c.testLimits)
	t.Run("script time", c.testScriptTime)
	t.Run("commands without keys", c.testKeylessCommands)
	t.Run("MULTI at the rate", c.testMultiAtTheRate)
	t.Run("HTTP", c.testHTTP)
	t.Run("revocation", c.testRevocation)
}

func (c secureCluster) testRedisPrefixes(t *testing.T) {
	shop := c.dial(t, c.server.Address())
	c.logIn(t, "shop")
	shop.requireReplies(
		"AUTH "+c.readFile(t, "shop.password"), "-WRONGPASS.*",
		"AUTH shop "+c.readFile(t, "write.password"), "-WRONGPASS.*",
		"HELLO 2 AUTH shop "+c.readFile(t, "shop.password"), `\*14 .*`,
		"CLIENT INFO", ".* user=shop .*",
		"MSET order:1 a seat:1 b seat:9 c", ok,
		"GET secret", noKeyPermission, "MGET seat:1 secret", noKeyPermission, "MSET seat:1 x secret x", noKeyPermission,
		"RENAME seat:1 secret", noKeyPermission, "IDEMPOTENT id 1 DEL seat:1 secret", noKeyPermission,
		"EVAL return 1 secret", noKeyPermission, "SCRIPT FLUSH", "-NOPERM User shop .*",
		"MULTI", ok, "DEL seat:1", queued, "DEL secret", noKeyPermission, "EXEC", "-EXECABORT.*",
		"WATCH seat:1 secret", noKeyPermission, "MULTI", ok, "DEL seat:1", queued, "EXEC", `\*-1`,
		"SCAN 0 MATCH sec*", `\*2 \$1 0 \*0`,
	)
	var keys []string
	for cursor := ""; cursor != "0"; {
		fields := strings.Fields(shop.runCommand("SCAN", "0"+cursor))
		cursor = fields[2]
		keys = append(keys, slices.DeleteFunc(fields[4:], func(field string) bool { return field[0] == '$' })...)
	}
	require.Equal(t, []string{"order:1", "seat:1", "seat:9"}, keys)
}

func (c secureCluster) testComputedKeys(t *testing.T) {
	c.mustRun(t, "user add report --role write --prefix order:")
	report := c.logIn(t, "report")
	const source = "for index = 1, 3 do redis.call('GET', 'order:' .. index) end return redis.pcall('DEL', ARGV[1])"
	leaderJobs := &c.server.scripts.combiner.Counters.LeaderJobs
	for start := leaderJobs.Load(); leaderJobs.Load() == start; {
		require.NotRegexp(t, noKeyPermission, report.runCommand("EVAL", source, "0", "order:absent"))
	}
	// Leaders run the script now, but only the gateway can count and log its denial.
	for deadline := time.Now().Add(testTimeout); c.describeUser(t, "report").DeniedLoad == 0; {
		require.True(t, time.Now().Before(deadline), "no denial was counted")
		require.Regexp(t, noKeyPermission, report.runCommand("EVAL", source, "0", "order1"))
	}
	require.Regexp(t, noKeyPermission, report.runCommand("EVAL", "return redis.call('GET', 'sec' .. 'ret')", "0"))

	c.mustRun(t, "user add auditor --role read")
	auditor := c.logIn(t, "auditor")
	for deadline := time.Now().Add(testTimeout); c.describeUser(t, "auditor").DeniedLoad == 0; {
		require.True(t, time.Now().Before(deadline), "no denial of a write was counted")
		require.Regexp(t, "^-", auditor.runCommand("EVAL_RO", "return redis.call('DEL', 'order:1')", "0"))
	}
}

// describeUser returns the zero value while the catalog does not answer.
func (c secureCluster) describeUser(t *testing.T, name string) (described documents.UserStatus) {
	var list documents.UserList
	if output, err := c.runCommandLine("user list --json"); err == nil {
		require.NoError(t, json.Unmarshal([]byte(output), &list))
	}
	for _, user := range list.Users {
		if user.Name == name {
			described = user
		}
	}
	return described
}

func (c secureCluster) testGoClientPrefixes(t *testing.T) {
	ctx := t.Context()
	for _, shop := range c.newGoClients(t, "shop") {
		_, err := shop.Put(ctx, "seat:2", []byte("a"))
		require.NoError(t, err)
		_, err = shop.Get(ctx, "secret")
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		_, err = shop.Transact(ctx, []client.Operation{client.Put("seat:2", nil), client.Put("seat:8", nil)})
		require.NoError(t, err)
		for _, key := range []string{"a", "secret"} {
			_, err = shop.Transact(ctx, []client.Operation{client.Delete("seat:2"), client.Delete(key)})
			require.ErrorIs(t, err, client.ErrPermissionDenied)
			require.ErrorIs(t, err, client.ErrNotApplied)
		}
		keyCount := 0
		for _, err := range shop.ScanPrefix(ctx, "seat:") {
			require.NoError(t, err)
			keyCount++
		}
		require.Equal(t, 4, keyCount)
		for _, err = range shop.ScanPrefix(ctx, "se") {
			require.ErrorIs(t, err, client.ErrPermissionDenied)
		}
	}
	require.Equal(t, "1\n", c.mustRun(t, "get secret"))
	for _, line := range []string{"status", "routes", "backup backup", "user remove shop"} {
		output, err := c.runCommandLine(line + " --credentials shop.pem")
		require.Error(t, err)
		require.Regexp(t, "has prefixes|requires role admin", output)
	}
}

func (c secureCluster) testFeeds(t *testing.T) {
	c.mustRun(t, "feed create all --prefix se")
	for _, shop := range c.newGoClients(t, "shop") {
		_, err := shop.Snapshot(t.Context(), client.Prefix("seat:"))
		require.NoError(t, err)
		for _, err = range shop.Watch(t.Context(), client.Prefix("se"), "") {
			require.ErrorIs(t, err, client.ErrPermissionDenied)
		}
	}
	const denied = "-NOPERM .*"
	reader := c.dial(t, c.RedisAddress)
	reader.requireReplies("AUTH "+c.readFile(t, "read.password"), ok, "PUBLISH secret x", denied,
		"FEED.READ se $", `\*2 .*`, "SUBSCRIBE secret", `\*3 .*`, "SUBSCRIBE seat:1", `\*3 .*`)
	shop := c.logIn(t, "shop")
	require.Eventually(t, func() bool { return shop.runCommand("PUBSUB", "CHANNELS") == "*1\r\n$6\r\nseat:1\r\n" },
		testTimeout, 10*time.Millisecond, "PUBSUB CHANNELS lacks the other gateway's channel, or has a forbidden one")
	shop.requireReplies("FEED.SNAPSHOT se", denied, "FEED.READ se $", denied, "SUBSCRIBE __mirror__:se", denied,
		"SUBSCRIBE seat:1 secret", denied, "PSUBSCRIBE se*", denied, "PSUBSCRIBE [s]eat:*", denied,
		"PUBLISH secret x", denied, "PUBSUB NUMSUB secret", denied, "FEED.SNAPSHOT seat:", `\*2 .*`,
		"PUBLISH seat:1 x", ":0", "HELLO 3", "%7 .*", "PSUBSCRIBE order:*", ">3 .*", "PUBSUB NUMPAT", ":1",
		"AUTH "+c.readFile(t, "read.password"), ok, "PUBSUB NUMPAT", ":1", "SUBSCRIBE secret", ">3 .*")
	reader.requirePushes(`\*3 \$7 message \$6 seat:1 \$1 x`)
	// A subscription outlasts a change of the user, unless the new one may not read it.
	c.logIn(t, "shop").requireReplies("PUBLISH order:1 kept", ":1")
	shop.requirePushes(">4 .* kept")
	shop.requireReplies("AUTH shop "+c.readFile(t, "shop.password"), ok)
	shop.requireClosed()
}

func (c secureCluster) testLimits(t *testing.T) {
	c.mustRun(t, "user add slow --role read --rate 1 --max-connections 2")
	slow := c.logIn(t, "slow")
	// The first command overdraws the rate for longer than the test lasts.
	require.Equal(t, ":0\r\n", slow.runCommand(append([]string{"EXISTS"}, slices.Repeat([]string{"a"}, 1000)...)...))
	slow.requireReplies("GET a", "-ERR not applied: overloaded: the user has exceeded its rate", "PING", `\+PONG`)
	relayed, err := client.New(client.Config{
		Gateway: c.server.RelayAddress(), CredentialsFile: filepath.Join(c.directory, "slow.pem"), Timeout: time.Second,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, relayed.Close()) }()
	require.Eventually(t, func() bool {
		_, err := relayed.Get(t.Context(), "secret")
		return strings.Contains(fmt.Sprint(err), "overloaded")
	}, testTimeout, time.Millisecond)
	c.dial(t, c.server.Address()).requireReplies("AUTH slow "+c.readFile(t, "slow.password"), "-ERR max number of .*")
	require.Eventually(t, func() bool {
		status, _ := c.runCommandLine("status")
		return strings.Contains(status, "2 (at most 2 a server)")
	}, testTimeout, 100*time.Millisecond)
}

// The calls are too few to be refused for their number alone.
func (c secureCluster) testScriptTime(t *testing.T) {
	const rate = 10
	c.mustRun(t, fmt.Sprint("user add compute --role write --rate ", rate))
	compute := c.logIn(t, "compute")
	for callCount := 1; ; callCount++ {
		require.Less(t, callCount, rate)
		if strings.Contains(compute.runCommand("EVAL", "for index = 1, 5e6 do end", "0"), "exceeded its rate") {
			return
		}
	}
}

const rateExceeded = "-ERR not applied: overloaded: the user has exceeded its rate"

func (c secureCluster) testKeylessCommands(t *testing.T) {
	c.mustRun(t, "user add keyless --role write --rate 1")
	keyless := c.logIn(t, "keyless")
	// The first command overdraws the rate for longer than the test lasts.
	require.Equal(t, ":0\r\n", keyless.runCommand(append([]string{"EXISTS"}, slices.Repeat([]string{"a"}, 1000)...)...))
	keyless.requireReplies("SCRIPT LOAD return", rateExceeded, "PUBSUB NUMPAT", rateExceeded, "SCAN 12345", rateExceeded,
		"CONFIG GET "+strings.Repeat("*", argumentBytesPerOperation), rateExceeded, "COMMAND COUNT", ":[0-9]+")
}

// The transaction has more operations than the rate admits at once, and leaves a debt for longer than the test lasts.
func (c secureCluster) testMultiAtTheRate(t *testing.T) {
	c.mustRun(t, "user add checkout --role write --rate 1")
	checkout := c.logIn(t, "checkout")
	const commandCount = 1000
	queue := func() {
		checkout.requireReplies("MULTI", `\+OK`)
		for range commandCount {
			checkout.requireReplies("SET multi 1", `\+QUEUED`)
		}
	}
	queue()
	require.Equal(t, fmt.Sprintf("*%d\r\n%s", commandCount, strings.Repeat("+OK\r\n", commandCount)),
		checkout.runCommand("EXEC"))
	queue()
	checkout.requireReplies("EXEC", rateExceeded, "EXEC", "-ERR EXEC without MULTI")
}

func (c secureCluster) testHTTP(t *testing.T) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	defer transport.CloseIdleConnections()
	for name, expected := range map[string]int{"slow": http.StatusOK, "shop": http.StatusUnauthorized} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.DashboardURL, nil)
		require.NoError(t, err)
		request.SetBasicAuth(name, c.readFile(t, name+".password"))
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, name)
	}
}

func (c secureCluster) testRevocation(t *testing.T) {
	requireDenied := func(name string) {
		require.Eventually(t, func() bool {
			output, _ := c.runCommandLine("get seat:1 --credentials " + name + ".pem")
			return strings.Contains(output, "the credential is refused")
		}, testTimeout, 100*time.Millisecond)
	}
	copyFile := func(from, to string) {
		require.NoError(t, os.WriteFile(filepath.Join(c.directory, to), []byte(c.readFile(t, from)), 0o600))
	}
	shop := c.logIn(t, "shop")
	copyFile("shop.pem", "earlier.pem")
	relayed := c.newGoClients(t, "earlier")[1]
	_, err := relayed.Get(t.Context(), "seat:1")
	require.NoError(t, err)
	c.mustRun(t, "user password shop")
	waitForClose(t, shop)
	requireDenied("earlier")
	require.Eventually(t, func() bool {
		_, err = relayed.Get(t.Context(), "seat:1")
		return err != nil
	}, testTimeout, time.Millisecond)
	require.ErrorIs(t, err, client.ErrPermissionDenied)

	shop = c.logIn(t, "shop")
	c.mustRun(t, "user remove shop")
	waitForClose(t, shop)
	requireDenied("shop")

	for file, expected := range map[string]string{"node.pem": "in use by", "admin.pem": "that of this command"} {
		output, _ := c.runCommandLine("cert revoke " + file)
		require.Contains(t, output, expected)
	}
	writer := c.logIn(t, "write")
	copyFile("write.pem", "leaked.pem")
	require.NoError(t, os.Remove(filepath.Join(c.directory, "write.password")))
	require.NoError(t, security.Create(c.directory, nil))
	waitForClose(t, writer)
	c.mustRun(t, "cert revoke leaked.pem")
	requireDenied("leaked")
	c.mustRun(t, "get seat:1 --credentials write.pem")
}
