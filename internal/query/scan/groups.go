package scan

import (
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
)

// A job waits for at most one task of its class, so those of light scans are the shorter.
const (
	lightTaskCost = 1500 * time.Microsecond
	maxTaskCost   = 10 * time.Millisecond
	// leastTaskCost is worth waking a core for.
	leastTaskCost = 300 * time.Microsecond
)

// The store reads sources by the page, so a task has whole pages' worth unless that takes too long.
// With at most maxTaskSources, the number of a row fits in a byte.
const (
	pageSources    = 64
	maxTaskSources = 256
)

// group is the sources with equal labels, among those that this replica scans.
type group struct {
	member *catalog.Machine
	whole  bool // no other replica scans sources of it
	tasks  int  // that have sources of it

	mu        sync.Mutex
	stretches []stretch
	levels    []levelStretch
}

// task is some sources of one shard, in store order.
type task struct {
	shard   view.Shard
	sources []catalog.Source
	// groups are those of the sources, and rows has each source's index there. There are no groups
	// if each source is one of its own.
	groups []*group
	rows   []uint8
	// machines is set if several sources are terms of one machine. It numbers each source's; see terms.go.
	machines []uint8
}

// taskSize returns the number of sources in a task.
func taskSize(sources int, each time.Duration, idleCores int) int {
	if fit := int(2 * maxTaskCost / each); fit < pageSources/4 { // fewer than a page take as long as a page
		return max(fit, 1)
	}
	target, total := lightTaskCost, time.Duration(sources)*each
	if total > sched.LightCost {
		target = maxTaskCost
	}
	if idleCores > 1 { // smaller tasks cost more in all, so they are only for cores that have nothing else to do
		target = min(target, max(total/time.Duration(idleCores), leastTaskCost))
	}
	return min(max(int(target/each)/pageSources, 1)*pageSources, maxTaskSources)
}

var sourceLists buffers.Of[catalog.Source]

// divide sorts the sources into groups, and cuts them into tasks. It returns their expected cost.
func (s *scan) divide(idleCores int) (total time.Duration) {
	var scanned int
	var scanning time.Duration
	byShard := map[int][][]catalog.Source{}
	for _, selected := range s.Selected {
		if len(selected.Sources) == 0 {
			continue
		}
		shard, n := selected.Slice.Shard, time.Duration(len(selected.Sources))
		dense := s.denseCost(selected)
		cold := n*s.Cost(selected.Sources[0].Stream) + dense
		if s.usesTotals(selected) {
			s.addTask(shard, inStoreOrder(selected.Sources), s.wantsWhole(selected))
			total += s.totalsCost(selected) + dense
			continue
		}
		byShard[shard] = append(byShard[shard], selected.Sources)
		scanned, scanning = scanned+len(selected.Sources), scanning+cold
	}
	s.sorted = sourceLists.Get(scanned)
	for shard, lists := range byShard {
		s.addTasks(shard, lists, taskSize(scanned, scanning/time.Duration(scanned), idleCores))
	}
	return total + scanning + time.Duration(len(s.groups))*s.GroupCost()
}

// addTasks cuts the sources of a shard's slices into tasks of at most some size. Files keep a slice's sources side by
// side, so a task has several slices only if it reads them all at once.
func (s *scan) addTasks(shard int, lists [][]catalog.Source, size int) {
	for together := min(size, batchSize(s.Buckets)); len(lists) > 0; {
		first := len(s.sorted)
		for len(lists) > 0 && (len(s.sorted) == first || len(s.sorted)-first+len(lists[0]) <= together) {
			s.sorted, lists = append(s.sorted, lists[0]...), lists[1:]
		}
		sources := slices.Clip(s.sorted[first:])
		slices.SortFunc(sources, byID)
		for some := range slices.Chunk(sources, size) {
			s.addTask(shard, some, false)
		}
	}
}

func (s *scan) groupOf(m *catalog.Machine) *group {
	s.key = s.AppendKey(s.key[:0], m)
	g := s.groups[string(s.key)]
	if g == nil {
		g = &group{member: m, whole: s.holdsGroupOf(m)}
		s.groups[string(s.key)] = g
	}
	return g
}

// InOneGroup tells whether the selected sources of one slice are.
func (q *Question) InOneGroup(s catalog.Selected) bool {
	if q.ByMachine() || q.BySliceAlone() {
		return !q.ByMachine()
	}
	for m := range s.Variety(q.By) {
		if q.Compare(s.Sources[0].Machine, m) != 0 {
			return false
		}
	}
	return true
}

// holdsGroupOf tells whether the scan has every matched source of a machine's group.
func (s *scan) holdsGroupOf(m *catalog.Machine) bool {
	return s.Sole || slices.Contains(s.By, catalog.SiteLabel) &&
		!slices.ContainsFunc(s.Inventory.SiteSlices(m.Site), func(slice *catalog.Slice) bool { return s.Shards[slice.Shard] == nil })
}

// addTask gives a row to each group among some sources, and adds a task for them.
func (s *scan) addTask(shard int, sources []catalog.Source, inOneGroup bool) {
	t := task{shard: s.Shards[shard], sources: sources}
	if inOneGroup {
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
