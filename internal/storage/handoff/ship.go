package handoff

import (
	"errors"
	"os"

	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ShipsTables selects an experiment that is correct only without faults: each replica of the target ingests a
// chunk of the sweep as a table, and the log holds only its interval. See journal/cold-sale.md.
var ShipsTables = os.Getenv("SHIP_TABLES") != ""

const shippedChunkBytes = 2 << 20

var ingestChunk = rpc.Method[*pb.ImportCommand, *pb.DeleteResponse]{Name: "handoff.Ingest", Role: transport.RoleNode}

type ingester interface{ IngestExport(data []byte) error }

func (s *Service) handleIngest(command *pb.ImportCommand, reply func(*pb.DeleteResponse, error)) {
	reply(&pb.DeleteResponse{}, s.config.Replica.(ingester).IngestExport(command.GetData()))
}

// shipChunk removes the data from command once every replica has ingested it.
func (t *transfer) shipChunk(command *pb.ImportCommand, done func(error)) {
	addresses := t.service.config.Replica.Ownership().GetAddresses(t.route.Group)
	remainingCount := len(addresses)
	var failure error
	for _, address := range addresses {
		rpc.Call(t.service.sweepClient, address, ingestChunk, command, callTimeout, func(_ *pb.DeleteResponse, err error) {
			failure = errors.Join(failure, err)
			remainingCount--
			if remainingCount > 0 {
				return
			}
			if failure != nil {
				done(failure)
				return
			}
			command.Data = command.Data[:1]
			t.proposeImport(command, done)
		})
	}
}
