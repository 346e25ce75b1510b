package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

const (
	// refreshEvery is how often each rule and each panel is asked.
	refreshEvery = 30 * time.Second
	// A write of late readings is sent every lateEvery, with an hour's losses of lateMachines machines.
	lateEvery, lateMachines = 50 * time.Millisecond, 64
	changeEvery             = time.Second
	// shareWithoutAZone is how much of the rate's goal stays while a zone is lost.
	shareWithoutAZone = 0.6
)

// standingRun asks rules and panels again and again, while live readings arrive, late ones fill old holes, an
// administrator changes machines, and some nodes are dead for the middle third of the time.
type standingRun struct {
	*archive
	askers, sources *client.Client
	diary           *sim.Diary
	seed            uint64
	victims         []*localcluster.Node
	// Questions are asked from start, and measured from begin to end.
	start, begin, end time.Time

	mu     sync.Mutex
	record Record
	claims []claimed
}

// claimed is what was kept of the answer to Waits[wait].
type claimed struct {
	*sim.Claim
	wait int
}

func (f *Full) measureStanding(ctx context.Context, out io.Writer, a *archive) error {
	rateBar := standingRateBar.times(float64(f.Nodes) / float64(wholeSize.Nodes))
	if f.LoseZone {
		rateBar.goal *= shareWithoutAZone
	}
	rate := f.Rates[StandingMix]
	if rate == 0 {
		rate = rateBar.must
	}
	victims := []*localcluster.Node{a.victim()}
	if f.LoseZone {
		victims = a.victimsZone()
	}
	r, err := a.runStanding(ctx, victims, rate, 3*f.Warmup, f.Duration, f.Seed, f.Log)
	if err != nil {
		return err
	}
	f.card.count(r)
	f.starved = f.starved || r.OwnCores > 0.85*float64(runtime.GOMAXPROCS(0))
	met := figure{key: "wait_rate", about: "questions a second, with the waits below met", value: rate, bar: rateBar, atLeast: true, upTo: rate}
	var waits []figure
	for _, c := range classes {
		if ws := r.waits(0, math.MaxInt64, c.class); len(ws) > 0 {
			waits = append(waits, figure{key: string(c.class), about: "p99 of " + c.about + ", ms", value: ws.quantile(0.99), bar: bar{goal: millis(c.goal)}})
			if waits[len(waits)-1].verdict() != metVerdict {
				met.value = 0
			}
		}
	}
	for _, row := range append([]figure{
		{key: "offered", about: "questions a second that were asked", value: rate}, met,
		{key: "cpu", about: "processor time of a question, with the writes beside it, ms", value: 1000 * r.Cores / rate},
		{key: "own_cores", about: fmt.Sprintf("cores that the benchmark used, of its %d", runtime.GOMAXPROCS(0)), value: r.OwnCores},
	}, waits...) {
		f.add(StandingMix, row)
	}
	if err := r.Print(out); err != nil {
		return err
	}
	_, err = fmt.Fprintln(out)
	return err
}

// runStanding loads the archive up to the present, runs the standing mix, and checks a cell of every answer.
func (a *archive) runStanding(ctx context.Context, victims []*localcluster.Node, rate float64, warmup, duration time.Duration, seed uint64, log Log) (_ *Record, err error) {
	r := &standingRun{archive: a, seed: seed, victims: victims}
	r.record = Record{Federation: describe(a.federation), Mix: StandingMix, Duration: duration, Rate: rate, JSON: a.config.JSON}
	if r.askers, err = NewMeteredClient(a.config); err != nil {
		return nil, err
	}
	defer r.askers.Close()
	if r.sources, err = NewMeteredClient(a.config); err != nil {
		return nil, err
	}
	defer r.sources.Close()
	loaded := time.Now().UnixMilli() / sim.Period * sim.Period
	if err := errors.Join(catchUp(ctx, r.sources, a.federation, sim.Part{}, loaded, log), waitQuiet(ctx, 10*time.Second, a.PIDs())); err != nil {
		return nil, err
	}
	r.diary, r.start = a.federation.NewDiary(loaded), time.Now()
	r.begin = r.start.Add(warmup)
	r.end = r.begin.Add(duration)
	fmt.Fprintf(log.Notes, "asking the standing mix from %s for %s\n", r.begin.Format(time.TimeOnly), duration)

	restoreThreads := spareThreads()
	group, running := errgroup.WithContext(ctx)
	for _, part := range []func(context.Context) error{r.ask, r.fillHoles, r.administer, r.failNodes} {
		group.Go(func() error { return part(running) })
	}
	group.Go(func() error {
		return a.federation.Run(running, sim.Feed{From: r.start, Until: r.end, OwedFrom: loaded, OwedTo: r.start.UnixMilli(), Send: r.deliver})
	})
	err = group.Wait()
	restoreThreads()
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(log.Notes, "checking %d answers\n", len(r.claims))
	r.verify()
	return &r.record, a.mend(ctx, &r.record)
}

// every calls do in a goroutine of its own at even intervals, with what draw has returned for that call.
func every[T any](ctx context.Context, r *standingRun, interval time.Duration, draw func() T, do func(time.Time, T)) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for due := r.start; due.Before(r.end); due = due.Add(interval) {
		if err := sleep.Until(ctx, due); err != nil {
			return err
		}
		drawn := draw()
		calls.Go(func() { do(due, drawn) })
	}
	return nil
}

// add records a request that was due at some time, unless that was during the warm-up. The claim may be nil.
func (r *standingRun) add(class Class, due, end time.Time, what string, claim *sim.Claim, err error) {
	if due.Before(r.begin) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && claim != nil {
		r.claims = append(r.claims, claimed{claim, len(r.record.Waits)})
	}
	r.record.add(class, due.Sub(r.begin), end.Sub(due), what, err)
}

// ask takes the questions in turn. Each has a random moment of the 30 s.
func (r *standingRun) ask(ctx context.Context) error {
	g := newQuestioner(r.federation, StandingMix, r.seed)
	var questions []*standingQuestion
	var moments []time.Duration
	for at := g.pause(r.record.Rate); at < refreshEvery || len(questions) == 0; at += g.pause(r.record.Rate) {
		questions, moments = append(questions, g.standingQuestion()), append(moments, at)
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for i := 0; ; i++ {
		q, due := questions[i%len(questions)], r.start.Add(moments[i%len(questions)]+time.Duration(i/len(questions))*refreshEvery)
		if due.After(r.end) {
			return nil
		}
		if err := sleep.Until(ctx, due); err != nil {
			return err
		}
		rng := g.fork()
		asking.Go(func() {
			var claim *sim.Claim
			asked := time.Now()
			end, err := Measure(ctx, timeout, func(ctx context.Context) (err error) {
				claim, err = q.ask(ctx, r.askers, due.UnixMilli(), rng)
				return err
			})
			if err == nil {
				claim.Asked, claim.Answered = asked, end
			}
			r.add(q.class, due, end, q.promQL(), claim, err)
		})
	}
}

// save sends a write, and notes it in the diary once it is acknowledged.
func (r *standingRun) save(ctx context.Context, w *client.Write) error {
	err := sim.ClientSink(r.sources)(ctx, w)
	if err == nil {
		r.diary.Saved(w)
	}
	return err
}

// noteFailure records an error, if there is one, of a request whose wait has no goal.
func (r *standingRun) noteFailure(what string, err error) {
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.record.Failures = append(r.record.Failures, what+": "+err.Error())
	}
}

// deliver sends one write of the feed. What goes wrong is recorded, and ends nothing.
func (r *standingRun) deliver(ctx context.Context, d sim.Delivery) error {
	switch w := r.diary.WithoutRetired(d.Write); {
	case len(w.Runs) == 0:
	case d.Backlog:
		r.noteFailure("backlog of "+d.Site.Name, r.save(ctx, w))
	default:
		end, err := Measure(ctx, timeout, func(ctx context.Context) error { return r.save(ctx, w) })
		r.add(Saved, d.Due, end, d.Site.Name, nil, err)
	}
	return nil
}

// fillHoles sends late readings, most often for the sites that are asked about most.
func (r *standingRun) fillHoles(ctx context.Context) error {
	g := newQuestioner(r.federation, StandingMix, r.seed+1)
	draw := func() *client.Write { return r.diary.LateReadings(g.site(), lateMachines, g.rng) }
	return every(ctx, r, lateEvery, draw, func(_ time.Time, w *client.Write) {
		if len(w.Runs) > 0 {
			r.noteFailure("late readings", r.save(ctx, w))
		}
	})
}

func (r *standingRun) administer(ctx context.Context) error {
	g := newQuestioner(r.federation, StandingMix, r.seed+2)
	draw := func() *sim.Change { return r.diary.NextChange(g.site(), g.rng) }
	return every(ctx, r, changeEvery, draw, func(_ time.Time, c *sim.Change) {
		if c != nil {
			r.noteFailure("a change of "+c.Name, r.diary.Make(ctx, r.sources, c))
		}
	})
}

// failNodes keeps the victims dead for the middle third of the run, and notes what the processes use.
func (r *standingRun) failNodes(ctx context.Context) error {
	if err := sleep.Until(ctx, r.begin); err != nil {
		return err
	}
	self, third := []int{os.Getpid()}, r.record.Duration/3
	before, noteUse := CPUSeconds(self), watch(r.PIDs)
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		noteUse(&r.record)
		r.record.OwnCores = (CPUSeconds(self) - before) / r.record.Duration.Seconds()
		r.record.FaultAt, r.record.LaterFaults = third, []time.Duration{2 * third}
		r.record.Fault = fmt.Sprintf("%d of the nodes dead from %.0f s to %.0f s", len(r.victims), third.Seconds(), 2*third.Seconds())
	}()
	if err := sleep.Until(ctx, r.begin.Add(third)); err != nil {
		return err
	}
	for _, n := range r.victims {
		n.Kill()
	}
	err := sleep.Until(ctx, r.begin.Add(2*third))
	for _, n := range r.victims {
		err = errors.Join(err, n.Restart())
	}
	if err != nil {
		return err
	}
	return sleep.Until(ctx, r.end)
}

// verify compares the claims with the truth, on every core.
func (r *standingRun) verify() {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, c := range r.claims {
		group.Go(func() error {
			judged, err := r.diary.Verify(c.Claim)
			r.mu.Lock()
			defer r.mu.Unlock()
			if err != nil {
				r.record.Waits[c.wait].Failure = wrong(err).Error()
			}
			r.record.Answers++
			if judged {
				r.record.Checked.Cells++
			}
			return nil
		})
	}
	_ = group.Wait()
}
