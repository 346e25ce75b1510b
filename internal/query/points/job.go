package points

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Job is one replica's share of a question.
type Job struct {
	*Question
	Tasks []Task
	Cost  time.Duration
	// Reads is the time for which their sources must be open.
	Reads model.Span

	memory             level.Memory
	rows, listed, work atomic.Int64
	// lacking is nil unless the question reports holes.
	lacking Steps

	mu       sync.Mutex
	finished int // tasks
	// keys has those of the groups so far, and sheets the tallies that no task is adding to.
	keys   map[string]bool
	sheets []*sheet
	// lastKey, once a list has been cut, is the last that it can have.
	lastKey []byte
}

// Task is some sources of one shard, in the order of their ids. Either all are targets, or none.
type Task struct {
	Shard   int
	Sources []catalog.Source
}

// The rough processor times for a series, a sample and a point. Only a replica knows how many series a target has.
const (
	seriesCost, sampleCost, pointCost = time.Microsecond, 3 * time.Nanosecond, 20 * time.Nanosecond
	usualSeries                       = 16
	taskCost                          = time.Millisecond
)

// Cost estimates the processor time for some sources, by the first. One with a fine period mostly skips slots.
func (q *Question) Cost(sources []catalog.Source) time.Duration {
	s := sources[0]
	if q.seeksOwn() { // which mostly ends at the sieve
		return seriesCost * time.Duration(1+min(q.Range().Length()/model.Day, 400)) * time.Duration(len(sources))
	}
	slots := min(q.Range().Length(), 400*model.Day) / max(s.Period, s.Interval, int64(wire.Second))
	if q.Lists() {
		slots = min(slots/16, 512)
	}
	cost := seriesCost + time.Duration(slots)*sampleCost + time.Duration(q.Buckets)*pointCost
	if s.Target != nil {
		cost *= usualSeries
	}
	return cost * time.Duration(len(sources))
}

// NewJob cuts the sources that a replica has into tasks. The memory grows by what they hold.
func NewJob(q *Question, selected []catalog.Selected, metricName func(uint32) string, memory level.Memory) *Job {
	j, span := &Job{Question: q, Reads: q.Range(), memory: memory, keys: map[string]bool{}}, q.Range()
	if q.ReportsHoles {
		j.lacking = make(Steps, q.Buckets)
	}
	type kind struct {
		shard  int
		metric uint32 // of streams
	}
	byKind := map[kind][]catalog.Source{}
	for _, in := range selected {
		k := kind{shard: in.Slice.Shard}
		if in.Sources[0].Target == nil {
			k.metric = in.Sources[0].Metric
		}
		sources := slices.Grow(byKind[k], len(in.Sources))
		for _, s := range in.Sources {
			if s.Start < span.To && s.HeldTo() > span.From {
				sources = append(sources, s)
			}
			if s.Target != nil && q.Function == Level { // see [Worker.standAt]
				j.Reads.From = min(j.Reads.From, max(span.From-s.Period, 0))
			}
		}
		byKind[k] = sources
	}
	for k, sources := range byKind {
		j.divide(k.shard, sources, metricName)
	}
	return j
}

func byID(a, b catalog.Source) int { return cmp.Compare(a.ID, b.ID) }

// divide adds tasks, each of which has all the terms of its sources.
func (j *Job) divide(shard int, sources []catalog.Source, metricName func(uint32) string) {
	slices.SortFunc(sources, byID)
	task, cost := Task{Shard: shard}, time.Duration(0)
	all := chains(sources, metricName)
	for k, chain := range all {
		for _, i := range chain {
			task.Sources, cost = append(task.Sources, sources[i]), cost+j.Question.Cost(sources[i:i+1])
		}
		full := cost >= taskCost && (sources[0].Target != nil || len(task.Sources)%streamsTogether == 0 || cost >= 20*taskCost)
		if full || k == len(all)-1 {
			slices.SortFunc(task.Sources, byID)
			j.Tasks, j.Cost = append(j.Tasks, task), j.Cost+cost
			task.Sources, cost = nil, 0
		}
	}
}

// streamsTogether is how many the store decodes at once.
const streamsTogether = 64

// chains returns the indexes of the sources that may give the same series one after another: the terms of a stream that have
// the same labels, or those of a target at one site, with its additions and uncounted tails. Each chain is in time order.
func chains(sources []catalog.Source, metricName func(uint32) string) [][]int {
	all, indexes := make([][]int, 0, len(sources)), make([]int, len(sources))
	hasTerms := slices.ContainsFunc(sources, func(s catalog.Source) bool { return s.Machine.Term() > 1 || s.Target != nil && s.Ended })
	found, nameOf := map[string]int{}, catalog.SeriesNames(sources, metricName)
	for i, s := range sources {
		indexes[i] = i
		if hasTerms {
			key := chainKey(s, nameOf(s))
			if k, has := found[key]; has {
				all[k] = append(all[k], i)
				continue
			}
			found[key] = len(all)
		}
		all = append(all, indexes[i:i+1:i+1])
	}
	for _, k := range found {
		slices.SortStableFunc(all[k], func(a, b int) int {
			return cmp.Or(cmp.Compare(sources[a].Start, sources[b].Start), cmp.Compare(sources[a].End, sources[b].End))
		})
	}
	return all
}

func chainKey(s catalog.Source, name string) string {
	if s.Target != nil {
		return name + "\xff" + s.Machine.Site + "\xff" + s.Machine.Name
	}
	return string(appendKey(append([]byte(name), 0xff), fixedLabels(nil, s), Names{AllBut: true}, Names{}))
}

// fixedLabels returns those of a stream, in order. It may use the memory of dst.
func fixedLabels(dst []catalog.Label, s catalog.Source) []catalog.Label {
	dst = append(dst[:0], s.Machine.Labels...)
	return withLabel(withLabel(dst, catalog.MachineLabel, s.Machine.Name), catalog.SiteLabel, s.Machine.Site)
}

// withLabel adds a label to sorted ones, unless they have one of its name.
func withLabel(sorted []catalog.Label, name, value string) []catalog.Label {
	at, has := slices.BinarySearchFunc(sorted, name, func(l catalog.Label, name string) int { return strings.Compare(l.Name, name) })
	if has {
		return sorted
	}
	return slices.Insert(sorted, at, catalog.Label{Name: name, Value: value})
}

// maxWork is how much processor time a replica may expect to spend on a question.
const maxWork = 20 * time.Second

// spend notes work that is about to be done, and refuses it past the limit.
func (j *Job) spend(work time.Duration) error {
	if j.work.Add(int64(work)) > int64(maxWork) {
		return wire.TooLargef("the selector of %.200s needs the work of over %d samples on one node: "+
			"match fewer series, shorten the range, or lengthen the step", j.Metrics, int64(maxWork/sampleCost))
	}
	return nil
}

// meet notes the key of a group or of a list's row, and refuses one too many.
func (j *Job) meet(key []byte) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.keys[string(key)] || j.lastKey != nil && compareKeys(key, j.lastKey) > 0 {
		return nil
	}
	if err := j.memory.TryGrow(RowBytes + int64(len(key))); err != nil {
		return err
	}
	j.keys[string(key)] = true
	if j.Cuts {
		j.cutList()
		return nil
	}
	return j.checkRows(int64(len(j.keys)))
}
