package controller

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Each server reports once in a heartbeat interval, and admits its demand up to its last share.
func TestSharesOfARateConverge(t *testing.T) {
	t.Parallel()
	const rate = 1000
	table := &pb.UserTable{Version: 1, Users: []*pb.User{{Name: "shop", Rate: rate}}}
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var monitor userMonitor
		demands := make([]float64, 1+random.IntN(8))
		shares := make([]float64, len(demands))
		totalDemand := 0.0
		for index := range demands {
			demands[index] = rate * math.Pow(10, 3*random.Float64()-2.5)
			shares[index] = rate
			totalDemand += demands[index]
		}
		now := time.Second
		for round := range 12 {
			totalAdmitted := 0.0
			for index, demand := range demands {
				now += timing.HeartbeatInterval / time.Duration(len(demands))
				admitted := min(demand, shares[index])
				totalAdmitted += admitted
				load := &pb.UserLoad{Name: "shop", AdmittedRate: admitted, ThrottledRate: demand - admitted}
				report := &pb.UserReport{Version: 1, Loads: []*pb.UserLoad{load}}
				for _, share := range monitor.exchangeReport(serverName{name: strconv.Itoa(index)}, report, table, now).Shares {
					shares[index] = share.Ratio * rate
				}
			}
			if round >= 6 || totalDemand <= rate {
				require.InEpsilon(t, min(totalDemand, rate), totalAdmitted, 0.02, "round %d of demands %.0f", round, demands)
			}
		}
	}
}

func TestGatewaysWithOneNameHaveSeparateReports(t *testing.T) {
	var monitor userMonitor
	for instanceID := range uint64(2) {
		monitor.exchangeReport(serverName{name: "gateway", isGateway: true, instanceID: instanceID}, nil, nil, time.Second)
	}
	require.Len(t, monitor.listReports(time.Second), 2)
}
