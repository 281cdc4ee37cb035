package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func parseSingleFault(fields string) (Fault, error) {
	parsed, err := Parse("links.yaml", []byte(`{name: links, duration: 9s, faults: [{at: 1s, `+fields+`}],
  datasets: [{name: seats, key: "seat/{i}", count: 9}],
  streams: [{name: sale, dataset: seats, operations: {put: 1}, rate: 1}]}`), Scale{})
	if err != nil {
		return Fault{}, err
	}
	return parsed.Faults[0], nil
}

func TestLinkFaultsHaveDefaultsAndRefuseForeignFields(t *testing.T) {
	fault, err := parseSingleFault("action: partition, target: gateway")
	require.NoError(t, err)
	require.Equal(t, PeersNodes, fault.Peers)
	require.Equal(t, Both, fault.Direction)

	fault, err = parseSingleFault("action: delay, target: all_nodes, peers: clients, delay: 30ms")
	require.NoError(t, err)
	require.Equal(t, PeersClients, fault.Peers)
	require.Empty(t, fault.Direction)
	require.Equal(t, 30*time.Millisecond, fault.Delay)

	for fields, expectedPath := range map[string]string{
		"action: delay, target: all_nodes":                                 "faults[0].delay",
		"action: delay, target: all_nodes, delay: 1ms, direction: inbound": "faults[0].direction",
		"action: pause, target: all_nodes, peers: clients":                 "faults[0].peers",
		"action: partition, target: all_nodes, delay: 1ms":                 "faults[0].delay",
		"action: wipe, target: gateway":                                    "faults[0].target",
	} {
		_, err := parseSingleFault(fields)
		require.ErrorContains(t, err, expectedPath, fields)
	}
}
