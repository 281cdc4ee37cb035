//go:build !race

package search

import "slices"

// guard is a rule of the protocol that a search can leave out.
type guard string

const (
	supersedeNeedsAcquire  guard = "a change of a moving route needs its Acquire"
	noReturnToOldHolder    guard = "no key returns to a group with an older copy"
	noMergeDuringImport    guard = "no route merges during its import"
	releaseNeedsUpdate     guard = "an importing span is released after its route update"
	releaseKeepsOrigin     guard = "a released span keeps its origin"
	cancelKeepsImport      guard = "a cancelled span keeps importing"
	deleteNeedsLaterRoutes guard = "an origin is deleted after later routes cover it"
	deleteAwaitsReleased   guard = "an origin is kept for released spans"
	deleteLeavesTombstone  guard = "a delete of a key that is not imported leaves a tombstone"
	ownRecordWins          guard = "a group's own record hides that of its origin"
	importedHidesOrigin    guard = "an imported key is never read from the origin"
	importNeedsGeneration  guard = "an import needs the span's generation"
	fetchNeedsGeneration   guard = "a fetch proves absence only at its generation"
)

var allGuards = []guard{
	supersedeNeedsAcquire, noReturnToOldHolder, noMergeDuringImport, releaseNeedsUpdate, releaseKeepsOrigin,
	cancelKeepsImport, deleteNeedsLaterRoutes, deleteAwaitsReleased, deleteLeavesTombstone, ownRecordWins,
	importedHidesOrigin, importNeedsGeneration, fetchNeedsGeneration,
}

// protocol is the bounds of a search, and the guard that it leaves out.
type protocol struct {
	groupCount, maxChangeCount, maxWriteCount uint8
	// The first leadingMoveCount changes are moves of both keys.
	leadingMoveCount uint8
	omitted          guard
}

func (p *protocol) has(g guard) bool { return p.omitted != g }

// readCopy returns the record of key in the copy that was released for handoff, through its own origins.
func (p *protocol) readCopy(s *state, handoff route, key int) (record uint8, exists bool) {
	source := &s.groups[handoff.source]
	k := &source.keys[key]
	switch {
	case !source.isActive(handoff, released):
		return noRecord, false
	case k.origin.source == 0, k.isImported && p.has(importedHidesOrigin), k.record != noRecord && p.has(ownRecordWins):
		return k.record, true
	}
	record, exists = p.readCopy(s, k.origin, key)
	if record == noRecord || p.has(ownRecordWins) && k.record != noRecord {
		record = k.record
	}
	return record, exists
}

func (p *protocol) isUndecided(g *group, r route) bool {
	isImporting := g.isActive(r, importing)
	return g.holdsForSpan(r.span, func(k *keyState) bool {
		isOwner := k.phase == owned || k.phase == importing && (isImporting || !p.has(releaseNeedsUpdate))
		return isOwner && (k.route.generation < r.generation || k.route.generation == r.generation && !k.isCancelled)
	})
}

func (p *protocol) isIndependent(g *group, handoff route) bool {
	return g.holdsForSpan(handoff.span, func(k *keyState) bool {
		isSuperseded := k.route.generation > handoff.generation || !p.has(deleteNeedsLaterRoutes)
		isDependent := k.origin.generation == handoff.generation && (k.phase != released || p.has(deleteAwaitsReleased))
		return isSuperseded && !isDependent
	})
}

// sendMessages adds every message that the state allows.
func (p *protocol) sendMessages(s *state) {
	handoffs := s.listSuperseded()
	for _, r := range s.routes {
		if r.source != 0 {
			handoffs = append(handoffs, r)
			s.sendStep(cancel, r.source, r)
		}
		for _, id := range []uint8{r.group, r.source} {
			if id != 0 && s.groups[id].routeVersion < r.generation {
				s.send(message{kind: routeUpdate, group: id, version: s.version, routes: s.routes})
			}
		}
	}
	for _, handoff := range handoffs {
		p.sendReports(s, handoff)
	}
	for id := uint8(1); id <= p.groupCount; id++ {
		for key, k := range s.groups[id].keys {
			switch {
			case k.phase == prepared:
				s.sendStep(release, k.route.source, k.route)
			case k.phase == importing && !k.isImported:
				s.send(message{kind: exportRequest, group: id, key: uint8(key), routes: [keyCount]route{k.route, k.origin}})
			case k.phase == owned && k.route.source != 0 && k.route.group == id:
				s.sendStep(deleteCopy, k.route.source, k.route)
			}
		}
	}
	for _, request := range s.messages {
		p.sendAnswers(s, request)
	}
}

// sendReports sends what follows from a handoff that the catalog lists.
func (p *protocol) sendReports(s *state, handoff route) {
	target := &s.groups[handoff.group]
	if target.isActive(handoff, importing) || target.isActive(handoff, owned) {
		s.sendStep(reportAcquired, 0, handoff)
	}
	if p.isIndependent(target, handoff) {
		s.sendStep(deleteCopy, handoff.source, handoff)
	}
	switch k := &s.groups[handoff.source].keys[handoff.span.getFirst()]; {
	case k.route.generation != handoff.generation:
	case k.phase == absent:
		s.sendStep(reportDeleted, 0, handoff)
	case k.isCancelled:
		s.sendStep(reportCancelled, 0, handoff)
	}
}

// sendAnswers sends the answers to a request that need no entry in the source's log.
func (p *protocol) sendAnswers(s *state, request message) {
	r := request.routes[0]
	switch request.kind {
	case release:
		source := &s.groups[r.source]
		isKnown := source.routeVersion >= r.generation ||
			!source.holdsForSpan(r.span, func(k *keyState) bool { return k.route.generation < r.generation })
		if source.isActive(r, released) {
			s.sendStep(acquire, r.group, r)
		} else if isKnown && !p.isUndecided(source, r) {
			s.sendStep(abort, r.group, r)
		}
	case exportRequest:
		record, exists := p.readCopy(s, request.routes[1], int(request.key))
		answer := message{group: request.group, key: request.key, record: record, routes: [keyCount]route{r}}
		for _, kind := range []messageKind{importInterval, importFetched} {
			if exists {
				answer.kind = kind
				s.send(answer)
			}
		}
	}
}

func (p *protocol) deliverMessage(s *state, m message) {
	g := &s.groups[m.group]
	r := m.routes[0]
	switch {
	case m.kind == routeUpdate && m.version > g.routeVersion:
		for _, listed := range m.routes {
			if listed.generation > g.routeVersion {
				applyRoute(g, m.group, listed)
			}
		}
		g.routeVersion = m.version
	case m.kind == release && p.isUndecided(g, r):
		g.updateSpan(r, func(k *keyState) {
			k.phase = released
			k.isCancelled = false
			if !p.has(releaseKeepsOrigin) {
				k.origin = route{}
			}
		})
	case m.kind == cancel && p.isUndecided(g, r):
		g.updateSpan(r, func(k *keyState) {
			k.isCancelled = true
			if !p.has(cancelKeepsImport) {
				k.phase = owned
			}
		})
	case m.kind == acquire && g.isActive(r, prepared):
		g.updateSpan(r, func(k *keyState) { *k = keyState{route: r, origin: r, phase: importing} })
	case m.kind == abort && g.isActive(r, prepared), m.kind == deleteCopy && g.isActive(r, released):
		g.updateSpan(r, func(k *keyState) { *k = keyState{route: r} })
	case m.kind == importInterval, m.kind == importFetched:
		p.importRecord(s, m)
	case m.kind == reportDeleted, m.kind == reportCancelled:
		endHandoff(s, m)
	}
}

func applyRoute(g *group, id uint8, r route) {
	isServing := r.source == id || r.source == 0 && r.group == id
	first := g.keys[r.span.getFirst()]
	isOlder := g.holdsForSpan(r.span, func(k *keyState) bool { return k.route.generation < r.generation })
	isOwned := g.holdsForSpan(r.span, func(k *keyState) bool { return k.phase == owned })
	switch {
	case !isOlder:
	case isServing && (isOwned || first.phase == importing && r.span&^first.route.span == 0):
		g.updateSpan(r, func(k *keyState) { k.isCancelled = false })
	case !isServing && r.group == id && g.holdsForSpan(r.span, func(k *keyState) bool { return k.phase <= prepared }):
		g.updateSpan(r, func(k *keyState) { k.phase = prepared })
	}
}

// importRecord applies an import of one key. That of a fetch names the whole span, and covers nothing.
func (p *protocol) importRecord(s *state, m message) {
	g := &s.groups[m.group]
	r := m.routes[0]
	k := &g.keys[m.key]
	isCurrent := k.route.generation == r.generation || !p.has(importNeedsGeneration)
	isCovered := m.kind == importInterval || r.span&^k.route.span == 0
	if k.phase == importing && isCurrent && isCovered && !k.isImported {
		if k.record == noRecord && m.record != tombstone {
			k.record = m.record
		}
		k.isImported = m.kind == importInterval
		g.updateSpan(k.route, func(*keyState) {})
	}
	// Only the states in which the result can still be used are kept apart.
	isUsable := k.phase == importing && !k.isImported
	if m.kind == importFetched && isUsable && (k.route.generation == r.generation || !p.has(fetchNeedsGeneration)) {
		s.send(message{kind: fetchDone, group: m.group, key: m.key, version: r.generation})
	}
}

func endHandoff(s *state, report message) {
	r := report.routes[0]
	if superseded := &s.superseded[r.generation][r.span.getFirst()]; report.kind == reportDeleted && *superseded == r {
		*superseded = route{}
	}
	if s.routes[r.span.getFirst()] != r {
		return
	}
	settled := route{span: r.span, generation: r.generation, group: r.group}
	if report.kind == reportCancelled {
		s.version++
		settled = route{span: r.span, generation: s.version, group: r.source}
	}
	s.commitRoute(settled)
}

func (s *replicated) commitRoute(r route) {
	for key := range s.routes {
		if r.span.contains(key) {
			s.routes[key] = r
		}
	}
}

// visitChanges calls visit with each cut, move and merge that the catalog would commit.
func (p *protocol) visitChanges(s *state, visit func(replicated)) {
	commit := func(replaced route, pieces ...route) {
		next := s.replicated
		next.version++
		next.changeCount++
		if replaced.source != 0 {
			next.superseded[replaced.generation][replaced.span.getFirst()] = replaced
		}
		for _, piece := range pieces {
			piece.generation = next.version
			if piece.group != replaced.group {
				piece.source = replaced.group
			}
			next.commitRoute(piece)
		}
		visit(next)
	}
	for _, r := range slices.Compact(slices.Clone(s.routes[:])) {
		isAcquired := slices.Contains(s.messages, message{kind: reportAcquired, routes: [keyCount]route{r}})
		if r.source != 0 && !isAcquired && p.has(supersedeNeedsAcquire) {
			continue
		}
		targets := p.listTargets(s, r)
		for _, first := range targets {
			isSymmetric := s.changeCount == 0 && first > 2 // The groups that have had no key are alike.
			if first != r.group && !isSymmetric {
				commit(r, route{span: r.span, group: first})
			}
			for _, second := range targets {
				if r.span == bothKeys && s.changeCount >= p.leadingMoveCount {
					commit(r, route{span: 1, group: first}, route{span: 2, group: second})
				}
			}
		}
	}
	left := s.routes[0]
	right := s.routes[1]
	isImported := len(s.listSuperseded()) == 0 || !p.has(noMergeDuringImport)
	if left != right && left.group == right.group && left.source == 0 && right.source == 0 && isImported {
		commit(left, route{span: bothKeys, group: left.group})
	}
}

func (p *protocol) listTargets(s *state, r route) (targets []uint8) {
	handoffs := append(s.listSuperseded(), r)
	for id := uint8(1); id <= p.groupCount; id++ {
		isOldHolder := slices.ContainsFunc(handoffs, func(handoff route) bool {
			return handoff.source == id && handoff.span&r.span != 0
		})
		if !isOldHolder || !p.has(noReturnToOldHolder) {
			targets = append(targets, id)
		}
	}
	return targets
}

// visitWrites calls visit with each put and delete. An owned span keeps no tombstone.
func (p *protocol) visitWrites(s *state, visit func(replicated)) {
	for id := range s.groups {
		for key, k := range s.groups[id].keys {
			if k.phase != importing && k.phase != owned {
				continue
			}
			next := s.replicated
			next.writeCount++
			next.values[key] = next.writeCount + 1
			next.groups[id].keys[key].record = next.values[key]
			visit(next)
			next.values[key] = noRecord
			next.groups[id].keys[key].record = noRecord
			if k.phase == importing && !k.isImported && p.has(deleteLeavesTombstone) {
				next.groups[id].keys[key].record = tombstone
			}
			visit(next)
		}
	}
}

// isObsolete reports whether m fails its guard now and for good, because a key's generation never decreases and its
// phases never repeat within one. States that differ only in such messages count as one.
func (p *protocol) isObsolete(s *state, m message) bool {
	r := m.routes[0]
	key := r.span.getFirst()
	isPast := func(id uint8, isPastPhase func(*keyState) bool) bool {
		k := &s.groups[id].keys[key]
		return k.route.generation > r.generation || k.route.generation == r.generation && isPastPhase(k)
	}
	isNotPrepared := func(k *keyState) bool { return k.phase != prepared }
	isDecided := func(k *keyState) bool { return k.isCancelled || k.phase == released || k.phase == absent }
	switch m.kind {
	case routeUpdate:
		return m.version <= s.groups[m.group].routeVersion
	case release:
		return isPast(r.source, isDecided) && isPast(r.group, isNotPrepared)
	case cancel:
		return isPast(r.source, isDecided)
	case acquire, abort:
		return isPast(r.group, isNotPrepared)
	case deleteCopy:
		return isPast(r.source, func(k *keyState) bool { return k.isCancelled || k.phase == absent })
	case reportAcquired:
		return s.routes[key] != r
	case reportDeleted, reportCancelled:
		return s.routes[key] != r && s.superseded[r.generation][key] != r
	}
	key = int(m.key)
	if m.kind == fetchDone {
		r.generation = m.version
	}
	return p.has(importNeedsGeneration) && p.has(fetchNeedsGeneration) &&
		isPast(m.group, func(k *keyState) bool { return k.phase != importing || k.isImported })
}
