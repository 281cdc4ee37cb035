package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

const (
	keyCount     = 200_000
	valueSize    = 128
	replyTimeout = 30 * time.Second
)

type load struct{ connectionCount, pipelineDepth int }

// measureLoad returns the latencies, in microseconds, of the pipelines that ended within duration after warmUp.
func measureLoad(
	ctx context.Context, target system, l load, warmUp, duration time.Duration,
) (*hdrhistogram.Histogram, error) {
	var mutex sync.Mutex
	histogram := hdrhistogram.New(1, 2*replyTimeout.Microseconds(), 3)
	startTime := time.Now().Add(warmUp)
	group, ctx := errgroup.WithContext(ctx)
	for index := range l.connectionCount {
		group.Go(func() error {
			latencies, err := runConnection(ctx, target, l, index, startTime, startTime.Add(duration))
			mutex.Lock()
			defer mutex.Unlock()
			for _, latency := range latencies {
				_ = histogram.RecordValue(latency.Microseconds()) // The socket's deadline keeps it in range.
			}
			return err
		})
	}
	return histogram, group.Wait()
}

// runConnection writes the keys whose number is index modulo the connection count.
func runConnection(
	ctx context.Context, target system, l load, index int, startTime, endTime time.Time,
) (latencies []time.Duration, err error) {
	socket, err := net.Dial("tcp", target.address)
	if err != nil {
		return nil, err
	}
	defer func() { _ = socket.Close() }()
	_ = socket.SetDeadline(endTime.Add(replyTimeout))
	reader := bufio.NewReader(socket)
	value := make([]byte, valueSize)
	var key []byte
	var request resp.Writer
	for sendTime := time.Now(); (key == nil || sendTime.Before(endTime)) && ctx.Err() == nil; {
		request.Buffer = request.Buffer[:0]
		for range l.pipelineDepth {
			keyNumber := index + l.connectionCount*rand.IntN(keyCount/l.connectionCount)
			key = strconv.AppendInt(append(key[:0], "event/1/seat/"...), int64(1_000_000+keyNumber), 10)
			for offset := 0; offset < valueSize; offset += 8 {
				binary.LittleEndian.PutUint64(value[offset:], rand.Uint64())
			}
			request.WriteArrayHeader(3)
			request.WriteStrings("SET")
			request.WriteBulk(key)
			request.WriteBulk(value)
		}
		if target.needsWait {
			request.WriteArrayHeader(4)
			request.WriteStrings("WAITAOF", "1", "1", "0")
		}
		if _, err := socket.Write(request.Buffer); err != nil {
			return nil, err
		}
		if err := checkReplies(reader, l.pipelineDepth, target.needsWait); err != nil {
			return nil, err
		}
		now := time.Now()
		if now.After(startTime) && now.Before(endTime) {
			latencies = append(latencies, now.Sub(sendTime))
		}
		sendTime = now
	}
	if _, err := fmt.Fprintf(socket, "GET %s\r\n", key); err != nil || ctx.Err() != nil {
		return nil, cmp.Or(err, ctx.Err())
	}
	expected := fmt.Sprintf("$%d\r\n%s\r\n", valueSize, value)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || string(actual) != expected {
		return nil, errors.Join(fmt.Errorf("GET %s returned %q, expected %q", key, actual, expected), err)
	}
	return latencies, nil
}

func checkReplies(reader *bufio.Reader, setCount int, hasWait bool) error {
	for range setCount {
		if err := checkLine(reader, "+OK\r\n"); err != nil {
			return err
		}
	}
	if !hasWait {
		return nil
	}
	return errors.Join(checkLine(reader, "*2\r\n"), checkLine(reader, ":1\r\n"), checkLine(reader, ":1\r\n", ":2\r\n"))
}

func checkLine(reader *bufio.Reader, alternatives ...string) error {
	line, err := reader.ReadSlice('\n')
	for _, expected := range alternatives {
		if err != nil || string(line) == expected {
			return err
		}
	}
	return fmt.Errorf("reply %q, expected %q", line, alternatives[0])
}
