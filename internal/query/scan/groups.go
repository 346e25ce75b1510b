package scan

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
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
	member uint32 // the id of any of its machines
	whole  bool   // no other replica scans sources of it
	tasks  int    // that have sources of it

	mu        sync.Mutex
	stretches []stretch

	levelsMade sync.Once
	levels     []levelStretch
}

// task is some sources of one shard, in store order.
type task struct {
	shard   view.Shard
	sources []catalog.Source
	// groups are those of the sources, and rows has each source's index there. There are no groups
	// if each source is one of its own.
	groups []*group
	rows   []uint8
	// machines is set if several sources are terms of one machine. It has each source's place among those; see terms.go.
	machines []joinedTerm
	// sheaves, if any, take the place of the shard and the sources; see totals.go.
	sheaves []sheaf
}

// taskSize returns the number of sources in a task.
func taskSize(sources int, each time.Duration, idleCores int) int {
	if fit := int(2 * maxTaskCost / each); fit < pageSources/4 { // fewer than a page take as long as a page
		return max(fit, 1)
	}
	target := taskCost(time.Duration(sources)*each, idleCores)
	return min(max(int(target/each)/pageSources, 1)*pageSources, maxTaskSources)
}

// taskCost returns how long the tasks of some work should be.
func taskCost(total time.Duration, idleCores int) time.Duration {
	target := lightTaskCost
	if total > sched.LightCost {
		target = maxTaskCost
	}
	if idleCores > 1 { // smaller tasks cost more in all, so they are only for cores that have nothing else to do
		target = min(target, max(total/time.Duration(idleCores), lightTaskCost))
	}
	return target
}

// divide sorts the sources into groups, and cuts them into tasks. It returns their expected cost.
func (s *scan) divide(idleCores int) (total time.Duration) {
	var scanned int
	var scanning time.Duration
	byShard := map[int][]*catalog.Selected{}
	s.tasks = slices.Grow(s.tasks, len(s.Selected))
	for _, i := range s.inShardOrder() {
		selected := s.Selected[i]
		if len(selected.Sources) == 0 {
			continue
		}
		shard, n := selected.Slice.Shard, time.Duration(len(selected.Sources))
		dense := s.denseCost(selected)
		cold := n*s.Cost(selected.Sources[0].Stream) + dense
		if s.usesTotals(selected) {
			s.addSlice(shard, &s.Selected[i])
			total += s.totalsCost(selected) + dense
			continue
		}
		byShard[shard] = append(byShard[shard], &s.Selected[i])
		scanned, scanning = scanned+len(selected.Sources), scanning+cold
	}
	for shard, lists := range byShard {
		s.addTasks(shard, lists, taskSize(scanned, scanning/time.Duration(scanned), idleCores))
	}
	if s.Level && !s.LevelReduction().Additive() && !s.ByMachine() { // a group holds its curves until its last task has ended
		slices.SortStableFunc(s.tasks, func(a, b task) int { return cmp.Compare(a.groups[0].member, b.groups[0].member) })
	}
	return total + scanning + time.Duration(len(s.groups))*s.GroupCost()
}

// inShardOrder returns the indexes of the selected slices. Those of a shard share their files, so all but the first find
// what memory has of those in a cache.
func (s *scan) inShardOrder() []uint64 {
	order := make([]uint64, len(s.Selected))
	for i := range order {
		order[i] = uint64(s.Selected[i].Slice.Shard)<<32 | uint64(i)
	}
	slices.Sort(order)
	for i := range order {
		order[i] &= math.MaxUint32
	}
	return order
}

// addSlice adds one task for the sources of a slice.
func (s *scan) addSlice(shard int, selected *catalog.Selected) {
	if !s.wantsWhole(*selected) {
		s.addTogether(shard, []*catalog.Selected{selected}, len(selected.Sources))
		return
	}
	for alike := range s.splitter.Split(selected, s.By) { // there is one
		s.addTask(shard, inStoreOrder(selected.Sources), []*group{s.groupOf(alike)})
	}
}

// addTasks cuts the sources of a shard's slices into tasks of at most some size. Files keep a slice's sources side by
// side, so a task has several slices only if it reads them all at once.
func (s *scan) addTasks(shard int, selected []*catalog.Selected, size int) {
	for together := min(size, batchSize(&s.Grid)); len(selected) > 0; {
		n := 1
		for sources := len(selected[0].Sources); n < len(selected) && sources+len(selected[n].Sources) <= together; n++ {
			sources += len(selected[n].Sources)
		}
		s.addTogether(shard, selected[:n], size)
		selected = selected[n:]
	}
}

// addTogether puts the sources of some slices in store order, and adds tasks of at most some size for them.
func (s *scan) addTogether(shard int, selected []*catalog.Selected, size int) {
	all := grouped{selected[0].Sources, s.appendGroups(s.ofSources[:0], selected[0])}
	for _, more := range selected[1:] {
		all = grouped{slices.Concat(all.sources, more.Sources), s.appendGroups(all.groups, more)}
	}
	s.ofSources = all.groups
	if !slices.IsSortedFunc(all.sources, byID) {
		all.sources = slices.Clone(all.sources)
		sort.Sort(all)
	}
	for first := 0; first < len(all.sources); first += size {
		end := min(first+size, len(all.sources))
		s.addTask(shard, all.sources[first:end], all.groups[first:end])
	}
}

// grouped is sources and the group of each. It sorts into store order.
type grouped struct {
	sources []catalog.Source
	groups  []*group
}

func (g grouped) Len() int           { return len(g.sources) }
func (g grouped) Less(i, j int) bool { return g.sources[i].ID < g.sources[j].ID }
func (g grouped) Swap(i, j int) {
	g.sources[i], g.sources[j] = g.sources[j], g.sources[i]
	g.groups[i], g.groups[j] = g.groups[j], g.groups[i]
}

// appendGroups appends the group of each source, or nil if each is one of its own.
func (s *scan) appendGroups(groups []*group, selected *catalog.Selected) []*group {
	first := len(groups)
	groups = append(groups, make([]*group, len(selected.Sources))...)
	if s.ByMachine() {
		return groups
	}
	for alike := range s.splitter.Split(selected, s.By) {
		g, sources := s.groupOf(alike), tile.Set(alike.Sources())
		for i := range sources.All {
			groups[first+i] = g
		}
	}
	return groups
}

func (s *scan) groupOf(alike *catalog.Alike) *group {
	s.key = s.AppendKeyOf(s.key[:0], alike)
	g := s.groups[string(s.key)]
	if g == nil {
		return s.groupOfMachine(alike.Machine())
	}
	return g
}

func (s *scan) groupOfMachine(m *catalog.Machine) *group {
	s.key = s.AppendKey(s.key[:0], m)
	g := s.groups[string(s.key)]
	if g == nil {
		g = &group{member: m.ID, whole: s.holdsGroupOf(m)}
		s.groups[string(s.key)] = g
	}
	return g
}

// InOneGroup tells whether the selected sources of one slice are.
func (q *Question) InOneGroup(s catalog.Selected) bool {
	if q.ByMachine() || q.BySliceAlone() {
		return !q.ByMachine()
	}
	return s.Agree(q.By)
}

// holdsGroupOf tells whether the scan has every matched source of a machine's group.
func (s *scan) holdsGroupOf(m *catalog.Machine) bool {
	return s.Sole || slices.Contains(s.By, catalog.SiteLabel) &&
		!slices.ContainsFunc(s.Inventory.SiteSlices(m.Site), func(slice *catalog.Slice) bool { return s.Shards[slice.Shard] == nil })
}

// addTask adds a task for some sources, and gives a row to each of their groups. Those are of each source, or one for all.
func (s *scan) addTask(shard int, sources []catalog.Source, groups []*group) {
	t := task{shard: s.Shards[shard], sources: sources}
	if !s.ByMachine() {
		t.rows = make([]uint8, len(groups))
	}
	for i := range t.rows {
		row := slices.Index(t.groups, groups[i])
		if row < 0 {
			row, t.groups = len(t.groups), append(t.groups, groups[i])
			groups[i].tasks++
		}
		t.rows[i] = uint8(row)
	}
	s.tasks = append(s.tasks, t)
}
