package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	replicaCount = 3
	startTimeout = 30 * time.Second
	// firstGatewayPortOffset is beyond the ports of a local cluster.
	firstGatewayPortOffset = 900
)

// system is a running server under test.
type system struct {
	name      string
	addresses []string
	needsWait bool
	stop      func() error
	// tlsConfig and password are set together.
	tlsConfig *tls.Config
	password  string
}

// readSecrets makes s use TLS with the files that "hollowbrook cert" has written to directory.
func (s *system) readSecrets(directory string) error {
	password, passwordErr := os.ReadFile(filepath.Join(directory, "write.password"))
	certificate, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	s.password = strings.TrimSpace(string(password))
	s.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	s.tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
	return errors.Join(passwordErr, err)
}

func (s *system) newClient(address string) *redis.Client {
	return redis.NewClient(&redis.Options{Addr: address, TLSConfig: s.tlsConfig, Password: s.password})
}

func (s *system) dial(address string) (net.Conn, error) {
	if s.tlsConfig == nil {
		return net.Dial("tcp", address)
	}
	socket, err := tls.Dial("tcp", address, s.tlsConfig)
	if err != nil {
		return nil, err
	}
	_, err = fmt.Fprintf(socket, "AUTH %s\r\n", s.password)
	return socket, errors.Join(err, checkLine(bufio.NewReader(socket), "+OK\r\n"))
}

// newPinnedCommand returns a command that runs on cpuCount CPUs from firstCPU on.
func newPinnedCommand(firstCPU, cpuCount int, arguments ...string) *exec.Cmd {
	cpus := fmt.Sprintf("%d-%d", firstCPU, firstCPU+cpuCount-1)
	return exec.Command("taskset", append([]string{"-c", cpus}, arguments...)...)
}

// reserveCPUs keeps the load generator off the first cpuCount CPUs.
func (s *settings) reserveCPUs(cpuCount int) error {
	if cpuCount >= runtime.NumCPU() {
		return fmt.Errorf("the servers need %d CPUs and the load at least one more, but there are %d", cpuCount,
			runtime.NumCPU())
	}
	cpus := fmt.Sprintf("%d-%d", s.firstCPU+cpuCount, s.firstCPU+runtime.NumCPU()-1)
	return exec.Command("taskset", "-a", "-p", "-c", cpus, strconv.Itoa(os.Getpid())).Run()
}

func startHollowbrook(ctx context.Context, config settings, groupCount int) (system, error) {
	executable, err := filepath.Abs(config.hollowbrookPath)
	err = errors.Join(err, config.reserveCPUs(0))
	if err != nil {
		return system{}, err
	}
	options := localcluster.Options{
		Directory: config.directory, Executable: executable, Groups: groupCount, BasePort: config.basePort,
		Secure: config.usesTLS, NoAutoSplit: config.workloadName != "set",
	}
	for cpu := range replicaCount * groupCount {
		options.CPUs = append(options.CPUs, config.firstCPU+cpu)
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return system{}, err
	}
	var gateways []*exec.Cmd
	target := system{
		name: fmt.Sprintf("hollowbrook-%d", groupCount),
		stop: func() error { return errors.Join(killProcesses(gateways), cluster.Stop()) },
	}
	endpoints := strings.Join(cluster.Endpoints, ",")
	arguments := []string{executable, "gateway", "--relay", "127.0.0.1:0", "--endpoints", endpoints}
	if secrets := filepath.Join(config.directory, "secrets"); config.usesTLS {
		arguments = append(arguments, "--credentials", filepath.Join(secrets, "gateway.pem"))
		err = target.readSecrets(secrets)
	}
	for index, key := range []string{seatPrefix, buyerPrefix} {
		if options.NoAutoSplit && groupCount >= 3 {
			split := exec.Command(executable, "split", key, "--to-group", strconv.Itoa(index+2), "--dir", config.directory)
			err = errors.Join(err, split.Run())
		}
	}
	err = errors.Join(err, config.reserveCPUs(len(options.CPUs)+config.gatewayCount*config.gatewayCores))
	for index := 0; err == nil && index < config.gatewayCount; index++ {
		address := fmt.Sprintf("127.0.0.1:%d", config.basePort+firstGatewayPortOffset+index)
		arguments := append(arguments, "--listen", address)
		gateway := exec.Command(executable, arguments[1:]...)
		if config.gatewayCores > 0 {
			firstCPU := config.firstCPU + len(options.CPUs) + index*config.gatewayCores
			gateway = newPinnedCommand(firstCPU, config.gatewayCores, arguments...)
		}
		err = gateway.Start()
		if err == nil {
			gateways = append(gateways, gateway)
			target.addresses = append(target.addresses, address)
			err = target.waitForInfo(ctx, address, "role:master", 1)
		}
	}
	if err != nil {
		return system{}, errors.Join(err, target.stop())
	}
	return target, nil
}

func killProcesses(processes []*exec.Cmd) (err error) {
	for _, process := range processes {
		err = errors.Join(err, process.Process.Kill())
		_ = process.Wait() // It reports the signal.
	}
	return err
}

func startValkey(ctx context.Context, config settings) (system, error) {
	var servers []*exec.Cmd
	target := system{
		name: "valkey", addresses: []string{fmt.Sprintf("127.0.0.1:%d", config.basePort)}, needsWait: true,
		stop: func() error { return killProcesses(servers) },
	}
	secrets := filepath.Join(config.directory, "secrets")
	if config.usesTLS {
		err := exec.Command(config.hollowbrookPath, "cert", secrets, "--hosts", "127.0.0.1").Run()
		if err := errors.Join(err, target.readSecrets(secrets)); err != nil {
			return system{}, err
		}
		target.addresses[0] = fmt.Sprintf("127.0.0.1:%d", config.basePort+replicaCount)
	}
	for index := range replicaCount {
		// Log rewrites and snapshots are off, which favours Valkey.
		arguments := strings.Fields(fmt.Sprintf(
			"--bind 127.0.0.1 --port %d --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 "+
				"--repl-diskless-sync-delay 0 --io-threads %d",
			config.basePort+index, config.valkeyCores))
		if index > 0 {
			arguments = append(arguments, "--replicaof", "127.0.0.1", strconv.Itoa(config.basePort))
		}
		if config.usesTLS && index > 0 {
			arguments = append(arguments, "--primaryauth", target.password)
		} else if certificate := filepath.Join(secrets, "gateway.pem"); config.usesTLS { // Replication stays in plaintext.
			arguments = append(arguments, "--tls-port", strconv.Itoa(config.basePort+replicaCount), "--tls-auth-clients", "no",
				"--tls-cert-file", certificate, "--tls-key-file", certificate, "--requirepass", target.password)
		}
		directory := filepath.Join(config.directory, strconv.Itoa(index))
		server := newPinnedCommand(config.firstCPU+index*config.valkeyCores, config.valkeyCores,
			append([]string{config.valkeyPath, "--save", "", "--dir", directory}, arguments...)...)
		server.Stderr = os.Stderr
		if err := errors.Join(os.Mkdir(directory, 0o700), server.Start()); err != nil {
			return system{}, errors.Join(err, target.stop())
		}
		servers = append(servers, server)
	}
	err := target.waitForInfo(ctx, target.addresses[0], "state=online", replicaCount-1)
	if err := errors.Join(err, config.reserveCPUs(replicaCount*config.valkeyCores)); err != nil {
		return system{}, errors.Join(err, target.stop())
	}
	return target, nil
}

// waitForInfo waits until the reply to INFO replication has text count times.
func (s *system) waitForInfo(ctx context.Context, address, text string, count int) error {
	client := s.newClient(address)
	defer func() { _ = client.Close() }()
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(200 * time.Millisecond)
		if strings.Count(client.Info(ctx, "replication").Val(), text) == count {
			return nil
		}
	}
	return fmt.Errorf("%s did not report %q %d times within %s", address, text, count, startTimeout)
}
