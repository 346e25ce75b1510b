package store

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

const (
	// Newer files are merged into an older one once they hold a 1/mergeRatio of its size.
	mergeRatio = 4
	// Samples are so many that they are written again only for annexRatio times their size.
	annexRatio = 2
	// A day to which nothing has come for this long becomes one file, however small the newer ones are.
	quietTime = model.Hour
	// Each further part costs a question nearly as much as the first. So a finished day does not wait that long the first
	// time, but only until no backlog has come for any such day in this time.
	calmTime = 45_000
)

// Compact merges some files of one day, if that is worth its cost, and tells whether it did. Call it until it
// does not. It leaves files of older formats to their conversion. Now is the time, in Unix milliseconds.
func (s *Shard) Compact(now int64) (bool, error) { return s.CompactWhile(now, always) }

// CompactWhile is Compact, but gives up when goOn fails.
func (s *Shard) CompactWhile(now int64, goOn func() error) (bool, error) {
	c, err := s.nextMerge(now)
	if c == nil {
		return false, err
	}
	c.Prepare(func() error { return cmp.Or(goOn(), s.usable()) })
	err = c.Finish()
	return err == nil, err
}

// nextMerge returns a chore, since a day of samples may take a minute, for which no flush should wait.
func (s *Shard) nextMerge(now int64) (*Chore, error) {
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); err != nil {
		return nil, err
	}
	calm := true
	for _, p := range s.parts {
		p.seen = cmp.Or(p.seen, now)
		calm = calm && (now-p.seen >= calmTime || p.seen < p.end() || p.whole)
	}
	var best []*part
	format := s.format()
	for parts := range byDay(slices.DeleteFunc(slices.Clone(s.parts), func(p *part) bool { return p.format < format })) {
		if due := dueForMerge(parts, now, calm); len(due) > max(1, len(best)) {
			best = due
		}
	}
	if best == nil {
		return nil, nil
	}
	return s.merging(best), nil
}

func (s *Shard) merging(parts []*part) *Chore {
	v, c := s.beginRewrite(parts)
	if v == nil {
		return c
	}
	whole := len(parts) == len(partsOf(s.parts, parts[0].day)) && parts[len(parts)-1].seen >= parts[0].end()
	var notes lineage
	c.commit = func() error {
		err := v.replace()
		if err == nil {
			s.derived.noteDescent(v.day, notes)
		}
		return err
	}
	c.prepare = func(goOn func() error) error {
		_, err := v.write(goOn)
		if err == nil {
			v.result, err = s.openNew(v.partName)
		}
		if err == nil {
			v.result.whole = whole
		}
		if err == nil && s.derived.exists(v.day) {
			notes = s.derived.descentOf(v.result, parts)
		}
		return err
	}
	return c
}

// byDay yields the parts of each day.
func byDay(parts []*part) iter.Seq[[]*part] {
	return func(yield func([]*part) bool) {
		for from, to := 0, 0; from < len(parts); from = to {
			for to < len(parts) && parts[to].day == parts[from].day {
				to++
			}
			if !yield(parts[from:to]) {
				return
			}
		}
	}
}

// dueForMerge returns the newest of one day's parts, as many as should become one.
func dueForMerge(parts []*part, now int64, calm bool) []*part {
	first := len(parts) - 1
	oldest, newest := parts[0], parts[first]
	// Most questions want yesterday, which is therefore merged every quietTime even while late readings keep coming.
	again := now < newest.end()+model.Day && now-oldest.seen >= quietTime
	if now-newest.seen >= quietTime || newest.seen >= newest.end() && (calm && !oldest.whole || again) {
		return parts
	}
	newer := newest.size
	for i := first - 1; i >= 0; i-- {
		if newer >= parts[i].worthMerging() {
			first = i
		}
		newer += parts[i].size
	}
	return parts[first:]
}

// worthMerging returns the size of newer files for which the part is written again.
func (p *part) worthMerging() int64 {
	return max((p.size+mergeRatio-1)/mergeRatio, annexRatio*(p.size-p.plainSize()))
}
