package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	pointPrefix     = "points/"
	pointNameFormat = pointPrefix + "%016x-%016x-%016x-%016x-%t"
)

// point is a cut with its time. All shards end their merged segments at the same points, which so stay restorable.
type point struct {
	feedID uint64
	stamp  wire.Stamp
	// The cut has every write that was acknowledged before completeMs, and none that began after timeMs.
	completeMs, timeMs int64
	// isExact is set if the cut is one instant of the cluster, like a backup.
	isExact bool
}

func (p point) getName() string {
	return fmt.Sprintf(pointNameFormat, p.feedID, uint64(p.stamp), p.completeMs, p.timeMs, p.isExact)
}

// listPoints returns the points, ordered by feed and then by stamp.
func (a *Archive) listPoints(ctx context.Context) (points []point, _ error) {
	objects, err := a.listObjects(ctx, pointPrefix, "")
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		var p point
		_, err := fmt.Sscanf(object.Name, pointNameFormat, &p.feedID, &p.stamp, &p.completeMs, &p.timeMs, &p.isExact)
		if err != nil || p.getName() != object.Name {
			return nil, fmt.Errorf("%s is not a point of the archive; remove it", a.store.Locate(object.Name))
		}
		points = append(points, p)
	}
	return points, nil
}

// selectBoundaries returns the first of points in each multiple of mergeInterval. The deletion of the others does not
// change the result.
func selectBoundaries(points []point, mergeInterval time.Duration) (boundaries []point) {
	for index, p := range points {
		if index == 0 || p.timeMs/mergeInterval.Milliseconds() != points[index-1].timeMs/mergeInterval.Milliseconds() {
			boundaries = append(boundaries, p)
		}
	}
	return boundaries
}
