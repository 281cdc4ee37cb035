package upgradetest

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/control/controller"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const callTimeout = time.Minute

// startSimulation starts the archived cluster a minute after it was killed, and returns a client's process.
func startSimulation(t *testing.T, archive string) (*simworld.World, *simworld.Process, []string) {
	cluster, err := localcluster.Open(filepath.Join(archive, "cluster"))
	require.NoError(t, err)
	world := simworld.NewWorld(1)
	clockOffset := time.Unix(readJSON[int64](t, archive, "time.txt"), 0).Add(time.Minute).Sub(simworld.Epoch)
	for _, archived := range cluster.Processes {
		if archived.Role == localcluster.RoleGateway {
			continue
		}
		process := world.NewProcess(archived.Address, transport.RoleNode)
		disk := vfs.NewMem()
		process.ClockOffset = clockOffset
		_, err := vfs.Clone(vfs.Default, disk, archived.DataDirectory, "/data")
		require.NoError(t, err)
		config := serverconfig.Config{
			Platform: process, Network: process, FS: disk, Directory: "/data", Name: archived.Name, Host: archived.Name,
			ListenAddress: archived.Address, Endpoints: cluster.Endpoints, Logger: slog.New(slog.DiscardHandler),
			OnFailure: func(err error) { t.Errorf("the replica on %s failed: %v", archived.Name, err) },
		}
		if archived.Role == localcluster.RoleCatalog {
			_, err = controller.Start(config)
			require.NoError(t, err)
			continue
		}
		started, err := node.Start(node.Config{Config: config})
		require.NoError(t, err)
		t.Cleanup(started.Abort)
	}
	return world, world.NewProcess("client", transport.RoleAdmin), cluster.Endpoints
}

// Idempotency records and decisions expire, so only a simulated clock finds those of the archive.
func TestRecordsThatExpire(t *testing.T) {
	t.Parallel()
	runForEachFormat(t, checkRecordsThatExpire)
}

func checkRecordsThatExpire(t *testing.T, archive string) {
	world, process, endpoints := startSimulation(t, archive)
	engine := dispatch.New(dispatch.Config{Platform: process, Network: process, Endpoints: endpoints})
	takeTicket := func(key, idempotencyKey string) (stock string) {
		operation := wire.Operation{Opcode: wire.OpIncrement, Key: []byte(key)}
		operation.Delta = -1
		operation.IdempotencyKey = []byte(idempotencyKey)
		deadline := process.Monotonic() + callTimeout
		require.NoError(t, engine.Submit(&operation, deadline, func(_ uint64, result *wire.Result, err error) {
			require.NoError(t, err)
			stock = string(result.Value)
		}, 0))
		require.True(t, world.RunUntil(func() bool { return stock != "" }, callTimeout))
		return stock
	}
	for _, key := range []string{"a/stock", "z/stock"} {
		require.Equal(t, "-1", takeTicket(key, "checkpointed"))
		require.Equal(t, "-2", takeTicket(key, "logged"))
	}
	require.Equal(t, "-3", takeTicket("z/stock", "moved"))
	require.Equal(t, "-3", takeTicket("a/stock", "new"))
	require.Equal(t, "-4", takeTicket("z/stock", "new"))

	type decision struct {
		Sequence       uint64
		Action         string
		CatalogVersion uint64 `json:"catalog_version"`
	}
	var decisions []decision
	catalog := rpc.NewGroup(rpc.NewClient(process, process, process.NewExecutor("calls")), endpoints, time.Second)
	request := &pb.ListDecisionsRequest{}
	rpc.CallGroup(catalog, api.ListDecisions, request, callTimeout, func(page *pb.ListDecisionsResponse, err error) {
		require.NoError(t, err)
		for _, record := range page.GetDecisions() {
			decisions = append(decisions, decision{record.GetSequence(), record.GetAction(), record.GetCatalogVersion()})
		}
	})
	require.True(t, world.RunUntil(func() bool { return decisions != nil }, callTimeout))
	expected := readJSON[struct{ Decisions []decision }](t, archive, "decisions.json").Decisions
	require.Len(t, decisions, len(expected)+1, "only the last move follows the listing")
	require.Equal(t, expected, decisions[:len(expected)])
}
