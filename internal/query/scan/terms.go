package scan

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
)

// Each term's stream is a source of its own, and the scan mostly treats it as any other. There are two
// exceptions, for the terms of a machine that are in one group: an over question reduces them as one
// source in the buckets that they share, and a question by machine gives them one series. So one task has all such terms
// of a machine, which are on one shard. seams.go folds the shared buckets.

// joinedTerm is a source's place among the terms that are joined with it.
type joinedTerm struct {
	// machine numbers those terms in their task.
	machine int
	// The earlier terms end by alone.From, and the later ones begin at alone.To or after.
	alone model.Span
}

// mayJoin tells whether a source is an exception, should another term of it be in its group.
func (q *Question) mayJoin(s *catalog.Source) bool {
	if q.ByMachine() {
		return s.Resumes != 0 || s.Machine.Term() > 1
	}
	return s.Start < q.To && s.End > q.From && (s.Resumes != 0 && s.Resumes < q.To || s.Start > q.From && s.Machine.Term() > 1)
}

// joinedSet is the terms of one machine that are in one group.
type joinedSet struct {
	terms []catalog.Source
	// earlier is the index of the machine's set before this one, or -1.
	earlier int
}

// findJoined sorts the sources that may be exceptions into sets. It also returns the set of each, in the order of the selection.
func (s *scan) findJoined() (sets []joinedSet, setOf []int) {
	const usualTerms = 2
	var most int
	for i := range s.Selected {
		if s.Selected[i].Terms {
			most += len(s.Selected[i].Sources)
		}
	}
	var room []catalog.Source
	latest := make(map[string]int, most/usualTerms) // the index of each machine's latest set, plus one
	for _, selected := range s.Selected {
		for i := 0; selected.Terms && i < len(selected.Sources); i++ {
			src := &selected.Sources[i]
			if !s.mayJoin(src) {
				continue
			}
			last := latest[src.Machine.Name] - 1
			at := last
			for at >= 0 && s.Compare(sets[at].terms[0].Machine, src.Machine) != 0 {
				at = sets[at].earlier
			}
			if at < 0 {
				if len(room) == 0 {
					room = make([]catalog.Source, usualTerms*pageSources)
				}
				at, sets = len(sets), append(sets, joinedSet{room[:0:usualTerms], last})
				room, latest[src.Machine.Name] = room[usualTerms:], at+1
			}
			sets[at].terms, setOf = append(sets[at].terms, *src), append(setOf, at)
		}
	}
	return sets, setOf
}

// takeJoined removes the exceptions from the selected sources, and returns them by shard and machine.
func (s *scan) takeJoined() map[int][][]catalog.Source {
	if s.Level && !s.ByMachine() {
		return nil
	}
	sets, setOf := s.findJoined()
	if len(sets) == len(setOf) {
		return nil
	}
	s.Selected = slices.Clone(s.Selected)
	for i := range s.Selected {
		selected := &s.Selected[i]
		if !selected.Terms {
			continue
		}
		var left []catalog.Source
		for k := range selected.Sources {
			isTaken := false
			if s.mayJoin(&selected.Sources[k]) {
				isTaken, setOf = len(sets[setOf[0]].terms) > 1, setOf[1:]
			}
			if !isTaken {
				left = append(left, selected.Sources[k])
			}
		}
		if len(left) < len(selected.Sources) {
			selected.Sources, selected.Whole = left, false
		}
	}
	joined := map[int][][]catalog.Source{}
	for _, set := range sets {
		if len(set.terms) > 1 {
			shard := set.terms[0].Machine.Shard
			joined[shard] = append(joined[shard], set.terms)
		}
	}
	return joined
}

// divideTerms adds tasks for the exceptions, and returns their expected cost.
func (s *scan) divideTerms() (total time.Duration) {
	for shard, machines := range s.takeJoined() {
		each := s.Cost(machines[0][0].Stream)
		size := taskSize(len(machines), 2*each, 0)
		if s.Level {
			size = min(size, pageSources)
		}
		for some := range slices.Chunk(machines, size) {
			t := s.joinedTask(some)
			t.shard, total = s.Shards[shard], total+time.Duration(len(t.sources))*each
			s.tasks = append(s.tasks, t)
		}
	}
	return total
}

func (s *scan) joinedTask(machines [][]catalog.Source) (t task) {
	type placed struct {
		catalog.Source
		joinedTerm
		row uint8
	}
	all := make([]placed, 0, 2*len(machines))
	for machine, terms := range machines {
		g := s.groupOfMachine(terms[0].Machine)
		row := slices.Index(t.groups, g)
		if row < 0 {
			row, t.groups = len(t.groups), append(t.groups, g)
			g.tasks, g.whole = g.tasks+1, g.whole || s.ByMachine()
		}
		slices.SortFunc(terms, func(a, b catalog.Source) int { return cmp.Compare(a.Start, b.Start) })
		ended := int64(math.MinInt64)
		for i, src := range terms {
			alone := model.Span{From: ended, To: math.MaxInt64}
			if i+1 < len(terms) {
				alone.To = terms[i+1].Start
			}
			all, ended = append(all, placed{src, joinedTerm{machine, alone}, uint8(row)}), max(ended, src.End)
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.ID, b.ID) })
	t.sources, t.machines, t.rows = make([]catalog.Source, len(all)), make([]joinedTerm, len(all)), make([]uint8, len(all))
	for i := range all {
		t.sources[i], t.machines[i], t.rows[i] = all[i].Source, all[i].joinedTerm, all[i].row
	}
	return t
}

// addJoinedLevels adds a task's machines, each to its group, for a question that is not additive. Those whose terms are alike
// go together, as lone sources would. Of any other the whole level is held until it is written.
func (s *scan) addJoinedLevels(ctx context.Context, w *worker, t *task) error {
	work, places := &w.levels, make([]int, len(t.groups)) // of the alike ones among themselves
	var alike []*group
	for row, isAlike := range s.findAlike(work.Sources, t) {
		places[row] = -1
		if isAlike {
			places[row], alike = len(alike), append(alike, t.groups[row])
			continue
		}
		err := s.addLevels(ctx, w, work.Add, t.groups[row:row+1], func(i int) int { return int(t.rows[i]) - row })
		if err != nil {
			return err
		}
	}
	return s.addLevels(ctx, w, work.AddAlone, alike, func(i int) int { return places[t.rows[i]] })
}

// findAlike tells for each of a task's groups whether [level.Worker.AddAlone] may take its terms.
func (s *scan) findAlike(sources []level.Source, t *task) []bool {
	alike := make([]bool, len(t.groups))
	if s.unfinished || s.Buckets > min(maxSharedCells/len(t.groups), subanswer.Stretch) || len(sources) > maxTaskSources ||
		len(t.groups) > level.AloneTogether(&s.Grid, s.Then, &sources[0]) {
		return alike
	}
	order := make([]int, len(sources))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(t.rows[a], t.rows[b]), cmp.Compare(sources[a].Life.From, sources[b].Life.From))
	})
	taken := 0
	for first, end := 0, 0; first < len(order); first = end {
		row := t.rows[order[first]]
		alike[row] = sources[order[first]].Period == sources[0].Period
		for end = first + 1; end < len(order) && t.rows[order[end]] == row; end++ {
			alike[row] = alike[row] && sources[order[end]].Follows(&sources[order[end-1]], &s.Grid, s.Then)
		}
		if alike[row] {
			taken += end - first
		}
	}
	if taken < level.FewestJoined {
		clear(alike)
	}
	return alike
}
