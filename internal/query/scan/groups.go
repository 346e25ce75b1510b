package scan

import (
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

// A job waits for at most one task of its class, so those of light scans are the shorter.
const (
	lightTaskCost = 1500 * time.Microsecond
	maxTaskCost   = 10 * time.Millisecond
)

// The store reads sources by the page, so a task has whole pages' worth unless that takes too long.
// With at most maxTaskSources, the number of a row fits in a byte.
const (
	pageSources    = 64
	maxTaskSources = 256
)

// group is the sources with equal labels, among those that this replica scans.
type group struct {
	member *inventory.Machine
	whole  bool // no other replica scans sources of it
	tasks  int  // that have sources of it

	mu        sync.Mutex
	stretches []stretch
}

// task is some sources of one shard, in store order.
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

// taskSize returns the number of sources in a task.
func taskSize(sources int, each time.Duration) int {
	if fit := int(2 * maxTaskCost / each); fit < pageSources {
		return max(fit, 1)
	}
	target := lightTaskCost
	if total := time.Duration(sources) * each; total > sched.LightCost {
		target = maxTaskCost
	}
	return min(max(int(target/each)/pageSources, 1)*pageSources, maxTaskSources)
}

// divide sorts the sources into groups, and cuts them into tasks. It returns their expected cost.
func (s *scan) divide() (total time.Duration) {
	cost, scanned, byShard := s.Cost(), 0, map[int][]inventory.Source{}
	for _, selected := range s.Selected {
		shard, n := selected.Slice.Shard, time.Duration(len(selected.Sources))
		if !selected.Whole || !s.Summarizable() || !s.inOneGroup(selected.Sources) {
			byShard[shard] = append(byShard[shard], selected.Sources...)
			scanned += len(selected.Sources)
			continue
		}
		s.addTask(shard, inStoreOrder(selected.Sources), selected.Slice)
		if s.summaries.has(s.Question, selected) {
			total += n*s.summarizedCost() + time.Duration(s.Buckets)*bucketCost
		} else {
			total += n * cost
		}
	}
	for shard, sources := range byShard {
		for some := range slices.Chunk(inStoreOrder(sources), taskSize(scanned, cost)) {
			s.addTask(shard, some, nil)
		}
	}
	return total + time.Duration(scanned)*cost + time.Duration(len(s.groups))*s.GroupCost()
}

func (s *scan) groupOf(m *inventory.Machine) *group {
	s.key = s.AppendKey(s.key[:0], m)
	g := s.groups[string(s.key)]
	if g == nil {
		g = &group{member: m, whole: s.holdsGroupOf(m)}
		s.groups[string(s.key)] = g
	}
	return g
}

// inOneGroup tells whether the sources of one slice are.
func (s *scan) inOneGroup(sources []inventory.Source) bool {
	first := sources[0].Machine
	return !s.ByMachine() && (s.BySliceAlone() || !slices.ContainsFunc(sources, func(src inventory.Source) bool {
		return s.Compare(first, src.Machine) != 0
	}))
}

// holdsGroupOf tells whether the scan has every matched source of a machine's group.
func (s *scan) holdsGroupOf(m *inventory.Machine) bool {
	return s.Sole || slices.Contains(s.By, inventory.SiteLabel) &&
		!slices.ContainsFunc(s.Inventory.SiteSlices(m.Site), func(slice *inventory.Slice) bool { return s.Shards[slice.Shard] == nil })
}

// addTask gives a row to each group among some sources, and adds a task for them.
func (s *scan) addTask(shard int, sources []inventory.Source, summarized *inventory.Slice) {
	t := task{shard: s.Shards[shard], sources: sources, summarized: summarized}
	if summarized != nil {
		sources = sources[:1]
	}
	if !s.ByMachine() {
		t.rows = make([]uint8, len(sources))
	}
	bySlice := s.BySliceAlone()
	for i := range t.rows {
		if bySlice && i > 0 && sources[i].Machine.Slice == sources[i-1].Machine.Slice {
			t.rows[i] = t.rows[i-1]
			continue
		}
		g := s.groupOf(sources[i].Machine)
		row := slices.Index(t.groups, g)
		if row < 0 {
			row, t.groups = len(t.groups), append(t.groups, g)
			g.tasks++
		}
		t.rows[i] = uint8(row)
	}
	s.tasks = append(s.tasks, t)
}
