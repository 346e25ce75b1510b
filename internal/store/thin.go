package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A day that has expired for only some metrics is thinned: it is written again without their sources, whose last anchors go
// to the floor. All that stays is true, so what is deleted shows as a hole, and no read need be refused here.

// thinned is how far that has come. The manifest has it, so that a start need not look into every old day.
type thinned struct {
	// By these horizons, nothing has expired in a part with a serial up to covers, unless its day is listed.
	horizons Horizons
	covers   uint64
	// days is true for those that are due. The others are worth another look only when a horizon moves.
	days map[int64]bool
}

func (t *thinned) append(b []byte) []byte {
	b = binary.AppendUvarint(t.horizons.append(b), t.covers)
	for _, day := range slices.Sorted(maps.Keys(t.days)) {
		b = binary.AppendVarint(b, day)
	}
	return b
}

func readThinned(r *codec.Reader) thinned {
	t := thinned{readHorizons(r), r.Uvarint(), map[int64]bool{}}
	for len(r.B) > 0 {
		t.days[r.Varint()] = true
	}
	return t
}

// follow adds the days that are due because of new horizons or new parts.
func (t *thinned) follow(horizons Horizons, parts []*part) thinned {
	next := thinned{horizons: horizons, days: map[int64]bool{}}
	moved := !maps.Equal(horizons, t.horizons)
	for _, p := range parts {
		next.covers = max(next.covers, p.serial)
		due, listed := t.days[p.day]
		for metric, horizon := range horizons {
			switch {
			case p.day == floorDay || p.end() > horizon:
			case p.serial > t.covers || p.end() > t.horizons[metric]:
				next.days[p.day] = true
			case listed:
				next.days[p.day] = next.days[p.day] || due || moved
			}
		}
	}
	return next
}

// setThinned is for the holder of s.work.
func (s *Shard) setThinned(t thinned) {
	s.thinned = t
	s.thinnedTo.Store(slices.Max(slices.AppendSeq([]int64{0}, maps.Values(t.horizons))))
}

// Thin deletes from one day what has expired by [Options.Horizons], and tells whether to call it again. It keeps
// what [Shard.Expire] would, and gives up when goOn fails. It needs room for what stays of that day.
func (s *Shard) Thin(mayForget MayForget, goOn func() error) (more bool, _ error) {
	if mayForget == nil {
		mayForget = func(model.SourceID, float64, float64) Forgettable { return ForgetValues }
	}
	c := s.nextThinning(mayForget)
	if c == nil {
		return false, nil
	}
	c.Prepare(func() error { return cmp.Or(goOn(), s.usable()) })
	err := c.Finish()
	if errors.Is(err, errStillNeeded) {
		return false, nil
	}
	return err == nil, err
}

// nextThinning begins with the oldest day that is due, if any is.
func (s *Shard) nextThinning(mayForget MayForget) *Chore {
	_, horizons := s.options.horizons()
	if len(horizons) == 0 {
		return nil
	}
	s.work.Lock()
	defer s.work.Unlock()
	if s.usable() != nil || s.format() < NewestFormat {
		return nil
	}
	s.setThinned(s.thinned.follow(horizons, s.parts))
	for _, day := range slices.Sorted(maps.Keys(s.thinned.days)) {
		parts := partsOf(s.parts, day)
		// Older formats wait for their conversion, which compares what it writes.
		if s.thinned.days[day] && !slices.ContainsFunc(parts, func(p *part) bool { return p.format < NewestFormat }) {
			t := &thinning{shard: s, floor: floorOf(s.parts), parts: parts, horizons: horizons}
			t.remains = remains{mayForget: mayForget, days: map[int64][]model.SourceID{}}
			c := s.newChore(slices.Concat(t.floor, parts))
			c.prepare, c.commit, c.tidy = t.prepare, t.commit, t.tidy
			return c
		}
	}
	return nil
}

func floorOf(parts []*part) []*part { return expired(parts, (floorDay+1)*model.Day) }

// thinning is the chore for one day.
type thinning struct {
	shard        *Shard
	floor, parts []*part
	horizons     Horizons
	remains      remains
	// unfinished says that an expired source stays, since its last slot reaches past its horizon.
	unfinished bool
	file       *pending // if anything stays
	result     *part
}

func (t *thinning) day() int64 { return t.parts[0].day }

// take adds what stays of one source.
func (t *thinning) take(id model.SourceID, at []*cursor) error {
	r, day := &t.remains, t.day()
	if r.horizon = t.horizons[id.Metric()]; t.parts[0].end() <= r.horizon {
		staying := len(r.days[day])
		err := r.take(id, at)
		t.unfinished = t.unfinished || len(r.days[day]) > staying
		return err
	}
	if i := slices.IndexFunc(at, func(c *cursor) bool { return c.part.day == day }); i >= 0 {
		r.days[day], at = append(r.days[day], id), at[:i]
	}
	if len(at) == 0 {
		return nil
	}
	return r.take(id, at)
}

func (t *thinning) prepare(goOn func() error) error {
	s := t.shard
	err := eachSource(slices.Concat(t.floor, t.parts), t.take)
	staying := t.remains.days[t.day()]
	if err != nil || !t.remains.shrunk || len(staying) == 0 {
		return err
	}
	s.work.Lock()
	if err = s.usable(); err == nil {
		t.file, err = s.begin(t.day())
	}
	s.work.Unlock()
	if err == nil {
		err = t.file.end(t.file.fill(s.draft(contentOf(t.parts, staying, goOn))))
	}
	if err == nil {
		t.result, err = s.openNew(t.file.partName)
	}
	return err
}

func (t *thinning) commit() error {
	s, day := t.shard, t.day()
	if !slices.Equal(floorOf(s.parts), t.floor) || !slices.Equal(partsOf(s.parts, day), t.parts) {
		return errOvertaken // by late data or a merge
	}
	if t.remains.shrunk {
		c := change{add: s.draftFloor(&t.remains), remove: slices.Concat(t.floor, t.parts), reindex: new(savedIndex)}
		if t.file != nil {
			t.file.claim()
			c.written = []*part{t.result}
		}
		if err := s.commit(c); err != nil {
			return err
		}
	}
	delete(s.thinned.days, day)
	if t.unfinished {
		s.thinned.days[day] = false
	}
	return nil
}

func (t *thinning) tidy() {
	if t.file != nil && t.file.drop() && t.result != nil {
		release([]*part{t.result})
	}
}
