package wire

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

// A replica of release 0.2.0 stops at an entry that has one of these options.
func TestEachOptionOfVersion4WaitsForThatVersion(t *testing.T) {
	for bit := uint64(hasFence << 1); bit <= allExtendedOptions; bit <<= 1 {
		var operation Operation
		reader := NewReader(append(binary.AppendUvarint(nil, bit), 2, 2, 2)) // The mask, and some values for the option.
		operation.decodeExtendedOptions(&reader)
		require.Equal(t, bit, operation.getExtendedMask())
		require.GreaterOrEqual(t, operation.GetMinClusterVersion(), version.Cluster4, "bit %d of the extended mask", bit)
	}
}
