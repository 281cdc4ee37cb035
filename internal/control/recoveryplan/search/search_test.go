//go:build !race

package search

import (
	"fmt"
	"hash/maphash"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// bounds limits the steps of each history.
type bounds struct {
	// changes counts the route changes of all catalogs, and writes those after the first.
	changes, forces, recoveries, writes uint8
}

func (b bounds) String() string {
	return fmt.Sprintf("%d changes, %d forces, %d recoveries, %d writes", b.changes, b.forces, b.recoveries, b.writes)
}

type step struct {
	name  string
	id    uint8
	route route
}

var messageNames = [...]string{
	releaseMessage: "release", acquireMessage: "acquire", abortMessage: "abort", deleteMessage: "delete",
}

func (s *state) isServing(id uint8) bool { return s.groups[id].isAcquired() && s.isReadable(id) }

func (s *state) checkSafety() (violation string) {
	ownerCount := 0
	for id := uint8(firstGroupID); id <= groupCount; id++ {
		if s.isServing(id) {
			ownerCount++
			if value, ok := s.readValue(id); ok && value != s.expectedValue {
				return fmt.Sprintf("group %d returns %d, expected %d", id, value, s.expectedValue)
			}
		}
	}
	if ownerCount > 1 {
		return "two groups serve the key"
	}
	return ""
}

// checkProgress checks a state in which only a fault, a cancel, a client or an operator can take a step.
func (s *state) checkProgress() (violation string) {
	if s.isCollecting {
		return ""
	}
	c := &s.catalogs[s.incarnation]
	isSettled := c.route.source == 0 && c.superseded == [maxHandoffs]route{}
	for id := uint8(firstGroupID); id <= groupCount; id++ {
		switch g := &s.groups[id]; {
		case s.isExcluded[id]:
		case g.isForced:
			return "" // It waits for the next recovery.
		case id == c.route.group:
			isSettled = isSettled && g.phase == owned && s.isServing(id)
		default:
			isSettled = isSettled && g.phase == absent
		}
	}
	if !isSettled {
		return "a handoff never ends, or no group serves the key"
	}
	return ""
}

// search is a depth-first search that remembers the 64-bit hash of each state.
type search struct {
	bounds bounds
	seed   maphash.Seed
	// hashes is an open-addressing table, which takes a third of the memory of a map.
	hashes     []uint64
	stateCount int
	plans      map[planInput]*planResult
	path       []step
	// violation is the first one, with its history.
	violation string
}

func runSearch(limits bounds, omitted guard) *search {
	x := &search{
		bounds: limits,
		seed:   maphash.MakeSeed(),
		hashes: make([]uint64, 1<<16),
		plans:  map[planInput]*planResult{},
	}
	x.visitState(new(newState(omitted)))
	return x
}

func (x *search) insertHash(hash uint64) (isNew bool) {
	mask := uint64(len(x.hashes) - 1)
	for index := hash & mask; x.hashes[index] != hash; index = (index + 1) & mask {
		if x.hashes[index] == 0 {
			x.hashes[index] = hash
			return true
		}
	}
	return false
}

func (x *search) addState(s *state) (isNew bool) {
	if !x.insertHash(maphash.Bytes(x.seed, unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s)))) {
		return false
	}
	x.stateCount++
	if previous := x.hashes; x.stateCount > len(previous)/4*3 {
		x.hashes = make([]uint64, 2*len(previous))
		for _, hash := range previous {
			if hash != 0 {
				x.insertHash(hash)
			}
		}
	}
	return true
}

func (x *search) reportViolation(violation string) {
	if violation == "" || x.violation != "" {
		return
	}
	lines := []string{violation}
	for _, taken := range x.path {
		lines = append(lines, fmt.Sprintf("  %s %d %+v", taken.name, taken.id, taken.route))
	}
	x.violation = strings.Join(lines, "\n")
}

// visit is the enumeration of the successors of one state.
type visit struct {
	*search
	current     *state
	next        state
	hasProgress bool
}

// followStep visits next if the step has changed it, and then resets it.
func (v *visit) followStep(name string, id uint8, r route) (isChanged bool) {
	if v.next == *v.current {
		return false
	}
	v.path = append(v.path, step{name, id, r})
	v.visitState(&v.next)
	v.path = v.path[:len(v.path)-1]
	v.next = *v.current
	return true
}

// followProgress is followStep for a step that the system takes by itself.
func (v *visit) followProgress(name string, id uint8, r route) {
	v.hasProgress = v.followStep(name, id, r) || v.hasProgress
}

func (x *search) visitState(s *state) {
	if x.violation != "" || !x.addState(s) {
		return
	}
	x.reportViolation(s.checkSafety())
	v := visit{search: x, current: s, next: *s}
	if s.canPlan() {
		x.reportViolation(v.next.acceptPlan(x.findPlan(s)))
		v.followStep("plan", s.incarnation, route{})
	}
	for groups := uint8(1 << firstGroupID); groups <= allGroups; groups += 1 << firstGroupID {
		if s.incarnation < x.bounds.recoveries { // This may abandon a recovery that is collecting.
			v.next.incarnation++
			v.next.isCollecting = true
			v.next.reports = [groupCount + 1]group{}
			v.next.sealedGroups[v.next.incarnation] = groups
			v.followStep("begin with the groups of bits", groups, route{})
		}
	}
	for id := uint8(firstGroupID); id <= groupCount; id++ {
		v.followGroupSteps(id)
	}
	v.followMessages()
	for incarnation := range s.incarnation + 1 {
		if s.isCatalogRunning(incarnation) {
			v.followCatalogSteps(incarnation)
		}
	}
	if !v.hasProgress {
		x.reportViolation(s.checkProgress())
	}
}

func (v *visit) followGroupSteps(id uint8) {
	s := v.current
	next := &v.next
	for incarnation := uint8(1); incarnation <= s.incarnation; incarnation++ {
		next.applySeal(id, incarnation)
		v.followStep("seal", id, route{generation: incarnation})
		next.applyInstall(id, incarnation)
		v.followProgress("install", id, route{generation: incarnation})
	}
	next.applyImport(id)
	v.followProgress("import", id, route{})
	if s.isServing(id) && s.writeCount < v.bounds.writes {
		next.writeCount++
		next.expectedValue = next.writeCount + 1
		next.validWrites |= 1 << next.expectedValue
		next.storeValue(id, next.expectedValue)
		v.followStep("write", id, route{})
	}
	if s.hasSurvivor[id] {
		next.groups[id] = s.survivors[id]
		next.groups[id].isForced = true
		next.groups[id].forceCount = s.groups[id].forceCount + 1
		next.survivors[id] = group{}
		next.hasSurvivor[id] = false
		v.followStep("force", id, route{})
	} else if s.survivorCount < v.bounds.forces {
		next.survivorCount++
		next.survivors[id] = s.groups[id]
		next.hasSurvivor[id] = true
		v.followStep("replica lags in", id, route{})
	}
}

func (v *visit) followMessages() {
	for _, m := range &v.current.messages {
		switch m.kind {
		case updateMessage:
			for _, id := range [...]uint8{m.route.group, m.route.source} {
				v.next.applyUpdate(id, m.route)
				v.followProgress("update", id, m.route)
			}
			v.next.applyCancel(m.route)
			v.followStep("cancel", m.route.source, m.route)
		case releaseMessage, acquireMessage, abortMessage, deleteMessage:
			v.next.deliverMessage(m)
			v.followProgress(messageNames[m.kind], 0, m.route)
		}
	}
}

func (v *visit) followCatalogSteps(incarnation uint8) {
	s := v.current
	c := &s.catalogs[incarnation]
	for id := uint8(firstGroupID); id <= groupCount && s.changeCount < v.bounds.changes; id++ {
		isSymmetric := id == groupCount && s.hasSurvivor[id] == s.hasSurvivor[id-1] && s.changeCount+s.incarnation == 0
		if (incarnation == 0 || s.installations[incarnation][id].isPresent) && !isSymmetric {
			v.next.changeRoute(incarnation, id)
			v.followStep("change by catalog", incarnation, v.next.catalogs[incarnation].route)
		}
	}
	if c.route.source != 0 {
		v.next.endHandoff(incarnation)
		v.followProgress("end by catalog", incarnation, c.route)
	}
	for index, handoff := range c.superseded {
		if handoff.source != 0 {
			v.next.endSupersededHandoff(incarnation, index)
			v.followProgress("end of superseded by catalog", incarnation, handoff)
		}
	}
}

// At most one group serves the key, with its latest value. A plan without a lossy span loses nothing, no plan omits a
// write that one of its groups stores, and every handoff ends.
func TestEveryStateOfARecoveryIsCorrect(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	quick := []bounds{{1, 1, 1, 1}, {2, 0, 1, 1}, {1, 0, 2, 1}}
	full := []bounds{{1, 2, 1, 1}, {1, 1, 2, 1}, {3, 0, 1, 1}, {2, 0, 2, 1}, {2, 1, 1, 2}}
	for _, limits := range suite.Select(quick, full) {
		t.Run(limits.String(), func(t *testing.T) {
			t.Parallel()
			x := runSearch(limits, noGuard)
			require.Empty(t, x.violation)
			t.Logf("%d states, %d distinct plans", x.stateCount, len(x.plans))
		})
	}
}

func TestEveryGuardOfARecoveryIsNeeded(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	oneRecovery := bounds{changes: 2, forces: 1, recoveries: 1, writes: 1}
	twoRecoveries := bounds{changes: 2, recoveries: 2, writes: 1}
	for name, search := range map[string]struct {
		omitted guard
		limits  bounds
	}{
		"Seal freezes":                   {sealFreezes, oneRecovery},
		"Seal stops the sweep":           {sealStopsSweep, oneRecovery},
		"a force freezes":                {forceFreezes, oneRecovery},
		"a forced group serves nothing":  {forcedServesNothing, oneRecovery},
		"Install needs the latest Seal":  {installNeedsLatestSeal, twoRecoveries},
		"Install needs the same log":     {installNeedsSameLog, oneRecovery},
		"an incarnation skips versions":  {incarnationSkipsVersions, oneRecovery},
		"the stored rank":                {inventoryHasRank, twoRecoveries},
		"the target of a route":          {inventoryHasTarget, oneRecovery},
		"the origin":                     {inventoryHasOrigin, oneRecovery},
		"the mark of a forced log":       {inventoryHasForce, oneRecovery},
		"the groups of the last plan":    {inventoryHasPlanGroups, twoRecoveries},
		"the groups of earlier Seals":    {inventoryHasSealedGroups, twoRecoveries},
		"lost groups serve nothing":      {lostGroupsServeNothing, oneRecovery},
		"an omitted group has a witness": {omittedGroupHasWitness, twoRecoveries},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := runSearch(search.limits, search.omitted)
			require.NotEmpty(t, x.violation)
			violation, _, _ := strings.Cut(x.violation, "\n")
			t.Logf("after %d states: %s", x.stateCount, violation)
		})
	}
}
