package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"github.com/redis/go-redis/v9"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

// workload is the commands of one measurement.
type workload interface {
	newSender(connectionIndex int) sender
	// checkResult runs once all senders have finished.
	checkResult(ctx context.Context, client *redis.Client) error
}

// sender is one connection's part of a workload.
type sender interface {
	writeCommand(request *resp.Writer)
	checkReply(reader *bufio.Reader) error
	// finish may use the connection, which has no unanswered command.
	finish(socket io.Writer, reader *bufio.Reader) error
}

// workloads has the constructors by the values of the flag -workload. client reaches the system's first address.
var workloads = map[string]func(ctx context.Context, client *redis.Client, l load) (workload, error){
	"set": func(_ context.Context, _ *redis.Client, l load) (workload, error) {
		return setWorkload{l.connectionCount}, nil
	},
	"stock": newStockWorkload,
}

const (
	keyCount  = 200_000
	valueSize = 128
)

type setWorkload struct{ connectionCount int }

func (w setWorkload) newSender(connectionIndex int) sender {
	return &setSender{setWorkload: w, index: connectionIndex}
}

func (setWorkload) checkResult(context.Context, *redis.Client) error { return nil }

// setSender writes the keys whose number is index modulo the connection count.
type setSender struct {
	setWorkload
	index int
	key   []byte
	value [valueSize]byte
}

func (s *setSender) writeCommand(request *resp.Writer) {
	keyNumber := s.index + s.connectionCount*rand.IntN(keyCount/s.connectionCount)
	s.key = strconv.AppendInt(append(s.key[:0], "event/1/seat/"...), int64(1_000_000+keyNumber), 10)
	for offset := 0; offset < valueSize; offset += 8 {
		binary.LittleEndian.PutUint64(s.value[offset:], rand.Uint64())
	}
	request.WriteArrayHeader(3)
	request.WriteStrings("SET")
	request.WriteBulk(s.key)
	request.WriteBulk(s.value[:])
}

func (*setSender) checkReply(reader *bufio.Reader) error { return checkLine(reader, "+OK\r\n") }

func (s *setSender) finish(socket io.Writer, reader *bufio.Reader) error {
	if _, err := fmt.Fprintf(socket, "GET %s\r\n", s.key); err != nil {
		return err
	}
	expected := fmt.Sprintf("$%d\r\n%s\r\n", valueSize, s.value)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || string(actual) != expected {
		return errors.Join(fmt.Errorf("GET %s returned %q, expected %q", s.key, actual, expected), err)
	}
	return nil
}

const (
	stockKey     = "event/1/stock"
	initialStock = 1_000_000_000
	stockScript  = `local stock = tonumber(redis.call("GET", KEYS[1]))
if stock < tonumber(ARGV[1]) then return -1 end
return redis.call("DECRBY", KEYS[1], ARGV[1])`
)

// stockWorkload sells units of one stock with a script. Each reply tells the number of its sale.
type stockWorkload struct {
	digest               string
	saleCount, numberSum atomic.Int64
}

func newStockWorkload(ctx context.Context, client *redis.Client, _ load) (workload, error) {
	return &stockWorkload{digest: redis.NewScript(stockScript).Hash()}, client.Set(ctx, stockKey, initialStock, 0).Err()
}

func (w *stockWorkload) newSender(int) sender { return &stockSender{workload: w} }

// checkResult checks that the sales have the numbers from 1 to their count, as far as a sum shows that.
func (w *stockWorkload) checkResult(ctx context.Context, client *redis.Client) error {
	stock, err := client.Get(ctx, stockKey).Int64()
	if count := w.saleCount.Load(); stock != initialStock-count || w.numberSum.Load() != count*(count+1)/2 {
		return errors.Join(fmt.Errorf("%d sales with the sum %d left %d units", count, w.numberSum.Load(), stock), err)
	}
	return nil
}

type stockSender struct {
	workload                         *stockWorkload
	hasSentScript                    bool
	saleCount, numberSum, lastNumber int64
}

func (s *stockSender) writeCommand(request *resp.Writer) {
	request.WriteArrayHeader(5)
	if s.hasSentScript {
		request.WriteStrings("EVALSHA", s.workload.digest)
	} else {
		request.WriteStrings("EVAL", stockScript)
	}
	request.WriteStrings("1", stockKey, "1")
	s.hasSentScript = true
}

func (s *stockSender) checkReply(reader *bufio.Reader) error {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return err
	}
	stock, isValid := resp.ParseInteger(line[1:max(len(line)-2, 1)])
	if line[0] != ':' || !isValid || initialStock-stock <= s.lastNumber {
		return fmt.Errorf("reply %q after sale %d", line, s.lastNumber)
	}
	s.lastNumber = initialStock - stock
	s.saleCount++
	s.numberSum += s.lastNumber
	return nil
}

func (s *stockSender) finish(io.Writer, *bufio.Reader) error {
	s.workload.saleCount.Add(s.saleCount)
	s.workload.numberSum.Add(s.numberSum)
	return nil
}
