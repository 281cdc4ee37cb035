package catalog

import (
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// CheckNotRemoved returns an error if an operator has removed the named node.
func (v *View) CheckNotRemoved(name string) error {
	if v.removedNodes[name] {
		return Errorf(ErrConflict, "node %q was removed; \"hollowbrook node add\" lets it register again", name)
	}
	return nil
}

// ListRemovedNodes returns the names that may not register, in order.
func (v *View) ListRemovedNodes() []string { return slices.Sorted(maps.Keys(v.removedNodes)) }

// IsHostDrained reports whether the replicas on host must leave it.
func (v *View) IsHostDrained(host string) bool { return v.drainedHosts[host] }

// ListDrainedHosts returns the drained hosts, in order.
func (v *View) ListDrainedHosts() []string { return slices.Sorted(maps.Keys(v.drainedHosts)) }

func (s *State) setNodeRemoved(name string, isRemoved bool) error {
	switch {
	case s.removedNodes[name] && !isRemoved:
		delete(s.removedNodes, name)
	case !isRemoved:
		_, err := s.GetRegisteredNode(name)
		return err
	case !s.removedNodes[name]:
		if err := s.removeNode(name); err != nil {
			return err
		}
		s.removedNodes[name] = true
	}
	return nil
}

func (s *State) setHostDrained(host string, isDrained bool) error {
	hasNodes := slices.ContainsFunc(s.ListNodes(), func(node *pb.NodeRecord) bool { return node.Host == host })
	switch {
	case !hasNodes && !s.drainedHosts[host]:
		return Errorf(ErrNotFound, "no node has the host %q; \"hollowbrook status\" lists the hosts", host)
	case isDrained:
		s.drainedHosts[host] = true
	default:
		delete(s.drainedHosts, host)
	}
	return nil
}
