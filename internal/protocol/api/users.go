package api

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

// ChangeUser makes the catalog's leader add, change or remove a user, or revoke a certificate.
var ChangeUser = newOperatorMethod[*pb.UserChange, *pb.CommandResult]("ChangeUser")
