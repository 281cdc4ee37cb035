package lua

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	stringStartPattern = regexp.MustCompile(`^(?:["']|\[=*\[)`)
	nameStartPattern   = regexp.MustCompile(`^[a-zA-Z_]`)
	// largeEscapePattern matches a quoted string up to a decimal escape above 255, which is its group.
	largeEscapePattern = regexp.MustCompile(`(?s)^["'](?:\\.|[^\\])*?(\\(?:25[6-9]|2[6-9]\d|[3-9]\d\d))`)
)

// tokenValidator refuses what the parser accepts and Lua 5.1 does not: an empty statement or field, a decimal escape
// above 255, and a line break before the parenthesis of a call.
type tokenValidator struct {
	allowsSeparator, isInFunctionHeader, isAfterLineBreak bool
	// expectsLocalName and isAfterLocalName alternate in the names of a local statement.
	expectsLocalName, isAfterLocalName bool
	// isAfterCallable is whether a parenthesis, string or table would be the arguments of a call.
	isAfterCallable bool
	// mayStartField is set after a brace or separator in a table constructor. Lua reads one token past a name that
	// starts a field, and so misses a line break after it: ignoresLineBreak is set after such a name.
	mayStartField, ignoresLineBreak bool
	// openers has the brackets and blocks that are open, innermost last.
	openers []opener
}

// opener is the kind of an open bracket or block.
type opener uint8

const (
	openerOther opener = iota
	openerTable
	// openerArgumentTable is a table constructor that is the argument of a call.
	openerArgumentTable
)

func (v *tokenValidator) getInnermostOpener() opener {
	if len(v.openers) == 0 {
		return openerOther
	}
	return v.openers[len(v.openers)-1]
}

// getOpenersAfter returns the value of openers after token. The parser refuses a closing token of the wrong kind.
func (v *tokenValidator) getOpenersAfter(token string) []opener {
	switch token {
	case "(", "[", "function", "do", "if":
		return append(v.openers, openerOther)
	case "{":
		if v.isAfterCallable {
			return append(v.openers, openerArgumentTable)
		}
		return append(v.openers, openerTable)
	case ")", "]", "}", "end":
		return v.openers[:max(len(v.openers)-1, 0)]
	}
	return v.openers
}

// addToken takes a match of tokenPattern, or the text between two. It panics at a syntax error.
func (v *tokenValidator) addToken(text string) {
	token := strings.TrimSpace(text)
	if token == "" || strings.HasPrefix(token, "--") {
		v.isAfterLineBreak = v.isAfterLineBreak || strings.ContainsAny(text, "\r\n")
		return
	}
	next := tokenValidator{
		allowsSeparator: true, isInFunctionHeader: v.isInFunctionHeader, openers: v.getOpenersAfter(token),
	}
	switch token {
	case ";", ",":
		if !v.allowsSeparator {
			panic(fmt.Sprintf("unexpected symbol near '%s'", token))
		}
		next.allowsSeparator = false
		next.expectsLocalName = token == "," && v.isAfterLocalName
		next.mayStartField = v.getInnermostOpener() != openerOther
	case "do", "then", "else", "repeat":
		next.allowsSeparator = false
	case "local":
		next.expectsLocalName = true
	case "function":
		next.isInFunctionHeader = true
	case "(":
		if v.isAfterCallable && v.isAfterLineBreak && !v.ignoresLineBreak {
			panic("ambiguous syntax: a line break precedes the '(' of a call")
		}
	case ")":
		next.allowsSeparator = !v.isInFunctionHeader
		next.isAfterCallable = !v.isInFunctionHeader
		next.isInFunctionHeader = false
	case "]":
		next.isAfterCallable = true
	case "{":
		next.mayStartField = true
	case "}":
		next.isAfterCallable = v.getInnermostOpener() == openerArgumentTable
	case "and", "break", "elseif", "end", "false", "for", "if", "in", "nil", "not", "or",
		"return", "true", "until", "while":
	default:
		if match := largeEscapePattern.FindStringSubmatch(token); match != nil {
			panic(fmt.Sprintf("escape sequence %s is above 255", match[1]))
		}
		if stringStartPattern.MatchString(token) {
			next.isAfterCallable = v.isAfterCallable
		} else if nameStartPattern.MatchString(token) {
			next.ignoresLineBreak = v.mayStartField
			next.isAfterLocalName = v.expectsLocalName
			next.isAfterCallable = !v.expectsLocalName && !v.isInFunctionHeader
		}
	}
	*v = next
}
