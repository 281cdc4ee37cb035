package serverconfig

import (
	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/process/identity"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// NewNodeRecord returns the catalog's record of the process.
func (c *Config) NewNodeRecord(kind identity.Kind) *pb.NodeRecord {
	return &pb.NodeRecord{
		Name: c.Name, Address: c.AdvertiseAddress, Host: c.Host, Zone: c.Zone, Catalog: kind == identity.KindCatalog,
	}
}

// NewRegistration returns the heartbeat of the process. replica is nil if the process runs none.
func (c *Config) NewRegistration(stored identity.Identity, replica *replication.Replica) *pb.RegisterNodeRequest {
	request := &pb.RegisterNodeRequest{
		Node: c.NewNodeRecord(stored.Kind), ClusterId: stored.ClusterID, ReplicaId: stored.ReplicaID,
		Group: uint32(stored.Group), Incarnation: stored.Incarnation, IsStopped: stored.IsStopped,
		BuildVersion: c.Version, MaxClusterVersion: c.MaxClusterVersion, StoredClusterVersion: stored.ClusterVersion,
		RetiredReplicaId: stored.RetiredReplicaID,
	}
	if c.GetCertificateExpiry != nil {
		request.CertificateExpiresAtMs = c.GetCertificateExpiry().UnixMilli()
	}
	serial := ""
	if c.GetCertificateSerial != nil {
		serial = c.GetCertificateSerial()
	}
	request.Users = c.Users.NewReport(c.Platform.Monotonic(), serial)
	if table := c.Users.GetTableAheadOfCatalog(); table != nil {
		request.Users.Table = table
	}
	if usage, isMeasured := durable.MeasureDisk(c.FS, c.Directory); isMeasured {
		request.DiskFreeBytes = usage.AvailBytes
		request.DiskTotalBytes = usage.TotalBytes
	}
	if replica != nil {
		status := replica.Status()
		request.Recovered = !status.Suspect
		request.Superseded = status.Superseded
		request.IsEmpty = status.IsEmpty
		request.AppliedIndex = status.AppliedIndex
		request.SnapshotReceivedBytes = status.Snapshot.ReceivedBytes
		request.SnapshotTotalBytes = status.Snapshot.TotalBytes
		if status.Wait.NeedsOperator() {
			request.WaitReason = status.Wait.Reason
		}
	}
	return request
}

// ForceReplica serves the call of that name. replica is nil if the process runs none.
func (c *Config) ForceReplica(
	replica *replication.Replica, request *pb.ForceReplicaRequest, reply func(*pb.ForceReplicaResponse, error),
) {
	if replica == nil {
		reply(nil, rpc.Errorf(rpc.CodeConflict, "node %s runs no replica", c.Name))
		return
	}
	replica.ForceRecover(request.GetDryRun(), func(report replication.RecoveryReport, err error) {
		reply(&pb.ForceReplicaResponse{
			LastIndex: report.LastIndex, LastTerm: report.LastTerm, Kept: report.Kept, Removed: report.Removed,
			Warning: report.Warning,
		}, err)
	})
}

// NewReplicaReports returns a leader's report of each member in status.
func NewReplicaReports(status *replication.Status) (reports []*pb.ReplicaReport) {
	for _, member := range status.Members {
		reports = append(reports, &pb.ReplicaReport{
			ReplicaId: member.Member.GetReplicaId(), Learner: member.Member.GetLearner(),
			Name: member.Member.GetName(), Address: member.Member.GetAddress(),
			Reachable: member.Reachable, Stalled: member.Stalled, Suspect: member.Suspect, LagEntries: member.Lag,
		})
	}
	return reports
}
