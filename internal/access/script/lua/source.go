package lua

import (
	"crypto/sha256"
	"fmt"
	"math"
	"regexp"
	"strings"
)

// tokenPattern matches what adaptSource has to tell apart: a quoted string, the start of a comment or of a long string
// with its level as a group, two or three dots, a numeral, a word, a separator, a bracket, or white space that the
// parser does not know.
var tokenPattern = regexp.MustCompile(`(?s)"(?:\\.|[^"\\])*"?|'(?:\\.|[^'\\])*'?|(?:--)?\[(=*)\[|--[^\r\n]*|` +
	`\.{2,3}|(\.?\d[\d.]*(?:[eE][-+]?)?\w*)|\w+|[,;(){}\[\]\f\v]`)

// getGotoAlias returns a name that source cannot contain.
func getGotoAlias(source string) string {
	return fmt.Sprintf("goto_%.16x", sha256.Sum256([]byte(source)))
}

// adaptSource rewrites the valid Lua 5.1 that the parser refuses: the name "goto", which becomes gotoAlias, a line
// comment that starts with "[=", form feeds, vertical tabs and binary exponents. It keeps the line numbers.
func adaptSource(source, gotoAlias string) string {
	var adapted strings.Builder
	var validator tokenValidator
	for {
		match := tokenPattern.FindStringSubmatchIndex(source)
		if match == nil {
			return adapted.String() + source
		}
		end := match[1]
		token := source[match[0]:end]
		switch isLongBracket := match[2] >= 0; {
		case isLongBracket:
			_, rest, _ := strings.Cut(source[end:], "]"+source[match[2]:match[3]]+"]")
			end = len(source) - len(rest)
			token = source[match[0]:end]
		case match[4] >= 0:
			token = adaptNumeral(token)
		case token == "goto":
			token = gotoAlias
		case strings.HasPrefix(token, "--"), token == "\f", token == "\v":
			token = " "
		}
		validator.addToken(source[:match[0]])
		validator.addToken(token)
		adapted.WriteString(source[:match[0]])
		adapted.WriteString(token)
		source = source[end:]
	}
}

// adaptNumeral returns a numeral that the parser reads as one token. It panics if token is malformed.
func adaptNumeral(token string) string {
	switch number, isValid := parseNumber(token); {
	case !isValid:
		panic(fmt.Sprintf("malformed number near '%.80s'", token))
	case math.IsInf(number, 1):
		return " 1e999 "
	case strings.ContainsAny(token, "pP"):
		return fmt.Sprint(number, " ")
	}
	return token
}

// restoreName returns the name or string of the source that text stands for.
func (c *compiler) restoreName(text string) LString {
	if text == c.gotoAlias {
		return "goto"
	}
	return LString(text)
}
