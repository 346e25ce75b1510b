package store

import (
	"cmp"
	"errors"

	"github.com/lacuna-archive/lacuna/model"
)

// A reading costs a hundred times less in a whole file than as a fact. A replica that catches up takes live facts
// meanwhile, so it never has nothing of today. A peer's files therefore also take the place of a few of its own.

const (
	// They do so if they are outweighs times as large, and larger by leastGain bytes, which pay for a new index.
	outweighs = 4
	leastGain = 256 << 10
)

// wantsFiles tells whether a day is kept, and is better fetched as a peer's files of so many bytes than fact by fact.
func (s *Shard) wantsFiles(day, bytes int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	own := outweighs * sizeOf(partsOf(s.parts, day))
	if s.headDays[day] {
		own += s.headBytes / outweighs // a reading takes over twenty times as much there
	}
	// A thinned day would come back whole from a peer that is behind, and then go back to that.
	return day*model.Day >= max(s.recalled(s.horizon), s.thinnedTo.Load()) && (own == 0 || bytes > own+leastGain)
}

func partsOf(parts []*part, day int64) []*part {
	from, to := overlapping(parts, model.Span{From: day * model.Day, To: (day + 1) * model.Day})
	return parts[from:to]
}

// install adds another replica's files, which are in the order of their days. Those of one day never overlap. What they
// repeat is taken out of this replica's files here, and out of the head by reindexing.
func (s *Shard) install(files []*copied) error {
	var theirs []*part
	defer func() { release(theirs) }()
	for _, f := range files {
		p, err := f.open()
		if err != nil {
			return errBadCopy
		}
		theirs = append(theirs, p)
	}
	s.work.Lock()
	defer s.work.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	c := change{reindex: new(s.readIndex())}
	var rests []draft
	for parts := range byDay(theirs) {
		if own := partsOf(s.parts, parts[0].day); len(own) > 0 {
			rest, err := s.without(own, parts)
			if err != nil {
				return err
			}
			rests, c.remove = append(rests, rest...), append(c.remove, own...)
		}
	}
	for _, f := range files {
		if err := f.addTo(&c); err != nil {
			s.abandon(c.written)
			return err
		}
	}
	c.add = append(c.add, rests...)
	return s.commit(c)
}

var errBadCopy = errors.New("a file from a peer fails its checks")

// without drafts the facts of some parts that others lack.
func (s *Shard) without(own, others []*part) ([]draft, error) {
	index, err := buildIndex(savedIndex{}, others, always)
	if err != nil {
		return nil, errBadCopy
	}
	sieve := newShard(s.fs, s.dir, s.options)
	sieve.sources = index
	sieve.dictionary.Load().Close() // its lists stay packed until the drafts are written
	ids, err := sourcesIn(own)
	if err != nil {
		return nil, s.note(err)
	}
	from := walk(own)
	defer from.rest()
	whole := wholeFacts{memory: s.options.Room.Turn()}
	defer whole.scrapes.Close()
	for _, id := range ids {
		if err := sieve.sift(from, &whole, id); err != nil {
			return nil, s.note(err)
		}
	}
	heads, _ := sieve.freezeHeads()
	return s.draftsOf(heads), nil
}

// sift applies the facts of a source in some parts of one day. It reads only those samples that the shard lacks.
func (s *Shard) sift(from cursors, whole *wholeFacts, id model.SourceID) (failure error) {
	d, err := from.joined(id)
	if err != nil {
		return err
	}
	apply := func(f model.Fact) { s.Apply([]model.Fact{f}) }
	err = d.eachFact(from[0].part.day, func(f *model.Fact) bool {
		f.Source = id
		var t model.Timeline
		if src := s.sources.Find(id); src != nil {
			t = src.timeline
		}
		t.Add(f, func(news model.Fact, _ model.Span) { failure = cmp.Or(failure, whole.each(from, &news, apply)) })
		return failure == nil
	})
	return cmp.Or(err, failure)
}
