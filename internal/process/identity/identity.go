// Package identity locks a process's data directory and records whom the directory belongs to.
//
// A directory is used only if it is empty or carries this process's name and kind. The identity
// file is replaced atomically and has a version and a checksum.
package identity

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/recovery"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// Version 2 has the fields of version 1. It keeps a build of version 1 from opening newer files.
	formatVersion = 2
	maxFileSize   = 1 << 20

	identityFile  = "identity.json"
	temporaryFile = identityFile + ".tmp"
	lockFile      = "LOCK"
)

// Kind is the type of process that a directory belongs to.
type Kind string

// The kinds.
const (
	KindStorage Kind = "storage"
	KindCatalog Kind = "catalog"
)

// Identity is what a process must remember to start without the catalog.
type Identity struct {
	Kind Kind   `json:"kind"`
	Name string `json:"name"`
	// ClusterID is 0 until the process has joined a cluster.
	ClusterID uint64 `json:"cluster_id,string"`
	// ClusterVersion is the highest version that the catalog has named. The directory may hold its formats.
	ClusterVersion uint32 `json:"cluster_version,omitempty"`
	// ReplicaID is 0 unless the directory holds a replica of Group, which Members help it to find.
	ReplicaID        uint64           `json:"replica_id"`
	Group            keyspace.GroupID `json:"group"`
	Members          []*pb.Member     `json:"members"`
	CatalogAddresses []string         `json:"catalog_addresses"`
	// MemberHosts holds the host of each of a catalog node's Members by name.
	MemberHosts map[string]string `json:"member_hosts,omitempty"`
	// DirectoryID is drawn when the directory gets its replica. Holders has the other replicas by ID.
	DirectoryID uint64                     `json:"directory_id,string,omitempty"`
	Holders     map[uint64]recovery.Holder `json:"holders,omitempty"`
	// RetiredReplicaID is the last replica that the directory has erased.
	RetiredReplicaID uint64 `json:"retired_replica_id,omitempty"`
	// Incarnation is that of the last recovery that the catalog has named.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// IsStopped keeps a replica that the cluster does not list from starting. Its files stay.
	IsStopped bool `json:"stopped,omitempty"`
	// Users is the encoded pb.UserTable that the catalog has last named.
	Users []byte `json:"users,omitempty"`
	// UserRelayAddresses is [pb.NodeAssignment.UserRelayAddresses].
	UserRelayAddresses []string `json:"user_relay_addresses,omitempty"`
	// ClockAnchor gives the cluster time to a process that restarts without a reboot.
	ClockAnchor clusterclock.Anchor `json:"clock_anchor,omitzero"`
}

type envelope struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint32          `json:"checksum"`
	Identity      json.RawMessage `json:"identity"`
}

// Directory is a locked data directory. Only Identity and Join are safe for concurrent use.
type Directory struct {
	fs       vfs.FS
	path     string
	lock     io.Closer
	identity atomic.Pointer[Identity]
	encoded  []byte
}

// Open creates or opens the directory at path for the process of kind and name, and locks it.
func Open(fileSystem vfs.FS, path string, kind Kind, name string) (*Directory, error) {
	d := &Directory{fs: fileSystem, path: path}
	if err := d.create(); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	var err error
	d.lock, err = fileSystem.Lock(d.Join(lockFile))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process: %w", path, err)
	}
	var stored Identity
	err = d.load(&stored)
	d.identity.Store(&stored)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = d.Save(Identity{Kind: kind, Name: name})
	case err == nil && stored.Kind == kind && stored.Name == name:
		err = d.Save(stored) // Rewrites an older format.
	case err == nil:
		err = fmt.Errorf("it belongs to %s node %q, not to %s node %q", stored.Kind, stored.Name, kind, name)
	}
	if err == nil {
		err = d.restrictAccess()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), d.Close())
	}
	return d, nil
}

// create makes the directory durable, and refuses one that holds files but no identity.
func (d *Directory) create() error {
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	names, err := d.fs.List(d.path)
	if err != nil || slices.Contains(names, identityFile) {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == lockFile || name == temporaryFile || name == "lost+found"
	})
	if len(names) > 0 {
		return fmt.Errorf("it holds %q but no %s; use an empty directory", slices.Min(names), identityFile)
	}
	for path := d.path; d.fs.PathDir(path) != path; path = d.fs.PathDir(path) {
		// An ancestor that cannot be opened, or is on a file system without fsync such as a read-only
		// root, existed before, so its entry is already durable.
		err := durable.SyncDirectory(d.fs, d.fs.PathDir(path))
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	return nil
}

// restrictAccess closes the directory and its entries to other users. The entries matter where another
// user owns the directory, as with a mounted volume, whose permissions the process cannot change.
func (d *Directory) restrictAccess() error {
	if d.fs != vfs.Default { // A simulated file system has no permissions.
		return nil
	}
	names, err := d.fs.List(d.path)
	for _, name := range append(names, ".") {
		if restrictError := restrictFile(d.Join(name)); !errors.Is(restrictError, fs.ErrPermission) {
			err = errors.Join(err, restrictError)
		}
	}
	return err
}

func restrictFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Chmod(path, info.Mode()&^0o077)
}

func (d *Directory) load(identity *Identity) error {
	file, err := d.fs.Open(d.Join(identityFile))
	var contents []byte
	if err == nil {
		contents, err = io.ReadAll(io.LimitReader(file, maxFileSize))
		err = errors.Join(err, file.Close())
	}
	if durable.IsDamaged(err) {
		return fmt.Errorf("%w; if that repeats, empty the directory, and the node recovers from its group", err)
	}
	if err != nil {
		return err
	}
	var stored envelope
	err = json.Unmarshal(contents, &stored)
	if err == nil && (stored.FormatVersion < 1 || stored.FormatVersion > formatVersion) {
		return fmt.Errorf("%s has format version %d, this build reads versions up to %d", identityFile, stored.FormatVersion,
			formatVersion)
	}
	if err != nil || crc32.ChecksumIEEE(stored.Identity) != stored.Checksum ||
		json.Unmarshal(stored.Identity, identity) != nil {
		return fmt.Errorf("%s is damaged; empty the directory, and the node recovers from its group", identityFile)
	}
	if stored.FormatVersion == formatVersion {
		d.encoded = stored.Identity
	}
	return nil
}

// Identity returns the stored identity. The caller must not modify its slices.
func (d *Directory) Identity() Identity { return *d.identity.Load() }

// Save stores identity durably. It writes nothing if identity is unchanged.
func (d *Directory) Save(identity Identity) error {
	encoded, err := json.Marshal(identity)
	if err != nil || bytes.Equal(encoded, d.encoded) {
		return err
	}
	contents, err := json.Marshal(envelope{formatVersion, crc32.ChecksumIEEE(encoded), encoded})
	if err == nil {
		err = d.replaceFile(append(contents, '\n'))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", identityFile, err)
	}
	d.identity.Store(&identity)
	d.encoded = encoded
	return nil
}

func (d *Directory) replaceFile(contents []byte) error {
	if err := durable.WriteFile(d.fs, d.Join(temporaryFile), contents); err != nil {
		return err
	}
	if err := d.fs.Rename(d.Join(temporaryFile), d.Join(identityFile)); err != nil {
		return err
	}
	return durable.SyncDirectory(d.fs, d.path)
}

// Join returns the path of name within the directory.
func (d *Directory) Join(name string) string { return d.fs.PathJoin(d.path, name) }

// Erase durably removes the named subdirectories.
func (d *Directory) Erase(names ...string) error {
	for _, name := range names {
		if err := d.fs.RemoveAll(d.Join(name)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(d.fs, d.path)
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }
