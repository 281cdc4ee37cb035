package datapath

import (
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/admission"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

const (
	// maxRunCost keeps a run short enough that few have a sampled operation or cross an admission limit.
	maxRunCost = 8
	// These bound the memory of a decodedFrame. Further operations are dispatched one by one, and further
	// requests as another frame.
	maxRunCount     = 4096
	maxRequestCount = 1024
)

// origin is the request that some operations came from.
type origin struct {
	conn transport.Conn
	// The fields up to watermark are those of the [wire.Request].
	channel   uint32
	group     keyspace.GroupID
	session   wire.SessionID
	sendTime  time.Duration
	watermark uint64
	// stamp is the floor of the entry that gets the operations. It is 0 if the sender does not carry stamps.
	stamp wire.Stamp
	// acceptsTimeLead is [wire.Request.AcceptsTimeLead].
	acceptsTimeLead bool
	// arrivalTime is monotonic, and so is deadline, after which the client needs no answer.
	arrivalTime, deadline time.Duration
	// wasDeferred is set once log time has passed the request's arrival, so it alone expires keys.
	// Otherwise a scan of keys that become due faster than entries commit would never finish.
	wasDeferred bool
}

// operationRun is consecutive chains of a request. If span is set, they have one class, span serves
// all of them, and each is a single operation within its user's prefixes that was not counted before, so the
// dispatcher may admit them without decoding them.
type operationRun struct {
	span        *ownership.SpanState
	class       admission.Class
	size, count int
	hasScan     bool
	// isUrgent operations wait for no [roundPacer].
	isUrgent bool
	// minClusterVersion is the highest [wire.Operation.GetMinClusterVersion] of the operations.
	minClusterVersion uint32
	// cost is the sum of the chains' costs for admission, and sampledCost that for the sampler.
	cost, sampledCost admission.Cost
	// scanReserve is the part of cost that is from [sampler.GetScanReserve].
	scanReserve admission.Cost
}

// decodedRequest is one request of a frame. runs cover a prefix of operations.
type decodedRequest struct {
	origin
	heldBack, operations []byte
	clientLatency        time.Duration
	runs                 []operationRun
	// hasOutdatedUsers is set if the request states an older version of the users than this node has.
	hasOutdatedUsers bool
	// newerUsers is the encoded table in the first request of a frame whose sender lacks it, and otherwise nil.
	newerUsers []byte
}

// decodedFrame is the requests of a frame, divided into runs. That is most of the work of a dispatch and
// has no effect, so it happens on all cores, before Server.mutex is taken.
type decodedFrame struct {
	// state is the one that the spans of runs belong to.
	state    *ownership.State
	requests []decodedRequest
	runs     []operationRun
	chain    operationChain
	// login is that of the frame's connection.
	login *users.Login
	// hasNewerUsers is set once a request has newerUsers.
	hasNewerUsers bool
}

var framePool = sync.Pool{New: func() any { return &decodedFrame{} }}

// decode overwrites f with the first requests of payload, which arrived at now, and returns the others.
func (f *decodedFrame) decode(
	conn transport.Conn, payload []byte, state *ownership.State, now time.Duration,
) (remaining []byte, err error) {
	f.reset()
	f.state = state
	f.login = users.GetLogin(conn.Peer())
	var request wire.Request
	for len(payload) > 0 && len(f.requests) < maxRequestCount {
		size, err := request.Decode(payload)
		if err != nil {
			return nil, err
		}
		payload = payload[size:]
		from := origin{
			conn: conn, channel: request.Channel, group: request.Group, session: request.Session,
			sendTime: request.SendTime, watermark: request.Watermark, arrivalTime: now, deadline: now + request.Timeout,
			stamp: getRequestStamp(conn, &request), acceptsTimeLead: request.AcceptsTimeLead,
		}
		f.requests = append(f.requests, decodedRequest{
			origin: from, heldBack: request.HeldBack, operations: request.Operations, runs: f.appendRuns(request.Operations),
			clientLatency: request.MaxLatency,
		})
		if request.UsersVersions != nil {
			f.checkUsersVersions(&f.requests[len(f.requests)-1], request.UsersVersions)
		}
	}
	return payload, nil
}

// appendRuns returns the runs of operations. It stops before an invalid one, which the dispatcher reports.
func (f *decodedFrame) appendRuns(operations []byte) []operationRun {
	startIndex := len(f.runs)
	chain := &f.chain
	first := &f.chain.first
	var last *operationRun
	for len(operations) > 0 && len(f.runs) < maxRunCount {
		// A transaction costs as much as a run, so its own dispatch is cheaper than decoding it twice.
		if wire.BeginsWithTransaction(operations) || chain.decode(operations) != nil ||
			first.Opcode == wire.OpRun || first.Opcode == wire.OpDeleteSpan || first.ListsWrites {
			break
		}
		operations = operations[len(chain.encoded):]
		class := chain.getClass()
		span := f.state.Find(first.Key)
		isSimple := chain.count == 1 && first.Flags&wire.FlagCounted == 0 &&
			(!f.login.Prefixes.IsLimited() || f.login.Permits(first))
		if !isSimple || span.CheckArrival(first.Key, first.Generation) != ownership.Serve {
			if last == nil || last.span == nil {
				break // A request of retries or redirects would be decoded twice for no gain.
			}
			span = nil
		}
		if last == nil || last.span != span || last.class != class || last.cost >= maxRunCost {
			f.runs = append(f.runs, operationRun{span: span, class: class})
			last = &f.runs[len(f.runs)-1]
		}
		cost := sampler.EstimateSingleCost(first)
		last.size += len(chain.encoded)
		last.count++
		last.hasScan = last.hasScan || first.Opcode == wire.OpScan
		last.isUrgent = last.isUrgent || isUrgent(first)
		last.minClusterVersion = max(last.minClusterVersion, chain.minClusterVersion)
		last.cost += chain.addMemoryCost(cost) + sampler.GetScanReserve(first)
		last.sampledCost += cost
		last.scanReserve += sampler.GetScanReserve(first)
	}
	return f.runs[startIndex:]
}

// reset drops the references to the payload and the connection.
func (f *decodedFrame) reset() {
	clear(f.requests)
	clear(f.runs)
	*f = decodedFrame{requests: f.requests[:0], runs: f.runs[:0]}
}
