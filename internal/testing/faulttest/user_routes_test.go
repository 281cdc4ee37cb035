//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const otherUsersKey = "order:alice@example.com"

// startWithForeignBounds returns a cluster whose routes have bounds before, within and between the prefixes of shop.
func startWithForeignBounds(t *testing.T) (c *cluster, shop *client) {
	c = startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	c.operator.pauseScheduler()
	for index, key := range []string{otherUsersKey, "seat:5", "ticket:alice", "ticket:bob", "zone:alice"} {
		c.operator.finishChange(newSplit(newCut(key, keyspace.GroupID(1+(index+1)%3))))
	}
	prefixes := [][]byte{[]byte("seat:"), []byte("venue:")}
	return c, c.addUser(&pb.UserChange{Name: "shop", Role: pb.User_WRITE, Prefixes: prefixes})
}

func TestRoutesShowNoKeyOutsideAUsersPrefixes(t *testing.T) {
	c, shop := startWithForeignBounds(t)
	shop.requireDenied(newGet(otherUsersKey))
	calls := rpc.NewClient(shop.process, shop.process, shop.process.NewExecutor("calls"))
	catalog := rpc.NewGroup(calls, c.endpoints, time.Second)
	routes := pb.DecodeRoutes(invoke(c, catalog, api.LookupRoutes, &pb.LookupRoutesRequest{}).GetRoutes().GetRoutes())
	require.NoError(t, keyspace.CheckCoverage(slices.Values(routes)))
	var starts []string
	for _, route := range routes {
		starts = append(starts, string(route.Start))
	}
	require.Equal(t, []string{"", "seat:", "seat:5", "seat;", "venue:", "venue;"}, starts)

	// A difference between these answers would permit a binary search for the bound.
	lookUpKeys := func(start, extraKey string) *pb.LookupRoutesResponse {
		request := &pb.LookupRoutesRequest{Start: []byte(start), Limit: 1, ExtraKeys: [][]byte{[]byte(extraKey)}}
		response := invoke(c, catalog, api.LookupRoutes, request)
		return &pb.LookupRoutesResponse{Routes: response.Routes, ExtraRoutes: response.ExtraRoutes}
	}
	require.True(t, proto.Equal(lookUpKeys("order:a", "ticket:a"), lookUpKeys("order:b", "ticket:c")))
}

func TestFeedsLocationShowsNoKeyOutsideAUsersPrefixes(t *testing.T) {
	c, shop := startWithForeignBounds(t)
	g := &gateway{cluster: c, name: "gateway", users: users.NewDirectory()}
	g.users.AdoptTable(c.findView().Users())
	g.start()
	calls := rpc.NewClient(shop.process, shop.process, shop.process.NewExecutor("calls"))
	for _, addresses := range [][]string{c.endpoints, {g.name}} {
		servers := rpc.NewGroup(calls, addresses, time.Second)
		request := &pb.LocateFeedRequest{Span: pb.NewSpan(keyspace.PrefixSpan([]byte("seat:")))}
		require.Len(t, invoke(c, servers, api.LocateFeed, request).GetPieces(), 2)
		isAnswered := false
		request = &pb.LocateFeedRequest{Span: pb.NewSpan(keyspace.Span{})}
		rpc.CallGroup(servers, api.LocateFeed, request, time.Second, func(_ *pb.LocateFeedResponse, err error) {
			require.Equal(t, rpc.CodePermissionDenied, rpc.GetCode(err), addresses)
			isAnswered = true
		})
		c.waitUntil("the feed's location", func() bool { return isAnswered })
	}
}

func TestClippedRoutesFollowMovesAndNewPrefixes(t *testing.T) {
	c, shop := startWithForeignBounds(t)
	keys := []string{"seat:1", "seat:7", "venue:1"}
	for _, key := range keys {
		shop.execute(newPut(key, key))
	}
	shop.requireDenied(newGet("ticket:bob"))
	for index, key := range []string{otherUsersKey, "seat:5", "ticket:bob"} {
		c.operator.finishChange(newMove(key, []keyspace.GroupID{3, 1, 1}[index]))
	}
	c.disconnect([]string{shop.name}, getNames(c.groups[keyspace.CatalogGroup])) // Only redirects have the new routes.
	for _, key := range keys {
		shop.requireValue(key, key)
	}
	c.endFaults()

	c.changeUser(&pb.UserChange{Action: pb.UserChange_UPDATE, Name: "shop", SetsPrefixes: true})
	for _, key := range []string{"a", otherUsersKey, "ticket:alice", "ticket:bob", "zone:alice"} {
		shop.execute(newPut(key, key))
	}
}

func TestOneLookupHasAllPartsOfAClippedRoute(t *testing.T) {
	c, shop := startWithForeignBounds(t)
	c.operator.finishChange(newSplit(newCut("ticket:c", 3)))
	prefixes := [][]byte{[]byte("ticket:"), []byte("venue:")}
	c.changeUser(&pb.UserChange{Action: pb.UserChange_UPDATE, Name: "shop", SetsPrefixes: true, Prefixes: prefixes})
	shop.execute(newPut("venue:1", "1"))
	c.disconnect([]string{shop.name}, getNames(c.groups[keyspace.CatalogGroup]))
	shop.execute(newPut("ticket:carol", "1"))
	shop.requireDenied(newGet("a"))
	shop.requireDenied(newGet("user"))
}

func TestUserIsDeniedAfterItsGroupHasLostAllRoutesAndStopped(t *testing.T) {
	c, shop := startWithForeignBounds(t)
	shop.requireDenied(newGet(otherUsersKey))
	for _, key := range []string{otherUsersKey, "ticket:bob"} {
		c.operator.finishChange(newMove(key, 1))
	}
	forEach(c.groups[2], (*machine).kill)
	denied := shop.submit(newGet(otherUsersKey), 20*time.Second, nil)
	c.waitUntil("a denial", func() bool { return denied.isDone })
	require.ErrorIs(t, denied.err, dispatch.ErrPermissionDenied)
}

func TestCatalogNodeThatLacksANewPrefixDeniesNoFeed(t *testing.T) {
	c, shop := startWithForeignBounds(t)
	nodes := c.groups[keyspace.CatalogGroup]
	follower := nodes[(slices.Index(nodes, c.waitForLeader(keyspace.CatalogGroup))+1)%len(nodes)]
	c.disconnect([]string{follower.name}, c.getOtherNames(follower))
	prefixes := [][]byte{[]byte("seat:"), []byte("ticket:")}
	c.changeUser(&pb.UserChange{Action: pb.UserChange_UPDATE, Name: "shop", SetsPrefixes: true, Prefixes: prefixes})

	calls := rpc.NewClient(shop.process, shop.process, shop.process.NewExecutor("calls"))
	catalog := rpc.NewGroup(calls, c.endpoints, time.Second)
	catalog.Prefer(follower.name)
	routes := invoke(c, catalog, api.LookupRoutes, &pb.LookupRoutesRequest{Start: []byte("ticket:"), Limit: 1})
	require.Zero(t, routes.GetRoutes().GetRoutes()[0].GetGeneration(), "the follower has the new prefix")
	request := &pb.LocateFeedRequest{Span: pb.NewSpan(keyspace.PrefixSpan([]byte("ticket:")))}
	require.Len(t, invoke(c, catalog, api.LocateFeed, request).GetPieces(), 3)
}
