package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

const replyTimeout = 30 * time.Second

type load struct{ connectionCount, pipelineDepth int }

// measurement is one load on one system. It counts the pipelines that end between startTime and endTime.
type measurement struct {
	load
	target             system
	startTime, endTime time.Time
}

// measureLoad returns the latencies, in microseconds, of the pipelines that ended after the warm-up.
func measureLoad(ctx context.Context, config settings, target system, l load) (*hdrhistogram.Histogram, error) {
	client := redis.NewClient(&redis.Options{Addr: target.addresses[0]})
	defer func() { _ = client.Close() }()
	commands, err := workloads[config.workloadName](ctx, client, l)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	histogram := hdrhistogram.New(1, 2*replyTimeout.Microseconds(), 3)
	startTime := time.Now().Add(config.warmUp)
	m := measurement{l, target, startTime, startTime.Add(config.duration)}
	group, groupContext := errgroup.WithContext(ctx)
	for index := range l.connectionCount {
		group.Go(func() error {
			address := target.addresses[index%len(target.addresses)]
			latencies, err := m.runConnection(groupContext, address, commands.newSender(index))
			mutex.Lock()
			defer mutex.Unlock()
			for _, latency := range latencies {
				_ = histogram.RecordValue(latency.Microseconds()) // The socket's deadline keeps it in range.
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return histogram, commands.checkResult(ctx, client)
}

func (m *measurement) runConnection(ctx context.Context, address string, s sender) ([]time.Duration, error) {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	defer func() { _ = socket.Close() }()
	_ = socket.SetDeadline(m.endTime.Add(replyTimeout))
	reader := bufio.NewReader(socket)
	var latencies []time.Duration
	var request resp.Writer
	for sendTime := time.Now(); (request.Buffer == nil || sendTime.Before(m.endTime)) && ctx.Err() == nil; {
		request.Buffer = request.Buffer[:0]
		for range m.pipelineDepth {
			s.writeCommand(&request)
		}
		if m.target.needsWait {
			request.WriteArrayHeader(4)
			request.WriteStrings("WAITAOF", "1", "1", "0")
		}
		if _, err := socket.Write(request.Buffer); err != nil {
			return nil, err
		}
		if err := m.checkReplies(reader, s); err != nil {
			return nil, err
		}
		now := time.Now()
		if now.After(m.startTime) && now.Before(m.endTime) {
			latencies = append(latencies, now.Sub(sendTime))
		}
		sendTime = now
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return latencies, s.finish(socket, reader)
}

func (m *measurement) checkReplies(reader *bufio.Reader, s sender) error {
	for range m.pipelineDepth {
		if err := s.checkReply(reader); err != nil {
			return err
		}
	}
	if !m.target.needsWait {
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
