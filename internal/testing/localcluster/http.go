package localcluster

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// ReadPasswordAccess returns what Redis and HTTP clients need for the admin role, or nothing unless c is secure.
func (c *Cluster) ReadPasswordAccess() (config *tls.Config, password string, err error) {
	return ReadPasswordAccess(c.CredentialsFile)
}

// ReadPasswordAccess is like the method, for the directory of "hollowbrook cert" that holds credentialsFile. It returns
// nothing if credentialsFile is empty.
func ReadPasswordAccess(credentialsFile string) (config *tls.Config, password string, err error) {
	if credentialsFile == "" {
		return nil, "", nil
	}
	directory := filepath.Dir(credentialsFile)
	certificate, certificateErr := os.ReadFile(filepath.Join(directory, security.AuthorityCertificateFile))
	text, err := os.ReadFile(filepath.Join(directory, transport.RoleAdmin.String()+".password"))
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM(certificate)
	return &tls.Config{RootCAs: authority}, strings.TrimSpace(string(text)), errors.Join(certificateErr, err)
}

func newHTTPClient(config *tls.Config, timeout time.Duration) *http.Client {
	return &http.Client{Timeout: timeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: config}}
}

func (c *Cluster) getURL(process *Process, path string) string {
	if c.CredentialsFile == "" {
		return "http://" + process.HTTPAddress + path
	}
	return "https://" + process.HTTPAddress + path
}

// SaveProfile writes a CPU profile of the next duration of process to path.
func (c *Cluster) SaveProfile(process *Process, duration time.Duration, path string) error {
	return c.saveNamedProfile(process, fmt.Sprintf("profile?seconds=%.0f", duration.Seconds()), duration, path)
}

// SaveHeapProfile writes the heap profile of process to path.
func (c *Cluster) SaveHeapProfile(process *Process, path string) error {
	return c.saveNamedProfile(process, "heap", 0, path)
}

func (c *Cluster) saveNamedProfile(process *Process, name string, duration time.Duration, path string) error {
	profile, err := c.fetchPage(process, "/debug/pprof/"+name, duration+servingTimeout)
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o600)
}

// ReadMetric returns the value of series, which is a name with all its labels, or 0 if process lacks it.
func (c *Cluster) ReadMetric(process *Process, series string) (value float64, err error) {
	page, err := c.fetchPage(process, "/metrics", servingTimeout)
	if _, rest, isFound := strings.Cut(string(page), "\n"+series+" "); isFound && err == nil {
		_, err = fmt.Sscan(rest, &value)
	}
	return value, err
}

func (c *Cluster) fetchPage(process *Process, path string, timeout time.Duration) ([]byte, error) {
	config, password, accessErr := c.ReadPasswordAccess()
	url := c.getURL(process, path)
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err := errors.Join(accessErr, err); err != nil {
		return nil, err
	}
	request.SetBasicAuth("admin", password)
	response, err := newHTTPClient(config, timeout).Do(request)
	if err != nil {
		return nil, err
	}
	page, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return page, errors.Join(err, response.Body.Close())
}
