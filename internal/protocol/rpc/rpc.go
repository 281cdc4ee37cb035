// Package rpc makes typed protobuf calls over package transport.
//
// Calls complete through callbacks, so they run in the deterministic simulation. A call may be
// delivered late or more than once, also after it has timed out: every method must be idempotent.
//
// Another process may have taken over an address. So a request names its group or replica, and the handler checks
// that, or else the caller uses [NewNodeGroup].
package rpc

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

// Method describes one remote procedure. Request and Response are pointers to protobuf messages.
type Method[Request, Response proto.Message] struct {
	// Name identifies the method on the wire.
	Name string
	// Role is the lowest role that may call the method.
	Role transport.Role
	// Audience further restricts the callers.
	Audience Audience
	// IsUnmetered exempts the method from [users.Login.AdmitCall], as [ForBackups] does.
	IsUnmetered bool
	// IsAudited makes the server log each call with its caller. An operator's changes have it.
	IsAudited bool
	// SucceedsAnywhere is set if the method also succeeds on another process than the intended one. Its replies do not
	// keep a connection in use, so that a host name that was resolved to that process is resolved again.
	SucceedsAnywhere bool
}

// Audience is the callers that a method accepts, among those with its role.
type Audience uint8

// The audiences.
const (
	// ForAllKeys, the default, excludes the users that have prefixes.
	ForAllKeys Audience = iota
	// ForAnyUser is for a method that reveals no record, or whose handler checks the caller's prefixes.
	ForAnyUser
	// ForBackups needs [users.Grant.CanBackUp].
	ForBackups
	// ForServers excludes all users.
	ForServers
)

// checkCaller returns the error for a peer that may not call m.
func (m Method[Request, Response]) checkCaller(peer transport.Peer) error {
	switch login := users.GetLogin(peer); {
	case peer.Role < m.Role:
		return newRoleError(m.Name, m.Role, peer.Role)
	case m.Audience != ForAnyUser && login.Prefixes.IsLimited():
		return Errorf(CodePermissionDenied, "%s needs all keys, but user %s has prefixes", m.Name, login.Name)
	case m.Audience == ForBackups && !login.CanBackUp:
		return Errorf(CodePermissionDenied, "%s requires role backup, but user %s has role read", m.Name, login.Name)
	case m.Audience == ForServers && !peer.IsServer:
		return Errorf(CodePermissionDenied, "%s requires the certificate of a gateway or a node", m.Name)
	}
	return nil
}

// Code classifies an [Error].
type Code uint8

// The codes. Their values are part of the wire format.
const (
	// CodeFailed is any failure that a retry does not fix.
	CodeFailed Code = iota + 1
	// CodeNotLeader asks the caller to use Error.Leader or another replica.
	CodeNotLeader
	// CodeUnavailable is a temporary failure, including a timeout or a lost connection.
	CodeUnavailable
	CodeInvalidArgument
	CodeNotFound
	// CodeConflict reports that the state does not permit the request.
	CodeConflict
	// CodePermissionDenied reports an insufficient role or a rejected connection.
	CodePermissionDenied
)

// Error is the failure of a call.
type Error struct {
	Code    Code
	Message string
	// Leader is the leader's address, if Code is CodeNotLeader and it is known.
	Leader string
	// isReply is set if the peer has sent this error.
	isReply bool
	// isRejection is set if the handshake failed, which may be the fault of either side.
	isRejection bool
	// isOtherCluster is set if the cause of that rejection is the peer's cluster ID.
	isOtherCluster bool
	// isRefused is set if no process listens at the address.
	isRefused bool
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an [Error] with code.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewNotLeaderError returns the error of a replica that is not the leader. leader may be empty.
func NewNotLeaderError(leader string) error {
	return &Error{Code: CodeNotLeader, Message: "this replica is not the leader of its group", Leader: leader}
}

// GetCode returns the code of err: 0 for nil, and CodeFailed for an error of another type.
func GetCode(err error) Code {
	if err == nil {
		return 0
	}
	return convertError(err).Code
}

// GetLeader returns the address that err names as the leader, or "".
func GetLeader(err error) string {
	if err == nil {
		return ""
	}
	return convertError(err).Leader
}

// IsRejection reports whether err is the failure of a handshake, for example with a gateway or another cluster.
func IsRejection(err error) bool { return err != nil && convertError(err).isRejection }

// IsOtherCluster reports whether err is the failure of a handshake with a process of another cluster.
func IsOtherCluster(err error) bool { return err != nil && convertError(err).isOtherCluster }

// IsRefused reports whether err is the failure of a dial to an address at which no process listens.
func IsRefused(err error) bool { return err != nil && convertError(err).isRefused }

// unknownMethodMessage is part of the wire format, because release 0.2.0 has no code for that error.
const unknownMethodMessage = "this process does not serve method"

// IsUnknownMethod reports whether err is the reply of a process that lacks the called method, so far or in its release.
func IsUnknownMethod(err error) bool {
	return err != nil && convertError(err).isReply && strings.Contains(err.Error(), unknownMethodMessage)
}

// convertError returns err as an Error, keeping the text of the errors that wrap it.
func convertError(err error) *Error {
	if typed, ok := errors.AsType[*Error](err); ok {
		converted := *typed
		converted.Message = err.Error()
		return &converted
	}
	return &Error{Code: CodeFailed, Message: err.Error()}
}

// decodeMessage unmarshals a new message of type Message. The result does not alias encoded.
func decodeMessage[Message proto.Message](encoded []byte) (Message, error) {
	var message Message
	message, _ = message.ProtoReflect().New().Interface().(Message)
	return message, proto.Unmarshal(encoded, message)
}
