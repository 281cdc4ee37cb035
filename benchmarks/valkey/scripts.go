package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

const (
	stockKey     = "event/1/stock"
	seatPrefix   = "seat/"
	buyerPrefix  = "user/"
	initialStock = 1_000_000_000
	buyerCount   = 1_000_000

	stockScript = `local stock = tonumber(redis.call("GET", KEYS[1]))
if stock < tonumber(ARGV[1]) then return -1 end
return redis.call("DECRBY", KEYS[1], ARGV[1])`
	checkoutScript = `if tonumber(redis.call("GET", KEYS[1])) < 1 or redis.call("EXISTS", KEYS[2]) == 1 or
  tonumber(redis.call("GET", KEYS[3]) or "0") >= 1000 then return -1 end
redis.call("SET", KEYS[2], "buyer", "EX", 600)
redis.call("INCR", KEYS[3])
return redis.call("DECR", KEYS[1])`
	searchScript = `local sum = 0
for index = 1, tonumber(ARGV[2]) do sum = sum + tonumber(redis.call("GET", ARGV[1] .. index)) end
return sum`
	computeScript = `local sum = tonumber(redis.call("GET", KEYS[1]) or "0")
for index = 1, 10000 do sum = sum + index end
return redis.call("INCR", KEYS[1])`
	searchKeyCount = 100
)

// errNotApplied is a refusal, which an open loop may get.
var errNotApplied = errors.New("the script was not applied")

// scriptWorkload runs a script that returns an integer.
type scriptWorkload struct {
	source string
	// drawArguments returns the key count, the keys and the arguments of the next call of a connection.
	drawArguments func(connectionIndex int) []string
	// checkReplies gets the replies of each connection, in order.
	checkReplies func(ctx context.Context, client *redis.Client, replies [][]int64) error

	mutex   sync.Mutex
	replies [][]int64
}

// newStockWorkload sells the units of one stock.
func newStockWorkload(ctx context.Context, client *redis.Client, _ load) (workload, error) {
	arguments := []string{"1", stockKey, "1"}
	return &scriptWorkload{
		source:        stockScript,
		drawArguments: func(int) []string { return arguments },
		checkReplies:  checkSales,
	}, client.Set(ctx, stockKey, initialStock, 0).Err()
}

// checkSales checks that each unit that the stock lacks was sold once, and to each connection in order.
func checkSales(ctx context.Context, client *redis.Client, replies [][]int64) error {
	for index, stocks := range replies {
		if !slices.IsSortedFunc(stocks, func(left, right int64) int { return int(right - left) }) {
			return fmt.Errorf("the stock has risen for connection %d", index)
		}
	}
	stocks := slices.Concat(replies...)
	slices.Sort(stocks)
	remaining, err := client.Get(ctx, stockKey).Int64()
	for index, stock := range append(stocks, initialStock) {
		if stock != remaining+int64(index) {
			return errors.Join(fmt.Errorf("sale %d left %d units, and all sales %d", index, stock, remaining), err)
		}
	}
	return nil
}

// newCheckoutWorkload also takes a new seat for each sale, and counts it for a random buyer.
func newCheckoutWorkload(ctx context.Context, client *redis.Client, _ load) (workload, error) {
	var seatCount atomic.Int64
	infix := strconv.FormatUint(rand.Uint64(), 36) + "/" // Each measurement has new keys.
	sumValues := func(prefix string, count int, getNumber func(value string) int) (sum int, err error) {
		keys := make([]string, count)
		for index := range keys {
			keys[index] = prefix + infix + strconv.Itoa(index)
		}
		for chunk := range slices.Chunk(keys, 10_000) {
			values, err := client.MGet(ctx, chunk...).Result()
			if err != nil {
				return 0, err
			}
			for _, value := range values {
				text, _ := value.(string)
				sum += getNumber(text)
			}
		}
		return sum, nil
	}
	return &scriptWorkload{
		source: checkoutScript,
		drawArguments: func(int) []string {
			seat := seatPrefix + infix + strconv.FormatInt(seatCount.Add(1)-1, 10)
			return []string{"3", stockKey, seat, buyerPrefix + infix + strconv.Itoa(rand.IntN(buyerCount))}
		},
		checkReplies: func(ctx context.Context, client *redis.Client, replies [][]int64) error {
			seats, seatErr := sumValues(seatPrefix, int(seatCount.Load()), func(value string) int { return min(len(value), 1) })
			tickets, err := sumValues(buyerPrefix, buyerCount, func(value string) int {
				count, _ := strconv.Atoi(value)
				return count
			})
			if saleCount := len(slices.Concat(replies...)); seats != saleCount || tickets != saleCount {
				err = errors.Join(fmt.Errorf("%d sales took %d seats for %d tickets", saleCount, seats, tickets), err)
			}
			return errors.Join(seatErr, err, checkSales(ctx, client, replies))
		},
	}, client.Set(ctx, stockKey, initialStock, 0).Err()
}

// newSearchWorkload reads keys that the script does not declare.
func newSearchWorkload(ctx context.Context, client *redis.Client, _ load) (workload, error) {
	const prefix = "event/1/section/"
	var pairs []any
	for index := 1; index <= searchKeyCount; index++ {
		pairs = append(pairs, prefix+strconv.Itoa(index), index)
	}
	arguments := []string{"0", prefix, strconv.Itoa(searchKeyCount)}
	return &scriptWorkload{
		source:        searchScript,
		drawArguments: func(int) []string { return arguments },
		checkReplies: func(_ context.Context, _ *redis.Client, replies [][]int64) error {
			const expected = searchKeyCount * (searchKeyCount + 1) / 2
			if slices.ContainsFunc(slices.Concat(replies...), func(sum int64) bool { return sum != expected }) {
				return fmt.Errorf("a sum differs from %d", expected)
			}
			return nil
		},
	}, client.MSet(ctx, pairs...).Err()
}

// newComputeWorkload spends its time in the interpreter, and then counts in the key of its connection.
func newComputeWorkload(context.Context, *redis.Client, load) (workload, error) {
	prefix := fmt.Sprintf("event/%d/", rand.Uint64())
	return &scriptWorkload{
		source:        computeScript,
		drawArguments: func(connectionIndex int) []string { return []string{"1", prefix + strconv.Itoa(connectionIndex)} },
		checkReplies: func(_ context.Context, _ *redis.Client, replies [][]int64) error {
			for _, counts := range replies {
				for index, count := range counts {
					if count != int64(index+1) {
						return fmt.Errorf("success %d of a connection has the count %d", index+1, count)
					}
				}
			}
			return nil
		},
	}, nil
}

func (w *scriptWorkload) newSender(connectionIndex int) sender {
	return &scriptSender{workload: w, connectionIndex: connectionIndex}
}

func (w *scriptWorkload) checkResult(ctx context.Context, client *redis.Client) error {
	return w.checkReplies(ctx, client, w.replies)
}

type scriptSender struct {
	workload        *scriptWorkload
	connectionIndex int
	// digest is empty until the source has been sent.
	digest  string
	replies []int64
}

func (s *scriptSender) writeCommand(request *resp.Writer) {
	arguments := s.workload.drawArguments(s.connectionIndex)
	request.WriteArrayHeader(2 + len(arguments))
	if s.digest == "" {
		request.WriteStrings("EVAL", s.workload.source)
		s.digest = redis.NewScript(s.workload.source).Hash()
	} else {
		request.WriteStrings("EVALSHA", s.digest)
	}
	request.WriteStrings(arguments...)
}

func (s *scriptSender) checkReply(reader *bufio.Reader) error {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return err
	} else if bytes.HasPrefix(line, []byte("-ERR ")) {
		return fmt.Errorf("%w: %q", errNotApplied, line)
	}
	number, isValid := resp.ParseInteger(line[1:max(len(line)-2, 1)])
	if line[0] != ':' || !isValid {
		return fmt.Errorf("reply %q, expected an integer", line)
	}
	s.replies = append(s.replies, number)
	return nil
}

func (s *scriptSender) finish(io.Writer, *bufio.Reader) error {
	s.workload.mutex.Lock()
	defer s.workload.mutex.Unlock()
	s.workload.replies = append(s.workload.replies, s.replies)
	return nil
}
