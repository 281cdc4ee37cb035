package localcluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARestartedNodeMayStayUnready(t *testing.T) {
	spare := &Process{Name: "spare-1", Role: RoleSpare}
	gateway := &Process{Name: "gateway", Role: RoleGateway}
	for _, test := range []struct {
		unready       *Process
		isNew         bool
		expectedError string
	}{
		{spare, true, "spare-1 is not ready"},
		{gateway, true, "gateway is not ready"},
		{gateway, false, "gateway is not ready"},
		{spare, false, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), servingTimeout)
			defer cancel()
			isReady := func(process *Process) bool { return process != test.unready }
			err := waitForProcesses(ctx, []*Process{spare, gateway}, test.isNew, isReady)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestRestartWaitsForAGatewayBehindAnUnreadyNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readyTime := time.Now().Add(2 * catchUpTimeout)
		isReady := func(process *Process) bool { return process.Role == RoleGateway && time.Now().After(readyTime) }
		started := []*Process{{Role: RoleStorage}, {Role: RoleGateway}}
		require.NoError(t, waitForProcesses(t.Context(), started, false, isReady))
		require.True(t, time.Now().After(readyTime))
	})
}
