package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestOnSaleDayIsPlayedAndChecked(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const speedFactor, stock = 10, 20
	played, err := scenario.Load("../../../scenarios/on-sale-day.yaml", scenario.Scale{Rate: 0.003, Count: 0.0005})
	require.NoError(t, err)
	played.Timeout = 30 * time.Second
	played.Duration /= speedFactor
	played.Growth = scenario.Growth{GroupCount: 1}
	played.Faults[0].At /= speedFactor
	played.Faults[0].Duration /= speedFactor
	for _, stream := range played.Streams {
		for index := range stream.Rate {
			stream.Rate[index].Time /= speedFactor
		}
		if len(stream.CounterDatasets) > 0 {
			stream.CounterDatasets[0].Counter = stock
		}
	}
	target := startTarget(t, localcluster.Options{Groups: 1, Spares: 3, Gateways: 2})
	output, err := Run(t.Context(), target, played, Options{Check: true})
	require.NoError(t, err)
	require.NoError(t, output.Check.Err())
	require.Empty(t, output.Growth.Error)
	require.Positive(t, output.Check.SnapshotsChecked)
	var soldCount int64
	for index, stream := range output.Streams {
		require.Positive(t, stream.Succeeded, stream.Name)
		require.Len(t, stream.Recoveries, 1+len(output.Faults))
		if played.Streams[index].Weights[scenario.Checkout] > 0 {
			soldCount += stream.StateChangingWrites
		}
	}
	require.Positive(t, soldCount)
	require.LessOrEqual(t, soldCount, int64(stock))
}

// redisScenario has every operation of Redis clients, on keys that Go clients use too.
const redisScenario = `
duration: 1s
timeout: 30s
datasets:
  - {name: items, key: "item/{i:2}", count: 20, value_size: [8, 64], preload: true}
  - {name: seats, key: "seat/{i:4}", count: 1000}
  - {name: stock, key: "stock/{i}", count: 2, counter: 10}
streams:
  - {name: go, dataset: items, operations: {get: 1, put: 1, delete: 1, cas: 1}, rate: 200}
  - {name: items, client: redis, dataset: items, operations: {get: 3, put: 1, delete: 1, hold: 1}, ttl: 100ms,
     rate: 200}
  - {name: stock, client: redis, dataset: stock, operations: {take: 2, increment: 1, get: 1}, rate: 100}
  - {name: checkouts, client: redis, dataset: seats, operations: {checkout: 1}, stock_dataset: stock, rate: 50}
feeds: [{}]
`

func TestEveryRedisOperationIsChecked(t *testing.T) {
	t.Parallel()
	target := startTarget(t, localcluster.Options{Groups: 1, GatewayTimeout: 30 * time.Second})
	output, err := Run(t.Context(), target, parseScenario(t, redisScenario, 0), Options{Check: true})
	require.NoError(t, err)
	require.NoError(t, output.Check.Err())
	for _, stream := range output.Streams {
		require.Positive(t, stream.StateChangingWrites, stream.Name)
	}
}

func TestRedisClientsUseNamedGatewaysWithoutALocalCluster(t *testing.T) {
	t.Parallel()
	target := startTarget(t, localcluster.Options{Groups: 1, Secure: true})
	local := target.Local
	target.Local = nil
	credentials, err := security.Load(local.CredentialsFile)
	require.NoError(t, err)
	target.Network = credentials.NewNetwork(transport.RoleAdmin)
	played := parseScenario(t, redisScenario, 0)
	_, err = Run(t.Context(), target, played, Options{})
	require.ErrorContains(t, err, "--redis")

	target.RedisAddresses = []string{local.ListGateways()[0].Address}
	target.CredentialsFile = local.CredentialsFile
	output, err := Run(t.Context(), target, played, Options{})
	require.NoError(t, err)
	for _, stream := range output.Streams {
		require.Positive(t, stream.Succeeded, stream.Name)
	}
}
