package deploy

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	stepTimeout  = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
	zoneCount    = 3
)

// resource has the fields of a Kubernetes resource that determine how its processes start.
type resource struct {
	Kind     string
	Metadata struct{ Name, Namespace string }
	Data     map[string]string
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		Template    struct {
			Spec struct {
				InitContainers []container `yaml:"initContainers"`
				Containers     []container
			}
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name      string
		ValueFrom struct {
			FieldRef struct {
				FieldPath string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	StartupProbe   probe `yaml:"startupProbe"`
	LivenessProbe  probe `yaml:"livenessProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
}

type probe struct {
	HTTPGet struct {
		Scheme, Path string
		Port         int
	} `yaml:"httpGet"`
}

// pod is a container that runs as a process on a loopback address of its own.
type pod struct {
	container
	name, zone, address string
	process             *exec.Cmd
}

// deployment runs the manifest without Kubernetes.
type deployment struct {
	executable, directory string
	environment           []string
	pods                  []*pod
	job                   []container
	// addresses maps the DNS name of each pod to its address.
	addresses map[string]string
}

// selectLoopbackSubnet returns the first three bytes of addresses on which fixed ports are free.
func selectLoopbackSubnet(t *testing.T) string {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses by default")
	}
	return fmt.Sprintf("127.%d.%d", 1+rand.N(250), rand.N(250))
}

func readManifest(t *testing.T) *deployment {
	t.Helper()
	content, err := os.ReadFile("kubernetes.yaml")
	require.NoError(t, err)
	d := &deployment{
		executable: clustertest.BuildExecutable(t), directory: t.TempDir(), addresses: map[string]string{},
	}
	subnet := selectLoopbackSubnet(t)
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for {
		var item resource
		err := decoder.Decode(&item)
		if errors.Is(err, io.EOF) {
			return d
		}
		require.NoError(t, err)
		for name, value := range item.Data {
			d.environment = append(d.environment, name+"="+value)
		}
		template := item.Spec.Template.Spec
		if item.Kind == "Job" {
			d.job = slices.Concat(template.InitContainers, template.Containers)
		}
		for index := range item.Spec.Replicas {
			p := &pod{
				container: template.Containers[0], name: fmt.Sprintf("%s-%d", item.Metadata.Name, index),
				zone: fmt.Sprintf("zone-%d", index%zoneCount), address: fmt.Sprintf("%s.%d", subnet, 1+len(d.pods)),
			}
			d.pods = append(d.pods, p)
			d.addresses[p.name+"."+item.Spec.ServiceName+"."+item.Metadata.Namespace+".svc"] = p.address
		}
	}
}

var serviceHostPattern = regexp.MustCompile(`[\w.-]+\.svc`)

// newCommand returns the process of p, with the variables, host names and mount paths of its container resolved.
func (d *deployment) newCommand(p *pod) *exec.Cmd {
	fields := map[string]string{
		"metadata.name": p.name, "spec.nodeName": "host-of-" + p.name, "status.podIP": p.address,
		"metadata.labels['topology.kubernetes.io/zone']": p.zone,
	}
	replacements := []string{
		"0.0.0.0", p.address, "/data/", filepath.Join(d.directory, p.name) + "/", "/secrets/", d.directory + "/",
	}
	for _, variable := range p.Env {
		replacements = append(replacements, "$("+variable.Name+")", fields[variable.ValueFrom.FieldRef.FieldPath])
	}
	resolve := func(values []string) (resolved []string) {
		for _, value := range values {
			value = strings.NewReplacer(replacements...).Replace(value)
			resolved = append(resolved, serviceHostPattern.ReplaceAllStringFunc(value, func(host string) string {
				return d.addresses[host]
			}))
		}
		return resolved
	}
	command := exec.Command(d.executable, resolve(p.Args)...)
	command.Env = append(os.Environ(), resolve(d.environment)...)
	return command
}

func (d *deployment) startPod(t *testing.T, p *pod) {
	t.Helper()
	process := d.newCommand(p)
	require.NoError(t, process.Start())
	p.process = process
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
}

// runUntilSuccess repeats a command, as a job does, and returns its output.
func (d *deployment) runUntilSuccess(t *testing.T, arguments ...string) (output []byte) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var err error
		output, err = d.newCommand(&pod{container: container{Args: arguments}}).CombinedOutput()
		assert.NoError(t, err, "%s", output)
	}, stepTimeout, pollInterval)
	return output
}

// waitForProbe waits until a probe of p has statusCode. Like the kubelet, it has no password and verifies no
// certificate.
func waitForProbe(t *testing.T, p *pod, probe probe, statusCode int) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true,
	}}
	url := fmt.Sprintf("%s://%s:%d%s", probe.HTTPGet.Scheme, p.address, probe.HTTPGet.Port, probe.HTTPGet.Path)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := client.Get(url)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, statusCode, response.StatusCode)
	}, stepTimeout, pollInterval, "%s of %s", probe.HTTPGet.Path, p.name)
}

func TestManifestStartsAClusterThatSurvivesRestartsAndTheLossOfAZone(t *testing.T) {
	suite.RequireFull(t)
	const credentials = "--credentials=/secrets/admin.pem"
	d := readManifest(t)
	d.runUntilSuccess(t, "cert", "/secrets/")
	for _, p := range d.pods {
		d.startPod(t, p)
	}
	for _, p := range d.pods {
		if p.Args[0] != "gateway" { // It opens no files.
			require.Equal(t, p.LivenessProbe, p.StartupProbe, p.name)
		}
		waitForProbe(t, p, p.LivenessProbe, http.StatusOK)
		waitForProbe(t, p, p.ReadinessProbe, http.StatusServiceUnavailable)
	}
	for _, step := range slices.Concat(d.job, d.job) { // A later "kubectl apply" repeats the job.
		d.runUntilSuccess(t, step.Args...)
	}
	for _, p := range d.pods {
		waitForProbe(t, p, p.ReadinessProbe, http.StatusOK)
	}
	d.runUntilSuccess(t, "put", "greeting", "hello", credentials)

	for _, p := range d.pods {
		require.NoError(t, p.process.Process.Signal(syscall.SIGTERM))
		require.NoError(t, p.process.Wait(), p.name)
		d.startPod(t, p)
		waitForProbe(t, p, p.ReadinessProbe, http.StatusOK)
	}
	for _, p := range d.pods {
		if p.zone == d.pods[0].zone {
			require.NoError(t, p.process.Process.Kill())
		}
	}
	require.Equal(t, "hello\n", string(d.runUntilSuccess(t, "get", "greeting", credentials)))
}
