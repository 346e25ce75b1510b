package totals

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
)

// Once its machines have begun terms at different times, each lane of a slice has a life of its own. So a question looks at
// each life only once, and not for each day or bucket.

// season is the lanes that may have a level in each day from a midnight on, until the next season.
type season struct {
	from  int64
	alive Lanes
}

// seasonsOf returns the seasons of some lives. The first begins before all time, and the last is for ever.
func seasonsOf(lives []life) []season {
	var changes []season
	for i := range lives {
		l := &lives[i]
		last := min(max(l.Life.From, l.Life.To), model.MaxTime) + l.Reach()
		changes = append(changes, season{model.Floor(l.Life.From, model.Day), l.lanes}, season{model.Ceil(last, model.Day), l.lanes})
	}
	slices.SortFunc(changes, func(a, b season) int { return cmp.Compare(a.from, b.from) })
	seasons := []season{{from: -model.Forever}}
	for _, change := range changes {
		if last := seasons[len(seasons)-1]; last.from != change.from {
			seasons = append(seasons, season{change.from, last.alive})
		}
		alive := &seasons[len(seasons)-1].alive
		*alive = Either(without(*alive, change.alive), without(change.alive, *alive))
	}
	return seasons
}

// aliveOn returns the lanes that may have a level in a day, and the first later midnight on which those may be others.
func (r *Roster) aliveOn(midnight int64) (alive Lanes, until int64) {
	i, until := len(r.seasons)-1, int64(model.Forever)
	for ; r.seasons[i].from > midnight; i-- {
		until = r.seasons[i].from
	}
	return r.seasons[i].alive, until
}

// aliveIn returns the lanes that may have a level in a span.
func (r *Roster) aliveIn(span model.Span) (alive Lanes) {
	for i := range r.lives {
		l := &r.lives[i]
		if l.Life.From < span.To && max(l.Life.From, l.Life.To) > span.From-l.Reach() {
			alive = Either(alive, l.lanes)
		}
	}
	return alive
}

// census adds up for how long sources are alive in each bucket of a share. It reuses its memory.
type census struct {
	// steps has, for each bucket, how many more sources are alive throughout it than throughout the one before. The buckets
	// in which a life begins or ends get their part of it at once. It is empty until the first sheaf.
	steps []int64
}

// addLives adds the lives of a sheaf to a share.
func (c *census) addLives(s *Sheaf, share *level.Share) {
	if len(c.steps) == 0 {
		c.steps = zeroed(c.steps, share.Buckets+1)
	}
	for i := range s.Roster.lives {
		l := &s.Roster.lives[i]
		n := int64(count(both(l.lanes, s.Lanes)))
		if n == 0 {
			continue
		}
		share.Start = min(share.Start, l.Life.From)
		if l.Life.From < l.Life.To {
			c.step(&share.LevelRow, l.Life.From, n)
			c.step(&share.LevelRow, l.Life.To, -n)
		}
	}
}

// step has n more sources alive from some time on.
func (c *census) step(row *model.LevelRow, at, n int64) {
	if at >= row.To {
		return
	}
	i := row.FirstAfter(at)
	for ; i < row.Buckets && row.From+int64(i)*row.Step < at; i++ {
		row.Cells[i].Alive += n * (row.Bucket(i).To - at)
	}
	c.steps[min(i, row.Buckets)] += n
}

// flush adds the whole buckets of all those lives.
func (c *census) flush(row *model.LevelRow) {
	var alive int64
	for i := 0; i < len(c.steps)-1; i++ {
		alive += c.steps[i]
		row.Cells[i].Alive += alive * row.Bucket(i).Length()
	}
	c.steps = c.steps[:0]
}
