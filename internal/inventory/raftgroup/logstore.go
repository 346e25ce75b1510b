package raftgroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

const logName = "raft.db"

// logFile keeps a log on the disk.
type logFile interface {
	io.Closer
	read(into *logMemory) error
	write(logChange) error
	isWasteful(kept []*raft.Log) bool
}

// logStore is Raft's log store and stable store. It reads its file once, checks it, and from then on
// answers from memory, since Raft panics if a read fails. A file that breaks later is written afresh.
type logStore struct {
	logMemory
	path     string
	log      *slog.Logger
	stopping chan struct{}
	reserve  *vfs.Reserve
	failure  atomic.Pointer[error] // of the last write

	writing sleep.Mutex
	cell    *marker.Cell // nil until noteIn
	closed  bool
	file    logFile // nil before the first write, and from a break until the file has been written afresh
}

// load reads the file. It must be guarded, and the store closed even if it fails.
func (s *logStore) load() error {
	data, err := os.ReadFile(s.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
	case !bytes.HasPrefix(data, []byte(appendMagic)):
		err = readBolt(s.path, &s.logMemory)
	default:
		if s.file, err = openAppendFile(s.path); err == nil {
			err = s.file.read(&s.logMemory)
		}
	}
	if err != nil {
		return err
	}
	return s.check()
}

// write changes the file, and then the memory. On a full disk it draws on the reserve.
func (s *logStore) write(c logChange) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closed {
		return os.ErrClosed
	}
	if s.file != nil && s.file.isWasteful(s.whole().entries) {
		_ = s.rewrite() // the next write tries again
	}
	if s.cell != nil {
		s.cell.Intend(s.after(c).digest())
	}
	change := func() error {
		if s.file == nil {
			if err := s.rewrite(); err != nil {
				return err
			}
		}
		return s.file.write(c)
	}
	err := s.reserve.DoSparingly(func() error {
		err := change()
		if err != nil && !vfs.IsFull(err) && s.file != nil {
			s.log.Warn("the Raft log's file cannot be changed; writing it afresh", "file", s.path, "error", err)
			s.abandon()
			err = change()
		}
		return err
	})
	s.failure.Store(&err)
	if err != nil {
		return err
	}
	s.apply(c)
	if s.cell != nil {
		s.cell.Note(s.digest())
	}
	return nil
}

// noteIn has every write noted in a cell from now on, and tells whether that proves the log current.
func (s *logStore) noteIn(cell *marker.Cell) (proved bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	proved = cell.Current() && cell.IsAt(s.digest())
	cell.SetCurrent(proved)
	cell.Note(s.digest())
	s.cell = cell
	return proved
}

// trouble returns the error of the last write, or nil.
func (s *logStore) trouble() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// retry finds out whether a disk that failed works again. A node that does not vote has no other write to show it.
func (s *logStore) retry() {
	if s.trouble() == nil {
		return
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if !s.closed && s.rewrite() == nil {
		s.failure.Store(nil)
	}
}

// abandon lets go of the file.
func (s *logStore) abandon() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it is needed
	}
	s.file = nil
}

// rewrite replaces the file with what the memory holds.
func (s *logStore) rewrite() error {
	temp := s.path + ".tmp"
	if err := os.RemoveAll(temp); err != nil {
		return err
	}
	file, err := openAppendFile(temp)
	if err != nil {
		return errors.Join(err, os.RemoveAll(temp))
	}
	if err = file.write(s.whole()); err == nil {
		s.abandon()
		err = errors.Join(os.Rename(temp, s.path), vfs.OS.SyncDir(filepath.Dir(s.path)))
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.RemoveAll(temp))
	}
	s.file = file
	return nil
}

// IsMonotonic makes Raft drop its log when it installs a snapshot. Otherwise the entries of an old
// disk stay behind, and could be sent to a follower as if they were committed.
func (*logStore) IsMonotonic() bool { return true }

func (s *logStore) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

// StoreLogs keeps the log free of gaps. Entries that do not follow its last one replace those from their index on, or,
// after a snapshot, all of them.
func (s *logStore) StoreLogs(entries []*raft.Log) error {
	var c logChange
	for _, entry := range entries {
		c.entries = append(c.entries, new(*entry))
	}
	if _, last := s.ends(); last.Index > 0 && len(entries) > 0 && entries[0].Index != last.Index+1 {
		if c.deleteLast = last.Index; entries[0].Index <= last.Index {
			c.deleteFirst = entries[0].Index
		}
	}
	return s.write(c)
}

// DeleteRange takes any range, since Raft's arithmetic overflows beside an empty log.
func (s *logStore) DeleteRange(from, to uint64) error {
	first, last := s.ends()
	if from, to = max(from, first.Index), min(to, last.Index); from > to || to == 0 {
		return nil
	}
	return s.write(logChange{deleteFirst: from, deleteLast: to})
}

func (s *logStore) clear() error { return s.DeleteRange(0, math.MaxUint64) }

func (s *logStore) Set(key, value []byte) error {
	return s.write(logChange{values: map[string][]byte{string(key): value}})
}

func (s *logStore) setNumber(key []byte, value uint64) error {
	return s.Set(key, binary.BigEndian.AppendUint64(nil, value))
}

// SetUint64 waits for a disk that is full or failing. Raft panics if it cannot save its term, which
// would take the node's readings down with it. Once the node stops, the value may be lost, since
// Raft can no longer speak and the next start recovers.
func (s *logStore) SetUint64(key []byte, value uint64) error {
	if old, _ := s.GetUint64(key); old == value {
		return nil
	}
	for {
		err := s.setNumber(key, value)
		if err == nil {
			return nil
		}
		s.log.Error("cannot save the Raft term; this node does not vote until its disk works", "error", err)
		select {
		case <-s.stopping:
			return nil
		case <-time.After(5 * time.Second):
		}
	}
}

// impatient is a stable store that fails where logStore would wait.
type impatient struct{ *logStore }

func (s impatient) SetUint64(key []byte, value uint64) error { return s.setNumber(key, value) }

func (s *logStore) Close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closed = true; s.file == nil {
		return nil
	}
	return s.file.Close()
}
