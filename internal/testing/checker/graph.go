package checker

import (
	"slices"
	"time"
)

// nodeID is an index into [precedenceGraph.nodes].
type nodeID int32

const noNode nodeID = -1

// node is an instant that lies in [earliest, latest].
type node struct {
	earliest, latest time.Duration
	// cause is the index of the edge that has raised earliest, or -1.
	cause int32
}

// edge says that from precedes to, because of the history of one key.
type edge struct {
	from, to nodeID
	keyIndex int32
}

// precedenceGraph decides whether instants with bounds and precedence constraints have a total order. They have one
// exactly if the edges form no cycle, and no path leads to a node that ends before the path's first node begins.
type precedenceGraph struct {
	nodes []node
	edges []edge
}

func (g *precedenceGraph) addNode(earliest, latest time.Duration) nodeID {
	g.nodes = append(g.nodes, node{earliest: earliest, latest: latest, cause: -1})
	return nodeID(len(g.nodes) - 1)
}

func (g *precedenceGraph) addEdge(from, to nodeID, keyIndex int) {
	if from != to {
		g.edges = append(g.edges, edge{from, to, int32(keyIndex)})
	}
}

// narrowBounds narrows the bounds of each node to those that the edges imply, in linear time. If no order exists, it
// returns a cycle or a path that proves it.
func (g *precedenceGraph) narrowBounds() (contradiction []edge) {
	// The edges from node n are outgoing[offsets[n]:offsets[n+1]].
	offsets := make([]int32, len(g.nodes)+2)
	inDegrees := make([]int32, len(g.nodes))
	for _, e := range g.edges {
		offsets[e.from+2]++
		inDegrees[e.to]++
	}
	for index := 2; index < len(offsets); index++ {
		offsets[index] += offsets[index-1]
	}
	outgoing := make([]int32, len(g.edges))
	for index, e := range g.edges {
		outgoing[offsets[e.from+1]] = int32(index)
		offsets[e.from+1]++
	}
	order := make([]nodeID, 0, len(g.nodes))
	for id, inDegree := range inDegrees {
		if inDegree == 0 {
			order = append(order, nodeID(id))
		}
	}
	for position := 0; position < len(order); position++ {
		id := order[position]
		current := &g.nodes[id]
		if current.earliest > current.latest {
			return g.traceCauses(id)
		}
		for _, edgeIndex := range outgoing[offsets[id]:offsets[id+1]] {
			to := g.edges[edgeIndex].to
			if next := &g.nodes[to]; current.earliest > next.earliest {
				next.earliest = current.earliest
				next.cause = edgeIndex
			}
			inDegrees[to]--
			if inDegrees[to] == 0 {
				order = append(order, to)
			}
		}
	}
	if len(order) < len(g.nodes) {
		return g.findCycle(inDegrees)
	}
	for _, id := range slices.Backward(order) {
		for _, edgeIndex := range outgoing[offsets[id]:offsets[id+1]] {
			g.nodes[id].latest = min(g.nodes[id].latest, g.nodes[g.edges[edgeIndex].to].latest)
		}
	}
	return nil
}

// traceCauses returns the path that has raised the lower bound of last.
func (g *precedenceGraph) traceCauses(last nodeID) (path []edge) {
	for cause := g.nodes[last].cause; cause >= 0; cause = g.nodes[g.edges[cause].from].cause {
		path = append(path, g.edges[cause])
	}
	slices.Reverse(path)
	return path
}

// findCycle returns a cycle among the nodes that a topological sort has left with a positive in-degree.
func (g *precedenceGraph) findCycle(inDegrees []int32) []edge {
	incoming := map[nodeID]edge{}
	current := noNode
	for _, e := range g.edges {
		if inDegrees[e.from] > 0 {
			incoming[e.to] = e
			current = e.to
		}
	}
	var path []edge
	positions := map[nodeID]int{}
	for {
		if position, isVisited := positions[current]; isVisited {
			path = path[position:]
			slices.Reverse(path)
			return path
		}
		positions[current] = len(path)
		path = append(path, incoming[current])
		current = incoming[current].from
	}
}
