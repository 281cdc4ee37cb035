package controller

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// divisionInterval is the time for which the division of the users' rates is reused.
	divisionInterval = 250 * time.Millisecond
	// maxGatewayDemandAge is how long a gateway keeps its share without a heartbeat. Its clients have moved by then.
	maxGatewayDemandAge = 2*timing.GatewayHeartbeatInterval + timing.GatewayHeartbeatInterval/4
	// A server that throttles less than this part of a user's load has as much of the rate as it needs.
	minThrottledRatio = 0.01
	// maxDemandGrowth is the multiple of its demand that a server may admit after a [rateExhaustion].
	maxDemandGrowth = 1.25
	// A report has up to a heartbeat interval of operations at once, so a user within its rate has at most that debt.
	toleratedRateDebt = timing.HeartbeatInterval
	maxRateDebt       = 3 * toleratedRateDebt
	// exhaustionRetention is how long a [rateExhaustion] lasts.
	exhaustionRetention = 10 * timing.HeartbeatInterval
)

// serverName identifies a node or a gateway.
type serverName struct {
	name      string
	isGateway bool
	// instanceID is [pb.RegisterGatewayRequest.InstanceId].
	instanceID uint64
}

type serverReport struct {
	*pb.UserReport
	receivedAt time.Duration
}

// userMonitor has the servers' recent reports of users, and divides each user's rate among the servers. Like a
// [gatewayDirectory], its zero value is ready, and safe for concurrent use.
type userMonitor struct {
	mutex   sync.Mutex
	reports map[serverName]serverReport
	// Only a leader hears from nodes. It has done so without a pause from firstNodeReportAt to lastNodeReportAt.
	firstNodeReportAt time.Duration
	lastNodeReportAt  time.Duration
	// divisions is by user, and valid until divisionExpiry.
	divisions      map[string]rateDivision
	divisionExpiry time.Duration
	// debtEndTimes has, for each user, the time at which its rate covers the operations that the servers have admitted.
	debtEndTimes map[string]time.Duration
	// exhaustions is by user. Each is younger than exhaustionRetention.
	exhaustions map[string]rateExhaustion
}

// rateExhaustion is the last division at which a user had exceeded its rate. After it, no server gets what the others
// leave unless it throttles: at the end of a dip in the user's load, all of them would take that at once.
//
// The demands are no evidence of an excess. A load that moves counts on two servers, or is throttled on the second.
type rateExhaustion struct {
	dividedAt time.Duration
	// serverCount is the most servers of any such division without a gap of exhaustionRetention.
	serverCount int
}

// getMaxShare returns the part of rate for a server with load, whose previous report had previousLoads. The division
// may be older than load, so it has not accounted for a rise.
func (e rateExhaustion) getMaxShare(rate float64, load *pb.UserLoad, previousLoads []*pb.UserLoad) float64 {
	demand := getDemand(load)
	if previous := findLoad(previousLoads, load.Name); previous != nil && !math.IsInf(demand, 1) {
		demand = min(demand, previous.AdmittedRate)
	}
	return max(rate/float64(e.serverCount), maxDemandGrowth*demand)
}

// rateDivision is the max-min fair division of one user's rate.
type rateDivision struct {
	// level is what every server may admit, and unusedRate what no server needs.
	level      float64
	unusedRate float64
}

// getDemand returns the rate that a server needs, which is unknown while it throttles.
func getDemand(load *pb.UserLoad) float64 {
	if load.ThrottledRate > minThrottledRatio*load.AdmittedRate {
		return math.Inf(1)
	}
	return load.AdmittedRate
}

// divideRate gives each of demands, which it sorts, as much as it needs or else an equal part of the rest.
func divideRate(rate float64, demands []float64) rateDivision {
	slices.Sort(demands)
	remainingRate := rate
	for index, demand := range demands {
		if level := remainingRate / float64(len(demands)-index); demand >= level {
			return rateDivision{level: level}
		}
		remainingRate -= demand
	}
	return rateDivision{level: rate / float64(max(len(demands), 1)), unusedRate: remainingRate}
}

// getShare returns the rate that a server with load may admit. Any one server can take all of the unused rate.
func (d rateDivision) getShare(load *pb.UserLoad) float64 {
	if d.unusedRate == 0 {
		return d.level
	}
	return max(d.level, load.AdmittedRate+d.unusedRate)
}

// exchangeReport records report, which may be nil, and returns its answer.
func (m *userMonitor) exchangeReport(
	server serverName, report *pb.UserReport, table *pb.UserTable, now time.Duration,
) *pb.UserDirective {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.reports[server]
	m.recordReport(server, report, now)
	if table == nil {
		return nil
	}
	directive := usertable.NewDirective(table, report.GetVersion())
	hasHeardFromAll := now-m.lastNodeReportAt < timing.MaxHeartbeatAge &&
		m.lastNodeReportAt-m.firstNodeReportAt > timing.HeartbeatInterval
	if !hasHeardFromAll {
		return directive // The server keeps its shares.
	}
	if previous.UserReport != nil {
		m.addDebts(report, min(now-previous.receivedAt, timing.HeartbeatInterval), table, now)
	}
	m.updateDivisions(table, now)
	for _, load := range report.GetLoads() {
		division, isDivided := m.divisions[load.Name]
		if rate := usertable.FindUser(table, load.Name).GetRate(); isDivided && rate != 0 {
			share := division.getShare(load)
			if exhaustion, isExhausted := m.exhaustions[load.Name]; isExhausted {
				share = min(share, exhaustion.getMaxShare(float64(rate), load, previous.GetLoads()))
			}
			directive.Shares = append(directive.Shares, &pb.RateShare{Name: load.Name, Ratio: share / float64(rate)})
		}
	}
	// A server without a connection of a user would return to the whole rate.
	for _, name := range slices.Sorted(maps.Keys(m.exhaustions)) {
		if findLoad(report.GetLoads(), name) == nil {
			share := &pb.RateShare{Name: name, Ratio: 1 / float64(m.exhaustions[name].serverCount)}
			directive.Shares = append(directive.Shares, share)
		}
	}
	return directive
}

// addDebts counts the operations that the server of report has admitted in the last duration.
func (m *userMonitor) addDebts(report *pb.UserReport, duration time.Duration, table *pb.UserTable, now time.Duration) {
	for _, load := range report.GetLoads() {
		if rate := usertable.FindUser(table, load.Name).GetRate(); rate != 0 {
			debt := float64(max(m.debtEndTimes[load.Name]-now, 0)) + float64(duration)*load.AdmittedRate/float64(rate)
			m.debtEndTimes[load.Name] = now + time.Duration(min(debt, float64(maxRateDebt)))
		}
	}
}

// findLoad returns the load of the user with name, or nil. loads is sorted by name.
func findLoad(loads []*pb.UserLoad, name string) *pb.UserLoad {
	index, found := slices.BinarySearchFunc(loads, name, func(load *pb.UserLoad, name string) int {
		return strings.Compare(load.Name, name)
	})
	if !found {
		return nil
	}
	return loads[index]
}

func (m *userMonitor) recordReport(server serverName, report *pb.UserReport, now time.Duration) {
	if m.reports == nil {
		m.reports = map[serverName]serverReport{}
		m.debtEndTimes = map[string]time.Duration{}
		m.exhaustions = map[string]rateExhaustion{}
	}
	if _, isKnown := m.reports[server]; !isKnown {
		m.removeOldReports(now)
	}
	m.reports[server] = serverReport{report, now}
	if !server.isGateway {
		if m.lastNodeReportAt == 0 || now-m.lastNodeReportAt >= timing.MaxHeartbeatAge {
			m.firstNodeReportAt = now
		}
		m.lastNodeReportAt = now
	}
}

func (m *userMonitor) removeOldReports(now time.Duration) {
	maps.DeleteFunc(m.reports, func(_ serverName, report serverReport) bool {
		return now-report.receivedAt >= timing.MaxHeartbeatAge
	})
}

func (m *userMonitor) updateDivisions(table *pb.UserTable, now time.Duration) {
	if now < m.divisionExpiry {
		return
	}
	m.removeOldReports(now)
	demands := map[string][]float64{}
	for server, report := range m.reports {
		if server.isGateway && now-report.receivedAt >= maxGatewayDemandAge {
			continue
		}
		for _, load := range report.GetLoads() {
			demands[load.Name] = append(demands[load.Name], getDemand(load))
		}
	}
	m.divisions = map[string]rateDivision{}
	m.divisionExpiry = now + divisionInterval
	for name, userDemands := range demands {
		if rate := usertable.FindUser(table, name).GetRate(); rate != 0 {
			m.divisions[name] = divideRate(float64(rate), userDemands)
			if m.debtEndTimes[name]-now > toleratedRateDebt {
				serverCount := max(len(userDemands), m.exhaustions[name].serverCount)
				m.exhaustions[name] = rateExhaustion{dividedAt: now, serverCount: serverCount}
			}
		}
	}
	maps.DeleteFunc(m.debtEndTimes, func(_ string, endTime time.Duration) bool { return endTime <= now })
	maps.DeleteFunc(m.exhaustions, func(_ string, exhaustion rateExhaustion) bool {
		return now-exhaustion.dividedAt >= exhaustionRetention
	})
}

// listReports returns the recent report of each server.
func (m *userMonitor) listReports(now time.Duration) map[serverName]serverReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeOldReports(now)
	return maps.Collect(maps.All(m.reports))
}
