//go:build !race

package faulttest

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// faultInjector applies random faults. It damages at most one disk of a group at a time; a majority
// of lost disks is outside the promises.
type faultInjector struct {
	*cluster
	backups map[*machine]*vfs.MemFS
	damaged map[keyspace.GroupID]*machine
}

type fault func(*faultInjector, *machine)

// faults lists the faults by name. Each acts on a random machine, which is a leader half the time.
var faults = map[string]fault{
	"kill":      func(_ *faultInjector, m *machine) { m.kill() },
	"power off": func(_ *faultInjector, m *machine) { m.powerOff() },
	"pause":     func(_ *faultInjector, m *machine) { m.setPaused(true) },
	"restart":   func(_ *faultInjector, m *machine) { m.kill(); m.start() },
	"terminate": func(_ *faultInjector, m *machine) {
		if m.server != nil && !m.isPaused {
			m.terminate()
		}
	},
	"group power loss": func(f *faultInjector, m *machine) { forEach(f.groups[m.group], (*machine).powerOff) },
	"full power loss": func(f *faultInjector, _ *machine) {
		forEach(f.machines, (*machine).powerOff)
		forEach(f.machines, (*machine).start)
	},
	"catalog down":  func(f *faultInjector, _ *machine) { forEach(f.groups[keyspace.CatalogGroup], (*machine).kill) },
	"isolate":       func(f *faultInjector, m *machine) { f.disconnect([]string{m.name}, f.getOtherNames(m)) },
	"block sends":   func(f *faultInjector, m *machine) { f.block([]string{m.name}, f.getOtherNames(m)) },
	"block receive": func(f *faultInjector, m *machine) { f.block(f.getOtherNames(m), []string{m.name}) },
	"block one link": func(f *faultInjector, m *machine) {
		f.block([]string{m.name}, []string{drawElement(f.cluster, f.groups[m.group]).name})
	},
	"lose replies": func(f *faultInjector, m *machine) {
		f.block(getNames(f.groups[m.group]), []string{drawElement(f.cluster, f.clients).name})
	},
	"lasting outage":  (*faultInjector).stopUntilDemoted,
	"lost machine":    (*faultInjector).loseMachine,
	"replace":         (*faultInjector).replaceNode,
	"replace catalog": (*faultInjector).replaceCatalog,
	"reuse node":      (*faultInjector).reuseNodeElsewhere,
	"slow disk": func(f *faultInjector, m *machine) {
		m.process.TaskDelay = func(executorName string) time.Duration {
			if executorName == "log" || executorName == "store-background" {
				return f.drawDuration(200 * time.Millisecond)
			}
			return 0
		}
	},
	"skew clock": func(f *faultInjector, m *machine) {
		forEach(f.groups[m.group], func(member *machine) { member.setClockOffset(f.drawDuration(time.Second)) })
		m.setClockOffset(f.drawDuration(2*time.Hour) - time.Hour)
	},
	"clock jump":         func(f *faultInjector, m *machine) { f.jumpClocks(f.groups[m.group]) },
	"cluster clock jump": func(f *faultInjector, _ *machine) { f.jumpClocks(f.machines) },
	"slow tasks": func(f *faultInjector, m *machine) {
		m.process.TaskDelay = func(string) time.Duration { return f.drawDuration(5 * time.Millisecond) }
	},
	"wipe":      func(f *faultInjector, m *machine) { f.damageDisk(m, vfs.NewCrashableMem()) },
	"roll back": func(f *faultInjector, m *machine) { f.damageDisk(m, f.backups[m].CrashClone(vfs.CrashCloneCfg{})) },
}

func (f *faultInjector) damageDisk(m *machine, disk *vfs.MemFS) {
	if previous := f.damaged[m.group]; previous == nil || previous == m || previous.isReady() {
		f.damaged[m.group] = m
		m.replaceDisk(disk)
		m.start()
	}
}

// stallTarget starts a move to a group that cannot reach its source, and waits until
// the catalog cancels a handoff. If healsEarly is set, Release then races with Cancel.
func (f *faultInjector) stallTarget(healsEarly bool) {
	f.endFaults()
	f.waitUntilSettled()
	key := formatKey(f.random.IntN(randomKeyCount))
	route, _ := f.findView().FindRoute([]byte(key))
	target := route.Group%keyspace.GroupID(f.groupCount) + 1
	f.disconnect(getNames(f.groups[target]), getNames(f.groups[route.Group]))
	f.operator.requestChange(newMove(key, target), time.Second)
	f.runFor(time.Second)
	isAnyHandoff := func(matches func(catalog.RouteInfo) bool) bool {
		view := f.findView()
		return view != nil && slices.ContainsFunc(view.ListHandoffs(), matches)
	}
	deadline := f.world.Now() + 12*time.Second
	for f.world.Now() < deadline && isAnyHandoff(func(catalog.RouteInfo) bool { return true }) &&
		!isAnyHandoff(func(route catalog.RouteInfo) bool { return route.Cancelling }) {
		f.runFor(time.Millisecond)
	}
	if !healsEarly {
		f.runFor(time.Second)
	}
	f.world.Heal()
}

// replaceNode swaps a storage node for a new one, while routes change and its leader restarts.
func (f *faultInjector) replaceNode(replaced *machine) {
	group := replaced.group
	if group == keyspace.CatalogGroup {
		return
	}
	f.endFaults()
	f.waitUntilSettled()
	spare := f.operator.startReplacement(replaced)
	f.backups[spare] = vfs.NewCrashableMem()
	f.requestRandomChange()
	f.runFor(f.drawDuration(300 * time.Millisecond))
	restarted := f.waitForLeader(group)
	restarted.powerOff()
	restarted.start()
	f.requestRandomChange()
	f.operator.finishReplacement(replaced, spare)
	delete(f.damaged, group)
}

func (f *faultInjector) drawMachine() *machine {
	m := drawElement(f.cluster, f.machines)
	if leader := f.findLeader(m.group); leader != nil && f.random.IntN(2) == 0 {
		return leader
	}
	return m
}

func (f *faultInjector) requestRandomChange() {
	drawGroup := func() keyspace.GroupID { return keyspace.GroupID(1 + f.random.IntN(f.groupCount)) }
	index := f.random.IntN(randomKeyCount)
	request := newMove(formatKey(index), drawGroup())
	switch f.random.IntN(4) {
	case 0:
		request = newSplit(newCut(formatKey(index), drawGroup()), newCut(formatKey(index+1+f.random.IntN(8)), drawGroup()))
	case 1:
		request = newMerge(formatKey(index))
	}
	f.operator.requestChange(request, time.Second)
}

// disturbFrame drops, delays, duplicates and reorders calls, and resets connections of any kind.
func (f *faultInjector) disturbFrame(frame simworld.Frame) (fate simworld.Fate) {
	switch choice := f.random.IntN(1000); {
	case choice < 2:
		fate.Reset = true
	case choice < 10:
		fate.Delay = f.drawDuration(30 * time.Millisecond)
	case frame.Kind == transport.KindData && choice < 20:
		fate.Reset = true
	case frame.Kind == transport.KindCall && choice < 250:
		fate.Drop = choice < 50
		fate.Copies = []time.Duration{f.drawDuration(20 * time.Millisecond), f.drawDuration(4 * time.Second)}[choice%2:]
	}
	return fate
}
