package bench

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

const (
	// cutFor is how long the agents' link is really down: long enough for each to have a write held up.
	cutFor = 30 * time.Second
	// agentsGrace is how long after the end of a run an agent may still finish.
	agentsGrace = 10 * time.Second
	// newAskerEvery spaces the questions that come on a connection of their own.
	newAskerEvery = 100 * time.Millisecond
)

// Agents makes every machine of a Headline send its own readings; see [sim.Agents].
type Agents struct {
	// Ordinary is how long they run before their link is cut. It returns cutFor later.
	Ordinary  time.Duration
	RoundTrip time.Duration
}

// Return is how long after the beginning of the run the agents send their backlog.
func (a *Agents) Return() time.Duration { return a.Ordinary + cutFor }

// RunAgents runs some sites' agents from begin for a while, with no storm and no questions.
func RunAgents(ctx context.Context, archive client.Config, f *sim.Federation, sites []*sim.Site,
	begin time.Time, duration, roundTrip time.Duration) (*Record, error) {
	r := &run{Headline: Headline{Archive: archive, Federation: f, Sites: sites, Begin: begin, Duration: duration}}
	r.record = Record{Federation: describe(f), Duration: duration}
	return &r.record, r.runAgents(ctx, sim.Agents{Link: &sim.Link{RoundTrip: roundTrip}})
}

// agentStorm runs the agents of a headline, and then counts their backlog in the archive.
func (r *run) agentStorm(ctx context.Context) error {
	from, to, reconnect := r.backlog()
	link := &sim.Link{RoundTrip: r.Agents.RoundTrip, Cut: reconnect.Add(-cutFor), Return: reconnect}
	if err := r.runAgents(ctx, sim.Agents{Link: link, OwedFrom: from, OwedTo: to}); err != nil {
		return err
	}
	match := r.Federation.Matching(r.Sites)
	q := client.Query{Over: "avg", Match: match, From: from, To: to, Detail: client.DetailSummary}
	for _, stream := range r.Federation.Streams {
		q.Metric = string(stream.Metric)
		answer, err := r.askers.Query(ctx, q)
		if err != nil {
			return fmt.Errorf("counting the backlog: %w", err)
		}
		r.update(func(rec *Record) { rec.BacklogStored += answer.Stored })
	}
	return nil
}

func (r *run) runAgents(ctx context.Context, agents sim.Agents) error {
	agents.Archive, agents.Machines = r.Archive, sim.MachinesOf(r.Sites)
	agents.From, agents.Until, agents.Grace = r.Begin, r.Begin.Add(r.Duration), agentsGrace
	agents.Observe = func(e sim.Errand) {
		class := errandClasses[e.Kind]
		if storm := agents.Link.Return; e.Kind == sim.Live && !storm.IsZero() && e.Due.After(storm) {
			class = AgentLiveAfter
		}
		r.update(func(rec *Record) {
			rec.add(class, e.Due.Sub(r.Begin), e.Took, "", e.Err)
			if e.Kind == sim.Backlog && e.Err == nil {
				rec.BacklogReadings += int64(e.Readings)
				rec.BacklogTook = max(rec.BacklogTook, e.Took)
			}
		})
	}
	err := r.Federation.RunAgents(ctx, agents)
	r.update(func(rec *Record) { rec.Agents, rec.Dials = len(agents.Machines), agents.Link.Dials.Load() })
	return err
}

var errandClasses = map[sim.ErrandKind]Class{
	sim.Starting: AgentStart, sim.Live: AgentLive, sim.HeldUp: AgentHeldUp, sim.Backlog: AgentBacklog,
}

// askAnew asks light questions from as far away as the agents, each through a new client.
func (r *run) askAnew(ctx context.Context) error {
	if r.Agents == nil || r.Rate == 0 {
		return nil
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	g, link := newQuestioner(r.Federation, r.Mix, r.Seed+1), &sim.Link{RoundTrip: r.Agents.RoundTrip}
	for due := r.Begin; due.Before(r.Begin.Add(r.Duration)); due = due.Add(newAskerEvery) {
		q, seed, sendAt := g.question(Light, due.UnixMilli()), g.rng.Uint64(), due
		if err := sleep.Until(ctx, due); err != nil {
			return err
		}
		cfg := r.Archive
		cfg.Transport = meter{link.Transport(cfg)}
		c, err := client.New(cfg)
		if err != nil {
			return err
		}
		asking.Go(func() {
			defer c.Close()
			r.askOne(ctx, c, NewConnection, q, sendAt, seed)
		})
	}
	return nil
}

func (r *Record) printAgents(b *strings.Builder) {
	fmt.Fprintf(b, "%d agents opened %.2f connections each\n", r.Agents, float64(r.Dials)/float64(r.Agents))
	if r.BacklogTook > 0 {
		fmt.Fprintf(b, "their backlog: %d readings acknowledged, the last after %.1f s; %d found in the archive\n",
			r.BacklogReadings, r.BacklogTook.Seconds(), r.BacklogStored)
	}
}
