package gateway

const (
	// maxBacktrackBytes is how many bytes of its pattern [matchGlob] reads again before it uses the automaton.
	maxBacktrackBytes = 16 << 10
	wordBits          = 64
)

// matchGlobByAutomaton is [matchGlob] for a text that is not empty. It tracks all partial matches in a bit set, whose
// bit n says that the first n elements of pattern, apart from stars, have matched. That takes len(pattern)/wordBits
// steps for each byte of text, and one pass over pattern for each distinct byte.
func matchGlobByAutomaton(pattern, text []byte) bool {
	wordCount := len(pattern)/wordBits + 1
	// starStates are those that a star follows, so that no byte ends them.
	starStates := make([]uint64, wordCount)
	var elements [][]byte
	for len(pattern) > 0 {
		if pattern[0] == '*' {
			starStates[len(elements)/wordBits] |= 1 << (len(elements) % wordBits)
			pattern = pattern[1:]
		} else {
			elements = append(elements, pattern)
			pattern, _ = matchByte(pattern, 0)
		}
	}
	var acceptingStatesByByte [256][]uint64
	states := make([]uint64, wordCount)
	states[0] = 1
	for _, character := range text {
		accepting := acceptingStatesByByte[character]
		if accepting == nil {
			accepting = make([]uint64, wordCount)
			for index, element := range elements {
				if _, isMatch := matchByte(element, character); isMatch {
					accepting[index/wordBits] |= 1 << (index % wordBits)
				}
			}
			acceptingStatesByByte[character] = accepting
		}
		var carry uint64
		for index, word := range states {
			advancing := word & accepting[index]
			states[index] = advancing<<1 | carry | word&starStates[index]
			carry = advancing >> (wordBits - 1)
		}
	}
	return states[len(elements)/wordBits]&(1<<(len(elements)%wordBits)) != 0
}
