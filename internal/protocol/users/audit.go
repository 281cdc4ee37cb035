package users

import (
	"crypto/sha256"
	"encoding/hex"
	"log/slog"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// LogSpanDeletion writes the audit line of deletion, a [wire.OpDeleteSpan] that peer may send, unless logger is nil.
// Logs have no keys, so the line has a hash of the span's start. That is the prefix in the first line of a command.
func LogSpanDeletion(logger *slog.Logger, peer transport.Peer, deletion *wire.Operation) {
	if logger == nil {
		return
	}
	hash := sha256.Sum256(deletion.Key)
	logger.Info("operator call", "method", "DeletePrefix", "role", peer.Role.String(), "caller", peer.Origin,
		"start_sha256", hex.EncodeToString(hash[:]))
}
