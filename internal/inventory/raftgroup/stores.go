package raftgroup

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftbolt "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// termKey is where hashicorp/raft keeps the current term in its stable store.
var termKey = []byte("CurrentTerm")

// stores is what Raft keeps on disk.
type stores struct {
	bolt      *boltStore
	snapshots *raft.FileSnapshotStore
	voters    []string // as found at opening
}

// openStores sets a damaged folder aside and begins an empty one, which recovery makes safe.
func openStores(dir string, log *slog.Logger) (*stores, error) {
	s := new(stores)
	err := s.open(dir, log)
	if err == nil {
		return s, nil
	}
	if errors.Is(err, bolterrors.ErrTimeout) || errors.As(err, new(syscall.Errno)) {
		return nil, fmt.Errorf("opening %s: %w", dir, err)
	}
	aside := dir + ".damaged"
	log.Warn("the Raft state is damaged; taking it from the other voters again", "error", err, "moved_to", aside)
	if err := errors.Join(os.RemoveAll(aside), os.Rename(dir, aside)); err != nil {
		return nil, err
	}
	s = new(stores)
	return s, s.open(dir, log)
}

// open reads all that Raft will read at its start. Both libraries report damage by panicking.
func (s *stores) open(dir string, log *slog.Logger) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
		if err != nil && s.bolt != nil {
			err = errors.Join(err, s.bolt.Close())
		}
	}()
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return err
	}
	if s.snapshots, err = raft.NewFileSnapshotStoreWithLogger(dir, 1, newLogger(log)); err != nil {
		return err
	}
	db, err := raftbolt.New(raftbolt.Options{
		Path:                    filepath.Join(dir, "raft.db"),
		BoltOptions:             &bbolt.Options{Timeout: time.Second},
		MsgpackUseNewTimeFormat: true,
	})
	if err != nil {
		return err
	}
	s.bolt = &boltStore{BoltStore: db, log: log, stopping: make(chan struct{})}
	config := raft.DefaultConfig()
	config.LocalID, config.Logger = "reader", hclog.NewNullLogger()
	_, transport := raft.NewInmemTransport("")
	found, err := raft.GetConfiguration(config, snapshotChecker{}, s.bolt, s.bolt, s.snapshots, transport)
	if err != nil {
		return err
	}
	s.voters = voterNames(found)
	return vfs.OS.SyncDir(dir)
}

// boltStore is the log store and the stable store.
type boltStore struct {
	*raftbolt.BoltStore
	log      *slog.Logger
	stopping chan struct{}
	reserve  *vfs.Reserve
}

// IsMonotonic makes Raft drop its log when it installs a snapshot. Otherwise the entries of an old
// disk stay behind, and could be sent to a follower as if they were committed.
func (*boltStore) IsMonotonic() bool { return true }

// StoreLogs, Set and DeleteRange draw on the reserve, since bbolt never overwrites a page in use.
func (s *boltStore) StoreLogs(entries []*raft.Log) error {
	return s.reserve.DoSparingly(func() error { return s.BoltStore.StoreLogs(entries) })
}

func (s *boltStore) Set(key, value []byte) error {
	return s.reserve.DoSparingly(func() error { return s.BoltStore.Set(key, value) })
}

func (s *boltStore) DeleteRange(first, last uint64) error {
	return s.reserve.DoSparingly(func() error { return s.BoltStore.DeleteRange(first, last) })
}

// SetUint64 waits for a disk that is full or failing. Raft panics if it cannot save its term, which
// would take the node's readings down with it. Once the node stops, the value may be lost, since
// Raft can no longer speak and the next start recovers.
func (s *boltStore) SetUint64(key []byte, value uint64) error {
	if old, _ := s.GetUint64(key); old == value { // an absent key reads as 0
		return nil
	}
	for {
		err := s.reserve.DoSparingly(func() error { return s.BoltStore.SetUint64(key, value) })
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

// entryID names an entry of the log.
type entryID struct{ Term, Index uint64 }

// before is Raft's order of logs by their last entries.
func (a entryID) before(b entryID) bool {
	return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index
}

// position is how far a node has come.
type position struct {
	Term   uint64
	Last   entryID
	Voters []string
}

// position returns the term and the last entry that are on the disk.
func (s *stores) position() (p position, err error) {
	snapshots, err := s.snapshots.List()
	if err != nil {
		return p, err
	}
	if len(snapshots) > 0 {
		p.Last = entryID{snapshots[0].Term, snapshots[0].Index}
	}
	index, err := s.bolt.LastIndex()
	if err != nil {
		return p, err
	}
	if index > p.Last.Index {
		var last raft.Log
		if err := s.bolt.GetLog(index, &last); err != nil {
			return p, err
		}
		p.Last = entryID{last.Term, last.Index}
	}
	if p.Term, err = s.bolt.GetUint64(termKey); errors.Is(err, raftbolt.ErrKeyNotFound) {
		err = nil
	}
	return p, err
}
