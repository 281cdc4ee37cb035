package planning

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

// FindMisplaced returns the first of a group's nodes that breaks a rule together with those before it,
// and an error that names the rule. It returns nil if nodes may form a group.
func (p Placement) FindMisplaced(nodes []*pb.NodeRecord) (*pb.NodeRecord, error) {
	for index, node := range nodes {
		if err := p.checkCandidate(node, nodes[:index], len(nodes)); err != nil {
			return node, err
		}
	}
	return nil, nil
}
