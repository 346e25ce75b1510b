package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// repeats is how often in a row a question is asked, each time of a random node.
const repeats = 3

// levelSlots bounds the range of a level question, since the judge works it out instant by instant.
const levelSlots = 150

// subject is a machine as askers know it.
type subject struct {
	machine *client.Machine
	// The machine's facts lie from start to head, and period is the longest of its periods.
	start, head, period int64
}

// spotlight draws the askers to a site that is about to change. The caller holds its lock.
func (r *run) spotlight(s *site) {
	a, b := &s.histories[0], &s.histories[1]
	next := &subject{machine: s.machine, start: min(a.start, b.start), head: max(a.next, b.next), period: max(a.period, b.period)}
	s.subject.Store(next)
	if s.kind == plain {
		r.hot.Store(next)
	}
}

// questions remembers some that were asked, to be asked again much later.
type questions struct {
	mu   sync.Mutex
	kept []record.Event
}

// swap keeps e, and one time in five returns an older question in its place.
func (q *questions) swap(e record.Event) record.Event {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case len(q.kept) < 500:
		q.kept = append(q.kept, e)
	case rand.N(4) == 0:
		q.kept[rand.N(len(q.kept))] = e
	}
	if rand.N(5) == 0 {
		return oneOf(q.kept...)
	}
	return e
}

func (r *run) ask(ctx context.Context) {
	about := oneOf(r.hot.Load(), oneOf(r.sites...).subject.Load())
	if about == nil {
		return
	}
	from := oneOf(about.start-rand.N(3*about.period), about.head-rand.N(60*about.period)-1, about.start+rand.N(about.head-about.start+1))
	to := max(from+1, oneOf(about.head+rand.N(30*about.period), from+rand.N(100*about.period)))
	r.repeat(ctx, r.memory.swap(r.question(about, from-oneOf(0, from%about.period), to, rand.N(100))))
}

func (r *run) repeat(ctx context.Context, e record.Event) {
	for range repeats {
		r.send(ctx, e)
	}
}

// question makes one about a range. The lower width is, from 0 to 99, the more machines it selects.
func (r *run) question(about *subject, from, to int64, width int) record.Event {
	m := about.machine
	q := client.Query{Metric: oneOf(metrics[:]...), Match: client.MatchMachines(m.Name), From: from, To: to}
	switch {
	case width < 2:
		q.Match = fmt.Sprintf(`{check=%q,generation=%q}`, r.id, m.Labels["generation"])
	case width < 30:
		q.Match = fmt.Sprintf(`{check=%q,team=%q%s}`, r.id, m.Labels["team"], oneOf("", `,gpu=~"a.*"`, `,gpu!="h100"`, `,gpu=""`))
	case width < 45:
		q.Match = fmt.Sprintf(`{site=%q}`, m.Site)
	}
	if width >= 20 && rand.N(4) == 0 {
		return record.Event{Kind: record.Readings, Query: &q}
	}

	q.Over, q.Across = oneOf("avg", "sum", "count", "min", "max", "last"), oneOf("sum", "count", "min", "max", "avg")
	q.By = oneOf(nil, []string{"machine"}, []string{"site"}, []string{"gpu"}, []string{"team", "gpu"})
	if rand.N(5) < 2 {
		q.Over, q.Then = "", oneOf("avg", "avg", "integral", "min", "max", "last", "p50", fmt.Sprint("p", 1+rand.N(99)))
		q.To = min(q.To, q.From+levelSlots*about.period)
	}
	buckets := 1 + rand.N[int64](24)
	step := 1 + (q.To-q.From)/buckets
	step = oneOf(step, step, step+about.period-step%about.period)
	if about.period >= 1000 && rand.N(4) == 0 {
		step, q.From = hour, q.From-q.From%hour
		buckets = 1 + (q.To-q.From)/hour
		q.To = q.From + buckets*hour
	}
	if q.Then == "" && rand.N(4) == 0 {
		q.Step, q.To = client.Duration(step), q.From+buckets*step
		return record.Event{Kind: record.PromQL, Query: &q}
	}
	if rand.N(8) > 0 {
		q.Step = client.Duration(step)
	}
	q.Detail, q.Partial = oneOf(client.DetailSources, client.DetailHoles, client.DetailSummary), rand.N(3) == 0
	return record.Event{Kind: record.Query, Query: &q}
}
