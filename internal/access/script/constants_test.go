package script

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// zeroGrammar generates statements in which the order of the constants 0 and -0 decides the result.
var zeroGrammar = map[string][]string{
	"statement": {
		"log($number)", "log($value, $value)", "if $value then log($number) end", "while $value do log($number) break end",
		"repeat log($number) until $value or true", "t[$number or 1], t[$number or 1] = $number, $number",
		"log(({$number, [1 .. $number] = $number})[1])", "for i = $number, $number do log(i) break end",
		"log((function() return $number end)())", "local z = $number log(z)", "log($number .. $number)",
	},
	"value": {
		"x", "$number", "nil", "true", "'s'", "not ($value)", "($value and $value)", "($value or $value)",
		"$number < $number", "$number == $number",
	},
	"number": {
		"$leaf", "$leaf", "$leaf", "(- $number)", "($number * $number)", "($number - $number)", "($number + $number)",
		"($number / $number)", "($number % $number)", "($number ^ 3)", "($value and $number or $number)",
		"($number and $number)", "(nil or $number)", "tonumber($number)",
	},
	"leaf": {"0", "-0", "0", "-0", "1", "-1", "x"},
}

func TestSignsOfZeroConstantsMatchARealServer(t *testing.T) {
	const prologue = `local trace, t, x = {}, {}, 1
local function log(...)
  for index = 1, select('#', ...) do
    local value = select(index, ...)
    trace[#trace + 1] = tostring(value):gsub('-nan', 'nan')
  end
end `
	reference := startReferenceServer(t)
	engine := newTestEngine(1 << 30)
	for seed := range *programCount {
		body := expandSymbols(zeroGrammar, rand.New(rand.NewPCG(seed, 0)), "$statement; $statement; log(0)", 4)
		source := prologue + "log((pcall(function() " + body + " end))) return trace"
		actual, err := runSource(t, engine, testTimeout, source)
		require.NoError(t, err, body)
		require.Equal(t, reference.runSource(t, source), actual, body)
	}
}

func TestLineBreaksBeforeCallsMatchARealServer(t *testing.T) {
	grammar := map[string][]string{
		"value": {
			"f", "f$break(1)", "{$value, $value}", "{$value; [$value] = $value}", "g(f, $value)", "g{$value, $value}$break()",
			"t[$value]", "function(a, b) $statement; $statement; return $value, $value end",
		},
		"statement": {
			"f()", "f$break(1)", "local a, b = $value, $value", "if a then $statement end", "for a, b in f, $value do end",
			"repeat $statement until $value",
		},
		"break": {"", "", "\n"},
	}
	reference := startReferenceServer(t)
	engine := newTestEngine(1 << 30)
	for seed := range *programCount {
		source := "if false then return " + expandSymbols(grammar, rand.New(rand.NewPCG(seed, 0)), "{$value}", 4) + " end"
		_, err := engine.Load([]byte(source))
		require.Equal(t, strings.HasPrefix(reference.runSource(t, source), "-"), err != nil, "%q: %v", source, err)
	}
}
