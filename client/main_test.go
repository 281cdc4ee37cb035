package client_test

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

// executable is the hollowbrook binary.
var executable string

func TestMain(m *testing.M) {
	if err := runWithExampleCluster(m); err != nil {
		log.Fatal(err)
	}
}

// runWithExampleCluster runs the tests while HOLLOWBROOK_ENDPOINTS names an empty cluster.
func runWithExampleCluster(m *testing.M) (err error) {
	directory, err := os.MkdirTemp("", "hollowbrook-examples")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	executable, err = clustertest.BuildExecutableIn(directory)
	if err != nil {
		return err
	}
	cluster, err := localcluster.Start(context.Background(), localcluster.Options{
		Directory: filepath.Join(directory, "cluster"), Executable: executable, Groups: 1,
	})
	if err != nil {
		return err
	}
	err = os.Setenv("HOLLOWBROOK_ENDPOINTS", strings.Join(cluster.Endpoints, ","))
	if err == nil {
		m.Run()
	}
	return errors.Join(err, cluster.Stop())
}
