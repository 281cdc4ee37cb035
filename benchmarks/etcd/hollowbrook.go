package main

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"slices"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const hollowbrookClientsPerCore = 8

type hollowbrookCluster struct {
	*localcluster.Cluster
	coresPerNode int
	engines      []*dispatch.Engine
}

func startHollowbrook(ctx context.Context, config settings) (system, error) {
	path, err := exec.LookPath(config.hollowbrookPath)
	if err != nil {
		return nil, err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Directory: config.directory, Executable: path, Groups: 1, CPUs: slices.Concat(config.cpus.nodes...),
		CoresPerNode: config.coresPerNode,
		NoAutoSplit:  true, Secure: config.secure,
	})
	return &hollowbrookCluster{Cluster: cluster, coresPerNode: config.coresPerNode}, err
}

func (h *hollowbrookCluster) connect(count int) (connections []connection, err error) {
	if count == 0 {
		count = hollowbrookClientsPerCore * h.coresPerNode
	}
	credentials, err := security.Load(h.CredentialsFile)
	host := platform.New()
	executors := make([]platform.Executor, min(count, runtime.GOMAXPROCS(0)))
	for index := range count {
		if index < len(executors) {
			executors[index] = host.NewExecutor("client")
		}
		engine := dispatch.New(dispatch.Config{
			Platform: host, Network: credentials.NewNetwork(transport.RoleWrite), Endpoints: h.Endpoints,
			Executor: executors[index%len(executors)],
		})
		h.engines = append(h.engines, engine)
		connections = append(connections, newHollowbrookConnection(host, engine))
	}
	return connections, err
}

func newHollowbrookConnection(host platform.Platform, engine *dispatch.Engine) connection {
	return func(kind operationType, key, value []byte, done func([]byte, error)) {
		operation := wire.Operation{Opcode: wire.OpGet, Key: key}
		switch kind {
		case operationPut:
			operation.Opcode = wire.OpPut
			operation.Value = value
		case operationIncrement:
			operation.Opcode = wire.OpIncrement
			operation.Options = wire.Options{Delta: 1, HasUpperBound: true, UpperBound: math.MaxInt32}
		}
		err := engine.Submit(&operation, host.Monotonic()+operationTimeout, func(_ uint64, result *wire.Result, err error) {
			switch {
			case err != nil:
				done(nil, err)
			case result.Status != wire.StatusOK:
				done(nil, fmt.Errorf("unexpected status %s", result.Status))
			default:
				done(result.Value, nil)
			}
		}, 0)
		if err != nil {
			done(nil, err)
		}
	}
}

func (h *hollowbrookCluster) stop() error {
	var closing sync.WaitGroup
	closing.Add(len(h.engines))
	for _, engine := range h.engines {
		engine.Close(closing.Done)
	}
	closing.Wait()
	return h.Stop()
}
