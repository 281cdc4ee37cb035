package script

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var programCount = flag.Uint64("programs", 1000, "number of generated programs that are compared with a real server")

// referenceServer is a connection to a real Valkey or Redis.
type referenceServer struct {
	socket net.Conn
	reader *bufio.Reader
}

func startReferenceServer(t *testing.T) *referenceServer {
	path := suite.RequireProgram(t, "valkey-server", "redis-server")
	server := exec.CommandContext(t.Context(), path, "--port", "0", "--unixsocket", "socket", "--save", "",
		suite.KeepValkeyEnvironment)
	server.Dir = t.TempDir()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	var socket net.Conn
	require.Eventually(t, func() bool {
		socket, _ = net.Dial("unix", filepath.Join(server.Dir, "socket"))
		return socket != nil
	}, testTimeout, 10*time.Millisecond)
	t.Cleanup(func() { _ = socket.Close() })
	return &referenceServer{socket, bufio.NewReader(socket)}
}

// runSource returns the reply in the form of the function runSource.
func (r *referenceServer) runSource(t *testing.T, source string) string {
	_, err := fmt.Fprintf(r.socket, "*3\r\n$4\r\nEVAL\r\n$%d\r\n%s\r\n$1\r\n0\r\n", len(source), source)
	require.NoError(t, err)
	return strings.TrimSpace(strings.ReplaceAll(string(r.appendReply(t, nil)), "\r\n", " "))
}

func (r *referenceServer) appendReply(t *testing.T, reply []byte) []byte {
	line, err := r.reader.ReadString('\n')
	require.NoError(t, err)
	reply = append(reply, line...)
	count, _ := strconv.Atoi(strings.TrimSpace(line[1:]))
	if line[0] == '$' && count >= 0 {
		body := make([]byte, count+2)
		_, err := io.ReadFull(r.reader, body)
		require.NoError(t, err)
		return append(reply, body...)
	}
	for index := 0; line[0] == '*' && index < count; index++ {
		reply = r.appendReply(t, reply)
	}
	return reply
}

func TestScriptsMatchARealServer(t *testing.T) {
	reference := startReferenceServer(t)
	contents, err := os.ReadFile("testdata/scripts.txt")
	require.NoError(t, err)
	engine := newTestEngine(1 << 30)
	engine.config.CacheBytes = 16 << 20
	for source := range strings.Lines(string(contents) + "return #{" + strings.Repeat("1,", 26_000) + "}") {
		actual, err := runSource(t, engine, testTimeout, source)
		assert.NoError(t, err, "%.200s", source)
		assert.Equal(t, reference.runSource(t, source), actual, "%.200s", source)
	}
}

const (
	fieldOrderScript = `return cjson.encode({seat = 'A1', buyer = 'alice', price = 10, tags = {1, nil, 3}, [5] = true})`
	valkeyFieldOrder = `{"seat":"A1","price":10,"tags":[1,null,3],"buyer":"alice","5":true}`
)

func TestFieldsHaveValkeysOrder(t *testing.T) {
	requireReplies(t, map[string]string{fieldOrderScript: `\$67 ` + regexp.QuoteMeta(valkeyFieldOrder)})
}

func TestGeneratedProgramsMatchARealServer(t *testing.T) {
	suite.RequireFull(t)
	reference := startReferenceServer(t)
	engine := newTestEngine(1 << 30)
	// Redis hashes strings differently, so it is compared on tables without string keys.
	hasValkeysHash := strings.HasSuffix(reference.runSource(t, fieldOrderScript), valkeyFieldOrder)
	stringKeyReplacer := strings.NewReplacer("'3'", "3",
		"['x']", "[-1]", " x = ", " [-1] = ", " y = ", " [-2] = ", "'key' ..", "-2 -")
	for seed := range *programCount {
		source := generateProgram(seed)
		if !hasValkeysHash {
			source = stringKeyReplacer.Replace(source)
		}
		actual, err := runSource(t, engine, testTimeout, source)
		require.NoError(t, err, "seed %d", seed)
		require.True(t, strings.HasPrefix(actual, "*"), "seed %d returned no trace: %s", seed, actual)
		require.Equal(t, reference.runSource(t, source), actual, "seed %d:\n%s", seed, source)
	}
}

// The expected texts are those of Valkey 9.1. Redis 7.0 has others.
func TestNumberArgumentsHaveValkeysForm(t *testing.T) {
	requireReplies(t, map[string]string{
		`return table.concat(redis.call(1.2345678e-5, 1e19, 1e-6, 1e-7, 0.00012345678, 0.0012345678, 2^64, 12345.1234567,
			1e15, -1.5), " ")`: `\$\d+ 1.2345678e-5 1e\+19 0.000001 1e-7 1.2345678e-4 0.0012345678 18446744073709552000 ` +
			`1.23451234567e\+4 1000000000000000 -1.5`,
	})
}

// strconv prints other digits for each.
func TestNumberArgumentsHaveValkeysDigits(t *testing.T) {
	for _, expected := range []string{
		"5.4291090150273416", "0.0048844161380001494", "9.133401212173241e-4", "4.5245877511179283e-287",
		"27155255372832.063", "805797384494552.7", "-8209999999999999000000", "5590000000000001000000",
	} {
		requireReplies(t, map[string]string{"return redis.call(" + expected + ")[1]": `\$\d+ ` + regexp.QuoteMeta(expected)})
	}
}

func TestNumberArgumentsRoundTripAtEveryExponent(t *testing.T) {
	for power := math.SmallestNonzeroFloat64; !math.IsInf(power, 0); power *= 2 {
		for _, number := range []float64{power, power * 1.1, math.Nextafter(2*power, 0)} {
			parsed, err := strconv.ParseFloat(string(appendDouble(nil, number)), 64)
			require.NoError(t, err)
			require.Equal(t, math.Float64bits(number), math.Float64bits(parsed))
		}
	}
}

func TestSemicolonMustFollowAStatementOrAField(t *testing.T) {
	for source, isValid := range map[string]bool{
		`local a = 1;; return a`: false, `; return 1`: false, `do ; end`: false, `if x then ; end`: false,
		`if x then else --[[ c ]] ; end`: false, `repeat ; until 1`: false, `local function f(a, ...) ; end`: false,
		`local a = 1; return a;`: true, `do end;`: true, `local function f() f(); end;`: true, `return {{}; {}; ';;';}`: true,
		"local a = [[;;]] -- ;;\n;": true, `local function f() (f)(); end`: true,
	} {
		_, err := newTestEngine(1 << 30).Load([]byte(source))
		assert.Equal(t, isValid, err == nil, "%s: %v", source, err)
	}
}

// Valkey 9.1 compiles exactly the valid ones.
func TestSyntaxErrorsOfLua51AreRefused(t *testing.T) {
	for source, isValid := range map[string]bool{
		`return '\256'`: false, `return "a\\\999"`: false, `return '\\256', '\2550', '\0256', [[\256]] -- '\256'`: true,
		`return {1,,2}`: false, `return {1;,2}`: false, `return {1,;}`: false, `return {1,}, {',,';}`: true,
		`(f())`: false, `(f())()`: true, `return (f())`: true,
		"f\n(1)": false, "t:m -- c\n(1)": false, "f(1)\r(2)": false, "t[1] --[[\n]] (2)": false,
		"f 's'\n(1)": false, "f {{}}\n(1)": false, "local a = f\n(g)()": false, "local a f\n(1)": false,
		"local a, b\n(f)()": true, "local s = 's'\n(f)()": true, "local t = {f {}}\n(f)()": true, "f();\n(f)()": true,
		"function t.f\n(a)\n(f)() end": true, "return\n(1) +\n(2) and\n(3), f(\n(4))": true, "f [[\n]] (1)": true,
		"local n = 0x1p4\n(f)()": true, "local a = ...\n(f)()": true, "local a = nil\n(f)()": true,
		"return {f\n(1), g\n(2)}": true, "return {a = f\n(1)}": false,
	} {
		_, err := newTestEngine(1 << 30).Load([]byte(source))
		assert.Equal(t, isValid, err == nil, "%q: %v", source, err)
	}
}

func TestStackOverflowInATailCallIsAnError(t *testing.T) {
	requireReplies(t, map[string]string{
		`local function f(...) return f(` + strings.Repeat("1, ", 20) + `...) end return f()`: "-ERR .*overflow.*",
	})
}

type panickingHost struct{}

func (panickingHost) RunCommand([][]byte) ([]byte, error) { panic("defect") }

func TestDefectStopsTheScriptAndDiscardsItsSandbox(t *testing.T) {
	engine := newTestEngine(1 << 30)
	compiled, err := engine.Load([]byte(`pcall(redis.call, "GET") return 1`))
	require.NoError(t, err)
	var output resp.Writer
	call := &Call{Script: compiled, Host: panickingHost{}}
	isReusable, err := newSandbox(engine.config.Budget).run(call, testTimeout, &output)
	require.ErrorContains(t, err, "defect")
	require.False(t, isReusable)
	require.Empty(t, output.Buffer)
}
