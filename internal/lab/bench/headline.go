package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

const (
	// Partition is how long the sites have been cut off when they come back.
	Partition = 2 * sim.Hour

	probeOneIn = 10 // of the live writes of all but the smallest sites
)

// Headline is one run of the mix of questions, with live readings and a storm.
//
// Questions begin Warmup before Begin. A twelfth of the way through the run,
// every site comes back from a partition; with Agents, they say when. Faults are caused meanwhile.
type Headline struct {
	Archive    client.Config
	Federation *sim.Federation
	// Begin defaults to as soon as the archive is loaded up to the backlog.
	Begin            time.Time
	Warmup, Duration time.Duration
	// Rate is this process's questions a second. It may be zero.
	Rate float64
	// Schedulers ask questions that wait, beside those.
	Schedulers int
	// Mix and Seed choose the questions.
	Mix  Mix
	Seed uint64
	// RealSite, if set, is a site of real machines, which the questions leave out.
	RealSite string
	// Sites are those that this process feeds. There may be none.
	Sites []*sim.Site
	// Part is the share of the federation that they are.
	Part sim.Part
	// BacklogAge is how long before the reconnection the withheld two hours end.
	BacklogAge time.Duration
	// Unpaced sends the backlog as fast as it is taken.
	Unpaced bool
	// Agents, if set, replaces each site's one sender.
	Agents *Agents
	// Faults are in order of time.
	Faults []Fault
	// Mend, if set, is called when the last request has ended, before the saved readings are counted.
	Mend func(*Record) error
	// Watch, if set, is called at Begin, and what it returns at the end.
	Watch func() func(*Record)
	Log   Log
}

// Fault is something that is done to the archive, At after the beginning or once the fault before it is done.
type Fault struct {
	At time.Duration
	Do func(context.Context) error
}

// Log is where a benchmark says what it is doing, and where it draws progress bars.
type Log struct{ Notes, Bar io.Writer }

// run is a Headline under way.
type run struct {
	Headline
	askers, sources *client.Client
	liveWrites      atomic.Int64
	sampling        chan struct{} // bounds the cores that sampling takes

	mu      sync.Mutex
	record  Record
	samples []sampled
}

// backlog returns the withheld time, and when the sites come back.
func (h *Headline) backlog() (from, to int64, reconnect time.Time) {
	reconnect = h.Begin.Add(h.Duration / 12)
	withheldUntil := reconnect
	if h.Agents != nil {
		withheldUntil, reconnect = h.Begin, h.Begin.Add(h.Agents.Return())
	}
	to = withheldUntil.Add(-h.BacklogAge).UnixMilli() / sim.Period * sim.Period
	return to - Partition, to, reconnect
}

// Run runs the headline, and then checks the answers.
func (h Headline) Run(ctx context.Context) (*Record, error) {
	r := &run{Headline: h, sampling: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))}
	var err error
	if r.askers, err = NewMeteredClient(h.Archive); err != nil {
		return nil, err
	}
	defer r.askers.Close()
	if r.sources, err = NewMeteredClient(h.Archive); err != nil {
		return nil, err
	}
	defer r.sources.Close()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	fmt.Fprintf(h.Log.Notes, "running from %s for %s\n", r.Begin.Format(time.TimeOnly), h.Duration)

	if err := r.load(ctx); err != nil {
		return nil, err
	}
	if h.Mend != nil {
		if err := h.Mend(&r.record); err != nil {
			return nil, err
		}
	}
	if err := r.record.countSaved(ctx, h); err != nil {
		return nil, err
	}
	fmt.Fprintf(h.Log.Notes, "checking %d answers\n", len(r.samples))
	settled, _, _ := r.backlog()
	return &r.record, r.record.verify(ctx, r.Federation, settled, r.samples)
}

// load asks, writes and causes the fault.
func (r *run) load(ctx context.Context) error {
	if r.Rate > 0 {
		defer spareThreads()()
	}
	group, running := errgroup.WithContext(ctx)
	for _, part := range []func(context.Context) error{r.ask, r.askAnew, r.schedule, r.feed, r.flush, r.direct} {
		group.Go(func() error { return part(running) })
	}
	return group.Wait()
}

// spareThreads lasts until what it returns is called. A weekly answer takes 15 ms to decode. While all of Go's threads
// do that, no other reply is even noticed, and the wait would be the benchmark's own. With spare threads the system
// runs whichever has just woken.
func spareThreads() (restore func()) {
	runtime.GOMAXPROCS(3 * runtime.GOMAXPROCS(0))
	return runtime.SetDefaultGOMAXPROCS
}

// prepare fixes Begin, and loads what the archive lacks before the backlog.
func (r *run) prepare(ctx context.Context) error {
	f := r.Federation
	r.record = Record{
		Federation: describe(f), Mix: r.Mix, Duration: r.Duration, Rate: r.Rate,
		JSON: r.Archive.JSON, Unpaced: r.Unpaced, saved: new(savedReadings), Reasons: map[string]int{},
	}
	scheduled := !r.Begin.IsZero()
	for {
		if !scheduled {
			r.Begin = time.Now().Add(r.Warmup + 3*time.Second)
		}
		if len(r.Sites) == 0 {
			break
		}
		from, to, _ := r.backlog()
		if err := catchUp(ctx, r.sources, f, r.Part, from, r.Log); err != nil {
			return err
		}
		q := client.Query{Metric: string(f.Streams[0].Metric), Over: "avg", From: from, To: to, Detail: client.DetailSummary}
		held, err := r.sources.Query(ctx, q)
		if err != nil {
			return err
		}
		r.record.BacklogHeld = float64(held.Stored) / float64(int64(f.Machines)*Partition/sim.Period)
		if scheduled || time.Until(r.Begin) >= r.Warmup {
			break
		}
		if time.Until(r.Begin) > -time.Minute { // keep the backlog where it is, or a slow archive never gets going
			late := r.Warmup - time.Until(r.Begin)
			r.Begin, r.BacklogAge = r.Begin.Add(late), r.BacklogAge+late
			break
		}
	}
	if late := r.Warmup - time.Until(r.Begin); late > time.Second {
		return fmt.Errorf("ready %s too late to warm up and begin at %s; choose a later --begin", late.Round(time.Second), r.Begin.Format(time.RFC3339))
	}
	return nil
}

// catchUp sends what a part took before until and has not sent yet.
func catchUp(ctx context.Context, c *client.Client, f *sim.Federation, part sim.Part, until int64, log Log) error {
	sites := f.SitesOf(part)
	from, err := f.Unsent(ctx, c, sites, until)
	if err != nil || from >= until/sim.Period*sim.Period {
		return err
	}
	history := sim.History{From: from, To: until, Sites: sites, Unruly: true, Progress: log.Bar}
	sent, err := f.Load(ctx, history, sim.ClientSink(c).Patiently)
	if err != nil {
		return fmt.Errorf("loading history: %w", err)
	}
	fmt.Fprintf(log.Notes, "loaded %s, from %s on\n", sent, time.UnixMilli(from).UTC().Format(time.RFC3339))
	return f.LeaveReceipt(ctx, c, part, f.Start, until) // what came before has a receipt, or was counted
}

// direct watches the archive and causes the fault.
func (r *run) direct(ctx context.Context) error {
	if err := sleep.Until(ctx, r.Begin); err != nil {
		return err
	}
	self := []int{os.Getpid()}
	before := CPUSeconds(self)
	defer r.update(func(rec *Record) { rec.OwnCores = (CPUSeconds(self) - before) / r.Duration.Seconds() })
	if r.Watch != nil {
		defer r.update(r.Watch())
	}
	for i, fault := range r.Faults {
		if err := sleep.Until(ctx, r.Begin.Add(fault.At)); err != nil {
			return err
		}
		r.update(func(rec *Record) {
			if i == 0 {
				rec.FaultAt = time.Since(r.Begin)
			} else {
				rec.LaterFaults = append(rec.LaterFaults, time.Since(r.Begin))
			}
		})
		if err := fault.Do(ctx); err != nil {
			return err
		}
	}
	return sleep.Until(ctx, r.Begin.Add(r.Duration))
}

func (r *run) update(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// ask sends questions at random times, whether or not earlier ones have been answered.
func (r *run) ask(ctx context.Context) error {
	if r.Rate == 0 {
		return nil
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	g := newQuestioner(r.Federation, r.Mix, r.Seed)
	// Each waiting question has a connection, and may have a second for a hedge. The faults and the writes need descriptors too.
	waiting := semaphore.NewWeighted(vfs.DescriptorLimit() / 3)
	for due := r.Begin.Add(-r.Warmup); due.Before(r.Begin.Add(r.Duration)); {
		class, sendAt := g.nextClass(), due
		q, seed := g.question(class, due.UnixMilli()), g.rng.Uint64()
		if err := sleep.Until(ctx, due); err != nil {
			return err
		}
		if waiting.TryAcquire(1) {
			asking.Go(func() {
				defer waiting.Release(1)
				r.askOne(ctx, r.askers, class, q, sendAt, seed)
			})
		} else if !due.Before(r.Begin) {
			r.update(func(rec *Record) { rec.add(class, due.Sub(r.Begin), 0, q.Values().Encode(), errNoDescriptor) })
		}
		due = due.Add(g.pause(r.Rate))
	}
	r.update(func(rec *Record) { rec.Repeats = g.repeats })
	return nil
}

var errNoDescriptor = errors.New("it was not sent, since too many earlier questions were still waiting")

func (r *run) askOne(ctx context.Context, c *client.Client, class Class, q client.Query, due time.Time, seed uint64) {
	if r.RealSite != "" {
		q.Match = fmt.Sprintf("{site!=%q,%s}", r.RealSite, strings.Trim(q.Match, "{}"))
	}
	answer, end, err := query(ctx, c, q, timeout)
	if due.Before(r.Begin) {
		return
	}
	var sample *sim.Sample
	if err == nil {
		r.sampling <- struct{}{}
		sample, err = r.Federation.Sample(q, answer, sampleLimit, rand.New(rand.NewPCG(seed, 2)))
		<-r.sampling
		err = wrong(err)
	}
	r.update(func(rec *Record) {
		rec.add(class, due.Sub(r.Begin), end.Sub(due), q.Values().Encode(), err)
		if err == nil {
			r.samples = append(r.samples, sampled{sample, len(rec.Waits) - 1})
		}
	})
}

func query(ctx context.Context, c *client.Client, q client.Query, limit time.Duration) (answer *client.Answer, end time.Time, err error) {
	end, err = Measure(ctx, limit, func(ctx context.Context) (err error) {
		answer, err = c.Query(ctx, q)
		return err
	})
	return answer, end, err
}
