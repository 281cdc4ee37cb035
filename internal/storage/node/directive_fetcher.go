package node

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/process/lifecycle"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	minFetchTimeout = 4 * time.Second
	maxFetchTimeout = 10 * time.Minute
)

// directiveFetcher requests the directives whose routes the catalog has omitted, one at a time. It has its own
// connection, so reports continue meanwhile, and none of them queues another copy. The reporter's executor owns it.
type directiveFetcher struct {
	reporter *reporter
	client   *rpc.Client
	// pendingTerm is the catalog's term of the latest fetch until that ends, and otherwise 0.
	pendingTerm uint64
	// timeout is twice the duration of the last fetch. Only a catalog that answers causes one, so no outage raises it.
	timeout time.Duration
}

// fetchDirective requests the whole form of partial, unless a request to the same leader or a later one is pending.
func (f *directiveFetcher) fetchDirective(partial *pb.GroupDirective) {
	term := partial.GetSchedulerTerm()
	if term <= f.pendingTerm {
		return
	}
	f.pendingTerm = term
	p := f.reporter
	addresses := []string{partial.GetCatalogLeaderAddress()}
	if p.catalog.IsForwarding() { // Otherwise the others would each send a copy whenever the leader's link is slow.
		addresses = append(addresses, p.replica.node.process.ListCatalogAddresses()...)
	}
	catalog := rpc.NewGroup(f.client, addresses, lifecycle.CatalogAttemptTimeout)
	catalog.SetTransferTimeout(maxFetchTimeout)
	startTime := p.platform.Monotonic()
	request := &pb.FetchDirectiveRequest{Group: uint32(p.replica.group)}
	handleReply := func(directive *pb.GroupDirective, err error) {
		if f.pendingTerm == term {
			f.pendingTerm = 0
			f.timeout = min(2*(p.platform.Monotonic()-startTime), maxFetchTimeout)
		}
		if err == nil {
			p.applyDirective(directive)
		}
	}
	rpc.CallGroupHedged(catalog, api.FetchDirective, request, max(f.timeout, minFetchTimeout), handleReply)
}
