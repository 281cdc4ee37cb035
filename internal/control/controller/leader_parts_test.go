package controller

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The compiler accepts a literal that omits a dependency, or names a part that is created later.
func TestEachPartOfANewLeaderHasItsDependencies(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, &pb.ClusterSettings{})
	controller := c.processes[c.getLeader(keyspace.CatalogGroup)].controller
	partCount := 0
	for _, part := range reflect.ValueOf(newLeader(controller, 1)).Elem().Fields() {
		if part.Kind() != reflect.Pointer || part.Type().Elem().PkgPath() != reflect.TypeFor[leader]().PkgPath() ||
			part.Type() == reflect.TypeOf(controller) {
			continue
		}
		partCount++
		for field, value := range part.Elem().Fields() {
			name := part.Type().String() + "." + field.Name
			require.NotContains(t, []reflect.Type{reflect.TypeOf(controller), reflect.TypeFor[*leader]()}, field.Type, name)
			isReference := value.Kind() == reflect.Pointer || value.Kind() == reflect.Func || value.Kind() == reflect.Interface
			if (isReference && field.Type != reflect.TypeFor[*recoveryAttempt]()) || field.Name == "schedulerView" {
				require.False(t, value.IsZero(), name)
			}
		}
	}
	require.Positive(t, partCount)
}
