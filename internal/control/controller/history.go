package controller

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// historyExpiryBatchCount is the largest number of commands that expire history in one retention period.
const historyExpiryBatchCount = 100

// historyService lists the decisions and the versions of the routes, and deletes the old ones.
type historyService struct {
	*catalogTerm
	proposer *proposer

	maxHistoryBytes int
	// measuredVersion is the last route version at which the history was within maxHistoryBytes.
	measuredVersion uint64
	// listedRoutes caches the version that an operator is paging through.
	listedRoutes  keyspace.Table
	listedVersion uint64
}

// expireHistory deletes the decisions and old route versions that have outlived their retention, because
// their bounds contain users' keys.
func (s *historyService) expireHistory() {
	retentionMs := s.view.Settings().GetHistoryRetentionMs()
	beforeMs := s.replica.Now() - retentionMs
	if s.view.PlanHistoryExpiry(beforeMs-retentionMs/historyExpiryBatchCount) == nil {
		return
	}
	expiry := &pb.CatalogCommand_ExpireHistory{ExpireHistory: s.view.PlanHistoryExpiry(beforeMs)}
	s.proposer.proposeOnce(proposalKey{purpose: "expire history"}, &pb.CatalogCommand{Action: expiry})
}

func (s *historyService) truncateHistory() {
	if s.measuredVersion == s.view.Version() {
		return
	}
	truncation := s.view.PlanHistoryTruncation(s.maxHistoryBytes)
	if truncation == nil {
		s.measuredVersion = s.view.Version()
		return
	}
	expiry := &pb.CatalogCommand_ExpireHistory{ExpireHistory: truncation}
	s.proposer.proposeOnce(proposalKey{purpose: "truncate history"}, &pb.CatalogCommand{Action: expiry})
}

func (s *historyService) listRoutes(request *pb.ListRoutesRequest) (*pb.ListRoutesResponse, error) {
	version := cmp.Or(request.Version, s.view.Version())
	// A listing may continue while the retained deltas still hold every bound of its version.
	oldestVersion := s.view.OldestVersion()
	isRetained := version >= oldestVersion || version+1 == oldestVersion && len(request.Start) > 0
	if version != s.listedVersion || !isRetained {
		table, err := s.view.GetRoutesAt(version)
		if err != nil {
			return nil, err
		}
		s.listedRoutes = table
		s.listedVersion = version
	}
	page := routePage{remainingBytes: maxPageBytes}
	for route := range s.listedRoutes.Overlapping(keyspace.Span{Start: request.Start}) {
		if !page.add(route) {
			break
		}
	}
	return &pb.ListRoutesResponse{Version: s.listedVersion, Routes: pb.NewRoutes(page.routes)}, nil
}

func (s *historyService) listVersions(request *pb.ListVersionsRequest) (*pb.ListVersionsResponse, error) {
	deltas, err := s.view.ListDeltasFrom(request.AfterVersion + 1)
	count := 0
	for size := 0; count < len(deltas) && size < maxPageBytes; count++ {
		size += proto.Size(deltas[count])
	}
	return &pb.ListVersionsResponse{Deltas: slices.Clone(deltas[:count])}, err
}

func (s *historyService) listDecisions(request *pb.ListDecisionsRequest) (*pb.ListDecisionsResponse, error) {
	response := &pb.ListDecisionsResponse{}
	size := 0
	for record := range s.view.DecisionsAfter(request.AfterSequence) {
		if record.TimeMs < request.SinceMs || request.Key != nil && !concernsKey(record, request.Key) {
			continue
		}
		response.More = size >= maxPageBytes
		if response.More {
			break
		}
		record = s.view.AddPieces(record)
		response.Decisions = append(response.Decisions, record)
		size += proto.Size(record)
	}
	return response, nil
}
