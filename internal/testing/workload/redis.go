package workload

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// One Redis client stands for the pools of the many processes that use a gateway. A stream has the connections for its
// peak at a latency of redisLatency. They are opened in advance, because one machine could not make those handshakes.
const (
	redisLatency        = 250 * time.Millisecond
	minRedisConnections = 10
	maxRedisConnections = 1000
	// maxRedisHandshakes run at once. One at a time, they take 20 s for each pool at a round trip of 4 ms.
	maxRedisHandshakes = 16
)

// checkoutScript has the seats, the stock and the other counters as keys, and the TTL and the seats' values as
// arguments. It returns an index of checkoutStatuses.
var checkoutScript = redis.NewScript(`local seatCount = #ARGV - 1
for index = 1, seatCount do
  if redis.call('EXISTS', KEYS[index]) == 1 then return 1 end
end
if tonumber(redis.call('GET', KEYS[seatCount + 1])) < 1 then return 2 end
for index = 1, seatCount do
  if ARGV[1] == '0' then
    redis.call('SET', KEYS[index], ARGV[index + 1])
  else
    redis.call('SET', KEYS[index], ARGV[index + 1], 'PX', ARGV[1])
  end
end
redis.call('DECR', KEYS[seatCount + 1])
for index = seatCount + 2, #KEYS do redis.call('INCR', KEYS[index]) end
return 0`)

var checkoutStatuses = [...]wire.Status{wire.StatusOK, wire.StatusConditionFailed, wire.StatusOutOfBounds}

// locateRedis returns the addresses and the credentials file for Redis clients.
func (t Target) locateRedis() (addresses []string, credentialsFile string) {
	if len(t.RedisAddresses) > 0 {
		return t.RedisAddresses, t.CredentialsFile
	}
	for _, gateway := range t.Local.ListGateways() {
		addresses = append(addresses, gateway.Address)
	}
	return addresses, t.Local.CredentialsFile
}

// connectRedis gives each stream of Redis clients a client of each gateway. It does not retry, because the check
// counts one attempt.
func (r *run) connectRedis(ctx context.Context) error {
	r.redisClients = make([][]*redis.Client, len(r.scenario.Streams))
	for _, stream := range r.scenario.Streams {
		if stream.Client != scenario.RedisClient {
			continue
		}
		addresses, credentialsFile := r.target.locateRedis()
		config, password, err := localcluster.ReadPasswordAccess(credentialsFile)
		if err != nil {
			return fmt.Errorf("read the authority and the password of Redis clients: %w", err)
		}
		poolSize := int(stream.Rate.Peak()*redisLatency.Seconds()) / (len(addresses) * r.options.Shard.Count)
		poolSize = min(max(poolSize, minRedisConnections), maxRedisConnections)
		for _, address := range addresses {
			client := redis.NewClient(&redis.Options{
				Addr: address, TLSConfig: config, Password: password, MaxRetries: -1, PoolSize: poolSize,
			})
			r.redisClients[stream.Index] = append(r.redisClients[stream.Index], client)
			if err := openRedisConnections(ctx, client); err != nil {
				return fmt.Errorf("connect a Redis client to %s: %w", address, err)
			}
		}
	}
	return nil
}

// openRedisConnections fills the pool of client.
func openRedisConnections(ctx context.Context, client *redis.Client) error {
	// The first handshake of go-redis writes the client's options, and those of a Conn do not take the client's lock.
	if err := checkoutScript.Load(ctx, client).Err(); err != nil {
		return err
	}
	var handshakes errgroup.Group
	handshakes.SetLimit(maxRedisHandshakes)
	for range client.Options().PoolSize {
		connection := client.Conn()
		defer func() { _ = connection.Close() }() // It returns to the pool.
		handshakes.Go(func() error { return connection.Ping(ctx).Err() })
	}
	return handshakes.Wait()
}

func (r *run) closeRedis() {
	for _, clients := range r.redisClients {
		for _, client := range clients {
			_ = client.Close() // No command is in flight.
		}
	}
}

// callRedis runs send on a goroutine of its own with a client of the task's stream, and then handle on the executor.
// The deadline bounds only the wait for a connection.
func (g *generator) callRedis(
	t *task, send func(context.Context, *redis.Client) *redis.Cmd, handle func(reply any, err error),
) {
	clients := g.run.redisClients[t.stream.Index]
	client := clients[g.random.IntN(len(clients))]
	deadline := g.run.startTime.Add(t.scheduledAt + g.run.scenario.Timeout)
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		reply, err := send(ctx, client).Result()
		g.thread.executor.Submit(func() { handle(reply, convertRedisError(err)) })
	}()
}

// convertRedisError returns nil for a null reply, and otherwise the error that the Go client would.
func convertRedisError(err error) error {
	if err == nil || errors.Is(err, redis.Nil) {
		return nil
	}
	failure := &dispatch.Error{Cause: err, Unknown: !redis.HasErrorPrefix(err, "not applied")}
	if errors.Is(err, context.DeadlineExceeded) {
		failure.Cause = dispatch.ErrTimeout
	}
	for _, cause := range failureCauses[causeTimeout:] {
		if strings.Contains(err.Error(), cause.err.Error()) {
			failure.Cause = cause.err
		}
	}
	return failure
}

// submitToRedis sends g.operation as the command of a task. Its result has no revision.
func (g *generator) submitToRedis(token uint64) {
	t := &g.tasks[token]
	command := buildRedisCommand(&g.operation)
	operation := t.Operation
	g.callRedis(t, func(ctx context.Context, client *redis.Client) *redis.Cmd { return client.Do(ctx, command...) },
		func(reply any, err error) {
			if err != nil {
				g.handleOutcome(token, nil, err)
			} else {
				g.handleOutcome(token, convertRedisReply(operation, reply), nil)
			}
		})
}

func buildRedisCommand(operation *wire.Operation) []any {
	key := string(operation.Key)
	switch operation.Opcode {
	case wire.OpPut:
		command := []any{"SET", key, string(operation.Value)}
		if operation.Condition == wire.ConditionAbsent {
			command = append(command, "NX")
		}
		if operation.Expiry != 0 {
			command = append(command, "PX", operation.Expiry)
		}
		return command
	case wire.OpDelete:
		return []any{"DEL", key}
	case wire.OpIncrement:
		if operation.HasLowerBound {
			return []any{"INCREX", key, "BYINT", operation.Delta, "LBOUND", operation.LowerBound}
		}
		return []any{"INCRBY", key, operation.Delta}
	}
	return []any{"GET", key}
}

func convertRedisReply(operation scenario.Operation, reply any) *wire.Result {
	result := &wire.Result{Status: wire.StatusOK}
	switch reply := reply.(type) {
	case nil:
		if operation == scenario.Hold {
			result.Status = wire.StatusConditionFailed
		}
	case string:
		if operation == scenario.Get {
			result.Found = true
			result.Value = []byte(reply)
		}
	case int64:
		result.Found = reply != 0
	case []any: // The counter and the applied increment.
		if reply[len(reply)-1] == int64(0) {
			result.Status = wire.StatusOutOfBounds
		}
	}
	return result
}

// submitCheckoutToRedis sends the transaction in g.buffers as a script. Its outcome has only a status.
func (g *generator) submitCheckoutToRedis(token uint64) {
	t := &g.tasks[token]
	var keys []string
	arguments := []any{strconv.FormatInt(int64(t.stream.TTL/time.Millisecond), 10)}
	for index := range g.buffers.transaction.Operations {
		operation := &g.buffers.transaction.Operations[index]
		keys = append(keys, string(operation.Key))
		if index < t.BlockSize {
			arguments = append(arguments, string(operation.Value))
		}
	}
	send := func(ctx context.Context, client *redis.Client) *redis.Cmd {
		return checkoutScript.Run(ctx, client, keys, arguments...)
	}
	g.callRedis(t, send, func(reply any, err error) {
		index, isInteger := reply.(int64)
		if err == nil && (!isInteger || uint64(index) >= uint64(len(checkoutStatuses))) {
			err = convertRedisError(fmt.Errorf("the checkout script returned %v", reply))
		}
		if err != nil {
			g.handleTransactionOutcome(token, nil, err)
		} else {
			g.handleTransactionOutcome(token, &coordinator.Outcome{Status: checkoutStatuses[index]}, nil)
		}
	})
}

// getRedisWriteError returns the outcome with which a write of a Redis client enters the histories of keys and feeds.
// They are ordered by revisions, so one that has applied counts as unknown.
func getRedisWriteError(status wire.Status) error {
	if status == wire.StatusOK {
		return dispatch.ErrUnknownOutcome
	}
	return dispatch.ErrNotApplied
}
