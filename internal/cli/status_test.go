package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
)

func TestStatusShowsWhatRemainsOfEachTransfer(t *testing.T) {
	status := documents.Status{Transfers: []documents.Transfer{
		documents.NewTransfer(documents.TransferRebuild, 30<<30, 400<<20),
		documents.NewTransfer(documents.TransferDrain, 60<<30, 100<<20),
		documents.NewTransfer(documents.TransferRebalance, 3<<40, 0),
	}}
	status.Transfers[0].Node = "node-7-2"
	status.Transfers[1].Group = 9
	var output strings.Builder
	printStatusSummary(&output, status)
	require.Contains(t, output.String(), "rebuild\tnode-7-2: 30 GiB left, about 1m17s at 400 MiB/s\n"+
		"drain\tgroup 9: 60 GiB left, about 10m15s at 100 MiB/s\nrebalance\t3.0 TiB left, no recent progress\n")
}
