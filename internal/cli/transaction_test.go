package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/client"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster"
	"github.com/hollowbrook/hollowbrook/internal/testing/localcluster/clustertest"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func wrapOperations(operations string) string { return `{"operations": [` + operations + `]}` }

func TestTransactionCommand(t *testing.T) {
	suite.RequireFull(t)
	cluster := clustertest.Start(t, localcluster.Options{Groups: 2, NoAutoSplit: true})
	hold := wrapOperations(`{"op": "put", "key": "seat/1", "value": "alice", "if_absent": true, "ttl": "1h"},
		{"op": "increment", "key": "limit", "delta": 2, "max": 3, "initial_ttl": "1h"}`)
	path := filepath.Join(t.TempDir(), "hold.json")
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(hold, "\n", "\r\n")), 0o600))
	runDataCommands(t, cluster, []commandStep{
		{"split seat/ --to-group 2", "", ".*", ""},
		{"transaction --idempotency-key x " + path, "", `put +seat/1 +stored at revision \d+\nincrement +limit +2\n`, ""},
		{"transaction - --idempotency-key x --json", hold, `{\s*"status": "ok".*"expires_at".*"counter": 2.*`, ""},
		{
			"transaction - --json", strings.Replace(hold, `"max": 3`, `"max": 4`, 1),
			`{\s*"status": "condition_failed",\s*"failed_index": 0.*"key": "seat/1".*"value": "alice".*`,
			`^operation 0, put "seat/1": not applied: condition failed; the key has revision \d+ and value "alice"$`,
		},
		{
			"transaction - --json", strings.Replace(hold, "seat/1", "seat/2", 1),
			`{\s*"status": "out_of_bounds",\s*"failed_index": 1.*"counter": 2.*`, "would cross a bound; the counter is 2",
		},
		{
			"transaction - --idempotency-key x --json", wrapOperations(`{"op": "delete", "key": "seat/1"}`),
			`{\s*"status": "idempotency_mismatch"\s*}\n`, "with other arguments",
		},
		{
			"transaction -", wrapOperations(`{"op": "check", "key": "limit", "if_value": "3"}`),
			"", `condition failed; the key has revision \d+$`,
		},
		{
			"transaction - --escaped", wrapOperations(`{"op": "get", "key": "seat/1"}, {"op": "get", "key": "seat/2"},
				{"op": "put", "key": "\\xff", "value": "\\x1b"}, {"op": "get", "key": "\\xff"},
				{"op": "expire", "key": "limit", "ttl": "2h"}, {"op": "delete", "key": "seat/1", "if_present": true}`),
			`get +seat/1 +alice\nget +seat/2 +\(absent\)\n.*get +\\xff +\\x1b\nexpire +limit +ok\ndelete +seat/1 +ok\n`, "",
		},
		{"increment rate --initial-ttl 1h --json", "", `.*"expires_at".*`, ""},
		{"transaction -", wrapOperations(""), "", "has 0 operations"},
		{"transaction -", wrapOperations(`{"op": "get", "key": "a", "min": 0}`), "", `does not suit.*\(operation 0\)`},
		{"transaction " + path + ".absent", "", "", "no such file"},
	})
}

func buildOperations(contents []byte) error {
	inputs, err := parseTransaction(contents)
	for index := 0; err == nil && index < len(inputs); index++ {
		_, err = inputs[index].buildOperation(&keyFlags{escaped: true})
	}
	return err
}

func TestMalformedTransactionFilesAreRefused(t *testing.T) {
	const get = `{"op": "get", "key": "a"}`
	for _, test := range []struct{ contents, expected string }{
		{"", `expected JSON of the form {"operations": [...]}`},
		{"[" + get + "]", "expected JSON of the form"},
		{`{"operations": [], "id": 1}`, "expected JSON of the form"},
		{wrapOperations(get) + "{}", "text follows the transaction"},
		{wrapOperations(`{"op": "get", "key": "` + "\xff" + `"}`), "not UTF-8"},
		{wrapOperations(get + strings.Repeat(","+get, client.MaxTransactionOperations)), "limit of 1024 operations"},
		{wrapOperations(get + `, {"op": "put", "if_absnet": true}`), `operation 1: json: unknown field "if_absnet"`},
		{wrapOperations(`{"op": "increment", "key": "a", "delta": 1.5}`), "number 1.5"},
		{wrapOperations(`{"op": "delete", "key": "a", "if_revision": null}`), `"if_revision" is null`},
		{wrapOperations(`{"op": "get", "key": "a", "op": "delete", "key": "b"}`), "duplicate"},
		{wrapOperations(`{"op": "delete", "key": "a", "KEY": "b"}`), `unknown field "KEY"`},
		{wrapOperations(`{"op": "delete", "key": "\udce9"}`), "surrogate"},
		{wrapOperations(`{"op": "get"}`), `"key" is missing`},
		{wrapOperations(`{"op": "set", "key": "a"}`), `"op" is "set"`},
		{wrapOperations(`{"op": "put", "key": "a"}`), `put needs "value"`},
		{wrapOperations(`{"op": "get", "key": "a", "delta": 1}`), `only increment takes "delta"`},
		{wrapOperations(`{"op": "check", "key": "a"}`), "exactly one condition"},
		{wrapOperations(`{"op": "expire", "key": "a"}`), `expire needs "ttl"`},
		{wrapOperations(`{"op": "expire", "key": "a", "ttl": "10"}`), "missing unit"},
	} {
		require.ErrorContains(t, buildOperations([]byte(test.contents)), test.expected)
	}
}

// FuzzTransactionFile requires that only JSON is accepted.
func FuzzTransactionFile(f *testing.F) {
	f.Add([]byte(wrapOperations(`{"op": "put", "key": "\\x00", "value": "", "ttl": "1s", "if_revision": 1}, null`)))
	f.Add([]byte(wrapOperations(`{"op": "check", "key": "a", "if_value": "b"}`)))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if buildOperations(contents) == nil {
			require.True(t, json.Valid(contents))
		}
	})
}
