package scenario

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// DistributionType names a distribution of key indexes.
type DistributionType string

// The distribution types.
const (
	Uniform    DistributionType = "uniform"
	Zipf       DistributionType = "zipf"
	HotKeys    DistributionType = "hot_keys"
	Window     DistributionType = "window"
	Sequential DistributionType = "sequential"
)

// Distribution selects a key index within one instance. Only the fields of its type are set.
type Distribution struct {
	Type DistributionType
	// Zipf: the index of rank r has a weight of (r+1)^-Theta.
	Theta    float64
	Scramble bool
	// HotKeys: Share of the operations go evenly to Indexes, the others to any index.
	Indexes []int64
	Share   float64
	// Window: fractions of the index space, and Speed in fractions per second.
	Start, Width, Speed float64
}

// Draw is one operation of a stream.
type Draw struct {
	Operation Operation
	Instance  int
	Index     int64
	// BlockSize is the number of keys of a transaction, from Index on. It is 0 for other operations.
	BlockSize int
}

// Chooser draws the operations of one stream without allocating. It is safe for concurrent use if
// each goroutine has its own random source.
type Chooser struct {
	stream     *Stream
	count      int64
	cumulative [OperationCount]float64
	zipf       zipfSampler
	// A scrambled rank r has the index (r+1) * stride modulo count; the two are coprime.
	stride uint64
	// The sequential distribution takes positions[instance] * shardCount + shard.
	positions         []atomic.Int64
	shard, shardCount int64
}

// NewChooser returns a chooser for one of shardCount processes that play the stream together. A
// single process passes 0 and 1.
func (s *Stream) NewChooser(shard, shardCount int) *Chooser {
	c := &Chooser{stream: s, count: s.Dataset.Count, shard: int64(shard), shardCount: int64(shardCount)}
	total := 0.0
	last := 0
	for operation, weight := range s.Weights {
		total += weight
		c.cumulative[operation] = total
		if weight > 0 {
			last = operation
		}
	}
	c.cumulative[last] = math.Inf(1) // The rounded total may be below 1.
	switch s.Distribution.Type {
	case Zipf:
		c.zipf = newZipfSampler(c.count, s.Distribution.Theta)
		c.stride = uint64(float64(c.count) / math.Phi)
		for computeGCD(c.stride, uint64(c.count)) != 1 {
			c.stride++
		}
	case Sequential:
		c.positions = make([]atomic.Int64, s.InstanceCount())
	}
	return c
}

func computeGCD(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// Next draws an operation whose scheduled start is at.
func (c *Chooser) Next(random *rand.Rand, at time.Duration) Draw {
	return c.drawAtPoint(random.Float64(), random, at)
}

// NextTransaction is Next for the stream's transactions, of which it must have some.
func (c *Chooser) NextTransaction(random *rand.Rand, at time.Duration) Draw {
	return c.drawAtPoint(max(1-random.Float64()*c.stream.GetTransactionShare(), c.cumulative[HoldBlock-1]), random, at)
}

// drawAtPoint draws an operation of the type that has the cumulative weight point.
func (c *Chooser) drawAtPoint(point float64, random *rand.Rand, at time.Duration) Draw {
	var draw Draw
	for point >= c.cumulative[draw.Operation] {
		draw.Operation++
	}
	instance := 0
	if count := c.stream.InstanceCount(); count > 1 {
		instance = random.IntN(count)
	}
	draw.Instance = c.stream.FirstInstance + instance
	draw.Index = c.drawIndex(random, instance, at)
	if draw.Operation.IsTransaction() {
		draw.BlockSize = c.stream.MinBlockSize + random.IntN(c.stream.MaxBlockSize-c.stream.MinBlockSize+1)
		draw.Index = min(draw.Index, c.count-int64(draw.BlockSize))
	}
	return draw
}

// DrawCounter returns the counter of d that a [Checkout] on the given instance of its own dataset uses: a random one
// of the corresponding instance.
func (d *Dataset) DrawCounter(random *rand.Rand, blockInstance int) (instance int, index int64) {
	return blockInstance % d.Instances, random.Int64N(d.Count)
}

func (c *Chooser) drawIndex(random *rand.Rand, instance int, at time.Duration) int64 {
	switch distribution := &c.stream.Distribution; distribution.Type {
	case Zipf:
		return c.mapRank(c.zipf.drawRank(random))
	case HotKeys:
		if random.Float64() < distribution.Share {
			return distribution.Indexes[random.IntN(len(distribution.Indexes))]
		}
	case Window:
		position := distribution.Start + distribution.Speed*at.Seconds() + distribution.Width*random.Float64()
		return min(int64((position-math.Floor(position))*float64(c.count)), c.count-1)
	case Sequential:
		return ((c.positions[instance].Add(1)-1)*c.shardCount + c.shard) % c.count
	}
	return random.Int64N(c.count)
}

func (c *Chooser) mapRank(rank int64) int64 {
	if !c.stream.Distribution.Scramble {
		return rank
	}
	high, low := bits.Mul64(uint64(rank+1), c.stride)
	return int64(bits.Rem64(high, low, uint64(c.count)))
}

// ListHotIndexes returns up to limit of the indexes that the distribution favours, hottest first.
func (c *Chooser) ListHotIndexes(limit int) []int64 {
	indexes := c.stream.Distribution.Indexes
	if c.stream.Distribution.Type == Zipf {
		for rank := range min(int64(limit), c.count) {
			indexes = append(indexes, c.mapRank(rank))
		}
	}
	return indexes[:min(limit, len(indexes))]
}

// NewRandom returns the random source of the scenario with the given purpose. Different purposes
// give independent sources.
func (s *Scenario) NewRandom(purpose uint64) *rand.Rand {
	seeds := rand.NewPCG(s.Seed, purpose)
	return rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))
}

// zipfSampler implements rejection-inversion (Hörmann and Derflinger, 1996). Unlike rand.Zipf, it
// accepts exponents up to 1.
type zipfSampler struct {
	count, theta, firstIntegral, lastIntegral, acceptance float64
}

func newZipfSampler(count int64, theta float64) zipfSampler {
	z := zipfSampler{count: float64(count), theta: theta}
	z.firstIntegral = z.integrate(1.5) - 1
	z.lastIntegral = z.integrate(z.count + 0.5)
	z.acceptance = 2 - z.invert(z.integrate(2.5)-math.Pow(2, -theta))
	return z
}

// integrate returns the integral of x^-theta from 1 to x.
func (z *zipfSampler) integrate(x float64) float64 {
	if z.theta == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.theta)*math.Log(x)) / (1 - z.theta)
}

// invert is the inverse of integrate.
func (z *zipfSampler) invert(integral float64) float64 {
	if z.theta == 1 {
		return math.Exp(integral)
	}
	return math.Exp(math.Log1p(max(integral*(1-z.theta), -1)) / (1 - z.theta))
}

func (z *zipfSampler) drawRank(random *rand.Rand) int64 {
	for {
		integral := z.lastIntegral + random.Float64()*(z.firstIntegral-z.lastIntegral)
		x := z.invert(integral)
		k := min(max(math.Floor(x+0.5), 1), z.count)
		if k == 1 || k-x <= z.acceptance || integral >= z.integrate(k+0.5)-math.Pow(k, -z.theta) {
			return int64(k) - 1
		}
	}
}
