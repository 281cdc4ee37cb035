// Package s3test runs SeaweedFS as an S3-compatible service on the loopback interface.
package s3test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	// Program is the name of SeaweedFS's executable.
	Program      = "weed"
	bucketName   = "hollowbrook"
	startTimeout = time.Minute
)

// Server is a running service with one empty bucket.
type Server struct {
	// Location is the URL of the bucket.
	Location string
	Config   objectstore.S3Config
	process  *exec.Cmd
	ports    []int
}

// Start runs a server until the test ends. It skips the test in the quick suite.
func Start(t testing.TB) *Server {
	t.Helper()
	server, err := Launch(t.Context(), suite.RequireProgram(t, Program), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	return server
}

// Launch runs the SeaweedFS at programPath with its files in directory, and returns once it stores objects.
func Launch(ctx context.Context, programPath, directory string) (*Server, error) {
	server := &Server{
		Location: "s3://" + bucketName,
		Config:   objectstore.S3Config{Region: "test", AccessKeyID: "test", SecretAccessKey: rand.Text()},
	}
	arguments := []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=4096", "-volume.max=100", "-volume.minFreeSpace=100MiB",
		"-filer.localSocket=filer.socket", "-s3", "-s3.ip.bind=127.0.0.1", "-s3.localSocket=s3.socket",
		"-s3.port.iceberg=0",
	}
	portFlags := []string{
		"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
		"filer.port.grpc",
	}
	ports, err := findFreePorts(len(portFlags))
	if err != nil {
		return nil, err
	}
	server.ports = ports
	for index, flag := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", flag, ports[index]))
	}
	server.Config.Endpoint = fmt.Sprintf("http://127.0.0.1:%d", ports[0])
	logPath := filepath.Join(directory, "log")
	log, err := os.Create(logPath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // Only the child writes.
	server.process = exec.Command(programPath, arguments...)
	server.process.Dir = directory
	server.process.Env = append(os.Environ(), server.ListVariables()...)
	server.process.Stdout = log
	server.process.Stderr = log
	if err := server.process.Start(); err != nil {
		return nil, err
	}
	if err := server.waitUntilWritable(ctx); err != nil {
		server.Stop()
		output, _ := os.ReadFile(logPath)
		return nil, fmt.Errorf("start SeaweedFS: %w; its log ends with:\n%s", err, output[max(0, len(output)-2000):])
	}
	return server, nil
}

// findFreePorts selects ports below the range of outgoing connections, so that none of those takes one meanwhile.
func findFreePorts(portCount int) (ports []int, err error) {
	const firstPort, endPort = 4000, 6000
	var random [2]byte
	_, _ = rand.Read(random[:]) // It never fails.
	start := int(random[0])<<8 | int(random[1])
	for offset := 0; offset < endPort-firstPort && len(ports) < portCount; offset++ {
		port := firstPort + (start+offset)%(endPort-firstPort)
		if listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil && listener.Close() == nil {
			ports = append(ports, port)
		}
	}
	if len(ports) < portCount {
		return nil, fmt.Errorf("fewer than %d ports from %d to %d are free", portCount, firstPort, endPort)
	}
	return ports, nil
}

func (s *Server) waitUntilWritable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	client, err := minio.New(strings.TrimPrefix(s.Config.Endpoint, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(s.Config.AccessKeyID, s.Config.SecretAccessKey, ""), Region: s.Config.Region,
		MaxRetries: 1,
	})
	if err != nil {
		return err
	}
	for {
		_ = client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) // The put fails without the bucket.
		_, err := client.PutObject(ctx, bucketName, "probe", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		if err == nil { // A new master accepts one write, and then none for 15 s.
			_, err = client.PutObject(ctx, bucketName, "probe", strings.NewReader("2"), 1, minio.PutObjectOptions{})
		}
		if err == nil {
			return client.RemoveObject(ctx, bucketName, "probe", minio.RemoveObjectOptions{})
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// ListVariables returns the entries of the environment with which a process reaches the server, and no other service.
func (s *Server) ListVariables() []string {
	return []string{
		"AWS_ENDPOINT_URL=" + s.Config.Endpoint, "AWS_ENDPOINT_URL_S3=" + s.Config.Endpoint,
		"AWS_REGION=" + s.Config.Region, "AWS_ACCESS_KEY_ID=" + s.Config.AccessKeyID,
		"AWS_SECRET_ACCESS_KEY=" + s.Config.SecretAccessKey, "AWS_SESSION_TOKEN=", "AWS_EC2_METADATA_DISABLED=true",
	}
}

// SetEnvironment gives the test's process and its children those entries until the test ends.
func (s *Server) SetEnvironment(t testing.TB) {
	for _, entry := range s.ListVariables() {
		name, value, _ := strings.Cut(entry, "=")
		t.Setenv(name, value)
	}
}

// Stop kills the server.
func (s *Server) Stop() {
	_ = s.process.Process.Kill() // It may have exited.
	_ = s.process.Wait()
	for _, port := range s.ports { // No flag moves these sockets.
		paths, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-grpc-%d.sock", port))
		for _, path := range paths {
			_ = os.Remove(path)
		}
	}
}
