// Package deploy has the configuration files for a real deployment, and their tests.
package deploy
