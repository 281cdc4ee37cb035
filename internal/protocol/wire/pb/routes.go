// Package pb holds the protobuf messages of the control path, and their conversions to the types
// of package keyspace. Run "make generate" after changing a .proto file.
package pb

import "github.com/hollowbrook/hollowbrook/internal/base/keyspace"

// NewSpan encodes span.
func NewSpan(span keyspace.Span) *Span { return &Span{Start: span.Start, End: span.End} }

// Decode returns the span. A nil message is the whole key space.
func (s *Span) Decode() keyspace.Span { return keyspace.Span{Start: s.GetStart(), End: s.GetEnd()} }

// NewRoute encodes route.
func NewRoute(route keyspace.Route) *Route {
	return &Route{
		Id: uint64(route.ID), Start: route.Start, End: route.End, Generation: uint64(route.Generation),
		Group: uint32(route.Group), SourceGroup: uint32(route.SourceGroup),
	}
}

// Decode returns the route.
func (r *Route) Decode() keyspace.Route {
	return keyspace.Route{
		Span: keyspace.Span{Start: r.GetStart(), End: r.GetEnd()},
		ID:   keyspace.RouteID(r.GetId()), Generation: keyspace.Generation(r.GetGeneration()),
		Group: keyspace.GroupID(r.GetGroup()), SourceGroup: keyspace.GroupID(r.GetSourceGroup()),
	}
}

// NewRoutes encodes routes.
func NewRoutes(routes []keyspace.Route) []*Route {
	encoded := make([]*Route, len(routes))
	for index, route := range routes {
		encoded[index] = NewRoute(route)
	}
	return encoded
}

// DecodeRoutes decodes encoded.
func DecodeRoutes(encoded []*Route) []keyspace.Route {
	routes := make([]keyspace.Route, len(encoded))
	for index, route := range encoded {
		routes[index] = route.Decode()
	}
	return routes
}
