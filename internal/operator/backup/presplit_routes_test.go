package backup

import (
	"encoding/json"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// routeCatalog is a catalog that only places, cuts and lists routes. Its handoffs end at once.
type routeCatalog struct {
	routes keyspace.Table
	// placement is the answer to PlacePieces.
	placement []uint32
	// isPinned applies to all routes.
	isPinned bool
}

func (c *routeCatalog) changeManually(request *pb.ManualChangeRequest, reply func(*pb.ManualChangeResponse, error)) {
	for _, cut := range request.GetSplit().GetCuts() { // They descend.
		route, _ := c.routes.Find(cut.Key)
		route.Start = cut.Key
		if cut.Group != 0 {
			route.Group = keyspace.GroupID(cut.Group)
		}
		c.routes = c.routes.Replace(route)
	}
	reply(&pb.ManualChangeResponse{}, nil)
}

func (c *routeCatalog) connect(t *testing.T) *admin.Client {
	executor := platform.New().NewExecutor("catalog")
	t.Cleanup(executor.Close)
	mux := &transport.Mux{}
	server := rpc.NewServer(mux)
	rpc.Handle(server, api.ChangeManually, executor, c.changeManually)
	rpc.Handle(server, api.PlacePieces, executor,
		func(_ *pb.PlacePiecesRequest, reply func(*pb.PlacePiecesResponse, error)) {
			reply(&pb.PlacePiecesResponse{Groups: c.placement}, nil)
		})
	rpc.Handle(server, api.ExplainKey, executor, func(_ *pb.AdminQuery, reply func(*pb.AdminDocument, error)) {
		var explanation documents.Explanation
		if c.isPinned {
			explanation.PinnedUntil = time.Now().Add(time.Hour)
		}
		encoded, err := json.Marshal(explanation)
		reply(&pb.AdminDocument{Json: encoded}, err)
	})
	rpc.Handle(server, api.ListRoutes, executor,
		func(_ *pb.ListRoutesRequest, reply func(*pb.ListRoutesResponse, error)) {
			response := &pb.ListRoutesResponse{}
			for route := range c.routes.All() {
				response.Routes = append(response.Routes,
					&pb.Route{Start: route.Start, End: route.End, Group: uint32(route.Group)})
			}
			reply(response, nil)
		})
	listener, err := transport.NewTCP(transport.RoleNode, nil).Listen("127.0.0.1:0", mux)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	client := admin.New(admin.Config{
		Endpoints: []string{listener.(interface{ Addr() net.Addr }).Addr().String()},
		Network:   transport.NewTCP(transport.RoleAdmin, nil), CallTimeout: time.Minute,
	})
	t.Cleanup(client.Close)
	return client
}

// The import's cuts come from a sample, so they lie a key before or after the prepared ones.
func TestImportKeepsAPreparedRangeBalanced(t *testing.T) {
	require.Equal(t, []int{250, 250, 250, 250}, countKeysAfterPresplit(t, true))
}

func TestImportPlacesItsPiecesAcrossExistingBoundaries(t *testing.T) {
	require.Equal(t, []int{248, 252, 251, 249}, countKeysAfterPresplit(t, false))
}

// countKeysAfterPresplit returns the keys of each group, after the split of an import into a range with four routes.
func countKeysAfterPresplit(t *testing.T, isPinned bool) []int {
	const keyCount, groupCount = 1000, 4
	formatSeat := func(index int) []byte { return fmt.Appendf(nil, "seat/%03d", index) }
	catalog := &routeCatalog{routes: keyspace.NewTable(keyspace.Route{Group: 1}), placement: []uint32{3, 1, 2, 4}}
	catalog.isPinned = isPinned
	target := &Cluster{Admin: catalog.connect(t), Progress: func(string) {}}
	var preparedCuts, importCuts []admin.Cut
	for index, offset := range [groupCount]int{0, 1, -1, 1} {
		start := index * keyCount / groupCount
		preparedCuts = append(preparedCuts, admin.Cut{Key: formatSeat(start), Group: keyspace.GroupID(1 + index)})
		importCuts = append(importCuts, admin.Cut{Key: formatSeat(start + offset)})
	}
	_, err := target.Admin.Split(t.Context(), preparedCuts)
	require.NoError(t, err)
	span := keyspace.Span{Start: formatSeat(0), End: []byte("seat0")}
	require.NoError(t, target.split(t.Context(), span, importCuts, 1<<20))

	routes, _, err := target.Admin.ListRoutes(t.Context(), 0)
	require.NoError(t, err)
	table := keyspace.NewTable(routes...)
	keyCounts := make([]int, groupCount)
	for index := range keyCount {
		route, _ := table.Find(formatSeat(index))
		keyCounts[route.Group-1]++
	}
	return keyCounts
}
