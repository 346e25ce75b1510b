// Package vfs is the small file-system interface under everything that Lacuna stores, so that
// tests can cut the power, fill the disk and damage files.
package vfs

import (
	"errors"
	"io"
	"path/filepath"
)

// FS is a file system. A file's bytes are durable after File.Sync. Its creation, renaming or
// removal is durable after SyncDir on its folder. Absent files give fs.ErrNotExist.
type FS interface {
	// Create makes or empties a file, for appending and reading.
	Create(name string) (File, error)
	// Open opens a file for reading and syncing. It stays readable after it is removed.
	Open(name string) (File, error)
	Rename(from, to string) error
	// RemoveAll removes a file or a folder. An absent one is no error.
	RemoveAll(name string) error
	// MkdirAll makes a folder and its parents, durably.
	MkdirAll(dir string) error
	// List returns the sorted names in a folder.
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	// SyncAll syncs files of this file system, in any order or all at once.
	SyncAll(files []File) error
	// Free returns how many more bytes the disk of a folder can take.
	Free(dir string) (int64, error)
}

// File is an open file. ReadAt may be called concurrently.
type File interface {
	io.Writer
	io.ReaderAt
	io.Closer
	Sync() error
	Size() (int64, error)
	// ReadCached fills b if it can without waiting for the disk. Otherwise it tells whether ReadAt is known to have to wait.
	ReadCached(b []byte, offset int64) (filled, waits bool)
	// Mapping returns one of a file that no longer changes, or nil.
	Mapping() *Mapping
	// Control calls do with the file's descriptor. Without one it returns [errors.ErrUnsupported].
	Control(do func(fd int) error) error
	// Expect hints that some bytes will soon be read. It does not wait for them.
	Expect(offset, size int64)
	// Load brings the file into the system's cache, and waits for that. It tells goOn of each few bytes, and ends if that
	// says no, or at any trouble.
	Load(goOn func(bytes int64) bool)
	// Pad may put zeros after all that has been written, for later writes to replace. Those then sync sooner,
	// since the file does not grow. Any that are not replaced stay at its end.
	Pad(size int64)
}

// ReadFile returns the whole of a file.
func ReadFile(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), data)
	return data, err
}

// WriteSynced writes a file and syncs its content. Its name is durable only after SyncDir.
func WriteSynced(fs FS, name string, data []byte) error {
	return writeSynced(fs, name, func(string) ([]byte, error) { return data, nil })
}

func writeSynced(fs FS, name string, content func(name string) ([]byte, error)) error {
	f, err := fs.Create(name)
	if err != nil {
		return err
	}
	data, err := content(name)
	if err == nil {
		_, err = f.Write(data)
	}
	if err == nil {
		err = fs.SyncAll([]File{f})
	}
	return errors.Join(err, f.Close())
}

// SyncGroup is how many files are best synced together. A disk serves many syncs in the time of one.
const SyncGroup = 64

// WriteFile replaces a file durably. After a crash it has its old content or its new one.
func WriteFile(fs FS, name string, data []byte) error {
	return WriteFileOf(fs, name, func(string) ([]byte, error) { return data, nil })
}

// WriteFileOf is [WriteFile] for content that tells of its own file. The function gets the name of the new file, which is empty.
func WriteFileOf(fs FS, name string, content func(temp string) ([]byte, error)) error {
	temp := name + ".tmp"
	err := writeSynced(fs, temp, content)
	if err == nil {
		err = fs.Rename(temp, name)
	}
	if err != nil {
		return errors.Join(err, fs.RemoveAll(temp))
	}
	return fs.SyncDir(filepath.Dir(name))
}
