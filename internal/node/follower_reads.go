package node

import (
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/hollowbrook/hollowbrook/internal/replication"
	"github.com/hollowbrook/hollowbrook/internal/rpc"
	"github.com/hollowbrook/hollowbrook/internal/store"
	"github.com/hollowbrook/hollowbrook/internal/transport"
)

// getReadIndex returns an index that includes every write acknowledged before the call.
var getReadIndex = rpc.Method[*emptypb.Empty, *wrapperspb.UInt64Value]{Name: "GetReadIndex", Role: transport.RoleNode}

// followerReads is a store that lets a follower wait for the leader's read index. Its fields belong
// to the apply executor.
type followerReads struct {
	*store.Store
	replica      *replica
	client       *rpc.Client
	appliedIndex uint64
	waiters      []readWaiter
}

type readWaiter struct {
	index uint64
	done  func(term uint64, err error)
}

func newFollowerReads(r *replica) *followerReads {
	config := r.node.config
	f := &followerReads{Store: r.store, replica: r, client: rpc.NewClient(config.Platform, config.Network, r.applier)}
	rpc.Handle(r.node.server, getReadIndex, r.applier, func(_ *emptypb.Empty, reply func(*wrapperspb.UInt64Value, error)) {
		r.log.ReadBarrier(func(_ uint64, err error) { reply(wrapperspb.UInt64(f.appliedIndex), err) })
	})
	return f
}

// Apply implements [replication.StateMachine].
func (f *followerReads) Apply(entry replication.Entry) error {
	err := f.Store.Apply(entry)
	if err == nil {
		f.appliedIndex = entry.Index
		f.releaseWaiters()
	}
	return err
}

func (f *followerReads) releaseWaiters() {
	f.waiters = slices.DeleteFunc(f.waiters, func(waiter readWaiter) bool {
		if waiter.index <= f.appliedIndex {
			waiter.done(0, nil)
		}
		return waiter.index <= f.appliedIndex
	})
}

func (f *followerReads) waitForReadIndex(done func(term uint64, err error)) {
	_, address := f.replica.GetLeader()
	rpc.Call(f.client, address, getReadIndex, &emptypb.Empty{}, reportTimeout, func(index *wrapperspb.UInt64Value, err error) {
		if err != nil {
			done(0, err)
			return
		}
		f.waiters = append(f.waiters, readWaiter{index.GetValue(), done})
		f.releaseWaiters()
	})
}
