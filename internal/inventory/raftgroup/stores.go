package raftgroup

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// stores is what Raft keeps on disk.
type stores struct {
	bolt      *logStore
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

// open reads all that Raft will read at its start.
func (s *stores) open(dir string, log *slog.Logger) (err error) {
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return err
	}
	if s.snapshots, err = raft.NewFileSnapshotStoreWithLogger(dir, 1, newLogger(log)); err != nil {
		return err
	}
	s.bolt = &logStore{
		InmemStore: raft.NewInmemStore(), path: filepath.Join(dir, "raft.db"), log: log, stopping: make(chan struct{}),
	}
	if err := guarded(s.load); err != nil {
		s.bolt.abandon()
		return err
	}
	return vfs.OS.SyncDir(dir)
}

func (s *stores) load() error {
	if err := errors.Join(s.bolt.load(), s.checkSnapshots()); err != nil {
		return err
	}
	config := raft.DefaultConfig()
	config.LocalID, config.Logger = "reader", hclog.NewNullLogger()
	_, transport := raft.NewInmemTransport("")
	found, err := raft.GetConfiguration(config, snapshotChecker{}, s.bolt, s.bolt, s.snapshots, transport)
	s.voters = voterNames(found)
	return err
}

// checkSnapshots compares the parts of a snapshot's description that repeat each other. Its checksum
// covers only the content.
func (s *stores) checkSnapshots() error {
	snapshots, err := s.snapshots.List()
	for _, meta := range snapshots {
		odd := func(v raft.Server) bool { return string(v.ID) != string(v.Address) || v.Suffrage != raft.Voter }
		if !strings.HasPrefix(meta.ID, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)) ||
			len(meta.Configuration.Servers) == 0 || slices.ContainsFunc(meta.Configuration.Servers, odd) {
			return fmt.Errorf("%w: snapshot %s is not as it was written", errDamaged, meta.ID)
		}
	}
	return err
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
	p.Term, err = s.bolt.GetUint64(termKey)
	return p, err
}
