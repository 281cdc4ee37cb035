// Package users decides who a server's peer is, what it may do, and how fast.
//
// Each process has one [Directory], a copy of the catalog's table. It turns a credential into a [Login], whose [Grant]
// never changes: the directory closes the connections of a user whose role, prefixes or password change. So a check
// takes no lock. Each way into a process has one point that asks the login:
//
//   - operations: [Login.Authorize] and [Login.Admit], in a leader's dispatcher and in a gateway's relay;
//   - calls: the rpc server, by the method's role and audience; the spans of a feed: api.AuthorizeChanges;
//   - Redis commands: the gateway's authorization.go, also for those of scripts.
//
// Nodes and gateways have no user. A leader trusts a gateway to have checked its clients; see also [Snapshot].
package users

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Prefixes is the keys that begin with one of its elements, or all keys if it is empty. The elements are sorted, and
// none begins with another.
type Prefixes [][]byte

// IsLimited reports whether p excludes any key.
func (p Prefixes) IsLimited() bool { return len(p) > 0 }

// findPrefix returns the element with which key begins, or nil.
func (p Prefixes) findPrefix(key []byte) []byte {
	index, found := slices.BinarySearchFunc(p, key, bytes.Compare)
	switch {
	case found:
		return p[index]
	case index > 0 && bytes.HasPrefix(key, p[index-1]):
		return p[index-1]
	}
	return nil
}

// Contains reports whether key is in p.
func (p Prefixes) Contains(key []byte) bool { return !p.IsLimited() || p.findPrefix(key) != nil }

// Covers reports whether span lies within one prefix.
func (p Prefixes) Covers(span keyspace.Span) bool {
	if !p.IsLimited() {
		return true
	}
	prefix := p.findPrefix(span.Start)
	return prefix != nil && keyspace.PrefixSpan(prefix).Covers(span)
}

// FindEnclosingSpan returns the span of the prefix of key, or else all keys between the prefixes before and after key.
func (p Prefixes) FindEnclosingSpan(key []byte) (span keyspace.Span, isPermitted bool) {
	if prefix := p.findPrefix(key); prefix != nil || !p.IsLimited() {
		return keyspace.PrefixSpan(prefix), true
	}
	index, _ := slices.BinarySearchFunc(p, key, bytes.Compare)
	if index > 0 {
		span.Start = keyspace.PrefixSpan(p[index-1]).End
	}
	if index < len(p) {
		span.End = p[index]
	}
	return span, false
}

// FindFirstOverlap returns the first part of span that lies within one prefix.
func (p Prefixes) FindFirstOverlap(span keyspace.Span) (overlap keyspace.Span, found bool) {
	if !p.IsLimited() {
		return span, !span.IsEmpty()
	}
	for _, prefix := range p {
		if overlap := span.Intersect(keyspace.PrefixSpan(prefix)); !overlap.IsEmpty() {
			return overlap, true
		}
	}
	return keyspace.Span{}, false
}

// containsKeysOf reports whether a valid operation reads, locks and changes only keys in p. It is false for an opcode
// whose keys it does not know.
func (p Prefixes) containsKeysOf(operation *wire.Operation) bool {
	switch operation.Opcode {
	case wire.OpGet, wire.OpPut, wire.OpDelete, wire.OpIncrement, wire.OpExpire, wire.OpWatch, wire.OpPublish:
		// A fencing token stops the other runs of its job on all keys of the group, and a list has the writes of all.
		return p.Contains(operation.Key) && operation.Fence.Job == 0 && !operation.ListsWrites
	case wire.OpScan, wire.OpDeleteSpan:
		return p.Covers(keyspace.Span{Start: operation.Key, End: operation.Value})
	case wire.OpCommit, wire.OpMultiGet, wire.OpPrepare, wire.OpFinish, wire.OpResolve, wire.OpForget, wire.OpRenew,
		wire.OpLookUpRecord:
		return p.Contains(operation.Key) && p.containsTransaction(operation)
	default:
		return false
	}
}

func (p Prefixes) containsTransaction(operation *wire.Operation) bool {
	transaction := operation.GetTransaction()
	// The resolver of an abandoned intent writes under its anchor, which may be the empty key.
	usesAnchor := operation.Opcode == wire.OpPrepare || len(transaction.Anchor) > 0
	if usesAnchor && !p.Contains(transaction.Anchor) {
		return false
	}
	for key := range wire.DecodeKeys(transaction.Participants) {
		if !p.Contains(key) {
			return false
		}
	}
	for loan := range wire.DecodeLoans(transaction.Loans) {
		if !p.Contains(loan.Record.Key) {
			return false
		}
	}
	var step wire.Operation
	for transaction.NextStep(&step) {
		if !p.Contains(step.Key) {
			return false
		}
	}
	return true
}

// Grant is what a peer may do.
type Grant struct {
	// Name is that of the user, or for a server that of its role.
	Name     string
	Role     transport.Role
	Prefixes Prefixes
	// CanBackUp permits the calls of a backup, which pause writes.
	CanBackUp bool
}

func newGrant(user *pb.User) Grant {
	grant := Grant{
		Name:      user.Name,
		Role:      transport.RoleRead,
		Prefixes:  user.Prefixes,
		CanBackUp: user.Role >= pb.User_BACKUP && len(user.Prefixes) == 0,
	}
	switch user.Role {
	case pb.User_WRITE:
		grant.Role = transport.RoleWrite
	case pb.User_ADMIN:
		grant.Role = transport.RoleAdmin
	}
	return grant
}

// Equal reports whether both grants are of one user, and permit the same.
func (g *Grant) Equal(other *Grant) bool {
	return g.Name == other.Name && g.Role == other.Role && g.CanBackUp == other.CanBackUp &&
		slices.EqualFunc(g.Prefixes, other.Prefixes, bytes.Equal)
}

// CanWrite reports whether the grant permits changes of its keys.
func (g *Grant) CanWrite() bool { return g.Role >= transport.RoleWrite }

// Permits reports whether the grant covers a valid operation.
func (g *Grant) Permits(operation *wire.Operation) bool {
	if !g.CanWrite() && operation.NeedsWriteRole() {
		return false
	}
	return !g.Prefixes.IsLimited() || g.Prefixes.containsKeysOf(operation)
}
