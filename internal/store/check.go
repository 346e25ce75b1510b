package store

import (
	"errors"
	"sync"

	"github.com/lacuna-archive/lacuna/model"
)

// Continuing calls found for each fact that takes up where its source's stored facts leave off.
// Check would find it news, at several times the cost.
func (s *Shard) Continuing(facts []model.Fact, found func(i int)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.refusal() != nil {
		return
	}
	sources := s.sources.Cursor()
	for i := range facts {
		if src := sources.Get(facts[i].Source); src != nil && src.timeline.ContinuedBy(&facts[i]) {
			found(i)
		}
	}
}

// Check tells whether a valid fact says anything new. It returns a *model.Conflict if the fact
// contradicts the stored ones. Only a fact that repeats stored readings, or lies in sealed time, costs a read of the files.
func (s *Shard) Check(f *model.Fact) (news bool, err error) {
	var timeline model.Timeline
	var old bool
	s.mu.RLock()
	sources := s.sources.Cursor()
	if src := sources.Get(f.Source); src != nil {
		timeline, old = src.timeline, src.mayNeed(f)
	}
	err = s.refusal()
	s.mu.RUnlock()
	if err != nil {
		return false, err
	}
	if !old {
		if news, err := timeline.Check(f, unread{}); !errors.Is(err, errUnread) {
			return news, err
		}
	}
	known := f.Known()
	span := model.Span{From: known.From, To: known.To}
	if f.Kind == model.Mark {
		span.To = model.Forever
	}
	r, err := s.snapshot([]model.SourceID{f.Source}, span)
	if err != nil {
		return false, err
	}
	defer r.Close()
	if r.sources[0].mayNeed(f) {
		r.sources[0] = new(*r.sources[0])
		if _, err := r.loader.loadFor(r.sources[0], []model.Fact{*f}); err != nil {
			return false, s.note(err)
		}
	}
	c := checkers.Get().(*checker)
	defer checkers.Put(c)
	c.reader = r
	return r.Timeline(0).Check(f, c)
}

var errUnread = errors.New("the check needs stored readings")

// unread stands in for the readings in the common case, in which a check does not need them.
type unread struct{}

func (unread) Count(model.Span) (int64, error)       { return 0, errUnread }
func (unread) Runs(model.Span) ([]model.Fact, error) { return nil, errUnread }

// checkedCursors is how many cursors a checker keeps.
const checkedCursors = 64

// checker gives a check the stored readings of its reader's one source. A request that is sent
// again may repeat thousands of facts from a few groups, so it keeps those open for the next check.
// The pool lets go of them when no more come.
type checker struct {
	reader  *Reader
	cursors map[checkedPlace]*cursor
}

type checkedPlace struct {
	part   *part
	metric uint32
	page   int // in older formats
}

var checkers = sync.Pool{New: func() any { return &checker{cursors: map[checkedPlace]*cursor{}} }}

func (c *checker) Count(s model.Span) (int64, error)       { return c.reader.Count(0, s) }
func (c *checker) Runs(s model.Span) ([]model.Fact, error) { return c.reader.runs(0, s, c.cursorOf) }

func (c *checker) cursorOf(j int) *cursor {
	p, id := c.reader.parts[j], c.reader.ids[0]
	place := checkedPlace{p, id.Metric(), p.pageFor(id)}
	if c.cursors[place] == nil {
		c.makeRoom()
		c.cursors[place] = new(newCursor(p, false))
	}
	return c.cursors[place]
}

// makeRoom takes away any cursor, if there are enough.
func (c *checker) makeRoom() {
	for place, old := range c.cursors {
		if len(c.cursors) < checkedCursors {
			return
		}
		old.lanes.rest()
		delete(c.cursors, place)
	}
}
