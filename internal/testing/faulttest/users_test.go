//go:build !race

package faulttest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// maxUserDelay is the time within which a change of the users must apply everywhere.
const maxUserDelay = 5 * time.Second

// addUser adds the user of change, whose password is its name, and returns a client of it.
func (c *cluster) addUser(change *pb.UserChange) *client {
	change.Action = pb.UserChange_ADD
	change.SetsPrefixes = true
	change.Password = usertable.HashPassword(make([]byte, usertable.SaltSize), []byte(change.Name))
	c.changeUser(change)
	created := c.newClient()
	created.process.User = transport.Credential{User: change.Name, Password: []byte(change.Name)}
	return created
}

func (c *cluster) changeUser(change *pb.UserChange) {
	change.RequestId = c.random.Uint64()
	invoke(c, c.operator.catalog, api.ChangeUser, change)
	c.runFor(maxUserDelay)
}

func (k *client) requireDenied(operation wire.Operation) {
	k.cluster.t.Helper()
	submitted := k.submit(operation, time.Second, nil)
	k.cluster.waitUntil("a denial", func() bool { return submitted.isDone })
	require.ErrorIs(k.cluster.t, submitted.err, dispatch.ErrPermissionDenied)
}

func TestUsersHoldAfterRestartsWithoutTheCatalog(t *testing.T) {
	runWithEachRestart(t, testUsersAfterRestart)
}

func testUsersAfterRestart(t *testing.T, restart func(*cluster)) {
	c, _ := startWithValue(t, "0")
	shop := c.addUser(&pb.UserChange{Name: "shop", Role: pb.User_WRITE, Prefixes: [][]byte{[]byte("seat:")}})
	former := c.addUser(&pb.UserChange{Name: "former", Role: pb.User_WRITE})
	shop.execute(newPut("seat:1", "a"))
	former.execute(newPut("seat:2", "b"))
	c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "former"})
	former.requireDenied(newPut("seat:2", "c"))

	restart(c)
	shop.requireValue("seat:2", "b")
	shop.requireDenied(newGet(movedKey))
	former.requireDenied(newGet("seat:2"))

	c.endFaults()
	c.waitUntilSettled()
	require.NotNil(t, usertable.FindUser(c.findView().Users(), "shop"))
}

func (m *machine) getUsers() *users.Directory { return m.process.Authenticator.(*users.Directory) }

func TestNodeWithoutTheCatalogTakesTheUsersOfItsGroup(t *testing.T) {
	c, _ := startWithValue(t, "0")
	c.addUser(&pb.UserChange{Name: "former", Role: pb.User_WRITE})
	isolated := c.waitForLeader(sourceGroup)
	c.disconnect([]string{isolated.name}, getNames(c.groups[keyspace.CatalogGroup]))
	c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "former"})
	require.Nil(t, usertable.FindUser(isolated.getUsers().GetTable(), "former"))
}

func TestGroupWithoutTheCatalogRefusesARemovedUser(t *testing.T) {
	c, _ := startWithValue(t, "0")
	former := c.addUser(&pb.UserChange{Name: "former", Role: pb.User_WRITE})
	former.requireValue(movedKey, "0")
	c.disconnect(getNames(c.groups[sourceGroup]), getNames(c.groups[keyspace.CatalogGroup]))
	c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "former"})
	former.requireDenied(newIncrement(movedKey))
}

func TestGroupThatReachesNoOtherNodeRefusesARemovedUser(t *testing.T) {
	c, _ := startWithValue(t, "0")
	former := c.addUser(&pb.UserChange{Name: "former", Role: pb.User_WRITE})
	former.requireValue(movedKey, "0")
	isolated := c.groups[sourceGroup]
	c.disconnect(getNames(isolated), c.getOtherNames(isolated...))
	c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "former"})
	write := former.submit(newIncrement(movedKey), time.Second, nil)
	c.waitUntil("the write's outcome", func() bool { return write.isDone })
	var violation error
	if write.err == nil {
		violation = errors.New("the removed user has written")
	}
	knownbug.ExpectFailure(t, "cut-off-group-keeps-users", "has written", violation)
}

func TestGroupThatRestartsWithoutTheCatalogLearnsOfARemovedUser(t *testing.T) {
	c, _ := startWithValue(t, "0")
	c.addUser(&pb.UserChange{Name: "former", Role: pb.User_WRITE})
	isolated := c.groups[sourceGroup]
	c.disconnect(getNames(isolated), getNames(c.groups[keyspace.CatalogGroup]))
	forEach(isolated, (*machine).kill)
	forEach(isolated, (*machine).start)
	c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "former"})
	for _, m := range isolated {
		require.Nil(t, usertable.FindUser(m.getUsers().GetTable(), "former"), m.name)
	}
}

func TestRemovedNodeAdmitsNoUserToItsPages(t *testing.T) {
	c, _ := startWithValue(t, "0")
	c.addUser(&pb.UserChange{Name: "analyst", Role: pb.User_READ})
	spare := c.addMachine("spare", sourceGroup)
	spare.start()
	c.runFor(maxUserDelay)
	hasGrant := func(m *machine) bool {
		_, err := m.getUsers().FindGrant("analyst", []byte("analyst"), nil)
		return err == nil
	}
	require.True(t, hasGrant(spare))
	invoke(c, c.operator.catalog, api.RemoveNode, &pb.RemoveNodeRequest{RequestId: c.random.Uint64(), Name: spare.name})
	c.runFor(maxUserDelay)
	require.False(t, hasGrant(spare))
	spare.kill()
	spare.start()
	require.False(t, hasGrant(spare), "before its first registration")

	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	member := c.waitForLeader(sourceGroup)
	member.kill()
	member.start()
	c.runFor(maxUserDelay)
	require.True(t, hasGrant(member), "during an outage of the catalog")
}

func TestForcedRecoveryRestoresNoRemovedUser(t *testing.T) {
	c, _ := startWithValue(t, "0")
	former := c.addUser(&pb.UserChange{Name: "former", Role: pb.User_WRITE})
	var shop *client
	c.loseLogEntries(keyspace.CatalogGroup, func() {
		c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "former"})
		shop = c.addUser(&pb.UserChange{Name: "shop", Role: pb.User_WRITE})
	})
	c.recoverCluster()
	c.addUser(&pb.UserChange{Name: "later", Role: pb.User_READ}).requireValue(movedKey, "0")
	require.Positive(t, c.logs.getCount("catalog changed"))
	require.Nil(t, usertable.FindUser(c.findView().Users(), "former"))
	shop.requireValue(movedKey, "0")
	former.requireDenied(newGet(movedKey))
}

func TestForcedCatalogGivesStartingGatewayNoRemovedUser(t *testing.T) {
	c, _ := startWithValue(t, "0")
	c.addUser(&pb.UserChange{Name: "former", Role: pb.User_WRITE})
	survivor := c.stopFollowers(keyspace.CatalogGroup)[0]
	c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "former"})
	c.killGroupsOf([]*machine{survivor})
	survivor.start()
	c.runFor(4 * time.Second)
	survivor.forceLog()

	caller := rpc.NewGroup(c.operator.calls, []string{survivor.name}, time.Second)
	list := &pb.GatewayList{MayHaveOutdatedUsers: true}
	for deadline := c.world.Now() + waitTimeout; list.MayHaveOutdatedUsers; {
		require.Less(t, c.world.Now(), deadline)
		list = invoke(c, caller, api.RegisterGateway, &pb.RegisterGatewayRequest{Name: "gateway", NeedsCurrentUsers: true})
	}
	require.NotNil(t, list.Users.GetTable())
	require.Nil(t, usertable.FindUser(list.Users.Table, "former"))
}

// startUnconfirmedGateway returns a gateway with the users from before the removal of former, and a client of shop. The
// gateway gets no users from the catalog.
func (c *cluster) startUnconfirmedGateway() (g *gateway, former transport.Credential, shop *client) {
	former = c.addUser(&pb.UserChange{Name: "former", Role: pb.User_WRITE}).process.User
	shopCredential := c.addUser(&pb.UserChange{Name: "shop", Role: pb.User_WRITE}).process.User
	g = &gateway{cluster: c, name: "gateway", users: users.NewDirectory()}
	g.users.RequireConfirmation()
	g.users.AdoptTable(c.findView().Users())
	c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "former"})
	g.start()
	c.waitUntil("the gateway's routes", g.engine.LoadRoutes) // They have the time that its clients' sessions need.
	return g, former, g.newClient(shopCredential)
}

func (g *gateway) newClient(credential transport.Credential) *client {
	created := g.cluster.newRelayClient(relay.ClientConfig{Gateway: g.name}, 0)
	created.process.User = credential
	return created
}

func TestUnconfirmedGatewayForwardsNoWriteOfARemovedUser(t *testing.T) {
	for _, path := range []string{"direct", "detour"} {
		for _, hasClientEnded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/client ended=%t", path, hasClientEnded), func(t *testing.T) {
				c, _ := startWithValue(t, "0")
				g, credential, shop := c.startUnconfirmedGateway()
				former := g.newClient(credential)
				c.disconnect([]string{g.name}, getNames(c.groups[sourceGroup]))
				former.start(newIncrement(movedKey))
				c.waitUntil("the queued write", func() bool { return g.server.CountOperations() > 0 })
				if hasClientEnded {
					former.process.Kill()
					c.waitUntil("the end of its connection", func() bool { return g.server.CountConnections() == 0 })
				}
				c.endFaults()
				if path == "detour" {
					c.disconnect([]string{g.name}, []string{c.waitForLeader(sourceGroup).name})
				}
				shop.execute(newIncrement(movedKey))
				require.Nil(t, usertable.FindUser(g.users.GetTable(), "former"))
				g.users.MarkConfirmed(g.process.Monotonic(), g.process.Monotonic())
				c.runFor(maxUserDelay)
				shop.requireValue(movedKey, "1")
			})
		}
	}
}

// The gateway has the built-in users, and its routes from a catalog node that has missed their first change.
func TestUnconfirmedGatewayWithoutATableForwardsNoWriteOfARemovedUser(t *testing.T) {
	for _, clusterVersion := range []uint32{version.Cluster3, version.Cluster4} {
		t.Run(fmt.Sprint("catalog node at version ", clusterVersion), func(t *testing.T) {
			c, _ := startWithValue(t, "0")
			reader := c.addUser(&pb.UserChange{Name: "shop", Role: pb.User_READ})
			routes := invoke(c, c.operator.catalog, api.LookupRoutes, &pb.LookupRoutesRequest{})
			routes.ClusterVersion = clusterVersion
			routes.CatalogAddresses = []string{"cut-off-catalog"}
			mux := &transport.Mux{}
			process := c.world.NewProcess(routes.CatalogAddresses[0], transport.RoleAdmin)
			process.SetClusterID(routes.ClusterId)
			process.Authenticator = users.NewDirectory()
			rpc.Handle(rpc.NewServer(mux), api.LookupRoutes, process.NewExecutor("lookups"),
				func(_ *pb.LookupRoutesRequest, reply func(*pb.LookupRoutesResponse, error)) { reply(routes, nil) })
			_, err := process.Listen(routes.CatalogAddresses[0], mux)
			require.NoError(t, err)
			c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "write"})

			g := &gateway{cluster: c, name: "gateway", users: users.NewDirectory()}
			g.users.RequireConfirmation()
			g.users.ApplyDirective(&pb.UserDirective{})
			endpoints := c.endpoints
			c.endpoints = routes.CatalogAddresses
			g.start()
			c.endpoints = endpoints
			c.waitUntil("the gateway's routes", g.engine.LoadRoutes)
			former := g.newClient(transport.Credential{User: "write", Role: transport.RoleWrite})
			write := former.submit(newIncrement(movedKey), time.Second, nil)
			c.waitUntil("the write's outcome", func() bool { return write.isDone })
			require.Error(t, write.err)
			require.NotNil(t, g.users.GetTable())
			reader.requireValue(movedKey, "0")
		})
	}
}

func TestUnconfirmedGatewayOpensNoFeedForARemovedUser(t *testing.T) {
	c, writer := startWithValue(t, "0")
	c.operator.createFeed(0)
	c.waitUntilSettled()
	g, former, shop := c.startUnconfirmedGateway()
	newFeedClient := func(credential transport.Credential) *feedClient {
		k := c.newFeedClient(transport.RoleRead, g.name)
		k.config.Platform.(*simworld.Process).User = credential
		return k
	}
	cursor := c.newFeedClient(transport.RoleRead, "").startAtPresent().cursor
	writer.execute(newPut(lowKey, "a"))
	denied := newFeedClient(former).startReader(feedSpan, cursor)
	c.runFor(maxUserDelay)
	require.Empty(t, denied.events)
	require.Nil(t, usertable.FindUser(g.users.GetTable(), "former"))
	newFeedClient(shop.process.User).startReader(feedSpan, cursor).requireValues("a")
}

func TestWatchOutlastsTheRefusalOfOneOutdatedReplica(t *testing.T) {
	t.Parallel()
	for followerIndex := range 2 {
		c := startCluster(t, clusterOptions{seed: 1})
		c.operator.createFeed(0)
		c.waitUntilSettled()
		outdated := c.getFollowers(sourceGroup)[followerIndex]
		c.disconnect([]string{outdated.name}, getNames(c.groups[keyspace.CatalogGroup]))
		shop := c.addUser(&pb.UserChange{Name: "shop", Role: pb.User_WRITE})
		var readers []*feedReader
		for range 4 { // Each selects a follower at random.
			k := c.newFeedClient(transport.RoleRead, "")
			k.config.Platform.(*simworld.Process).User = shop.process.User
			readers = append(readers, k.startAtPresent())
		}
		shop.execute(newPut(lowKey, "a"))
		for _, reader := range readers {
			reader.requireValues("a")
		}
		outdated.kill()
		c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "shop"})
		for _, reader := range readers {
			require.ErrorIs(t, reader.err, dispatch.ErrPermissionDenied)
		}
	}
}

// startSteadyLoad submits rate operations a second, whatever becomes of them, and calls observe for each success.
func (k *client) startSteadyLoad(rate int, drawOperation func() wire.Operation, observe func(latency time.Duration)) {
	world := k.cluster.world
	var submitNext func()
	submitNext = func() {
		startTime := world.Now()
		k.submit(drawOperation(), time.Second, func(finished *outcome) {
			if finished.err == nil {
				observe(world.Now() - startTime)
			}
		})
		if !k.isStopped {
			world.After(k.cluster.drawDuration(2*time.Second/time.Duration(rate)), submitNext)
		}
	}
	submitNext()
}

// Ten times the rate is twice the capacity of each group.
func TestUserAtTenTimesItsRateDelaysNoOtherAndCausesNoSplit(t *testing.T) {
	t.Parallel()
	const rate = 200
	const period = 8 * time.Second
	c := startCluster(t, clusterOptions{seed: 1, capacityLimit: 500})
	c.operator.finishChange(newSplit(newCut(formatKey(50), targetGroup)))
	c.waitUntilSettled()
	flooder := c.addUser(&pb.UserChange{Name: "flooder", Role: pb.User_WRITE, Rate: new(uint32(rate))})
	drawOperation := func() wire.Operation { return newPut(formatKey(c.random.IntN(100)), "v") }
	var latencies []time.Duration
	admittedCount := 0
	measureP99 := func() time.Duration {
		c.runFor(maxUserDelay)
		latencies = nil
		admittedCount = 0
		c.runFor(period)
		slices.Sort(latencies)
		return latencies[len(latencies)*99/100]
	}
	other := c.newClient()
	other.startSteadyLoad(rate, drawOperation, func(latency time.Duration) { latencies = append(latencies, latency) })
	flooder.startSteadyLoad(rate, drawOperation, func(time.Duration) { admittedCount++ })
	expectedP99 := measureP99()
	version := c.findView().Version()

	flooder.startSteadyLoad(9*rate, drawOperation, func(time.Duration) { admittedCount++ })
	require.Less(t, measureP99(), expectedP99*11/10)
	require.InEpsilon(t, rate*period.Seconds(), admittedCount, 0.1, "two groups share the rate")
	require.Equal(t, version, c.findView().Version())
	require.Empty(t, other.failures)
	require.ErrorIs(t, flooder.failures[0], dispatch.ErrNotApplied)
}

func TestOnlyTheBackupRolePausesWrites(t *testing.T) {
	c, writer := startWithValue(t, "0")
	pauseLog := func(k *client) (err error) {
		isDone := false
		calls := rpc.NewClient(k.process, k.process, k.process.NewExecutor("calls"))
		request := &pb.PauseLogRequest{
			Pin: &pb.PinName{Group: uint32(sourceGroup), Id: 1}, TimeoutNanos: int64(api.MaxLogPause),
		}
		rpc.Call(calls, c.waitForLeader(sourceGroup).name, api.PauseLog, request, time.Second,
			func(_ *pb.LogPosition, failure error) {
				err = failure
				isDone = true
			})
		c.waitUntil("the pause", func() bool { return isDone })
		return err
	}
	for _, change := range []*pb.UserChange{
		{Name: "reader", Role: pb.User_READ},
		{Name: "shop", Role: pb.User_WRITE, Prefixes: [][]byte{[]byte("seat:")}},
	} {
		require.Equal(t, rpc.CodePermissionDenied, rpc.GetCode(pauseLog(c.addUser(change))))
		startTime := c.world.Now()
		writer.execute(newIncrement(movedKey))
		require.Less(t, c.world.Now()-startTime, api.MaxLogPause/2)
	}
	require.NoError(t, pauseLog(c.addUser(&pb.UserChange{Name: "nightly", Role: pb.User_BACKUP})))
}

// The built-in user read has the role backup until an operator lowers it.
func TestReadRolesBackupDelaysNoWrite(t *testing.T) {
	c, client := startWithValue(t, "0")
	measureWrite := func() time.Duration {
		startTime := c.world.Now()
		client.execute(newIncrement(movedKey))
		return c.world.Now() - startTime
	}
	const maxLatency = api.MaxLogPause / 2
	require.Less(t, measureWrite(), maxLatency)

	process := c.world.NewProcess("reader", transport.RoleRead)
	process.User = transport.Credential{User: "read", Role: transport.RoleRead}
	calls := rpc.NewClient(process, process, process.NewExecutor("reader"))
	invoke(c, rpc.NewGroup(calls, getNames(c.groups[sourceGroup]), time.Second), api.PauseLog, &pb.PauseLogRequest{
		Pin: &pb.PinName{Group: uint32(sourceGroup), Id: 1}, TimeoutNanos: int64(api.MaxLogPause),
	})
	var violation error
	if latency := measureWrite(); latency >= maxLatency {
		violation = fmt.Errorf("a write waited %s for the read role's pause", latency)
	}
	knownbug.ExpectFailure(t, "read-role-pauses-writes", "for the read role's pause", violation)
}
