package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// jobCallTimeout exceeds the time after which a node reports that its work is pending.
const jobCallTimeout = 5 * time.Second

// GetConnection returns what another caller needs to reach the same cluster.
func (c *Client) GetConnection() (network transport.Network, endpoints []string) {
	return c.config.Network, *c.endpoints.Load()
}

// IssueImportEpoch returns an epoch above that of every earlier run of an import.
func (c *Client) IssueImportEpoch(ctx context.Context) (uint64, error) {
	return queryDocument[uint64](ctx, c, api.IssueImportEpoch, &pb.AdminQuery{})
}

// BeginRestore records a run of the restore of the backup with manifestHash, and returns its epoch. It fails unless
// previousEpoch is still the cluster's. The cluster inherits shortestRetention, unless that is 0, as an idempotency
// retention that it has had.
func (c *Client) BeginRestore(
	ctx context.Context, manifestHash string, previousEpoch uint64, shortestRetention time.Duration,
) (epoch uint64, err error) {
	request := &pb.UpdateSettingsRequest{
		RequestId: c.newRequestID(), BeginRestore: manifestHash, ExpectedRestoreEpoch: &previousEpoch,
	}
	if shortestRetention > 0 {
		request.IdempotencyRetentionMs = new(shortestRetention.Milliseconds())
	}
	_, err = callCatalog(ctx, c, api.UpdateSettings, request)
	return previousEpoch + 1, err
}

// FinishRestore reverses [Client.BeginRestore]. It fails if a later run has begun.
func (c *Client) FinishRestore(ctx context.Context, manifestHash string, epoch uint64) error {
	request := &pb.UpdateSettingsRequest{
		RequestId: c.newRequestID(), FinishRestore: manifestHash, ExpectedRestoreEpoch: &epoch,
	}
	_, err := callCatalog(ctx, c, api.UpdateSettings, request)
	if rpc.GetCode(err) == rpc.CodeConflict {
		return wire.ErrFenced
	}
	return err
}

// FinishRestoreWithBounds sends bounds, and ends their run. After exclusive ones, the groups admit other writes only
// once the catalog has ended the restore, because a later run would overwrite those.
func (c *Client) FinishRestoreWithBounds(ctx context.Context, manifestHash string, bounds RestoreBounds) error {
	if err := c.SetRestoreBounds(ctx, bounds); err != nil {
		return err
	}
	if err := c.FinishRestore(ctx, manifestHash, bounds.Epoch); err != nil || !bounds.IsExclusive {
		return err
	}
	return c.SetRestoreBounds(ctx, RestoreBounds{Epoch: bounds.Epoch + 1})
}

// AnnounceRestoreEnd makes all groups fence the runs of a restore that status no longer has, and admit other writes.
func (c *Client) AnnounceRestoreEnd(ctx context.Context, status documents.Status) error {
	if status.RestoringBackup != "" || status.RestoreEpoch == 0 {
		return nil
	}
	return c.SetRestoreBounds(ctx, RestoreBounds{Epoch: status.RestoreEpoch})
}

// ReportStandbyProgress records progress for the run epoch. It fails with [wire.ErrFenced] if a later run has begun.
// IsPromoting is never reset, and is all that progress without a GoalStamp records.
func (c *Client) ReportStandbyProgress(ctx context.Context, progress *pb.StandbyProgress, epoch uint64) error {
	request := &pb.ReportProgressRequest{RequestId: c.newRequestID(), Standby: progress, ExpectedRestoreEpoch: &epoch}
	_, err := callCatalog(ctx, c, api.ReportProgress, request)
	if rpc.GetCode(err) == rpc.CodeConflict {
		return wire.ErrFenced
	}
	return err
}

// VerifyPart makes the node at address compare the part at location with hash, and reports whether it has confirmed
// that.
func (c *Client) VerifyPart(ctx context.Context, address, location string, hash []byte) bool {
	request := &pb.VerifyPartRequest{JobId: c.platform.Random(), Location: location, Sha256: hash}
	node := rpc.NewGroup(c.calls, []string{address}, jobCallTimeout)
	for {
		response, err := rpc.Invoke(ctx, node, api.VerifyPart, request, jobCallTimeout)
		if !response.GetIsPending() {
			return err == nil && response.GetRefusal() == ""
		}
	}
}

// RestoreIdempotency stores a page of a backup's idempotency records in the groups that own their keys.
// It waits for handoffs, and for groups that are unavailable. It fails with [wire.ErrFenced] once a run after epoch has
// begun.
func (c *Client) RestoreIdempotency(ctx context.Context, records []wire.Record, epoch uint64) error {
	if len(records) == 0 {
		return nil
	}
	return c.waitUntil(ctx, func() (pending string, err error) {
		recordsByGroup, addresses, err := c.groupRecords(ctx, records)
		if err != nil {
			return "", err
		}
		records = nil
		for _, group := range slices.Sorted(maps.Keys(recordsByGroup)) {
			request := &pb.RestoreIdempotencyRequest{Group: uint32(group), RestoreEpoch: epoch}
			for _, record := range recordsByGroup[group] {
				request.Records = record.Append(request.Records)
			}
			leader := rpc.NewGroup(c.calls, addresses[group], c.config.CallTimeout/2)
			response, err := rpc.Invoke(ctx, leader, api.RestoreIdempotency, request, c.config.CallTimeout)
			if response.GetIsFenced() {
				return "", wire.ErrFenced
			}
			if isTemporary(err) || rpc.GetCode(err) == rpc.CodeConflict {
				records = append(records, recordsByGroup[group]...)
				pending = fmt.Sprintf("group %d has not stored its idempotency records: %v", group, err)
			} else if err != nil {
				return "", err
			}
		}
		return pending, nil
	})
}

// groupRecords looks up only the routes that contain keys of records, which are mostly in key order.
func (c *Client) groupRecords(ctx context.Context, records []wire.Record) (
	recordsByGroup map[keyspace.GroupID][]wire.Record, addresses map[keyspace.GroupID][]string, err error,
) {
	recordsByGroup = map[keyspace.GroupID][]wire.Record{}
	addresses = map[keyspace.GroupID][]string{}
	var routes keyspace.Table
	for _, record := range records {
		if _, found := routes.Find(record.Key); !found {
			page, err := callCatalog(ctx, c, api.LookupRoutes, &pb.LookupRoutesRequest{Start: record.Key})
			if err != nil {
				return nil, nil, err
			}
			routes = routes.Replace(pb.DecodeRoutes(page.GetRoutes().GetRoutes())...)
			for _, group := range page.GetRoutes().GetGroups() {
				addresses[keyspace.GroupID(group.GetGroup())] = group.GetAddresses()
			}
		}
		route, _ := routes.Find(record.Key)
		recordsByGroup[route.Group] = append(recordsByGroup[route.Group], record)
	}
	return recordsByGroup, addresses, nil
}
