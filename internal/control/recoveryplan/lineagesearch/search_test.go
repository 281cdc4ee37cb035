//go:build !race

package lineagesearch

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/recoveryplan"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var changeCount = flag.Int("changes", 2, "the number of cuts and moves, before and after the restore")

const groupCount = 3

// guard is a check of the lineage that a search can omit.
type guard string

const (
	sourceChecksRelease guard = "a source releases only to its own lineage"
	catalogChecksReport guard = "the catalog takes only reports of its own lineage"
)

// route is a route with its lineage: issuer 2 has the versions from restoredVersion on, unless that is 0.
type route struct{ generation, group, source, restoredVersion uint8 }

func (r route) decode() keyspace.Route {
	return keyspace.Route{
		ID: 1, Generation: keyspace.Generation(r.generation),
		Group: keyspace.GroupID(r.group), SourceGroup: keyspace.GroupID(r.source),
	}
}

func (r route) getLineage() *pb.Lineage {
	lineage := &pb.Lineage{Issuers: []*pb.VersionIssuer{{FirstVersion: 1, Id: 1}}}
	if r.restoredVersion != 0 {
		lineage.Issuers = append(lineage.Issuers, &pb.VersionIssuer{FirstVersion: uint64(r.restoredVersion), Id: 2})
	}
	return lineage.Slice(0, uint64(r.generation))
}

type messageKind uint8

const (
	updateMessage messageKind = iota
	releaseMessage
	acquireMessage
	abortMessage
	deleteMessage
)

type message struct {
	kind  messageKind
	route route
	// tenure is that of the released copy, in an acquireMessage.
	tenure uint8
}

// state is a node of the search. Each Acquire starts a tenure, which writes the key.
type state struct {
	groups  [groupCount + 1]*ownership.State
	tenures [groupCount + 1]uint8
	// catalog has the route and, as its generation, the version. copied is the same in the copies of the disks.
	catalog, copied         route
	lastTenure, changeCount uint8
	// messages has a bit for each index of search.messages.
	messages [16]uint64
}

type search struct {
	omitted        guard
	maxChangeCount uint8
	messages       []message
	// groupStates interns the states of groups by their encoding, so that equal states have equal pointers.
	groupStates map[string]*ownership.State
	visited     map[state]bool
	pending     []state
	// plannedOwners caches the owner in the plan for each set of groups.
	plannedOwners map[[groupCount + 1]*ownership.State]keyspace.GroupID
}

func (x *search) sendMessage(s *state, m message) {
	if m.route.restoredVersion > m.route.generation {
		m.route.restoredVersion = 0
	}
	index := slices.Index(x.messages, m)
	if index < 0 {
		index = len(x.messages)
		x.messages = append(x.messages, m)
	}
	s.messages[index/64] |= 1 << (index % 64)
}

func (x *search) applyCommand(s *state, group uint8, command *pb.OwnershipCommand) ownership.Action {
	next, effect := s.groups[group].Apply(command)
	if next != s.groups[group] {
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(next.Encode())
		if x.groupStates[string(encoded)] == nil {
			x.groupStates[string(encoded)] = next
		}
		s.groups[group] = x.groupStates[string(encoded)]
	}
	return effect.Action
}

// followStep adds the state after step.
func (x *search) followStep(s state, step func(*state)) {
	step(&s)
	if !x.visited[s] {
		x.visited[s] = true
		x.pending = append(x.pending, s)
	}
}

func (x *search) applyUpdate(s *state, group uint8, r route) {
	update := &pb.RouteUpdate{Version: uint64(r.generation), Routes: []*pb.Route{pb.NewRoute(r.decode())}}
	previous := s.groups[group]
	step := &pb.OwnershipCommand_Update{Update: update}
	x.applyCommand(s, group, &pb.OwnershipCommand{Step: step, Lineage: r.getLineage()})
	if current := s.groups[group].Find(nil); current != previous.Find(nil) && current.Phase == ownership.Prepared {
		x.sendMessage(s, message{kind: releaseMessage, route: r})
	}
}

func (x *search) applyRelease(s *state, r route) {
	lineage := r.getLineage()
	if x.omitted == sourceChecksRelease && !s.groups[r.source].AgreesWith(lineage, 0) {
		lineage = s.groups[r.source].Lineage()
	}
	step := &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: pb.NewRoute(r.decode())}}
	action := x.applyCommand(s, r.source, &pb.OwnershipCommand{Step: step, Lineage: lineage})
	switch source := s.groups[r.source]; {
	case action == ownership.ActionRelease:
		x.sendMessage(s, message{kind: acquireMessage, route: r, tenure: s.tenures[r.source]})
	case source.HasRefused(r.decode()) && source.AgreesWith(lineage, 0):
		x.sendMessage(s, message{kind: abortMessage, route: r})
	}
}

func (x *search) applyAcquire(s *state, m message) {
	step := &pb.OwnershipCommand_Acquire{Acquire: &pb.AcquireCommand{Route: pb.NewRoute(m.route.decode())}}
	if x.applyCommand(s, m.route.group, &pb.OwnershipCommand{Step: step}) == ownership.ActionAcquire {
		s.tenures[m.route.group] = 0
		if m.tenure == s.lastTenure {
			s.lastTenure++
			s.tenures[m.route.group] = s.lastTenure
		}
	}
}

// finishImport ends the import of the handoff r, if its target has acquired it.
func (x *search) finishImport(s *state, r route) {
	target := s.groups[r.group].Find(nil)
	if target.Phase == ownership.Importing && target.Origin.Generation == keyspace.Generation(r.generation) {
		step := &pb.OwnershipCommand_Import{Import: &pb.ImportCommand{Generation: uint64(target.Generation)}}
		x.applyCommand(s, r.group, &pb.OwnershipCommand{Step: step})
		x.sendMessage(s, message{kind: deleteMessage, route: r})
	}
}

func (x *search) followMessage(s state, m message) {
	r := m.route
	encoded := pb.NewRoute(r.decode())
	followCommand := func(group uint8, command *pb.OwnershipCommand) {
		x.followStep(s, func(s *state) {
			if x.applyCommand(s, group, command) == ownership.ActionDelete {
				s.tenures[group] = 0
			}
		})
	}
	switch m.kind {
	case updateMessage:
		x.followStep(s, func(s *state) { x.applyUpdate(s, r.group, r) })
		if r.source != 0 {
			x.followStep(s, func(s *state) { x.applyUpdate(s, r.source, r) })
			step := &pb.OwnershipCommand_Cancel{Cancel: encoded}
			followCommand(r.source, &pb.OwnershipCommand{Step: step, Lineage: r.getLineage()})
		}
	case releaseMessage:
		x.followStep(s, func(s *state) { x.applyRelease(s, r) })
	case acquireMessage:
		x.followStep(s, func(s *state) { x.applyAcquire(s, m) })
		x.followStep(s, func(s *state) { x.finishImport(s, r) })
	case abortMessage:
		followCommand(r.group, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: encoded}})
	case deleteMessage:
		followCommand(r.source, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Delete{Delete: encoded}})
	}
}

// getProgress returns what the catalog takes from a report of group about its route.
func (x *search) getProgress(s *state, group uint8) pb.HandoffReport_Phase {
	if s.catalog.source == 0 {
		return pb.HandoffReport_PHASE_UNSPECIFIED
	}
	reported := s.groups[group].DescribeLastVersion()
	last := reported.LastVersion
	isForeign := reported.FindIssuer(last) != s.catalog.getLineage().FindIssuer(last)
	if last > uint64(s.catalog.generation) || isForeign && x.omitted != catalogChecksReport {
		return pb.HandoffReport_PHASE_UNSPECIFIED
	}
	return s.groups[group].GetProgress(s.catalog.decode())
}

func (x *search) followCatalog(s state) {
	current := s.catalog
	followRoute := func(generation, group, source, changeCount uint8) {
		x.followStep(s, func(s *state) {
			s.catalog = route{generation, group, source, current.restoredVersion}
			s.changeCount += changeCount
			x.sendMessage(s, message{kind: updateMessage, route: s.catalog})
		})
	}
	switch x.getProgress(&s, current.source) {
	case pb.HandoffReport_DELETED:
		followRoute(current.generation, current.group, 0, 0)
	case pb.HandoffReport_CANCELLED:
		followRoute(current.generation+1, current.source, 0, 0)
	}
	progress := x.getProgress(&s, current.group)
	canChange := current.source == 0 || progress == pb.HandoffReport_ACQUIRED || progress == pb.HandoffReport_IMPORTED
	for target := uint8(1); target <= groupCount && canChange && s.changeCount < x.maxChangeCount; target++ {
		if target == current.group {
			followRoute(current.generation+1, target, 0, 1)
		} else if target != current.source {
			followRoute(current.generation+1, target, current.group, 1)
		}
	}
	switch {
	case current.restoredVersion != 0:
	case s.copied.generation == 0:
		x.followStep(s, func(s *state) { s.copied = current })
	default:
		x.followStep(s, func(s *state) {
			s.catalog = s.copied
			s.catalog.restoredVersion = s.copied.generation + 1
			s.copied = route{}
		})
	}
}

// checkState returns an error unless only the latest tenure serves, and a recovery would continue from it.
func (x *search) checkState(s *state) error {
	for group := 1; group <= groupCount; group++ {
		if s.groups[group].Find(nil).IsAcquired() && s.tenures[group] != s.lastTenure {
			return fmt.Errorf("group %d serves tenure %d, expected %d", group, s.tenures[group], s.lastTenure)
		}
	}
	if x.plannedOwners[s.groups] == 0 {
		input := recoveryplan.Input{Incarnation: 1 << 32}
		for _, group := range s.groups[1:] {
			input.Inventories = append(input.Inventories, group.Describe(1, nil))
		}
		plan, err := recoveryplan.Build(input)
		if err != nil {
			return err
		}
		if len(plan.LossySpans) > 0 {
			return fmt.Errorf("the plan is lossy: %s", plan.LossySpans[0].Cause)
		}
		x.plannedOwners[s.groups] = plan.Routes[0].Group
	}
	if owner := x.plannedOwners[s.groups]; s.tenures[owner] != s.lastTenure {
		return fmt.Errorf("a recovery continues from tenure %d, expected %d", s.tenures[owner], s.lastTenure)
	}
	return nil
}

// runSearch visits every reachable state, and returns the first violation.
func runSearch(maxChangeCount int, omitted guard) (stateCount int, err error) {
	x := &search{
		omitted: omitted, maxChangeCount: uint8(maxChangeCount), groupStates: map[string]*ownership.State{},
		visited: map[state]bool{}, plannedOwners: map[[groupCount + 1]*ownership.State]keyspace.GroupID{},
	}
	x.followStep(state{catalog: route{generation: 1, group: 1}, lastTenure: 1}, func(s *state) {
		for group := range s.groups {
			s.groups[group] = ownership.New(keyspace.GroupID(group))
		}
		s.tenures[1] = s.lastTenure
		x.applyUpdate(s, 1, s.catalog)
	})
	for len(x.pending) > 0 {
		s := x.pending[0]
		x.pending = x.pending[1:]
		if err := x.checkState(&s); err != nil {
			return len(x.visited), err
		}
		for index, m := range x.messages {
			if s.messages[index/64]>>(index%64)&1 != 0 {
				x.followMessage(s, m)
			}
		}
		x.followCatalog(s)
	}
	return len(x.visited), nil
}

func TestRestoredCatalogCausesNoStaleOwnerAndNoLoss(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	stateCount, err := runSearch(*changeCount, "")
	require.NoError(t, err)
	t.Logf("%d states", stateCount)
}

func TestEveryCheckOfTheLineageIsNeeded(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, omitted := range []guard{sourceChecksRelease, catalogChecksReport} {
		stateCount, err := runSearch(*changeCount, omitted)
		require.Error(t, err, omitted)
		t.Logf("without the rule that %s, after %d states: %v", omitted, stateCount, err)
	}
}
