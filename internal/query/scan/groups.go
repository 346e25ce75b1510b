package scan

import (
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// taskCost is the processor time that a task aims at.
const taskCost = 1500 * time.Microsecond

// A task has at least minTaskSources, so that opening each day's file and merging cells are cheap
// beside its work, unless that would make it longer than maxTaskCost.
const (
	minTaskSources = 32
	maxTaskCost    = 10 * time.Millisecond
)

// group is the sources with equal labels, among those that this replica scans.
type group struct {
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
	// groups are those of the sources, and rows has each source's index there. There are no groups
	// if each source is one of its own.
	groups []*group
	rows   []uint8
	// summarized is the slice, if the task has all its sources and can use its summaries.
	summarized *inventory.Slice
}

// divide sorts the sources into groups, and cuts them into tasks. It returns their expected cost.
func (s *scan) divide(in *Input) (total time.Duration) {
	cost, groups := s.Cost(), map[string]*group{}
	size := max(int(taskCost/cost), min(minTaskSources, int(maxTaskCost/cost)), 1)
	var key []byte
	groupOf := func(m *inventory.Machine) *group {
		key = s.AppendKey(key[:0], m)
		g := groups[string(key)]
		if g == nil {
			g = &group{member: m, whole: in.holdsGroupOf(s.Question, m)}
			groups[string(key)] = g
		}
		return g
	}
	for _, selected := range in.Selected {
		sources := inStoreOrder(selected.Sources)
		all := s.newTask(in.Shards[selected.Slice.Shard], sources, groupOf)
		pieces := (len(sources) + size - 1) / size
		expected := time.Duration(len(sources)) * cost
		if selected.Whole && len(all.groups) == 1 && s.summarizable() {
			all.summarized, pieces = selected.Slice, 1
			if s.summaries.has(s.Question, selected) {
				expected = time.Duration(len(sources))*sourceCost + time.Duration(s.Buckets)*summaryCost
			}
		}
		for p := range pieces {
			s.add(all.piece(p*len(sources)/pieces, (p+1)*len(sources)/pieces))
		}
		total += expected
	}
	return total + time.Duration(len(groups)*s.Buckets)*renderCost
}

// holdsGroupOf tells whether the input has every matched source of a machine's group.
func (in *Input) holdsGroupOf(q *Question, m *inventory.Machine) bool {
	return in.Sole || slices.Contains(q.By, inventory.SiteLabel) &&
		!slices.ContainsFunc(in.Inventory.SiteSlices(m.Site), func(s *inventory.Slice) bool { return in.Shards[s.Shard] == nil })
}

// firstRow is the rows of sources that are all in one group.
var firstRow [inventory.SliceSize]uint8

// A row's number must fit in a byte.
const _ = uint8(inventory.SliceSize - 1)

func (s *scan) newTask(shard Shard, sources []inventory.Source, groupOf func(*inventory.Machine) *group) task {
	t := task{shard: shard, sources: sources, rows: firstRow[:len(sources)]}
	switch {
	case s.BySliceAlone():
		t.groups = []*group{groupOf(sources[0].Machine)}
	case !s.ByMachine():
		t.place(func(i int) *group { return groupOf(sources[i].Machine) })
	}
	return t
}

// place gives a row to each group that has a source in the task.
func (t *task) place(groupOf func(source int) *group) {
	t.groups, t.rows = nil, make([]uint8, len(t.sources))
	for i := range t.sources {
		g := groupOf(i)
		row := slices.Index(t.groups, g)
		if row < 0 {
			row, t.groups = len(t.groups), append(t.groups, g)
		}
		t.rows[i] = uint8(row)
	}
}

// piece returns the task for sources i to j-1.
func (t task) piece(i, j int) task {
	groups, rows := t.groups, t.rows[i:j]
	if t.sources, t.rows = t.sources[i:j], rows; len(groups) > 1 {
		t.place(func(i int) *group { return groups[rows[i]] })
	}
	return t
}

func (s *scan) add(t task) {
	for _, g := range t.groups {
		g.pending++
		g.shared = g.pending > 1
	}
	s.tasks = append(s.tasks, t)
}
