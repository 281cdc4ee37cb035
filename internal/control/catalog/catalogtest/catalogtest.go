// Package catalogtest builds catalogs for tests and simulations.
package catalogtest

import (
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// NewState returns a catalog with groupCount active groups and one route, on group 1.
func NewState(groupCount int, now time.Time) (*catalog.State, error) {
	commands := []*pb.CatalogCommand{{Action: &pb.CatalogCommand_Initialize{Initialize: &pb.InitializeCatalog{
		ClusterId: 1, Nodes: []*pb.NodeRecord{{Name: "catalog", Address: "catalog", Catalog: true}},
	}}}}
	for group := 1; group <= groupCount; group++ {
		members := &pb.NodeNames{}
		for replica := 1; replica <= catalog.GroupSize; replica++ {
			name := fmt.Sprintf("node-%d-%d", group, replica)
			members.Names = append(members.Names, name)
			commands = append(commands, &pb.CatalogCommand{
				Action: &pb.CatalogCommand_RegisterNode{RegisterNode: &pb.NodeRecord{Name: name, Address: name, Host: name}},
			})
		}
		activation := &pb.SetGroupState{Group: uint32(group), State: pb.GroupRecord_ACTIVE}
		commands = append(commands,
			&pb.CatalogCommand{
				Action: &pb.CatalogCommand_CreateGroups{CreateGroups: &pb.CreateGroups{Groups: []*pb.NodeNames{members}}},
			},
			&pb.CatalogCommand{Action: &pb.CatalogCommand_SetGroupState{SetGroupState: activation}})
	}
	state := catalog.NewState()
	for _, command := range commands {
		if _, err := state.Apply(command, 0, now.UnixMilli()); err != nil {
			return nil, err
		}
	}
	return state, nil
}
