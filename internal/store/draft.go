package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// draft is a part that is yet to be written.
type draft struct {
	day   int64
	write func(io.Writer) error
}

// newFile is a part that is being written.
type newFile struct {
	partName
	path string
	file vfs.File
}

// create begins a part. The caller holds s.work.
func (s *Shard) create(disk vfs.FS, day int64) (f newFile, err error) {
	s.serial++
	f.partName = partName{day: day, serial: s.serial}
	f.path = filepath.Join(s.dir, f.fileName())
	f.file, err = disk.Create(f.path)
	return f, err
}

func (f *newFile) Write(b []byte) (int, error) {
	n, err := f.file.Write(b)
	f.size += int64(n)
	return n, err
}

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

func (f *newFile) fill(d draft) error {
	w := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(w)
	w.Reset(f)
	if err := d.write(w); err != nil {
		return err
	}
	return w.Flush()
}

// write makes new files durable, but for their names, and opens them. They belong to the shard only after commit.
func (s *Shard) write(disk vfs.FS, drafts []draft) (parts []*part, err error) {
	var made []newFile
	defer func() {
		if err != nil {
			release(parts)
			for _, f := range made {
				_ = s.fs.RemoveAll(f.path) // or else the next sweep does
			}
		}
	}()
	for some := range slices.Chunk(drafts, vfs.SyncGroup) {
		if made, err = s.writeTogether(made, disk, some); err != nil {
			return nil, err
		}
	}
	for _, f := range made {
		p, err := s.openNew(f.partName)
		if err != nil {
			return parts, err
		}
		parts = append(parts, p)
	}
	return parts, nil
}

// openNew opens a part that does not belong to the shard yet, so that its trouble is not the shard's.
func (s *Shard) openNew(name partName) (*part, error) {
	p, err := s.openPart(name)
	if err != nil {
		return nil, fmt.Errorf("reading back a new file: %s", err.Error())
	}
	return p, nil
}

// writeTogether appends the files that it has begun, also if it fails.
func (s *Shard) writeTogether(made []newFile, disk vfs.FS, drafts []draft) (_ []newFile, err error) {
	var files []vfs.File
	defer func() {
		for _, f := range files {
			err = errors.Join(err, f.Close())
		}
	}()
	for _, d := range drafts {
		f, err := s.create(disk, d.day)
		if err != nil {
			return made, err
		}
		err = f.fill(d)
		made, files = append(made, f), append(files, f.file)
		if err != nil {
			return made, err
		}
	}
	return made, disk.SyncAll(files)
}
