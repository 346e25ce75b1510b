// Package store keeps one replica's confirmed facts for one shard: a head in memory, over immutable,
// checksummed files that each cover one day. A reading is in exactly one of them, so late data is
// just another small file, and scans add files up in any order.
//
// The store has no log, clock or goroutine of its own. Its owner logs facts before it applies them,
// and may forget them once Flush has returned. docs/internals/storage.md describes the files.
package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

var (
	// ErrDamaged is wrapped by every error that says a file cannot be trusted. The shard then
	// refuses all reads until Salvage.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrUnreadable is wrapped by the error of a read that the disk refused. That says nothing of the
	// file's bytes, so only that read fails.
	ErrUnreadable = errors.New("the disk has failed a read")
	// ErrExpired refuses a read that begins before the oldest kept day.
	ErrExpired = errors.New("the range begins before the oldest kept day")
	// ErrClosed refuses the use of a closed shard.
	ErrClosed = errors.New("the shard is closed")
)

// Shard is the store of one shard. Its methods may be called concurrently.
type Shard struct {
	*folder
	options Options

	work          sync.Mutex // held while the set of files changes; taken before mu
	serial        uint64     // of the newest file
	savedHorizon  int64
	thinned       thinned
	index         indexName
	volumes       volumeSet            // in its place, from format 3 on
	formerShelves []*shelf             // which may still have users
	writing       map[string]bool      // the pending files
	flushed       []*series.Dictionary // of the heads that a flush has yet to save
	reindexed     int                  // how often the facts in the files have changed other than by a flush

	dictionary atomic.Pointer[series.Dictionary] // of the scrapes that have come since the last flush began
	thinnedTo  atomic.Int64                      // the latest horizon of thinned
	sealedTo   atomic.Int64                      // the end of the shelf

	mu        sync.RWMutex
	knowledge                         // its shelf changes under work too
	listed    func() []model.SourceID // the sources, in order
	dirty     []model.SourceID        // those with facts in the head
	// readers counts the open ones. It rises only under mu, so it cannot rise while a source changes.
	readers   atomic.Int64
	headBytes int64
	headDays  map[int64]bool
	parts     []*part // by day, then age; replaced, never changed
	horizon   int64
	failure   error // damage, the failed read that keeps it unopened, or ErrClosed
	// unreadable is a read that has failed, until Reread finds that it works. givenUp holds the files that
	// count as damaged although no read of them has shown it.
	unreadable *unreadableError
	givenUp    map[string]bool
	// failedVolume is the same for a volume. It is set while any facts are postponed.
	failedVolume *volumeError
	postponed    []model.Fact
	watches      watches
	followers    followers
	derived      Derived
}

// Open opens the shard in a folder, or begins one. Damage is no error here, nor is a file that the disk fails to read:
// Damage and Unopened report those.
func Open(fs vfs.FS, dir string, o Options) (*Shard, error) {
	s := newShard(fs, dir, o)
	if err := s.loadOrWait(); err != nil {
		s.Close()
		return nil, fmt.Errorf("opening %s: %w", dir, err)
	}
	s.takeBack()
	return s, nil
}

func newShard(fs vfs.FS, dir string, o Options) *Shard {
	s := &Shard{folder: &folder{fs, dir}, options: o, headDays: map[int64]bool{}, givenUp: map[string]bool{}, writing: map[string]bool{}}
	s.dictionary.Store(&series.Dictionary{Room: o.Room})
	s.derived.shard, s.derived.open = s, map[int64]derivedFile{}
	s.relist()
	return s
}

// Close releases the files once their readers are done. It does not flush.
func (s *Shard) Close() {
	s.work.Lock()
	defer s.work.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	release(s.parts)
	s.parts, s.failure = nil, ErrClosed
	s.followers.lose()
	s.derived.close()
	s.dictionary.Load().Close()
	s.closeFlushed()
}

// Damage returns the first damage found since the last Salvage, or nil.
func (s *Shard) Damage() error {
	if err := s.usable(); errors.Is(err, ErrDamaged) {
		return err
	}
	return nil
}

func (s *Shard) usable() error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.failure
}

// note remembers err if it reports damage or a failed read, and returns it.
func (s *Shard) note(err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, ErrDamaged) && s.failure == nil {
		s.failure = err
	} else if failed, ok := errors.AsType[*unreadableError](err); ok && s.unreadable == nil {
		s.unreadable = failed
	} else if failed, ok := errors.AsType[*volumeError](err); ok {
		s.failedVolume = failed
	}
	return err
}

// Apply takes in confirmed facts, and shows them all at once. It copies what it keeps, but for scrapes, and
// ignores what it holds already.
func (s *Shard) Apply(facts []model.Fact) {
	facts = s.learn(facts)
	l := s.loaderFor(facts)
	defer l.close()
	s.mu.Lock()
	defer s.mu.Unlock()
	for own := range bySource(facts) {
		s.apply(own, &l)
	}
	s.watches.wake()
}

// apply takes in facts of one source.
func (s *Shard) apply(facts []model.Fact, l *loader) {
	f := &facts[0]
	src := s.toChange(f.Source)
	if !src.dirty {
		src.filedTo = src.timeline.Tail().From
	}
	if changed, ok := src.timeline.Continue(f); ok {
		s.take(src, f)
		s.noteChange(src.id, changed)
		facts = facts[1:]
	}
	for i := range facts {
		if src.mayNeed(&facts[i]) {
			s.applyLate(src, facts, l)
			return
		}
	}
	if len(facts) > 0 {
		src.timeline.AddAll(facts, func(part model.Fact, changed model.Span) {
			s.take(src, &part)
			s.noteChange(src.id, changed)
		})
	}
}

// toChange returns a source that no reader has. Readers outnumber changes by far, so they take sources without a
// copy, and a change makes one while any reader is open. The caller holds mu.
func (s *Shard) toChange(id model.SourceID) *source {
	src := s.sources.Find(id)
	switch {
	case src == nil:
		src = newSource(id)
		s.relist()
	case s.readers.Load() > 0:
		src = new(*src)
	default:
		return src
	}
	s.sources.Set(id, src)
	return src
}

// take adds to the head a fact that is all new.
func (s *Shard) take(src *source, f *model.Fact) {
	if !src.dirty {
		src.dirty, s.dirty = true, append(s.dirty, src.id)
	}
	if len(f.Scrapes) > 0 {
		s.takeScrapes(src, f)
	}
	if f.Len() <= 1 {
		s.keep(src, f)
		return
	}
	rest := *f
	for day(rest.Last()) > day(rest.Time) {
		n := rest.Before((day(rest.Time) + 1) * model.Day)
		first := rest.Slice(0, n)
		s.keep(src, &first)
		rest = rest.Slice(n, rest.Len())
	}
	s.keep(src, &rest)
}

func (s *Shard) keep(src *source, f *model.Fact) {
	if src.extend(f) {
		s.headBytes += int64(12 * (f.Len() + len(f.Times)))
		return
	}
	s.headDays[day(f.Time)] = true
	s.headBytes += int64(src.begin(f))
}

func day(t int64) int64 { return t / model.Day }

// HeadBytes returns roughly how much memory a Flush would free.
func (s *Shard) HeadBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.headBytes + s.dictionary.Load().Bytes()
}

// Usage returns the number of the shard's files and their size.
func (s *Shard) Usage() (files int, bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.parts), sizeOf(s.parts)
}

// Extremes visits, by index, those of some sources that have a stored value, with the least and
// the greatest. Visit must be quick, and must not use the shard.
func (s *Shard) Extremes(ids []model.SourceID, visit func(i int, least, greatest float64)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	sources := s.sources.Cursor()
	for i, id := range ids {
		if src := sources.Get(id); src != nil && src.least <= src.top {
			visit(i, src.least, src.top)
		}
	}
}

// Sources returns, in order, every source of which the shard knows anything.
func (s *Shard) Sources() []model.SourceID { return slices.Clone(s.sourcesFrom(0)) }

// sourcesFrom returns the sources from one on, in a list that must not be changed. It is kept, since a pull goes
// through it in many requests, and sorting it for each would take a time that grows with its square.
func (s *Shard) sourcesFrom(first model.SourceID) []model.SourceID {
	s.mu.RLock()
	list := s.listed
	s.mu.RUnlock()
	ids := list()
	at, _ := slices.BinarySearch(ids, first)
	return ids[at:]
}

// relist follows each change to the set of sources. The caller holds s.mu.
func (s *Shard) relist() {
	s.listed = sync.OnceValue(func() []model.SourceID {
		s.mu.RLock()
		ids := slices.Collect(s.sources.IDs())
		s.mu.RUnlock()
		slices.Sort(ids)
		return ids
	})
}
