package script

import (
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const testTimeout = time.Minute

var errHost = errors.New("the host stopped the script")

// echoHost replies with its arguments, except to the commands FAIL and STOP.
type echoHost struct{ output resp.Writer }

func (h *echoHost) RunCommand(arguments [][]byte) ([]byte, error) {
	h.output.Buffer = h.output.Buffer[:0]
	switch string(arguments[0]) {
	case "STOP":
		return nil, errHost
	case "FAIL":
		h.output.WriteError("ERR failed")
	default:
		h.output.WriteArrayHeader(len(arguments))
		for _, argument := range arguments {
			h.output.WriteBulk(argument)
		}
	}
	return h.output.Buffer, nil
}

// newTestEngine returns an engine with one sandbox, which all its scripts share.
func newTestEngine(budgetBytes int) *Engine {
	return NewEngine(Config{Budget: budget.New(budgetBytes, func() int { return 0 }), CacheBytes: 1 << 20, Concurrency: 1})
}

// runSource returns the reply with a space for each CRLF.
func runSource(
	t testing.TB, engine *Engine, timeout time.Duration, source string, arguments ...string,
) (reply string, err error) {
	compiled, err := engine.Load([]byte(source))
	require.NoError(t, err, source)
	call := &Call{Script: compiled, Host: &echoHost{}, Timeout: timeout}
	for _, argument := range arguments {
		call.Arguments = append(call.Arguments, []byte(argument))
	}
	var output resp.Writer
	err = engine.Run(call, &output)
	require.Equal(t, engine.cachedBytes, engine.config.Budget.Used(), "the run did not release its memory")
	return strings.TrimSpace(strings.ReplaceAll(string(output.Buffer), "\r\n", " ")), err
}

func requireReplies(t *testing.T, replies map[string]string) {
	engine := newTestEngine(1 << 30)
	for source, expected := range replies {
		actual, err := runSource(t, engine, testTimeout, source, "010")
		require.NoError(t, err, source)
		require.Regexp(t, "^"+expected+"$", actual, source)
	}
}

// The replies are those of Valkey 9.1 on amd64.
func TestConversionsOfNumbersThatAreOutOfRange(t *testing.T) {
	requireReplies(t, map[string]string{
		`return #string.format('%c', 2^31 + 65)`:                            ":0",
		`return string.format('%x,%u,%x', 2^64 + 2^20, 2^64 * 1.25, 1 / 0)`: `\$5 0,0,0`,
		`return bit.tobit('nan')`:                                           ":0",
	})
}

// Each expression is true in Valkey 9.1 on amd64.
func TestUnusualNumeralsAreParsedAsInValkey(t *testing.T) {
	for _, expression := range []string{
		`tonumber(zeros .. '1') == 1`, `tonumber('1' .. zeros .. 'e-' .. #zeros) == 1`,
		`tonumber('-0x.' .. zeros .. '1p' .. 4 * #zeros) == -1 / 16`, `tonumber('1e1' .. zeros) == 1 / 0`,
		`tonumber('9007199254740993.' .. zeros .. '1') == 2^53 + 2`, `cjson.decode('1.' .. zeros) == 1`,
		`not pcall(cjson.decode, '.5')`, `table.concat(cjson.decode('[nan,-Infinity,0x10]'), ' ') == 'nan -inf 16'`,
		`not pcall(string.format, '%-+ #005d', 1)`, `0x1p4 == 16`, `0x1p9999 == 1 / 0`, `tonumber('f\0z', 16) == 15`,
		`bit.tobit('nan(010)') == 8`, `bit.tobit(math.log(-1)) == 0`, `math.sin(1 / 0) .. math.acos(2) == '-nannan'`,
		`math.fmod(1, 0) .. (-1)^0.5 .. (0 / 0)^1 == '-nan-nannan'`,
	} {
		t.Run(expression, func(t *testing.T) {
			requireReplies(t, map[string]string{`local zeros = ('0'):rep(2e5) return ` + expression: ":1"})
		})
	}
	_, err := newTestEngine(1 << 30).Load([]byte(`if 1then return 1 end`))
	require.ErrorContains(t, err, "malformed number near '1then'")
}

// Each expression is true in Valkey 9.1 with glibc 2.36 on amd64.
func TestPlatformDependentNumbersMatchValkey(t *testing.T) {
	for _, expression := range []string{
		`math.sin(0.9478274870593494) == 0.81214987216066847`, `math.sin(1e22) == -0.85220084976718879`,
		`math.cos(math.pi / 2) == 6.123233995736766e-17`, `math.tan(math.pi / 2) == 16331239353195370`,
		`math.acos(0.99999999) == 0.00014142135671046477`, `math.atan2(-1e-300, -1e300) == -math.pi`,
		`tostring(0) .. -0 == '00'`, `tostring(-0) .. 0 == '-0-0'`, `0 * tonumber(-0) .. -0 == '0-0'`,
		`(0 and -0) .. 0 == '-0-0'`, `(function() return -0 end)() .. 0 == '-00'`,
		`math.fmod('nan', '-nan') .. math.fmod('-nan', 'nan') .. math.fmod('-nan(5)', 'nan') == 'nannan-nan'`,
	} {
		requireReplies(t, map[string]string{"return " + expression: ":1"})
	}
}

func TestLineBreakBeforeACallIsAcceptedOnlyAtTheStartOfAField(t *testing.T) {
	for source, isValid := range map[string]bool{
		"return {g(a, f\n(1))}": false, "return {function() return a, f\n(1) end}": false,
		"return {function() a(); f\n(1) end}": false, "return {g(a), f\n(1)}": true,
		"return {function() if a then end for b in c do end end; f\n(1)}": true, "return g(t[{a, f\n(1)}])": true,
	} {
		_, err := newTestEngine(1 << 30).Load([]byte(source))
		require.Equal(t, isValid, err == nil, "%q: %v", source, err)
	}
}

// The differential tests compare many more with a real server.
func TestLanguage(t *testing.T) {
	requireReplies(t, map[string]string{
		`local a, b = 1, 2 a, b = b, a return a * 10 + b`:                               ":21",
		`local n = 0 local function f() n = n + 1 end pcall(error, "x") f() return n`:   ":1",
		`local f = tostring local f = function(x) return f(x) .. "!" end return f(1)`:   `\$2 1!`,
		`local function f(a) local b = 5 a = math.abs(a) return a + b end return f(-1)`: ":6",
		`local n = 0 for i = 1, ARGV[1] do n = i end return n`:                          ":10",
		`return {010, ARGV[1] + 0, tonumber("1e3")}`:                                    `\*3 :10 :10 :1000`,
		`return #{1, x = math.abs(1)}`:                                                  ":1",
		`return #{` + strings.Repeat("0, ", 50) + `unpack({1, 2})}`:                     ":52",
		`return #{` + strings.Repeat("0, ", 50) + `1}`:                                  ":51",
		`return ({` + strings.Repeat("7, ", 50) + `x = math.abs(1)})[1]`:                ":7",
		`return 0.1 + 0.2 .. ""`:                                                        `\$3 0.3`,
		`return ("\255a"):upper() == "\255A"`:                                           ":1",
	})
}

func TestCommands(t *testing.T) {
	requireReplies(t, map[string]string{
		`return redis.call("a", 1, 0.5)`:              `\*3 \$1 a \$1 1 \$3 0.5`,
		"\nredis.call('FAIL')":                        "-ERR failed script: on @user_script:2.",
		`return redis.pcall("FAIL").err`:              `\$10 ERR failed`,
		`return select(2, pcall(redis.call, "FAIL"))`: `\$10 ERR failed`,
	})
	reply, err := runSource(t, newTestEngine(1<<30), testTimeout, `pcall(redis.pcall, "STOP") return 1`)
	require.ErrorIs(t, err, errHost)
	require.Empty(t, reply)
}

func TestSandbox(t *testing.T) {
	replies := map[string]string{
		`return getmetatable("") or getmetatable(_G) or getmetatable(string)`: `\$-1`,
		`return rawget(string, "dump") or next(_G)`:                           `\$-1`,
		`setmetatable(1, {})`:          "-ERR .*table expected.*",
		`setmetatable(cjson.null, {})`: "-ERR .*table expected.*",
		`("x").y = 1`:                  "-ERR .*attempt to index a string value.*",
	}
	for name := range strings.FieldsSeq("os io debug package require module load loadstring loadfile dofile print " +
		"getfenv setfenv coroutine channel collectgarbage newproxy _printregs") {
		replies["return "+name] = "-ERR .*nonexistent global variable '" + name + "'.*"
	}
	for _, source := range []string{
		`x = 1`, `redis = 1`, `_G.x = 1`, `function f() end`, `string.len = nil`, `function redis.call() end`,
		`function string:f() end`, `local a a, math.pi = 1, 3`, `rawset(_G, "x", 1)`, `rawset(cjson, "x", 1)`,
		`table.insert(table, 1)`, `setmetatable(redis, {})`, `setmetatable({}, {__newindex = math}).pi = 3`,
	} {
		replies[source] = "-ERR .*Attempt to modify a readonly table.*"
	}
	requireReplies(t, replies)
}

func TestRunsShareNoState(t *testing.T) {
	engine := newTestEngine(1 << 30)
	const source = `local draw = math.random(1e9) math.randomseed(7) ARGV[#ARGV + 1] = "x" redis.setresp(3)
		return {draw, #ARGV, false}`
	first, err := runSource(t, engine, testTimeout, source)
	require.NoError(t, err)
	second, _ := runSource(t, engine, testTimeout, source)
	require.Equal(t, first, second)
	reply, _ := runSource(t, engine, testTimeout, "return false")
	require.Equal(t, "$-1", reply)
}

func TestTimeLimit(t *testing.T) {
	engine := newTestEngine(1 << 30)
	for _, source := range []string{
		`while true do end`,
		`while true do pcall(function() while true do end end) end`,
		`xpcall(function() while true do end end, function() while true do end end)`,
		`local function f() return f() end f()`,
		`return (("a"):rep(1000)):find(("a*"):rep(20) .. "b")`,
		`return (("("):rep(1e6)):find("%b()")`,
		`table.insert({}, -2e9, 1) while true do end`,
	} {
		_, err := runSource(t, engine, 10*time.Millisecond, source)
		require.ErrorIs(t, err, ErrTimeLimit, source)
	}
	reply, err := runSource(t, engine, testTimeout, "return 1")
	require.NoError(t, err)
	require.Equal(t, ":1", reply)
}

// Each script must stop before it has allocated a small multiple of the limit, garbage included.
func TestMemoryLimit(t *testing.T) {
	suite.RequireFull(t)
	engine := newTestEngine(1 << 30)
	const large = `local s = ("x"):rep(1e6) `
	for _, source := range []string{
		`return ("x"):rep(2^40)`,
		`while true do pcall(string.rep, "x", 1e9) end`,
		`local s = "x" while true do s = s .. s end`,
		`local t = {} for i = 1, 1e9 do t[-i] = i end`,
		`local t = {} for i = 1, 1e9 do rawset(t, i + 0.5, i) end`,
		`local t while true do t = {t} end`,
		`local t while true do t = {t} t.x = 1 end`,
		`local t while true do t = {t} t[200000] = 1 end`,
		`local t while true do t = {t, [200000] = 1} end`,
		`local t while true do t = {t} table.insert(t, 200000, 1) end`,
		`local t while true do t = {t, unpack({}, 1, 15000)} end`,
		`local function f(...) local t while true do t = {t, ...} end end f(unpack({}, 1, 5000))`,
		`return #("%q"):format(("\0"):rep(3e7))`,
		`local f while true do local g = f f = function() return g end end`,
		`local t = {} for i = 1, 40 do t = {t, t} end return t`,
		`local t = {} for i = 1, 40 do t = {t, t} end return cjson.encode(t)`,
		`return cjson.decode("[" .. ("{},"):rep(1e6) .. "1]")`,
		large + `return s:gsub(".", s)`,
		large + `local t = {} for i = 1, 1000 do t[i] = s end return table.concat(t)`,
		large + `local t = {} for i = 1, 1000 do t[i] = s end return ("%s"):rep(1000):format(unpack(t))`,
		large + `local t = {} for i = 1, 1000 do t[i] = s end return redis.call(unpack(t))`,
		large + `local t = {} for i = 1, 1000 do t[i] = s:upper() end`,
		large + `local t = {} for i = 1, 1000 do t[i] = select(2, pcall(error, s)) end`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := runSource(t, engine, testTimeout, source)
		runtime.ReadMemStats(&after)
		require.ErrorIs(t, err, ErrMemoryLimit, source)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(10*MaxAllocatedBytes), source)
	}
	_, err := runSource(t, newTestEngine(1<<20), testTimeout, large+large)
	require.ErrorIs(t, err, ErrNoMemory)
}

// One call of a library function converts 8 GB, and so must check the limits between its arguments.
func TestConversionsOfLongStringsAreLimited(t *testing.T) {
	engine := newTestEngine(1 << 30)
	const prefix = `local long, t = ("0"):rep(1e6), {} for i = 1, 8000 do t[i] = long end return `
	for _, name := range []string{"bit.bor", "math.max", "string.char"} {
		_, err := runSource(t, engine, testTimeout, prefix+name+"(unpack(t))")
		require.ErrorIs(t, err, ErrMemoryLimit, name)
	}
}

// The conversion of a string that is no number allocates nothing, so only the time limit stops it.
func TestConversionOfALongStringChecksTheTimeLimit(t *testing.T) {
	s := newSandbox(newTestEngine(1 << 30).config.Budget)
	s.isExpired.Store(true)
	require.NotPanics(t, func() { s.state.ConvertNumber(lua.LString("x")) })
	require.Panics(t, func() { s.state.ConvertNumber(lua.LString(strings.Repeat("0", 1e6) + "x")) })
}

func TestDepthLimits(t *testing.T) {
	requireReplies(t, map[string]string{
		`local function f() return 1 + f() end f()`:                     "-ERR .*stack overflow.*",
		`local function f() return assert(pcall(f)) end f()`:            "-ERR .*nested calls of pcall.*",
		`local function f() return ("x"):gsub(".", f) end f()`:          "-ERR .*stack overflow.*",
		`return unpack({}, 1, 1e8)`:                                     "-ERR .*overflow.*",
		`return ("a"):rep(500):find(("a?"):rep(500))`:                   "-ERR .*pattern too complex.*",
		`return cjson.decode(("["):rep(1e5))`:                           "-ERR .*too many nested.*",
		`local t = {} t[1] = t return t`:                                `(\*1 )+-ERR reached lua stack limit`,
		`local t = {} for i = 1, 2^18 + 1 do t[i] = true end return #t`: ":262145",
	})
	engine := newTestEngine(1 << 30)
	_, err := engine.Load([]byte("return " + strings.Repeat("{", 5000) + strings.Repeat("}", 5000)))
	require.ErrorContains(t, err, "syntax levels")
	_, err = engine.Load(make([]byte, MaxSourceSize+1))
	require.ErrorContains(t, err, "the limit is 65536")
}

func TestCacheEvictsTheLeastRecentlyUsed(t *testing.T) {
	engine := newTestEngine(1 << 30)
	var digests [][]byte
	for index := range 1000 {
		compiled, err := engine.Load(fmt.Append(nil, "return ", index))
		require.NoError(t, err)
		digests = append(digests, []byte(strings.ToUpper(compiled.Digest)))
		require.NotNil(t, engine.Find(digests[0]))
		require.LessOrEqual(t, engine.config.Budget.Used(), engine.config.CacheBytes)
	}
	require.Nil(t, engine.Find(digests[1]))
	engine.Flush()
	require.Nil(t, engine.Find(digests[0]))
	require.Zero(t, engine.config.Budget.Used())
}

func FuzzPattern(f *testing.F) {
	for _, pattern := range []string{"(a*)%1", "%b()", "%f[%w]%w+", "[^]a-c%]]-$", "^()(.?)", "[", "%", "(", ")", "%f"} {
		f.Add("aa(b)c]", pattern, "%1%0%")
	}
	engine := newTestEngine(1 << 30)
	f.Fuzz(func(t *testing.T, subject, pattern, template string) {
		_, err := runSource(t, engine, time.Second, `local subject, pattern, template = unpack(ARGV)
			for _ in subject:gmatch(pattern) do end
			subject:find(pattern, -3) subject:gsub(pattern, template) template:format(1, subject)`, subject, pattern, template)
		require.NotErrorIs(t, err, errInterpreterDefect)
	})
}

func FuzzJSON(f *testing.F) {
	for _, text := range []string{`{"a":[1,-2.5e3,true,null],"b":"\ud83d\ude00\n"}`, `"\`, `"\u12`, `[1,]`, `{"a"}`, ""} {
		f.Add(text)
	}
	engine := newTestEngine(1 << 30)
	f.Fuzz(func(t *testing.T, text string) {
		reply, err := runSource(t, engine, testTimeout, `assert(cjson.decode(cjson.encode(ARGV[1])) == ARGV[1], "changed")
			return {ok = cjson.encode(cjson.decode(ARGV[1]))}`, text)
		require.NotErrorIs(t, err, errInterpreterDefect)
		require.NotRegexp(t, "^-.*changed", reply)
		if encoded, isDecoded := strings.CutPrefix(reply, "+"); isDecoded {
			require.True(t, json.Valid([]byte(encoded)), encoded)
		}
	})
}

func BenchmarkStockScript(b *testing.B) {
	engine := newTestEngine(1 << 30)
	compiled, err := engine.Load([]byte(`local stock = tonumber(redis.call("GET", KEYS[1], 5)[3])
		if stock < tonumber(ARGV[1]) then return -1 end
		return redis.call("DECRBY", KEYS[1], ARGV[1])[3]`))
	require.NoError(b, err)
	call := &Call{
		Script: compiled, Keys: [][]byte{[]byte("stock")}, Arguments: [][]byte{[]byte("1")}, Host: &echoHost{},
		Timeout: testTimeout,
	}
	var output resp.Writer
	b.ReportAllocs()
	for b.Loop() {
		output.Buffer = output.Buffer[:0]
		require.NoError(b, engine.Run(call, &output))
	}
}

func TestHandlerRunsAtTheLimitOfNestedCalls(t *testing.T) {
	requireReplies(t, map[string]string{
		`local function f() return select(2, xpcall(f, function() return 7 end)) end return f()`: ":7",
	})
}
