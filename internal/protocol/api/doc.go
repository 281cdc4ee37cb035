// Package api declares the remote procedures of all processes, with the role that each requires.
package api
