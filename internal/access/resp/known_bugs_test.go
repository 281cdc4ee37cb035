package resp

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// A gateway that is short of memory discards incomplete commands.
func TestIncompleteEvalCanBeDiscarded(t *testing.T) {
	discardCommand := func(name string) error {
		var parser Parser
		input := []byte("*3\r\n$4\r\n" + name + "\r\n$60000\r\n" + strings.Repeat("x", 50_000))
		_, _, err := parser.Parse(input)
		require.NoError(t, err)
		if !parser.Discard(input, errors.New("out of memory")) {
			return errors.New("the input stays buffered")
		}
		return nil
	}
	require.NoError(t, discardCommand("MGET"))
	knownbug.ExpectFailure(t, "incomplete-evals-exceed-memory", "stays buffered", discardCommand("EVAL"))
}
