//go:build !race

package search

// This file has the transitions of internal/storage/ownership for one key.

func (s *state) isFrozen(g *group) bool {
	return g.isSealed() && s.hasGuard(sealFreezes) || g.isForced && s.hasGuard(forceFreezes)
}

func (s *state) canAnswer(g *group) bool { return !g.isForced || !s.hasGuard(forcedServesNothing) }

// isReadable reports whether a client or an importer can get data from the group. A lost group still applies commands.
func (s *state) isReadable(id uint8) bool {
	return s.canAnswer(&s.groups[id]) && (!s.isLost[id] || !s.hasGuard(lostGroupsServeNothing))
}

func (g *group) isUndecided(r route) bool {
	isOwner := g.phase == owned || g.phase == importing && g.route == r
	isCancelled := g.isCancelled && g.route.generation == r.generation
	return isOwner && g.route.generation <= r.generation && !isCancelled
}

// forgetRoute drops a forwarding route as early as the code may.
func (g *group) forgetRoute() {
	if g.phase == absent && g.route.generation <= g.routeVersion {
		g.route = route{}
	}
}

func (s *state) applyUpdate(id uint8, r route) {
	g := &s.groups[id]
	if id == 0 || s.isFrozen(g) || r.generation <= g.routeVersion {
		return
	}
	g.routeVersion = r.generation
	isServing := id == r.source || r.source == 0
	switch {
	case g.route.generation >= r.generation:
	case isServing && g.isAcquired():
		g.route = r
		g.isCancelled = false
	case isServing && g.route.generation == 0:
		g.route = r
		g.phase = owned
	case !isServing && (g.phase == absent || g.phase == prepared):
		g.route = r
		g.phase = prepared
		s.sendMessage(releaseMessage, r)
	}
	g.forgetRoute()
}

func (s *state) applyCancel(r route) {
	if g := &s.groups[r.source]; r.source != 0 && !s.isFrozen(g) && g.isUndecided(r) {
		g.route = r
		g.isCancelled = true
		s.sendMessage(abortMessage, r)
	}
}

func (s *state) deliverMessage(m message) {
	r := m.route
	source := &s.groups[r.source]
	target := &s.groups[r.group]
	isPrepared := !s.isFrozen(target) && target.phase == prepared && target.route == r
	switch {
	case m.kind == releaseMessage && !s.isFrozen(source) && source.isUndecided(r):
		source.phase = released
		source.route = r
		source.isCancelled = false
		s.sendMessage(acquireMessage, r)
	case m.kind == acquireMessage && isPrepared:
		target.phase = importing
		target.origin = r
		s.sendMessage(acquiredReport, r)
	case m.kind == abortMessage && isPrepared:
		target.phase = absent
		target.forgetRoute()
	case m.kind == deleteMessage && !s.isFrozen(source) && source.phase == released && source.route == r:
		source.phase = absent
		source.origin = route{}
		source.value = 0
		source.rank = 0
		source.forgetRoute()
		s.sendMessage(deletedReport, r)
	}
}

// readValue returns the group's record, or that of its origins. ok is false while an origin does not answer.
func (s *state) readValue(id uint8) (value uint8, ok bool) {
	g := &s.groups[id]
	for depth := 0; g.value == 0 && g.origin.source != 0; depth++ {
		source := &s.groups[g.origin.source]
		if source.phase != released || source.route != g.origin || !s.isReadable(g.origin.source) || depth > groupCount {
			return 0, false
		}
		g = source
	}
	return g.value, true
}

// storeValue also updates the group's report, whose value only the checks read.
func (s *state) storeValue(id, value uint8) {
	s.groups[id].value = value
	if report := &s.reports[id]; report.isSealed() && report.forceCount == s.groups[id].forceCount {
		report.value = value
	}
}

// applyImport ends an import. A sealed group only fetches the record.
func (s *state) applyImport(id uint8) {
	g := &s.groups[id]
	if value, ok := s.readValue(id); ok && g.phase == importing && s.canAnswer(g) {
		s.storeValue(id, value)
		if g.isSealed() && s.hasGuard(sealStopsSweep) {
			return
		}
		if g.origin == g.route {
			s.sendMessage(deleteMessage, g.origin)
		}
		g.phase = owned
		g.origin = route{}
	}
}

func (s *state) issueRoute(c *catalog, groupID, sourceID uint8) {
	c.version++
	c.route = route{c.version, groupID, sourceID}
	s.sendMessage(updateMessage, c.route)
}

// changeRoute moves the key to targetID, or cuts its route if that is its group.
func (s *state) changeRoute(incarnation, targetID uint8) {
	c := &s.catalogs[incarnation]
	current := c.route
	if current.source != 0 && (!s.hasMessage(acquiredReport, current) || current.source == targetID) {
		return
	}
	freeIndex := 0
	for index := maxHandoffs - 1; index >= 0; index-- {
		if source := c.superseded[index].source; source == targetID {
			return
		} else if source == 0 {
			freeIndex = index
		}
	}
	if current.source != 0 {
		c.superseded[freeIndex] = current
	}
	s.changeCount++
	if targetID == current.group {
		s.issueRoute(c, targetID, 0)
	} else {
		s.issueRoute(c, targetID, current.group)
	}
}

func (s *state) endHandoff(incarnation uint8) {
	c := &s.catalogs[incarnation]
	if s.hasMessage(abortMessage, c.route) {
		s.issueRoute(c, c.route.source, 0)
	} else if s.hasMessage(deletedReport, c.route) {
		c.route.source = 0
	}
}

func (s *state) endSupersededHandoff(incarnation uint8, index int) {
	handoff := &s.catalogs[incarnation].superseded[index]
	target := &s.groups[handoff.group]
	isForgotten := target.route.generation == 0 && target.routeVersion >= handoff.generation
	isSuperseded := target.route.generation > handoff.generation || isForgotten
	if s.hasMessage(deletedReport, *handoff) {
		*handoff = route{}
	} else if isSuperseded && target.origin.generation != handoff.generation && !s.isFrozen(target) &&
		target.installedIncarnation == incarnation {
		s.sendMessage(deleteMessage, *handoff)
	}
}
