package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

const (
	moverMetric = "check_moved"
	// termsEach is how many terms a mover has before the next machine takes its place.
	termsEach = 5
)

// mover is a machine that keeps changing its site, hold and limits. Its requests go one at a time,
// so that each answer has just one right state, and each to a random node, which may not know the newest term.
type mover struct {
	*run
	history
	term  int
	since int64
}

func (r *run) moverName(n int) string { return fmt.Sprintf("mover%d.%s", n, r.id) }

// runMovers runs one mover after another.
func (r *run) runMovers(running, requests context.Context) {
	for n := 0; running.Err() == nil; n++ {
		period := oneOf[int64](1000, 7000)
		start := time.Now().Add(-6*time.Hour).UnixMilli() / period * period
		m := &mover{run: r, since: start, history: history{
			machine: r.moverName(n), metric: moverMetric,
			period: period, start: start, epoch: start, next: start, hi: 64,
		}}
		for m.term < termsEach && sleep.For(running, time.Second/4) == nil && m.beginTerm(requests) {
			for range 1 + rand.N(5) {
				m.write(requests)
				m.ask(requests)
			}
		}
	}
}

func (m *mover) insist(ctx context.Context, e record.Event) bool {
	e.Mover = m.machine
	return m.run.insist(ctx, e).Status == http.StatusOK
}

// beginTerm puts a seam at or soon after the first free slot, so that runs, gaps and pauses cross it.
func (m *mover) beginTerm(ctx context.Context) bool {
	m.term++
	stream := client.Stream{
		Period: client.Duration(m.period), Hold: client.Duration(m.period * (1 + rand.N[int64](longestHold))),
		Min: new(oneOf[client.Float](0, -8)), Max: new(oneOf[client.Float](64, 128)),
	}
	declared := client.Machine{
		Name: m.machine, Term: m.term, Site: m.id + oneOf("-here", "-there"),
		Streams: map[string]client.Stream{m.metric: stream},
	}
	if m.term == 1 {
		declared.Start = new(m.start)
	} else {
		m.since = max(m.next, m.since+m.period) + rand.N[int64](6)*m.period
		declared.Since = new(m.since)
	}
	d := client.Declaration{Backdate: true, Machines: []client.Machine{declared}}
	return m.insist(ctx, record.Event{Kind: record.Declare, Declaration: &d})
}

func (m *mover) write(ctx context.Context) {
	send, withheld := m.step(time.Now().UnixMilli())
	if len(withheld.Runs) > 0 {
		m.log.Add(&record.Event{Kind: record.Taken, Mover: m.machine, Write: &withheld})
	}
	if len(send.Runs)+len(send.Marks) > 0 {
		m.insist(ctx, record.Event{Kind: record.Write, Write: &send})
	}
}

// ask asks about time that the machine has left behind, so that no later reading or term changes the truth.
func (m *mover) ask(ctx context.Context) {
	q := client.Query{
		Metric: m.metric, Match: client.MatchMachines(m.machine), By: oneOf(nil, []string{"site"}), Across: "sum",
		From: m.next - 1 - rand.N(60*m.period), To: m.next,
	}
	q.Step = client.Duration(1 + (q.To-q.From)/(1+rand.N[int64](12)))
	if q.Then = oneOf("avg", "min", "max", "last", "p50"); rand.N(2) == 0 {
		q.Then, q.Over = "", oneOf("avg", "sum", "count", "min", "max", "last")
	}
	m.insist(ctx, record.Event{Kind: record.Query, Query: &q})
}
