package script

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

// counterHost has the counter "c". It records every other command, and the stored values for which a run holds.
type counterHost struct {
	value              int64
	commands           []string
	needsValue         bool
	minShift, maxShift int64
	reply              *int64
}

func (h *counterHost) RequireValue()           { h.needsValue = true }
func (h *counterHost) RecordReply(value int64) { h.reply = &value }

func (h *counterHost) RequireSameSide(value, boundary int64) {
	if value < boundary {
		h.maxShift = min(h.maxShift, boundary-1-value)
	} else {
		h.minShift = max(h.minShift, boundary-value)
	}
}

func (h *counterHost) RunCommand(arguments [][]byte) ([]byte, error) {
	reply, counter, _ := h.RunCounterCommand(arguments)
	if counter != nil {
		h.needsValue = true
		return reply, nil
	}
	h.commands = append(h.commands, fmt.Sprintf("%q", arguments))
	return []byte("+OK\r\n"), nil
}

func (h *counterHost) RunCounterCommand(arguments [][]byte) ([]byte, Counter, error) {
	switch string(arguments[0]) {
	case "GET":
		text := strconv.FormatInt(h.value, 10)
		return fmt.Appendf(nil, "$%d\r\n%s\r\n", len(text), text), h, nil
	case "DECR":
		h.value--
		return fmt.Appendf(nil, ":%d\r\n", h.value), h, nil
	}
	return nil, nil, nil
}

func runOnCounter(t *testing.T, engine *Engine, source string, value int64) (*counterHost, string) {
	t.Helper()
	compiled, err := engine.Load([]byte(source))
	require.NoError(t, err, source)
	host := &counterHost{value: value, minShift: math.MinInt64, maxShift: math.MaxInt64}
	var output resp.Writer
	require.NoError(t, engine.Run(&Call{Script: compiled, Host: host, Timeout: time.Minute}, &output), source)
	return host, string(output.Buffer)
}

func newCounterEngine() *Engine {
	return NewEngine(Config{Budget: budget.New(1<<30, func() int { return 0 }), CacheBytes: 1 << 20, Concurrency: 1})
}

func TestCommonCheckoutsHoldForAnIntervalOfStocks(t *testing.T) {
	t.Parallel()
	engine := newCounterEngine()
	for _, source := range []string{
		"if tonumber(redis.call('GET', 'c')) < 1 then return -1 end redis.call('DECR', 'c') return 0",
		"if tonumber(redis.call('GET', 'c') or 0) <= 0 then return -1 end return redis.call('DECR', 'c')",
		"local s = redis.call('GET', 'c') if not s or 1 > tonumber(s) then return 'only ' .. s end redis.call('DECR', 'c')",
		"local s = redis.pcall('GET', 'c') s = tonumber(s) if s ~= nil and s >= .5 then return (redis.call('DECR', 'c')) end",
		"local left = redis.call('DECR', 'c') if left < 0 then error(left) end return left",
	} {
		host, _ := runOnCounter(t, engine, source, 100)
		require.False(t, host.needsValue, source)
		require.Equal(t, int64(-99), host.minShift, source)
		require.Equal(t, int64(math.MaxInt64), host.maxShift, source)
	}
}

// drawCounterExpression returns an expression that may use the counter in any way.
func drawCounterExpression(random *rand.Rand, depth int) string {
	forms := []string{
		"redis.call('GET', 'c')", "tonumber(redis.call('GET', 'c'))", "redis.call('DECR', 'c')", "a", "b", "a", "b",
		"3", "2.5", "'4'", "nil", "false", "(0/0)", "(1/0)",
	}
	if depth > 0 && random.IntN(4) > 0 {
		forms = []string{
			"(@ < @)", "(@ <= @)", "(@ > @)", "(@ >= @)", "(@ == @)", "(@ ~= @)", "(@ < 4)", "(2 <= @)", "(@ == 3)", "(@ > 1.5)",
			"(@ or @)", "(@ and @)", "(not @)", "tonumber(@)", "tonumber(@)", "(@)", "tonumber(@, 16)", "tostring(@)",
			"(@ + 1)", "(-@)", "(@ .. '')", "#(@)", "type(@)", "rawequal(@, 3)", "({@})[1]", "({[3] = 7})[@]", "({x = @}).x",
			"select(2, pcall(redis.call, 'GET', 'c'))", "select(2, pcall(function() return @ end))", "identity(@)",
			"(function() return a end)()", "(function() return b < 3 end)()",
			"(function(tonumber) return tonumber(@) end)(type)",
			"(function() return redis.call('DECR', 'c') end)()", "cjson.encode(@)", "(@ and 1 or 1) + 2", "(@):len()",
		}
	}
	expression := forms[random.IntN(len(forms))]
	for range strings.Count(expression, "@") {
		expression = strings.Replace(expression, "@", drawCounterExpression(random, depth-1), 1)
	}
	return expression
}

func drawCounterScript(random *rand.Rand) string {
	statements := []string{
		"local a = @", "local a, b = @, @", "a = @", "a, b = @, @", "t.x = @", "redis.call('DECR', 'c')",
		"redis.call('SET', @)",
		"if @ then redis.call('SET', 'then') else redis.call('SET', 'else') end", "if @ then return @ end",
		"while @ do redis.call('SET', 'loop') break end", "repeat local b = @ until b or true", "if @ then error(@) end",
		"for index = 1, @ do redis.call('SET', index) if index > 5 then break end end",
	}
	source := "local function identity(x) return x end local t = {} " +
		"local a = redis.call('GET', 'c') local b = tonumber(a)\n"
	for range random.IntN(4) {
		source += statements[random.IntN(len(statements))] + ";\n"
	}
	source += []string{"return @", "return @, @", "return {@, t.x}", "return t.x"}[random.IntN(4)]
	for range strings.Count(source, "@") {
		source = strings.Replace(source, "@", drawCounterExpression(random, random.IntN(3)), 1)
	}
	return source
}

// The model of a commit with bounds: each stored value within them gives the same commands, the same change of the
// counter, and the same reply apart from its shift.
func TestRunHasTheSameEffectsOnEachValueOfItsInterval(t *testing.T) {
	t.Parallel()
	engine := newCounterEngine()
	random := rand.New(rand.NewPCG(1, 2))
	boundedCount := 0
	shiftedReplyCount := 0
	for range 4000 {
		source := drawCounterScript(random)
		stored := random.Int64N(8) - 1
		first, firstReply := runOnCounter(t, engine, source, stored)
		if first.needsValue {
			continue
		} else if first.minShift > math.MinInt64 || first.maxShift < math.MaxInt64 {
			boundedCount++
		}
		for shift := max(first.minShift, -12); shift <= min(first.maxShift, 12); shift++ {
			second, reply := runOnCounter(t, engine, source, stored+shift)
			expectedReply := firstReply
			if first.reply != nil {
				expectedReply = fmt.Sprintf(":%d\r\n", *first.reply+shift)
				shiftedReplyCount++
			}
			require.Equal(t, expectedReply, reply, "%s\nvalues %d and %d", source, stored, stored+shift)
			require.Equal(t, first.commands, second.commands, "%s\nvalues %d and %d", source, stored, stored+shift)
			require.Equal(t, first.value+shift, second.value, "%s\nvalues %d and %d", source, stored, stored+shift)
		}
	}
	require.Greater(t, boundedCount, 100)
	require.Greater(t, shiftedReplyCount, 100)
}

func TestLargeCounterNeedsItsValue(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"return tonumber(redis.call('GET', 'c')) > 0", "redis.call('DECR', 'c')"} {
		host, _ := runOnCounter(t, newCounterEngine(), source, 1<<60)
		require.True(t, host.needsValue, source)
	}
}
