package client_test

import (
	"math"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
)

func TestLongestTimeoutDoesNotOverflow(t *testing.T) {
	endpoints := strings.Split(os.Getenv("HOLLOWBROOK_ENDPOINTS"), ",")
	_, err := newClient(t, client.Config{Endpoints: endpoints, Timeout: math.MaxInt64}).Get(t.Context(), "absent")
	require.ErrorIs(t, err, client.ErrNotFound)
}
