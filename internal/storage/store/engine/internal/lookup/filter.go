package lookup

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// The filter of a table is a homogeneous ribbon filter (Dillinger and Walzer, 2021). It is a matrix of bits with
// slightly more rows than the table has keys. A key selects some of ribbonWidth adjacent rows, and the matrix is
// computed so that their sum is even in every column. For any other key, each column has an odd sum with
// probability one half.
//
// A column thus costs 1.1 bits a key and halves the false positives, for which a Bloom filter needs 1.5 to 2 bits.
// Any subset of the columns is a filter too, so an index that is short of memory drops some.
const (
	filterBlockPrefix = "fullfilter."
	// A stripe is ribbonWidth rows, stored as one word for each column.
	ribbonWidth    = 64
	filterWordSize = 8
	// minColumnCount gives 6% false positives.
	minColumnCount = 4
	// maxColumnCount is that of the widest format.
	maxColumnCount = 12
	// goldenRatio is 2^64 divided by the golden ratio, a multiplier that mixes bits well.
	goldenRatio = 0x9e3779b97f4a7c15
)

// filterFormat describes the stored filters with one name.
type filterFormat struct {
	name        string
	columnCount int
	// With more than keysPerSpareRow keys for each additional row, crowded parts of the matrix match every key.
	keysPerSpareRow int
}

var (
	// ordinaryFormat has 0.4% false positives, and its stripe is one cache line.
	ordinaryFormat = &filterFormat{name: "hollowbrook.Ribbon", columnCount: 8, keysPerSpareRow: 11}
	// wideFormat has 0.03%. Release 0.2.0 takes its tables for ones without a filter.
	wideFormat = &filterFormat{name: "hollowbrook.Ribbon12", columnCount: maxColumnCount, keysPerSpareRow: 8}
)

// FilterPolicy writes the filters of tables. Unlike Pebble's own filter, it lets a lookup hash its key once for
// all tables and load their filters together, and it has one answer for all buckets of an idempotency record.
type FilterPolicy struct {
	// Summary, unless it is nil, receives the keys of each table.
	Summary *Summary
	// IsWide is for keys of which a lookup probes dozens of tables, and rarely finds one.
	IsWide bool
}

func (p FilterPolicy) getFormat() *filterFormat {
	if p.IsWide {
		return wideFormat
	}
	return ordinaryFormat
}

// Name implements [pebble.FilterPolicy]. The name is stored in each table.
func (p FilterPolicy) Name() string { return p.getFormat().name }

// MayContain implements [pebble.FilterPolicy].
func (p FilterPolicy) MayContain(_ pebble.FilterType, data, key []byte) bool {
	stored := p.getFormat().newFilter(data)
	hash := hashKey(key)
	return stored.locate(hash).matches(getCoefficients(hash))
}

// NewWriter implements [pebble.FilterPolicy].
func (p FilterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter {
	return &FilterWriter{Policy: p}
}

// FilterWriter builds one filter after another, and keeps its memory between them.
type FilterWriter struct {
	Policy            FilterPolicy
	hashes, equations []uint64
}

// AddKey implements [pebble.FilterWriter].
func (w *FilterWriter) AddKey(key []byte) { w.hashes = append(w.hashes, hashKey(key)) }

// Finish implements [pebble.FilterWriter].
func (w *FilterWriter) Finish(buffer []byte) []byte {
	format := w.Policy.getFormat()
	// No key starts in the last stripe.
	rowCount := ((len(w.hashes)+len(w.hashes)/format.keysPerSpareRow)/ribbonWidth + 2) * ribbonWidth
	w.equations = slices.Grow(w.equations[:0], rowCount)[:rowCount]
	clear(w.equations)
	if w.Policy.Summary != nil {
		w.Policy.Summary.addHashes(w.hashes)
	}
	addEquations(w.equations, w.hashes)
	w.hashes = w.hashes[:0]
	return appendSolution(buffer, w.equations, format.columnCount)
}

// hashKey is part of the table format.
func hashKey(key []byte) uint64 {
	prefix, digest := layout.SplitBucketKey(key)
	if digest == nil {
		return xxhash.Sum64(key)
	}
	return xxhash.Sum64(prefix) ^ binary.LittleEndian.Uint64(digest)
}

// getFirstRow returns the first row that the key with hash selects. It is part of the table format.
func getFirstRow(hash uint64, stripeCount int) uint64 {
	row, _ := bits.Mul64(hash, uint64(stripeCount-1)*ribbonWidth)
	return row
}

// getCoefficients returns one bit for each row, from its first, that the key with hash selects. It is part of
// the table format.
func getCoefficients(hash uint64) uint64 {
	high, low := bits.Mul64(hash, goldenRatio)
	return (high ^ low) | 1
}

// addEquations adds the keys with hashes by Gaussian elimination. equations[row] is 0, or the coefficients
// of an equation that starts at row.
func addEquations(equations, hashes []uint64) {
	stripeCount := len(equations) / ribbonWidth
	for _, hash := range hashes {
		row := getFirstRow(hash, stripeCount)
		coefficients := getCoefficients(hash)
		for equations[row] != 0 && equations[row] != coefficients { // An equal one makes the key's redundant.
			coefficients ^= equations[row]
			distance := uint64(bits.TrailingZeros64(coefficients)) % ribbonWidth
			coefficients >>= distance
			row += distance
		}
		equations[row] = coefficients
	}
}

// appendSolution appends the stripes of a matrix that satisfies equations. Rows without an equation are
// pseudorandom, because zeros would match every key.
func appendSolution(buffer []byte, equations []uint64, columnCount int) []byte {
	stripeSize := columnCount * filterWordSize
	start := len(buffer)
	size := len(equations) / ribbonWidth * stripeSize
	buffer = slices.Grow(buffer, size+block.TrailerLen)[:start+size]
	// Bit i of a column is its value at row+i.
	columns := make([]uint64, columnCount, maxColumnCount)
	for row, coefficients := range slices.Backward(equations) {
		randomBits := getCoefficients(uint64(row)*goldenRatio) >> 1 & (coefficients&1 - 1)
		for index := range columns {
			later := columns[index] << 1
			columns[index] = later | (uint64(bits.OnesCount64(later&coefficients))^randomBits)&1
			randomBits >>= 1
		}
		if row%ribbonWidth == 0 {
			stripe := buffer[start+row/ribbonWidth*stripeSize:]
			for index, column := range columns {
				binary.LittleEndian.PutUint64(stripe[index*filterWordSize:], column)
			}
		}
	}
	return buffer
}

// filter is the matrix of one table. The zero value matches every key.
type filter struct {
	stripes                  []byte
	stripeCount, columnCount int
}

// newFilter returns the filter of a filter block, which it keeps.
func (f *filterFormat) newFilter(stored []byte) filter {
	stripeCount := len(stored) / (f.columnCount * filterWordSize)
	if stripeCount < 2 {
		return filter{}
	}
	return filter{stripes: stored, stripeCount: stripeCount, columnCount: f.columnCount}
}

// getColumnSize returns the bytes of one column.
func (f *filter) getColumnSize() int { return f.stripeCount * filterWordSize }

// copyColumns returns a filter of the first columnCount columns.
func (f *filter) copyColumns(columnCount int) filter {
	stripes := slices.Grow([]byte(nil), columnCount*f.getColumnSize())
	for index := range f.stripeCount {
		stripes = append(stripes, f.stripes[index*f.columnCount*filterWordSize:][:columnCount*filterWordSize]...)
	}
	return filter{stripes: stripes, stripeCount: f.stripeCount, columnCount: columnCount}
}

// filterRows is the only part of a filter that decides about one key.
type filterRows struct {
	// stripes is two stripes, and offset is the key's first row in them.
	stripes []byte
	offset  uint64
}

// matchingRows matches every key.
var matchingRows = filterRows{stripes: make([]byte, 2*minColumnCount*filterWordSize)}

// locate returns the rows of the key with hash. It does not read them.
func (f *filter) locate(hash uint64) filterRows {
	if f.stripeCount == 0 {
		return matchingRows
	}
	row := getFirstRow(hash, f.stripeCount)
	stripeSize := f.columnCount * filterWordSize
	return filterRows{stripes: f.stripes[int(row/ribbonWidth)*stripeSize:][:2*stripeSize], offset: row % ribbonWidth}
}

// matches is false if the table does not have the key with coefficients.
func (r filterRows) matches(coefficients uint64) bool {
	first := r.stripes[:len(r.stripes)/2]
	second := r.stripes[len(r.stripes)/2:]
	firstMask := coefficients << r.offset
	secondMask := coefficients >> (ribbonWidth - r.offset)
	sumColumn := func(index int) int {
		return bits.OnesCount64(binary.LittleEndian.Uint64(first[index*filterWordSize:])&firstMask ^
			binary.LittleEndian.Uint64(second[index*filterWordSize:])&secondMask)
	}
	// A branch after each of the first columns would be mispredicted half of the time.
	sums := sumColumn(0) | sumColumn(1) | sumColumn(2) | sumColumn(3)
	for index := minColumnCount; sums%2 == 0 && index < len(first)/filterWordSize; index++ {
		sums = sumColumn(index)
	}
	return sums%2 == 0
}
