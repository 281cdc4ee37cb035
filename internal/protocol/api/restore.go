package api

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

// RaiseRevision makes every revision that a storage group issues afterwards exceed the given one.
var RaiseRevision = newOperatorMethod[*pb.RaiseRevisionRequest, *pb.RaiseRevisionResponse]("RaiseRevision")
