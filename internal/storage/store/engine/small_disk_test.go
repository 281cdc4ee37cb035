package engine

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// smallDisk is a file system of limited capacity. A file takes its size or its allocation, whichever is larger,
// until its last link is removed.
type smallDisk struct {
	vfs.FS
	// ignoresAllocation makes Preallocate ineffective, as on a copy-on-write file system.
	ignoresAllocation bool
	// failureCount is the writes and allocations that have not fitted.
	failureCount atomic.Int32

	mutex               sync.Mutex
	capacity, usedBytes int64
	inodes              map[string]*smallDiskInode
}

type smallDiskInode struct {
	size      int64
	linkCount int
}

func newSmallDisk(capacity int64) *smallDisk {
	return &smallDisk{capacity: capacity, inodes: map[string]*smallDiskInode{}}
}

// mount is an option of newTestReplica.
func (d *smallDisk) mount(config *Config) {
	d.FS = config.FS
	config.FS = d
}

// setFreeBytes changes the capacity.
func (d *smallDisk) setFreeBytes(size int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = d.usedBytes + size
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return vfs.DiskUsage{AvailBytes: uint64(d.capacity - d.usedBytes), TotalBytes: uint64(d.capacity)}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = d.Remove(name) // It may not exist.
	return d.OpenReadWrite(name, category)
}

func (d *smallDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category)
	if err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inodes[name] == nil {
		d.inodes[name] = &smallDiskInode{linkCount: 1}
	}
	return &smallDiskFile{File: file, disk: d, inode: d.inodes[name]}, nil
}

func (d *smallDisk) Link(oldName, newName string) error {
	return d.setLink(d.FS.Link(oldName, newName), newName, oldName)
}

func (d *smallDisk) Rename(oldName, newName string) error {
	return d.setLink(d.setLink(d.FS.Rename(oldName, newName), newName, oldName), oldName, "")
}

func (d *smallDisk) Remove(name string) error { return d.setLink(d.FS.Remove(name), name, "") }

func (d *smallDisk) RemoveAll(directory string) error {
	names, _ := d.List(directory) // It may not exist.
	for _, name := range names {
		_ = d.Remove(d.PathJoin(directory, name)) // It may be a directory.
	}
	return d.FS.RemoveAll(directory)
}

// setLink makes name refer to the inode of target, or to none, unless err is set. It returns err.
func (d *smallDisk) setLink(err error, name, target string) error {
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous := d.inodes[name]; previous != nil {
		previous.linkCount--
		if previous.linkCount == 0 {
			d.usedBytes -= previous.size
		}
	}
	d.inodes[name] = d.inodes[target]
	if inode := d.inodes[name]; inode != nil {
		inode.linkCount++
	}
	return nil
}

type smallDiskFile struct {
	vfs.File
	disk   *smallDisk
	inode  *smallDiskInode
	offset int64
}

func (f *smallDiskFile) allocateBytes(size int64) error {
	d := f.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	growth := max(size-f.inode.size, 0)
	if d.usedBytes+growth > d.capacity {
		d.failureCount.Add(1)
		return syscall.ENOSPC
	}
	d.usedBytes += growth
	f.inode.size += growth
	return nil
}

func (f *smallDiskFile) Preallocate(offset, length int64) error {
	if f.disk.ignoresAllocation {
		return nil
	}
	return f.allocateBytes(offset + length)
}

func (f *smallDiskFile) Write(data []byte) (int, error) {
	if err := f.allocateBytes(f.offset + int64(len(data))); err != nil {
		return 0, err
	}
	f.offset += int64(len(data))
	return f.File.Write(data)
}

// SyncTo only starts a write-back. The file in memory would copy all of its contents.
func (*smallDiskFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }
