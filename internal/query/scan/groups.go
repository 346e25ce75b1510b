package scan

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// taskCost is the processor time that a task aims at.
const taskCost = time.Millisecond

// minTaskSources keeps the merging of a task's cells cheap beside making them.
const minTaskSources = 8

// group is the sources with equal labels, among those that this replica scans.
type group struct {
	order  int // among the scan's groups
	member *inventory.Machine
	whole  bool // no other replica scans sources of it
	shared bool // more than one task does

	mu      sync.Mutex
	pending int // tasks
	cells   []model.Cell
}

// task is some sources of one slice.
type task struct {
	shard   Shard
	sources []inventory.Source
	// groups names the group of each source, and is sorted. It has a single entry if the sources
	// are all in one, and none if each is a group of its own.
	groups []*group
	// summarized is the slice, if the task has all its sources and can use its summaries.
	summarized *inventory.Slice
}

// divide sorts the sources into groups, and cuts them into tasks. It returns their expected cost.
func (s *scan) divide(in *Input) (total time.Duration) {
	cost, groups := s.Cost(), map[string]*group{}
	size := max(int(taskCost/cost), minTaskSources)
	var key []byte
	groupOf := func(m *inventory.Machine) *group {
		key = s.AppendKey(key[:0], m)
		g := groups[string(key)]
		if g == nil {
			g = &group{order: len(groups), member: m, whole: in.holdsGroupOf(s.Question, m)}
			groups[string(key)] = g
		}
		return g
	}
	for _, selected := range in.Selected {
		all := task{shard: in.Shards[selected.Slice.Shard], sources: selected.Sources}
		switch {
		case s.BySliceAlone():
			all.groups = []*group{groupOf(all.sources[0].Machine)}
		case !s.ByMachine():
			all.sortBy(groupOf)
		}
		if selected.Whole && len(all.groups) == 1 && s.summarizable() {
			all.summarized = selected.Slice
			s.add(all)
			if s.summaries.has(s.Question, selected) {
				total += time.Duration(len(all.sources))*sourceCost + time.Duration(s.Buckets)*summaryCost
				continue
			}
		} else {
			s.addInPieces(all, size)
		}
		total += time.Duration(len(all.sources)) * cost
	}
	return total + time.Duration(len(groups)*s.Buckets)*renderCost
}

// holdsGroupOf tells whether the input has every matched source of a machine's group.
func (in *Input) holdsGroupOf(q *Question, m *inventory.Machine) bool {
	return in.Sole || slices.Contains(q.By, inventory.SiteLabel) &&
		!slices.ContainsFunc(in.Inventory.SiteSlices(m.Site), func(s *inventory.Slice) bool { return in.Shards[s.Shard] == nil })
}

// sortBy puts the sources of each group together.
func (t *task) sortBy(groupOf func(*inventory.Machine) *group) {
	type member struct {
		*group
		at int
	}
	members := make([]member, len(t.sources))
	for i, src := range t.sources {
		members[i] = member{groupOf(src.Machine), i}
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Or(a.order-b.order, a.at-b.at) })
	sources, groups := make([]inventory.Source, len(members)), make([]*group, len(members))
	for i, m := range members {
		sources[i], groups[i] = t.sources[m.at], m.group
	}
	if groups[0] == groups[len(groups)-1] {
		groups = groups[:1]
	}
	t.sources, t.groups = sources, groups
}

// addInPieces adds tasks of equal size, with at most so many sources each.
func (s *scan) addInPieces(all task, size int) {
	n := len(all.sources)
	pieces := (n + size - 1) / size
	for p := range pieces {
		t, from, to := all, p*n/pieces, (p+1)*n/pieces
		if t.sources = all.sources[from:to]; len(all.groups) > 1 {
			t.groups = all.groups[from:to]
		}
		s.add(t)
	}
}

func (s *scan) add(t task) {
	for i, g := range t.groups {
		if i == 0 || g != t.groups[i-1] {
			g.pending++
			g.shared = g.pending > 1
		}
	}
	s.tasks = append(s.tasks, t)
}

// groupEnd returns the index after the last source that is in one group with source i.
func (t *task) groupEnd(i int) int {
	if len(t.groups) == 1 {
		return len(t.sources)
	}
	for i++; i < len(t.groups) && t.groups[i] == t.groups[i-1]; i++ {
	}
	return i
}
