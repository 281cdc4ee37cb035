package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// AddPieces returns record with the routes that its change created, while the history has their version.
func (v *View) AddPieces(record *pb.DecisionRecord) *pb.DecisionRecord {
	if record.GetAction() == ActionSkip {
		return record
	}
	deltas, err := v.ListDeltasFrom(record.GetCatalogVersion())
	if err != nil {
		return record
	}
	described := proto.CloneOf(record)
	for _, route := range deltas[0].GetAfter() {
		if route.Decode().Overlaps(record.GetSpan().Decode()) {
			described.Pieces = append(described.Pieces, route)
		}
	}
	return described
}
