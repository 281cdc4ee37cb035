package layout

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

func TestRowsOfNamespacesAreConsistent(t *testing.T) {
	for prefix, namespace := range namespaces {
		if namespace.Contents != Unused {
			require.EqualValues(t, prefix, namespace.Prefix)
			require.Equal(t, namespace.HoldsRecords(), RecordKeys.Contains([]byte{namespace.Prefix}))
		}
	}
	for index, namespace := range RecordNamespaces {
		require.Equal(t, index == 0, namespace.Contents == KeyRecords, "namespace %c", namespace.Prefix)
		require.Same(t, namespace, FindSection(namespace.Section), "a backup must have namespace %c", namespace.Prefix)
	}
	require.Nil(t, FindSection(0))
}

func TestMappedSpanHasExactlyTheRecordsOfItsUserKeys(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, EscapedZero}), 0, 4)
	rapid.Check(t, func(t *rapid.T) {
		namespace := rapid.SampledFrom(RecordNamespaces).Draw(t, "namespace")
		span := keyspace.Span{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}
		userKey := keys.Draw(t, "user key")
		storageKey := namespace.AppendUserKey(nil, userKey)
		if namespace.Contents == AttachedRecords {
			storageKey = append(append(storageKey, 0, BucketTerminator), keys.Draw(t, "suffix")...)
		}
		require.Same(t, namespace, FindNamespace(storageKey))
		require.Equal(t, string(userKey), string(GetUserKey(storageKey)))
		require.Equal(t, span.Contains(userKey), namespace.MapSpan(span).Contains(storageKey))
	})
}
