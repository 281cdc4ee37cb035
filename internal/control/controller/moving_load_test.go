package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// All of a user's load is on one of its gateways, and moves to the next one periodically.
func TestMovingLoadWithinTheRateIsNotThrottled(t *testing.T) {
	t.Parallel()
	const rate, gatewayCount, maxDelay = 1000, 10, 100 * time.Millisecond
	const heartbeatMs = int(timing.GatewayHeartbeatInterval / time.Millisecond)
	table := &pb.UserTable{Version: 1, Users: []*pb.User{{Name: "write", Role: pb.User_WRITE, Rate: rate}}}
	for _, test := range []struct {
		name                  string
		offeredRate, periodMs int
		failsGateway          bool
		// Until excessEndMs, the user sends its whole rate to each gateway.
		excessEndMs, checkStartMs int
	}{
		{name: "each gateway fails in turn", offeredRate: 600, periodMs: 4100, failsGateway: true},
		{name: "long after an excess", offeredRate: 500, periodMs: 2100, excessEndMs: 5000, checkStartMs: 20_000},
	} {
		t.Run(test.name, func(t *testing.T) {
			var monitor userMonitor
			var directories [gatewayCount]*users.Directory
			var logins [gatewayCount]*users.Login
			for index := range directories {
				directories[index] = users.NewDirectory()
				directories[index].AdoptTable(table)
				login, err := directories[index].Authenticate(transport.Credential{Role: transport.RoleWrite}, func() {})
				require.NoError(t, err)
				logins[index] = login.(*users.Login)
			}
			sentCount := 0
			for nowMs := 1; nowMs < 30_000; nowMs++ {
				now := time.Duration(nowMs) * time.Millisecond
				loadedIndex := nowMs / test.periodMs % gatewayCount
				for ; sentCount < test.offeredRate*nowMs/1000; sentCount++ {
					_, isAdmitted := logins[loadedIndex].Reserve(1, now, maxDelay)
					require.True(t, isAdmitted || nowMs < test.checkStartMs, "at %s", now)
				}
				if nowMs%heartbeatMs == 0 {
					monitor.exchangeReport(serverName{name: "node"}, nil, table, now)
				}
				for index, directory := range directories {
					if nowMs < test.excessEndMs {
						logins[index].Reserve(1, now, maxDelay)
					}
					if hasFailed := test.failsGateway && index < loadedIndex; !hasFailed && (nowMs+170*index)%heartbeatMs == 0 {
						server := serverName{name: fmt.Sprint(index), isGateway: true}
						directory.ApplyDirective(monitor.exchangeReport(server, directory.NewReport(now, ""), table, now))
					}
				}
			}
		})
	}
}
