package script

import (
	"math/rand/v2"
	"regexp"
	"strings"
)

// programPrologue declares what generated code uses. Each loop and function calls step, so every program ends.
// Messages and addresses differ between implementations, so the trace has neither.
const programPrologue = `local trace, remaining = {}, 200
local function step() remaining = remaining - 1 if remaining < 0 then error() end end
local function log(...)
  trace[#trace + 1] = select('#', ...)
  for index = 1, select('#', ...) do
    local value = select(index, ...)
    local kind = type(value)
    trace[#trace + 1] = kind == 'table' and #value or (kind == 'function' or value ~= value) and kind or tostring(value)
  end
  return ...
end
local a, b, c, t, u, f, g = 1, 2, '3', {1, 2, 3}, {4, x = 5}, log, log
log((pcall(function(...)
`

const programEpilogue = `
end, 7, nil, 9)))
log(a, b, c, t, u)
for key, value in pairs(t) do log(key, value) end
for key, value in pairs(u) do log(key, value) end
return trace`

// programGrammar lists the alternatives of each symbol. At the depth limit only the first two are selected.
var programGrammar = map[string][]string{
	"block": {"$statement;", "$statement; $statement;", "$statement; $statement; $statement;\n$statement;"},
	"statement": {
		"log($values)", "$name = $number", "log($name, $name)", "local $name = $number", "local $name, z = $number, $values",
		"$name, $name = $number, $number", "$table[$key] = $value", "$table[$key] = nil", "$table[#$table + 1] = $number",
		"$table[$name], $name, $table[$name] = $number, $number, $values", "$table = $constructor",
		"local $table = $constructor", "do $block end", "if $condition then $block end",
		"if $condition then $block elseif $condition then $block else $block end",
		"if $condition and $condition then return $values end",
		"while $condition do $body end", "repeat $body until $condition", "for $name = $digit, $digit do $body end",
		"for $name = $digit, 0, -1.5 do $body end", "for k, v in $iterator do $jump log(k, v); $reads end",
		"for $name in ipairs($table) do $body end", "$function = $closure", "local $function = $closure",
		"local function $function(z, ...) step(); $block return z, $values end", "$call", "log((pcall($closure, $values)))",
		"table.insert($table, $number)", "table.insert($table, $digit, $value)", "log(table.remove($table, $digit))",
		"log(table.remove($table))", "log(xpcall(function(...) $block error() end, function(...) return $name end))",
		"local o = {n = $number} function o:m(z) return self.n, z end log(o:m($values))",
	},
	"body":  {"$jump step(); $block", "step(); $block $jump"},
	"reads": {"", "$name = $digit", "$function = function() return k, v end $jump"},
	"jump": {
		"", "if false then log(0) end", "", "if $name == $digit then break end", "if false and a then return 1 end",
		"do break end", "if $name ~= $digit then local z = $digit $function = function() z = z + 1 return z end break end",
	},
	// Lua 5.1 itself miscompiles a loop with a fourth expression.
	"iterator": {"pairs($table)", "next, $table", "ipairs($table)", "next, $table, nil", "('a b'):gmatch('%a')"},
	"closure": {
		"function(...) return $digit, ... end", "function() $name = $name + 1 return $name end",
		"function(...) step(); $block return $number, $values end", "function(...) step() return $call end",
	},
	"call": {"$function($digit)", "log($name)", "$function($number, $values)", "log($closure)($values)"},
	"constructor": {
		"{}", "{$values}", "{$value, $value, $value, $values}", "{$value, [$key] = $value, x = $value, $values}",
		"{[$key] = $value, [$key] = $value; $call, y = $call}", "{$elements [$key] = $value, $elements $values}",
	},
	"elements": {strings.Repeat("1, ", 49), strings.Repeat("a, nil, ", 25), strings.Repeat("2, ", 17)},
	"values":   {"$value", "...", "$value, $values", "$call", "unpack($table)", "select($digit, 1, 2, ...)"},
	"value": {
		"$number", "nil", "$number", "$condition", "$table[$key]", "($call)", "(...)", "$name .. 'x' .. $digit", "$table",
		"$value or $value", "$condition and $value",
	},
	"condition": {
		"$name == $digit", "true", "false", "$number + 0 < $number + 0", "$number + 0 >= $digit", "not ($condition)",
		"($condition or $condition)", "($condition and $condition)", "$table[$key] ~= nil",
	},
	"number": {
		"$digit", "$name", "$name + $number", "($number - $number)", "($number) * $digit", "($number) % $digit",
		"$number / 4", "(- $name - 1)", "#$table", "select('#', $values)", "($condition and $number or $number)",
		"(tonumber(($call)) or 1)", "$digit ^ 3",
	},
	"key": {
		"$digit", "'x'", "$name", "'key' .. $digit", "$digit * 100000", "$digit + 0.5", "true", "$digit + 48", "-$digit",
	},
	"digit":    {"1", "2", "3", "4", "5", "7"},
	"name":     {"a", "b", "c"},
	"table":    {"t", "u"},
	"function": {"f", "g"},
}

var symbolPattern = regexp.MustCompile(`\$[a-z]+`)

func expandSymbols(grammar map[string][]string, random *rand.Rand, text string, remainingDepth int) string {
	return symbolPattern.ReplaceAllStringFunc(text, func(symbol string) string {
		alternatives := grammar[symbol[1:]]
		if remainingDepth <= 0 {
			alternatives = alternatives[:2]
		}
		return expandSymbols(grammar, random, alternatives[random.IntN(len(alternatives))], remainingDepth-1)
	})
}

func generateProgram(seed uint64) string {
	body := expandSymbols(programGrammar, rand.New(rand.NewPCG(seed, 0)), "$block $block $block", 9)
	return programPrologue + body + programEpilogue
}
