package main

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	hollowbrookClientsPerCore = 8
	holdTTL                   = 10 * time.Minute
)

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
		executor := executors[index%len(executors)]
		engine := dispatch.New(dispatch.Config{
			Platform: host, Network: credentials.NewNetwork(transport.RoleWrite), Endpoints: h.Endpoints,
			Executor: executor,
		})
		h.engines = append(h.engines, engine)
		transactions := coordinator.New(coordinator.Config{Platform: host, Submitter: engine, Executor: executor})
		connections = append(connections, newHollowbrookConnection(host, engine, transactions))
	}
	return connections, err
}

// holdBuffer is the storage of one hold until the coordinator has copied it.
type holdBuffer struct {
	transaction coordinator.Transaction
	operations  [holdSeatCount]wire.Operation
}

var holdBuffers = sync.Pool{New: func() any { return &holdBuffer{} }}

func holdOnHollowbrook(
	transactions *coordinator.Coordinator, deadline time.Duration, firstKey, value []byte, done func([]byte, error),
) {
	buffer := holdBuffers.Get().(*holdBuffer)
	defer holdBuffers.Put(buffer)
	for seat := range buffer.operations {
		operation := &buffer.operations[seat]
		operation.Opcode = wire.OpPut
		operation.Key = formatSeatKey(operation.Key[:0], firstKey, seat)
		operation.Value = value
		operation.Condition = wire.ConditionAbsent
		operation.Expiry = holdTTL.Milliseconds()
	}
	buffer.transaction.Operations = buffer.operations[:]
	err := transactions.Submit(&buffer.transaction, deadline, func(_ uint64, outcome *coordinator.Outcome, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case outcome.Status == wire.StatusConditionFailed:
			done(nil, errSeatHeld)
		case outcome.Status != wire.StatusOK:
			done(nil, fmt.Errorf("unexpected status %s", outcome.Status))
		default:
			done(nil, nil)
		}
	}, 0)
	if err != nil {
		done(nil, err)
	}
}

func newHollowbrookConnection(
	host platform.Platform, engine *dispatch.Engine, transactions *coordinator.Coordinator,
) connection {
	return func(kind operationType, key, value []byte, done func([]byte, error)) {
		if kind == operationHold {
			holdOnHollowbrook(transactions, host.Monotonic()+operationTimeout, key, value, done)
			return
		}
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
