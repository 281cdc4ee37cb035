package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// probeTimeout bounds each call to a process that may be down.
const probeTimeout = 500 * time.Millisecond

// Declaration is the document of the declare-lost command.
type Declaration struct {
	// Nodes holds the lost nodes that had a replica, and Groups their groups. The catalog is group 0.
	Nodes  []string           `json:"nodes"`
	Groups []keyspace.GroupID `json:"groups"`
}

// DeclareLost states that the disks of the named nodes, and of all nodes on host unless that is empty, are
// gone for good. It returns once the catalog and their groups serve without them. No acknowledged write is
// lost, unless another disk of the same group has lost data too. It needs no catalog leader.
func (c *Client) DeclareLost(ctx context.Context, names []string, host string) (Declaration, error) {
	if err := c.restoreCatalog(ctx, &pb.DeclareLostRequest{Names: names, Host: host}); err != nil {
		return Declaration{}, err
	}
	status, err := c.GetStatus(ctx)
	if err != nil {
		return Declaration{}, err
	}
	isLost := func(node documents.Node) bool {
		return slices.Contains(names, node.Name) || (host != "" && node.Host == host)
	}
	if err := c.checkLostNodes(ctx, status, names, host, isLost); err != nil {
		return Declaration{}, err
	}

	declaration := Declaration{Nodes: []string{}, Groups: []keyspace.GroupID{}}
	var refusals []error
	for _, group := range status.ListAllGroups() {
		lostNames, addresses := divideReplicas(group, isLost)
		switch {
		case len(lostNames) == 0:
		case group.Leader == "" && 2*len(addresses) <= countMembers(group):
			refusals = append(refusals, fmt.Errorf(
				"group %d has lost %s, which is not a minority; \"hollowbrook node force-recover %d\" says what remains",
				group.ID, strings.Join(lostNames, " and "), group.ID))
		default:
			declaration.Nodes = append(declaration.Nodes, lostNames...)
			declaration.Groups = append(declaration.Groups, group.ID)
		}
	}
	err = c.waitUntilSettled(ctx, declaration, status, isLost)
	return declaration, errors.Join(append(refusals, err)...)
}

func countMembers(group documents.GroupStatus) (count int) {
	for _, replica := range group.Replicas {
		if !replica.Departing {
			count++
		}
	}
	return count
}

// divideReplicas returns the names of a group's lost replicas, and the addresses of the others. Only the replicas
// know which of them vote: the catalog may not have recorded the end of a replacement.
func divideReplicas(
	group documents.GroupStatus, isLost func(documents.Node) bool,
) (lostNames []string, addresses []replicaAddress) {
	for _, replica := range group.Replicas {
		if isLost(replica.Node) {
			lostNames = append(lostNames, replica.Name)
		} else {
			addresses = append(addresses, replicaAddress{address: replica.Address, nodeName: replica.Name, group: group.ID})
		}
	}
	return lostNames, addresses
}

// checkLostNodes refuses an unknown name or host, and a node that answers.
func (c *Client) checkLostNodes(
	ctx context.Context, status documents.Status, names []string, host string, isLost func(documents.Node) bool,
) error {
	for _, name := range names {
		if !status.HasNode(name) {
			return fmt.Errorf("no node is named %q; \"hollowbrook status\" lists the nodes", name)
		}
	}
	var lost []documents.Node
	for _, group := range status.ListAllGroups() {
		for _, replica := range group.Replicas {
			lost = append(lost, replica.Node)
		}
	}
	for _, spare := range status.Spares {
		lost = append(lost, spare.Node)
	}
	lost = slices.DeleteFunc(lost, func(node documents.Node) bool { return !isLost(node) })
	if host != "" && !slices.ContainsFunc(lost, func(node documents.Node) bool { return node.Host == host }) {
		return fmt.Errorf("no node has the host %q; \"hollowbrook status\" lists the nodes", host)
	}
	return errors.Join(mapConcurrently(lost, func(node documents.Node) error {
		process, _ := callProcess(ctx, c, node.Address, api.DescribeProcess, &pb.DescribeProcessRequest{}, probeTimeout)
		if process.GetNode().GetName() == node.Name {
			return fmt.Errorf("%s is running; \"hollowbrook node replace\" replaces a node that runs", node.Name)
		}
		return nil
	})...)
}

func mapConcurrently[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var calls sync.WaitGroup
	for index, input := range inputs {
		calls.Go(func() { outputs[index] = convert(input) })
	}
	calls.Wait()
	return outputs
}

// declarationRound is the result of one request to each survivor of a group.
type declarationRound struct {
	responses []*pb.DeclareLostResponse
	err       error
	// unansweredError is the cause for one of the survivors that have not answered.
	unansweredError error
}

// sendDeclaration leaves out the addresses at which the expected replica does not answer.
func (c *Client) sendDeclaration(
	ctx context.Context, addresses []replicaAddress, request *pb.DeclareLostRequest,
) (round declarationRound) {
	for _, result := range mapConcurrently(addresses, func(replica replicaAddress) declarationRound {
		response, err := callReplica(ctx, c, replica, api.DeclareLost, request, probeTimeout)
		if err == nil {
			return declarationRound{responses: []*pb.DeclareLostResponse{response}}
		}
		if isTemporary(err) {
			return declarationRound{unansweredError: err}
		}
		return declarationRound{err: err}
	}) {
		round.responses = append(round.responses, result.responses...)
		round.err = cmp.Or(round.err, result.err)
		round.unansweredError = cmp.Or(round.unansweredError, result.unansweredError)
	}
	return round
}

// describeWait returns "" once every replica that has answered is settled.
func (r declarationRound) describeWait() string {
	for _, response := range r.responses {
		if !response.Settled {
			return cmp.Or(response.WaitReason, "changing its voters")
		}
	}
	if slices.ContainsFunc(r.responses, (*pb.DeclareLostResponse).GetHasLeader) {
		return ""
	}
	if r.unansweredError != nil {
		return "no surviving replica answers: " + r.unansweredError.Error()
	}
	return "no surviving replica answers"
}

// restoreCatalog returns once the catalog has a leader. It fails if that takes the call timeout.
func (c *Client) restoreCatalog(ctx context.Context, request *pb.DeclareLostRequest) error {
	addresses := slices.Clone(c.config.Endpoints)
	descriptions, err := c.describeEndpoints(ctx, probeTimeout)
	if err != nil {
		return err
	}
	for _, process := range descriptions {
		if process.GetLeaderReplicaId() != 0 {
			return nil
		}
		for _, member := range process.GetMembers() {
			addresses = append(addresses, member.Address)
		}
	}
	if !slices.ContainsFunc(descriptions, func(process *pb.ProcessDescription) bool { return process != nil }) {
		return nil // The next call to the catalog reports the cause.
	}
	slices.Sort(addresses)
	var replicas []replicaAddress
	for _, address := range slices.Compact(addresses) {
		replicas = append(replicas, replicaAddress{address: address, group: keyspace.CatalogGroup})
	}
	deadline := time.Now().Add(c.config.CallTimeout)
	return c.waitUntil(ctx, func() (string, error) {
		round := c.sendDeclaration(ctx, replicas, request)
		if round.err != nil || slices.ContainsFunc(round.responses, (*pb.DeclareLostResponse).GetHasLeader) {
			return "", round.err
		}
		pending := "the catalog has no leader: " + round.describeWait()
		if time.Now().After(deadline) {
			return "", errors.New(pending)
		}
		return pending, nil
	})
}

// waitUntilSettled repeats declaration to the survivors of each of its groups. A survivor forgets it at a restart.
// A group fails if it refuses, or has no leader for the call timeout. The others continue.
func (c *Client) waitUntilSettled(
	ctx context.Context, declaration Declaration, status documents.Status, isLost func(documents.Node) bool,
) error {
	request := &pb.DeclareLostRequest{Names: declaration.Nodes}
	groups := declaration.Groups
	mayHaveMoved := false
	failures := make([]error, len(groups))
	deadlines := slices.Repeat([]time.Time{time.Now().Add(c.config.CallTimeout)}, len(groups))
	err := c.waitUntil(ctx, func() (pending string, _ error) {
		if mayHaveMoved { // A catalog that has just been restored learns new addresses only some seconds later.
			status = c.refreshStatus(ctx, status)
		}
		rounds := mapConcurrently(groups, func(id keyspace.GroupID) declarationRound {
			if failures[slices.Index(groups, id)] != nil {
				return declarationRound{}
			}
			group, _ := status.FindGroup(id)
			_, addresses := divideReplicas(group, isLost)
			return c.sendDeclaration(ctx, addresses, request)
		})
		mayHaveMoved = slices.ContainsFunc(rounds, func(round declarationRound) bool { return round.unansweredError != nil })
		for index, round := range rounds {
			if slices.ContainsFunc(round.responses, (*pb.DeclareLostResponse).GetHasLeader) {
				deadlines[index] = time.Now().Add(c.config.CallTimeout)
			}
			switch reason := round.describeWait(); {
			case failures[index] != nil, round.err == nil && reason == "":
			case round.err != nil, time.Now().After(deadlines[index]):
				failures[index] = cmp.Or(round.err, fmt.Errorf("group %d has no leader: %s", groups[index], reason))
			default:
				pending = cmp.Or(pending, fmt.Sprintf("group %d: %s", groups[index], reason))
			}
		}
		return pending, nil
	})
	return errors.Join(append(failures, err)...)
}

// refreshStatus returns the cluster's status, or previous unless the catalog answers within attemptTimeout.
func (c *Client) refreshStatus(ctx context.Context, previous documents.Status) documents.Status {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if status, err := c.GetStatus(ctx); err == nil {
		return status
	}
	return previous
}
