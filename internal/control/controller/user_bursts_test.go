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

// A user alternates between a second of its whole rate on each server, and a pause.
func TestRepeatedBurstsOnManyServersStayWithinTheRate(t *testing.T) {
	t.Parallel()
	const rate, serverCount, burstMs, warmupMs, measuredMs = 1000, 10, 1000, 12_000, 24_000
	const heartbeatMs = int(timing.HeartbeatInterval / time.Millisecond)
	table := &pb.UserTable{Version: 1, Users: []*pb.User{{Name: "write", Role: pb.User_WRITE, Rate: rate}}}
	for _, periodMs := range []int{2000, 4000, 6000} {
		for _, reconnects := range []bool{false, true} {
			t.Run(fmt.Sprintf("period=%dms/reconnects=%t", periodMs, reconnects), func(t *testing.T) {
				var monitor userMonitor
				var directories [serverCount]*users.Directory
				var logins [serverCount]*users.Login
				for index := range directories {
					directories[index] = users.NewDirectory()
					directories[index].AdoptTable(table)
				}
				admittedCount := 0
				for nowMs := 1; nowMs < warmupMs+measuredMs; nowMs++ {
					now := time.Duration(nowMs) * time.Millisecond
					for index, directory := range directories {
						switch isBurst := nowMs%periodMs < burstMs; {
						case isBurst && logins[index] == nil:
							login, err := directory.Authenticate(transport.Credential{Role: transport.RoleWrite}, func() {})
							require.NoError(t, err)
							logins[index] = login.(*users.Login)
						case isBurst:
							if _, isAdmitted := logins[index].Reserve(1, now, 0); isAdmitted && nowMs >= warmupMs {
								admittedCount++
							}
						case reconnects && logins[index] != nil:
							logins[index].Release()
							logins[index] = nil
						}
						if (nowMs+index*heartbeatMs/serverCount)%heartbeatMs == 0 {
							server := serverName{name: fmt.Sprint(index)}
							directory.ApplyDirective(monitor.exchangeReport(server, directory.NewReport(now, ""), table, now))
						}
					}
				}
				meanRate := admittedCount * 1000 / measuredMs
				t.Logf("admitted %d operations a second", meanRate)
				require.Less(t, meanRate, rate*12/10)
			})
		}
	}
}
