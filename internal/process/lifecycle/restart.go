package lifecycle

import (
	"fmt"
	"time"
)

// restartDelay keeps a replica that fails at every start from disturbing its group.
const restartDelay = time.Second

func (p *Process[Replica]) isStopping() bool { return len(p.afterStop) > 0 }

// openReplica returns nil if the identity names no replica or a stopped one, or one is open already.
func (p *Process[Replica]) openReplica() (*Replica, error) {
	stored := p.Directory.Identity()
	if stored.ReplicaID == 0 || stored.IsStopped || p.opened.Load() != nil || p.isShuttingDown.Load() {
		return nil, nil
	}
	p.upgradeIdentity()
	replica, err := p.role.OpenReplica(stored)
	if err != nil {
		return nil, fmt.Errorf("open replica %d of group %d: %w", stored.ReplicaID, stored.Group, err)
	}
	p.opened.Store(replica)
	return replica, nil
}

func (p *Process[Replica]) startOpenedReplica(replica *Replica) {
	p.running.Store(replica)
	p.role.StartReplica(replica)
}

// restartReplica opens and starts the replica, and repeats that after a failure.
func (p *Process[Replica]) restartReplica() {
	replica, err := p.openReplica()
	if err != nil {
		p.reportFailure(err)
		p.Executor.After(restartDelay, p.restartReplica)
	} else if replica != nil {
		p.startOpenedReplica(replica)
	}
}

func (p *Process[Replica]) reportFailure(err error) {
	p.config.Logger.Error("the replica failed, restarting it", "error", err)
	p.failureCount.Add(1)
	if p.config.OnFailure != nil {
		p.config.OnFailure(err)
	}
}

// HandleFailure restarts failed, unless it has been stopped already. Any goroutine may call it.
func (p *Process[Replica]) HandleFailure(failed *Replica, err error) {
	p.Executor.Submit(func() {
		if p.running.Load() == failed {
			p.reportFailure(err)
			p.stopReplica(func() { p.Executor.After(restartDelay, p.restartReplica) })
		}
	})
}

// stopReplica runs done on the executor once no replica is open.
func (p *Process[Replica]) stopReplica(done func()) {
	if p.opened.Load() == nil {
		done()
		return
	}
	p.afterStop = append(p.afterStop, done)
	replica := p.running.Swap(nil)
	if replica == nil { // It is stopping already.
		return
	}
	p.role.StopReplica(replica, func() {
		waiting := p.afterStop
		p.afterStop = nil
		p.opened.Store(nil)
		for _, task := range waiting {
			task()
		}
	})
}
