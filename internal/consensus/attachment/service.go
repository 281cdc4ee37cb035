package attachment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// stagingTimeout is how long a file stays without an entry.
const stagingTimeout = time.Minute

// ErrDamaged reports that a file of the log is missing, unreadable or fails its checksum.
var ErrDamaged = errors.New("attachment is damaged")

// Config describes the attachments of one replica. All fields are required.
type Config struct {
	Platform platform.Platform
	Network  transport.Network
	Mux      *transport.Mux
	Server   *rpc.Server
	Pacer    *bulk.Pacer
	Logger   *slog.Logger
	FS       vfs.FS
	// Directory is created with the first file. It must be erased with the log.
	Directory string
	Group     keyspace.GroupID
	// GetFreeBytes returns the disk space for the files of entries that exist, and GetSpareBytes that for the files of
	// new ones. Neither may block.
	GetFreeBytes, GetSpareBytes func() int64
	// ListCurrentPeers returns the addresses of the other voters that keep up with this leader, and whether they are a
	// quorum with it. It must not block.
	ListCurrentPeers func() (addresses []string, isQuorum bool)
	// HandleDamage receives an error that wraps [ErrDamaged]. The replica must restart. It must not block.
	HandleDamage func(error)
}

// Service is the attachments of one replica. It is safe for concurrent use. Only Load blocks.
type Service struct {
	config Config
	// executor runs the calls, remover the removals of files, and copier the writes of this node's own publications.
	executor, remover, copier platform.Executor
	// buffers holds the *[]byte of ended publications.
	buffers sync.Pool
	client  *rpc.Client
	bulk    *bulk.Service

	mutex sync.Mutex
	// files is in the order of their first use, which keeps a simulation deterministic.
	files        []*file
	byDescriptor map[Descriptor]*file
	published    map[Descriptor]*publication
	isClosed     bool
}

type fileState uint8

const (
	downloading fileState = iota
	synced
	removing
)

// file is one name in the directory. The service's mutex guards its fields.
type file struct {
	Descriptor
	state fileState
	// index is the highest of the entries that have named the file, or 0. Until then it stays until expiryTime.
	index      uint64
	expiryTime time.Duration
	download   *download
}

// New returns a service without files. The log calls [Service.Load], and then the caller [Service.Start].
func New(config Config) *Service {
	return &Service{config: config, byDescriptor: map[Descriptor]*file{}, published: map[Descriptor]*publication{}}
}

// Start serves other nodes.
func (s *Service) Start() {
	c := s.config
	s.executor = c.Platform.NewExecutor("attachments")
	s.remover = c.Platform.NewExecutor("attachments")
	s.copier = c.Platform.NewExecutor("attachments")
	s.client = rpc.NewClient(c.Platform, c.Network, s.executor)
	s.bulk = bulk.Start(bulk.Config{
		Platform: c.Platform, Network: c.Network, Mux: c.Mux, Pacer: c.Pacer, Open: s.openStream,
	})
	rpc.Handle(c.Server, api.StageAttachments, s.executor, s.handleStage)
}

// Close ends all copies. The next [Service.Load] removes their files.
func (s *Service) Close() {
	s.mutex.Lock()
	s.isClosed = true
	clear(s.published)
	s.mutex.Unlock()
	s.config.Server.Unregister(api.StageAttachments.Name)
	s.bulk.Close()
	s.executor.Close()
	s.remover.Close()
	s.copier.Close()
	s.client.Close()
}

// GetPath returns that of the file of d.
func (s *Service) GetPath(d Descriptor) string {
	return s.config.FS.PathJoin(s.config.Directory, d.String())
}

// Entry is the attachments of the log entry at Index.
type Entry struct {
	Index       uint64
	Descriptors []Descriptor
}

// Load keeps exactly the files of entries, which are all of the log. It checks their sizes, and with verifiesContents
// their checksums. It blocks on the disk. After [ErrDamaged], it may be called again for an erased log.
func (s *Service) Load(entries []Entry, verifiesContents bool) error {
	s.files = nil
	clear(s.byDescriptor)
	isListed := map[string]bool{}
	for _, entry := range entries {
		for _, d := range entry.Descriptors {
			if err := s.checkFile(d, verifiesContents); err != nil {
				return fmt.Errorf("entry %d: %w", entry.Index, err)
			}
			if s.byDescriptor[d] == nil {
				s.addFile(&file{Descriptor: d, state: synced})
			}
			s.byDescriptor[d].index = entry.Index
			isListed[d.String()] = true
		}
	}
	names, err := s.config.FS.List(s.config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !isListed[name] {
			err = errors.Join(err, s.config.FS.Remove(s.config.FS.PathJoin(s.config.Directory, name)))
		}
	}
	return err
}

func (s *Service) checkFile(d Descriptor, verifiesContents bool) error {
	info, err := s.config.FS.Stat(s.GetPath(d))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	case err != nil:
		return err
	case info.Size() != int64(d.Size):
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, s.GetPath(d), info.Size(), d.Size)
	case !verifiesContents:
		return nil
	}
	reader, err := s.openFile(d)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, reader)
	return errors.Join(err, reader.Close())
}

func (s *Service) addFile(f *file) {
	s.files = append(s.files, f)
	s.byDescriptor[f.Descriptor] = f
}

// Retain reports whether all files of entry are synced. Those that are stay until the Release of its index.
func (s *Service) Retain(entry Entry) (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isComplete = true
	for _, d := range entry.Descriptors {
		if f := s.byDescriptor[d]; f != nil && f.state == synced {
			f.index = max(f.index, entry.Index)
		} else {
			isComplete = false
		}
	}
	return isComplete
}

// GetBytesAfter returns the size of the files of the entries after index.
func (s *Service) GetBytesAfter(index uint64) (size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, f := range s.files {
		if f.index > index {
			size += int64(f.Size)
		}
	}
	return size
}

// Release removes the files of the entries up to baseIndex, whose truncation is durable, and those that have found no
// entry in time. The log calls it periodically.
func (s *Service) Release(baseIndex uint64) {
	now := s.config.Platform.Monotonic()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, f := range s.files {
		if f.state == synced && f.index <= baseIndex && (f.index != 0 || now >= f.expiryTime) {
			s.startRemoval(f)
		}
	}
}

// startRemoval keeps the name of f in use until its file is gone. The caller holds the mutex.
func (s *Service) startRemoval(f *file) {
	f.state = removing
	s.remover.Submit(func() {
		_ = s.config.FS.Remove(s.GetPath(f.Descriptor)) // The next start removes what remains.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.files = slices.DeleteFunc(s.files, func(other *file) bool { return other == f })
		delete(s.byDescriptor, f.Descriptor)
	})
}
