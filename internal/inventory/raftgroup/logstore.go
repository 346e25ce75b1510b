package raftgroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	raftbolt "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// The keys of hashicorp/raft's stable store.
var (
	termKey    = []byte("CurrentTerm")
	stableKeys = [][]byte{termKey, []byte("LastVoteTerm"), []byte("LastVoteCand")}
)

// logStore is Raft's log store and stable store. It reads its file once, checks it, and from then on
// answers from memory, since Raft panics if a read fails. A file that breaks later is written afresh.
type logStore struct {
	*raft.InmemStore
	path     string
	log      *slog.Logger
	stopping chan struct{}
	reserve  *vfs.Reserve

	writing sync.Mutex
	closed  bool
	file    *raftbolt.BoltStore // nil from a break until the file has been written afresh
}

func openBolt(path string) (*raftbolt.BoltStore, error) {
	return raftbolt.New(raftbolt.Options{
		Path: path, BoltOptions: &bbolt.Options{Timeout: time.Second}, MsgpackUseNewTimeFormat: true,
	})
}

// load reads the file. It must be guarded, and the store closed even if it fails.
func (s *logStore) load() (err error) {
	if err := checkPages(s.path); err != nil {
		return err
	}
	if s.file, err = openBolt(s.path); err != nil {
		return err
	}
	for _, key := range stableKeys {
		if value, err := s.file.Get(key); err == nil {
			_ = s.InmemStore.Set(key, value) // memory does not fail, here or below
		} else if !errors.Is(err, raftbolt.ErrKeyNotFound) {
			return err
		}
		if _, err := s.GetUint64(key); err != nil && !bytes.Equal(key, stableKeys[2]) {
			return err
		}
	}
	return s.loadEntries()
}

func (s *logStore) loadEntries() error {
	first, err := s.file.FirstIndex()
	if err != nil {
		return err
	}
	last, err := s.file.LastIndex()
	if err != nil {
		return err
	}
	if first > last || first == 0 && last > 0 {
		return fmt.Errorf("%w: its entries run from %d to %d", errDamaged, first, last)
	}
	term, _ := s.GetUint64(termKey)
	for index := first; index <= last && last > 0; index++ {
		entry := new(raft.Log)
		if err := s.file.GetLog(index, entry); err != nil {
			return err
		}
		// The first version wrote no checksums.
		sound := len(entry.Extensions) == 0 || bytes.Equal(entry.Extensions, checksum(entry))
		if !sound || entry.Index != index || entry.Term > term {
			return fmt.Errorf("%w: entry %d is not as it was written", errDamaged, index)
		}
		entry.Extensions = nil
		_ = s.InmemStore.StoreLog(entry)
	}
	return nil
}

func checksum(entry *raft.Log) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, entry.Index), entry.Term)
	b = binary.BigEndian.AppendUint32(append(b, byte(entry.Type)), codec.Checksum(entry.Data))
	return binary.BigEndian.AppendUint32(nil, codec.Checksum(b))
}

// withChecksums returns entries as they are stored. Raft leaves their Extensions to us.
func withChecksums(entries []*raft.Log) []*raft.Log {
	stored := make([]*raft.Log, len(entries))
	for i, entry := range entries {
		stored[i] = new(*entry)
		stored[i].Extensions = checksum(entry)
	}
	return stored
}

func (s *logStore) entries() (all []*raft.Log) {
	first, _ := s.FirstIndex()
	last, _ := s.LastIndex()
	for index := first; index <= last; index++ {
		if entry := new(raft.Log); s.GetLog(index, entry) == nil {
			all = append(all, entry)
		}
	}
	return all
}

// write changes the file, and then the memory. It draws on the reserve, since bbolt never overwrites
// a page in use.
func (s *logStore) write(inFile func(*raftbolt.BoltStore) error, inMemory func()) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.closed {
		return os.ErrClosed
	}
	change := func() error {
		if s.file == nil {
			if err := s.rewrite(); err != nil {
				return err
			}
		}
		return inFile(s.file)
	}
	err := s.reserve.DoSparingly(func() error {
		err := guarded(change)
		if err != nil && !vfs.IsFull(err) && s.file != nil { // bbolt has many errors for a damaged page
			s.log.Warn("the Raft log's file cannot be changed; writing it afresh", "file", s.path, "error", err)
			s.abandon()
			err = guarded(change)
		}
		return err
	})
	if err == nil {
		inMemory()
	}
	return err
}

// abandon lets go of a damaged file. A panic may have left its locks held, so nobody waits for that.
func (s *logStore) abandon() {
	if s.file != nil {
		go guarded(s.file.Close) //nolint:errcheck // nothing in the file is needed
	}
	s.file = nil
}

// rewrite replaces the file with what the memory holds.
func (s *logStore) rewrite() (err error) {
	temp := s.path + ".tmp"
	if err := os.RemoveAll(temp); err != nil {
		return err
	}
	file, err := openBolt(temp)
	if err != nil {
		return err
	}
	err = file.StoreLogs(withChecksums(s.entries()))
	for _, key := range stableKeys {
		if value, absent := s.Get(key); absent == nil && err == nil {
			err = file.Set(key, value)
		}
	}
	if err == nil {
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

func (s *logStore) StoreLogs(entries []*raft.Log) error {
	return s.write(
		func(file *raftbolt.BoltStore) error { return file.StoreLogs(withChecksums(entries)) },
		func() { _ = s.InmemStore.StoreLogs(entries) })
}

func (s *logStore) DeleteRange(first, last uint64) error {
	return s.write(
		func(file *raftbolt.BoltStore) error { return file.DeleteRange(first, last) },
		func() { _ = s.InmemStore.DeleteRange(first, last) })
}

func (s *logStore) Set(key, value []byte) error {
	return s.write(
		func(file *raftbolt.BoltStore) error { return file.Set(key, value) },
		func() { _ = s.InmemStore.Set(key, bytes.Clone(value)) })
}

// GetUint64 reads an absent key as 0.
func (s *logStore) GetUint64(key []byte) (uint64, error) {
	switch value, absent := s.Get(key); {
	case absent != nil:
		return 0, nil //nolint:nilerr // as Raft expects
	case len(value) != 8:
		return 0, fmt.Errorf("%w: %s is no number", errDamaged, key)
	default:
		return binary.BigEndian.Uint64(value), nil
	}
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
