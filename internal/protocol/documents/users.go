package documents

// UserList describes who may use the cluster.
type UserList struct {
	// UsersVersion increases with each change of the users or the revocations.
	UsersVersion uint64 `json:"users_version,omitempty"`
	// Users is in name order.
	Users          []UserStatus `json:"users"`
	RevokedSerials []string     `json:"revoked_serials,omitempty"`
	// OutdatedServers are the running nodes and gateways that have not confirmed the last change of the users.
	// A new leader of the catalog lists itself until it can know all gateways.
	OutdatedServers []string `json:"servers_with_outdated_users,omitempty"`
	// SilentServers are the nodes that do not reach the catalog, and enforce the users that they last received, and the
	// gateways of a release without users.
	SilentServers []string `json:"servers_with_unknown_users,omitempty"`
}

// UserStatus is a user with its recent load.
type UserStatus struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Prefixes are escaped by keyspace.FormatKey. Without any, the user has all keys.
	Prefixes []string `json:"prefixes,omitempty"`
	// Rate and MaxConnections are 0 without a limit.
	Rate           uint32 `json:"rate"`
	MaxConnections uint32 `json:"max_connections"`
	IsBuiltIn      bool   `json:"built_in"`
	// Load is the operations per second that have passed the user's rate. ThrottledLoad is the attempts that the rate
	// has delayed or refused, and DeniedLoad those outside the user's role or prefixes.
	Load            float64 `json:"load"`
	ThrottledLoad   float64 `json:"throttled_load"`
	DeniedLoad      float64 `json:"denied_load"`
	ConnectionCount int     `json:"connections"`
}

// IsActive reports whether the user has a connection or load.
func (u UserStatus) IsActive() bool {
	return u.ConnectionCount > 0 || u.Load+u.ThrottledLoad+u.DeniedLoad > 0
}
