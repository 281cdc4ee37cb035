package catalog

// SetFreeRouteBytes counts further routes, so that size bytes remain below the cluster's limit.
func (s *State) SetFreeRouteBytes(size int) { s.routeBytes = maxClusterRouteBytes - size }

var MeasureCluster = (*View).measureCluster
