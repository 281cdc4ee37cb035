package controller

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/control/timeline"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// retainedSampleCount lets the dashboard of a catalog node that restarts fill its gap from the leader.
const retainedSampleCount = 300

// loadTimeline is the recent seconds of one term.
type loadTimeline struct {
	*catalogTerm
	scheduler *scheduler.Scheduler
	disk      platform.Executor

	// recentLoads holds the load of all groups at each maintenance, newest first.
	recentLoads [minLowLoadDuration / maintenanceInterval]float64
	recorder    timeline.Recorder
	// openSecond is the recorder's second in Unix time, and 0 before the first round.
	openSecond   int64
	samples      []*pb.LoadSample // Oldest first.
	utilizations map[uint32]float32
}

func (t *loadTimeline) recordLoad(report *pb.GroupReport) {
	t.advanceTimeline()
	t.recorder.AddLatency(time.Duration(report.GetMaxLatencyNanos()))
	for _, window := range report.GetWindows() {
		if window.GetGroup() != report.GetGroup() {
			continue
		}
		t.recorder.AddWindow(window, func(id keyspace.RouteID) (keyspace.Route, bool) {
			route, found := t.view.GetRoute(id)
			return route.Route, found
		})
	}
}

func (t *loadTimeline) recordReliefs(changes []scheduler.Change) {
	for _, change := range changes {
		if change.Reason == scheduler.ReasonOverload || change.Reason == scheduler.ReasonHotKey {
			t.recorder.AddRelief(change.Replaced[0], change.Load)
		}
	}
}

// advanceTimeline ends the open second once it has passed. Its sample is built on another executor,
// because that visits every route.
func (t *loadTimeline) advanceTimeline() {
	now := time.UnixMilli(t.replica.Now()).Unix()
	if now <= t.openSecond {
		return
	}
	startMs := time.Unix(t.openSecond, 0).UnixMilli()
	second := t.recorder.EndSecond()
	routes := t.view.Routes()
	t.openSecond = now
	if startMs == 0 {
		return
	}
	t.utilizations = second.GetUtilizations()
	t.disk.Submit(func() {
		sample := second.NewSample(startMs, routes)
		t.executor.Submit(func() { t.samples = append(t.samples[max(len(t.samples)+1-retainedSampleCount, 0):], sample) })
	})
}

func (t *loadTimeline) listLoadSamples(request *pb.ListLoadSamplesRequest) (*pb.ListLoadSamplesResponse, error) {
	response := &pb.ListLoadSamplesResponse{NowMs: t.replica.Now(), Utilizations: t.utilizations}
	size := 0
	for _, sample := range t.samples {
		if sample.StartMs <= request.GetAfterStartMs() {
			continue
		}
		if size >= maxPageBytes {
			response.More = true
			break
		}
		response.Samples = append(response.Samples, sample)
		size += proto.Size(sample)
	}
	return response, nil
}

// recordTotalLoad adds the present load of all groups to recentLoads.
func (t *loadTimeline) recordTotalLoad() {
	var total float64
	for _, record := range t.view.ListGroups() {
		load, _ := t.scheduler.GetGroupLoad(keyspace.GroupID(record.Id), t.readClock())
		total += load.Load
	}
	copy(t.recentLoads[1:], t.recentLoads[:])
	t.recentLoads[0] = total
}
