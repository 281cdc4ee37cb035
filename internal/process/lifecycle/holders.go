package lifecycle

import (
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/consensus/recovery"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
)

// assignDirectoryID gives an ID to a directory of release 0.1.0. On a full disk the replica runs without
// one, as under that release, until its next start.
func (p *Process[Replica]) assignDirectoryID() {
	stored := p.Directory.Identity()
	if stored.DirectoryID != 0 {
		return
	}
	stored.DirectoryID = p.drawDirectoryID()
	if err := p.Directory.Save(stored); err != nil {
		p.config.Logger.Warn("cannot store the ID of the data directory", "error", err)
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
