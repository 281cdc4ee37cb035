package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Dataset is a family of keys: Count keys for each of Instances instances.
type Dataset struct {
	Name string
	// Index is the position in [Scenario.Datasets].
	Index     int
	Instances int
	Count     int64
	// MinValueSize and MaxValueSize are inclusive.
	MinValueSize, MaxValueSize int
	// Preload is true for every counter dataset.
	Preload  bool
	Presplit bool
	// Overwrites is the number of random overwrites that follow the preload, as a multiple of the keys.
	Overwrites float64
	// IsCounter is true if the values are integers, preloaded with Counter.
	IsCounter bool
	Counter   int64

	template      []templatePart
	unscaledCount int64
}

// templatePart is literal text followed by an optional placeholder.
type templatePart struct {
	text     string
	variable byte // 'i', 'n', 'u' or 0.
	width    int
}

const maxPlaceholderWidth = 64

var placeholderPattern = regexp.MustCompile(`\{([inu])(?::([^{}]*))?\}`)

func (d *Dataset) parseTemplate(template string) error {
	offset := 0
	for _, match := range placeholderPattern.FindAllStringSubmatchIndex(template, -1) {
		part := templatePart{text: template[offset:match[0]], variable: template[match[2]], width: 1}
		if match[4] >= 0 && part.variable == 'u' {
			return errors.New("the placeholder {u} takes no width")
		}
		if match[4] >= 0 {
			var err error
			part.width, err = strconv.Atoi(template[match[4]:match[5]])
			if err != nil || part.width < 0 || part.width > maxPlaceholderWidth {
				return fmt.Errorf("the width in %q must be an integer from 0 to %d", template[match[0]:match[1]],
					maxPlaceholderWidth)
			}
		}
		d.template = append(d.template, part)
		offset = match[1]
	}
	d.template = append(d.template, templatePart{text: template[offset:]})
	switch size := len(d.AppendKey(nil, d.Instances-1, d.Count-1)); {
	case d.Count > 1 && d.findPlaceholder("iu") < 0:
		return errors.New("a count above 1 needs the placeholder {i:W} or {u}")
	case d.Instances > 1 && d.findPlaceholder("n") < 0:
		return errors.New("more than 1 instance needs the placeholder {n:W}")
	case size > wire.MaxKeySize:
		return fmt.Errorf("keys have up to %d bytes, the limit is %d", size, wire.MaxKeySize)
	}
	return nil
}

// findPlaceholder returns the index of the first template part with one of variables, or -1.
func (d *Dataset) findPlaceholder(variables string) int {
	return slices.IndexFunc(d.template, func(part templatePart) bool {
		return strings.IndexByte(variables, part.variable) >= 0
	})
}

// IsScattered reports whether an instance's keys are ordered by their UUIDs instead of their indexes.
func (d *Dataset) IsScattered() bool {
	first := d.findPlaceholder("iu")
	return first >= 0 && d.template[first].variable == 'u'
}

// KeyCount returns the number of keys of all instances.
func (d *Dataset) KeyCount() int64 { return int64(d.Instances) * d.Count }

// AppendKey appends the key with the given instance and index to buffer.
func (d *Dataset) AppendKey(buffer []byte, instance int, index int64) []byte {
	return d.appendKeyWithUUID(buffer, instance, index, deriveUUID(index))
}

// AppendNewKey appends a key that only uuid gives, near the key at position. uuid fills the placeholder {u}, or else
// follows the key after a slash.
func (d *Dataset) AppendNewKey(buffer []byte, position int64, uuid UUID) []byte {
	instance, index := d.Locate(position)
	buffer = d.appendKeyWithUUID(buffer, instance, index, uuid)
	if d.findPlaceholder("u") < 0 {
		buffer = uuid.Append(append(buffer, '/'))
	}
	return buffer
}

// NewKeySpan returns a span that contains every key of [Dataset.AppendNewKey].
func (d *Dataset) NewKeySpan() keyspace.Span {
	span := d.Span()
	span.End[len(span.End)-1] = '/' + 1
	return span
}

func (d *Dataset) appendKeyWithUUID(buffer []byte, instance int, index int64, uuid UUID) []byte {
	for _, part := range d.template {
		buffer = append(buffer, part.text...)
		switch part.variable {
		case 'i':
			buffer = appendPadded(buffer, index, part.width)
		case 'n':
			buffer = appendPadded(buffer, int64(instance), part.width)
		case 'u':
			buffer = uuid.Append(buffer)
		}
	}
	return buffer
}

func appendPadded(buffer []byte, value int64, width int) []byte {
	var storage [20]byte
	digits := strconv.AppendInt(storage[:0], value, 10)
	for range width - len(digits) {
		buffer = append(buffer, '0')
	}
	return append(buffer, digits...)
}

// Locate returns the instance and index of the key at position in [0, KeyCount). Positions follow
// key order unless the dataset is scattered or a number has more digits than its placeholder's width.
func (d *Dataset) Locate(position int64) (instance int, index int64) {
	if d.findPlaceholder("iu") < d.findPlaceholder("n") {
		return int(position % int64(d.Instances)), position / int64(d.Instances)
	}
	return int(position / d.Count), position % d.Count
}

// AppendKeyAt appends the key at position, as [Dataset.Locate] defines it, to buffer.
func (d *Dataset) AppendKeyAt(buffer []byte, position int64) []byte {
	instance, index := d.Locate(position)
	return d.AppendKey(buffer, instance, index)
}

// AppendQuantileKey appends a key that about position of the dataset's keys precede. For a dataset
// that is not scattered, it is the key at position.
func (d *Dataset) AppendQuantileKey(buffer []byte, position int64) []byte {
	if !d.IsScattered() {
		return d.AppendKeyAt(buffer, position)
	}
	instance, rank := d.Locate(position)
	high, _ := bits.Div64(uint64(rank), 0, uint64(d.Count))
	return d.appendKeyWithUUID(buffer, instance, rank, UUID{high})
}

// EstimateRank returns about how many keys of an instance precede the key with the given index.
func (d *Dataset) EstimateRank(index int64) int64 {
	if !d.IsScattered() {
		return index
	}
	rank, _ := bits.Mul64(deriveUUID(index)[0], uint64(d.Count))
	return int64(rank)
}

// Span returns the smallest span that contains every key of the dataset, whatever its UUIDs are.
func (d *Dataset) Span() keyspace.Span {
	var keys [][]byte
	for _, instance := range listExtremes(int64(d.Instances)) {
		for _, index := range listExtremes(d.Count) {
			for _, uuid := range []UUID{{}, {math.MaxUint64, math.MaxUint64}} {
				keys = append(keys, d.appendKeyWithUUID(nil, int(instance), index, uuid))
			}
		}
	}
	return keyspace.Span{
		Start: slices.MinFunc(keys, bytes.Compare), End: keyspace.NextKey(slices.MaxFunc(keys, bytes.Compare)),
	}
}

// listExtremes returns the smallest and the largest number of each length in [0, count).
func listExtremes(count int64) []int64 {
	extremes := []int64{0, count - 1}
	for power := int64(10); power < count; power *= 10 {
		extremes = append(extremes, power-1, power)
	}
	return extremes
}

// ListSliceStarts divides the keys into sliceCount equal slices in key order, and returns the first
// key of each. With fewer keys than slices, each key is a slice. The division is exact unless a
// number exceeds its placeholder's width; then it is taken from a sample of keys.
func (d *Dataset) ListSliceStarts(sliceCount int) [][]byte {
	const samplesPerSlice = 256
	sampleCount := min(d.KeyCount(), int64(sliceCount)*samplesPerSlice)
	sample := make([][]byte, sampleCount)
	for index := range sampleCount {
		high, low := bits.Mul64(uint64(index), uint64(d.KeyCount()))
		position, _ := bits.Div64(high, low, uint64(sampleCount))
		sample[index] = d.AppendQuantileKey(nil, int64(position))
	}
	slices.SortFunc(sample, bytes.Compare)
	starts := [][]byte{d.Span().Start}
	for slice := 1; slice < sliceCount; slice++ {
		starts = append(starts, sample[slice*len(sample)/sliceCount])
	}
	return slices.CompactFunc(starts, bytes.Equal)
}

// PlanRoutes returns the routes that set-up produces from current, which by default is one route on
// groups[0]. They cover the key space, and only Span and Group are meaningful. The g-th group gets
// the g-th slice of each presplit dataset; the last slice keeps the rest of the route that it was cut
// from. Every other dataset is whole on the group that then owns its first key.
func (s *Scenario) PlanRoutes(groups []keyspace.GroupID, current ...keyspace.Route) []keyspace.Route {
	table := keyspace.NewTable(keyspace.Route{Group: groups[0]}).Replace(current...)
	ordered := slices.Clone(s.Datasets)
	slices.SortStableFunc(ordered, func(a, b *Dataset) int { return bytes.Compare(a.Span().Start, b.Span().Start) })
	var placedEnd []byte // The end of the presplit datasets so far.
	for _, dataset := range ordered {
		if !dataset.Presplit {
			continue
		}
		end := dataset.Span().End
		if bytes.Compare(placedEnd, end) <= 0 { // Otherwise the following keys belong to an earlier dataset.
			last, _ := table.Find(end[:len(end)-1])
			placedEnd = end
			end = last.End
		}
		for slice, start := range dataset.ListSliceStarts(len(groups)) {
			table = table.Replace(keyspace.Route{Span: keyspace.Span{Start: start, End: end}, Group: groups[slice]})
		}
	}
	for _, dataset := range ordered {
		if owner, _ := table.Find(dataset.Span().Start); !dataset.Presplit && !owner.Covers(dataset.Span()) {
			table = table.Replace(keyspace.Route{Span: dataset.Span(), Group: owner.Group})
		}
	}
	var routes []keyspace.Route
	for route := range table.All() {
		if last := len(routes) - 1; last >= 0 && routes[last].Group == route.Group {
			routes[last].End = route.End
		} else {
			routes = append(routes, route)
		}
	}
	return routes
}

// SampleTemplate returns up to limit evenly spaced keys among the keyCount of a key template. A template that
// begins its variable part with {u} needs no keyCount.
func SampleTemplate(template string, keyCount int64, limit int) (keys [][]byte, err error) {
	d := &Dataset{Instances: 1, Count: max(keyCount, 2)}
	if err := d.parseTemplate(template); err != nil {
		return nil, err
	}
	if d.IsScattered() {
		d.Count = int64(limit)
	} else if keyCount < 1 || keyCount > MaxKeyCount {
		return nil, fmt.Errorf("the count must be from 1 to %d", int64(MaxKeyCount))
	}
	sampleCount := min(d.Count, int64(limit))
	for index := range sampleCount {
		keys = append(keys, d.AppendQuantileKey(nil, index*d.Count/sampleCount))
	}
	return keys, nil
}
