package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	etcdClientPort = 23790
	etcdPeerPort   = 23800
	// etcdClientCount is the number of shared connections at which etcd is fastest.
	etcdClientCount = 2
)

type etcdCluster struct {
	members []*exec.Cmd
	leader  string
	clients []*clientv3.Client
	watch   *etcdWatch // nil without -etcd-watch.
}

func formatURL(port int) string { return fmt.Sprintf("http://127.0.0.1:%d", port) }

// startEtcd gives etcd its best configuration: rare garbage collection, spare scheduler threads for
// its fsync, and clients that talk to the leader directly.
func startEtcd(ctx context.Context, config settings) (system, error) {
	cluster := &etcdCluster{}
	peers := fmt.Sprintf("m0=%s,m1=%s,m2=%s", formatURL(etcdPeerPort), formatURL(etcdPeerPort+1),
		formatURL(etcdPeerPort+2))
	for index := range nodeCount {
		name := fmt.Sprint("m", index)
		clientURL := formatURL(etcdClientPort + index)
		peerURL := formatURL(etcdPeerPort + index)
		member := exec.Command("taskset", "-c", config.cpus.formatNodeCPUs(index), config.etcdPath, "--name", name,
			"--data-dir", filepath.Join(config.directory, name), "--initial-cluster", peers, "--log-level", "fatal",
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--quota-backend-bytes", fmt.Sprint(8<<30))
		member.Env = append(os.Environ(), "GOGC=800", fmt.Sprint("GOMAXPROCS=", max(4, config.coresPerNode)))
		member.Stderr = os.Stderr
		if err := member.Start(); err != nil {
			return nil, errors.Join(err, cluster.stop())
		}
		cluster.members = append(cluster.members, member)
	}
	err := cluster.findLeader(ctx)
	if err == nil && config.isWatchingEtcd {
		cluster.watch, err = startEtcdWatch(ctx, cluster)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.stop())
	}
	return cluster, nil
}

func (e *etcdCluster) newClient(endpoint string) (*clientv3.Client, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()})
	if err == nil {
		e.clients = append(e.clients, client)
	}
	return client, err
}

func (e *etcdCluster) findLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*operationTimeout)
	defer cancel()
	client, err := e.newClient(formatURL(etcdClientPort))
	if err != nil {
		return err
	}
	for index := 0; ctx.Err() == nil; index = (index + 1) % 3 {
		e.leader = formatURL(etcdClientPort + index)
		if status, err := client.Status(ctx, e.leader); err == nil && status.Leader == status.Header.MemberId {
			return nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	return fmt.Errorf("etcd elected no leader: %w", ctx.Err())
}

func (e *etcdCluster) connect(count int) (connections []connection, err error) {
	if count == 0 {
		count = etcdClientCount
	}
	for range count {
		client, err := e.newClient(e.leader)
		if err != nil {
			return nil, err
		}
		connections = append(connections, func(kind operationType, key, value []byte, done func([]byte, error)) {
			go func() { done(callEtcd(client, kind, string(key), value)) }()
		})
	}
	return connections, nil
}

func callEtcd(client *clientv3.Client, kind operationType, key string, value []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	if kind == operationHold {
		return nil, holdOnEtcd(ctx, client, key, string(value))
	}
	if kind != operationGet {
		_, err := client.Put(ctx, key, string(value))
		return nil, err
	}
	response, err := client.Get(ctx, key)
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	return response.Kvs[0].Value, nil
}

// holdOnEtcd sets no TTL, because a lease would cost etcd a further write.
func holdOnEtcd(ctx context.Context, client *clientv3.Client, firstKey, value string) error {
	var conditions []clientv3.Cmp
	var puts []clientv3.Op
	for seat := range holdSeatCount {
		key := string(formatSeatKey(nil, []byte(firstKey), seat))
		conditions = append(conditions, clientv3.Compare(clientv3.CreateRevision(key), "=", 0))
		puts = append(puts, clientv3.OpPut(key, value))
	}
	response, err := client.Txn(ctx).If(conditions...).Then(puts...).Commit()
	if err == nil && !response.Succeeded {
		return errSeatHeld
	}
	return err
}

func (e *etcdCluster) stop() (err error) {
	if e.watch != nil {
		err = e.watch.waitForLastWrite()
	}
	for _, client := range e.clients {
		_ = client.Close() // It returns the error of its own cancelled context.
	}
	for _, member := range e.members {
		err = errors.Join(err, member.Process.Kill())
		_ = member.Wait() // It reports the kill.
	}
	return err
}
