package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

// MayForget tells what may be deleted of a source, whose expired values go from least to greatest.
// If it has none, least is the greater.
type MayForget func(id model.SourceID, least, greatest float64) Forgettable

// Forgettable is how much of a source's expired facts may be deleted.
type Forgettable int

const (
	// ForgetNothing holds the expired days back, since their values are still needed.
	ForgetNothing Forgettable = iota
	// ForgetValues leaves the source's last anchor and its latest End fact. That may yet be lifted, or be a lift
	// which another replica lacks.
	ForgetValues
	// ForgetSource leaves nothing. One that was declared together with its end, as by an import or a
	// restore, has no End fact, so only the inventory can tell that it is gone.
	ForgetSource
)

// errStillNeeded stops the making of a floor.
var errStillNeeded = errors.New("an expired value is still needed")

// Expire refuses reads before horizon from now on, and deletes the days that no later read needs.
// Each source's last anchor in them stays, as a mark, so that no hole at the edge changes. So does a
// reading whose slot reaches past the horizon. The days stay until a later call if mayForget, which may be nil,
// objects to any of their values.
// If the shard's file system is a [vfs.Reserve], this works on a full disk too.
func (s *Shard) Expire(horizon int64, mayForget MayForget) error {
	if err := s.usable(); err != nil {
		return err
	}
	// Only the caller's horizon deletes. A later one, taken from a peer, may be about to be recalled.
	s.raiseHorizon(horizon)
	expire := func(disk vfs.FS) error {
		for {
			c := s.expiry(horizon, mayForget, disk)
			c.Prepare(always)
			if err := c.finish(); !errors.Is(err, errOvertaken) {
				return err
			}
		}
	}
	if reserve, ok := s.fs.(*vfs.Reserve); ok {
		return reserve.Do(expire)
	}
	return expire(s.fs)
}

// expired returns the parts of the days that end by a horizon.
func expired(parts []*part, horizon int64) []*part {
	if i := slices.IndexFunc(parts, func(p *part) bool { return (p.day+1)*model.Day > horizon }); i >= 0 {
		return parts[:i]
	}
	return parts
}

// expiry is a chore because, before format 3, it indexes every file that stays: a source's extremes may have been in an expired day.
func (s *Shard) expiry(horizon int64, mayForget MayForget, disk vfs.FS) *Chore {
	s.work.Lock()
	defer s.work.Unlock()
	c, covers := s.newChore(s.parts), s.serial
	var old []*part
	var rest []draft
	var saved savedIndex
	c.prepare = func(goOn func() error) (err error) {
		if old, rest, err = s.planExpiry(expired(c.parts, horizon), horizon, mayForget); err != nil {
			return err
		}
		if old == nil || s.format() == NewestFormat {
			return nil
		}
		index, err := buildIndex(savedIndex{}, c.parts[len(old):], goOn)
		if err == nil {
			saved = encodeIndex(&index, covers)
		}
		return err
	}
	c.commit = func() error {
		switch {
		case s.recalled(horizon) != horizon: // the days that it would delete are taking readings again
			return nil
		case old == nil && s.keptFrom() == s.savedHorizon:
			return nil
		case old == nil:
			return s.commit(change{disk: disk})
		case !slices.Equal(expired(s.parts, horizon), expired(c.parts, horizon)):
			return errOvertaken // by late data, a merge or a conversion
		}
		return s.commit(change{add: rest, remove: old, reindex: &saved, disk: disk})
	}
	return c
}

// planExpiry returns the expired parts, unless nothing in them can go, and the files that take their place.
func (s *Shard) planExpiry(old []*part, horizon int64, mayForget MayForget) ([]*part, []draft, error) {
	if len(old) == 0 || old[len(old)-1].day == floorDay {
		return nil, nil, nil
	}
	r := remains{horizon: horizon, mayForget: mayForget, days: map[int64][]model.SourceID{}}
	switch err := eachSource(old, r.take); {
	case errors.Is(err, errStillNeeded) || err == nil && !r.shrunk:
		return nil, nil, nil
	case err != nil:
		return nil, nil, err
	}
	drafts := s.draftFloor(&r)
	for parts := range byDay(old) {
		if ids := r.days[parts[0].day]; ids != nil && parts[0].day != floorDay {
			drafts = append(drafts, s.draft(contentOf(parts, ids, always)))
		}
	}
	return old, drafts, nil
}

// draftFloor returns the new floor, unless it is empty.
func (s *Shard) draftFloor(r *remains) []draft {
	ids := r.days[floorDay]
	if ids == nil {
		return nil
	}
	facts := func(i int) (sourceDay, error) { return sourceDay{marks: r.floor[i]}, nil }
	return []draft{s.draft(&content{day: floorDay, ids: ids, facts: facts})}
}

// remains is what stays of expired parts: the floor, and the days of sources whose slots reach past the horizon.
type remains struct {
	horizon   int64
	mayForget MayForget
	days      map[int64][]model.SourceID
	floor     [][]model.Fact // the marks of each of the floor's sources
	shrunk    bool           // some facts of a day are gone
	anchors   anchors
}

// take adds what stays of one source, whose cursors are in the order of days.
func (r *remains) take(id model.SourceID, at []*cursor) error {
	a, src := &r.anchors, newSource(id)
	if err := a.read(at, src); err != nil {
		return err
	}
	if r.mayForget != nil {
		switch may := r.mayForget(id, src.least, src.top); {
		case may == ForgetNothing && src.least <= src.top:
			return errStillNeeded
		case may == ForgetSource:
			r.shrunk = true
			return nil
		}
	}
	// Without its reading, a slot that reaches past the horizon would be a gap. With a long period, that is
	// so for up to a year, which is why the source keeps its last days and not the whole shard.
	ended := a.ending.End() <= r.horizon
	reaches := func(k model.Known) bool { return k.To > r.horizon }
	for !ended && slices.ContainsFunc(a.known, reaches) && at[len(at)-1].part.day != floorDay {
		last := at[len(at)-1].part.day
		r.days[last] = append(r.days[last], id)
		at = at[:slices.IndexFunc(at, func(c *cursor) bool { return c.part.day == last })]
		if err := a.read(at, src); err != nil {
			return err
		}
	}
	r.shrunk = r.shrunk || len(at) > 0 && at[len(at)-1].part.day != floorDay
	if r.mayForget == nil && a.ending.End() <= r.horizon { // with nobody to ask, an end is final
		return nil
	}
	var marks []model.Fact
	if len(a.known) > 0 {
		last := slices.MaxFunc(a.known, func(x, y model.Known) int {
			return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.To, y.To))
		})
		marks = append(marks, markAt(id, a.period, last.Epoch, last.To, last.Before+last.Count))
	}
	if a.ending.Time() >= 0 {
		marks = append(marks, endFact(id, a.period, a.ending))
	}
	if len(marks) > 0 {
		r.days[floorDay], r.floor = append(r.days[floorDay], id), append(r.floor, marks)
	}
	return nil
}

func endFact(id model.SourceID, period int64, e model.Ending) model.Fact {
	return model.Fact{Source: id, Kind: model.End, Period: period, Step: period, Seq: e.Seq, Time: e.Time()}
}

func markAt(id model.SourceID, period, epoch, through, count int64) model.Fact {
	return model.Fact{Source: id, Kind: model.Mark, Period: period, Step: period,
		Epoch: epoch, Seq: count, Time: through}
}

func (s *Shard) raiseHorizon(horizon int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.horizon = max(s.recalled(s.horizon), s.recalled(horizon))
}

func (s *Shard) keptFrom() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.recalled(s.horizon)
}
