// Package smalldisk is a file system of limited capacity, for tests.
package smalldisk

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a file system of limited capacity. A file takes its size or its allocation, whichever is larger,
// until its last link is removed.
type Disk struct {
	vfs.FS
	// IgnoresAllocation makes Preallocate ineffective, as on a copy-on-write file system.
	IgnoresAllocation bool
	// FailureCount is the writes and allocations that have not fitted.
	FailureCount atomic.Int32

	mutex sync.Mutex
	// A test may access Capacity and UsedBytes while nothing uses the disk.
	Capacity, UsedBytes int64
	inodes              map[string]*inode
}

type inode struct {
	size      int64
	linkCount int
}

// New returns a disk of capacity bytes, which the caller mounts.
func New(capacity int64) *Disk {
	return &Disk{Capacity: capacity, inodes: map[string]*inode{}}
}

// Mount makes d a view of fs, and returns it.
func (d *Disk) Mount(fs vfs.FS) vfs.FS {
	d.FS = fs
	return d
}

// SetFreeBytes changes the capacity.
func (d *Disk) SetFreeBytes(size int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.Capacity = d.UsedBytes + size
}

// GetDiskUsage implements [vfs.FS].
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return vfs.DiskUsage{AvailBytes: uint64(d.Capacity - d.UsedBytes), TotalBytes: uint64(d.Capacity)}, nil
}

// Create implements [vfs.FS].
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = d.Remove(name) // It may not exist.
	return d.OpenReadWrite(name, category)
}

// OpenReadWrite implements [vfs.FS].
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category)
	if err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inodes[name] == nil {
		d.inodes[name] = &inode{linkCount: 1}
	}
	return &limitedFile{File: file, disk: d, inode: d.inodes[name]}, nil
}

// Link implements [vfs.FS].
func (d *Disk) Link(oldName, newName string) error {
	return d.setLink(d.FS.Link(oldName, newName), newName, oldName)
}

// Rename implements [vfs.FS].
func (d *Disk) Rename(oldName, newName string) error {
	err := d.FS.Rename(oldName, newName)
	if err == nil {
		d.moveLinks(oldName, newName)
	}
	return err
}

// moveLinks follows the rename of a file, or of a directory with all of its files.
func (d *Disk) moveLinks(oldName, newName string) {
	_ = d.setLink(d.setLink(nil, newName, oldName), oldName, "") // It only passes its argument on.
	names, _ := d.List(newName)                                  // It may be a file.
	for _, name := range names {
		d.moveLinks(d.PathJoin(oldName, name), d.PathJoin(newName, name))
	}
}

// Remove implements [vfs.FS].
func (d *Disk) Remove(name string) error { return d.setLink(d.FS.Remove(name), name, "") }

// RemoveAll implements [vfs.FS].
func (d *Disk) RemoveAll(directory string) error {
	names, _ := d.List(directory) // It may not exist.
	for _, name := range names {
		_ = d.Remove(d.PathJoin(directory, name)) // It may be a directory.
	}
	return d.FS.RemoveAll(directory)
}

// setLink makes name refer to the inode of target, or to none, unless err is set. It returns err.
func (d *Disk) setLink(err error, name, target string) error {
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous := d.inodes[name]; previous != nil {
		previous.linkCount--
		if previous.linkCount == 0 {
			d.UsedBytes -= previous.size
		}
	}
	d.inodes[name] = d.inodes[target]
	if inode := d.inodes[name]; inode != nil {
		inode.linkCount++
	}
	return nil
}

type limitedFile struct {
	vfs.File
	disk   *Disk
	inode  *inode
	offset int64
}

func (f *limitedFile) allocateBytes(size int64) error {
	d := f.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	growth := max(size-f.inode.size, 0)
	if d.UsedBytes+growth > d.Capacity {
		d.FailureCount.Add(1)
		return syscall.ENOSPC
	}
	d.UsedBytes += growth
	f.inode.size += growth
	return nil
}

func (f *limitedFile) Preallocate(offset, length int64) error {
	if f.disk.IgnoresAllocation {
		return nil
	}
	return f.allocateBytes(offset + length)
}

func (f *limitedFile) Write(data []byte) (int, error) {
	if err := f.allocateBytes(f.offset + int64(len(data))); err != nil {
		return 0, err
	}
	f.offset += int64(len(data))
	return f.File.Write(data)
}

// SyncTo only starts a write-back. The file in memory would copy all of its contents.
func (*limitedFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }
