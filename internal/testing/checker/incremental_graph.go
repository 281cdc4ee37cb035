package checker

import "time"

// incrementalGraph keeps the bounds of a [precedenceGraph] narrow while edges are added, and can undo the additions.
// Its methods return false for a contradiction, after which the caller must undo their changes.
type incrementalGraph struct {
	*precedenceGraph
	// successors and predecessors are indexed by node. linkEdges moves the graph's edges into them.
	successors, predecessors [][]nodeID
	// narrowed collects the nodes whose bounds have changed.
	narrowed []nodeID
	undoLog  []func()
	// lastTraversals holds, by node, the traversalCount of its last visit by hasPath.
	lastTraversals []int
	traversalCount int
	// remainingWork decreases with each visit of a node.
	remainingWork int
}

// newIncrementalGraph takes the edges of graph, whose bounds must be narrow.
func newIncrementalGraph(graph *precedenceGraph, maxWork int) *incrementalGraph {
	g := &incrementalGraph{
		precedenceGraph: graph, remainingWork: maxWork, lastTraversals: make([]int, len(graph.nodes)),
		successors: make([][]nodeID, len(graph.nodes)), predecessors: make([][]nodeID, len(graph.nodes)),
	}
	for _, e := range graph.edges {
		g.successors[e.from] = append(g.successors[e.from], e.to)
		g.predecessors[e.to] = append(g.predecessors[e.to], e.from)
	}
	graph.edges = nil
	return g
}

// linkEdges takes the edges that were added since its last call, and narrows the bounds.
func (g *incrementalGraph) linkEdges() bool {
	added := g.edges
	g.edges = g.edges[:0]
	for _, e := range added {
		g.traversalCount++
		if g.hasPath(e.to, e.from) {
			return false
		}
		g.successors[e.from] = append(g.successors[e.from], e.to)
		g.predecessors[e.to] = append(g.predecessors[e.to], e.from)
		g.undoLog = append(g.undoLog, func() {
			g.successors[e.from] = g.successors[e.from][:len(g.successors[e.from])-1]
			g.predecessors[e.to] = g.predecessors[e.to][:len(g.predecessors[e.to])-1]
		})
		if !g.raiseEarliest(e.to, g.nodes[e.from].earliest) {
			return false
		}
		g.lowerLatest(e.from, g.nodes[e.to].latest)
	}
	return true
}

// hasPath reports whether edges lead from one node to the other. Neither bound decreases along a path.
func (g *incrementalGraph) hasPath(from, to nodeID) bool {
	g.remainingWork--
	if from == to {
		return true
	}
	isLater := g.nodes[from].earliest > g.nodes[to].earliest || g.nodes[from].latest > g.nodes[to].latest
	if isLater || g.lastTraversals[from] == g.traversalCount {
		return false
	}
	g.lastTraversals[from] = g.traversalCount
	for _, next := range g.successors[from] {
		if g.hasPath(next, to) {
			return true
		}
	}
	return false
}

func (g *incrementalGraph) raiseEarliest(id nodeID, earliest time.Duration) bool {
	g.remainingWork--
	if earliest <= g.nodes[id].earliest {
		return true
	}
	if earliest > g.nodes[id].latest {
		return false
	}
	g.saveNode(id)
	g.nodes[id].earliest = earliest
	for _, next := range g.successors[id] {
		if !g.raiseEarliest(next, earliest) {
			return false
		}
	}
	return true
}

// lowerLatest cannot find a contradiction that raiseEarliest has not found for the same edge.
func (g *incrementalGraph) lowerLatest(id nodeID, latest time.Duration) {
	g.remainingWork--
	if latest >= g.nodes[id].latest {
		return
	}
	g.saveNode(id)
	g.nodes[id].latest = latest
	for _, previous := range g.predecessors[id] {
		g.lowerLatest(previous, latest)
	}
}

func (g *incrementalGraph) saveNode(id nodeID) {
	saved := g.nodes[id]
	g.undoLog = append(g.undoLog, func() { g.nodes[id] = saved })
	g.narrowed = append(g.narrowed, id)
}

// undoChanges undoes all but the first keptCount changes of undoLog.
func (g *incrementalGraph) undoChanges(keptCount int) {
	for index := len(g.undoLog) - 1; index >= keptCount; index-- {
		g.undoLog[index]()
	}
	g.undoLog = g.undoLog[:keptCount]
}
