package points

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Team is one replica's share of some questions, cut into batches of whole machines. A machine lives on one shard, so a batch has
// all that an operator needs which stays within a machine.
type Team struct {
	Questions []*Question
	// Batches have the tasks of each question.
	Batches [][][]Task
	Cost    time.Duration
	// Cores is how many idle ones are worth waking at once. It is 0 unless the team reads the samples of targets.
	Cores int
	// Memory grows by what the work holds.
	Memory level.Memory

	work    atomic.Int64
	maxWork time.Duration
}

// Task is some sources of one shard, in the order of their ids. Either all are targets, or all are streams of one metric.
type Task struct {
	Shard   int
	Sources []catalog.Source
}

// Program evaluates operators on the series of a team's batches. It is safe for concurrent use.
type Program interface {
	// Run appends the rows that a batch completes.
	Run(ctx context.Context, out []byte, ask Asker) ([]byte, error)
	// Finish appends the other rows, once every batch has run.
	Finish(out []byte) ([]byte, error)
}

// Asker returns the reply to a question about a batch. The question has the sources and the range of the team's with some index.
type Asker func(index int, q *Question) (reply []byte, _ error)

// Concerns tells whether a source has a say in the question's range.
func (q *Question) Concerns(s *catalog.Source) bool {
	span := q.Range()
	if q.Function == Level && s.Target != nil { // the next source's first slot depends on it; see [Worker.goesOn]
		span.From -= s.Period
	}
	return s.Start < span.To && s.HeldTo() > span.From
}

// streamsTogether is how many the store decodes at once.
const streamsTogether = 64

// Work on targets is cut up for the idle cores, each of which is worth waking for leastBatchCost.
const leastBatchCost, batchesEachCore = 300 * time.Microsecond, 3

// member is a machine of a team.
type member struct {
	shard, batch int
	// first is a source of it. Machines with neighbouring sources are stored together.
	first    model.SourceID
	isTarget bool
	cost     time.Duration
}

// NewTeam takes the sources that a replica has for each question, how many cores it has, and how many of those are idle.
func NewTeam(questions []*Question, selected [][]catalog.Selected, memory level.Memory, cores, idleCores int) *Team {
	t := &Team{Questions: questions, Memory: memory, maxWork: time.Duration(max(cores, 2)) * workEachCore}
	members, owners := t.findMembers(selected)
	batchCost := taskCost
	if !questions[0].Lists() && len(members) > 0 && members[0].isTarget {
		t.Cores = min(idleCores, int(t.Cost/leastBatchCost)+1)
		batchCost = min(max(t.Cost/time.Duration(batchesEachCore*idleCores+1), leastBatchCost), taskCost)
	}
	t.makeBatches(members, batchCost)
	t.eachSource(selected, func(question int, in *catalog.Selected, s *catalog.Source) {
		tasks := &t.Batches[members[owners[0]].batch][question]
		i := slices.IndexFunc(*tasks, func(task Task) bool { return isAlike(&task.Sources[0], s) })
		if i < 0 {
			i, *tasks = len(*tasks), append(*tasks, Task{Shard: in.Slice.Shard, Sources: make([]catalog.Source, 0, min(len(in.Sources), streamsTogether))})
		}
		(*tasks)[i].Sources, owners = append((*tasks)[i].Sources, *s), owners[1:]
	})
	for _, batch := range t.Batches {
		for _, tasks := range batch {
			for _, task := range tasks {
				slices.SortFunc(task.Sources, ByID)
			}
		}
	}
	return t
}

func (t *Team) eachSource(selected [][]catalog.Selected, visit func(question int, in *catalog.Selected, s *catalog.Source)) {
	for k, q := range t.Questions {
		for i := range selected[k] {
			in := &selected[k][i]
			for j := range in.Sources {
				if q.Concerns(&in.Sources[j]) {
					visit(k, in, &in.Sources[j])
				}
			}
		}
	}
}

// findMembers returns the machines, and the index of each source's.
func (t *Team) findMembers(selected [][]catalog.Selected) (members []member, owners []int) {
	most, hasOneKind := 0, len(selected) == 1
	for _, all := range selected {
		sources := 0
		for _, in := range all {
			sources, hasOneKind = sources+len(in.Sources), hasOneKind && isAlike(&in.Sources[0], &all[0].Sources[0])
		}
		most = max(most, sources)
	}
	members, owners = make([]member, 0, most), make([]int, 0, most*len(selected))
	places, before := map[string]int{}, ""
	if !hasOneKind {
		places = make(map[string]int, most)
	}
	t.eachSource(selected, func(question int, in *catalog.Selected, s *catalog.Source) {
		// A machine's sources follow each other, unless other slices or metrics have some.
		name, isScattered := s.Machine.Name, in.Terms || !hasOneKind
		place, known := len(members)-1, name == before
		if isScattered {
			place, known = places[name]
		}
		if !known || members[place].shard != in.Slice.Shard {
			place, members = len(members), append(members, member{shard: in.Slice.Shard, first: s.ID, isTarget: s.Target != nil})
			if isScattered {
				places[name] = place
			}
		}
		cost := t.Questions[question].costOf(s)
		members[place].cost, t.Cost = members[place].cost+cost, t.Cost+cost
		owners, before = append(owners, place), name
	})
	return members, owners
}

// ByID orders sources as a reader needs them.
func ByID(a, b catalog.Source) int { return cmp.Compare(a.ID, b.ID) }

func isAlike(a, b *catalog.Source) bool {
	return a.Target != nil && b.Target != nil || a.Target == nil && b.Target == nil && a.Metric == b.Metric
}

// makeBatches gives each member its batch, which has no task yet.
func (t *Team) makeBatches(members []member, batchCost time.Duration) {
	inOrder := make([]*member, len(members))
	for i := range members {
		inOrder[i] = &members[i]
	}
	slices.SortFunc(inOrder, func(a, b *member) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.first, b.first))
	})
	var cost time.Duration
	size := 0
	for i, m := range inOrder {
		m.batch, cost, size = len(t.Batches), cost+m.cost, size+1
		full := cost >= batchCost && (m.isTarget || size%streamsTogether == 0 || cost >= 20*taskCost)
		if full || i == len(inOrder)-1 || inOrder[i+1].shard != m.shard {
			t.Batches = append(t.Batches, make([][]Task, len(t.Questions)))
			cost, size = 0, 0
		}
	}
}

// workEachCore is how much processor time a replica may expect to spend on a part of an expression, for each of its cores.
const workEachCore = 10 * time.Second

// Spend notes work that is about to be done, and refuses it past the limit.
func (t *Team) Spend(work time.Duration) error {
	if t.work.Add(int64(work)) > int64(t.maxWork) {
		return wire.TooLargef("the selector of %.200s needs the work of over %d samples on one node: "+
			"match fewer series, shorten the range, or lengthen the step", t.Questions[0].Metrics, int64(t.maxWork/sampleCost))
	}
	return nil
}
