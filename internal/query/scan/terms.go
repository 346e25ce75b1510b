package scan

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Each term's stream is a source of its own, and the scan mostly treats it as any other. There are two
// exceptions, for the terms of a machine that are in one group: an over question reduces them as one
// source, and a question by machine gives them one series. They get tasks of their own, which leaves the
// rest of the scan free of terms. All terms of a machine are on one shard.

// mayJoin tells whether a source is an exception, should another term of it be in its group.
func (q *Question) mayJoin(s *catalog.Source) bool {
	later, earlier := s.Machine.Term() > 1, s.Resumes != 0
	if q.ByMachine() {
		return later || earlier
	}
	return s.Start < q.To && s.End > q.From && (later && s.Start > q.From || earlier && s.Resumes < q.To)
}

// takeJoined removes the exceptions from the selected sources, and returns them by shard and machine.
func (s *scan) takeJoined() map[int][][]catalog.Source {
	if s.Level && !s.ByMachine() {
		return nil
	}
	terms := map[string][]catalog.Source{} // by machine and group
	for _, selected := range s.Selected {
		for i := 0; selected.Terms && i < len(selected.Sources); i++ {
			if src := selected.Sources[i]; s.mayJoin(&src) {
				s.key = s.AppendKey(append(append(s.key[:0], src.Machine.Name...), 0xff), src.Machine)
				terms[string(s.key)] = append(terms[string(s.key)], src)
			}
		}
	}
	joined, taken := map[int][][]catalog.Source{}, map[model.SourceID]bool{}
	for _, key := range slices.Sorted(maps.Keys(terms)) {
		if sources := terms[key]; len(sources) > 1 {
			joined[sources[0].Machine.Shard] = append(joined[sources[0].Machine.Shard], sources)
			for _, src := range sources {
				taken[src.ID] = true
			}
		}
	}
	if len(taken) == 0 {
		return nil
	}
	isTaken := func(src catalog.Source) bool { return taken[src.ID] }
	s.Selected = slices.Clone(s.Selected)
	for i := range s.Selected {
		if left := &s.Selected[i]; left.Terms && slices.ContainsFunc(left.Sources, isTaken) {
			left.Sources, left.Whole = slices.DeleteFunc(slices.Clone(left.Sources), isTaken), false
		}
	}
	return joined
}

// divideTerms adds tasks for the exceptions, and returns their expected cost.
func (s *scan) divideTerms() (total time.Duration) {
	for shard, machines := range s.takeJoined() {
		each := 2 * s.Cost(machines[0][0].Stream)
		for some := range slices.Chunk(machines, min(taskSize(len(machines), each, 0), pageSources)) {
			t := s.joinedTask(some)
			t.shard, total = s.Shards[shard], total+time.Duration(len(t.sources))*each
			s.tasks = append(s.tasks, t)
		}
	}
	return total
}

func (s *scan) joinedTask(machines [][]catalog.Source) (t task) {
	type place struct{ row, machine uint8 }
	places := map[model.SourceID]place{}
	for i, terms := range machines {
		g := s.groupOf(terms[0].Machine)
		row := slices.Index(t.groups, g)
		if row < 0 {
			row, t.groups = len(t.groups), append(t.groups, g)
			g.tasks, g.whole = g.tasks+1, g.whole || s.ByMachine()
		}
		for _, src := range terms {
			places[src.ID] = place{uint8(row), uint8(i)}
		}
	}
	t.sources = inStoreOrder(slices.Concat(machines...))
	for _, src := range t.sources {
		t.rows, t.machines = append(t.rows, places[src.ID].row), append(t.machines, places[src.ID].machine)
	}
	return t
}

// joinedBucket is what is known of a machine's terms in one bucket.
type joinedBucket struct {
	known
	// limits are the widest of the terms that overlap the bucket, if any does.
	limits   model.Limits
	overlaps bool
}

// foldTerms is run for the open sources of a task that has machines.
func (s *scan) foldTerms(ctx context.Context, t *task, w *worker) error {
	machines := int(slices.Max(t.machines)) + 1
	size := min(max(blockFigures/max(machines, min(len(t.sources), pageSources)), 1), s.Buckets)
	buckets, rows := make([]joinedBucket, machines*size), make([]int, machines)
	for i, m := range t.machines {
		rows[m] = int(t.rows[i])
	}
	for first := 0; first < s.Buckets; first += size {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		g := s.Cut(first, min(first+size, s.Buckets))
		clear(buckets)
		if err := w.joinTerms(&g, stats[s.Over], t.machines, buckets); err != nil {
			return err
		}
		w.cells = buffers.Sized(w.cells, len(t.groups)*g.Buckets)
		clear(w.cells)
		for m, row := range rows {
			for i := range g.Buckets {
				b := &buckets[m*g.Buckets+i]
				s.Add(&w.cells[row*g.Buckets+i], new(b.bucket()), b.limits)
			}
		}
		for row, group := range t.groups {
			if err := s.deliver(w, group, first, w.cells[row*g.Buckets:][:g.Buckets]); err != nil {
				return err
			}
		}
	}
	if s.CellsOnly {
		return nil
	}
	err := w.takeCensus()
	if err == nil {
		s.writeReports(w)
	}
	return err
}

// joinTerms adds each source to the row of buckets that machines names for it.
func (w *worker) joinTerms(g *model.Grid, stat tile.Stat, machines []uint8, buckets []joinedBucket) error {
	var p panes
	p.reset(g)
	for first, to := 0, 0; first < len(w.sources); first = to {
		to = w.reader.Batch(first, len(w.sources), pageSources)
		if err := w.reader.Fold(&w.table, first, to, p.edges, stat); err != nil {
			return err
		}
		folded := p.join(&w.table.Buckets, to-first)
		for lane := range to - first {
			src, row := &w.sources[first+lane], buckets[int(machines[first+lane])*g.Buckets:]
			holes := src.holesIn(g.Span)
			for i, end := g.Overlapping(src.life()); i < end; i++ {
				window, stored := g.Bucket(i), storedAt(folded, i*folded.Stride+lane)
				if err := w.learn(&row[i].known, first+lane, window, holes.touching(window), stored, stat); err != nil {
					return err
				}
				row[i].widen(src.limits)

			}
		}
	}
	return nil
}

func (b *joinedBucket) widen(limits model.Limits) {
	if b.overlaps {
		limits = model.Limits{Min: min(limits.Min, b.limits.Min), Max: max(limits.Max, b.limits.Max)}
	}
	b.limits, b.overlaps = limits, true
}
