package raftgroup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
)

// snapshotStore is Raft's store of its one snapshot. It remembers the description, so that a node can tell its position
// whatever its disk does. It takes and gives only whole records, since the library's checksum does not cover the size.
type snapshotStore struct {
	files  *raft.FileSnapshotStore
	dir    string
	log    *slog.Logger
	ledger *ledger.Ledger // if set, it stands in for a file that fails

	writing sync.Mutex
	latest  atomic.Pointer[savedSnapshot]
}

type savedSnapshot struct {
	raft.SnapshotMeta
	revision uint64
}

func openSnapshots(dir string, log *slog.Logger) (*snapshotStore, error) {
	files, err := raft.NewFileSnapshotStoreWithLogger(dir, 1, newLogger(log))
	if err != nil { // it only makes its folder and a trial file, and keeps no more of the cause than its text
		return nil, fmt.Errorf("%w: %w", errUnwritable, err)
	}
	s := &snapshotStore{files: files, dir: filepath.Join(dir, "snapshots"), log: log}
	found, err := files.List()
	if err != nil || len(found) == 0 {
		return s, err
	}
	meta := found[0]
	odd := func(v raft.Server) bool { return string(v.ID) != string(v.Address) || v.Suffrage != raft.Voter }
	if !strings.HasPrefix(meta.ID, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)) ||
		len(meta.Configuration.Servers) == 0 || slices.ContainsFunc(meta.Configuration.Servers, odd) {
		return nil, fmt.Errorf("%w: snapshot %s is not as it was written", errDamaged, meta.ID)
	}
	_, revision, err := s.read(meta.ID)
	if err != nil {
		return nil, err
	}
	s.latest.Store(&savedSnapshot{*meta, revision})
	return s, nil
}

// sweep removes all but one snapshot, also those that were never finished.
func (s *snapshotStore) sweep(keep string) error {
	found, err := os.ReadDir(s.dir)
	for _, entry := range found {
		if entry.Name() != keep {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, entry.Name())))
		}
	}
	return err
}

// revisionOf checks a snapshot's content.
func revisionOf(content []byte) (uint64, error) {
	records, err := ledger.SplitRecords(content)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errDamaged, err)
	} else if len(records) == 0 {
		return 0, fmt.Errorf("%w: a snapshot is empty", errDamaged)
	}
	return records[len(records)-1].Revision(), nil
}

func (s *snapshotStore) read(id string) (content []byte, revision uint64, err error) {
	_, file, err := s.files.Open(id)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	if content, err = io.ReadAll(file); err == nil {
		revision, err = revisionOf(content)
	}
	return content, revision, err
}

// last returns the last entry that the snapshot stands for, or zeros.
func (s *snapshotStore) last() entryID {
	if saved := s.latest.Load(); saved != nil {
		return entryID{saved.Term, saved.Index}
	}
	return entryID{}
}

func (s *snapshotStore) id() string {
	if saved := s.latest.Load(); saved != nil {
		return saved.ID
	}
	return ""
}

func (s *snapshotStore) List() ([]*raft.SnapshotMeta, error) {
	if saved := s.latest.Load(); saved != nil {
		return []*raft.SnapshotMeta{new(saved.SnapshotMeta)}, nil
	}
	return nil, nil
}

// Open gives the latest snapshot, whichever is asked for. If its file fails, the ledger has all that it held.
func (s *snapshotStore) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	saved := s.latest.Load()
	if saved == nil {
		return nil, nil, os.ErrNotExist
	}
	meta := saved.SnapshotMeta
	content, _, err := s.read(meta.ID)
	if err != nil {
		if s.ledger == nil || s.ledger.Current().Revision < saved.revision {
			return nil, nil, err
		}
		s.log.Warn("the Raft snapshot cannot be read; writing it afresh", "error", err)
		content = ledger.AppendRecords(nil, s.ledger.Whole())
		_, _ = s.save(meta, content) // the next Open tries again
	}
	meta.Size = int64(len(content))
	return &meta, io.NopCloser(bytes.NewReader(content)), nil
}

// save makes a snapshot the latest, unless there is a later one, and returns the id of that.
func (s *snapshotStore) save(meta raft.SnapshotMeta, content []byte) (id string, err error) {
	revision, err := revisionOf(content)
	if err != nil {
		return "", err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	defer func() {
		id = s.id()
		_ = s.sweep(id) // or else the next sweep does
	}()
	if (entryID{meta.Term, meta.Index}).before(s.last()) {
		return "", nil
	}
	_, names := raft.NewInmemTransport("")
	sink, err := s.files.Create(meta.Version, meta.Index, meta.Term, meta.Configuration, meta.ConfigurationIndex, names)
	if err != nil {
		return "", err
	}
	if _, err := sink.Write(content); err != nil {
		return "", errors.Join(err, sink.Cancel())
	}
	if err := sink.Close(); err != nil {
		return "", err
	}
	meta.ID, meta.Size = sink.ID(), int64(len(content))
	s.latest.Store(&savedSnapshot{meta, revision})
	return meta.ID, nil
}

func (s *snapshotStore) clear() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.latest.Store(nil)
	return s.sweep("")
}

func (s *snapshotStore) Create(
	version raft.SnapshotVersion, index, term uint64, voters raft.Configuration, votersIndex uint64, _ raft.Transport,
) (raft.SnapshotSink, error) {
	if len(namesWith(voters, raft.Nonvoter)) > 0 {
		return nil, errGrowing // its description has no checksum, so a node without a vote counts as damage there
	}
	meta := raft.SnapshotMeta{Version: version, Index: index, Term: term, Configuration: voters, ConfigurationIndex: votersIndex}
	return &snapshotSink{store: s, meta: meta}, nil
}

// snapshotSink gathers a snapshot in memory. Raft may end it twice.
type snapshotSink struct {
	bytes.Buffer
	store *snapshotStore
	meta  raft.SnapshotMeta
	ended bool
}

func (k *snapshotSink) ID() string { return k.meta.ID }

func (k *snapshotSink) Cancel() error {
	k.ended = true
	return nil
}

func (k *snapshotSink) Close() (err error) {
	if !k.ended {
		k.ended = true
		k.meta.ID, err = k.store.save(k.meta, k.Bytes())
	}
	return err
}
