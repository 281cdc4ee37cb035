package ownership_test

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

const (
	groupCount = 4
	modelKeys  = "abcd"
)

// model is a catalog, groups with one value per key, and a network that may deliver any message
// that was ever sent, at any time.
type model struct {
	t       *rapid.T
	version keyspace.Generation
	routes  keyspace.Table
	// superseded is the unfinished handoffs whose routes have been replaced.
	superseded []keyspace.Route
	states     [groupCount + 1]*ownership.State
	data       [groupCount + 1]map[byte]byte
	expected   map[byte]byte
	messages   []func()
	// maxStepBytes is the size of a step of a route update. At 0, each step has one generation.
	maxStepBytes int
	recoveryState
}

func newModel(t *rapid.T) *model {
	m := &model{t: t, expected: map[byte]byte{}, recoveryState: newRecoveryState()}
	for group := range m.states {
		m.states[group] = ownership.New(keyspace.GroupID(group))
		m.data[group] = map[byte]byte{}
	}
	m.commitRoutes(keyspace.Route{Group: 1})
	return m
}

func (m *model) commitRoutes(routes ...keyspace.Route) {
	m.version++
	for index := range routes {
		routes[index].Generation = m.version
		routes[index].ID = keyspace.RouteID(int(m.version)*10 + index)
	}
	m.routes = m.routes.Replace(routes...)
}

func (m *model) send(message func()) { m.messages = append(m.messages, message) }

func (m *model) apply(group keyspace.GroupID, command *pb.OwnershipCommand) ownership.Effect {
	if !m.isRunning(group) {
		return ownership.Effect{}
	}
	before := m.states[group].Encode()
	next, effect := m.states[group].Apply(command)
	require.True(m.t, proto.Equal(before, m.states[group].Encode()), "Apply modified its receiver")
	decoded, err := ownership.Decode(next.Encode())
	require.NoError(m.t, err)
	compact, err := ownership.Decode(next.EncodeCompact())
	require.NoError(m.t, err)
	require.True(m.t, proto.Equal(decoded.Encode(), compact.Encode()), "the two encodings differ")
	for _, spanState := range next.SpanStates() {
		earlier := m.states[group].Find(spanState.Start)
		if spanState.Phase == ownership.Importing && spanState.Generation == earlier.Generation {
			require.True(m.t, spanState.Equal(earlier.Span), "%s has shrunk during its import", spanState.Route)
		}
	}
	m.states[group] = decoded
	switch effect.Action {
	case ownership.ActionImport:
		for record := range slices.Chunk(effect.Data, 2) {
			if _, hasRecord := m.data[group][record[0]]; !hasRecord && effect.Missing.Contains(record[:1]) {
				m.data[group][record[0]] = record[1]
			}
		}
	case ownership.ActionDelete:
		maps.DeleteFunc(m.data[group], func(key, _ byte) bool { return effect.Span.Contains([]byte{key}) })
	}
	m.checkOwners()
	return effect
}

func (m *model) sendCommand(group keyspace.GroupID, command *pb.OwnershipCommand) {
	m.send(func() { m.apply(group, command) })
}

// checkOwners requires that at most one group serves each key, and with the latest value.
func (m *model) checkOwners() (servedCount int) {
	for _, key := range []byte(modelKeys) {
		var owners []int
		for group, state := range m.states {
			if !state.Find([]byte{key}).IsAcquired() || !m.isRunning(state.Group()) {
				continue
			}
			owners = append(owners, group)
			if !m.isRecoveryDue || m.canReadValue(state.Group(), key) {
				value, _ := m.readValue(keyspace.GroupID(group), key)
				require.Equal(m.t, m.expected[key], value, "value of key %c in group %d", key, group)
			}
		}
		require.LessOrEqual(m.t, len(owners), 1, "owners of key %c: %v", key, owners)
		servedCount += len(owners)
	}
	return servedCount
}

// readValue returns the state of key in the copy of group. It requires every older copy that it reads to exist.
func (m *model) readValue(group keyspace.GroupID, key byte) (value byte, found bool) {
	spanState := m.states[group].Find([]byte{key})
	value, found = m.data[group][key]
	if found || spanState.Phase == ownership.Owned || !spanState.HasOrigin() || spanState.Imported.Contains([]byte{key}) {
		return value, found
	}
	origin := spanState.Origin
	require.True(m.t, m.states[origin.SourceGroup].IsReleased(origin), "key %c of group %d needs %s", key, group, origin)
	return m.readValue(origin.SourceGroup, key)
}

// writeKeys writes the imported keys, and sometimes one that is not imported.
func (m *model) writeKeys() {
	blindKey := rapid.SampledFrom([]byte(modelKeys+"________")).Draw(m.t, "blind put")
	for group, state := range m.states {
		for _, key := range []byte(modelKeys) {
			spanState := state.Find([]byte{key})
			canWrite := spanState.CanServe([]byte{key}) || spanState.IsAcquired() && key == blindKey
			if canWrite && m.isRunning(state.Group()) {
				m.expected[key] = m.issueValue(key)
				m.data[group][key] = m.expected[key]
			}
		}
	}
}

// listOldHolders returns the sources of the unfinished handoffs of keys of route.
func (m *model) listOldHolders(route keyspace.Route) (groups []keyspace.GroupID) {
	for _, handoff := range append(slices.Clip(m.superseded), route) {
		if handoff.IsMoving() && handoff.Overlaps(route.Span) {
			groups = append(groups, handoff.SourceGroup)
		}
	}
	return groups
}

// changeRoute cuts a route, moves its pieces, or merges it with the next.
func (m *model) changeRoute() {
	routes := slices.Collect(m.routes.All())
	index := rapid.IntRange(0, len(routes)-1).Draw(m.t, "route")
	route := routes[index]
	oldHolders := m.listOldHolders(route)
	if route.IsMoving() {
		if !m.obeysCatalog(route.Group) || m.states[route.Group].GetProgress(route) < pb.HandoffReport_ACQUIRED {
			return
		}
		m.superseded = append(m.superseded, route)
		route.SourceGroup = 0
	}
	if index+1 < len(routes) && routes[index+1].Group == route.Group &&
		len(oldHolders)+len(m.listOldHolders(routes[index+1])) == 0 && rapid.Bool().Draw(m.t, "merge") {
		route.End = routes[index+1].End
		m.commitRoutes(route)
		return
	}
	pieces := []keyspace.Route{route}
	if cut := m.drawKey(); route.Contains(cut) && string(cut) != string(route.Start) {
		pieces = append(pieces, route)
		pieces[0].End = cut
		pieces[1].Start = cut
	}
	for index := range pieces {
		if target := m.drawGroup(); target != route.Group && !m.isLost[target] && !slices.Contains(oldHolders, target) {
			pieces[index].Group = target
			pieces[index].SourceGroup = route.Group
		}
	}
	m.commitRoutes(pieces...)
}

func (m *model) drawKey() []byte {
	return []byte{rapid.SampledFrom([]byte(modelKeys)).Draw(m.t, "key")}
}

func (m *model) drawGroup() keyspace.GroupID {
	return keyspace.GroupID(rapid.IntRange(1, groupCount).Draw(m.t, "group"))
}

// sendUpdate sends the first step of the group's update.
func (m *model) sendUpdate(group keyspace.GroupID) {
	if !m.obeysCatalog(group) {
		return
	}
	knownVersion := m.states[group].RouteVersion()
	routes := slices.DeleteFunc(slices.Collect(m.routes.All()), func(route keyspace.Route) bool {
		return route.Generation <= knownVersion
	})
	superseded := slices.DeleteFunc(slices.Clone(m.superseded), func(route keyspace.Route) bool {
		return route.Group != group
	})
	step, stepVersion := catalog.SelectRouteStep(routes, superseded, m.maxStepBytes)
	update := &pb.RouteUpdate{
		BaseVersion: uint64(knownVersion), Version: cmp.Or(stepVersion, uint64(m.version)), Routes: pb.NewRoutes(step),
	}
	m.sendCommand(group, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
}

func (m *model) sendCancel() {
	if route, _ := m.routes.Find(m.drawKey()); route.IsMoving() {
		m.sendCommand(route.SourceGroup, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Cancel{Cancel: pb.NewRoute(route)}})
	}
}

// sendTargetSteps sends the next message of each handoff of which group is the target.
func (m *model) sendTargetSteps(group keyspace.GroupID, exportSpan keyspace.Span) {
	for _, handoff := range m.superseded {
		if m.obeysCatalog(group) && !m.isRetained[handoff.ID] && m.states[group].IsIndependentOf(handoff) {
			step := &pb.OwnershipCommand_Delete{Delete: pb.NewRoute(handoff)}
			m.sendCommand(handoff.SourceGroup, &pb.OwnershipCommand{Step: step})
		}
	}
	for _, spanState := range m.states[group].SpanStates() {
		route := spanState.Route
		encoded := pb.NewRoute(spanState.Route)
		switch {
		case !m.isRunning(group):
		case spanState.Phase == ownership.Importing:
			m.send(func() { m.export(group, spanState, route.Intersect(exportSpan)) })
		case !route.IsMoving() || route.Group != group:
		case spanState.Phase == ownership.Prepared:
			m.send(func() { m.release(route) })
		case spanState.Phase == ownership.Owned:
			m.send(func() {
				m.apply(route.SourceGroup, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Delete{Delete: encoded}})
				m.sendCommand(group, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Finish{Finish: encoded}})
			})
		}
	}
}

func (m *model) release(route keyspace.Route) {
	if !m.isRunning(route.SourceGroup) || m.states[route.SourceGroup].IsSealed() {
		return
	}
	encoded := pb.NewRoute(route)
	effect := m.apply(route.SourceGroup, &pb.OwnershipCommand{
		Step: &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: encoded}},
	})
	if effect.Action == ownership.ActionRelease {
		m.sendCommand(route.Group, &pb.OwnershipCommand{
			Step: &pb.OwnershipCommand_Acquire{Acquire: &pb.AcquireCommand{Route: encoded}},
		})
	} else if m.states[route.SourceGroup].HasRefused(route) {
		m.sendCommand(route.Group, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: encoded}})
	}
}

// export answers the request that group made for interval when it had spanState.
func (m *model) export(group keyspace.GroupID, spanState *ownership.SpanState, interval keyspace.Span) {
	origin := spanState.Origin
	if interval.IsEmpty() || !m.isRunning(origin.SourceGroup) || !m.states[origin.SourceGroup].IsReleased(origin) {
		return
	}
	command := &pb.ImportCommand{Generation: uint64(spanState.Generation), Interval: pb.NewSpan(interval)}
	command.IsSparse = m.states[group].IsSealed()
	for _, key := range []byte(modelKeys) {
		if !interval.Contains([]byte{key}) {
			continue
		}
		if m.isRecoveryDue && !m.canReadValue(origin.SourceGroup, key) {
			return
		}
		if value, found := m.readValue(origin.SourceGroup, key); found {
			command.Data = append(command.Data, key, value)
		}
	}
	m.sendCommand(group, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: command}})
}

func (m *model) sendReports() {
	for _, handoff := range m.superseded {
		if m.obeysCatalog(handoff.SourceGroup) &&
			m.states[handoff.SourceGroup].GetProgress(handoff) == pb.HandoffReport_DELETED {
			m.send(func() {
				m.superseded = slices.DeleteFunc(m.superseded, func(other keyspace.Route) bool { return other.ID == handoff.ID })
			})
		}
	}
	for route := range m.routes.All() {
		if !route.IsMoving() || !m.obeysCatalog(route.SourceGroup) {
			continue
		}
		phase := m.states[route.SourceGroup].GetProgress(route)
		m.send(func() {
			current, _ := m.routes.Find(route.Start)
			switch {
			case current.Generation != route.Generation || !current.IsMoving():
			case phase == pb.HandoffReport_DELETED:
				current.SourceGroup = 0
				m.routes = m.routes.Replace(current)
			case phase == pb.HandoffReport_CANCELLED:
				m.commitRoutes(keyspace.Route{Span: route.Span, Group: route.SourceGroup})
			}
		})
	}
}

// deliverNew runs send, and delivers in order what it sends and what those messages send.
func (m *model) deliverNew(send func()) {
	index := len(m.messages)
	for send(); index < len(m.messages); index++ {
		m.messages[index]()
	}
}

func (m *model) runRound() {
	for group := keyspace.GroupID(1); group <= groupCount; group++ {
		m.deliverNew(func() { m.sendUpdate(group) })
		m.deliverNew(func() { m.sendTargetSteps(group, keyspace.Span{}) })
	}
	m.deliverNew(m.sendReports)
}

// transferOwnership runs every handoff up to its Acquire or Abort, so that the next change can supersede it.
func (m *model) transferOwnership() {
	for group := keyspace.GroupID(1); group <= groupCount; group++ {
		m.deliverNew(func() { m.sendUpdate(group) })
	}
	for route := range m.routes.All() {
		if route.IsMoving() && m.obeysCatalog(route.Group) {
			if rapid.IntRange(0, 3).Draw(m.t, "cancel") == 3 {
				m.apply(route.SourceGroup, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Cancel{Cancel: pb.NewRoute(route)}})
			}
			m.deliverNew(func() { m.release(route) })
		}
	}
}

func (m *model) sendRandomMessages() {
	switch rapid.IntRange(0, 5).Draw(m.t, "sender") {
	case 0:
		m.sendUpdate(m.drawGroup())
	case 1:
		m.sendCancel()
	case 2:
		m.sendReports()
	default:
		m.sendTargetSteps(m.drawGroup(), keyspace.Span{Start: m.drawKey(), End: m.drawKey()})
	}
}

func (m *model) takeRandomSteps(count int) {
	for range count {
		switch action := rapid.IntRange(0, 11).Draw(m.t, "action"); {
		case action == 0:
			m.changeRoute()
		case action == 1:
			m.transferOwnership()
		case action == 2:
			m.sendRandomMessages()
		case action == 3:
			m.changeRoute()
		case action == 4:
			m.runRound()
		case action < 8:
			m.deliverNew(m.sendRandomMessages)
		case len(m.messages) > 0:
			m.messages[rapid.IntRange(0, len(m.messages)-1).Draw(m.t, "message")]()
		}
		m.writeKeys()
		if rapid.IntRange(0, 30).Draw(m.t, "replay") == 30 {
			for _, message := range slices.Clone(m.messages) {
				message()
			}
		}
	}
}

func (m *model) requireConvergence() {
	roundCount := 6 + groupCount
	if m.maxStepBytes == 0 {
		roundCount += len(modelKeys) + 1 // One step for each route.
	}
	for range roundCount {
		m.runRound()
	}
	require.Empty(m.t, m.superseded)
	require.Equal(m.t, len(modelKeys), m.checkOwners(), "number of keys with an owner")
	for route := range m.routes.All() {
		require.False(m.t, route.IsMoving(), "unfinished %s", route)
		require.Equal(m.t, route.String(), m.states[route.Group].Find(route.Start).String())
	}
	for group, state := range m.states {
		for _, spanState := range state.SpanStates() {
			require.Contains(m.t, []ownership.Phase{ownership.Absent, ownership.Owned}, spanState.Phase, "group %d, %s", group,
				spanState.Route)
		}
		for key := range m.data[group] {
			require.Equal(m.t, ownership.Owned, state.Find([]byte{key}).Phase, "group %d stores key %c", group, key)
		}
	}
}

// Under any delivery order, with any repetition, each key has at most one owner, which has its
// latest value; and every handoff ends once messages are delivered.
func TestHandoffsSurviveAnyDeliveryOrder(t *testing.T) { checkRandomDeliveries(t, math.MaxInt) }

func TestHandoffsSurviveDividedRouteUpdates(t *testing.T) { checkRandomDeliveries(t, 0) }

func checkRandomDeliveries(t *testing.T, maxStepBytes int) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		m.maxStepBytes = maxStepBytes
		m.takeRandomSteps(120)
		m.requireConvergence()
	})
}
