package store

import (
	"io"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// learn unpacks the lists of some facts' scrapes before the shard is locked, so that no reader waits for that.
// It leaves out a fact with a list that does not unpack, which so stays a hole. Its origin has checked that there is none.
func (s *Shard) learn(facts []model.Fact) []model.Fact {
	d := s.dictionary.Load()
	for i := range facts {
		if facts[i].Scrapes != nil && !d.Learn(facts[i].Scrapes) {
			return slices.DeleteFunc(slices.Clone(facts), func(f model.Fact) bool { return !d.Learn(f.Scrapes) })
		}
	}
	return facts
}

func (s *Shard) takeScrapes(src *source, f *model.Fact) {
	head, bytes := src.scrapes.With(s.dictionary.Load(), f)
	src.scrapes, s.headBytes = head, s.headBytes+int64(bytes)
}

func (c *content) hasScrapes() bool {
	return c.annexes != nil || slices.ContainsFunc(c.heads, func(h *series.Head) bool { return h != nil })
}

func (c *content) writeScrapes(to io.Writer, room *series.Room) (dayfile.Annex, error) {
	if !c.hasScrapes() {
		return dayfile.Annex{}, nil
	}
	memory := room.Turn()
	if c.heads == nil {
		memory = room.LongTurn()
	}
	w := series.NewWriter(to, c.day*model.Day, c.goOn, memory)
	defer w.Close()
	var cohort []series.Stored
	for places := range c.cohorts() {
		cohort = cohort[:0]
		for _, i := range places {
			stored := series.Stored{ID: c.ids[i], Files: c.annexes}
			if c.heads != nil {
				stored.Head = c.heads[i]
			}
			cohort = append(cohort, stored)
		}
		if err := w.AddCohort(cohort); err != nil {
			return dayfile.Annex{}, err
		}
	}
	return w.Annex(), nil
}
