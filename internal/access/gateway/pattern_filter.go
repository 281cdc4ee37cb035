package gateway

import "bytes"

// patternFilter excludes most channels by the literal parts of a pattern, for a small fraction of the cost of a match.
type patternFilter struct {
	pattern []byte
	// suffix ends each matching channel, and infix is the longest other literal part after the prefix. Both alias
	// pattern, and may be empty.
	suffix, infix []byte
}

func newPatternFilter(pattern []byte) patternFilter {
	filter := patternFilter{pattern: pattern}
	for rest, isPrefix := pattern, true; ; isPrefix = false {
		end := bytes.IndexAny(rest, `*?[\`)
		if end < 0 {
			filter.suffix = rest
			return filter
		}
		if !isPrefix && end >= len(filter.infix) {
			filter.infix = rest[:end]
		}
		rest, _ = matchByte(rest[end:], 0) // It also skips a star.
	}
}

// mayMatch returns false only if the pattern does not match channel.
func (f *patternFilter) mayMatch(channel []byte) bool {
	return bytes.HasSuffix(channel, f.suffix) && bytes.Contains(channel, f.infix) &&
		(len(f.pattern)*len(channel) > maxFilterCost || matchGlob(f.pattern, channel))
}
