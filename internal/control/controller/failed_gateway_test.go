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

func TestUserWithinItsRateIsNotThrottledWhenAGatewayFails(t *testing.T) {
	const rate, offeredRate, maxDelay = 1000, 950, 100 * time.Millisecond
	const heartbeatMs = int(timing.GatewayHeartbeatInterval / time.Millisecond)
	table := &pb.UserTable{Version: 1, Users: []*pb.User{{Name: "write", Role: pb.User_WRITE, Rate: rate}}}
	for failureMs := 6000; failureMs < 6000+heartbeatMs; failureMs += 100 {
		var monitor userMonitor
		var directories []*users.Directory
		var logins []*users.Login
		for range 2 {
			directory := users.NewDirectory()
			directory.AdoptTable(table)
			login, err := directory.Authenticate(transport.Credential{Role: transport.RoleWrite}, func() {})
			require.NoError(t, err)
			directories = append(directories, directory)
			logins = append(logins, login.(*users.Login))
		}
		sentCount := 0
		for nowMs := 1; nowMs < 14_000; nowMs++ {
			now := time.Duration(nowMs) * time.Millisecond
			if nowMs == failureMs {
				directories = directories[:1]
			}
			for ; sentCount < offeredRate*nowMs/1000; sentCount++ {
				_, isAdmitted := logins[sentCount%len(directories)].Reserve(1, now, maxDelay)
				require.True(t, isAdmitted, "at %s, with a failure at %d ms", now, failureMs)
			}
			if nowMs%heartbeatMs == 0 {
				monitor.exchangeReport(serverName{name: "node"}, nil, table, now)
			}
			for index, directory := range directories {
				if (nowMs+170*index)%heartbeatMs == 0 {
					server := serverName{name: fmt.Sprint(index), isGateway: true}
					directory.ApplyDirective(monitor.exchangeReport(server, directory.NewReport(now, ""), table, now))
				}
			}
		}
	}
}
