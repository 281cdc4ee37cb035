package rpc

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// refusalLogInterval is the shortest time between two log lines about refused calls.
const refusalLogInterval = time.Second

// auditLog records who made an operator's call, and whose calls were refused.
type auditLog struct {
	logger   *slog.Logger
	refusals rate.Sometimes
}

func (a *auditLog) logRefusal(peer transport.Peer, methodName string) {
	a.refusals.Do(func() {
		a.logger.Warn("refused a call", "method", methodName, "role", peer.Role.String(), "caller", peer.Origin)
	})
}

// logCall omits the attempts that the caller repeats elsewhere or later.
func (a *auditLog) logCall(peer transport.Peer, methodName string, request proto.Message, err error) {
	if code := GetCode(err); code == CodeNotLeader || code == CodeUnavailable {
		return
	}
	a.logger.Info("operator call", "method", methodName, "role", peer.Role.String(), "caller", peer.Origin,
		"succeeded", err == nil, slog.GroupAttrs("request", listScalarFields(request)...))
}

// listScalarFields returns the fields of request that cannot hold a user's key: keys are always bytes.
func listScalarFields(request proto.Message) []slog.Attr {
	var attributes []slog.Attr
	request.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		isScalar := field.Kind() != protoreflect.BytesKind && field.Message() == nil && !field.IsList()
		if isScalar {
			attributes = append(attributes, slog.Any(field.TextName(), value.Interface()))
		}
		return true
	})
	return attributes
}
