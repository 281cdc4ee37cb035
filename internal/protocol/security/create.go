package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// Names of the files that [Create] writes, besides ROLE.pem and ROLE.password.
const (
	AuthorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	GatewayFile              = "gateway.pem"
	// PasswordsFile holds the password hashes alone, for servers whose certificates another authority issues.
	PasswordsFile = "passwords.pem"
)

const (
	privateFileMode      = 0o600
	certificateBlockType = "CERTIFICATE"

	authorityValidityYears   = 20
	certificateValidityYears = 2
	// clockTolerance backdates certificates for machines whose clock is behind.
	clockTolerance = 24 * time.Hour
)

// GetCredentialsFile returns the name of the credentials file of role.
func GetCredentialsFile(role transport.Role) string { return role.String() + ".pem" }

// Create writes a cluster's credentials to directory. It keeps an authority and passwords that
// are there already, so a second call renews the certificates. hosts are the names and addresses
// under which browsers and Redis clients reach the cluster; loopback is always included. A renewal
// without hosts keeps those of the previous certificates.
func Create(directory string, hosts []string) error {
	hosts, err := selectHosts(directory, hosts)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return err
	}
	hashBlocks, err := loadOrCreatePasswords(directory)
	if err != nil {
		return err
	}
	writeBundle := func(name string, role transport.Role, isServer bool) error {
		template := newTemplate(name, certificateValidityYears)
		template.Subject.OrganizationalUnit = []string{role.String()}
		template.KeyUsage = x509.KeyUsageDigitalSignature
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
		var trailer []byte
		if isServer {
			addServerNames(template, hosts)
			trailer = hashBlocks
		}
		certificate, key, err := issueCertificate(template, &authority)
		if err != nil {
			return err
		}
		contents := slices.Concat(certificate, encodeCertificate(authority.Leaf.Raw), key, trailer)
		return writePrivateFile(filepath.Join(directory, name), contents)
	}
	err = writePrivateFile(filepath.Join(directory, PasswordsFile), hashBlocks)
	err = errors.Join(err, writeBundle(GatewayFile, transport.RoleWrite, true))
	for role := transport.RoleRead; role <= transport.RoleNode; role++ {
		err = errors.Join(err, writeBundle(GetCredentialsFile(role), role, role == transport.RoleNode))
	}
	return err
}

var (
	loopbackHosts = []string{"localhost", "127.0.0.1", "::1"}
	hostName      = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)
)

// selectHosts returns the loopback hosts and requested, or the previous hosts if requested is empty.
func selectHosts(directory string, requested []string) ([]string, error) {
	for _, host := range requested {
		if net.ParseIP(host) == nil && !hostName.MatchString(host) {
			return nil,
				fmt.Errorf("host %q is neither an IP address nor a DNS name such as db.example.com or *.example.com; omit the "+
					"scheme and port", host)
		}
	}
	if len(requested) == 0 {
		path := filepath.Join(directory, GetCredentialsFile(transport.RoleNode))
		hosts, err := readHosts(path)
		if err == nil {
			return hosts, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read the previous hosts from %s: %w; pass --hosts", path, err)
		}
	}
	return slices.Concat(loopbackHosts, requested), nil
}

// readHosts returns the names and addresses of the certificate in path, which may have expired.
func readHosts(path string) ([]string, error) {
	contents, err := readText(path)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair([]byte(contents), []byte(contents))
	if err != nil {
		return nil, err
	}
	hosts := certificate.Leaf.DNSNames
	for _, address := range certificate.Leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts, nil
}

func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	certificatePath := filepath.Join(directory, AuthorityCertificateFile)
	keyPath := filepath.Join(directory, authorityKeyFile)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			return tls.Certificate{}, fmt.Errorf("%s has no %s and is not empty: name an empty directory", directory,
				AuthorityCertificateFile)
		}
		template := newTemplate("Hollowbrook cluster "+rand.Text(), authorityValidityYears)
		template.IsCA = true
		template.MaxPathLenZero = true
		template.KeyUsage = x509.KeyUsageCertSign
		certificate, key, err := issueCertificate(template, nil)
		if err == nil {
			err = errors.Join(writePrivateFile(keyPath, key), replaceFile(certificatePath, certificate, 0o644))
		}
		if err != nil {
			return tls.Certificate{}, err
		}
	}
	certificate, certificateError := readText(certificatePath)
	key, keyError := readText(keyPath)
	if err := errors.Join(certificateError, keyError); err != nil {
		return tls.Certificate{}, err
	}
	authority, err := tls.X509KeyPair([]byte(certificate), []byte(key))
	if err != nil {
		return tls.Certificate{}, err
	}
	return authority, os.Chmod(keyPath, privateFileMode)
}

// writePrivateFile writes a file that only its owner can read, whatever the permissions of the previous file.
func writePrivateFile(path string, contents []byte) error {
	return replaceFile(path, contents, privateFileMode)
}

// replaceFile replaces the file at path durably, and atomically so that a running process never reloads a part of it.
func replaceFile(path string, contents []byte, mode fs.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)),
		renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	if _, err := file.Write(contents); err != nil {
		return errors.Join(err, file.Cleanup())
	}
	if err := errors.Join(file.CloseAtomicallyReplace(), file.Cleanup()); err != nil {
		return err
	}
	// Package durable would link Pebble into the Go client.
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func newTemplate(name string, validityYears int) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Now().Add(-clockTolerance), NotAfter: time.Now().AddDate(validityYears, 0, 0),
		BasicConstraintsValid: true,
	}
}

func addServerNames(template *x509.Certificate, hosts []string) {
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// issueCertificate returns a certificate and its new key in PEM. With no issuer it is self-signed.
func issueCertificate(template *x509.Certificate, issuer *tls.Certificate) (certificate, key []byte, err error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	certificate, err = x509.CreateCertificate(rand.Reader, template, issuer.Leaf, privateKey.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(privateKey)
	return encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

func encodeCertificate(encoded []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: encoded})
}
