package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
)

func testFeeds(t *testing.T, target Target) {
	for _, content := range []string{mixedScenario, transactionScenario} {
		output := runChecked(t, target, parseScenario(t, content+"feeds: [{retention: 1h}, {prefix: seat/}]", 0))
		require.Positive(t, output.Check.EventsChecked)
		require.GreaterOrEqual(t, output.Check.SnapshotsChecked, int64(2))
	}
	operator := target.newAdminClient(nil)
	defer operator.Close()
	status, err := operator.GetStatus(t.Context())
	require.NoError(t, err)
	require.Nil(t, status.FindFeed(getFeedName(0)))
}

func testOutsideWriteInFeed(t *testing.T, target Target) {
	outsider, err := client.New(client.Config{Endpoints: target.Endpoints, Timeout: time.Minute})
	require.NoError(t, err)
	defer func() { require.NoError(t, outsider.Close()) }()
	writeBeforeCheck := func(line string) {
		if line == "Checking" {
			_, err := outsider.Put(t.Context(), "outside/1", nil)
			require.NoError(t, err)
		}
	}
	played := parseScenario(t, mixedScenario+"feeds: [{prefix: outside/}]", 0)
	output, err := Run(t.Context(), target, played, Options{Check: true, Progress: writeBeforeCheck})
	require.NoError(t, err)
	require.ErrorContains(t, output.Check.Err(), `key "outside/1" has 1 events without an acknowledgement`)
}
