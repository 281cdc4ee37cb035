package recovery

// Holder identifies the process that runs a replica ID. No two running processes share an address or a
// data directory. See journal/bugs/replication/consensus-empty-node-at-former-address.md.
type Holder struct {
	Address string `json:"address"`
	// DirectoryID is random, and lasts as long as the directory's replica. It is 0 if it is unknown.
	DirectoryID uint64 `json:"directory_id,string"`
}

// Claim is a process's statement that it runs a replica ID.
type Claim struct {
	Holder
	// HasJoined is true if the group has admitted the process since its start.
	HasJoined bool
	// LastTerm is the term of its last entry.
	LastTerm uint64
}

// Replaces reports whether c proves that recorded, the last known holder of its ID, does not run.
func (c Claim) Replaces(recorded Holder) bool {
	isUnknown := c.DirectoryID == 0 || recorded.DirectoryID == 0
	return isUnknown || c.HasJoined || c.Address == recorded.Address || c.DirectoryID == recorded.DirectoryID
}

// IsOutdatedBy reports whether this replica, which is in term, may have missed the changes that led to
// claim. It then leaves the decision to the other voters: a suspect's reply counts only with all of theirs.
func (s *State) IsOutdatedBy(claim Claim, term uint64) bool {
	return s.isSuspect && claim.LastTerm > term
}

// CoversUnstoredAdmission reports whether a voter that has stored its admission of a process in storedTerm makes up
// for one in unstoredTerm that could not. In a lower term it might defer to that voter on an earlier holder's claim.
func CoversUnstoredAdmission(storedTerm, unstoredTerm uint64) bool { return storedTerm >= unstoredTerm }
