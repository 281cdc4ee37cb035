package planning

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// FindMisplaced returns the node to replace in a group of nodes that breaks a rule, and an error that names the
// rule. Of the nodes that break it together, that is the last one for which one of spares fits, or else the last one.
// It returns nil if nodes may form a group.
func (p Placement) FindMisplaced(nodes, spares []*pb.NodeRecord) (misplaced *pb.NodeRecord, violation error) {
	violation = p.CheckGroup(nodes)
	if violation == nil {
		return nil, nil
	}
	for index, node := range slices.Backward(nodes) {
		others := slices.Delete(slices.Clone(nodes), index, index+1)
		switch {
		case p.checkCandidate(node, others, len(nodes)) == nil:
		case p.selectSpare(spares, others, len(nodes)) >= 0:
			return node, violation
		case misplaced == nil:
			misplaced = node
		}
	}
	return misplaced, violation
}
