package backup

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// replyDroppingNetwork runs onLoad in place of delivering the reply to the first commit of tables.
type replyDroppingNetwork struct {
	transport.Network
	onLoad     func()
	hasDropped atomic.Bool
}

func (n *replyDroppingNetwork) Dial(address string, handler transport.Handler) transport.Conn {
	conn := &replyDroppingConn{network: n, handler: handler}
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.Conn = n.Network.Dial(address, conn)
	return conn
}

type replyDroppingConn struct {
	transport.Conn
	network *replyDroppingNetwork
	handler transport.Handler
	// mutex makes the handlers wait until Conn is set.
	mutex        sync.Mutex
	commitCallID atomic.Uint64
}

func (c *replyDroppingConn) Send(kind transport.Kind, payload []byte) bool {
	reader := wire.NewReader(payload)
	callID := reader.Uvarint()
	var request pb.CommitTablesRequest
	if string(reader.Bytes()) == api.CommitTables.Name && proto.Unmarshal(reader.Rest(), &request) == nil &&
		len(request.GetAttachments()) > 0 {
		c.commitCallID.Store(callID)
	}
	return c.Conn.Send(kind, payload)
}

func (c *replyDroppingConn) HandleFrame(_ transport.Conn, kind transport.Kind, payload []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reader := wire.NewReader(payload); reader.Uvarint() == c.commitCallID.Load() && !c.network.hasDropped.Swap(true) {
		c.network.onLoad()
		return transport.ErrClosed
	}
	return c.handler.HandleFrame(c, kind, payload)
}

func (c *replyDroppingConn) HandleClose(_ transport.Conn, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handler.HandleClose(c, cause)
}

func TestLoadWhoseReplyIsLostUndoesNoLaterWrite(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	value := strings.Repeat("v", minTableBytes*2/3)
	path := filepath.Join(t.TempDir(), "data.jsonl")
	lines := appendLine(nil, wire.Record{Key: []byte("a"), Value: []byte(value)})
	require.NoError(t, os.WriteFile(path, appendLine(lines, wire.Record{Key: []byte("b"), Value: []byte(value)}), 0o600))
	store := openStore(t, t.TempDir())
	for _, isRestore := range []bool{false, true} {
		local := clustertest.Start(t, localcluster.Options{
			Executable: clustertest.BuildExecutable(t), Groups: 1, NoAutoSplit: true,
		})
		cluster := connectCluster(t, local, client.Config{})
		network := &replyDroppingNetwork{}
		network.Network, _ = clustertest.NewAdmin(t, local).GetConnection()
		network.onLoad = func() {
			_, err := cluster.Data.Put(t.Context(), "a", []byte("later"))
			assert.NoError(t, err)
			_, err = cluster.Data.Delete(t.Context(), "b")
			assert.NoError(t, err)
		}
		cluster.Admin = admin.New(admin.Config{Endpoints: local.Endpoints, Network: network})
		t.Cleanup(cluster.Admin.Close)
		var err error
		if isRestore {
			_, err = cluster.Restore(t.Context(), store, false)
		} else {
			_, err = cluster.Import(t.Context(), path, ImportOptions{ProgressFile: path + ".progress"})
		}
		require.NoError(t, err)
		require.True(t, network.hasDropped.Load())
		stored := readAll(t, cluster)
		require.True(t, len(stored) == 1 && stored["a"] == "later", "isRestore %t: %.10q", isRestore, stored)
		if !isRestore {
			_, err = cluster.Import(t.Context(), path, ImportOptions{ProgressFile: path + ".progress"})
			require.NoError(t, err)
			_, err = cluster.CreateBackup(t.Context(), store)
			require.NoError(t, err)
		}
	}
}
