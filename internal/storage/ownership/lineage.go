package ownership

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A catalog whose disks are restored from copies issues versions again, with other routes. The guards of the
// transitions compare only generations, so a group takes all of its generations from one lineage of the catalog, and
// releases a span only to a target of that lineage. See journal/design/catalog-lineage.md.

// Lineage returns the issuers of all generations that the group has applied, or nil if none has an issuer.
func (s *State) Lineage() *pb.Lineage { return s.lineage }

// AgreesWith reports whether the group's generations and lineage belong to one log of the catalog. A nil lineage stands
// for the versions up to lastVersion, without issuers.
func (s *State) AgreesWith(lineage *pb.Lineage, lastVersion keyspace.Generation) bool {
	switch {
	case lineage == nil:
		return s.lineage.FindIssuer(uint64(lastVersion)) == 0
	case s.lineage == nil:
		return (&pb.Lineage{LastVersion: uint64(s.findLastVersion())}).AgreesWith(lineage)
	default:
		return s.lineage.AgreesWith(lineage)
	}
}

// DescribeLastVersion returns the highest version that the group knows, as a lineage that covers it.
func (s *State) DescribeLastVersion() *pb.Lineage {
	if s.lineage == nil {
		return &pb.Lineage{LastVersion: uint64(s.findLastVersion())}
	}
	return s.lineage.SliceRecent(1, s.lineage.LastVersion)
}

// findLastVersion exceeds routeVersion after a Release or Cancel that has preceded its route update.
func (s *State) findLastVersion() keyspace.Generation {
	version := s.routeVersion
	for _, spanState := range s.spanStates {
		version = max(version, spanState.Generation)
	}
	return version
}

// acceptsLineage reports whether command may apply. Only these steps can bring a new generation.
func (s *State) acceptsLineage(command *pb.OwnershipCommand) bool {
	var version uint64
	switch step := command.GetStep().(type) {
	case *pb.OwnershipCommand_Update:
		version = step.Update.GetVersion()
	case *pb.OwnershipCommand_Release:
		version = step.Release.GetRoute().GetGeneration()
	case *pb.OwnershipCommand_Cancel:
		version = step.Cancel.GetGeneration()
	default:
		return true
	}
	return s.AgreesWith(command.GetLineage(), keyspace.Generation(version))
}

func (s *State) withLineage(lineage *pb.Lineage) *State {
	next := *s
	next.lineage = s.lineage.Extend(lineage)
	return &next
}
