package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"
)

// Step is a part of a [Full] benchmark.
type Step string

// The steps.
const (
	// Costs finds the processor time of questions, after a start and later.
	Costs Step = "costs"
	// Storm asks in an open loop through the sites' return and the faults.
	Storm Step = "storm"
	// OtherData finds the costs of questions about relayed data, unrounded floats, and machines with two terms.
	OtherData Step = "other-data"
	// Cuts finds the costs of selections that cut across sites and racks.
	Cuts Step = "cuts"
	// Standing asks rules and dashboards, while the past changes and a node is dead.
	Standing Step = "standing"
)

// What the headline takes. Less makes a run a trial.
const (
	fullDuration = 75 * time.Second
	fullCount    = 500
)

// Full is the whole headline, with each figure beside its goal.
type Full struct {
	Rig
	Mixes []Mix
	Steps []Step
	// Rates are the questions a second of the storm and of the standing mix. Each defaults to that at which none must fail.
	Rates            map[Mix]float64
	Warmup, Duration time.Duration
	// Count is how many questions are the first after a start.
	Count int
	Seed  uint64
	// Schedulers are those of the storm.
	Schedulers int
	// LoseZone has the standing mix lose a whole zone, in place of one node.
	LoseZone bool
	// LoadOnly only loads what the steps need.
	LoadOnly bool

	card scorecard
	// starved is set if the benchmark's own cores were nearly full in a storm, so that some waits were its own.
	starved bool
}

// Run prints each step's results, and then all figures. It returns how many answers were wrong.
func (f *Full) Run(ctx context.Context, out io.Writer) (wrong int, err error) {
	var contents []content
	if f.takes(Costs) || f.takes(Storm) {
		contents = append(contents, fiveMetrics)
	}
	if f.takes(OtherData) {
		contents = append(contents, otherData, secondTerms)
	}
	if f.takes(Cuts) || f.takes(Standing) {
		contents = append(contents, lastWeek)
	}
	err = f.with(ctx, contents, func() error {
		if f.LoadOnly {
			return nil
		}
		return f.takeSteps(ctx, out)
	})
	return f.card.wrong, err
}

func (f *Full) takeSteps(ctx context.Context, out io.Writer) error {
	if f.takes(Costs) || f.takes(Storm) {
		for _, mix := range f.Mixes {
			if err := f.withCopy(ctx, fiveMetrics, func(a *archive) error { return f.measure(ctx, out, a, mix) }); err != nil {
				return err
			}
		}
	}
	if f.takes(OtherData) {
		if err := f.measureOtherData(ctx, out); err != nil {
			return err
		}
	}
	if f.takes(Cuts) {
		if err := f.withCopy(ctx, lastWeek, func(a *archive) error { return f.measureCuts(ctx, out, a) }); err != nil {
			return err
		}
	}
	if f.takes(Standing) {
		if err := f.withCopy(ctx, lastWeek, func(a *archive) error { return f.measureStanding(ctx, out, a) }); err != nil {
			return err
		}
	}
	departures := f.departures()
	if f.Duration < fullDuration || f.Count < fullCount {
		departures = append(departures, "a lower --duration or --count")
	}
	if f.starved {
		departures = append(departures, "the benchmark's own cores were full")
	}
	fmt.Fprint(out, f.title(departures))
	return f.card.print(out, fmt.Sprintf("full trial=%d nodes=%d", min(1, len(departures)), f.Nodes))
}

func (f *Full) takes(s Step) bool { return slices.Contains(f.Steps, s) }

// add adds a figure of a mix.
func (f *Full) add(mix Mix, row figure) {
	row.key, row.about = string(mix)+"_"+strings.ReplaceAll(row.key, "-", "_"), string(mix)+": "+row.about
	f.card.add(row)
}

func (f *Full) measure(ctx context.Context, out io.Writer, a *archive, mix Mix) error {
	if mix == f.Mixes[0] {
		bytes := float64(a.bytes) / replicas / float64(a.federation.Delivered(a.settled))
		f.card.add(figure{key: "bytes", about: "disk for the five metrics, bytes a reading", value: bytes, bar: diskBar})
		f.card.add(figure{key: "totalling", about: "a first start until the running totals are stored, s", value: a.totalling.Seconds()})
	}
	before := f.warm
	if f.takes(Costs) {
		before = f.measureCosts
	}
	if err := before(ctx, out, a, mix); err != nil || !f.takes(Storm) {
		return err
	}
	return f.measureStorm(ctx, out, a, mix)
}

// warm asks as many questions as the nodes' last life would have had in the step Costs.
func (f *Full) warm(ctx context.Context, out io.Writer, a *archive, mix Mix) error {
	record, err := a.withCosting(ctx, mix, f.Seed, func(k *costing) error {
		k.ask(ctx, k.draw((2+settling)*f.Count))
		return nil
	})
	if err != nil {
		return err
	}
	return f.card.report(out, fmt.Sprintf("the %s mix, warming up", mix), record)
}

func (f *Full) measureCosts(ctx context.Context, out io.Writer, a *archive, mix Mix) error {
	fmt.Fprintf(f.Log.Notes, "asking the %s mix after two starts\n", mix)
	var costs startCosts
	record, err := a.withCosting(ctx, mix, f.Seed, func(k *costing) (err error) {
		costs, err = k.afterStarts(ctx, f.Count)
		return err
	})
	if err != nil {
		return err
	}
	_, scale := f.scales()
	f.add(mix, figure{key: "cpu", about: "processor time of a question of the mix, ms", value: costs.mix, bar: cpuBars[mix].times(scale)})
	f.add(mix, figure{key: "small_cpu", about: "a small question's", value: costs.small, bar: smallBar.times(scale)})
	for _, c := range classes {
		if cpu, asked := costs.byClass[c.class]; asked {
			f.add(mix, figure{key: string(c.class) + "_cpu", about: "that of " + c.about, value: cpu})
		}
	}
	f.add(mix, figure{key: "restarted", about: "the first questions against later ones, with the file cache", value: costs.restarted, bar: restartedBar})
	f.add(mix, figure{key: "cold", about: "the same without", value: costs.cold, bar: coldBar})
	return f.card.report(out, fmt.Sprintf("the %s mix after two starts", mix), record)
}

func (f *Full) measureStorm(ctx context.Context, out io.Writer, a *archive, mix Mix) error {
	scale, _ := f.scales()
	rateBar, waitRateBar := rateBars[mix].times(scale), waitRateBars[mix].times(scale)
	rate := f.Rates[mix]
	if rate == 0 {
		rate = rateBar.must
	}
	r, err := a.runWithColdReturn(ctx, Headline{
		Archive: a.config, Federation: a.federation, Sites: a.federation.AllSites,
		Warmup: f.Warmup, Duration: f.Duration, Rate: rate, Schedulers: f.Schedulers, Mix: mix, Seed: f.Seed + 1, Log: f.Log,
	})
	if err != nil {
		return err
	}
	f.card.count(r)
	f.starved = f.starved || r.OwnCores > 0.85*float64(runtime.GOMAXPROCS(0))
	for _, row := range stormFigures(r, rateBar, waitRateBar) {
		f.add(mix, row)
	}
	f.add(mix, figure{key: "own_cores", about: fmt.Sprintf("cores that the benchmark used, of its %d", runtime.GOMAXPROCS(0)), value: r.OwnCores})
	if err := r.Print(out); err != nil {
		return err
	}
	_, err = fmt.Fprintln(out)
	return err
}

// stormFigures judges a run. It shows a rate only if nothing at all has failed.
func stormFigures(r *Record, rateBar, waitRateBar bar) []figure {
	failed := r.printChecks(new(strings.Builder))
	var waits []figure
	for _, c := range classes {
		if ws := r.waits(0, math.MaxInt64, c.class); len(ws) > 0 {
			waits = append(waits, figure{key: string(c.class), about: "p99 of " + c.about + ", ms", value: ws.quantile(0.99), bar: bar{goal: c.goalIn(r.Mix)}})
		}
	}
	waits = append(waits,
		figure{key: "stall", about: "the longest stall at a fault, ms", value: r.stall(), bar: bar{goal: millis(stallGoal)}},
		figure{key: "worst", about: "the worst ten seconds, times the goals", value: r.worstRatio(), bar: bar{goal: worstWindowGoal}})
	rate := figure{key: "rate", about: "questions a second, none failing", bar: rateBar, atLeast: true, upTo: r.Rate}
	waitRate := figure{key: "wait_rate", about: "questions a second, with the waits below met", bar: waitRateBar, atLeast: true, upTo: r.Rate}
	if failed == 0 {
		rate.value = r.Rate
	}
	if !slices.ContainsFunc(waits, func(w figure) bool { return w.verdict() != metVerdict }) {
		waitRate.value = r.Rate
	}
	if r.Rate > rateBar.must {
		rate.untried = "missed at this rate; the must needs a run at " + number(rateBar.must)
	}
	if r.Rate > waitRateBar.must {
		waitRate.untried = "missed at this rate; the must needs a run at " + number(waitRateBar.must)
		for i := range waits {
			waits[i].untried = "missed at this rate"
		}
	}
	ready := r.Ready.Seconds()
	if r.Ready == 0 {
		ready = math.Inf(1)
	}
	return slices.Concat([]figure{
		{key: "offered", about: "questions a second that were asked", value: r.Rate},
		{key: "failed", about: "requests that failed", value: float64(failed)},
		rate, waitRate,
	}, waits, []figure{
		{key: "ready", about: "the killed node's start to ready, s", value: ready, bar: bar{goal: readyGoal.Seconds()}},
		{key: "memory", about: "a node's own memory, GiB", value: float64(r.NodeMemory) / (1 << 30), bar: memoryBar},
	})
}
