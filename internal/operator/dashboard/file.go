package dashboard

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/inputfile"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// historyFile is a sequence of records: an encoded sample with its length, and its CRC-32 as a varint.
// Appends are not synced, because the leader repeats the last minutes. No error stops the dashboard.
type historyFile struct {
	path   string
	logger *slog.Logger
	// rewrittenAt is in cluster time. It is zero until the first rewrite, which removes a torn tail.
	rewrittenAt time.Time
	isFailing   bool
}

func (f *historyFile) load() []*pb.LoadSample {
	contents, err := inputfile.Read(f.path, 2*maxHistoryBytes)
	if !errors.Is(err, fs.ErrNotExist) {
		f.reportError(err)
	}
	return decodeRecords(contents)
}

// decodeRecords returns the samples before the first damaged record.
func decodeRecords(contents []byte) (samples []*pb.LoadSample) {
	for reader := wire.NewReader(contents); len(reader.Rest()) > 0; {
		encoded := reader.Bytes()
		checksum := reader.Uvarint()
		sample := &pb.LoadSample{}
		if reader.Err() != nil || checksum != uint64(crc32.ChecksumIEEE(encoded)) || proto.Unmarshal(encoded, sample) != nil {
			break
		}
		samples = append(samples, sample)
	}
	return samples
}

func encodeRecords(entries []entry) (contents []byte) {
	for _, e := range entries {
		contents = binary.AppendUvarint(wire.AppendBytes(contents, e.encoded), uint64(crc32.ChecksumIEEE(e.encoded)))
	}
	return contents
}

func (f *historyFile) append(entries []entry) {
	if len(entries) == 0 {
		return
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.Write(encodeRecords(entries))
		err = errors.Join(err, file.Close())
	}
	f.reportError(err)
}

func (f *historyFile) rewrite(entries []entry, now time.Time) {
	f.rewrittenAt = now
	f.reportError(renameio.WriteFile(f.path, encodeRecords(entries), 0o600, renameio.WithTempDir(filepath.Dir(f.path))))
}

// reportError logs the first of a run of errors.
func (f *historyFile) reportError(err error) {
	if err != nil && !f.isFailing {
		f.logger.Warn("the dashboard's history may not survive a restart", "error", err)
	}
	f.isFailing = err != nil
}
