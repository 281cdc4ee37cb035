package main

import (
	"errors"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// adjustments fit the scenario to a machine, or select a part of it.
type adjustments struct {
	scenarioPath  string
	streamPattern string
	dataMiB       int
	saleScale     float64
	saleAt        time.Duration
	faultDelay    time.Duration
	saleDuration  time.Duration
	hasFeed       bool
}

func (a *adjustments) addFlags() {
	flag.StringVar(&a.scenarioPath, "scenario", "scenarios/on-sale-day.yaml", "`file` of the scenario")
	flag.StringVar(&a.streamPattern, "streams", "", "play only the streams that match this regular `expression`")
	flag.IntVar(&a.dataMiB, "data-mib", 3000, "size of the first dataset in each replica, before the cluster doubles")
	flag.Float64Var(&a.saleScale, "sale-scale", 1, "factor on the rates of the sale")
	flag.DurationVar(&a.saleAt, "sale-at", 30*time.Second, "time of the step")
	flag.DurationVar(&a.faultDelay, "fault-delay", 6*time.Second, "time from the step to the fault; -1s is none")
	flag.DurationVar(&a.saleDuration, "sale-duration", 12*time.Second, "time from the step to the end")
	flag.BoolVar(&a.hasFeed, "feed", true, "create and read the feed, which release 0.2.0 lacks")
}

// loadScenario returns the scenario for a cluster of groupCount groups, each with the background of one in the file.
func (a *adjustments) loadScenario(groupCount int) (*scenario.Scenario, error) {
	pattern, patternErr := regexp.Compile(a.streamPattern)
	played, err := scenario.Load(a.scenarioPath, scenario.Scale{})
	if err := errors.Join(patternErr, err); err != nil {
		return nil, err
	}
	if a.dataMiB < 1 || !(a.saleScale > 0) || min(a.saleAt, a.saleDuration) <= 0 {
		return nil, errors.New("-data-mib, -sale-scale, -sale-at and -sale-duration must be positive")
	}
	if len(played.ListSteps()) != 1 || played.Growth.GroupCount == 0 {
		return nil, fmt.Errorf("%s must have one step and a growth", a.scenarioPath)
	}
	background := played.Datasets[0]
	recordSize := len(background.AppendKeyAt(nil, 0)) + background.MaxValueSize
	background.Count = int64(groupCount) * int64(a.dataMiB) << 20 / int64(recordSize)
	played.Streams = slices.DeleteFunc(played.Streams, func(stream *scenario.Stream) bool {
		return !pattern.MatchString(stream.Name)
	})
	if len(played.Streams) == 0 {
		return nil, fmt.Errorf("no stream matches %q", a.streamPattern)
	}
	for index, stream := range played.Streams {
		stream.Index = index
		peak := stream.Rate.Peak()
		if stream.Rate.At(0) > 0 {
			stream.Rate = scenario.Rate{{Value: peak * float64(groupCount) / float64(played.Growth.GroupCount)}}
		} else {
			stream.Rate = scenario.Rate{{Time: a.saleAt}, {Time: a.saleAt, Value: peak * a.saleScale}}
		}
	}
	played.Growth.GroupCount = groupCount
	played.Duration = a.saleAt + a.saleDuration
	for index := range played.Faults {
		played.Faults[index].Period = scenario.Period{At: a.saleAt + a.faultDelay, Until: played.Duration - 1}
	}
	if a.faultDelay < 0 {
		played.Faults = nil
	}
	if !a.hasFeed {
		played.Feeds = nil
	}
	return played, nil
}
