package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	servingTimeout = 90 * time.Second
	pollInterval   = 20 * time.Millisecond
)

// NewAdminClient returns a client of the cluster's catalog. The caller closes it.
func (c *Cluster) NewAdminClient() (*admin.Client, error) {
	credentials, err := security.Load(c.CredentialsFile)
	if err != nil {
		return nil, err
	}
	network := credentials.NewNetwork(transport.RoleAdmin)
	network.SetClusterID(c.ReadClusterID())
	return admin.New(admin.Config{Endpoints: c.Endpoints, Network: network, CallTimeout: servingTimeout / 3}), nil
}

// waitUntilServing initializes a new cluster, and waits until every group has a leader.
func (c *Cluster) waitUntilServing(ctx context.Context, started launch, options Options) error {
	ctx, cancelOnTimeout := context.WithTimeoutCause(ctx, servingTimeout,
		fmt.Errorf("the cluster did not serve within %s; see \"hollowbrook status\" and the logs in %s", servingTimeout,
			c.directory))
	defer cancelOnTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(c.waitForExit(ctx, started.processes)) }()
	client, err := c.NewAdminClient()
	if err != nil {
		return err
	}
	defer client.Close()
	isNew := !c.Initialized
	if !isNew {
		stopWatching := c.watchClock(ctx, client, options.AcceptClock, cancel)
		defer stopWatching()
		err = c.checkGroupsHaveData(ctx, client, started.emptied)
	} else {
		err = c.initialize(ctx, client)
	}
	if err == nil && options.NoAutoSplit {
		err = client.SetSchedulerPaused(ctx, true)
	}
	if err == nil {
		err = c.waitUntilReady(ctx, client, started.processes, isNew)
	}
	if err == nil && isNew {
		err = waitForVoters(ctx, client)
	}
	if err != nil {
		return err
	}
	return c.updateRoles(ctx, client)
}

// updateRoles saves each node's current role and group, which a replacement, a drain or a new group changes.
func (c *Cluster) updateRoles(ctx context.Context, client *admin.Client) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	groupByName := map[string]int{}
	for _, group := range status.Groups {
		for _, replica := range group.Replicas {
			groupByName[replica.Name] = int(group.ID)
		}
	}
	for _, process := range c.Processes {
		if !process.isNode() {
			continue
		}
		process.Role = RoleStorage
		process.Group = groupByName[process.Name]
		if process.Group == 0 {
			process.Role = RoleSpare
		}
	}
	return c.saveManifest()
}

// initialize creates the catalog and the groups. It resumes an interrupted attempt.
func (c *Cluster) initialize(ctx context.Context, client *admin.Client) error {
	if err := client.Init(ctx, admin.InitOptions{}); err != nil && !errors.Is(err, admin.ErrAlreadyInitialized) {
		return err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if len(status.Groups) == 0 {
		groups := make([][]string, c.Groups)
		for _, process := range c.Processes {
			if process.Role == RoleStorage {
				groups[process.Group-1] = append(groups[process.Group-1], process.Name)
			}
		}
		if _, err := client.AddGroupsOf(ctx, groups); err != nil {
			return err
		}
	}
	c.Initialized = true
	return c.saveManifest()
}

// checkGroupsHaveData fails if a majority of some group's replicas started with an empty directory.
func (c *Cluster) checkGroupsHaveData(ctx context.Context, client *admin.Client, emptied map[string]bool) error {
	if len(emptied) < 2 {
		return nil
	}
	var catalog documents.GroupStatus
	for _, process := range c.Processes[:replicaCount] {
		catalog.Replicas = append(catalog.Replicas, documents.ReplicaStatus{Node: documents.Node{Name: process.Name}})
	}
	if err := c.checkGroupHasData(catalog, emptied); err != nil {
		return err
	}
	status, err := client.GetStatus(ctx)
	for _, group := range status.Groups {
		err = errors.Join(err, c.checkGroupHasData(group, emptied))
	}
	return err
}

func (c *Cluster) checkGroupHasData(group documents.GroupStatus, emptied map[string]bool) error {
	var names []string
	var survivor *Process
	for _, replica := range group.Replicas {
		if emptied[replica.Name] {
			names = append(names, replica.Name)
		} else if process, err := c.FindProcess(replica.Name); err == nil {
			survivor = process
		}
	}
	if 2*len(names) <= len(group.Replicas) {
		return nil
	}
	isReady, err := c.newReadinessCheck()
	if err != nil {
		return err
	}
	// After a forced recovery the survivor leads alone, and the others copy its data.
	deadline := time.Now().Add(catchUpTimeout)
	for ; survivor != nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		if isReady(survivor) {
			return nil
		}
	}
	description := fmt.Sprintf("group %d", group.ID)
	if group.ID == keyspace.CatalogGroup {
		description = "the catalog"
	}
	return fmt.Errorf("%s has no data left on %v, a majority of its replicas, and is not created again; "+
		"put their data directories back, restore a backup into a new cluster, or see \"hollowbrook node force-recover "+
		"--help\"", description, names)
}

// waitForExit returns an error, with the end of the log, once one of processes has exited.
func (c *Cluster) waitForExit(ctx context.Context, processes []*Process) error {
	for ; ctx.Err() == nil; time.Sleep(10 * pollInterval) {
		for _, process := range processes {
			if running, err := c.IsRunning(process.Name); !running && ctx.Err() == nil {
				log, _ := os.ReadFile(process.LogFile)
				log = bytes.TrimSpace(log)
				return errors.Join(err, fmt.Errorf("%s has exited; %s ends with: %s", process.Name, process.LogFile,
					log[bytes.LastIndexByte(log, '\n')+1:]))
			}
		}
	}
	return nil
}
