package main

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// etcdWatch receives the events of all keys. While it keeps up, its events/s are the workload's writes/s.
type etcdWatch struct {
	client                   *clientv3.Client
	eventCount, lastRevision atomic.Int64
}

// startEtcdWatch watches the leader of cluster until the cluster closes its clients.
func startEtcdWatch(ctx context.Context, cluster *etcdCluster) (*etcdWatch, error) {
	client, err := cluster.newClient(cluster.leader)
	if err != nil {
		return nil, err
	}
	watch := &etcdWatch{client: client}
	watch.lastRevision.Store(1) // The revision of an empty cluster.
	responses := client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(1))
	go func() {
		for response := range responses {
			for _, event := range response.Events {
				watch.eventCount.Add(1)
				watch.lastRevision.Store(event.Kv.ModRevision)
			}
		}
	}()
	return watch, nil
}

// waitForLastWrite prints how long the watch still needs to reach the cluster's revision.
func (w *etcdWatch) waitForLastWrite() error {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	start := time.Now()
	response, err := w.client.Get(ctx, "absent")
	if err != nil {
		return err
	}
	for w.lastRevision.Load() < response.Header.Revision {
		if ctx.Err() != nil {
			return fmt.Errorf("the watch is at revision %d, expected %d", w.lastRevision.Load(), response.Header.Revision)
		}
		time.Sleep(time.Millisecond)
	}
	fmt.Fprintf(os.Stderr, "  the watch had %d events of %d writes after a further %v\n", w.eventCount.Load(),
		response.Header.Revision-1, time.Since(start).Round(time.Millisecond))
	return nil
}
