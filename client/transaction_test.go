package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/admin"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
)

func newPuts(prefix string, count int, value []byte) (puts []client.Operation) {
	for index := range count {
		puts = append(puts, client.Put(prefix+strconv.Itoa(index), value))
	}
	return puts
}

func TestInvalidTransactionsAreRefusedWithoutACluster(t *testing.T) {
	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, unresponsive.Close()) }()
	store := newClient(t, client.Config{Endpoints: []string{unresponsive.Addr().String()}, Timeout: time.Hour})
	for message, operations := range map[string][]client.Operation{
		"has 0 operations":                  nil,
		"has 1025 operations":               make([]client.Operation, client.MaxTransactionOperations+1),
		"operation 0 is the zero value":     {{}},
		"has 129 keys, the limit is 128":    newPuts("", client.MaxTransactionKeys+1, nil),
		"bytes of keys and values":          newPuts("", 4, make([]byte, client.MaxValueSize)),
		"suit this operation (operation 1)": {client.Get("a"), client.Delete("b", client.WithTTL(time.Second))},
		"is not positive (operation 0)":     {client.Expire("a", 0)},
		"belongs to the whole transaction":  {client.Delete("a", client.WithIdempotencyKey("id"))},
		"option KeepTTL: it does not suit":  {client.Check("a", client.KeepTTL())},
	} {
		_, err := store.Transact(t.Context(), operations)
		require.ErrorContains(t, err, message)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorIs(t, err, client.ErrNotApplied)
	}
	_, err = store.Transact(t.Context(), newPuts("", 1, nil), client.IfAbsent())
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	ctx, cancel := context.WithCancel(t.Context())
	write := store.TransactAsync(ctx, newPuts("", 2, nil))
	read := store.TransactAsync(ctx, []client.Operation{client.Get("a")})
	cancel()
	_, err = write.Wait()
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	_, err = read.Wait()
	require.ErrorIs(t, err, client.ErrNotApplied)
}

// transactionTest has the keys of one case. Those that begin with "a" and "b" are on one group or on two.
type transactionTest struct {
	*testing.T
	store, reader *client.Client
	prefix        string
}

func (t *transactionTest) transact(operations ...client.Operation) []client.Result {
	t.Helper()
	results, err := t.store.Transact(t.Context(), operations)
	require.NoError(t, err)
	return results
}

// readValues returns the values of keys, which have no prefix yet, as one snapshot.
func (t *transactionTest) readValues(keys ...string) (values []string) {
	t.Helper()
	var gets []client.Operation
	for _, key := range keys {
		gets = append(gets, client.Get(t.prefix+key))
	}
	results, err := t.reader.Transact(t.Context(), gets)
	require.NoError(t, err)
	for _, result := range results {
		values = append(values, string(result.Value))
	}
	return values
}

func TestTransactions(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{
		Executable: executable, Groups: 2, Secure: true, NoAutoSplit: true,
	})
	adminClient := clustertest.NewAdmin(t, cluster)
	gateway, err := cluster.FindProcess("gateway")
	require.NoError(t, err)
	paths := map[string]client.Config{
		"direct": {Endpoints: cluster.Endpoints, Direct: true}, "gateway": {Gateway: gateway.RelayAddress},
	}
	for path, config := range paths {
		config.Timeout = time.Minute
		config.CredentialsFile = cluster.GetSecretPath("write.pem")
		store := newClient(t, config)
		config.CredentialsFile = cluster.GetSecretPath("read.pem")
		reader := newClient(t, config)
		for groupCount := keyspace.GroupID(1); groupCount <= 2; groupCount++ {
			prefix := fmt.Sprintf("%s/%d/", path, groupCount)
			_, err := adminClient.Split(t.Context(), []admin.Cut{
				{Key: []byte(prefix + "a"), Group: 1}, {Key: []byte(prefix + "b"), Group: groupCount},
			})
			require.NoError(t, err)
			for name, test := range map[string]func(*transactionTest){
				"results": testTransactionResults, "failures": testTransactionFailures,
				"idempotency": testTransactionIdempotency, "limits": testTransactionLimits,
			} {
				t.Run(prefix+name, func(t *testing.T) { test(&transactionTest{t, store, reader, prefix}) })
			}
		}
	}
	t.Run("transfers", func(t *testing.T) { testTransfers(t, cluster, gateway) })
}

func testTransactionResults(t *transactionTest) {
	p := t.prefix
	first := t.transact(
		client.Put(p+"a/seat", []byte("held"), client.IfAbsent(), client.WithTTL(time.Hour)),
		client.Put(p+"b/seat", []byte("held"), client.IfRevision(0), client.WithTTL(time.Hour)),
		client.Increment(p+"b/count", 2, client.WithUpperBound(2)),
		client.Increment(p+"b/count", -5),
		client.Get(p+"a/absent"), client.Check(p+"b/absent", client.IfAbsent()), client.Expire(p+"b/absent", time.Hour))
	require.WithinDuration(t, time.Now().Add(time.Hour), first[0].ExpiresAt, 10*time.Minute)
	require.Equal(t, first[0].ExpiresAt, first[1].ExpiresAt)
	require.Equal(t, []int64{2, -3}, []int64{first[2].Counter, first[3].Counter})
	require.Equal(t, make([]client.Result, 3), first[4:])
	for index, key := range []string{"a/seat", "b/seat"} {
		stored, err := t.store.Get(t.Context(), p+key)
		require.NoError(t, err)
		require.Equal(t, first[index].Revision, stored.Revision)
		require.Equal(t, first[index].ExpiresAt, stored.ExpiresAt)
	}

	second := t.transact(
		client.Delete(p+"a/seat", client.IfValue([]byte("held")), client.ReturnPrevious()),
		client.Persist(p+"b/seat", client.IfRevision(first[1].Revision)))
	require.Equal(t, "held", string(second[0].Value))
	require.Zero(t, second[1].ExpiresAt)
	require.Equal(t, []string{"", "held", "-3"}, t.readValues("a/seat", "b/seat", "b/count"))
	require.Equal(t, []string{"", ""}, t.readValues("a/absent", "b/absent"))
	_, err := t.reader.Transact(t.Context(), []client.Operation{client.Get(p + "a/seat"), client.Delete(p + "b/seat")})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}

func testTransactionFailures(t *transactionTest) {
	p := t.prefix
	t.transact(client.Put(p+"a/text", []byte("x")), client.Put(p+"b/text", []byte("x")), client.Increment(p+"b/five", 5))
	for _, test := range []struct {
		failing  client.Operation
		key      string
		expected error
		value    string
	}{
		{client.Put(p+"a/text", nil, client.IfAbsent()), "a/text", client.ErrConditionFailed, "x"},
		{client.Get(p+"b/text", client.IfValue(nil)), "b/text", client.ErrConditionFailed, "x"},
		{client.Check(p+"b/none", client.IfPresent()), "b/none", client.ErrConditionFailed, ""},
		{client.Increment(p+"b/five", -6, client.WithLowerBound(0)), "b/five", client.ErrOutOfBounds, "5"},
		{client.Increment(p+"b/text", 1), "b/text", client.ErrNotInteger, ""},
	} {
		operations := append(newPuts(p+"a/new", 2, []byte("x")), test.failing, client.Put(p+"b/new", []byte("x")))
		_, err := t.store.Transact(t.Context(), operations)
		require.ErrorIs(t, err, test.expected)
		require.ErrorIs(t, err, client.ErrNotApplied)
		failure, hasOperation := errors.AsType[*client.OperationError](err)
		require.True(t, hasOperation)
		require.Equal(t, []any{2, p + test.key, test.value}, []any{failure.Index, failure.Key, string(failure.Result.Value)})
		require.Equal(t, []string{"", "", "5"}, t.readValues("a/new0", "b/new", "b/five"))
	}
}

func testTransactionIdempotency(t *transactionTest) {
	p := t.prefix
	transact := func(id string, second client.Operation) ([]client.Result, error) {
		return t.store.Transact(t.Context(), []client.Operation{client.Increment(p+"a/sum", 1), second},
			client.WithIdempotencyKey(id), client.WithFirstAttempt(time.Now()))
	}
	// The repeat of the increment could apply again, and that of the put would fail.
	for id, second := range map[string]client.Operation{
		"increment": client.Increment(p+"b/sum", 1, client.WithTTL(time.Hour)),
		"put":       client.Put(p+"b/order", nil, client.IfAbsent()),
	} {
		first, err := transact(id, second)
		require.NoError(t, err)
		repeat, err := transact(id, second)
		require.NoError(t, err)
		require.Equal(t, first, repeat)
		_, err = transact(id, client.Delete(p+"b/sum"))
		require.ErrorIs(t, err, client.ErrIdempotencyMismatch)
	}
	for range 2 {
		_, err := transact("failure", client.Delete(p+"b/later", client.IfPresent()))
		require.ErrorIs(t, err, client.ErrConditionFailed, "the first result")
		t.transact(client.Put(p+"b/later", nil))
	}
	require.Equal(t, []string{"2", "1"}, t.readValues("a/sum", "b/sum"))
}

func testTransactionLimits(t *transactionTest) {
	p := t.prefix
	const halfCount = client.MaxTransactionKeys / 2
	value := bytes.Repeat([]byte("v"), client.MaxTransactionSize/client.MaxTransactionKeys-len(p+"a/large00"))
	t.transact(append(newPuts(p+"a/large", halfCount, value), newPuts(p+"b/large", halfCount, value)...)...)
	var gets []client.Operation
	for index := range halfCount {
		gets = append(gets, client.Get(p+"a/large"+strconv.Itoa(index)), client.Get(p+"b/large"+strconv.Itoa(index)))
	}
	for _, result := range t.transact(gets...) {
		require.True(t, bytes.Equal(value, result.Value))
	}
	t.transact(client.Put(p+"b/large0", make([]byte, client.MaxValueSize)))
	for _, last := range []client.Operation{client.Get(p + "a/large0"), client.Delete(p + "a/large0")} {
		_, err := t.store.Transact(t.Context(), append(gets, last))
		require.ErrorIs(t, err, client.ErrResultTooLarge)
		require.ErrorIs(t, err, client.ErrNotApplied)
	}
	require.Len(t, t.readValues("a/large0")[0], len(value))
}

// testTransfers moves units between a few accounts while their ranges move and the gateway is killed. No error may
// reach a caller, every snapshot has the same sum, and each transfer applies exactly once.
func testTransfers(t *testing.T, cluster *localcluster.Cluster, gateway *localcluster.Process) {
	const accountCount, workerCount, transfersPerPhase = 16, 16, 500
	getKey := func(account int) string { return fmt.Sprintf("transfer/%02d", account) }
	var gets []client.Operation
	for account := range accountCount {
		gets = append(gets, client.Get(getKey(account)))
	}
	store := newClient(t, client.Config{
		Endpoints: cluster.Endpoints, Gateway: gateway.RelayAddress, CredentialsFile: cluster.GetSecretPath("write.pem"),
		Timeout: time.Minute,
	})
	stopMoving := clustertest.StartMoving(t, cluster, getKey(8), getKey(0), getKey(4), getKey(12))
	var balances [accountCount]atomic.Int64
	var transferCount atomic.Int64
	workers, ctx := errgroup.WithContext(t.Context())
	for range workerCount {
		workers.Go(func() error {
			for transferCount.Load() < 2*transfersPerPhase {
				accounts := rand.Perm(accountCount)[:3]
				var transfer []client.Operation
				for index, delta := range []int64{2, -1, -1} {
					transfer = append(transfer, client.Increment(getKey(accounts[index]), delta))
					balances[accounts[index]].Add(delta)
				}
				_, err := store.Transact(ctx, transfer)
				if transferCount.Add(1) == transfersPerPhase {
					err = errors.Join(err, cluster.Kill(gateway.Name))
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	readBalances := func() (values []int64) {
		results, err := store.Transact(t.Context(), gets)
		require.NoError(t, err)
		sum := int64(0)
		for _, result := range results {
			value, _ := strconv.ParseInt(string(result.Value), 10, 64) // Absent is 0.
			values = append(values, value)
			sum += value
		}
		require.Zero(t, sum, "balances %v", values)
		return values
	}
	for transferCount.Load() < 2*transfersPerPhase && ctx.Err() == nil {
		readBalances()
	}
	require.NoError(t, workers.Wait())
	require.Positive(t, stopMoving())
	for account, balance := range readBalances() {
		require.Equal(t, balances[account].Load(), balance, "account %d", account)
	}
}
