package raftgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// stores is what Raft keeps on disk.
type stores struct {
	log           *logStore
	snapshots     *snapshotStore
	configuration raft.Configuration // as found at opening
}

var errUnwritable = errors.New("the disk takes no new file; make room on it, or check its permissions and health")

// openStores sets a damaged folder aside and begins an empty one, which recovery makes safe.
func openStores(dir string, log *slog.Logger) (*stores, error) {
	var err error
	// The libraries hide why a read failed, so a folder counts as damaged only if it fails again after it was read whole.
	for range 2 {
		s := new(stores)
		if err = s.open(dir, log); err == nil {
			return s, nil
		}
		if errors.Is(err, bolterrors.ErrTimeout) || errors.Is(err, errUnwritable) ||
			errors.As(err, new(syscall.Errno)) && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("opening %s: %w", dir, err)
		}
		if err := readAll(dir); err != nil {
			return nil, err
		}
	}
	aside := dir + ".damaged"
	log.Warn("the Raft state is damaged; taking it from the other voters again", "error", err, "moved_to", aside)
	if err := errors.Join(os.RemoveAll(aside), os.Rename(dir, aside)); err != nil {
		return nil, err
	}
	s := new(stores)
	return s, s.open(dir, log)
}

func readAll(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			_, err = os.ReadFile(path)
		}
		return err
	})
}

// open reads all that Raft will read at its start.
func (s *stores) open(dir string, log *slog.Logger) (err error) {
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return err
	}
	if s.snapshots, err = openSnapshots(dir, log); err != nil {
		return err
	}
	s.log = &logStore{path: filepath.Join(dir, logName), log: log, stopping: make(chan struct{})}
	if err := guarded(s.log.load); err != nil {
		s.log.abandon()
		return err
	}
	if err := guarded(s.findVoters); err != nil {
		return errors.Join(err, s.log.Close())
	}
	_ = s.snapshots.sweep(s.snapshots.id()) // or else the next snapshot does
	return vfs.OS.SyncDir(dir)
}

func (s *stores) findVoters() (err error) {
	config := raft.DefaultConfig()
	config.LocalID, config.Logger, config.NoSnapshotRestoreOnStart = "reader", hclog.NewNullLogger(), true
	_, transport := raft.NewInmemTransport("")
	var log raft.LogStore = s.log
	if s.isLogStale() {
		log = raft.NewInmemStore()
	}
	s.configuration, err = raft.GetConfiguration(config, nil, log, s.log, s.snapshots, transport)
	return err
}

// isLogStale tells whether the log has entries that a snapshot from the leader has replaced. A crash or a full disk can
// keep Raft from deleting them.
func (s *stores) isLogStale() bool { return s.log.misses(s.snapshots.last()) }

// holds tells whether the node has an entry that the leader has committed, and so all before it.
func (s *stores) holds(committed entryID) bool {
	return !s.snapshots.last().before(committed) || !s.isLogStale() && s.log.has(committed)
}

// clear makes the stores those of a node that has never voted, apart from the term.
func (s *stores) clear() error {
	if err := s.log.clear(); err != nil {
		return err
	}
	return s.snapshots.clear()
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
	Voters []string // with those that are announced, which a leader may have added since

	// Fit says that it takes part, and that its disk works.
	Fit bool `json:",omitempty"`
	// Resigned is its own mark, and Returned the id of the last resignation that it gave back.
	Resigned *resignation `json:",omitempty"`
	Returned uint64       `json:",omitempty"`
	// Offer is the id under which the asker may resign.
	Offer uint64 `json:",omitempty"`
	// SpeaksFor names a voter that has resigned, and that the asker need not hear.
	SpeaksFor string `json:",omitempty"`
}

// position returns the term and the last entry that are on the disk. It reads only memory.
func (s *stores) position() (p position) {
	_, last := s.log.ends()
	if p.Last = s.snapshots.last(); last.Index > p.Last.Index && !s.isLogStale() {
		p.Last = last
	}
	p.Term, _ = s.log.GetUint64(termKey) // it was checked at opening
	return p
}
