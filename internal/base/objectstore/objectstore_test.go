package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/objectstore"
	"github.com/hollowbrook/hollowbrook/internal/testing/s3test"
)

func TestDirectory(t *testing.T) {
	checkStores(t, filepath.Join(t.TempDir(), "absent", "parent"), objectstore.S3Config{})
}

func TestBucket(t *testing.T) {
	server := s3test.Start(t)
	checkStores(t, server.Location, server.Config)

	wrongConfig := server.Config
	wrongConfig.SecretAccessKey = "mistyped-secret"
	store, err := objectstore.Open(server.Location, wrongConfig)
	require.NoError(t, err)
	err = store.Create(t.Context(), "a", nil)
	require.ErrorContains(t, err, "signature")
	require.NotContains(t, fmt.Sprint(err, wrongConfig), wrongConfig.SecretAccessKey)
}

func checkStores(t *testing.T, location string, config objectstore.S3Config) {
	for name, check := range map[string]func(*testing.T, objectstore.Store){
		"put": checkPut, "failed-put": checkFailedPut, "create": checkCreate, "list": checkList, "names": checkNames,
	} {
		t.Run(name, func(t *testing.T) {
			store, err := objectstore.Open(location, config)
			require.NoError(t, err)
			store = store.Sub(name)
			require.Equal(t, location+"/"+name+"/a", store.Locate("a"))
			check(t, store)
		})
	}
}

func listNames(t *testing.T, store objectstore.Store, prefix, startAfter string) (names []string) {
	for object, err := range store.List(t.Context(), prefix, startAfter) {
		require.NoError(t, err)
		require.EqualValues(t, len(object.Name), object.Size)
		names = append(names, object.Name)
	}
	return names
}

func checkPut(t *testing.T, store objectstore.Store) {
	expected := bytes.Repeat([]byte("0123456789"), 3500<<10)
	for index, size := range []int64{-1, int64(len(expected))} {
		expected[0] = byte(index)
		require.NoError(t, store.Put(t.Context(), "a/b", io.MultiReader(bytes.NewReader(expected)), size))
		contents, err := objectstore.Read(t.Context(), store, "a/b", int64(len(expected)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, contents))
	}
	_, err := objectstore.Read(t.Context(), store, "a/b", 100)
	require.ErrorContains(t, err, "exceeds the limit of 100 bytes")
	for range 2 {
		require.NoError(t, store.Delete(t.Context(), "a/b"))
	}
	_, err = store.Get(t.Context(), "a/b")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func checkFailedPut(t *testing.T, store objectstore.Store) {
	failing := io.MultiReader(strings.NewReader("start"), iotest.ErrReader(errors.New("injected")))
	require.Error(t, store.Put(t.Context(), "a", failing, -1))
	require.Error(t, store.Put(t.Context(), "b", io.MultiReader(strings.NewReader("short")), 100))
	require.Empty(t, listNames(t, store, "", ""))
}

func checkCreate(t *testing.T, store objectstore.Store) {
	var creators sync.WaitGroup
	var createdCount atomic.Int32
	for index := range byte(3) {
		creators.Go(func() {
			if err := store.Create(t.Context(), "a", []byte{index}); err != nil {
				assert.ErrorIs(t, err, fs.ErrExist)
				return
			}
			createdCount.Add(1)
			assert.NoError(t, store.Create(t.Context(), "a", []byte{index}), "a repeat with the same contents")
		})
	}
	creators.Wait()
	require.EqualValues(t, 1, createdCount.Load())
}

func checkList(t *testing.T, store objectstore.Store) {
	require.Empty(t, listNames(t, store, "", ""))
	names := []string{"a/b/c", "a/bc", "a/d", "a0", "b"}
	for _, name := range names {
		require.NoError(t, store.Create(t.Context(), name, []byte(name)))
	}
	require.Equal(t, names, listNames(t, store, "", ""))
	require.Equal(t, names[:3], listNames(t, store, "a/", ""))
	require.Equal(t, names[:2], listNames(t, store, "a/b", ""))
	require.Empty(t, listNames(t, store, "c/", ""))
	for index, name := range names[:len(names)-1] {
		require.Equal(t, names[index+1:], listNames(t, store, "", name))
	}
	require.Equal(t, names[1:3], listNames(t, store, "a/", "a/b0"))

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var lastErr error
	for _, err := range store.List(ctx, "", "") {
		lastErr = err
	}
	require.ErrorIs(t, lastErr, context.Canceled)
}

func checkNames(t *testing.T, store objectstore.Store) {
	for _, name := range []string{"", ".", "../a", "a/../b", "/a", "a//b", "a/", ".a"} {
		require.ErrorContains(t, store.Create(t.Context(), name, nil), "object name")
		require.ErrorContains(t, store.Delete(t.Context(), name), "object name")
		_, err := store.Get(t.Context(), name)
		require.ErrorContains(t, err, "object name")
	}
}

// Open sends no request.
func TestOpenRefusesInvalidInput(t *testing.T) {
	valid := objectstore.S3Config{Endpoint: "http://127.0.0.1:1", AccessKeyID: "id", SecretAccessKey: "hidden"}
	for location, expected := range map[string]string{
		"": "empty", "gs://bucket/a": `unknown scheme "gs"`, "https://id:hidden@127.0.0.1/a": `unknown scheme "https"`,
		"s3:/bucket": "the form", "s3://": "the form", "s3://id:hidden@bucket/a": "the form",
		"s3://bucket/../a": "the form",
	} {
		_, err := objectstore.Open(location, valid)
		require.ErrorContains(t, err, expected, location)
		require.NotContains(t, err.Error(), "hidden")
	}
	for config, expected := range map[objectstore.S3Config]string{
		{}:                                       "needs AWS_ENDPOINT_URL",
		{Endpoint: "127.0.0.1:1"}:                "must have the form",
		{Endpoint: "http://id:hidden@127.0.0.1"}: "must have the form",
		{Endpoint: valid.Endpoint}:               "needs AWS_ACCESS_KEY_ID",
	} {
		_, err := objectstore.Open("s3://bucket", config)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "hidden")
	}
}
