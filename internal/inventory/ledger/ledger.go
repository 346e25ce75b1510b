// Package ledger is one node's copy of the inventory: the current snapshot, recent ones, and the
// file that outlives the process.
//
// It holds committed changes only, so it takes them from anyone, and a copy that is old or damaged
// is merely behind. A change is shown before it is synced, so that a slow or failing disk holds up no
// read. Whoever needs it to outlive the process looks at Durable.
package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// How much of the past stays in memory.
const (
	keptSnapshots   = 256
	fewestSnapshots = 4
	keptCopies      = 2_000_000 // entries that the snapshots do not share, at about 85 bytes each
	keptRecords     = 4096
	keptRecordBytes = 16 << 20
)

// ErrGap says that a record cannot be taken before earlier ones.
var ErrGap = errors.New("earlier inventory changes are missing")

// ErrUnsaved is wrapped by the error about a revision that is shown, but could not be written.
var ErrUnsaved = errors.New("the inventory cannot be saved")

// Ledger is safe for concurrent use. Reading it never waits for the disk.
type Ledger struct {
	damaged bool
	log     *slog.Logger
	state   atomic.Pointer[state]
	durable atomic.Uint64

	mu sync.Mutex // orders changes to state

	fileMu  sleep.Mutex
	file    *file
	cell    *marker.Cell          // nil until NoteIn
	failure atomic.Pointer[error] // why the file has fallen behind, and is left to Tidy

	wholeMu sync.Mutex
	whole   inventory.Record // of the latest snapshot that was asked for whole
}

// state is replaced with each change.
type state struct {
	snapshots []*inventory.Snapshot // of consecutive revisions, up to the current one
	copies    []int                 // for each snapshot, the entries copied up to it
	records   []inventory.Record    // likewise consecutive
	bytes     int                   // of records
	replaced  chan struct{}
}

func (s *state) current() *inventory.Snapshot { return s.snapshots[len(s.snapshots)-1] }

// Open reads the ledger in a folder, or begins an empty one.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Ledger, error) {
	l := &Ledger{log: log, file: newFile(fs, dir)}
	records, damage, err := l.file.read()
	if err != nil {
		return nil, err
	}
	if l.damaged = damage != nil; l.damaged {
		log.Warn("the end of the inventory file is torn or damaged; taking it from peers again", "error", damage)
	}
	s := &state{snapshots: []*inventory.Snapshot{inventory.Empty()}, copies: []int{0}, replaced: make(chan struct{})}
	if err := s.apply(records); err != nil {
		return nil, fmt.Errorf("%s: %w", l.file.path, err)
	}
	l.state.Store(s)
	l.saved(s, l.file.replace(records))
	if l.failure.Load() != nil && l.file.syncInPlace() == nil {
		l.durable.Store(s.current().Revision) // a full disk still holds what was read from it
	}
	return l, nil
}

// NoteIn has the durable revision noted in a cell, now and before each later one counts as durable.
func (l *Ledger) NoteIn(cell *marker.Cell) {
	l.fileMu.Lock()
	defer l.fileMu.Unlock()
	l.cell = cell
	cell.Note(l.Durable())
}

// WasDamaged tells whether the file had lost its end when it was opened.
func (l *Ledger) WasDamaged() bool { return l.damaged }

// Close releases the file.
func (l *Ledger) Close() error {
	l.fileMu.Lock()
	defer l.fileMu.Unlock()
	l.failure.Store(new(errors.New("the node is stopping")))
	return l.file.close()
}

// Current returns the latest snapshot.
func (l *Ledger) Current() *inventory.Snapshot { return l.state.Load().current() }

// Durable returns the latest revision that is on the disk.
func (l *Ledger) Durable() uint64 { return l.durable.Load() }

// Watch returns the latest snapshot, and a channel that is closed when there is a later one.
func (l *Ledger) Watch() (*inventory.Snapshot, <-chan struct{}) {
	s := l.state.Load()
	return s.current(), s.replaced
}

// At returns the snapshot of a recent revision, or nil.
func (l *Ledger) At(revision uint64) *inventory.Snapshot {
	s := l.state.Load()
	if i := revision - s.snapshots[0].Revision; i < uint64(len(s.snapshots)) {
		return s.snapshots[i]
	}
	return nil
}

// ForgetBefore frees the snapshots before a revision, but never the current one. The records stay.
func (l *Ledger) ForgetBefore(revision uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := *l.state.Load()
	needed := func(kept *inventory.Snapshot) bool { return kept.Revision >= revision }
	if n := slices.IndexFunc(s.snapshots, needed); n > 0 {
		s.snapshots, s.copies = slices.Clone(s.snapshots[n:]), slices.Clone(s.copies[n:])
		l.state.Store(&s)
	}
}

// Since returns the records that bring a copy at some revision up to date.
func (l *Ledger) Since(revision uint64) []inventory.Record {
	s := l.state.Load()
	if records, ok := s.since(revision); ok {
		return records
	}
	return l.encode(s, 0)
}

// Latest returns the changes after a revision, or nil if they are not at hand or exceed some bytes.
func (l *Ledger) Latest(revision uint64, bytes int) []inventory.Record {
	records, _ := l.state.Load().since(revision)
	for _, r := range records {
		if bytes -= len(r); bytes < 0 {
			return nil
		}
	}
	return records
}

func (s *state) since(revision uint64) ([]inventory.Record, bool) {
	behind := s.current().Revision - min(revision, s.current().Revision)
	if behind > uint64(len(s.records)) {
		return nil, false
	}
	return slices.Clip(s.records[len(s.records)-int(behind):]), true
}

// Whole returns records that make the current snapshot from nothing.
func (l *Ledger) Whole() []inventory.Record {
	s := l.state.Load()
	return l.encode(s, s.current().Revision)
}

// encode returns a whole record of at least some revision, and what follows it up to s. Encoding
// is slow, so the last result is used again where it will do.
func (l *Ledger) encode(s *state, least uint64) []inventory.Record {
	l.wholeMu.Lock()
	defer l.wholeMu.Unlock()
	if l.whole != nil && l.whole.Revision() >= least {
		if rest, ok := s.since(l.whole.Revision()); ok {
			return append([]inventory.Record{l.whole}, rest...)
		}
	}
	l.whole = s.current().Whole().Encode()
	return []inventory.Record{l.whole}
}

// Take is Learn and then Save.
func (l *Ledger) Take(records ...inventory.Record) error {
	return errors.Join(l.Learn(records...), l.Save())
}

// Learn applies committed records, skipping those that it has. It does not wait for the disk.
func (l *Ledger) Learn(records ...inventory.Record) error {
	for _, r := range records {
		if err := r.Check(); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.state.Load()
	next := *old
	next.snapshots, next.replaced = slices.Clone(old.snapshots), make(chan struct{})
	err := next.apply(records)
	if next.current() != old.current() {
		l.state.Store(&next)
		close(old.replaced)
	}
	return err
}

// Save makes the current revision durable, or says why it is not.
func (l *Ledger) Save() error {
	if l.Durable() == l.Current().Revision {
		return nil
	}
	l.fileMu.Lock()
	defer l.fileMu.Unlock()
	s := l.state.Load()
	switch records, ok := s.since(l.Durable()); {
	case l.failure.Load() != nil:
	case !ok:
		l.saved(s, l.file.replace([]inventory.Record{s.current().Whole().Encode()}))
	case len(records) > 0:
		l.saved(s, l.file.append(records))
	}
	return l.Unsaved()
}

// Unsaved returns the failure of the disk that keeps the current revision from being durable, if any.
func (l *Ledger) Unsaved() error {
	if failure := l.failure.Load(); failure != nil && l.Durable() < l.Current().Revision {
		return fmt.Errorf("%w: %w", ErrUnsaved, *failure)
	}
	return nil
}

// apply advances a state that nobody reads yet.
func (s *state) apply(records []inventory.Record) error {
	for _, r := range records {
		current := s.current()
		if r.Revision() <= current.Revision {
			continue
		}
		follows := r.Revision() == current.Revision+1
		if !follows && !r.Whole() {
			return fmt.Errorf("revision %d after %d: %w", r.Revision(), current.Revision, ErrGap)
		}
		change, err := r.Decode()
		if err != nil {
			return err
		}
		next := current.Apply(change)
		if next.ID != current.ID && current.ID != "" {
			return fmt.Errorf("inventory revision %d is of cluster %s, not %s", r.Revision(), next.ID, current.ID)
		}
		if !current.Leads(change, next) {
			return fmt.Errorf("revision %d does not follow this node's %d: %w", r.Revision(), current.Revision, inventory.ErrForked)
		}
		copies := s.copies[len(s.copies)-1] + current.Copies(&change.Change)
		if !follows {
			s.snapshots, s.copies, s.records, s.bytes = nil, nil, nil, 0
		}
		s.snapshots, s.copies = append(s.snapshots, next), append(s.copies, copies)
		for len(s.snapshots) > keptSnapshots || len(s.snapshots) > fewestSnapshots && copies-s.copies[0] > keptCopies {
			s.snapshots[0] = nil // the list is this state's own
			s.snapshots, s.copies = s.snapshots[1:], s.copies[1:]
		}
		s.records, s.bytes = append(s.records, r), s.bytes+len(r)
		for len(s.records) > keptRecords || s.bytes > keptRecordBytes && len(s.records) > 1 {
			s.records, s.bytes = s.records[1:], s.bytes-len(s.records[0])
		}
	}
	return nil
}

// saved notes the outcome of writing a state.
func (l *Ledger) saved(s *state, err error) {
	if err == nil {
		if l.cell != nil {
			l.cell.Note(s.current().Revision)
		}
		l.durable.Store(s.current().Revision)
		l.failure.Store(nil)
	} else if l.failure.Swap(&err) == nil {
		l.log.Error("cannot save the inventory; once it changes, other nodes answer until the disk works", "error", err)
	}
}

// Tidy rewrites the file if it has grown long or a write has failed. Call it now and then.
func (l *Ledger) Tidy() {
	_ = l.Save() // the rewrite below mends a failure
	l.fileMu.Lock()
	failed := l.failure.Load() != nil
	if !failed {
		l.file.holdRoom()
	}
	due := l.file.long() || failed
	l.fileMu.Unlock()
	if !due {
		return
	}
	records := l.Whole() // slow, so changes go on meanwhile
	l.fileMu.Lock()
	defer l.fileMu.Unlock()
	s := l.state.Load()
	if rest, ok := s.since(records[len(records)-1].Revision()); ok {
		l.saved(s, l.file.replace(append(records, rest...)))
	}
}
