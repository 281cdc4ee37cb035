package script

import (
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/access/script/lua"
)

const (
	maxCaptureCount = 32
	maxPatternDepth = 200
	// noMatch is the result of a match that failed.
	noMatch = -1
	// The sizes of a capture that is still open, and of "()".
	openCapture     = -1
	positionCapture = -2
)

// matcher matches Lua patterns by backtracking. Unlike gopher-lua's, it can be interrupted, and its stack does not
// grow with the subject.
type matcher struct {
	s                *sandbox
	state            *lua.LState
	subject, pattern string
	depth            int
	captureCount     int
	captures         [maxCaptureCount]struct{ start, size int }
}

// newMatcher returns a matcher for the first two arguments.
func newMatcher(s *sandbox, state *lua.LState) matcher {
	return matcher{s: s, state: state, subject: checkString(state, 1), pattern: checkString(state, 2)}
}

// removeAnchor reports whether the pattern began with "^".
func (m *matcher) removeAnchor() (isAnchored bool) {
	m.pattern, isAnchored = strings.CutPrefix(m.pattern, "^")
	return isAnchored
}

// findMatch returns the first match that starts at or, unless isAnchored, after offset.
func (m *matcher) findMatch(offset int, isAnchored bool) (start, end int) {
	for start = offset; start <= len(m.subject) && (start == offset || !isAnchored); start++ {
		m.captureCount = 0
		if end := m.matchRest(start, m.pattern); end != noMatch {
			return start, end
		}
	}
	return noMatch, noMatch
}

// matchRest returns the end of the match of pattern that starts at offset.
func (m *matcher) matchRest(offset int, pattern string) (end int) {
	m.depth++
	if m.depth > maxPatternDepth {
		m.state.RaiseError("pattern too complex")
	}
	for pattern != "" && offset != noMatch {
		m.s.CheckInterrupt()
		offset, pattern = m.matchItem(offset, pattern)
	}
	m.depth--
	return offset
}

// matchItem matches the first item of pattern. An item that may backtrack also matches the rest.
func (m *matcher) matchItem(offset int, pattern string) (end int, rest string) {
	isEscape := pattern[0] == '%' && len(pattern) > 1
	switch {
	case pattern[0] == '(':
		return m.beginCapture(offset, pattern[1:]), ""
	case pattern[0] == ')':
		return m.endCapture(offset, pattern[1:]), ""
	case pattern == "$":
		return advanceIf(offset == len(m.subject), offset, 0), ""
	case isEscape && pattern[1] == 'b':
		if len(pattern) < len("%b()") {
			m.state.RaiseError("unbalanced pattern")
		}
		return m.matchBalanced(offset, pattern[2], pattern[3]), pattern[4:]
	case isEscape && pattern[1] == 'f':
		if !strings.HasPrefix(pattern, "%f[") {
			m.state.RaiseError("missing '[' after '%%f' in pattern")
		}
		set, rest := m.splitClass(pattern[2:])
		return advanceIf(!isInClass(m.getByte(offset-1), set) && isInClass(m.getByte(offset), set), offset, 0), rest
	case isEscape && pattern[1]-'0' < 10:
		index := int(pattern[1]) - '1'
		if index < 0 || index >= m.captureCount || m.captures[index].size < 0 {
			m.state.RaiseError("invalid capture index")
		}
		captured := m.subject[m.captures[index].start:][:m.captures[index].size]
		return advanceIf(strings.HasPrefix(m.subject[offset:], captured), offset, len(captured)), pattern[2:]
	}
	class, rest := m.splitClass(pattern)
	if rest != "" && strings.IndexByte("*+-?", rest[0]) >= 0 {
		return m.matchRepetition(offset, class, rest[0], rest[1:]), ""
	}
	return advanceIf(m.isClassAt(offset, class), offset, 1), rest
}

func advanceIf(isMatched bool, offset, size int) int {
	if isMatched {
		return offset + size
	}
	return noMatch
}

// getByte returns 0 outside the subject.
func (m *matcher) getByte(offset int) byte {
	if offset < 0 || offset >= len(m.subject) {
		return 0
	}
	return m.subject[offset]
}

func (m *matcher) isClassAt(offset int, class string) bool {
	m.s.CheckInterrupt()
	return offset < len(m.subject) && isInClass(m.subject[offset], class)
}

func (m *matcher) matchRepetition(offset int, class string, quantifier byte, rest string) (end int) {
	if quantifier == '-' {
		for end = m.matchRest(offset, rest); end == noMatch && m.isClassAt(offset, class); {
			offset++
			end = m.matchRest(offset, rest)
		}
		return end
	}
	count := 0
	for (count == 0 || quantifier != '?') && m.isClassAt(offset+count, class) {
		count++
	}
	for end = noMatch; end == noMatch && (count > 0 || count == 0 && quantifier != '+'); count-- {
		end = m.matchRest(offset+count, rest)
	}
	return end
}

func (m *matcher) matchBalanced(offset int, opening, closing byte) (end int) {
	if offset == len(m.subject) || m.subject[offset] != opening {
		return noMatch
	}
	depth := 1
	for end = offset + 1; end < len(m.subject) && depth > 0; end++ {
		switch m.subject[end] {
		case closing:
			depth--
		case opening:
			depth++
		}
	}
	return advanceIf(depth == 0, end, 0)
}

func (m *matcher) beginCapture(offset int, rest string) (end int) {
	if m.captureCount == maxCaptureCount {
		m.state.RaiseError("too many captures")
	}
	capture := &m.captures[m.captureCount]
	capture.start = offset
	capture.size = openCapture
	rest, isPosition := strings.CutPrefix(rest, ")")
	if isPosition {
		capture.size = positionCapture
	}
	m.captureCount++
	end = m.matchRest(offset, rest)
	if end == noMatch {
		m.captureCount--
	}
	return end
}

func (m *matcher) endCapture(offset int, rest string) (end int) {
	index := m.captureCount - 1
	for index >= 0 && m.captures[index].size != openCapture {
		index--
	}
	if index < 0 {
		m.state.RaiseError("invalid pattern capture")
	}
	m.captures[index].size = offset - m.captures[index].start
	end = m.matchRest(offset, rest)
	if end == noMatch {
		m.captures[index].size = openCapture
	}
	return end
}

// splitClass divides pattern after its first character class.
func (m *matcher) splitClass(pattern string) (class, rest string) {
	size := 1
	switch pattern[0] {
	case '%':
		if len(pattern) == 1 {
			m.state.RaiseError("malformed pattern (ends with '%%')")
		}
		size = 2
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			size++
		}
		for first := size; size < len(pattern) && (size == first || pattern[size] != ']'); size++ {
			if pattern[size] == '%' {
				size++
			}
		}
		size++
		if size > len(pattern) {
			m.state.RaiseError("malformed pattern (missing ']')")
		}
	}
	return pattern[:size], pattern[size:]
}

func isInClass(character byte, class string) bool {
	switch class[0] {
	case '.':
		return true
	case '%':
		return isInNamedClass(character, class[1])
	case '[':
		members, isNegated := strings.CutPrefix(class[1:len(class)-1], "^")
		return isInSet(character, members) != isNegated
	}
	return character == class[0]
}

func isInSet(character byte, members string) (isMember bool) {
	for members != "" && !isMember {
		switch {
		case members[0] == '%' && len(members) > 1:
			isMember = isInNamedClass(character, members[1])
			members = members[2:]
		case len(members) > 2 && members[1] == '-':
			isMember = members[0] <= character && character <= members[2]
			members = members[3:]
		default:
			isMember = character == members[0]
			members = members[1:]
		}
	}
	return isMember
}

// namedClasses has the members of "%a" and its relatives, in the syntax of a set.
var namedClasses = [256]string{
	'a': "a-zA-Z", 'c': "\x00-\x1f\x7f", 'd': "0-9", 'l': "a-z", 'p': "!-/:-@[-`{-~", 's': "\t-\r ", 'u': "A-Z",
	'w': "a-zA-Z0-9", 'x': "0-9a-fA-F", 'z': "\x00",
}

func isInNamedClass(character, name byte) bool {
	lowerName := name | ('a' - 'A')
	if members := namedClasses[lowerName]; members != "" {
		return isInSet(character, members) == (name == lowerName)
	}
	return character == name
}

// getCapture returns capture index. If the pattern has none, capture 0 is the whole match.
func (m *matcher) getCapture(index, start, end int) lua.LValue {
	if index == 0 && m.captureCount == 0 {
		return lua.LString(m.subject[start:end])
	}
	if index >= m.captureCount {
		m.state.RaiseError("invalid capture index")
	}
	capture := m.captures[index]
	switch capture.size {
	case openCapture:
		m.state.RaiseError("unfinished capture")
	case positionCapture:
		return lua.LNumber(capture.start + 1)
	}
	return lua.LString(m.subject[capture.start:][:capture.size])
}

// pushCaptures pushes all captures, and at least minCount, and returns their number.
func (m *matcher) pushCaptures(minCount, start, end int) int {
	count := max(m.captureCount, minCount)
	for index := range count {
		m.state.Push(m.getCapture(index, start, end))
	}
	return count
}

// getStartOffset returns the offset that the third argument selects.
func (m *matcher) getStartOffset() int {
	return min(max(resolvePosition(m.subject, getOptionalInteger(m.state, 3, 1))-1, 0), len(m.subject))
}

func findPattern(s *sandbox, state *lua.LState) int {
	m := newMatcher(s, state)
	offset := m.getStartOffset()
	if state.ToBool(4) || !strings.ContainsAny(m.pattern, "^$*+?.([%-") {
		if distance := strings.Index(m.subject[offset:], m.pattern); distance >= 0 {
			return pushResults(state, lua.LNumber(offset+distance+1), lua.LNumber(offset+distance+len(m.pattern)))
		}
	} else if start, end := m.findMatch(offset, m.removeAnchor()); end != noMatch {
		return pushResults(state, lua.LNumber(start+1), lua.LNumber(end)) + m.pushCaptures(0, start, end)
	}
	return pushResults(state, lua.LNil)
}

func matchPattern(s *sandbox, state *lua.LState) int {
	m := newMatcher(s, state)
	if start, end := m.findMatch(m.getStartOffset(), m.removeAnchor()); end != noMatch {
		return m.pushCaptures(1, start, end)
	}
	return pushResults(state, lua.LNil)
}

func iteratePattern(s *sandbox, state *lua.LState) int {
	const matcherBytes = 1 << 10
	s.Charge(matcherBytes)
	m := newMatcher(s, state)
	offset := 0
	return pushResults(state, state.NewFunction(func(state *lua.LState) int {
		m.state = state
		m.depth = 0
		start, end := m.findMatch(offset, false)
		if end == noMatch {
			return 0
		}
		offset = max(end, start+1)
		return m.pushCaptures(1, start, end)
	}))
}

func replacePattern(s *sandbox, state *lua.LState) int {
	m := newMatcher(s, state)
	state.CheckTypes(3, lua.LTString, lua.LTNumber, lua.LTTable, lua.LTFunction)
	maxCount := getOptionalInteger(state, 4, len(m.subject)+1)
	isAnchored := m.removeAnchor()
	if isAnchored {
		maxCount = min(maxCount, 1)
	}
	replaced := textBuilder{s: s, state: state}
	count := 0
	copiedSize := 0
	for offset := 0; count < maxCount; count++ {
		start, end := m.findMatch(offset, isAnchored)
		if end == noMatch {
			break
		}
		replaced.addText(m.subject[copiedSize:start])
		m.addReplacement(&replaced, state.Get(3), start, end)
		copiedSize = end
		offset = max(end, start+1)
	}
	replaced.addText(m.subject[copiedSize:])
	return pushResults(state, replaced.getValue(), lua.LNumber(count))
}

func (m *matcher) addReplacement(replaced *textBuilder, replacement lua.LValue, start, end int) {
	switch replacement.Type() {
	case lua.LTTable:
		replacement = m.state.GetTable(replacement, m.getCapture(0, start, end))
	case lua.LTFunction:
		m.state.Push(replacement)
		m.state.Call(m.pushCaptures(1, start, end), 1)
		replacement = m.state.Get(-1)
		m.state.Pop(1)
	default:
		m.expandTemplate(replaced, lua.FormatValue(replacement), start, end)
		return
	}
	if lua.LVIsFalse(replacement) {
		replacement = lua.LString(m.subject[start:end])
	} else if !lua.LVCanConvToString(replacement) {
		m.state.RaiseError("invalid replacement value (a %s)", replacement.Type())
	}
	replaced.addText(lua.FormatValue(replacement))
}

func (m *matcher) expandTemplate(replaced *textBuilder, template string, start, end int) {
	for {
		literal, escaped, _ := strings.Cut(template, "%")
		replaced.addText(literal)
		switch {
		case escaped == "":
			return
		case escaped[0] == '0':
			replaced.addText(m.subject[start:end])
		case escaped[0]-'0' < 10:
			replaced.addText(lua.FormatValue(m.getCapture(int(escaped[0]-'1'), start, end)))
		default:
			replaced.addText(escaped[:1])
		}
		template = escaped[1:]
	}
}
