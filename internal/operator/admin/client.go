// Package admin is the blocking client of the catalog's administrative calls.
//
// Calls follow the catalog's leader and survive its failure; a retried change applies once. Methods
// that wait for the cluster do so until their context ends. Ending it does not undo a change.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	defaultCallTimeout = 10 * time.Second
	attemptTimeout     = time.Second
	minPollInterval    = 5 * time.Millisecond
	maxPollInterval    = 100 * time.Millisecond
	progressInterval   = time.Second
	// catalogRefreshInterval separates the requests of [Client.FollowCatalog].
	catalogRefreshInterval = 10 * time.Second
)

// Config configures a [Client].
type Config struct {
	// Endpoints holds the addresses of catalog nodes.
	Endpoints []string
	Network   transport.Network
	// CallTimeout bounds the search for a catalog leader in each call. The default is 10 s.
	CallTimeout time.Duration
	// Progress, if set, receives at most one line a second while a method waits.
	Progress func(line string)
}

// Client calls the catalog. It is safe for concurrent use.
type Client struct {
	config   Config
	platform platform.Platform
	executor platform.Executor
	calls    *rpc.Client
	catalog  *rpc.Group
	progress rate.Sometimes
	// endpoints has those of config, and the addresses that the catalog has last named.
	endpoints atomic.Pointer[[]string]
}

// New returns a client. It connects on first use.
func New(config Config) *Client {
	config.CallTimeout = cmp.Or(config.CallTimeout, defaultCallTimeout)
	client := &Client{config: config, platform: platform.New(), progress: rate.Sometimes{Interval: progressInterval}}
	client.executor = client.platform.NewExecutor("admin")
	client.calls = rpc.NewClient(client.platform, config.Network, client.executor)
	client.catalog = rpc.NewGroup(client.calls, config.Endpoints, attemptTimeout)
	client.endpoints.Store(&config.Endpoints)
	return client
}

// Close closes the connections. No call may be in progress.
func (c *Client) Close() {
	c.calls.Close()
	c.executor.Close()
}

// FollowCatalog adds the catalog's current nodes to the endpoints until ctx ends, so that a command outlives their
// replacement.
func (c *Client) FollowCatalog(ctx context.Context) {
	for ctx.Err() == nil {
		if response, err := callCatalog(ctx, c, api.LookupRoutes, &pb.LookupRoutesRequest{Limit: 1}); err == nil {
			endpoints := slices.Concat(c.config.Endpoints, response.GetCatalogAddresses())
			endpoints = slices.Compact(slices.Sorted(slices.Values(endpoints)))
			c.endpoints.Store(&endpoints)
			c.catalog.SetAddresses(endpoints)
		}
		select {
		case <-ctx.Done():
		case <-time.After(catalogRefreshInterval):
		}
	}
}

// GetStatus returns the state of every group and node.
func (c *Client) GetStatus(ctx context.Context) (documents.Status, error) {
	return queryDocument[documents.Status](ctx, c, api.GetStatus, &pb.AdminQuery{AcceptsCompression: true})
}

// ListLoadSamples returns a page of the recent seconds that began after afterStartMs.
func (c *Client) ListLoadSamples(ctx context.Context, afterStartMs int64) (*pb.ListLoadSamplesResponse, error) {
	return callCatalog(ctx, c, api.ListLoadSamples, &pb.ListLoadSamplesRequest{AfterStartMs: afterStartMs})
}

// Explain returns what the scheduler knows about the route that contains key.
func (c *Client) Explain(ctx context.Context, key []byte) (documents.Explanation, error) {
	return queryDocument[documents.Explanation](ctx, c, api.ExplainKey, &pb.AdminQuery{Key: key})
}

// ListHandoffs returns the unfinished handoffs.
func (c *Client) ListHandoffs(ctx context.Context) (documents.Handoffs, error) {
	return queryDocument[documents.Handoffs](ctx, c, api.ListHandoffs, &pb.AdminQuery{})
}

// ListRoutes returns all routes of version in key order, and that version. Version 0 is the
// current one. [documents.NewRoutes] converts the result to its document.
func (c *Client) ListRoutes(ctx context.Context, version uint64) ([]keyspace.Route, uint64, error) {
	var routes []keyspace.Route
	for request := (&pb.ListRoutesRequest{Version: version}); ; {
		page, err := callCatalog(ctx, c, api.ListRoutes, request)
		if err != nil {
			return nil, 0, err
		}
		routes = append(routes, pb.DecodeRoutes(page.Routes)...)
		if len(page.Routes) == 0 || len(routes[len(routes)-1].End) == 0 {
			return routes, page.Version, nil
		}
		request = &pb.ListRoutesRequest{Version: page.Version, Start: routes[len(routes)-1].End}
	}
}

// VersionDelta is what one version changed.
type VersionDelta struct {
	Version        uint64
	Removed, Added []keyspace.Route
}

// ListVersions returns one or more consecutive versions, starting with afterVersion+1, which must exist.
func (c *Client) ListVersions(ctx context.Context, afterVersion uint64) (deltas []VersionDelta, err error) {
	page, err := callCatalog(ctx, c, api.ListVersions, &pb.ListVersionsRequest{AfterVersion: afterVersion})
	for _, delta := range page.GetDeltas() {
		deltas = append(deltas, VersionDelta{delta.Version, pb.DecodeRoutes(delta.Before), pb.DecodeRoutes(delta.After)})
	}
	return deltas, err
}

// DecisionFilter selects decisions. The zero value selects all.
type DecisionFilter struct {
	// Key, if not nil, selects the decisions whose span contains it.
	Key []byte
	// Since and Until, unless they are zero, select the decisions with an occurrence between them.
	Since, Until time.Time
	// Actions, if not empty, selects the decisions with one of them.
	Actions []string
	// AfterSequence selects what was logged, or folded again, after the decision with this Sequence.
	AfterSequence uint64
}

// Matches reports whether f selects decision.
func (f DecisionFilter) Matches(decision documents.Decision) bool {
	isBeforeEnd := f.Until.IsZero() || !decision.FirstTime.After(f.Until)
	isInPeriod := isBeforeEnd && !decision.Time.Before(f.Since.Truncate(time.Millisecond))
	hasAction := len(f.Actions) == 0 || slices.Contains(f.Actions, decision.Action)
	return isInPeriod && hasAction && decision.Sequence > f.AfterSequence && (f.Key == nil || decision.Contains(f.Key))
}

// ListDecisions returns the retained decisions in Sequence order.
func (c *Client) ListDecisions(ctx context.Context, filter DecisionFilter) (documents.Decisions, error) {
	document := documents.Decisions{Decisions: []documents.Decision{}}
	request := &pb.ListDecisionsRequest{
		Key: filter.Key, SinceMs: filter.Since.UnixMilli(), AfterSequence: filter.AfterSequence,
	}
	for {
		page, err := callCatalog(ctx, c, api.ListDecisions, request)
		if err != nil {
			return documents.Decisions{}, err
		}
		for _, record := range page.Decisions {
			decision := documents.NewDecision(record)
			if filter.Matches(decision) {
				document.Decisions = append(document.Decisions, decision)
			}
			request.AfterSequence = record.Sequence
		}
		if !page.More {
			return document, nil
		}
	}
}

// SetSchedulerPaused stops or resumes automatic splits, moves, merges and leader balancing. Handoffs,
// manual changes, drains and replacements continue.
func (c *Client) SetSchedulerPaused(ctx context.Context, paused bool) error {
	_, err := callCatalog(ctx, c, api.UpdateSettings, &pb.UpdateSettingsRequest{
		RequestId: c.newRequestID(), SchedulerPaused: &paused,
	})
	return err
}

// WaitUntilServing waits until every storage group is created and has a leader.
func (c *Client) WaitUntilServing(ctx context.Context) error {
	return c.waitForStatus(ctx, func(status documents.Status) string {
		for _, group := range status.Groups {
			if group.Leader == "" || group.State == documents.GroupCreating {
				return fmt.Sprintf("group %d has no leader", group.ID)
			}
		}
		if status.RouteCount == 0 {
			return "the cluster has no storage group"
		}
		return ""
	})
}

// WaitForHandoffs waits until no route is moving.
func (c *Client) WaitForHandoffs(ctx context.Context) error {
	return c.waitForStatus(ctx, func(status documents.Status) string {
		if status.PendingHandoffs > 0 {
			return fmt.Sprintf("%d handoffs are in progress", status.PendingHandoffs)
		}
		return ""
	})
}

func (c *Client) newRequestID() uint64 { return c.platform.Random() | 1 }

func callCatalog[Request, Response proto.Message](
	ctx context.Context, c *Client, method rpc.Method[Request, Response], request Request,
) (Response, error) {
	response, err := rpc.Invoke(ctx, c.catalog, method, request, c.config.CallTimeout)
	if isTemporary(err) {
		advice := "check that a majority of the catalog nodes runs"
		if rpc.IsUnknownMethod(err) {
			advice += " this release, and that the endpoints name those nodes"
		}
		err = fmt.Errorf("no catalog leader answered at %s within %s; %s: %w",
			strings.Join(c.config.Endpoints, ","), c.config.CallTimeout, advice, err)
	} else if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("waiting for the catalog at %s: %w", strings.Join(c.config.Endpoints, ","), err)
	}
	return response, err
}

// callProcess calls the process at address, and retries until timeout while it is unavailable.
func callProcess[Request, Response proto.Message](
	ctx context.Context, c *Client, address string, method rpc.Method[Request, Response], request Request,
	timeout time.Duration,
) (Response, error) {
	return rpc.Invoke(ctx, rpc.NewGroup(c.calls, []string{address}, timeout), method, request, timeout)
}

func isTemporary(err error) bool {
	code := rpc.GetCode(err)
	return code == rpc.CodeUnavailable || code == rpc.CodeNotLeader
}

func queryDocument[Document any](
	ctx context.Context, c *Client, method api.DocumentMethod, query *pb.AdminQuery,
) (Document, error) {
	var document Document
	response, err := callCatalog(ctx, c, method, query)
	if err != nil {
		return document, err
	}
	encoded, err := response.Decompress()
	if err == nil {
		err = json.Unmarshal(encoded, &document)
	}
	return document, err
}

func (c *Client) reportProgress(line string) {
	if c.config.Progress != nil {
		c.progress.Do(func() { c.config.Progress(line) })
	}
}

// waitUntil calls check until it returns an error or no pending condition.
func (c *Client) waitUntil(ctx context.Context, check func() (pending string, err error)) error {
	var lastPending string
	startedAt := time.Now()
	for interval := minPollInterval; ; interval = min(interval*5/4, maxPollInterval) {
		pending, err := check()
		if err != nil && ctx.Err() != nil && lastPending != "" {
			return fmt.Errorf("%s: %w", lastPending, context.Cause(ctx))
		}
		if err != nil || pending == "" {
			return err
		}
		lastPending = pending
		if time.Since(startedAt) >= progressInterval {
			c.reportProgress(pending)
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", pending, context.Cause(ctx))
		}
	}
}

// waitForStatus polls the status until check returns no pending condition.
func (c *Client) waitForStatus(ctx context.Context, check func(documents.Status) (pending string)) error {
	return c.waitUntil(ctx, func() (string, error) {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return "", err
		}
		return check(status), nil
	})
}
