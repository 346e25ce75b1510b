package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// checkedPerStep is how many answers of each class are compared with the truth.
const checkedPerStep = 12

// Growth measures the processor time that each kind of work costs an archive, one kind at a time,
// and how evenly the nodes share it. Archive must name every node.
type Growth struct {
	Archive    client.Config
	Federation *sim.Federation
	// Questions is how many are asked in all, in the shares of the mix, by so many Askers at once.
	Questions, Askers int
	Mix               Mix
	Seed              uint64
	// Steps, if set, names the only steps to take after the idle one.
	Steps []string
	// Duration is that of each step that is not a number of questions.
	Duration time.Duration
	// Churn is how many machines a second are added, and as many retired, in the last steps.
	// They stay in the inventory, so later answers cannot be checked.
	Churn float64
	// GridWeights says how popular the first grids are. Each further one counts as 1.
	GridWeights []uint8
	// Begin, if set, makes the peak the only step after the idle one, and says when it begins.
	Begin time.Time
}

// step is one kind of work, as measured.
type step struct {
	name, unit string
	count      int64
	sources    int64 // matched by its questions, in all
	took       time.Duration
	cpu        spread
	hedges     float64
}

type growing struct {
	Growth
	client *client.Client
	web    *http.Client
	steps  []step
	gauges gauges // at the end of the last step

	mu      sync.Mutex
	record  Record // in which At is the number of the step
	samples []sampled
}

// Run prints a table of costs, and returns the record of all waits.
func (g Growth) Run(ctx context.Context, out io.Writer) (*Record, error) {
	c, err := NewMeteredClient(g.Archive)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	r := &growing{Growth: g, client: c, web: &http.Client{Transport: client.NewTransport(g.Archive.TLS)}}
	defer r.web.CloseIdleConnections()
	r.record.Federation = describe(g.Federation)
	settled, err := g.Federation.Settled(ctx, c)
	if err != nil {
		return nil, err
	}
	run := r.measureAll
	if !g.Begin.IsZero() {
		run = r.measurePeak
	}
	if err := run(ctx); err != nil {
		return nil, err
	}
	if err := r.record.verify(ctx, g.Federation, settled, r.samples); err != nil {
		return nil, err
	}
	return &r.record, r.print(ctx, out)
}

func (r *growing) measureAll(ctx context.Context) (err error) {
	measure := func(name, unit string, work func(context.Context, *step) error) {
		if err == nil && (r.Steps == nil || len(r.steps) == 0 || slices.Contains(r.Steps, name)) {
			err = r.measure(ctx, step{name: name, unit: unit}, work)
		}
	}
	measure("idle", "second", r.idle)
	questions := newQuestioner(r.Federation, r.Mix, r.Seed).weighGrids(r.GridWeights)
	asking := func(c classInfo, checked bool) func(context.Context, *step) error {
		return func(ctx context.Context, s *step) error {
			return r.ask(ctx, s, questions, func() Class { return c.class }, (r.Questions*c.share+99)/100, checked)
		}
	}
	for _, c := range classes {
		if c.share > 0 {
			measure(string(c.class), "question", asking(c, true))
		}
	}
	measure("mix", "question", func(ctx context.Context, s *step) error {
		return r.ask(ctx, s, questions, questions.nextClass, r.Questions, true)
	})
	measure("live", "write", r.live)
	measure("backlog", "1,000 readings", r.backlog)
	if r.Churn > 0 {
		measure("churn", "declaration", func(ctx context.Context, s *step) (err error) {
			timed, cancel := context.WithTimeout(ctx, r.Duration)
			defer cancel()
			s.count, err = r.churn(ctx, timed.Done())
			return err
		})
		measure("light-in-churn", "question", r.inChurn(asking(classes[0], false)))
	}
	return err
}

func (r *growing) measure(ctx context.Context, s step, work func(context.Context, *step) error) error {
	before, err := scrape(ctx, r.web, r.Archive, nil)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := work(ctx, &s); err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	s.took = time.Since(began)
	after, err := scrape(ctx, r.web, r.Archive, &before)
	if err != nil {
		return err
	}
	s.cpu, s.hedges = after.cpuSeconds.minus(before.cpuSeconds), after.hedges.sum()-before.hedges.sum()
	r.mu.Lock() // the askers of the peak outlast its step
	defer r.mu.Unlock()
	r.steps, r.gauges = append(r.steps, s), after
	return nil
}

// note records a wait of the step in progress, and keeps a sample of its answer if it has one.
func (r *growing) note(class Class, took time.Duration, what string, sample *sim.Sample, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if sample != nil && err == nil {
		r.samples = append(r.samples, sampled{sample, len(r.record.Waits)})
	}
	r.record.add(class, time.Duration(len(r.steps)), took, what, err)
}

func (r *growing) idle(ctx context.Context, s *step) error {
	s.count = int64(r.Duration / time.Second)
	return sleep.For(ctx, time.Duration(s.count)*time.Second)
}

func (r *growing) ask(ctx context.Context, s *step, questions *questioner, next func() Class, n int, checked bool) error {
	var sources atomic.Int64
	var askers errgroup.Group
	askers.SetLimit(r.Askers)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		class := next()
		q, rng := questions.question(class, time.Now().UnixMilli()), questions.fork()
		askers.Go(func() error {
			sources.Add(r.askOne(ctx, class, q, rng, checked && i < checkedPerStep))
			return ctx.Err()
		})
	}
	err := askers.Wait()
	s.count, s.sources = int64(n), sources.Load()
	return err
}

// askOne asks a question, notes its wait, and returns how many sources it matched. One that is refused at first
// is noted as failed, but its sources count once it is answered: the work was done.
func (r *growing) askOne(ctx context.Context, class Class, q client.Query, rng *rand.Rand, check bool) (sources int64) {
	began := time.Now()
	answer, end, err := query(ctx, r.client, q, singleTimeout)
	var sample *sim.Sample
	if answer != nil {
		sources = answer.SourceCount
	}
	if err == nil && check {
		sample, err = r.Federation.Sample(q, answer, sampleLimit, rng)
		err = wrong(err)
	}
	r.note(class, end.Sub(began), q.Values().Encode(), sample, err)
	return sources
}

// live has every site send its readings as it takes them.
func (r *growing) live(ctx context.Context, s *step) error {
	var writes atomic.Int64
	from := time.Now()
	err := r.Federation.Run(ctx, sim.Feed{
		From: from, Until: from.Add(r.Duration), LinkDown: func(*sim.Site, int64) bool { return false },
		Send: func(ctx context.Context, d sim.Delivery) error {
			end, err := Measure(ctx, timeout, func(ctx context.Context) error { return sim.ClientSink(r.client)(ctx, d.Write) })
			r.note(Saved, end.Sub(d.Due), d.Site.Name, nil, err)
			writes.Add(1)
			return nil
		},
	})
	s.count = max(1, writes.Load())
	return err
}

// backlog sends the last hour as fast as it is taken.
func (r *growing) backlog(ctx context.Context, s *step) error {
	now := time.Now().UnixMilli()
	sent, err := r.Federation.Load(ctx, sim.History{From: now - sim.Hour, To: now, Writers: r.Askers}, sim.ClientSink(r.client))
	s.count = max(1, sent.Readings/1000)
	return err
}

func (r *growing) print(ctx context.Context, out io.Writer) error {
	cluster, err := r.client.Cluster(ctx)
	if err != nil {
		return err
	}
	g := r.gauges
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n%d nodes, %d of them measured; %d shards; %d requests at once\n\n",
		r.record.Federation, len(cluster.Nodes), len(r.Archive.URLs), len(cluster.Shards), r.Askers)
	table := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "step\tunit\tcount\ta second\tsources a second\t"+
		"CPU ms each\tless idle\tµs a source\tbusiest node\thedges\tp50 ms\tp99 ms")
	idleCores := r.steps[0].cpu.sum() / r.steps[0].took.Seconds()
	for i, s := range r.steps {
		net := max(0, s.cpu.sum()-idleCores*s.took.Seconds())
		perSource, p50, p99 := "-", "-", "-"
		if s.sources > 0 {
			perSource = fmt.Sprintf("%.1f", 1e6*net/float64(s.sources))
		}
		if ws := r.stepWaits(i); len(ws) > 0 {
			p50, p99 = fmt.Sprintf("%.1f", ws.quantile(0.5)), fmt.Sprintf("%.1f", ws.quantile(0.99))
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.1f\t%.0f\t%.2f\t%.2f\t%s\t%.2f\t%.0f\t%s\t%s\n", s.name, s.unit, s.count,
			float64(s.count)/s.took.Seconds(), float64(s.sources)/s.took.Seconds(),
			1000*s.cpu.sum()/float64(s.count), 1000*net/float64(s.count), perSource, s.cpu.peak(), s.hedges, p50, p99)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	var disk spread
	for _, n := range cluster.Nodes {
		disk = append(disk, float64(n.Bytes))
	}
	fmt.Fprintf(&b, "\na node has %.0f MiB on disk (fullest %.2f), %.0f MiB in memory (fullest %.2f) and %.0f open files\n",
		disk.mean()/(1<<20), disk.peak(), g.resident.mean()/(1<<20), g.resident.peak(), g.files.mean())
	if failed := r.record.printChecks(&b); failed > 0 {
		fmt.Fprintf(&b, "%d of %d requests failed, %d of them only by being refused at first\n",
			failed, len(r.record.Waits), r.record.refusedAtFirst())
	}
	_, err = io.WriteString(out, b.String())
	return err
}

// stepWaits returns the waits of a step: those of its first class, if it has several.
func (r *growing) stepWaits(i int) waits {
	for _, class := range []Class{Light, SiteWeek, WeekHourly, WeekOffset, Labels, Everything, Saved, declared} {
		if ws := r.record.waits(time.Duration(i), time.Duration(i+1), class); len(ws) > 0 {
			return ws
		}
	}
	return nil
}
