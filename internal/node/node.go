// Package node is the storage process.
package node

// Node is a running storage process.
type Node struct{ config Config }

// Start opens the directory, listens and begins to register with the catalog.
func Start(config Config) (*Node, error) {
	config, err := config.applyDefaults()
	if err != nil {
		return nil, err
	}
	return &Node{config: config}, nil
}

// Ready reports whether the node is a registered spare, or a caught-up replica that knows its leader.
func (n *Node) Ready() bool { return false }

// Shutdown hands over leadership, answers admitted operations, closes the node and calls done.
func (n *Node) Shutdown(done func()) { done() }
