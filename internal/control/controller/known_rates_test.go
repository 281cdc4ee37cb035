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
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

const dividedUserRate = 300

// rateModel is a catalog, and six gateways with one connection each of a user whose rate is dividedUserRate.
type rateModel struct {
	table         *pb.UserTable
	monitor       userMonitor
	directories   [6]*users.Directory
	logins        [6]*users.Login
	isCatalogDown bool
}

func newRateModel(t *testing.T) *rateModel {
	user := &pb.User{Name: "write", Role: pb.User_WRITE, Rate: dividedUserRate}
	model := &rateModel{table: &pb.UserTable{Version: 1, Users: []*pb.User{user}}}
	for index := range model.directories {
		model.directories[index] = users.NewDirectory()
		model.directories[index].AdoptTable(model.table)
	}
	model.openConnections(t)
	return model
}

func (m *rateModel) openConnections(t *testing.T) {
	for index, directory := range m.directories {
		login, err := directory.Authenticate(transport.Credential{Role: transport.RoleWrite}, func() {})
		require.NoError(t, err)
		m.logins[index] = login.(*users.Login)
	}
}

func (m *rateModel) closeConnections() {
	for _, login := range m.logins {
		login.Release()
	}
}

// sendOperation reports whether the gateway with index admits a Redis command at now.
func (m *rateModel) sendOperation(index int, now time.Duration) bool {
	_, isAdmitted := m.logins[index].Reserve(1, now, 100*time.Millisecond)
	return isAdmitted
}

// sendHeartbeats sends those that are due at now. The caller advances now in steps of one millisecond.
func (m *rateModel) sendHeartbeats(now time.Duration) {
	if now%timing.HeartbeatInterval == 0 && !m.isCatalogDown {
		m.monitor.exchangeReport(serverName{name: "node"}, nil, m.table, now)
	}
	for index, directory := range m.directories {
		if (now+time.Duration(index)*170*time.Millisecond)%timing.GatewayHeartbeatInterval != 0 {
			continue
		}
		if report := directory.NewReport(now, ""); !m.isCatalogDown {
			server := serverName{name: fmt.Sprint(index), isGateway: true}
			directory.ApplyDirective(m.monitor.exchangeReport(server, report, m.table, now))
		}
	}
}

func TestGatewaysKeepTheirSharesAfterAReconnectionWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	const outageTime, resumeTime, startTime, endTime = 6 * time.Second, 8 * time.Second, 11 * time.Second, 16 * time.Second
	checkRate := func(reconnects bool) error {
		model := newRateModel(t)
		admittedCount := 0
		for now := time.Millisecond; now < endTime; now += time.Millisecond {
			model.isCatalogDown = now >= outageTime
			if reconnects && now == outageTime {
				model.closeConnections()
			}
			if reconnects && now == resumeTime {
				model.openConnections(t)
			}
			isPaused := now >= outageTime && now < resumeTime
			for index := range model.logins {
				if !isPaused && model.sendOperation(index, now) && now >= startTime {
					admittedCount++
				}
			}
			model.sendHeartbeats(now)
		}
		require.Positive(t, admittedCount)
		if rate := float64(admittedCount) / (endTime - startTime).Seconds(); rate > 1.2*dividedUserRate {
			return fmt.Errorf("the gateways admitted %.0f operations a second, above the rate of %d", rate, dividedUserRate)
		}
		return nil
	}
	require.NoError(t, checkRate(false))
	knownbug.ExpectFailure(t, "catalog-outage-resets-rate-share", "above the rate", checkRate(true))
}

func TestLoadNearTheRateIsNotRefusedWhenItMovesToAnIdleGateway(t *testing.T) {
	t.Parallel()
	const offeredRate, moveInterval, endTime = 0.95 * dividedUserRate, 4100 * time.Millisecond, 24 * time.Second
	checkAdmission := func(movesLoad bool) error {
		model := newRateModel(t)
		var sentCount, refusedCount, loadedIndex int
		for now := time.Millisecond; now < endTime; now += time.Millisecond {
			if movesLoad && now%moveInterval == 0 {
				loadedIndex++
			}
			for ; sentCount < int(offeredRate*now.Seconds()); sentCount++ {
				if !model.sendOperation(loadedIndex, now) {
					refusedCount++
				}
			}
			model.sendHeartbeats(now)
		}
		if refusedCount > 0 {
			return fmt.Errorf("%d of %d operations were refused within the rate", refusedCount, sentCount)
		}
		return nil
	}
	require.NoError(t, checkAdmission(false))
	knownbug.ExpectFailure(t, "moved-load-is-refused-within-rate", "refused within the rate", checkAdmission(true))
}
