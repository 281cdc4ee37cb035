package store

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
)

// Settings are the cluster's settings that change how entries apply. They are replicated state, so all
// replicas of a group change them at the same log index.
type Settings struct {
	// Revision orders the settings. An entry with a revision that is not higher has no effect.
	Revision uint64
	// ClusterVersion is the highest format version that every node reads. It never decreases.
	ClusterVersion uint32
	// IdempotencyRetention is the least log time for which a write with the same key and idempotency
	// key gets the first one's result instead of applying.
	IdempotencyRetention time.Duration
	// Feeds is empty without [version.Feeds].
	Feeds feed.Definitions
}

// Enables reports whether the cluster version has feature.
func (s *Settings) Enables(feature version.Feature) bool { return feature.IsEnabled(s.ClusterVersion) }

// defaultSettings apply until a group's first settings entry.
var defaultSettings = Settings{ClusterVersion: formatVersion, IdempotencyRetention: wire.DefaultIdempotencyRetention}

// EncodeSettings returns the log entry that sets a group's settings. It limits the retention to its bounds.
func EncodeSettings(settings Settings) []byte {
	settings.IdempotencyRetention = limitRetention(settings.IdempotencyRetention)
	return settings.append(appendEntryHeader(nil, kindSettings))
}

// Settings returns the applied settings. It never blocks.
func (s *Store) Settings() Settings { return *s.settings.Load() }

func limitRetention(retention time.Duration) time.Duration {
	return min(max(retention, wire.MinIdempotencyRetention), wire.MaxIdempotencyRetention)
}

func (s *Settings) append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, s.Revision)
	buffer = binary.AppendUvarint(buffer, uint64(s.ClusterVersion))
	return s.Feeds.Append(binary.AppendVarint(buffer, int64(s.IdempotencyRetention)), s.ClusterVersion)
}

func decodeSettings(encoded []byte) (*Settings, error) {
	reader := wire.NewReader(encoded)
	settings := &Settings{
		Revision:             reader.Uvarint(),
		ClusterVersion:       reader.Uint32(),
		IdempotencyRetention: time.Duration(reader.Varint()),
	}
	var err error
	settings.Feeds, err = feed.DecodeDefinitions(reader.Rest(), settings.ClusterVersion)
	if err != nil || reader.Err() != nil ||
		settings.IdempotencyRetention != limitRetention(settings.IdempotencyRetention) {
		return nil, fmt.Errorf("settings %+v are truncated or out of range: %w", *settings, wire.ErrMalformed)
	}
	return settings, nil
}

// applySettings applies the body of a settings entry.
func (s *state) applySettings(body []byte) error {
	next, err := decodeSettings(body)
	if err != nil {
		return err
	}
	isNewGroup := next.Enables(version.MovedSettings) && s.ownership.RouteVersion() == 0
	s.updateSettings(next, !isNewGroup)
	return nil
}

// updateSettings replaces the settings with next, unless those are older. mayHaveRecords is false if the group has
// never owned a key.
func (h *transferableState) updateSettings(next *Settings, mayHaveRecords bool) {
	if next.Revision <= h.settings.Revision {
		return
	}
	next.ClusterVersion = max(next.ClusterVersion, h.settings.ClusterVersion)
	previous := h.settings
	h.settings = next
	if !mayHaveRecords {
		return
	}
	if next.IdempotencyRetention > previous.IdempotencyRetention {
		h.idempotency.endRetention(previous.IdempotencyRetention, h.logTime)
	}
}

// applyRestoreBounds applies the body of an entry of [EncodeRestoreBounds].
func (s *state) applyRestoreBounds(body []byte) error {
	reader := wire.NewReader(body)
	s.revision = max(s.revision, min(reader.Uvarint(), MaxRaisedRevision))
	if len(reader.Rest()) > 0 {
		retention := time.Duration(reader.Varint())
		token := wire.FencingToken{Job: wire.RestoreJob, Epoch: reader.Uvarint()}
		// The command of release 0.1.0 has no epoch.
		if isLatest := token.Epoch == 0 || s.fences.Admit(token); isLatest && retention > 0 {
			s.accountForRestoredWrites(limitRetention(retention))
		}
		if len(reader.Rest()) > 0 && reader.Byte() != 0 {
			s.fences.ExcludeWriters(token.Epoch)
		}
		if len(reader.Rest()) > 0 {
			s.horizon.restoredTime = max(s.horizon.restoredTime, reader.Varint()+attemptTimePrecision.Milliseconds())
		}
	}
	return reader.Err()
}
