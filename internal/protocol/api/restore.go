package api

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// IssueImportEpoch returns a JSON number that exceeds the results of all earlier calls. It needs cluster version 3.
var IssueImportEpoch = DocumentMethod{Name: "IssueImportEpoch", Role: transport.RoleWrite}

// RaiseRevision makes every revision that a storage group issues afterwards exceed the given one.
var RaiseRevision = newOperatorMethod[*pb.RaiseRevisionRequest, *pb.RaiseRevisionResponse]("RaiseRevision")
