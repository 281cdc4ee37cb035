package users

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users/usertable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// minLoadWindow is the shortest time over which a report measures load.
const minLoadWindow = 500 * time.Millisecond

// ErrNotLoaded is the temporary refusal of a process that has no table yet.
var ErrNotLoaded = errors.New("the server has not received the users from the catalog yet")

// SharedPasswords are those of the built-in users, which come from a file that may change.
type SharedPasswords interface {
	// Authenticate returns the role whose password is password.
	Authenticate(password []byte) (transport.Role, bool)
}

// Directory is a process's copy of the users, with their connections and load. It implements
// [transport.Authenticator], and is safe for concurrent use.
type Directory struct {
	// loaded is closed when isLoaded is set.
	loaded chan struct{}
	// snapshot is nil until the first publishSnapshot.
	snapshot atomic.Pointer[Snapshot]

	mutex    sync.Mutex
	table    *pb.UserTable
	isLoaded bool
	// catalogVersion is that of the last directive.
	catalogVersion uint64
	// logins maps each open login to the value of loginCount at its start. That order makes a simulation reproducible.
	logins     map[*Login]uint64
	loginCount uint64
	// confirmation is nil except in a gateway with credentials.
	confirmation *confirmation
	// isSuspended is the argument of the last SetSuspended.
	isSuspended bool
	// accounts has the existing users that have connected.
	accounts map[string]*account
	// loads is that of the window which ended at windowStart.
	loads       []*pb.UserLoad
	windowStart time.Duration
}

// account is what the logins of one user share.
type account struct {
	limiter rateLimiter
	// callCount is the calls of methods in the current window.
	callCount atomic.Uint64
	// Directory.mutex guards the other fields. The counts are those of the current window.
	connectionCount uint32
	admittedCount   uint64
	throttledCount  uint64
	deniedCount     uint64
}

func (a *account) takeCounts(login *Login) {
	a.admittedCount += login.admittedCount.Swap(0)
	a.throttledCount += login.throttledCount.Swap(0)
	a.deniedCount += login.deniedCount.Swap(0)
}

// NewDirectory returns a directory that has only the built-in users.
func NewDirectory() *Directory {
	return &Directory{logins: map[*Login]uint64{}, accounts: map[string]*account{}, loaded: make(chan struct{})}
}

// Loaded returns a channel that is closed once the directory has received its first directive.
func (d *Directory) Loaded() <-chan struct{} { return d.loaded }

// IsLoaded reports whether the channel of [Directory.Loaded] is closed.
func (d *Directory) IsLoaded() bool {
	select {
	case <-d.loaded:
		return true
	default:
		return false
	}
}

// Authenticate implements [transport.Authenticator].
func (d *Directory) Authenticate(credential transport.Credential, disconnect func()) (transport.Login, error) {
	login := &Login{credential: credential, disconnect: disconnect}
	if err := d.addLogin(login, nil); err != nil {
		return nil, err
	}
	return login, nil
}

// LogIn authenticates a connection by its password. name is a user, or "default" for any built-in one. shared is nil
// if those have no passwords. previous is nil or the connection's earlier login, which the caller then releases.
func (d *Directory) LogIn(
	name string, password []byte, shared SharedPasswords, previous *Login, disconnect func(),
) (*Login, error) {
	login := &Login{disconnect: disconnect}
	login.credential = getPasswordCredential(name, password, shared)
	if role := login.credential.Role; role != 0 {
		password = bytes.Clone(password)
		login.isCurrent = func() bool {
			current, _ := shared.Authenticate(password)
			return current == role
		}
	}
	if err := d.addLogin(login, previous); err != nil {
		return nil, err
	}
	return login, nil
}

// SetSuspended says whether the table may be outdated although the catalog is available.
func (d *Directory) SetSuspended(isSuspended bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isSuspended = isSuspended
}

// FindGrant returns the grant of a password, as LogIn would. It counts no connection. Without a table, or with a
// suspended one, it admits only the built-in user admin, which no table can change.
func (d *Directory) FindGrant(name string, password []byte, shared SharedPasswords) (Grant, error) {
	credential := getPasswordCredential(name, password, shared)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if (!d.isLoaded || d.isSuspended) && credential.Role != transport.RoleAdmin {
		return Grant{}, ErrNotLoaded
	}
	user, err := d.findUser(credential)
	if err != nil {
		return Grant{}, err
	}
	return newGrant(user), nil
}

func getPasswordCredential(name string, password []byte, shared SharedPasswords) transport.Credential {
	if shared != nil {
		if role, isValid := shared.Authenticate(password); isValid && (name == "default" || name == role.String()) {
			return transport.Credential{Role: role}
		}
	}
	return transport.Credential{User: name, Password: password}
}

// findUser returns the user of a client's credential. The caller holds the mutex.
func (d *Directory) findUser(credential transport.Credential) (*pb.User, error) {
	if credential.Role != 0 {
		if user := usertable.FindUser(d.table, credential.Role.String()); user != nil {
			return user, nil
		}
		return nil, fmt.Errorf("%w: the user %s is removed", transport.ErrCredentialRefused, credential.Role)
	}
	user := usertable.FindUser(d.table, credential.User)
	if usertable.HasPassword(user, credential.Password) || user != nil && credential.IsDelegated {
		return user, nil
	}
	if !d.isLoaded && credential.User != "default" && !usertable.IsBuiltIn(credential.User) {
		return nil, ErrNotLoaded
	}
	return nil, fmt.Errorf("%w: the user does not exist or has another password", transport.ErrCredentialRefused)
}

// addLogin completes login from its credential. The connection of previous does not count towards the limit.
func (d *Directory) addLogin(login, previous *Login) error {
	credential := login.credential
	login.credential.Password = nil
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if usertable.IsRevoked(d.table, credential.Serial) {
		return fmt.Errorf("%w: certificate %s is revoked", transport.ErrCredentialRefused, credential.Serial)
	}
	login.Grant = newRoleGrant(credential.Role)
	if !credential.IsServer {
		user, err := d.findUser(credential)
		if err != nil {
			return err
		}
		shared := d.getAccount(user)
		isRepeat := previous != nil && previous.account == shared
		if user.MaxConnections != 0 && shared.connectionCount >= user.MaxConnections && !isRepeat {
			return fmt.Errorf("%w: user %s may have %d", transport.ErrTooManyConnections, user.Name, user.MaxConnections)
		}
		shared.connectionCount++
		login.Grant = newGrant(user)
		login.account = shared
		login.user = user
	}
	login.directory = d
	login.validVersion.Store(d.table.GetVersion())
	login.isProvisional.Store(!d.isLoaded)
	d.loginCount++
	d.logins[login] = d.loginCount
	return nil
}

func (d *Directory) getAccount(user *pb.User) *account {
	if d.accounts[user.Name] == nil {
		created := &account{}
		created.limiter.setShareRatio(1)
		created.limiter.setUserRate(user.Rate)
		d.accounts[user.Name] = created
	}
	return d.accounts[user.Name]
}

func (d *Directory) removeLogin(login *Login) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isOpen := d.logins[login]; isOpen && login.account != nil {
		login.account.connectionCount--
		login.account.takeCounts(login)
	}
	delete(d.logins, login)
	if state := d.confirmation; state != nil && len(state.invalidLogins) > 0 {
		delete(state.invalidLogins, login)
		d.publishSnapshot()
	}
}

// GetTable returns the current table, which is nil until a user has been changed.
func (d *Directory) GetTable() *pb.UserTable {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.table
}

// ApplyDirective takes a newer table and the shares of rates from directive, which may be nil. It closes the
// connections that a new table would not authenticate with the same grant, and reports whether the table is new.
func (d *Directory) ApplyDirective(directive *pb.UserDirective) (isChanged bool) {
	d.mutex.Lock()
	if !d.isLoaded {
		d.isLoaded = true
		close(d.loaded)
	}
	d.catalogVersion = directive.GetVersion()
	isChanged = directive.GetTable().GetVersion() > d.table.GetVersion()
	if isChanged {
		d.table = directive.GetTable()
		for name, shared := range d.accounts {
			if user := usertable.FindUser(d.table, name); user != nil {
				shared.limiter.setUserRate(user.Rate)
			} else {
				delete(d.accounts, name)
			}
		}
		d.recordInvalidLogins()
		d.publishSnapshot()
	}
	for _, share := range directive.GetShares() {
		if shared := d.accounts[share.Name]; shared != nil {
			shared.limiter.setShareRatio(share.Ratio)
		}
	}
	d.mutex.Unlock()
	if isChanged {
		d.CloseInvalidLogins()
	}
	return isChanged
}

// CloseInvalidLogins closes the connections whose credential is no longer valid, or has another grant. A process whose
// connections use [SharedPasswords] calls it periodically.
func (d *Directory) CloseInvalidLogins() {
	d.mutex.Lock()
	table := d.table
	logins := maps.Clone(d.logins)
	var recorded map[*Login]struct{} // These hold the authorized version back, even if they are valid again.
	if d.confirmation != nil {
		recorded = maps.Clone(d.confirmation.invalidLogins)
	}
	d.mutex.Unlock()
	maps.DeleteFunc(logins, func(login *Login, _ uint64) bool {
		_, isRecorded := recorded[login]
		return !isRecorded && login.isValid(table)
	})
	compareStarts := func(left, right *Login) int { return cmp.Compare(logins[left], logins[right]) }
	for _, login := range slices.SortedFunc(maps.Keys(logins), compareStarts) {
		login.disconnect()
	}
}

// Confirm checks a login that has preceded its directory's first table against that table, which may have removed or
// restricted a built-in user, or revoked a certificate. It fails with [ErrNotLoaded] or
// [transport.ErrCredentialRefused]. A gateway stores no table, so it calls Confirm before it serves any key.
func (l *Login) Confirm() error {
	if !l.isProvisional.Load() {
		return nil
	}
	if !l.directory.IsLoaded() {
		return ErrNotLoaded
	}
	if !l.isValid(l.directory.GetTable()) {
		return fmt.Errorf("%w: the credential of %s is no longer valid", transport.ErrCredentialRefused, l.Name)
	}
	l.isProvisional.Store(false)
	return nil
}

func (l *Login) isValid(table *pb.UserTable) bool {
	if usertable.IsRevoked(table, l.credential.Serial) || l.isCurrent != nil && !l.isCurrent() {
		return false
	}
	if l.user == nil {
		return true
	}
	current := usertable.FindUser(table, l.Name)
	return current == l.user || current != nil && current.Role == l.user.Role &&
		slices.EqualFunc(current.Prefixes, l.user.Prefixes, bytes.Equal) && proto.Equal(current.Password, l.user.Password)
}

// NewReport returns the users' part of a heartbeat at the monotonic time now, or nil if it would be empty. serial is
// that of the process's certificate, if it has one.
func (d *Directory) NewReport(now time.Duration, serial string) *pb.UserReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now-d.windowStart >= minLoadWindow {
		d.closeWindow(now)
	}
	if d.table == nil && len(d.loads) == 0 && serial == "" {
		return nil
	}
	return &pb.UserReport{Version: d.table.GetVersion(), Loads: d.loads, Serial: serial}
}

// GetTableAheadOfCatalog returns the table if the last directive had an older one, and otherwise nil.
func (d *Directory) GetTableAheadOfCatalog() *pb.UserTable {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.table.GetVersion() > d.catalogVersion {
		return d.table
	}
	return nil
}

func (d *Directory) closeWindow(now time.Duration) {
	for login := range d.logins {
		if login.account != nil {
			login.account.takeCounts(login)
		}
	}
	seconds := (now - d.windowStart).Seconds()
	d.windowStart = now
	d.loads = nil
	for _, name := range slices.Sorted(maps.Keys(d.accounts)) {
		shared := d.accounts[name]
		shared.callCount.Store(0)
		if shared.connectionCount == 0 && shared.admittedCount+shared.throttledCount+shared.deniedCount == 0 {
			shared.limiter.setShareRatio(1) // No directive would update it.
			continue
		}
		d.loads = append(d.loads, &pb.UserLoad{
			Name:            name,
			AdmittedRate:    float64(shared.admittedCount) / seconds,
			ThrottledRate:   float64(shared.throttledCount) / seconds,
			DeniedRate:      float64(shared.deniedCount) / seconds,
			ConnectionCount: shared.connectionCount,
		})
		shared.admittedCount = 0
		shared.throttledCount = 0
		shared.deniedCount = 0
	}
}
