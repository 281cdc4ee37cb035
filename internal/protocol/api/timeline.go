package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// ListLoadSamples returns the load of the last seconds. The catalog's leader serves it.
var ListLoadSamples = rpc.Method[*pb.ListLoadSamplesRequest, *pb.ListLoadSamplesResponse]{
	Name: "ListLoadSamples", Role: transport.RoleRead,
}
