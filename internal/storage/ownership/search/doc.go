// Package search has only tests: an exhaustive search of an abstract model of handoffs that later routes supersede.
//
// The model has a catalog, some groups and two keys. A message is sent as soon as its sender's state allows it, and
// may then arrive at any time, any number of times, or never. Senders keep no other state, so that covers changes
// of leader. Sessions, expiry, transactions and forgotten routes are not modelled.
package search
