package gateway

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

var differentialSeeds = flag.Uint64("differential-seeds", 6,
	"number of command sequences that are compared with a real server")

// startReferenceServer returns a connection to a new Valkey or Redis server.
func startReferenceServer(t *testing.T) *rawClient {
	directory := t.TempDir()
	server := exec.CommandContext(t.Context(), suite.RequireProgram(t, "valkey-server", "redis-server"), "--port", "0",
		"--unixsocket", "socket", "--save", "", suite.KeepValkeyEnvironment)
	server.Dir = directory
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	var socket net.Conn
	require.Eventually(t, func() bool {
		socket, _ = net.Dial("unix", filepath.Join(directory, "socket"))
		return socket != nil
	}, testTimeout, 10*time.Millisecond)
	return newRawClient(t, socket)
}

// commandTemplates are expanded word by word. A word that is a key of wordChoices is replaced by one
// of its choices, which may be several words or none.
var commandTemplates = []string{
	"GET key", "STRLEN key", "TYPE key", "MGET key key key", "EXISTS key key", "DEL key key", "UNLINK key", "GETDEL key",
	"SET key value", "SET key value setOption", "SET key value setOption setOption setOption", "SETNX key value",
	"GETSET key value",
	"SETEX key duration value", "PSETEX key duration value", "GETEX key getOption getOption",
	"INCR key", "DECR key", "INCRBY key value", "DECRBY key value",
	"EXPIRE key duration", "PEXPIRE key duration", "EXPIRE key duration existence", "PERSIST key",
	"SET key value PXAT time", "EXPIREAT key time existence", "PEXPIREAT key time existence",
	"TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key",
	"GET", "SET key", "INCRBY key", "NOSUCH key value", "PING value", "ECHO value", "SELECT badNumber", "EXEC", "DISCARD",
	"SCAN 0 COUNT badNumber",
}

// mixedTemplates are used only in mixed pipelines, because most of them end a batch.
var mixedTemplates = []string{
	"MSET key value key value", "MSET key value key", "MSETNX key value key value", "TOUCH key key", "UNWATCH",
	"APPEND key value", "SETRANGE key offset value", "GETRANGE key offset offset", "RENAME key key", "RENAMENX key key",
	"EVALSHA 0000000000000000000000000000000000000000 0", "EVAL return badNumber", "EVAL return 2 key",
	"SCRIPT LOAD return", "SCRIPT EXISTS value", "SCRIPT LOAD", "SCRIPT bogus",
}

// generateCommands returns one command, a transaction, or a script that runs commands.
func generateCommands(random *rand.Rand, templates []string) (commands [][]string) {
	addCommands := func(count int) {
		for range count {
			commands = append(commands, expandTemplate(random, templates[random.IntN(len(templates))]))
		}
	}
	switch random.IntN(12) {
	case 0:
		// No interference both creates and deletes a key, which only the reference server would notice.
		commands = append(commands, expandTemplate(random, "WATCH key key"))
		commands = append(commands, expandTemplate(random, "interference"))
		fallthrough
	case 1:
		commands = append(commands, []string{"MULTI"})
		addCommands(random.IntN(6))
		// The gateway refuses SCAN in a transaction.
		commands = slices.DeleteFunc(commands, func(command []string) bool { return command[0] == "SCAN" })
		return append(commands, []string{"EXEC"})
	case 2, 3:
		addCommands(1 + random.IntN(4))
		var calls []string
		for _, command := range commands {
			if entry := findCommand([]byte(command[0])); entry == nil || entry.flags&notInScript == 0 {
				calls = append(calls, "redis.pcall"+strings.NewReplacer("[]string{", "(", "}", ")").Replace(
					fmt.Sprintf("%#v", command)))
			}
		}
		return [][]string{append([]string{"EVAL", "return {" + strings.Join(calls, ", ") + "}", "1"},
			expandTemplate(random, "key")...)}
	}
	addCommands(1)
	return commands
}

// Durations either expire a key at once or outlast the test, so that no reply depends on timing.
var wordChoices = map[string][]string{
	"key": {"differential:0", "differential:1", "differential:2", "differential:3"},
	"value": {
		"0", "1", "-7", "text", "empty", "01", "+1", "-0", "1.5", "9223372036854775807", "-9223372036854775808",
		"9223372036854775808", "a\r\nb",
	},
	"offset":       {"0", "1", "3", "-1", "-3", "-100", "100", "x"},
	"interference": {"GET key", "SET key value", "SETNX key value", "DEL key", "INCR key", "PERSIST key"},
	"badNumber":    {"-1", "x", "1.5", "9223372036854775808"},
	"duration": {
		"5000000", "7000000", "5000000", "0", "-5", "badNumber", "9223372036854775807", "9223372036854775",
		"-9223372036854775808",
	},
	"time":      {"1", "0", "-5", "9000000000000", "9000000000499", "9000000000500", "9223372036854775807", "badNumber"},
	"setOption": {"", "NX", "xx", "GET", "GET", "KEEPTTL", "expiry", "expiry", "bogus"},
	"getOption": {"", "", "PERSIST", "EX 5000000", "px 7000000", "EXAT 9000000000000", "PXAT 1", "KEEPTTL"},
	"expiry":    {"EX duration", "px duration", "EXAT time", "PXAT time"},
	"existence": {"", "NX", "xx", "NX XX", "GT LT", "bogus"},
	"order":     {"GT", "lt", "XX GT", "LT XX", "NX GT"},
}

func expandTemplate(random *rand.Rand, template string) (words []string) {
	for word := range strings.SplitSeq(template, " ") {
		if choices := wordChoices[word]; choices != nil {
			words = append(words, expandTemplate(random, choices[random.IntN(len(choices))])...)
		} else if word == "empty" {
			words = append(words, "")
		} else if word != "" {
			words = append(words, word)
		}
	}
	return words
}

// generatePipeline makes each third pipeline a mixed one. Each tenth of those is long, so that it combines commands.
func generatePipeline(random *rand.Rand, templates []string, round int) (pipeline [][]string) {
	count := 1 + random.IntN(40)
	if round%30 == 0 {
		count = 400
	}
	for range count {
		if isMixed := round%3 == 0; isMixed {
			pipeline = append(pipeline, generateCommands(random, slices.Concat(templates, mixedTemplates))...)
		} else {
			pipeline = append(pipeline, expandTemplate(random, templates[random.IntN(len(templates))]))
		}
	}
	return pipeline
}

func testDifferential(t *testing.T, address string) {
	reference := startReferenceServer(t)
	gateway := dial(t, address)
	templates := append(slices.Clone(commandTemplates), "PEXPIREAT key time order", "EXPIREAT key time order")
	if strings.HasPrefix(reference.runCommand("DELIFEQ", "a", "b"), ":") {
		templates = append(templates, "DELIFEQ key value", "SET key value IFEQ value setOption",
			"SET key value setOption IFEQ value")
	}
	for seed := range *differentialSeeds {
		random := rand.New(rand.NewPCG(seed, 0))
		for _, c := range []*rawClient{reference, gateway} {
			c.runCommand("HELLO", strconv.Itoa(2+int(seed%2)))
			c.runCommand(append([]string{"DEL"}, wordChoices["key"]...)...)
		}
		for round := range 150 {
			pipeline := generatePipeline(random, templates, round)
			start := time.Now()
			reference.writeText(encodeCommands(pipeline...))
			gateway.writeText(encodeCommands(pipeline...))
			for index := range pipeline {
				expected := translateReply(reference.readReply())
				actual := gateway.readReply()
				// The servers run a command at times that differ by at most the duration of its pipeline so far.
				if !isSameReply(pipeline[:index+1], expected, actual, time.Since(start)+clockTolerance) {
					require.Equal(t, expected, actual, "seed %d, after %q", seed, pipeline[:index+1])
				}
			}
			alignExpiryTimes(t, reference, gateway, time.Since(start)+clockTolerance)
		}
	}
	compareScripts(t, reference, gateway)
	compareScans(t, reference, gateway)
}

// alignExpiryTimes requires that the expiry times of each key differ by at most maxSkew, and then makes them equal. So
// a slow pipeline widens the tolerance of no later one.
func alignExpiryTimes(t *testing.T, reference, gateway *rawClient, maxSkew time.Duration) {
	for _, key := range wordChoices["key"] {
		expected := reference.runCommand("PEXPIRETIME", key)
		actual := gateway.runCommand("PEXPIRETIME", key)
		require.True(t, isSameElement("PEXPIRETIME", expected, actual, maxSkew), "%s: expected %q, actual %q, tolerance %s",
			key, expected, actual, maxSkew)
		if expected != actual {
			require.Equal(t, ":1\r\n", reference.runCommand("PEXPIREAT", key, strings.Trim(actual, ":\r\n")))
		}
	}
}

// redisTexts are the parts of the replies of Redis 7 that Valkey has changed.
var (
	redisTexts = strings.NewReplacer(
		" Please use EVAL.", "", "calling Redis command", "calling command",
		"Unknown Redis command called", "Unknown command 'NOSUCH' called", // The gateway adds the name.
		"Unknown command called", "Unknown command 'NOSUCH' called",
		"this redis lib call", "this call", "Lua redis lib command", "Command",
	)
	redisScriptName = regexp.MustCompile(`script: [0-9a-f]{40},`)
)

// translateReply returns what Valkey 9.1 replies where the reference server has sent reply.
func translateReply(reply string) string {
	return redisScriptName.ReplaceAllString(redisTexts.Replace(reply), "script:")
}

// listRepliedCommands returns the names of the commands whose replies make up the reply to the last of commands.
func listRepliedCommands(commands [][]string) (names []string) {
	last := commands[len(commands)-1]
	switch last[0] {
	case "EXEC":
		for index := len(commands) - 2; index >= 0 && commands[index][0] != "MULTI"; index-- {
			names = append(names, commands[index][0])
		}
		slices.Reverse(names)
	case "EVAL":
		for _, call := range strings.Split(last[1], `redis.pcall("`)[1:] {
			name, _, _ := strings.Cut(call, `"`)
			names = append(names, name)
		}
	}
	return names
}

// isSameReply compares the replies to the last of commands.
func isSameReply(commands [][]string, expected, actual string, maxSkew time.Duration) bool {
	names := listRepliedCommands(commands)
	header := fmt.Sprintf("*%d\r\n", len(names))
	if !strings.HasPrefix(expected, header) || !strings.HasPrefix(actual, header) || len(names) == 0 {
		return isSameElement(commands[len(commands)-1][0], expected, actual, maxSkew)
	}
	expectedElements := bufio.NewReader(strings.NewReader(expected[len(header):]))
	actualElements := bufio.NewReader(strings.NewReader(actual[len(header):]))
	return !slices.ContainsFunc(names, func(name string) bool {
		expectedElement, _ := readReply(expectedElements)
		actualElement, _ := readReply(actualElements)
		return !isSameElement(name, expectedElement, actualElement, maxSkew)
	})
}

// clockTolerance covers the rounding to seconds, and the difference between a group's log time and the system clock.
const clockTolerance = 5 * time.Second

// isSameElement compares exactly, except that expiry times that depend on when a command ran may differ by maxSkew.
func isSameElement(name, expected, actual string, maxSkew time.Duration) bool {
	seconds := int64(maxSkew.Seconds())
	tolerance := map[string]int64{
		"TTL":         seconds,
		"EXPIRETIME":  seconds,
		"PTTL":        maxSkew.Milliseconds(),
		"PEXPIRETIME": maxSkew.Milliseconds(),
	}[name]
	expectedNumber, _ := strconv.ParseInt(strings.Trim(expected, ":\r\n"), 10, 64)
	actualNumber, _ := strconv.ParseInt(strings.Trim(actual, ":\r\n"), 10, 64)
	isFixedTime := strings.HasSuffix(name, "TIME") && strings.HasPrefix(expected, ":9000000000")
	if tolerance == 0 || expectedNumber <= 0 || actualNumber <= 0 || isFixedTime {
		return expected == actual
	}
	return max(expectedNumber-actualNumber, actualNumber-expectedNumber) <= tolerance
}

// compareScripts compares the replies to the scripts of testdata/scripts.txt, in both versions of the protocol.
func compareScripts(t *testing.T, reference, gateway *rawClient) {
	scripts, err := os.ReadFile("testdata/scripts.txt")
	require.NoError(t, err)
	for _, protocol := range []string{"3", "2"} {
		reference.runCommand("HELLO", protocol)
		gateway.runCommand("HELLO", protocol)
		for source := range strings.Lines(string(scripts)) {
			if source[0] != '#' {
				command := []string{"EVAL", strings.TrimSpace(source), "1", "differential:0", "010", "2.5"}
				assert.Equal(t, translateReply(reference.runCommand(command...)), gateway.runCommand(command...), source)
			}
		}
	}
}

// compareScans compares the keys that random glob patterns select.
func compareScans(t *testing.T, reference, gateway *rawClient) {
	random := rand.New(rand.NewPCG(0, 0))
	generateText := func(alphabet string) string {
		text := "glob:"
		for range 1 + random.IntN(5) {
			text += string(alphabet[random.IntN(len(alphabet))])
		}
		return text
	}
	for range 100 {
		key := generateText(`abc-]^*\`)
		require.Equal(t, reference.runCommand("SET", key, ""), gateway.runCommand("SET", key, ""))
	}
	listKeys := func(c *rawClient, pattern string) (keys []string) {
		for cursor := "0"; ; {
			lines := strings.Split(c.runCommand("SCAN", cursor, "MATCH", pattern, "COUNT", "60"), "\r\n")
			for index := 5; index < len(lines); index += 2 {
				keys = append(keys, lines[index])
			}
			cursor = lines[2]
			if cursor == "0" {
				return keys
			}
		}
	}
	for range 100 * *differentialSeeds {
		pattern := generateText(`abc-[[]^**?\`)
		require.ElementsMatch(t, listKeys(reference, pattern), listKeys(gateway, pattern), "pattern %q", pattern)
	}
}
