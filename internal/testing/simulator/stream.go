package simulator

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/result"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// populationSize is the number of draws that stand for a skewed distribution.
const populationSize = 1 << 17

// stream is a scenario's stream as a measure over its dataset's positions. The "mass" of a position
// is the share of the stream's operations on the keys before it, so a route's share is a difference
// and a key inside a route is drawn by inversion.
type stream struct {
	*scenario.Stream
	data         *dataset
	isIndexMajor bool
	// population holds sorted indexes. If it is nil, indexes are uniform over width from offset on, and wrap.
	population    []int64
	offset, width float64
	// plainShare is the share of the operations that are no transactions. chooser draws the others.
	plainShare float64
	chooser    *scenario.Chooser
	// requests are the wire operations that one of those plain operations sends on average.
	requests         []request
	cost, writeShare float64
	issuedCount      float64
	// diskReadCount is the mean for such an operation. work is its cost, or its share of the disk if that is more.
	diskReadCount, work float64
	// writeRemainder carries the fraction of a write from one recorded outcome to the next.
	writeRemainder float64

	recorder *result.Recorder
	series   *result.Series
}

type request struct {
	wire.Operation
	weight, cost float64
}

func newStream(s *simulation, described *scenario.Stream) *stream {
	p := &stream{
		Stream: described, data: s.datasets[described.Dataset.Index], width: float64(described.Dataset.Count),
		recorder: result.NewRecorder(s.Scenario.Timeout), series: result.NewScenarioSeries(described.Name, s.Scenario),
		chooser: described.NewChooser(0, 1),
	}
	if instance, _ := p.data.Locate(1); p.data.Count > 1 && instance == 1 {
		p.isIndexMajor = true
	}
	if kind := p.Distribution.Type; kind == scenario.Zipf || kind == scenario.HotKeys {
		for range populationSize {
			p.population = append(p.population, p.data.EstimateRank(p.chooser.Next(s.random, 0).Index))
		}
		slices.Sort(p.population)
	}
	// The fields below describe the operations that are no transactions.
	p.plainShare = max(0, 1-p.GetTransactionShare())
	if p.plainShare < 1e-9 {
		p.plainShare = 0
		return p
	}
	weights := p.Weights
	for operation := range weights {
		weights[operation] /= p.plainShare
	}
	p.writeShare = 1 - weights[scenario.Get] - weights[scenario.Scan]
	for _, next := range []request{
		{Operation: wire.Operation{Opcode: wire.OpGet}, weight: weights[scenario.Get] + weights[scenario.CAS]},
		{
			Operation: wire.Operation{Opcode: wire.OpScan, Options: wire.Options{Limit: uint32(p.ScanLimit)}},
			weight:    weights[scenario.Scan],
		},
		{
			Operation: wire.Operation{Opcode: wire.OpPut, Value: p.data.getValue()},
			weight:    weights[scenario.Put] + weights[scenario.Hold] + weights[scenario.CAS],
		},
		{
			Operation: wire.Operation{Opcode: wire.OpIncrement},
			weight:    weights[scenario.Delete] + weights[scenario.Increment] + weights[scenario.Take],
		},
	} {
		if next.weight > 0 {
			next.cost = sampler.EstimateCost(next.Opcode, p.data.keySize, len(next.Value)+int(next.Limit))
			if next.Opcode == wire.OpGet { // A large result counts as several gets.
				next.weight *= max(1, sampler.MeasureReadCost(int(p.data.valueSize), 1)/next.cost)
			}
			p.requests = append(p.requests, next)
			p.cost += next.weight * next.cost
		}
	}
	p.work = p.cost
	if s.DiskReadRate > 0 {
		p.diskReadCount = 1 - weights[scenario.Put]
		p.work = max(p.cost, p.diskReadCount*peakFactor*s.GroupCapacity/s.DiskReadRate)
	}
	return p
}

// advance sets the distribution of the step that starts at now, and reports whether it may have moved.
func (p *stream) advance(now time.Duration, operationCount float64) (hasMoved bool) {
	if p.data.IsScattered() { // Adjacent indexes are spread over all positions.
		return false
	}
	count := float64(p.data.Count)
	switch described := p.Distribution; described.Type {
	case scenario.Window:
		start := described.Start + described.Speed*now.Seconds()
		p.offset = (start - math.Floor(start)) * count
		p.width = max(1, described.Width*count)
		return described.Speed != 0 || now == 0
	case scenario.Sequential:
		perInstance := operationCount / float64(p.InstanceCount())
		p.offset = math.Mod(p.issuedCount, count)
		p.width = min(max(1, perInstance), count)
		p.issuedCount += perInstance
		return operationCount > 0
	default:
		return false
	}
}

// getIndexMass returns the share of the operations on the indexes below index.
func (p *stream) getIndexMass(index int64) float64 {
	if p.population != nil {
		rank, _ := slices.BinarySearch(p.population, index)
		return float64(rank) / populationSize
	}
	wrapped := max(0, p.offset+p.width-float64(p.data.Count))
	return (min(float64(index), wrapped) + min(max(float64(index)-p.offset, 0), p.width-wrapped)) / p.width
}

// findIndex is the inverse of getIndexMass.
func (p *stream) findIndex(mass float64) int64 {
	if p.population != nil {
		return p.population[min(int(mass*populationSize), populationSize-1)]
	}
	index := mass * p.width
	if wrapped := max(0, p.offset+p.width-float64(p.data.Count)); index >= wrapped {
		index += p.offset - wrapped
	}
	return min(int64(index), p.data.Count-1)
}

// getMass returns the share of the operations on the positions below position.
func (p *stream) getMass(position int64) float64 {
	if position >= p.data.KeyCount() {
		return 1
	}
	instance, index := p.data.Locate(position)
	instanceCount := float64(p.InstanceCount())
	below := p.getIndexMass(index)
	if p.isIndexMajor {
		return below + (p.getIndexMass(index+1)-below)*min(max(float64(instance-p.FirstInstance)/instanceCount, 0), 1)
	}
	return min(max((float64(instance-p.FirstInstance)+below)/instanceCount, 0), 1)
}

// findPosition is the inverse of getMass.
func (p *stream) findPosition(mass float64, random *rand.Rand) int64 {
	if p.isIndexMajor {
		return p.findIndex(mass)*int64(p.data.Instances) + int64(p.FirstInstance+random.IntN(p.InstanceCount()))
	}
	instance, fraction := math.Modf(mass * float64(p.InstanceCount()))
	return (int64(p.FirstInstance)+int64(instance))*p.data.Count + p.findIndex(fraction)
}

// recordEnd records the outcome of count operations. A latency above the timeout is a failure.
func (p *stream) recordEnd(scheduledAt, latency time.Duration, count int64) {
	whole, fraction := math.Modf(p.writeRemainder + p.writeShare*float64(count))
	writeCount := min(int64(whole), count)
	p.writeRemainder = fraction
	p.recorder.RecordEnd(scheduledAt, latency, result.Changed, writeCount)
	p.recorder.RecordEnd(scheduledAt, latency, result.Succeeded, count-writeCount)
}

// drawPoisson returns a Poisson variate, approximately for a large mean.
func drawPoisson(mean float64, random *rand.Rand) int64 {
	if mean > 30 {
		return max(0, int64(math.Round(mean+math.Sqrt(mean)*random.NormFloat64())))
	}
	var count int64
	for mean -= random.ExpFloat64(); mean > 0; mean -= random.ExpFloat64() {
		count++
	}
	return count
}
