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
	"get":      newGetWorkload,
	"stock":    newStockWorkload,
	"checkout": newCheckoutWorkload,
	"search":   newSearchWorkload,
	"compute":  newComputeWorkload,
}

const (
	keyCount  = 200_000
	valueSize = 128
)

func appendKey(buffer []byte, keyNumber int) []byte {
	return strconv.AppendInt(append(buffer, "event/1/seat/"...), int64(1_000_000+keyNumber), 10)
}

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
	s.key = appendKey(s.key[:0], keyNumber)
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
