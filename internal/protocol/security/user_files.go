package security

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// userBlockType is that of a named user's password, whose header Name is the user. For a cluster without credentials
// it also has the header "TLS: off", so that a file with a damaged authority cannot send the password in the clear.
const userBlockType = "HOLLOWBROOK USER"

// maxUserNameSize is that of the catalog's names.
const maxUserNameSize = 64

// parseUserBundle returns nil if text is no user's file.
func parseUserBundle(text []byte) (*bundle, error) {
	parsed := &bundle{}
	var authorities [][]byte
	isInsecure := false
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		switch block.Type {
		case userBlockType:
			parsed.userName = block.Headers["Name"]
			parsed.password = block.Bytes
			isInsecure = block.Headers["TLS"] == "off"
		case certificateBlockType:
			authorities = append(authorities, block.Bytes)
		}
	}
	switch {
	case parsed.userName == "":
		return nil, nil
	case len(parsed.userName) > maxUserNameSize || len(parsed.password) > transport.MaxPasswordSize:
		return nil, errors.New("its user name or password is too long")
	case isInsecure:
		return parsed, nil
	case len(authorities) == 0:
		return nil, errors.New("it has no authority's certificate")
	}
	var err error
	parsed.authorities, err = parseAuthorities(authorities)
	return parsed, err
}

// GetUserFiles returns the paths of the credentials file and the password file of the user with name.
func GetUserFiles(directory, name string) (credentialsPath, passwordPath string) {
	return filepath.Join(directory, name+".pem"), filepath.Join(directory, name+".password")
}

// WriteUserFiles writes the files of a user, which trusts the same authorities as c. c may be nil.
func (c *Credentials) WriteUserFiles(directory, name, password string) error {
	block := &pem.Block{Type: userBlockType, Headers: map[string]string{"Name": name}, Bytes: []byte(password)}
	var contents []byte
	if !c.UsesTLS() {
		block.Headers["TLS"] = "off"
	} else {
		for _, authority := range c.bundle.getContents().authorities.encoded {
			contents = append(contents, encodeCertificate(authority)...)
		}
	}
	credentialsPath, passwordPath := GetUserFiles(directory, name)
	return errors.Join(
		writePrivateFile(credentialsPath, slices.Concat(contents, pem.EncodeToMemory(block))),
		writePrivateFile(passwordPath, []byte(password+"\n")))
}

// IsFileOfUser reports whether path is a credentials file of the user with name.
func IsFileOfUser(path, name string) bool {
	credentials, err := Load(path)
	return err == nil && credentials.bundle.getContents().userName == name
}

// SelectPassword returns the password in the file at path, or a random one if path is empty.
func SelectPassword(path string) (string, error) {
	if path == "" {
		return rand.Text(), nil
	}
	password, err := readPassword(path)
	switch {
	case err != nil:
		return "", err
	case len(password) < minPasswordSize || len(password) > transport.MaxPasswordSize:
		return "", fmt.Errorf("%s holds a password of %d bytes, the limits are %d and %d", path, len(password),
			minPasswordSize, transport.MaxPasswordSize)
	}
	return password, nil
}

// readPassword refuses a file whose text differs from what its author would send as the password.
func readPassword(path string) (string, error) {
	password, err := readText(path)
	if err == nil && (!utf8.ValidString(password) || strings.ContainsFunc(password, unicode.IsControl)) {
		return "", fmt.Errorf("%s must hold one line of UTF-8 text; it has several lines, a control character, or "+
			"another encoding such as UTF-16", path)
	}
	return password, err
}

// ResolveSerial returns the serial number of the first certificate in the file that text names. Without such a file,
// text is itself a serial number in hexadecimal, as logs or openssl print it.
func ResolveSerial(text string) (string, error) {
	digits := strings.TrimLeft(strings.ToLower(strings.ReplaceAll(text, ":", "")), "0")
	if _, err := os.Stat(text); err != nil && digits != "" && strings.Trim(digits, "0123456789abcdef@") == "" {
		return digits, nil
	}
	contents, err := readText(text)
	if err != nil {
		return "", fmt.Errorf("expected a certificate's file or its serial number in hexadecimal: %w", err)
	}
	for block, rest := pem.Decode([]byte(contents)); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && !certificate.IsCA {
			return transport.FormatSerial(certificate), nil
		}
	}
	return "", fmt.Errorf("%s has no holder's certificate; for a named user, run \"hollowbrook user password\" or "+
		"\"user remove\"", text)
}
