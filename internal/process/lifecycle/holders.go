package lifecycle

import (
	"cmp"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/recovery"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
)

// upgradeIdentity completes the identity of a directory that release 0.1.0 has written, which then refuses it. On a
// full disk the replica runs with the old identity until its next start.
func (p *Process[Replica]) upgradeIdentity() {
	stored := p.Directory.Identity()
	stored.DirectoryID = cmp.Or(stored.DirectoryID, p.drawDirectoryID())
	stored.ClusterVersion = max(stored.ClusterVersion, version.MinCluster)
	if err := p.Directory.Save(stored); err != nil {
		p.config.Logger.Warn("cannot upgrade the identity of the data directory", "error", err)
	}
}

func (p *Process[Replica]) drawDirectoryID() uint64 { return p.firstStartID | 1 }

// NewHolderStore returns the store of the replica that is being opened. It uses the identity file.
func (p *Process[Replica]) NewHolderStore() replication.HolderStore {
	opened := p.Directory.Identity()
	saveHolders := func(holders map[uint64]recovery.Holder, done func(error)) {
		p.Executor.Submit(func() {
			stored := p.Directory.Identity()
			if stored.ReplicaID != opened.ReplicaID {
				done(fmt.Errorf("replica %d has been erased", opened.ReplicaID))
				return
			}
			stored.Holders = holders
			done(p.Directory.Save(stored))
		})
	}
	return replication.HolderStore{DirectoryID: opened.DirectoryID, Saved: opened.Holders, Save: saveHolders}
}
