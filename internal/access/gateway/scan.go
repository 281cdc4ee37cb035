package gateway

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	defaultScanCount = 10
	// maxMatchCost bounds the pattern's size times the page's keys, and so the time spent matching.
	maxMatchCost = 256 << 10
	// COUNT is a hint. Each page costs a quorum round, so the pages of a scan double up to maxGrownScanCount.
	maxGrownScanCount = 1024
)

type scanOptions struct {
	pattern []byte
	count   int64
	// isOtherType is set if TYPE names a type that no key has.
	isOtherType bool
}

// parseScanOptions returns the options, or the text of an error reply.
func parseScanOptions(words [][]byte) (options scanOptions, problem string) {
	options = scanOptions{pattern: []byte("*"), count: defaultScanCount}
	for pair := range slices.Chunk(words, 2) {
		switch name := getName(pair[0]); {
		case len(pair) < 2:
			return options, errorSyntax
		case name == "match":
			options.pattern = pair[1]
			if len(pair[1]) > wire.MaxKeySize {
				return options, "ERR the pattern exceeds " + strconv.Itoa(wire.MaxKeySize) + " bytes"
			}
		case name == "count":
			var isValid bool
			options.count, isValid = resp.ParseInteger(pair[1])
			if !isValid {
				return options, errorNotInteger
			} else if options.count < 1 {
				return options, errorSyntax
			}
		case name == "type":
			typeName := getName(pair[1])
			if !slices.Contains([]string{"string", "list", "set", "zset", "hash", "stream"}, typeName) {
				return options, "ERR unknown type name '" + truncateArgument(pair[1]) + "'"
			}
			options.isOtherType = typeName != "string"
		default:
			return options, errorSyntax
		}
	}
	return options, ""
}

func runScan(c *connection, arguments [][]byte) {
	cursor, err := strconv.ParseUint(string(arguments[1]), 10, 64)
	if err != nil {
		c.replyError("ERR invalid cursor")
		return
	}
	options, problem := parseScanOptions(arguments[2:])
	position := scanPosition{}
	// This precedes the search for the cursor, which may call every catalog node.
	if problem == "" && !c.waitForRate(1) {
		return
	}
	if problem == "" && cursor != 0 {
		position, problem = c.findScanPosition(cursor)
	}
	if problem != "" {
		c.replyError(problem)
		return
	}
	remaining := keyspace.PrefixSpan(getLiteralPrefix(options.pattern))
	remaining = remaining.Intersect(keyspace.Span{Start: []byte(position.resumeKey)})
	span, hasKeys := c.login.Prefixes.FindFirstOverlap(remaining)
	if !hasKeys || options.isOtherType {
		writeScanReply(c.reply(), 0, nil)
		return
	}
	count := max(options.count, min(2*int64(position.pageLimit), maxGrownScanCount))
	limit := min(count, wire.MaxScanLimit, int64(maxMatchCost/(len(options.pattern)+1)))
	c.login.Charge(users.CountScanOperations(int(limit))-1, c.server.platform.Monotonic())
	page := scanPage{pattern: options.pattern, limit: uint32(limit)}
	if len(span.End) > 0 {
		if next, found := c.login.Prefixes.FindFirstOverlap(keyspace.Span{Start: span.End, End: remaining.End}); found {
			page.nextStart = next.Start
		}
	}
	// A batch of its own orders the scan with the connection's commands on every key.
	c.pipeline.finishBatches()
	c.pipeline.queueOperation(&wire.Operation{
		Opcode: wire.OpScan, Flags: wire.FlagOmitValues, Key: span.Start, Value: span.End,
		Options: wire.Options{Limit: uint32(limit)},
	}, func(o *output, s *batchOperation) {
		page.writeReply(o, &c.server.cursors, s)
	})
	c.pipeline.finishBatches()
}

// scanPage is the request for one page.
type scanPage struct {
	pattern []byte
	limit   uint32
	// nextStart is where the scan continues after the page's span, in the user's next prefix. It is nil at the end.
	nextStart []byte
}

func (p scanPage) writeReply(o *output, cursors *cursorTable, s *batchOperation) {
	var keys [][]byte
	var resumeKey []byte
	err := s.err
	if err == nil {
		resumeKey, err = dispatch.VisitScanPage(s.result.Value, func(record *wire.Record) {
			if matchGlob(p.pattern, record.Key) {
				keys = append(keys, record.Key)
			}
		})
	}
	if len(resumeKey) == 0 {
		resumeKey = p.nextStart
	}
	switch {
	case err != nil:
		o.writeFailure(err)
	case len(resumeKey) == 0:
		writeScanReply(&o.Writer, 0, keys)
	default:
		cursor := cursors.addCursor(scanPosition{resumeKey: string(resumeKey), pageLimit: p.limit})
		writeScanReply(&o.Writer, cursor, keys)
	}
}

func writeScanReply(output *resp.Writer, cursor uint64, keys [][]byte) {
	output.WriteArrayHeader(2)
	output.WriteStrings(strconv.FormatUint(cursor, 10))
	output.WriteArrayHeader(len(keys))
	for _, key := range keys {
		output.WriteBulk(key)
	}
}

// getLiteralPrefix returns the bytes with which every key that matches pattern begins.
func getLiteralPrefix(pattern []byte) (prefix []byte) {
	for len(pattern) > 0 && bytes.IndexByte([]byte("*?["), pattern[0]) < 0 {
		if pattern[0] == '\\' && len(pattern) > 1 {
			pattern = pattern[1:]
		}
		prefix = append(prefix, pattern[0])
		pattern = pattern[1:]
	}
	return prefix
}

// matchGlob reports whether text matches a Redis glob pattern. Unlike path.Match, it works on bytes, gives "/" no
// meaning, and accepts every pattern.
func matchGlob(pattern, text []byte) bool {
	if len(text) == 0 { // Valkey matches the empty key with no other pattern, not even "**".
		return len(pattern) == 0 || string(pattern) == "*"
	}
	var starPattern, starText []byte // What follows the last star, and the text that it is tried on.
	hasStar := false
	backtrackBytes := 0
	for len(text) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			starPattern = pattern
			starText = text
			hasStar = true
		} else if rest, isMatch := matchByte(pattern, text[0]); isMatch {
			pattern = rest
			text = text[1:]
		} else if hasStar {
			backtrackBytes += len(starPattern) - len(rest)
			if backtrackBytes > maxBacktrackBytes {
				return matchGlobByAutomaton(append([]byte("*"), starPattern...), starText)
			}
			starText = starText[1:]
			pattern = starPattern
			text = starText
		} else {
			return false
		}
	}
	return len(bytes.TrimLeft(pattern, "*")) == 0
}

// matchByte matches character against the first element of pattern, which is not a star.
func matchByte(pattern []byte, character byte) (rest []byte, isMatch bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	case pattern[0] != '[':
		return pattern[1:], pattern[0] == '?' || pattern[0] == character
	}
	class, isNegated := bytes.CutPrefix(pattern[1:], []byte("^"))
	for len(class) > 0 && class[0] != ']' {
		low := int8(class[0]) // Valkey on x86-64 compares signed bytes.
		high := low
		size := 1
		if class[0] == '\\' && len(class) > 1 {
			low = int8(class[1])
			high = low
			size = 2
		} else if len(class) > 2 && class[1] == '-' {
			low = min(int8(class[0]), int8(class[2]))
			high = max(int8(class[0]), int8(class[2]))
			size = 3
		}
		isMatch = isMatch || low <= int8(character) && int8(character) <= high
		class = class[size:]
	}
	return bytes.TrimPrefix(class, []byte("]")), isMatch != isNegated
}
