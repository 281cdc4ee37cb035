package cli

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryAfterTheYear9999IsValidJSON(t *testing.T) {
	for _, expiresAtMs := range []int64{maxDocumentTime.UnixMilli() + 1, math.MaxInt64} {
		encoded, err := json.Marshal(newRecordDocument([]byte("key"), 1, time.UnixMilli(expiresAtMs)))
		require.NoError(t, err)
		require.Contains(t, string(encoded), fmt.Sprint(`"9999-12-31T23:59:59.999Z","expires_at_ms":`, expiresAtMs))
	}
}
