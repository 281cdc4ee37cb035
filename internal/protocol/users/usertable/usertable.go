// Package usertable reads and changes the catalog's table of users. Its functions are deterministic, and never modify
// a table or a user, so callers share those between goroutines. A nil table has only the built-in users.
package usertable

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The limits of a table, which every node stores in its identity file.
const (
	MaxTableSize   = 256 << 10
	MaxPrefixCount = 64
	MaxPrefixSize  = 256
)

// SaltSize is the size of [pb.PasswordHash.Salt].
const SaltSize = 16

// The errors of [ApplyChange] that depend on the table. Any other reports an invalid change.
var (
	ErrExists   = errors.New("exists already")
	ErrNotFound = errors.New("does not exist")
)

// builtInUsers own the certificates and password files of the role with their name.
var builtInUsers = []*pb.User{
	{Name: "admin", Role: pb.User_ADMIN},
	{Name: "read", Role: pb.User_BACKUP},
	{Name: "write", Role: pb.User_WRITE},
}

var (
	namePattern   = regexp.MustCompile(`^[A-Za-z0-9][\w.-]{0,63}$`)
	serialPattern = regexp.MustCompile(`^[1-9a-f][0-9a-f]{0,63}(@[0-9a-f]{16})?$`)
	// reservedNames have another meaning in AUTH, or name a file of "hollowbrook cert".
	reservedNames = []string{"default", "gateway", "metrics", "node", "passwords"}
)

// FormatRole returns the name of role on the command line.
func FormatRole(role pb.User_Role) string { return strings.ToLower(role.String()) }

// ParseRole reverses [FormatRole].
func ParseRole(text string) (pb.User_Role, error) {
	for role := pb.User_READ; role <= pb.User_ADMIN; role++ {
		if FormatRole(role) == text {
			return role, nil
		}
	}
	return 0, fmt.Errorf("role %q is not read, backup, write or admin", text)
}

// HashPassword returns the hash of password with salt. It is fast, so password must be too long to guess.
func HashPassword(salt, password []byte) *pb.PasswordHash {
	digest := sha256.Sum256(slices.Concat(salt, password))
	return &pb.PasswordHash{Salt: salt, Digest: digest[:]}
}

// HasPassword reports whether password is that of user, which may be nil.
func HasPassword(user *pb.User, password []byte) bool {
	stored := user.GetPassword()
	return subtle.ConstantTimeCompare(HashPassword(stored.GetSalt(), password).Digest, stored.GetDigest()) == 1
}

func searchUsers(users []*pb.User, name string) (index int, found bool) {
	return slices.BinarySearchFunc(users, name, func(user *pb.User, name string) int {
		return strings.Compare(user.GetName(), name)
	})
}

func findRecord(users []*pb.User, name string) *pb.User {
	if index, found := searchUsers(users, name); found {
		return users[index]
	}
	return nil
}

// IsBuiltIn reports whether name is read, write or admin.
func IsBuiltIn(name string) bool { return findRecord(builtInUsers, name) != nil }

// FindUser returns the user with name, or nil.
func FindUser(table *pb.UserTable, name string) *pb.User {
	user := cmp.Or(findRecord(table.GetUsers(), name), findRecord(builtInUsers, name))
	if user.GetIsRemoved() {
		return nil
	}
	return user
}

// ListUsers returns all users in name order.
func ListUsers(table *pb.UserTable) []*pb.User {
	users := slices.Clone(table.GetUsers())
	for _, builtIn := range builtInUsers {
		if index, found := searchUsers(users, builtIn.Name); !found {
			users = slices.Insert(users, index, builtIn)
		}
	}
	return slices.DeleteFunc(users, (*pb.User).GetIsRemoved)
}

// RemoveIssuer returns the serial number alone, whose revocation applies to all authorities. See
// transport.FormatSerial.
func RemoveIssuer(serial string) string {
	number, _, _ := strings.Cut(serial, "@")
	return number
}

// HasIssuer reports whether the revocation of serial applies to only one authority.
func HasIssuer(serial string) bool { return RemoveIssuer(serial) != serial }

// MatchesSerial reports whether the revocation of revoked applies to the certificate with serial.
func MatchesSerial(revoked, serial string) bool {
	return revoked == serial || revoked == RemoveIssuer(serial)
}

// IsRevoked reports whether the certificate with serial is revoked.
func IsRevoked(table *pb.UserTable, serial string) bool {
	_, hasSerial := slices.BinarySearch(table.GetRevokedSerials(), serial)
	_, hasNumber := slices.BinarySearch(table.GetRevokedSerials(), RemoveIssuer(serial))
	return hasSerial || hasNumber
}

// ApplyChange returns the table after change, which happens at timeMs.
func ApplyChange(table *pb.UserTable, change *pb.UserChange, timeMs int64) (*pb.UserTable, error) {
	next := &pb.UserTable{
		Version:        max(table.GetVersion()+1, uint64(timeMs)),
		Users:          slices.Clone(table.GetUsers()),
		RevokedSerials: slices.Clone(table.GetRevokedSerials()),
	}
	var err error
	if change.GetAction() == pb.UserChange_REVOKE_CERTIFICATE {
		err = revokeSerial(next, change.GetSerial())
	} else {
		err = changeUser(next, change)
	}
	if err != nil {
		return nil, err
	}
	// A full table must not prevent a revocation, so additions have only three quarters of it.
	limit := MaxTableSize / 4 * 3
	if change.GetAction() == pb.UserChange_REVOKE_CERTIFICATE || change.GetAction() == pb.UserChange_REMOVE {
		limit = MaxTableSize
	}
	if size := proto.Size(next); size > limit && size > proto.Size(table) {
		return nil, fmt.Errorf("the users and revoked certificates would have %d bytes, the limit is %d", size, limit)
	}
	return next, nil
}

func revokeSerial(table *pb.UserTable, serial string) error {
	if !serialPattern.MatchString(serial) {
		return fmt.Errorf("serial number %.80q is not 1 to 64 hexadecimal digits", serial)
	}
	if index, found := slices.BinarySearch(table.RevokedSerials, serial); !found {
		table.RevokedSerials = slices.Insert(table.RevokedSerials, index, serial)
	}
	return nil
}

func changeUser(table *pb.UserTable, change *pb.UserChange) error {
	name := change.GetName()
	current := FindUser(table, name)
	var changed *pb.User
	switch action := change.GetAction(); {
	case !namePattern.MatchString(name):
		return fmt.Errorf("user name %.80q must have 1 to 64 letters, digits, '.', '_' or '-', and begin with a letter "+
			"or digit", name)
	case slices.Contains(reservedNames, name):
		return fmt.Errorf("user name %q is reserved", name)
	case action == pb.UserChange_ADD && current != nil:
		return fmt.Errorf("user %s %w", name, ErrExists)
	case name == "admin":
		return errors.New("the built-in user admin cannot be changed; revoke its certificate or change its password file")
	case action == pb.UserChange_ADD:
		changed = updateFields(&pb.User{Name: name}, change)
	case current == nil:
		return fmt.Errorf("user %s %w", name, ErrNotFound)
	case action == pb.UserChange_UPDATE:
		changed = updateFields(proto.CloneOf(current), change)
	case action != pb.UserChange_REMOVE:
		return fmt.Errorf("action %d is unknown", action)
	}
	index, found := searchUsers(table.Users, name)
	if found {
		table.Users = slices.Delete(table.Users, index, index+1)
	}
	if changed != nil {
		table.Users = slices.Insert(table.Users, index, changed)
		return checkUser(changed)
	}
	if IsBuiltIn(name) {
		table.Users = slices.Insert(table.Users, index, &pb.User{Name: name, IsRemoved: true})
	}
	return nil
}

func updateFields(user *pb.User, change *pb.UserChange) *pb.User {
	user.Role = cmp.Or(change.Role, user.Role)
	user.Password = cmp.Or(change.Password, user.Password)
	if change.SetsPrefixes {
		user.Prefixes = normalizePrefixes(change.Prefixes)
	}
	if change.Rate != nil {
		user.Rate = *change.Rate
	}
	if change.MaxConnections != nil {
		user.MaxConnections = *change.MaxConnections
	}
	return user
}

// normalizePrefixes sorts prefixes, and omits those that begin with another.
func normalizePrefixes(prefixes [][]byte) (normalized [][]byte) {
	for _, prefix := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		if len(normalized) == 0 || !bytes.HasPrefix(prefix, normalized[len(normalized)-1]) {
			normalized = append(normalized, prefix)
		}
	}
	return normalized
}

func checkUser(user *pb.User) error {
	builtIn := findRecord(builtInUsers, user.Name)
	hasValidHash := len(user.Password.GetSalt()) == SaltSize && len(user.Password.GetDigest()) == sha256.Size
	hasInvalidSize := func(prefix []byte) bool { return len(prefix) == 0 || len(prefix) > MaxPrefixSize }
	switch {
	case user.Role < pb.User_READ || user.Role > pb.User_ADMIN:
		return fmt.Errorf("user %s needs a role: read, backup, write or admin", user.Name)
	case builtIn != nil && user.Role > builtIn.Role:
		return fmt.Errorf("the built-in user %s can have at most the role %s", user.Name, FormatRole(builtIn.Role))
	case builtIn != nil && user.Password != nil:
		return fmt.Errorf("the password of the built-in user %s is the file %[1]s.password of \"hollowbrook cert\"",
			user.Name)
	case builtIn == nil && !hasValidHash:
		return fmt.Errorf("user %s needs a password", user.Name)
	case len(user.Prefixes) > MaxPrefixCount || slices.ContainsFunc(user.Prefixes, hasInvalidSize):
		return fmt.Errorf("a user can have at most %d prefixes, each of 1 to %d bytes", MaxPrefixCount, MaxPrefixSize)
	case len(user.Prefixes) > 0 && (user.Role == pb.User_BACKUP || user.Role == pb.User_ADMIN):
		return fmt.Errorf("the role %s covers all keys; a user with a prefix needs the role read or write",
			FormatRole(user.Role))
	}
	return nil
}

// NewDirective returns the directive that gives table to a server whose own has knownVersion.
func NewDirective(table *pb.UserTable, knownVersion uint64) *pb.UserDirective {
	directive := &pb.UserDirective{Version: table.GetVersion()}
	if directive.Version > knownVersion {
		directive.Table = table
	}
	return directive
}
