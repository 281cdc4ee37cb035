// Package controller is the catalog process.
package controller

import "errors"

// Controller is a running catalog process.
type Controller struct{}

// Start opens the directory and starts to serve.
func Start(config Config) (*Controller, error) {
	_, err := config.applyDefaults()
	return &Controller{}, errors.Join(err, errors.ErrUnsupported)
}

// Ready reports whether the node's replica has recovered and knows a leader.
func (c *Controller) Ready() bool { return false }

// Shutdown hands over leadership, stops the process and calls done.
func (c *Controller) Shutdown(done func()) { done() }
