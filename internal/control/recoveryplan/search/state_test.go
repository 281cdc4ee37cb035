//go:build !race

package search

const (
	groupCount = 3
	// versionStep separates the versions of two incarnations.
	versionStep   = 32
	maxRecoveries = 2
	maxMessages   = 40
	maxHandoffs   = 4
	allGroups     = 1<<(groupCount+1) - 1<<firstGroupID
	firstGroupID  = 1
)

type phase uint8

const (
	absent phase = iota
	prepared
	importing
	owned
	released
)

// route moves if source is not 0.
type route struct{ generation, group, source uint8 }

type group struct {
	phase         phase
	route, origin route
	isCancelled   bool
	// value is the number of the write in the group's own record, or 0 without a record.
	value uint8
	// rank is not 0 in a copy that an Install has made released.
	rank         uint8
	routeVersion uint8
	// The group is sealed while sealedIncarnation exceeds installedIncarnation.
	sealedIncarnation, installedIncarnation uint8
	isForced                                bool
	// installedGroups has a bit for each group of the last installed plan, and sealedGroups for each that all Seals
	// since then have listed.
	installedGroups, sealedGroups uint8
	// forceCount stands for the term, which a forced recovery raises.
	forceCount uint8
}

func (g *group) isAcquired() bool { return g.phase == importing || g.phase == owned }
func (g *group) isSealed() bool   { return g.sealedIncarnation > g.installedIncarnation }

type catalog struct {
	route      route
	version    uint8
	superseded [maxHandoffs]route
}

type messageKind uint8

const (
	updateMessage messageKind = iota + 1
	releaseMessage
	acquireMessage
	abortMessage
	deleteMessage
	acquiredReport
	deletedReport
)

type message struct {
	kind  messageKind
	route route
}

// installation is one group's part of a plan.
type installation struct {
	isPresent        bool
	phase            phase
	route, origin    route
	rank, forceCount uint8
}

// state has only one-byte fields, so its memory is its encoding. Arrays of groups are indexed by group ID.
type state struct {
	// omittedGuard is the same in all states of a search.
	omittedGuard guard

	groups   [groupCount + 1]group
	catalogs [maxRecoveries + 1]catalog
	messages [maxMessages]message
	// reports holds the replies to Seal of the recovery that is collecting.
	reports       [groupCount + 1]group
	isCollecting  bool
	installations [maxRecoveries + 1][groupCount + 1]installation
	// sealedGroups has a bit for each group that a recovery seals, and installedGroups for each that has acknowledged
	// its Install. A catalog starts after the last one.
	sealedGroups, installedGroups [maxRecoveries + 1]uint8
	// survivors holds the states of lagging replicas, from which a group can be forced.
	survivors   [groupCount + 1]group
	hasSurvivor [groupCount + 1]bool

	changeCount, writeCount, survivorCount, incarnation uint8

	// The following fields exist only for the checks. validWrites has a bit for each write that no accepted loss has
	// removed. isLost is set for a group that the operator has declared lost, isExcluded for any that a plan omits.
	expectedValue, validWrites uint8
	isLost, isExcluded         [groupCount + 1]bool
}

func (m message) getOrder() int {
	return int(m.route.generation)<<24 | int(m.kind)<<16 | int(m.route.group)<<8 | int(m.route.source)
}

func (s *state) hasMessage(kind messageKind, r route) bool {
	for _, m := range &s.messages {
		if m.kind == 0 || m == (message{kind, r}) {
			return m.kind != 0
		}
	}
	return false
}

func (s *state) sendMessage(kind messageKind, r route) {
	added := message{kind, r}
	for index, m := range &s.messages {
		if m == added {
			return
		}
		if m.kind == 0 || m.getOrder() > added.getOrder() {
			if s.messages[maxMessages-1].kind != 0 {
				break
			}
			copy(s.messages[index+1:], s.messages[index:])
			s.messages[index] = added
			return
		}
	}
	panic("the message count exceeds maxMessages")
}

func newState(omitted guard) state {
	s := state{omittedGuard: omitted, expectedValue: 1, validWrites: 1 << 1}
	first := route{generation: 1, group: firstGroupID}
	s.catalogs[0] = catalog{route: first, version: 1}
	s.groups[firstGroupID] = group{phase: owned, route: first, value: 1, routeVersion: 1}
	return s
}
