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

type load struct {
	connectionCount int
	pipelineDepth   int
	// rate is 0 for a closed loop, or the pipelines a second. Those that find no free connection are dropped.
	rate int
}

// measurement is one load on one system. It counts the pipelines that end between startTime and endTime.
type measurement struct {
	load
	target             system
	startTime, endTime time.Time
	// arrivals is nil in a closed loop.
	arrivals chan time.Time
}

// measureLoad returns the latencies, in microseconds, of the pipelines that ended after the warm-up.
func measureLoad(ctx context.Context, config settings, target system, l load) (*hdrhistogram.Histogram, error) {
	client := target.newClient(target.addresses[0])
	defer func() { _ = client.Close() }()
	commands, err := workloads[config.workloadName](ctx, client, l)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	histogram := hdrhistogram.New(1, 2*replyTimeout.Microseconds(), 3)
	sockets := make([]net.Conn, l.connectionCount)
	for index := range sockets {
		sockets[index], err = target.dial(target.addresses[index%len(target.addresses)])
		if err != nil {
			return nil, err
		}
		defer func() { _ = sockets[index].Close() }()
	}
	startTime := time.Now().Add(config.warmUp)
	m := measurement{load: l, target: target, startTime: startTime, endTime: startTime.Add(config.duration)}
	group, groupContext := errgroup.WithContext(ctx)
	if l.rate > 0 {
		m.arrivals = make(chan time.Time, l.connectionCount)
		go m.produceArrivals()
	}
	if target.needsWait {
		group.Go(func() error { return m.requestReplicaReports(groupContext, client) })
	}
	for index, socket := range sockets {
		group.Go(func() error {
			latencies, err := m.runConnection(groupContext, socket, commands.newSender(index))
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

func (m *measurement) produceArrivals() {
	defer close(m.arrivals)
	for next := time.Now(); next.Before(m.endTime); next = next.Add(time.Second / time.Duration(m.rate)) {
		time.Sleep(time.Until(next))
		select {
		case m.arrivals <- next:
		default:
		}
	}
}

// requestReplicaReports keeps Valkey from pausing for up to 1 s, as it can when all its clients are in WAITAOF.
func (m *measurement) requestReplicaReports(ctx context.Context, client *redis.Client) (err error) {
	for ; err == nil && time.Now().Before(m.endTime); time.Sleep(2 * time.Millisecond) {
		pipeline := client.Pipeline()
		pipeline.Set(ctx, "tick", 1, 0)
		pipeline.Do(ctx, "WAITAOF", 1, 1, 2)
		_, err = pipeline.Exec(ctx)
	}
	return err
}

func (m *measurement) runConnection(ctx context.Context, socket net.Conn, s sender) ([]time.Duration, error) {
	_ = socket.SetDeadline(m.endTime.Add(replyTimeout))
	reader := bufio.NewReader(socket)
	var latencies []time.Duration
	var request resp.Writer
	for sendTime := time.Now(); (request.Buffer == nil || sendTime.Before(m.endTime)) && ctx.Err() == nil; {
		if m.arrivals != nil {
			var isOpen bool
			sendTime, isOpen = <-m.arrivals
			if !isOpen {
				break
			}
		}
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
		err := m.checkReplies(reader, s)
		if err != nil && (m.rate == 0 || m.pipelineDepth > 1 || !errors.Is(err, errNotApplied)) {
			return nil, err
		}
		now := time.Now()
		if err == nil && now.After(m.startTime) && now.Before(m.endTime) {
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
