package users

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// scanKeysPerOperation is the part of a scan's limit that counts as one operation.
const scanKeysPerOperation = 100

// MaxOverdraft is how far the later steps of a transaction may exceed their user's rate.
const MaxOverdraft = burstDuration

// maxPrepaidCount bounds the burst that a connection can save up with transactions that it never continues.
const maxPrepaidCount = wire.MaxTransactionStepCount

// minCallCount is the calls that a user with any rate may make to one process between two of its reports.
const minCallCount = 100

// Login is one authenticated connection. It implements [transport.Login], and is safe for concurrent use.
type Login struct {
	Grant
	// account and user are nil for a server, and for a peer that has only declared its role.
	account *account
	user    *pb.User
	// The other fields are unset for the latter.
	directory  *Directory
	credential transport.Credential
	isCurrent  func() bool
	disconnect func()
	// isProvisional is set from an authentication without a table until [Login.Confirm] succeeds.
	isProvisional atomic.Bool
	// validVersion is that of a table in which the login has its grant.
	validVersion atomic.Uint64
	// prepaidCount is what remains of [Login.AddPrepaid].
	prepaidCount atomic.Int64
	// The directory takes these counts for its reports. Each connection has its own, so that cores share no cache line.
	admittedCount  atomic.Uint64
	throttledCount atomic.Uint64
	deniedCount    atomic.Uint64
}

var roleLogins = func() (logins [transport.RoleNode + 1]Login) {
	for role := transport.RoleRead; role <= transport.RoleNode; role++ {
		logins[role].Grant = newRoleGrant(role)
	}
	return
}()

func newRoleGrant(role transport.Role) Grant {
	return Grant{Name: role.String(), Role: role, CanBackUp: true}
}

// GetRoleLogin returns the login of a peer that has role and no user. It has no limits, and counts nothing.
func GetRoleLogin(role transport.Role) *Login { return &roleLogins[role] }

// GetLogin returns the login of peer.
func GetLogin(peer transport.Peer) *Login {
	if login, isAuthenticated := peer.Login.(*Login); isAuthenticated {
		return login
	}
	return GetRoleLogin(peer.Role)
}

// GetRole implements [transport.Login].
func (l *Login) GetRole() transport.Role { return l.Role }

// Release implements [transport.Login]. l may be nil.
func (l *Login) Release() {
	if l != nil && l.directory != nil {
		l.directory.removeLogin(l)
	}
}

// HasRate reports whether the user's rate is limited.
func (l *Login) HasRate() bool { return l.account != nil && l.account.limiter.isEnabled.Load() }

// Authorize is [Grant.Permits], and counts a denial.
func (l *Login) Authorize(operation *wire.Operation) bool {
	isPermitted := l.Permits(operation)
	if !isPermitted {
		l.CountDenied()
	}
	return isPermitted
}

// CountDenied counts an operation or command that the grant does not permit.
func (l *Login) CountDenied() {
	if l.account != nil {
		l.deniedCount.Add(1)
	}
}

// CountAdmitted counts operations that have passed the user's rate, if it has one.
func (l *Login) CountAdmitted(count int) {
	if l.account != nil {
		l.admittedCount.Add(uint64(count))
	}
}

// CountScanOperations returns the number of operations that a scan of up to limit keys counts as.
func CountScanOperations(limit int) int { return 1 + limit/scanKeysPerOperation }

// countOperations returns the number of operations that a valid one counts as. The cleanup of a transaction is free.
func countOperations(operation *wire.Operation) int {
	switch opcode := operation.Opcode; {
	case opcode == wire.OpScan:
		return CountScanOperations(int(operation.Limit))
	case opcode.IsCleanup():
		return 0
	case !opcode.HasSteps():
		return 1
	}
	steps := operation.SummarizeSteps()
	count := int(steps.WriteCount + steps.GetCount)
	if operation.Opcode == wire.OpCommit && operation.UsesLoans() {
		for range wire.DecodeLoans(operation.GetTransaction().Loans) { // The prepare of a lent key has counted its step.
			count--
		}
	}
	return max(count, 1)
}

// getMaxOverdraft returns how far a valid operation may exceed the rate. The refusal of a round of a two-phase commit
// would keep the locks of its other rounds, and a commit releases them.
func (l *Login) getMaxOverdraft(operation *wire.Operation) time.Duration {
	if operation.Opcode != wire.OpCommit && operation.Opcode != wire.OpPrepare || !l.HasRate() {
		return 0
	}
	switch transaction := operation.GetTransaction(); {
	case transaction.ID.IsZero():
		return 0
	case operation.Opcode == wire.OpCommit:
		return 2 * MaxOverdraft
	case transaction.HoldsNoLock || operation.BulkSize > 0 || !l.CanWrite(): // No engine paces the latter two.
		return 0
	default:
		return MaxOverdraft
	}
}

// Admit reports whether the user's rate permits a valid operation at the monotonic time now, and counts it. overdraft
// is how much earlier than the rate an admitted one runs.
func (l *Login) Admit(operation *wire.Operation, now time.Duration) (overdraft time.Duration, isAdmitted bool) {
	if l.account == nil {
		return 0, true
	}
	count := countOperations(operation)
	if count == 0 {
		return 0, true
	}
	if l.takePrepaid(operation, count) {
		return 0, true
	}
	maxOverdraft := l.getMaxOverdraft(operation)
	if maxOverdraft == 0 && l.HasRate() && l.account.limiter.takeReserved(count, now) {
		l.CountAdmitted(count)
		return 0, true
	}
	overdraft, isAdmitted = l.Reserve(count, now, maxOverdraft)
	if overdraft > 0 {
		l.account.limiter.recordOverdraft(now + overdraft)
	}
	return overdraft, isAdmitted
}

// AddPrepaid follows a transaction of stepCount steps that has passed the rate as a whole, and that its client must now
// send in rounds. Those do not count again.
func (l *Login) AddPrepaid(stepCount int) {
	if l.account != nil && l.prepaidCount.Load() < maxPrepaidCount {
		l.prepaidCount.Add(int64(stepCount))
	}
}

// takePrepaid reports whether operation is a round whose count operations [Login.AddPrepaid] has covered.
func (l *Login) takePrepaid(operation *wire.Operation, count int) bool {
	if l.prepaidCount.Load() < int64(count) || !operation.Opcode.HasSteps() || operation.GetTransaction().ID.IsZero() {
		return false
	}
	l.prepaidCount.Add(-int64(count))
	return true
}

// AdmitCall reports whether the user may make another call of a method. Calls have a budget of their own, because a
// client that has used its rate must still look up routes. Each report renews it, and it is a second of the rate.
func (l *Login) AdmitCall() bool {
	if !l.HasRate() || l.account.callCount.Add(1) <= max(l.account.limiter.getUserRate(), minCallCount) {
		return true
	}
	l.throttledCount.Add(1)
	return false
}

// Charge takes count operations that have run already from the user's rate, whatever is left of it.
func (l *Login) Charge(count int, now time.Duration) {
	if count == 0 {
		return
	}
	if l.HasRate() {
		l.account.limiter.reserve(count, now, math.MaxInt64)
	}
	l.CountAdmitted(count)
}

// Reserve takes count operations from the user's rate at the monotonic time now, and returns the delay after which
// they may run. If that would exceed maxDelay, it takes nothing and counts them as throttled.
func (l *Login) Reserve(count int, now, maxDelay time.Duration) (delay time.Duration, isAdmitted bool) {
	isAdmitted = true
	if l.HasRate() {
		delay, isAdmitted = l.account.limiter.reserve(count, now, maxDelay)
	}
	if isAdmitted {
		l.CountAdmitted(count)
	}
	if !isAdmitted || delay > 0 {
		l.throttledCount.Add(uint64(count))
	}
	return delay, isAdmitted
}
