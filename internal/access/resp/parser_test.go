package resp

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// parseStream parses stream as if it arrived in reads of readSize bytes.
func parseStream(stream string, readSize int) (commands [][]string, err error) {
	var parser Parser
	input := []byte(stream)
	for start, end := 0, 0; ; {
		arguments, size, err := parser.Parse(input[start:end])
		if size == 0 && (err != nil || end == len(input)) {
			return commands, err
		}
		if err != nil {
			commands = append(commands, []string{err.Error()})
		}
		start += size
		if size == 0 {
			end = min(end+readSize, len(input))
		}
		if len(arguments) > 0 {
			var command []string
			for _, argument := range arguments {
				command = append(command, string(argument))
			}
			commands = append(commands, command)
		}
	}
}

var validStreams = map[string][][]string{
	"*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n*1\r\n$0\r\n\r\n":  {{"GET", "a\r\nb"}, {""}},
	"*0\r\n*-1\r\n\r\n  PING \t x\nPING\r\n*1\r\n$4\r\nPI": {{"PING", "x"}, {"PING"}},
	`SET "a b\x41\n\"\xZ" 'it\'s \n' "" a"b c"` + "\r\n":   {{"SET", "a bA\n\"xZ", `it's \n`, "", "ab c"}},
}

func TestValidStreams(t *testing.T) {
	for stream, expected := range validStreams {
		for _, readSize := range []int{1, 3, len(stream)} {
			commands, err := parseStream(stream, readSize)
			require.NoError(t, err)
			require.Equal(t, expected, commands)
		}
	}
}

func TestInvalidStreamsAreRefusedBeforeTheirPayload(t *testing.T) {
	for stream, expected := range map[string]string{
		"*x\r\n":                           "invalid multibulk length",
		"*1\n":                             "invalid multibulk length",
		"*2147483648\r\n":                  "invalid multibulk length",
		"*" + strings.Repeat("1", 30):      "invalid multibulk length",
		"*1\r\n:1\r\n":                     "expected '$', got ':'",
		"*1\r\n$-1\r\n":                    "invalid bulk length",
		"*1\r\n$9223372036854775807\r\n":   "invalid bulk length",
		"*1\r\n$536870913\r\n":             "invalid bulk length",
		"*1\r\n$1\r\nabc":                  "invalid CRLF",
		"GET \"a\r\n":                      "unbalanced quotes",
		"GET \"a\\\n":                      "unbalanced quotes",
		"GET 'a'b\r\n":                     "unbalanced quotes",
		strings.Repeat("a", maxInlineSize): "too big inline request",
	} {
		_, err := parseStream(stream, 7)
		require.ErrorContains(t, err, expected)
	}
}

func TestOversizedCommandsAreDiscarded(t *testing.T) {
	var stream Writer
	for _, command := range [][]string{
		{"SET", "a", strings.Repeat("*", maxCommandSize), "NX"}, {"PING"}, make([]string, maxArgumentCount+1), {"PING"},
	} {
		stream.WriteArrayHeader(len(command))
		stream.WriteStrings(command...)
	}
	expected := [][]string{{errCommandSize.Error()}, {"PING"}, {errArgumentCount.Error()}, {"PING"}}
	for _, readSize := range []int{1, 5, 4096, len(stream.Buffer)} {
		commands, err := parseStream(string(stream.Buffer), readSize)
		require.NoError(t, err)
		require.Equal(t, expected, commands)
	}
}

func TestParseInteger(t *testing.T) {
	for text, expected := range map[string]bool{
		"0": true, "-1": true, "9223372036854775807": true, "-9223372036854775808": true,
		"": false, "-": false, "-0": false, "01": false, "+1": false, "1 1": false, "1_0": false, "--1": false,
		"9223372036854775808": false,
	} {
		_, isValid := ParseInteger([]byte(text))
		require.Equal(t, expected, isValid, text)
	}
}

// FuzzParser checks that the division into reads does not matter, and that parsed commands survive re-encoding.
func FuzzParser(f *testing.F) {
	for stream := range validStreams {
		f.Add(stream, uint8(0))
	}
	f.Fuzz(func(t *testing.T, stream string, readSize uint8) {
		expected, expectedError := parseStream(stream, len(stream))
		actual, err := parseStream(stream, 1+int(readSize))
		require.Equal(t, expectedError, err)
		require.Equal(t, expected, actual)
		var encoded Writer
		for _, command := range expected {
			encoded.WriteArrayHeader(len(command))
			encoded.WriteStrings(command...)
		}
		require.GreaterOrEqual(t, CountCommands([]byte(stream), len(stream)), len(expected))
		require.Equal(t, len(expected), CountCommands(encoded.Buffer, len(stream)))
		actual, err = parseStream(string(encoded.Buffer), 1+int(readSize))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestErrorTextCannotInjectAReply(t *testing.T) {
	var output Writer
	output.WriteError("ERR a\r\n+OK")
	require.Equal(t, 1, bytes.Count(output.Buffer, []byte("\n")))
}

func TestParsePairAcceptsExactlyOneCommand(t *testing.T) {
	const command = "*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n"
	arguments, isPair := ParsePair([]byte(command))
	require.True(t, isPair)
	require.Equal(t, [2][]byte{[]byte("GET"), []byte("a\r\nb")}, arguments)
	others := []string{
		command + "*", command + command, "GET a\r\n", "*2\r\n$3\r\nGET\r\n$-1\r\n", "*2\r\n$3\r\nGET\r\n:1\r\n",
	}
	for size := range command {
		others = append(others, command[:size])
	}
	for _, other := range others {
		_, isPair := ParsePair([]byte(other))
		require.False(t, isPair, "%q", other)
	}
}
