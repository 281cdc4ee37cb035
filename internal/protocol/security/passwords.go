package security

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	passwordHashBlockType = "HOLLOWBROOK PASSWORD HASH"
	// metricsRole may read a process's metrics and nothing else. It has a password but no certificate.
	metricsRole = "metrics"
	// minPasswordSize applies to passwords that an operator supplies. The hash is fast and attempts are
	// not limited, so a password must be too long to guess.
	minPasswordSize = 16
)

// passwordRoles are the roles of the transport that have a password.
var passwordRoles = []transport.Role{transport.RoleRead, transport.RoleWrite, transport.RoleAdmin}

// passwordHashes holds the SHA-256 hash of each password, by role name.
type passwordHashes map[string][]byte

// parsePasswords returns no hash, or one for each of passwordRoles. It refuses a truncated file.
func parsePasswords(text []byte) (passwordHashes, error) {
	hashes := passwordHashes{}
	block, rest := pem.Decode(text)
	if block == nil {
		return nil, errors.New("it has no PEM block")
	}
	blockCount := 0
	for ; block != nil; block, rest = pem.Decode(rest) {
		blockCount++
		if block.Type == passwordHashBlockType {
			hashes[block.Headers["Role"]] = block.Bytes
		}
	}
	if blockCount < strings.Count("\n"+string(text), "\n-----BEGIN ") {
		return nil, errors.New("it has an incomplete PEM block")
	}
	for _, role := range passwordRoles {
		if len(hashes) > 0 && len(hashes[role.String()]) != sha256.Size {
			return nil, fmt.Errorf("it lacks the password hash of role %s", role)
		}
	}
	return hashes, nil
}

func (c *Credentials) isPasswordOf(roleName string, password []byte) bool {
	hash := sha256.Sum256(password)
	return subtle.ConstantTimeCompare(hash[:], c.bundle.getContents().passwords[roleName]) == 1
}

// Authenticate returns the role whose password is password. The metrics password has none.
func (c *Credentials) Authenticate(password []byte) (transport.Role, bool) {
	for _, role := range passwordRoles {
		if c.isPasswordOf(role.String(), password) {
			return role, true
		}
	}
	return 0, false
}

// IsMetricsPassword reports whether password is the one that reads only metrics.
func (c *Credentials) IsMetricsPassword(password []byte) bool {
	return c.isPasswordOf(metricsRole, password)
}

// loadOrCreatePasswords returns the PEM blocks of the passwords' hashes.
func loadOrCreatePasswords(directory string) (blocks []byte, err error) {
	roleNames := []string{metricsRole}
	for _, role := range passwordRoles {
		roleNames = append(roleNames, role.String())
	}
	paths := map[string]string{} // By password.
	for _, roleName := range roleNames {
		path := filepath.Join(directory, roleName+".password")
		password, err := loadOrCreatePassword(path)
		if err != nil {
			return nil, err
		}
		if other := paths[password]; other != "" {
			return nil, fmt.Errorf("%s and %s hold the same password; delete one to get a random password", other, path)
		}
		paths[password] = path
		hash := sha256.Sum256([]byte(password))
		block := &pem.Block{Type: passwordHashBlockType, Headers: map[string]string{"Role": roleName}, Bytes: hash[:]}
		blocks = append(blocks, pem.EncodeToMemory(block)...)
	}
	return blocks, nil
}

func loadOrCreatePassword(path string) (string, error) {
	password, err := readPassword(path)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return "", err
	case password == "":
		password = rand.Text()
	case len(password) < minPasswordSize:
		return "", fmt.Errorf("%s holds a password of %d bytes, the minimum is %d; delete it to get a random password",
			path, len(password), minPasswordSize)
	}
	return password, writePrivateFile(path, []byte(password+"\n"))
}
