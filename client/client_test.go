package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func TestLinksNoServerCode(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".").Output()
	require.NoError(t, err)
	const allowed = `^(github.com/hollowbrook/hollowbrook/` +
		`(client|internal/(access/(budget|coordinator|dispatch|relay|watch)|base/.*|protocol/.*))` +
		`|google.golang.org/protobuf/.*|github.com/(cespare/xxhash|google/renameio)/v2` +
		`|github.com/tidwall/btree|golang.org/x/.*)$`
	require.Contains(t, string(output), "internal/access/dispatch")
	for path := range strings.FieldsSeq(string(output)) {
		require.Regexp(t, allowed, path)
	}
}

func newClient(t *testing.T, config client.Config) *client.Client {
	store, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// newChecker returns a function that requires an operation's error to match expected.
func newChecker(t *testing.T, expected error) func(client.Result, error) client.Result {
	return func(result client.Result, err error) client.Result {
		t.Helper()
		require.ErrorIs(t, err, expected)
		if expected != nil {
			require.ErrorIs(t, err, client.ErrNotApplied)
			require.NotErrorIs(t, err, client.ErrUnknownOutcome)
		}
		return result
	}
}

func TestWithoutCluster(t *testing.T) {
	for _, config := range []client.Config{
		{}, {Endpoints: []string{"no-port"}}, {Endpoints: []string{"127.0.0.1:1"}, CredentialsFile: t.TempDir()},
	} {
		_, err := client.New(config)
		require.Error(t, err)
	}
	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, unresponsive.Close()) }()
	ctx := t.Context()
	store := newClient(t, client.Config{Endpoints: []string{unresponsive.Addr().String()}})

	requireInvalid := newChecker(t, client.ErrInvalidArgument)
	requireInvalid(store.Get(ctx, strings.Repeat("k", client.MaxKeySize+1)))
	requireInvalid(store.Put(ctx, "k", make([]byte, client.MaxValueSize+1)))
	requireInvalid(store.Put(ctx, "k", nil, client.IfAbsent(), client.IfPresent()))
	requireInvalid(store.Put(ctx, "k", nil, client.WithTTL(0)))
	requireInvalid(store.Put(ctx, "k", nil, client.Option{}))
	requireInvalid(store.Delete(ctx, "k", client.WithTTL(time.Second)))
	requireInvalid(store.Expire(ctx, "k", -time.Second))
	requireInvalid(store.Increment(ctx, "k", 1, client.WithLowerBound(2), client.WithUpperBound(1)))

	shortContext, cancel := context.WithTimeout(ctx, 30*time.Millisecond)
	defer cancel()
	future := store.PutAsync(shortContext, "k", nil)
	<-future.Done()
	newChecker(t, client.ErrTimeout)(future.Wait())
	newChecker(t, context.DeadlineExceeded)(future.Wait())

	cancelledContext, cancel := context.WithCancel(ctx)
	future = store.PutAsync(cancelledContext, "k", nil)
	cancel()
	_, err = future.Wait()
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	newChecker(t, context.Canceled)(store.Put(cancelledContext, "k", nil))

	future = store.PutAsync(ctx, "k", nil)
	require.NoError(t, store.Close())
	newChecker(t, client.ErrClosed)(future.Wait())
	newChecker(t, client.ErrClosed)(store.Get(ctx, "k"))
}

// expiringContext stands for a context whose deadline passes between the calls of Deadline and Err.
type expiringContext struct{ context.Context }

func (expiringContext) Deadline() (time.Time, bool) { return time.Now().Add(time.Hour), true }
func (expiringContext) Err() error                  { return context.DeadlineExceeded }

func TestDeadlineDuringSubmissionIsATimeout(t *testing.T) {
	store := newClient(t, client.Config{Endpoints: strings.Split(os.Getenv("HOLLOWBROOK_ENDPOINTS"), ",")})
	_, err := store.Put(expiringContext{t.Context()}, "key", nil)
	for _, expected := range []error{client.ErrNotApplied, client.ErrTimeout, context.DeadlineExceeded} {
		require.ErrorIs(t, err, expected)
	}
}

func TestWithCluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{
		Executable: executable, Groups: 2, Secure: true, NoAutoSplit: true,
	})
	for name, test := range map[string]func(*testing.T, *localcluster.Cluster, *client.Client){
		"conditions": testConditions, "expiry": testExpiry, "counters": testCounters, "largest record": testLargestRecord,
		"idempotency key": testIdempotencyKey, "credentials": testCredentials, "moving ranges": testMovingRanges,
		"feeds": testFeeds, "prefix deletion": testDeletePrefix,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster, connect(t, cluster, "write.pem")) })
	}
}

func connect(t *testing.T, cluster *localcluster.Cluster, credentialsName string) *client.Client {
	return newClient(t, client.Config{
		Endpoints: cluster.Endpoints, CredentialsFile: cluster.GetSecretPath(credentialsName), Timeout: 30 * time.Second,
	})
}

func testConditions(t *testing.T, _ *localcluster.Cluster, store *client.Client) {
	ctx := t.Context()
	requireOK := newChecker(t, nil)
	requireFailed := newChecker(t, client.ErrConditionFailed)
	const key = "condition\x00\xff"
	newChecker(t, client.ErrNotFound)(store.Get(ctx, key))
	require.False(t, requireFailed(store.Put(ctx, key, nil, client.IfPresent())).Found)
	first := requireOK(store.Put(ctx, key, []byte("one"), client.IfRevision(0)))
	require.Equal(t, client.Result{Value: []byte("one"), Found: true, Revision: first.Revision},
		requireFailed(store.Put(ctx, key, nil, client.IfAbsent())))
	require.Equal(t, "one",
		string(requireOK(store.Put(ctx, key, []byte("two"), client.IfRevision(first.Revision),
			client.ReturnPrevious())).Value))
	requireFailed(store.Delete(ctx, key, client.IfRevision(first.Revision)))
	requireFailed(store.Delete(ctx, key, client.IfValue([]byte("one"))))
	require.True(t, requireOK(store.Delete(ctx, key, client.IfValue([]byte("two")))).Found)
	require.False(t, requireOK(store.Delete(ctx, key)).Found)
}

func testExpiry(t *testing.T, _ *localcluster.Cluster, store *client.Client) {
	ctx := t.Context()
	requireOK := newChecker(t, nil)
	newChecker(t, client.ErrNotFound)(store.Expire(ctx, "expiry", time.Hour))
	expiresAt := requireOK(store.Put(ctx, "expiry", nil, client.WithTTL(time.Hour))).ExpiresAt
	require.WithinDuration(t, time.Now().Add(time.Hour), expiresAt, time.Minute)
	require.Equal(t, expiresAt, requireOK(store.Put(ctx, "expiry", nil, client.KeepTTL())).ExpiresAt)
	require.Zero(t, requireOK(store.Persist(ctx, "expiry")).ExpiresAt)
	require.Equal(t, expiresAt, requireOK(store.Put(ctx, "expiry", nil, client.WithExpiry(expiresAt))).ExpiresAt)
	require.Zero(t, requireOK(store.Put(ctx, "expiry", nil)).ExpiresAt)
	requireOK(store.Expire(ctx, "expiry", time.Nanosecond, client.IfPresent()))
	require.Eventually(t, func() bool {
		result, _ := store.Get(ctx, "expiry")
		return !result.Found
	}, 10*time.Second, time.Millisecond)
}

func testCounters(t *testing.T, _ *localcluster.Cluster, store *client.Client) {
	ctx := t.Context()
	requireOK := newChecker(t, nil)
	require.EqualValues(t, 5, requireOK(store.Increment(ctx, "counter", 5, client.WithUpperBound(5))).Counter)
	require.EqualValues(t, 5,
		newChecker(t, client.ErrOutOfBounds)(store.Increment(ctx, "counter", -6, client.WithLowerBound(0))).Counter)
	require.EqualValues(t, 5, newChecker(t, client.ErrOverflow)(store.Increment(ctx, "counter", math.MaxInt64)).Counter)
	first := requireOK(store.Increment(ctx, "counter", 1, client.WithInitialTTL(time.Hour)))
	require.WithinDuration(t, time.Now().Add(time.Hour), first.ExpiresAt, 10*time.Minute)
	second := requireOK(store.Increment(ctx, "counter", 1, client.WithInitialTTL(2*time.Hour), client.IfPresent()))
	require.Equal(t, first.ExpiresAt, second.ExpiresAt)
	require.EqualValues(t, 7, second.Counter)
	third := requireOK(store.Increment(ctx, "counter", 1, client.WithTTL(2*time.Hour)))
	require.WithinDuration(t, time.Now().Add(2*time.Hour), third.ExpiresAt, 10*time.Minute)
	requireOK(store.Put(ctx, "counter", []byte("five")))
	newChecker(t, client.ErrNotInteger)(store.Increment(ctx, "counter", 1))
}

func testLargestRecord(t *testing.T, _ *localcluster.Cluster, store *client.Client) {
	key := strings.Repeat("l", client.MaxKeySize)
	value := bytes.Repeat([]byte{0xfe}, client.MaxValueSize)
	newChecker(t, nil)(store.Put(t.Context(), key, value))
	previous := newChecker(t, nil)(store.Put(t.Context(), key, value, client.IfValue(value), client.ReturnPrevious()))
	require.True(t, bytes.Equal(value, previous.Value))
}

func testIdempotencyKey(t *testing.T, cluster *localcluster.Cluster, store *client.Client) {
	ctx := t.Context()
	requireOK := newChecker(t, nil)
	first := requireOK(store.Increment(ctx, "idempotent", 1, client.WithIdempotencyKey("order-1")))
	_, err := clustertest.NewAdmin(t, cluster).Split(ctx, []admin.Cut{
		{Key: []byte("idempotent"), Group: 2}, {Key: []byte("j")},
	})
	require.NoError(t, err)
	require.EqualValues(t, 2,
		requireOK(store.Increment(ctx, "idempotent", 1, client.WithIdempotencyKey("order-2"))).Counter)
	require.Equal(t, first,
		requireOK(connect(t, cluster, "write.pem").Increment(ctx, "idempotent", 1, client.WithIdempotencyKey("order-1"))))
	require.Equal(t, "2", string(requireOK(store.Get(ctx, "idempotent")).Value))
}

func testCredentials(t *testing.T, cluster *localcluster.Cluster, _ *client.Client) {
	reader := connect(t, cluster, "read.pem")
	newChecker(t, client.ErrPermissionDenied)(reader.Put(t.Context(), "forbidden", nil))
	newChecker(t, client.ErrNotFound)(reader.Get(t.Context(), "forbidden"))
	_, err := newClient(t, client.Config{Endpoints: cluster.Endpoints, Timeout: time.Second}).Get(t.Context(), "forbidden")
	require.ErrorIs(t, err, client.ErrNotApplied)
	require.NotErrorIs(t, err, client.ErrNotFound)
}

// testMovingRanges writes and scans while ranges split and move. No error may reach a caller.
func testMovingRanges(t *testing.T, cluster *localcluster.Cluster, store *client.Client) {
	const writerCount, minimumRedirects = 256, 1000
	var keys, cuts []string
	for index := range writerCount {
		keys = append(keys, fmt.Sprintf("moving/%03d", index))
		newChecker(t, nil)(store.Put(t.Context(), keys[index], []byte("0")))
		if index%16 == 0 {
			cuts = append(cuts, keys[index])
		}
	}
	stopMoving := clustertest.StartMoving(t, cluster, cuts...)
	timeoutContext, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	writers, ctx := errgroup.WithContext(timeoutContext)
	for _, key := range keys {
		writers.Go(func() error {
			for expected := int64(1); store.Stats().Redirects < minimumRedirects; expected++ {
				if result, err := store.Increment(ctx, key, 1); err != nil || result.Counter != expected {
					return fmt.Errorf("%s: counter %d, expected %d: %w", key, result.Counter, expected, err)
				}
			}
			return nil
		})
	}
	for store.Stats().Redirects < minimumRedirects && ctx.Err() == nil {
		require.Equal(t, keys, listKeys(t, store, "moving/"))
	}
	require.NoError(t, writers.Wait())
	require.Positive(t, stopMoving())
	require.Equal(t, keys[:200], listKeys(t, store, "moving/", client.WithLimit(200), client.KeysOnly()))
	require.Empty(t, listKeys(t, store, "moving/", client.WithLimit(0)))
}

func listKeys(t *testing.T, store *client.Client, prefix string, options ...client.ScanOption) (keys []string) {
	for entry, err := range store.ScanPrefix(t.Context(), prefix, options...) {
		require.NoError(t, err)
		keys = append(keys, entry.Key)
	}
	return keys
}
