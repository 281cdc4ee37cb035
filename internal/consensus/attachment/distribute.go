package attachment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// DistributionTimeout bounds [Service.Distribute]. The files of the fastest replica outlast it.
	DistributionTimeout = stagingTimeout / 2
	// peerCheckInterval is how often a distribution looks for peers that it need no longer wait for.
	peerCheckInterval = 100 * time.Millisecond
)

var errNoQuorum = errors.New("too few voters keep up with this replica")

// distribution is one call of [Service.Distribute]. It belongs to the service's executor.
type distribution struct {
	service  *Service
	deadline time.Duration
	// pendingPeers is the addresses of the peers that have yet to answer.
	pendingPeers []string
	isStaged     bool
	// done is nil once it has run.
	done func(error)
}

// Distribute makes this leader and all its current voters download descriptors from address, so that the slowest one
// sets the pace. It fails unless they are a quorum. done runs once, on the service's executor, unless that closes.
func (s *Service) Distribute(descriptors []Descriptor, address string, done func(error)) {
	s.executor.Submit(func() {
		peers, isQuorum := s.config.ListCurrentPeers()
		if !isQuorum {
			done(errNoQuorum)
			return
		}
		d := &distribution{service: s, pendingPeers: slices.Clone(peers), done: done}
		d.deadline = s.config.Platform.Monotonic() + DistributionTimeout
		request := &pb.StageRequest{Group: uint32(s.config.Group), Attachments: Encode(descriptors...), Address: address}
		for _, peer := range peers {
			rpc.Call(s.client, peer, api.StageAttachments, request, DistributionTimeout, func(_ *pb.StageResponse, err error) {
				d.pendingPeers = slices.DeleteFunc(d.pendingPeers, func(other string) bool { return other == peer })
				d.advance(err)
			})
		}
		s.handleStage(request, func(_ *pb.StageResponse, err error) {
			d.isStaged = true
			d.advance(err)
		})
		d.checkPeers()
	})
}

func (d *distribution) advance(err error) {
	if done := d.done; done != nil && (err != nil || d.isStaged && len(d.pendingPeers) == 0) {
		d.done = nil
		done(err)
	}
}

// checkPeers leaves the peers that have gone silent or have stalled to [Service.FetchMissing].
func (d *distribution) checkPeers() {
	s := d.service
	peers, isQuorum := s.config.ListCurrentPeers()
	d.pendingPeers = slices.DeleteFunc(d.pendingPeers, func(peer string) bool { return !slices.Contains(peers, peer) })
	switch {
	case !isQuorum:
		d.advance(errNoQuorum)
	case s.config.Platform.Monotonic() > d.deadline:
		d.advance(fmt.Errorf("the attachments were not distributed within %s", DistributionTimeout))
	default:
		d.advance(nil)
	}
	if d.done != nil {
		s.executor.After(peerCheckInterval, d.checkPeers)
	}
}

func (s *Service) handleStage(request *pb.StageRequest, reply func(*pb.StageResponse, error)) {
	descriptors, err := Decode(request.GetAttachments())
	if err != nil || keyspace.GroupID(request.GetGroup()) != s.config.Group {
		reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "a replica of group %d cannot stage attachments %.32x of group %d",
			s.config.Group, request.GetAttachments(), request.GetGroup()))
		return
	}
	remainingCount := len(descriptors) + 1
	finishFile := func(fileErr error) {
		err = cmp.Or(err, fileErr)
		remainingCount--
		if remainingCount == 0 {
			reply(&pb.StageResponse{}, err)
		}
	}
	for _, d := range descriptors {
		s.stageFile(d, request.GetAddress(), finishFile)
	}
	finishFile(nil)
}
