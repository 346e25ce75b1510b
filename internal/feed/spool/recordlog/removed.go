package recordlog

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// checkHead returns [ErrRemoved] if the open head has lost its name.
func (l *Log) checkHead() error {
	if l.head == nil {
		return nil
	}
	open, err := l.head.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(l.last().path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(open, named) {
		return ErrRemoved
	}
	return err
}

// Recreate writes a removed head anew, from the open file, in a folder that exists. The values in any other file
// that is gone are lost. It leaves a file alone that has taken the head's name.
func (l *Log) Recreate() error {
	head := l.last()
	if _, err := os.Stat(head.path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(ErrRemoved, err)
	}
	data := make([]byte, max(head.used, segmentSize))
	if _, err := l.head.ReadAt(data[:head.used], 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := vfs.WriteFile(vfs.OS, head.path, data); err != nil {
		return err
	}
	file, err := os.OpenFile(head.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	l.head.Close()
	l.head, l.spareIsClear = file, false
	l.segments = slices.DeleteFunc(l.segments, func(s *segment) bool {
		_, err := os.Stat(s.path)
		gone := s != head && errors.Is(err, fs.ErrNotExist)
		if gone {
			maps.DeleteFunc(l.index, func(_ Key, p place) bool { return p.segment == s })
		}
		return gone
	})
	return nil
}
