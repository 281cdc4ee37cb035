package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Error is a defect of a scenario file.
type Error struct {
	File string
	Line int
	// Field is a path such as streams[0].distribution.theta.
	Field   string
	Message string
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s:%d: %s: %s", e.File, e.Line, e.Field, e.Message)
}

// maxVisitCount bounds the work that aliases can cause.
const maxVisitCount = 1_000_000

// decoder keeps the first error. After an error, fields return harmless values.
type decoder struct {
	file       string
	err        error
	visitCount int
}

// field is a YAML value with its path. Its node is nil if the value is absent or null.
type field struct {
	decoder *decoder
	node    *yaml.Node
	path    string
	line    int
}

func (d *decoder) newField(node *yaml.Node, path string) field {
	f := field{decoder: d, node: node, path: path, line: node.Line}
	if node.Kind == yaml.AliasNode {
		f.node = node.Alias
	}
	d.visitCount++
	if d.visitCount > maxVisitCount {
		f.fail("the file has more than %d values after aliases are expanded", maxVisitCount)
	}
	if f.node.Tag == "!!null" || d.err != nil {
		f.node = nil
	}
	return f
}

func (f field) fail(format string, arguments ...any) {
	if f.decoder.err == nil {
		path := f.path
		if path == "" {
			path = "scenario"
		}
		message := truncateMessage(fmt.Sprintf(format, arguments...))
		f.decoder.err = &Error{File: f.decoder.file, Line: f.line, Field: path, Message: message}
	}
}

// truncateMessage bounds a message that quotes the file.
func truncateMessage(message string) string {
	const maxRuneCount = 300
	if truncated := fmt.Sprintf("%.*s", maxRuneCount, message); len(truncated) < len(message) {
		return truncated + "..."
	}
	return message
}

func (f field) failExpecting(format string, arguments ...any) {
	actual := "the field is missing"
	switch {
	case f.node == nil:
	case f.node.Kind == yaml.ScalarNode:
		actual = fmt.Sprintf("got %.60q", f.node.Value)
	case f.node.Kind == yaml.SequenceNode:
		actual = fmt.Sprintf("got a list of %d", len(f.node.Content))
	default:
		actual = "got a mapping"
	}
	f.fail("expected %s, %s", fmt.Sprintf(format, arguments...), actual)
}

func (f field) isSet() bool { return f.node != nil }

func (f field) isKind(kind yaml.Kind) bool { return f.node != nil && f.node.Kind == kind }

// readMapping returns a field for each of names, and refuses other and repeated names.
func (f field) readMapping(names ...string) map[string]field {
	fields := map[string]field{}
	for _, name := range names {
		fields[name] = field{decoder: f.decoder, path: f.joinPath(name), line: f.line}
	}
	if !f.isKind(yaml.MappingNode) {
		f.failExpecting("a mapping with the fields %s", strings.Join(names, ", "))
		return fields
	}
	f.fillMapping(fields, names)
	return fields
}

func (f field) joinPath(name string) string { return strings.TrimPrefix(f.path+"."+name, ".") }

// fillMapping sets the fields that are still unset: first from f, then from its merge keys.
func (f field) fillMapping(fields map[string]field, names []string) {
	var seen []string
	var merged []field
	for pair := range slices.Chunk(f.node.Content, 2) {
		name := pair[0].Value
		key := field{decoder: f.decoder, path: f.joinPath(strings.Trim(fmt.Sprintf("%.60q", name), `"`)), line: pair[0].Line}
		switch {
		case slices.Contains(seen, name):
			key.fail("the field appears twice")
			return
		case pair[0].Tag == "!!merge":
			merged = []field{f.decoder.newField(pair[1], f.path)}
			if merged[0].isKind(yaml.SequenceNode) {
				merged = merged[0].readList(1, MaxListLength)
			}
		case !slices.Contains(names, name):
			key.fail("unknown field, expected one of %s", strings.Join(names, ", "))
			return
		case !fields[name].isSet():
			fields[name] = f.decoder.newField(pair[1], key.path)
		}
		seen = append(seen, name)
	}
	for _, source := range merged {
		f.decoder.visitCount += maxVisitCount / 10_000 // Also bounds the depth of a merge cycle.
		source.path = f.path
		if source.isKind(yaml.MappingNode) {
			source.fillMapping(fields, names)
		} else {
			source.failExpecting("a mapping to merge")
		}
	}
}

// readList returns the items, or nothing after an error. An absent list is empty.
func (f field) readList(minLength, maxLength int) []field {
	if !f.isSet() && minLength == 0 {
		return nil
	}
	if !f.isKind(yaml.SequenceNode) || len(f.node.Content) < minLength || len(f.node.Content) > maxLength {
		f.failExpecting("a list of %d to %d items", minLength, maxLength)
		return nil
	}
	items := make([]field, len(f.node.Content))
	for index, node := range f.node.Content {
		items[index] = f.decoder.newField(node, f.path+"["+strconv.Itoa(index)+"]")
	}
	return items
}

// readPair returns the two items of a list; description names them in the error.
func (f field) readPair(description string) (first, second field) {
	if !f.isKind(yaml.SequenceNode) || len(f.node.Content) != 2 {
		f.failExpecting("%s", description)
		return f, f
	}
	items := f.readList(2, 2)
	return items[0], items[1]
}

// readRange reads one integer, or an ordered pair of them.
func (f field) readRange(minimum, maximum int64) (low, high int) {
	first := f
	second := f
	if f.isKind(yaml.SequenceNode) {
		first, second = f.readPair("one integer or [first, last]")
	}
	start := first.readInteger(minimum, maximum)
	return int(start), int(second.readInteger(start, maximum))
}

func (f field) getScalar() string {
	if !f.isKind(yaml.ScalarNode) {
		return ""
	}
	return f.node.Value
}

func (f field) readText() string {
	if f.getScalar() == "" {
		f.failExpecting("text")
	}
	return f.getScalar()
}

func (f field) readBool() (value bool) {
	// Decode compares every pair of a mapping's keys before it notices the wrong type.
	if f.isSet() && (!f.isKind(yaml.ScalarNode) || f.node.Decode(&value) != nil) {
		f.failExpecting("true or false")
	}
	return value
}

// readInteger reads a decimal integer. YAML would read 010 as octal and truncate 1.5.
func (f field) readInteger(minimum, maximum int64) int64 {
	text := strings.ReplaceAll(f.getScalar(), "_", "")
	value, err := strconv.ParseInt(text, 10, 64)
	if number, floatErr := strconv.ParseFloat(text, 64); err != nil && floatErr == nil && number == math.Trunc(number) &&
		math.Abs(number) < 1<<53 {
		value = int64(number)
		err = nil
	}
	if err != nil || value < minimum || value > maximum {
		f.failExpecting("an integer from %d to %d", minimum, maximum)
		return minimum
	}
	return value
}

func (f field) readNumber(minimum, maximum float64) float64 {
	value, err := strconv.ParseFloat(strings.ReplaceAll(f.getScalar(), "_", ""), 64)
	if err != nil || math.IsNaN(value) || value < minimum || value > maximum {
		f.failExpecting("a number from %g to %g", minimum, maximum)
		return minimum
	}
	return value
}

func (f field) readDuration(minimum, maximum time.Duration) time.Duration {
	value, err := time.ParseDuration(f.getScalar())
	if err != nil || value < minimum || value > maximum {
		f.failExpecting("a duration with a unit, such as 1500ms, from %s to %s", minimum, maximum)
		return minimum
	}
	return value
}

// readOptional returns read(minimum, maximum), or fallback if f is absent.
func readOptional[T any](f field, fallback T, read func(field, T, T) T, minimum, maximum T) T {
	if !f.isSet() {
		return fallback
	}
	return read(f, minimum, maximum)
}

func readChoice[T ~string](f field, choices ...T) T {
	if value := T(f.getScalar()); slices.Contains(choices, value) {
		return value
	}
	f.failExpecting("one of %v", choices)
	return choices[0]
}
