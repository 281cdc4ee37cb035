package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

// catchUpTimeout bounds the wait for restarted replicas. One that takes longer does not keep its
// group from serving, so that is no error.
const catchUpTimeout = 15 * time.Second

// waitForProcesses waits until the started processes are ready. It gives up on a node after catchUpTimeout, unless the
// cluster is new.
func waitForProcesses(ctx context.Context, started []*Process, isNew bool, isReady func(*Process) bool) error {
	deadline := time.Now().Add(catchUpTimeout)
	for _, process := range started {
		for (isNew || process.Role == RoleGateway || time.Now().Before(deadline)) && !isReady(process) {
			if ctx.Err() != nil {
				return fmt.Errorf("%s is not ready: %w", process.Name, context.Cause(ctx))
			}
			time.Sleep(pollInterval)
		}
	}
	return nil
}

// waitUntilReady waits for the started processes, and then until every group has a ready leader.
func (c *Cluster) waitUntilReady(ctx context.Context, client *admin.Client, started []*Process, isNew bool) error {
	isReady, err := c.newReadinessCheck()
	if err != nil {
		return err
	}
	if err := waitForProcesses(ctx, started, isNew, isReady); err != nil {
		return err
	}
	// The catalog names a leader until its last report expires, also one that has since lost its data.
	hasStaleLeader := func(group documents.GroupStatus) bool {
		leader, err := c.FindProcess(group.Leader)
		return group.Leader == "" || err == nil && !isReady(leader)
	}
	for ; ; time.Sleep(pollInterval) {
		if err := client.WaitUntilServing(ctx); err != nil {
			return err
		}
		if status, err := client.GetStatus(ctx); err != nil || !slices.ContainsFunc(status.Groups, hasStaleLeader) {
			return err
		}
	}
}

// waitForVoters waits until the status lists every replica as a voter. The
// status follows the leaders' reports, so it lags behind the replicas' own readiness.
func waitForVoters(ctx context.Context, client *admin.Client) error {
	hasNonVoter := func(group documents.GroupStatus) bool {
		return slices.ContainsFunc(group.Replicas, func(replica documents.ReplicaStatus) bool {
			return replica.State != documents.ReplicaVoter
		})
	}
	for ; ; time.Sleep(pollInterval) {
		if status, err := client.GetStatus(ctx); err != nil || !slices.ContainsFunc(status.Groups, hasNonVoter) {
			return err
		}
	}
}

// newReadinessCheck returns a function that asks a process's HTTP listener whether it is ready.
func (c *Cluster) newReadinessCheck() (func(*Process) bool, error) {
	config, _, err := c.ReadPasswordAccess()
	client := newHTTPClient(config, time.Second)
	return func(process *Process) bool {
		response, err := client.Get(c.getURL(process, "/readyz"))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, err
}
