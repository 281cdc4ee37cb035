package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"go.yaml.in/yaml/v3"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	defaultTimeout          = time.Second
	defaultValueSize        = 128
	defaultScanLimit        = 50
	defaultBlockSize        = 4
	maxCheckoutCounterCount = 8
	maxUnscaledCount        = 1000
	maxOverwrites           = 100
	maxPointCount           = 100_000
	minRepeatInterval       = 10 * time.Millisecond
)

// Load reads the scenario file at path.
func Load(path string, scale Scale) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	content, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	err = errors.Join(err, file.Close())
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	return Parse(path, content, scale)
}

// Parse decodes content. fileName appears in errors; a bad field gives an [*Error].
func Parse(fileName string, content []byte, scale Scale) (*Scenario, error) {
	scale.Rate = cmp.Or(scale.Rate, 1)
	scale.Count = cmp.Or(scale.Count, 1)
	if scale.Duration < 0 || scale.Duration > MaxDuration {
		return nil, fmt.Errorf("duration %s must be positive and at most %s", scale.Duration, MaxDuration)
	}
	if lowest := min(scale.Rate, scale.Count); math.IsNaN(lowest) || lowest < 0 || math.IsInf(scale.Rate+scale.Count, 0) {
		return nil, fmt.Errorf("rate scale %g and count scale %g must be positive and finite", scale.Rate, scale.Count)
	}
	if len(content) > MaxFileSize {
		return nil, fmt.Errorf("%s: the file exceeds the limit of %d bytes", fileName, MaxFileSize)
	}
	var document, extra yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(content))
	if err := documents.Decode(&document); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: the file is empty", fileName)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %s", fileName, truncateMessage(err.Error()))
	}
	if err := documents.Decode(&extra); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %s", fileName, truncateMessage(err.Error()))
	} else if err == nil && extra.Content[0].Tag != "!!null" {
		return nil, fmt.Errorf("%s:%d: a scenario file holds only one YAML document", fileName, extra.Line)
	}
	d := &decoder{file: fileName}
	scenario := parseScenario(d.newField(document.Content[0], ""), scale)
	if d.err != nil {
		return nil, d.err
	}
	return scenario, nil
}

func parseScenario(root field, scale Scale) *Scenario {
	fields := root.readMapping("name", "seed", "duration", "timeout", "datasets", "streams", "faults", "route_changes",
		"feeds", "growth")
	s := &Scenario{
		Name:     strings.TrimSuffix(filepath.Base(root.decoder.file), filepath.Ext(root.decoder.file)),
		Seed:     uint64(readOptional(fields["seed"], 1, field.readInteger, math.MinInt64, math.MaxInt64)),
		Duration: cmp.Or(scale.Duration, fields["duration"].readDuration(time.Millisecond, MaxDuration)),
		Timeout:  readOptional(fields["timeout"], defaultTimeout, field.readDuration, time.Millisecond, MaxTimeout),
	}
	if fields["name"].isSet() {
		s.Name = readName(fields["name"], map[string]bool{})
	}
	datasetNames := map[string]bool{}
	streamNames := map[string]bool{}
	for index, item := range fields["datasets"].readList(1, MaxListLength) {
		s.Datasets = append(s.Datasets, parseDataset(item, index, datasetNames, scale.Count))
	}
	if root.decoder.err != nil {
		return nil
	}
	for index, item := range fields["streams"].readList(1, MaxListLength) {
		s.Streams = append(s.Streams, s.parseStream(item, index, streamNames, scale.Rate))
	}
	if count := len(s.Streams); float64(count)*s.Duration.Seconds() > MaxStreamSeconds {
		fields["streams"].fail("%d streams for %s exceed the limit of %d stream-seconds; use at most %d streams or %ds",
			count, s.Duration, MaxStreamSeconds, int(MaxStreamSeconds/s.Duration.Seconds()), MaxStreamSeconds/count)
	}
	for _, item := range fields["faults"].readList(0, MaxListLength) {
		s.Faults = append(s.Faults, s.parseFault(item))
	}
	for _, item := range fields["route_changes"].readList(0, MaxListLength) {
		s.RouteChanges = append(s.RouteChanges, s.parseRouteChanges(item))
	}
	for _, item := range fields["feeds"].readList(0, wire.MaxFeedCount) {
		s.Feeds = append(s.Feeds, parseFeed(item))
	}
	if fields["growth"].isSet() {
		growth := fields["growth"].readMapping("at", "groups")
		s.Growth = Growth{growth["at"].readDuration(0, MaxDuration), int(growth["groups"].readInteger(1, MaxListLength))}
	}
	return s
}

// readName reads a printable name that is not in used, and adds it.
func readName(f field, used map[string]bool) string {
	name := f.readText()
	if strings.ContainsFunc(name, unicode.IsControl) {
		f.failExpecting("a name without control characters")
	}
	if used[name] {
		f.fail("the name %q is already in use", name)
	}
	used[name] = true
	return name
}

func parseDataset(item field, index int, names map[string]bool, countScale float64) *Dataset {
	fields := item.readMapping("name", "key", "instances", "count", "value_size", "preload", "presplit", "counter",
		"overwrites")
	d := &Dataset{
		Name:          readName(fields["name"], names),
		Index:         index,
		Instances:     int(readOptional(fields["instances"], 1, field.readInteger, 1, MaxInstanceCount)),
		unscaledCount: fields["count"].readInteger(1, MaxKeyCount),
		MinValueSize:  defaultValueSize,
		MaxValueSize:  defaultValueSize,
		Presplit:      fields["presplit"].readBool(),
		IsCounter:     fields["counter"].isSet(),
		Counter:       readOptional(fields["counter"], 0, field.readInteger, math.MinInt64, math.MaxInt64),
	}
	d.Preload = fields["preload"].readBool() || d.IsCounter
	d.Overwrites = readOptional(fields["overwrites"], 0, field.readNumber, 0, maxOverwrites)
	if d.Overwrites > 0 && !d.Preload {
		fields["overwrites"].fail("only a dataset with preload has overwrites")
	}
	count := float64(d.unscaledCount)
	if count > maxUnscaledCount {
		count = max(math.Round(count*countScale), 1)
	}
	if total := count * float64(d.Instances); total > MaxKeyCount {
		fields["count"].fail("the dataset has %g keys after scaling, the limit is %d", total, int64(MaxKeyCount))
		count = 1
	}
	d.Count = int64(count)
	if fields["value_size"].isSet() {
		d.MinValueSize, d.MaxValueSize = fields["value_size"].readRange(0, wire.MaxValueSize)
	}
	if err := d.parseTemplate(fields["key"].readText()); err != nil {
		fields["key"].fail("%v", err)
	}
	return d
}

func (s *Scenario) readDataset(f field) *Dataset {
	names := make([]string, len(s.Datasets))
	for index, dataset := range s.Datasets {
		names[index] = dataset.Name
	}
	return s.Datasets[slices.Index(names, readChoice(f, names...))]
}

func (s *Scenario) parseStream(item field, index int, names map[string]bool, rateScale float64) *Stream {
	fields := item.readMapping("name", "dataset", "instances", "operations", "ttl", "scan_limit", "distribution", "rate",
		"idempotent", "block_size", "order_dataset", "stock_dataset", "counter_datasets", "client")
	stream := &Stream{
		Name:      readName(fields["name"], names),
		Index:     index,
		Dataset:   s.readDataset(fields["dataset"]),
		TTL:       readOptional(fields["ttl"], 0, field.readDuration, time.Millisecond, 10*365*24*time.Hour),
		ScanLimit: int(readOptional(fields["scan_limit"], defaultScanLimit, field.readInteger, 1, wire.MaxScanLimit)),
	}
	stream.IsIdempotent = fields["idempotent"].readBool()
	stream.LastInstance = stream.Dataset.Instances - 1
	if fields["instances"].isSet() {
		stream.FirstInstance, stream.LastInstance = fields["instances"].readRange(0, int64(stream.LastInstance))
	}
	stream.Weights = parseWeights(fields["operations"], stream.Dataset)
	s.parseTransactions(fields, stream)
	stream.Client = parseClient(fields["client"], stream)
	stream.Distribution = parseDistribution(fields["distribution"], stream.Dataset)
	stream.Rate = parseRate(fields["rate"], rateScale*float64(stream.InstanceCount()))
	return stream
}

// redisOperations are those of a [RedisClient].
var redisOperations = []Operation{Get, Put, Delete, Hold, Increment, Take, Checkout}

func parseClient(item field, stream *Stream) Client {
	if !item.isSet() || readChoice(item, GoClient, RedisClient) == GoClient {
		return GoClient
	}
	for operation, weight := range stream.Weights {
		if weight > 0 && !slices.Contains(redisOperations, Operation(operation)) {
			item.fail("a Redis client has the operations %v, not %s", redisOperations, Operation(operation))
		}
	}
	if stream.IsIdempotent {
		item.fail("a Redis client sends no idempotency keys")
	}
	return RedisClient
}

// parseTransactions reads the fields of stream that only its transactions use.
func (s *Scenario) parseTransactions(fields map[string]field, stream *Stream) {
	stream.MinBlockSize = defaultBlockSize
	stream.MaxBlockSize = defaultBlockSize
	maxBlockSize := int64(wire.MaxTransactionKeyCount)
	otherBytes := 0
	if fields["order_dataset"].isSet() || stream.Weights[Order] > 0 {
		stream.OrderDataset = s.readDataset(fields["order_dataset"])
	}
	if orders := stream.OrderDataset; stream.Weights[Order] > 0 {
		maxBlockSize--
		keySize := len(orders.AppendNewKey(nil, orders.KeyCount()-1, UUID{}))
		otherBytes = keySize + orders.MaxValueSize
		if keySize > wire.MaxKeySize {
			fields["order_dataset"].fail("new keys have up to %d bytes, the limit is %d", keySize, wire.MaxKeySize)
		}
	}
	if stream.Weights[Checkout] > 0 || fields["stock_dataset"].isSet() || fields["counter_datasets"].isSet() {
		s.parseCounterDatasets(fields, stream)
		maxBlockSize -= int64(len(stream.CounterDatasets))
		otherBytes += len(stream.CounterDatasets) * wire.MaxKeySize
	}
	if fields["block_size"].isSet() {
		stream.MinBlockSize, stream.MaxBlockSize = fields["block_size"].readRange(1, maxBlockSize)
	}
	dataset := stream.Dataset
	keySize := len(dataset.AppendKey(nil, dataset.Instances-1, dataset.Count-1))
	switch size := stream.MaxBlockSize*(keySize+dataset.MaxValueSize) + otherBytes; {
	case stream.GetTransactionShare() == 0:
	case int64(stream.MaxBlockSize) > dataset.Count:
		fields["block_size"].fail("a block has up to %d keys, but the count of dataset %q is %d after scaling",
			stream.MaxBlockSize, dataset.Name, dataset.Count)
	case size > wire.MaxTransactionSize:
		fields["block_size"].fail("a transaction has up to %d bytes, the limit is %d", size, wire.MaxTransactionSize)
	}
}

func (s *Scenario) parseCounterDatasets(fields map[string]field, stream *Stream) {
	items := append([]field{fields["stock_dataset"]}, fields["counter_datasets"].readList(0, maxCheckoutCounterCount)...)
	for _, item := range items {
		dataset := s.readDataset(item)
		if !dataset.IsCounter {
			item.fail("dataset %q has no counter field", dataset.Name)
		}
		if dataset.SharesKeys(stream.Dataset) || slices.ContainsFunc(stream.CounterDatasets, dataset.SharesKeys) {
			item.fail("dataset %q shares keys with another dataset of the checkout", dataset.Name)
		}
		stream.CounterDatasets = append(stream.CounterDatasets, dataset)
	}
}

func parseWeights(item field, dataset *Dataset) (weights [OperationCount]float64) {
	fields := item.readMapping(operationNames...)
	total := 0.0
	for operation, name := range operationNames {
		weights[operation] = readOptional(fields[name], 0, field.readNumber, 0, 1e12)
		total += weights[operation]
		needsCounter := Operation(operation) == Increment || Operation(operation) == Take
		if weights[operation] > 0 && needsCounter && !dataset.IsCounter {
			fields[name].fail("dataset %q has no counter field", dataset.Name)
		}
	}
	if total == 0 {
		item.fail("expected at least one operation with a positive weight")
	}
	for operation := range weights {
		weights[operation] /= total
	}
	return weights
}

var distributionFields = map[DistributionType][]string{
	Zipf: {"theta", "scramble"}, HotKeys: {"indexes", "share"}, Window: {"start", "width", "speed"},
}

func parseDistribution(item field, dataset *Dataset) Distribution {
	if !item.isSet() {
		return Distribution{Type: Uniform}
	}
	fields := item.readMapping(slices.Concat([]string{"type"}, distributionFields[Zipf], distributionFields[HotKeys],
		distributionFields[Window])...)
	d := Distribution{Type: readChoice(fields["type"], Uniform, Zipf, HotKeys, Window, Sequential)}
	fields = item.readMapping(append([]string{"type"}, distributionFields[d.Type]...)...)
	switch d.Type {
	case Zipf:
		d.Theta = fields["theta"].readNumber(1e-9, 100)
		d.Scramble = fields["scramble"].readBool()
	case HotKeys:
		for _, index := range fields["indexes"].readList(1, maxPointCount) {
			scaled := float64(index.readInteger(0, dataset.unscaledCount-1))
			if dataset.Count != dataset.unscaledCount {
				scaled = math.Round(scaled * float64(dataset.Count) / float64(dataset.unscaledCount))
			}
			d.Indexes = append(d.Indexes, min(int64(scaled), dataset.Count-1))
		}
		d.Share = fields["share"].readNumber(0, 1)
	case Window:
		d.Start = readOptional(fields["start"], 0, field.readNumber, 0, 1)
		d.Width = fields["width"].readNumber(1e-12, 1)
		d.Speed = readOptional(fields["speed"], 0, field.readNumber, -1000, 1000)
	}
	return d
}

func parseRate(item field, factor float64) Rate {
	var rate Rate
	if item.isKind(yaml.ScalarNode) {
		rate = Rate{{Value: item.readNumber(0, MaxRate) * factor}}
	} else {
		var previous time.Duration
		for _, point := range item.readList(1, maxPointCount) {
			at, value := point.readPair("[time, operations per second]")
			previous = at.readDuration(previous, MaxDuration)
			rate = append(rate, RatePoint{Time: previous, Value: value.readNumber(0, MaxRate) * factor})
		}
	}
	if peak := rate.Peak(); math.IsNaN(peak) || peak > MaxRate {
		item.fail("the peak of all instances is %g operations per second after scaling, the limit is %g", peak,
			float64(MaxRate))
	}
	return rate
}

func (s *Scenario) parsePeriod(fields map[string]field) Period {
	p := Period{
		At:    readOptional(fields["at"], 0, field.readDuration, 0, MaxDuration),
		Every: readOptional(fields["every"], 0, field.readDuration, minRepeatInterval, MaxDuration),
	}
	p.Until = min(readOptional(fields["until"], MaxDuration, field.readDuration, p.At, MaxDuration), s.Duration-1)
	if p.Every == 0 && !fields["at"].isSet() {
		fields["at"].failExpecting("the first time, such as 15s")
	}
	if p.Every > 0 && (p.Until-p.At)/p.Every >= MaxFaultCount {
		fields["every"].fail("the period repeats more than %d times", MaxFaultCount)
	}
	return p
}

func (s *Scenario) parseFault(item field) Fault {
	fields := item.readMapping("at", "every", "until", "action", "target", "duration", "peers", "direction", "delay")
	fault := Fault{
		Period: s.parsePeriod(fields),
		Action: readChoice(fields["action"], Kill, Terminate, Wipe, Pause, Isolate, Partition, Delay,
			TransferLeadership, Replace),
		Target: readChoice(fields["target"], CatalogLeader, HottestGroupLeader, RandomGroupLeader, RandomNode,
			HandoffSourceLeader, HandoffTargetLeader, Gateway, AllNodes),
		Duration: readOptional(fields["duration"], 0, field.readDuration, 0, MaxDuration),
	}
	fault.parseLinks(fields)
	isReplica := fault.Target != AllNodes && fault.Target != Gateway
	if !isReplica && (fault.Action.ErasesReplica() || fault.Action.IsOperatorCommand()) {
		fields["target"].fail("%s cannot be the target of %s", fault.Target, fault.Action)
	}
	return fault
}

func (s *Scenario) parseRouteChanges(item field) RouteChanges {
	fields := item.readMapping("at", "every", "until", "dataset", "actions")
	changes := RouteChanges{Period: s.parsePeriod(fields), Dataset: s.readDataset(fields["dataset"])}
	for _, action := range fields["actions"].readList(1, MaxListLength) {
		changes.Actions = append(changes.Actions, readChoice(action, Split, Move, Merge))
	}
	return changes
}
