package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/redis/go-redis/v9"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

var (
	valueHeader  = fmt.Sprintf("$%d\r\n", valueSize)
	valuePadding = bytes.Repeat([]byte{'.'}, valueSize)
)

// appendValue appends the value of a key, which begins with that key.
func appendValue(buffer []byte, keyNumber int) []byte {
	return append(appendKey(buffer, keyNumber), valuePadding...)[:len(buffer)+valueSize]
}

type getWorkload struct{}

func newGetWorkload(ctx context.Context, client *redis.Client, _ load) (workload, error) {
	const pipelineLength = 10_000
	pipeline := client.Pipeline()
	for keyNumber := range keyCount {
		pipeline.Set(ctx, string(appendKey(nil, keyNumber)), appendValue(nil, keyNumber), 0)
		if pipeline.Len() < pipelineLength && keyNumber < keyCount-1 {
			continue
		}
		if _, err := pipeline.Exec(ctx); err != nil {
			return nil, err
		}
	}
	return getWorkload{}, nil
}

func (getWorkload) newSender(int) sender { return &getSender{} }

func (getWorkload) checkResult(context.Context, *redis.Client) error { return nil }

type getSender struct {
	// keyNumbers has those of the current pipeline, of which answeredCount have their replies.
	keyNumbers    []int
	answeredCount int
	buffer        []byte
}

func (s *getSender) writeCommand(request *resp.Writer) {
	if s.answeredCount > 0 {
		s.keyNumbers = s.keyNumbers[:0]
		s.answeredCount = 0
	}
	keyNumber := rand.IntN(keyCount)
	s.keyNumbers = append(s.keyNumbers, keyNumber)
	s.buffer = appendKey(s.buffer[:0], keyNumber)
	request.WriteArrayHeader(2)
	request.WriteStrings("GET")
	request.WriteBulk(s.buffer)
}

func (s *getSender) checkReply(reader *bufio.Reader) error {
	s.buffer = append(appendValue(s.buffer[:0], s.keyNumbers[s.answeredCount]), "\r\n"...)
	s.answeredCount++
	if err := checkLine(reader, valueHeader); err != nil {
		return err
	}
	line, err := reader.ReadSlice('\n')
	if err == nil && !bytes.Equal(line, s.buffer) {
		return fmt.Errorf("value %q, expected %q", line, s.buffer)
	}
	return err
}

func (*getSender) finish(io.Writer, *bufio.Reader) error { return nil }
