package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/protocol/security"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
)

const (
	keyCount    = 20_000
	senderCount = 16
	// maxPendingCount exceeds what one sender has in progress within a timeout.
	maxPendingCount = 1 << 16
	timeout         = time.Second
)

// loadResult counts increments. latencies has the successes that have arrived after the warm-up and before the end.
type loadResult struct {
	appliedCount int
	unknownCount int
	failedCount  int
	latencies    []time.Duration
}

// sender starts increments of keys, and returns a function for each that waits for its outcome.
type sender func(keys []string) (waits []func() error)

// sendLoad runs an open loop of rate increments a second. A blocked socket makes it skip some.
func sendLoad(ctx context.Context, cluster *localcluster.Cluster, user, path string, rate int) (loadResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	senders, err := newSenders(ctx, cluster, user, path)
	if err != nil {
		return loadResult{}, err
	}
	var total loadResult
	var mutex sync.Mutex
	var running sync.WaitGroup
	for _, send := range senders {
		running.Go(func() {
			result := runSender(send, user+":", float64(rate)/senderCount)
			mutex.Lock()
			defer mutex.Unlock()
			total.appliedCount += result.appliedCount
			total.unknownCount += result.unknownCount
			total.failedCount += result.failedCount
			total.latencies = append(total.latencies, result.latencies...)
		})
	}
	running.Wait()
	return total, ctx.Err()
}

func runSender(send sender, prefix string, rate float64) (result loadResult) {
	type call struct {
		sendTime time.Time
		wait     func() error
	}
	startTime := time.Now()
	calls := make(chan call, maxPendingCount)
	go func() {
		defer close(calls)
		for sentCount := 0; time.Since(startTime) < warmUp+*duration; time.Sleep(time.Millisecond) {
			now := time.Now()
			dueCount := int(now.Sub(startTime).Seconds() * rate)
			keys := make([]string, min(dueCount-sentCount, int(rate/10)+1))
			sentCount = dueCount
			for index := range keys {
				keys[index] = prefix + strconv.Itoa(rand.IntN(keyCount))
			}
			for _, wait := range send(keys) {
				calls <- call{now, wait}
			}
		}
	}()
	for pending := range calls {
		switch err := pending.wait(); {
		case err == nil:
			result.appliedCount++
			if age := time.Since(startTime); age >= warmUp && age < warmUp+*duration {
				result.latencies = append(result.latencies, time.Since(pending.sendTime))
			}
		case errors.Is(err, client.ErrNotApplied):
			result.failedCount++
		default:
			result.failedCount++
			result.unknownCount++
		}
	}
	return result
}

// newSenders returns senderCount senders, whose connections end with ctx.
func newSenders(ctx context.Context, cluster *localcluster.Cluster, user, path string) (senders []sender, err error) {
	config := client.Config{CredentialsFile: cluster.GetSecretPath(user + ".pem"), Timeout: timeout}
	switch path {
	case "redis":
		for range senderCount {
			send, err := newRedisSender(ctx, cluster, user)
			if err != nil {
				return nil, err
			}
			senders = append(senders, send)
		}
		return senders, nil
	case "direct":
		config.Endpoints = cluster.Endpoints
		config.Direct = true
	case "relay":
		gateway, err := cluster.FindProcess("gateway")
		if err != nil {
			return nil, err
		}
		config.Gateway = gateway.RelayAddress
	default:
		return nil, fmt.Errorf("path %q is not direct, relay or redis", path)
	}
	shared, err := client.New(config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = shared.Close() })
	for range senderCount {
		senders = append(senders, func(keys []string) (waits []func() error) {
			for _, key := range keys {
				future := shared.IncrementAsync(context.Background(), key, 1)
				waits = append(waits, func() error {
					_, err := future.Wait()
					return err
				})
			}
			return waits
		})
	}
	return senders, nil
}

func newRedisSender(ctx context.Context, cluster *localcluster.Cluster, user string) (sender, error) {
	authority, authorityErr := os.ReadFile(cluster.GetSecretPath(security.AuthorityCertificateFile))
	password, passwordErr := os.ReadFile(cluster.GetSecretPath(user + ".password"))
	if err := errors.Join(authorityErr, passwordErr); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	socket, err := tls.Dial("tcp", cluster.RedisAddress, &tls.Config{RootCAs: roots})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	reader := bufio.NewReader(socket)
	readReply := func() error {
		switch reply, err := reader.ReadString('\n'); {
		case err != nil || reply[0] != '-':
			return err
		case strings.HasPrefix(reply, "-ERR not applied"):
			return client.ErrNotApplied
		default:
			return errors.New(reply)
		}
	}
	fmt.Fprintf(socket, "AUTH %s %s\r\n", user, strings.TrimSpace(string(password)))
	return func(keys []string) (waits []func() error) {
		var commands []byte
		for _, key := range keys {
			commands = fmt.Appendf(commands, "*2\r\n$4\r\nINCR\r\n$%d\r\n%s\r\n", len(key), key)
			waits = append(waits, readReply)
		}
		if len(commands) > 0 {
			_, _ = socket.Write(commands) // The next read reports a failure.
		}
		return waits
	}, readReply()
}
