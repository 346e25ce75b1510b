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

// Job is the work on a question for some tasks: all that a replica has, or those of one batch.
type Job struct {
	*Question
	Tasks []Task
	// Reads is the time for which their sources must be open.
	Reads model.Span

	team *Team
	// origin is the team's question, which has the same matchers and labels.
	origin       *Question
	memory       level.Memory
	rows, listed atomic.Int64
	// lacking is nil unless the question reports holes.
	lacking Steps

	mu       sync.Mutex
	finished int // tasks
	// keys has those of the groups so far, and sheets the tallies that no task is adding to.
	keys     map[string]bool
	sheets   []*sheet
	siftings []*sifting // that no task has
	// lastKey, once a list has been cut, is the last that it can have.
	lastKey []byte
}

// The rough processor times for a series, a sample and a point. Only a replica knows how many series a target has.
const (
	seriesCost, sampleCost, pointCost = time.Microsecond, 3 * time.Nanosecond, 20 * time.Nanosecond
	targetCost                        = 6 * time.Microsecond
	taskCost                          = time.Millisecond
)

// Cost estimates the processor time for some sources, by the first. One with a fine period mostly skips slots.
func (q *Question) Cost(sources []catalog.Source) time.Duration {
	return q.costOf(&sources[0]) * time.Duration(len(sources))
}

func (q *Question) costOf(s *catalog.Source) time.Duration {
	if q.Block != 0 {
		return seriesCost / 2
	}
	if q.Function == LabelNames || q.Lists() && !q.By.AllBut && len(q.By.Listed) <= 1 { // which mostly ends at the sieve
		return seriesCost * time.Duration(2+min(q.Range().Length()/model.Day, 400))
	}
	slots := min(q.Range().Length(), 400*model.Day) / max(s.Period, s.Interval, int64(wire.Second))
	if q.Lists() {
		slots = min(slots/16, 512)
	}
	cost := seriesCost + time.Duration(slots)*sampleCost + time.Duration(q.Buckets)*pointCost
	if s.Target != nil {
		series, _ := q.SeriesEach.Known()
		cost = targetCost + cost/2*time.Duration(1+series) // its series share their times, which cost as much as one of them
	}
	return cost
}

// NewJob returns the job of a question that stands for the team's with some index, for some of its tasks.
func (t *Team) NewJob(index int, q *Question, tasks []Task) *Job {
	j := &Job{Question: q, origin: t.Questions[index], Tasks: tasks, Reads: q.Range(), team: t, memory: t.Memory, keys: map[string]bool{}}
	if q.ReportsHoles {
		j.lacking = make(Steps, q.Buckets)
	}
	for i := 0; i < len(tasks) && q.Function == Level; i++ {
		for _, s := range tasks[i].Sources {
			if s.Target != nil { // see [Worker.standAt]
				j.Reads.From = min(j.Reads.From, max(q.Range().From-s.Period, 0))
			}
		}
	}
	return j
}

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
			return cmp.Or(cmp.Compare(sources[a].Start, sources[b].Start), cmp.Compare(sources[a].End, sources[b].End),
				cmp.Compare(metricName(sources[a].Metric), metricName(sources[b].Metric)))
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

// meet notes the key of a group or of a list's row, and refuses one too many.
func (j *Job) meet(key []byte) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.hasOrCuts(key) {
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

// has tells whether meeting a key would change nothing. That then stays so.
func (j *Job) has(key []byte) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.hasOrCuts(key)
}

func (j *Job) hasOrCuts(key []byte) bool {
	return j.keys[string(key)] || j.lastKey != nil && compareKeys(key, j.lastKey) > 0
}
