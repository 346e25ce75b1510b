package query

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

var upTo100 = wire.Rule{Min: new(0.0), TotalMax: new(100.0)}

func (c *testCluster) declareTarget(machine, site string, limits wire.Rule, labels map[string]string) {
	c.declare(wire.Machine{Name: machine, Site: site, Start: new(start), Streams: map[string]wire.Stream{slurm: targetStream(minute, 1, limits, labels)}})
}

// scrape saves that of a minute, from 1, of a target that never pauses.
func (c *testCluster) scrape(machine string, n int64, samples ...scrape.Sample) {
	c.save(c.takingsOf(machine, slurm, nil)[0].fact(taken{start + (n-1)*minute, n, samples}))
}

func jobsByMinute(minutes int64, by ...string) Request {
	return Request{Query: wire.Query{Metric: "jobs", From: start, To: start + minutes*minute, Step: wire.Minute, By: by}}
}

func (c *testCluster) expectSeries(a *wire.Answer, want ...string) {
	c.t.Helper()
	var got []string
	for _, s := range a.Series {
		got = append(got, strings.TrimPrefix(fmt.Sprint(s.Labels, s.Lower, s.Upper, s.Missing), "map")+map[bool]string{true: " unseen"}[s.Unseen])
	}
	if !slices.Equal(got, want) {
		c.t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestAnAccountThatALateScrapeBrings(t *testing.T) {
	c := newCluster(t, 3)
	c.declareTarget("ce.ayr", "ayr", upTo100, nil)
	c.expectSeries(c.nodes[0].answer(t, jobsByMinute(1, "account"), JSON), "[account:__unseen__] [0] [100] [1] unseen")
	c.scrape("ce.ayr", 1, job(60, "account", "atlas"), job(30, "account", "cms"))
	c.scrape("ce.ayr", 2, job(70, "account", "atlas"))
	c.scrape("ce.ayr", 3)
	c.expectSeries(c.nodes[0].answer(t, jobsByMinute(4), JSON), "[] [90 70 0 0] [90 70 0 100] [0 0 0 1]")
	r := jobsByMinute(4, "account")
	for _, format := range []Format{JSON, Binary} {
		a := c.nodes[0].answer(t, r, format)
		c.expectSeries(a, "[account:atlas] [60 70 0 0] [60 70 0 100] [0 0 0 1]", "[account:cms] [30 0 0 0] [30 0 0 100] [0 0 0 1]",
			"[account:__unseen__] [0 0 0 0] [0 0 0 100] [0 0 0 1] unseen")
		if len(a.Sources) != 1 || a.Sources[0].Target != slurm || a.Stored != 3 || a.InTail != 1 || a.SourceCount != 1 || a.Warnings != nil {
			t.Errorf("got %+v", a)
		}
	}
	r.NoNotes = true
	if s := c.nodes[0].answer(t, r, Binary).Series[2]; s.Unseen || s.Labels["account"] != wire.Unseen {
		t.Errorf("a released client gets %+v", s)
	}
	c.scrape("ce.ayr", 4, job(20, "account", "lhcb"))
	c.expectSeries(c.nodes[0].answer(t, r, JSON), "[account:atlas] [60 70 0 0] [60 70 0 0] [0 0 0 0]",
		"[account:cms] [30 0 0 0] [30 0 0 0] [0 0 0 0]", "[account:lhcb] [0 0 0 20] [0 0 0 20] [0 0 0 0]")
}

func TestASampleThatIsNotFiniteIsAGapOfItsGroupAlone(t *testing.T) {
	c := newCluster(t, 3)
	c.declareTarget("ce.ayr", "ayr", upTo100, nil)
	c.scrape("ce.ayr", 1, job(60, "account", "atlas"))
	c.scrape("ce.ayr", 2, job(70, "account", "atlas"), job(math.Inf(1), "account", "cms"))
	c.expectSeries(c.nodes[0].answer(t, jobsByMinute(2), JSON), "[] [60 70] [60 100] [0 1]")
	r := jobsByMinute(2, "account")
	a := c.nodes[0].answer(t, r, JSON)
	c.expectSeries(a, "[account:atlas] [60 70] [60 70] [0 0]", "[account:cms] [0 0] [0 100] [0 1]")
	gap := wire.Gap{Epoch: start, First: 2, Last: 2, From: start + minute, To: start + 2*minute}
	if a.Complete || a.Counts != (wire.Counts{Stored: 2, Missing: 1, AtLeast: 1, InGaps: 1}) || !slices.Equal(a.Sources[0].Gaps, []wire.Gap{gap}) {
		t.Errorf("got %+v", a)
	}
	if r.Match = `{account="atlas"}`; !c.nodes[0].answer(t, r, JSON).Complete {
		t.Error("a sample that is not used makes the answer incomplete")
	}
}

func TestASampleThatIsNewerThanItsLimitsStaysWithinTheBounds(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(wire.Machine{Name: "a", Site: "ayr", Start: new(start), Streams: map[string]wire.Stream{slurm: targetStream(minute, 2, upTo100, nil)}})
	c.scrape("a", 1, job(500, "account", "atlas"), job(-700, "account", "cms"))
	whole := jobsByMinute(2, "account")
	whole.Step = 0
	for _, r := range reductions(whole) {
		for _, s := range c.nodes[0].answer(t, r, JSON).Series {
			if s.Lower[0] > s.Observed[0] || s.Observed[0] > s.Upper[0] {
				t.Errorf("%v gives %+v", r.Values(), s)
			}
		}
	}
	c.declare(wire.Machine{Name: "a", Streams: map[string]wire.Stream{slurm: {Target: &wire.Target{Broken: map[string][]string{"jobs": {"min"}}}}}})
	a := c.nodes[0].answer(t, jobsByMinute(3), JSON)
	if c.expectSeries(a, "[] [-200 -Inf -Inf] [-200 +Inf +Inf] [0 1 2]"); !a.Sources[0].LimitsBroken {
		t.Error("the report does not tell of the broken limit")
	}
}

func TestAMetricThatNoScrapeHasGetsAWarning(t *testing.T) {
	c := newCluster(t, 3)
	c.declareTarget("ce.ayr", "ayr", upTo100, nil)
	c.scrape("ce.ayr", 1)
	if a := c.nodes[0].answer(t, jobsByMinute(1), JSON); len(a.Warnings) != 1 || !strings.Contains(a.Warnings[0], `"jobs"`) {
		t.Errorf("the warnings are %q", a.Warnings)
	}
	c.scrape("ce.ayr", 2, job(0))
	if a := c.nodes[0].answer(t, jobsByMinute(2), JSON); a.Warnings != nil {
		t.Errorf("the warnings are %q", a.Warnings)
	}
}

func TestEachSetOfSourcesHasItsOwnUnseenSeries(t *testing.T) {
	c := newCluster(t, 6)
	c.declareTarget("a", "ayr", wire.Rule{Min: new(0.0), TotalMax: new(1.0)}, map[string]string{"queue": "long"})
	c.declareTarget("b", "troon", wire.Rule{Min: new(0.0), TotalMax: new(10.0)}, map[string]string{"account": "cms"})
	c.declareTarget("c", "oban", upTo100, nil)
	plain := held("d", "wick", minute, 1, 0, 1000)
	plain.Streams = map[string]wire.Stream{"jobs": plain.Streams["load"]}
	c.declare(plain)
	r := jobsByMinute(1, "account", "queue")
	c.expectSeries(c.nodes[0].answer(t, r, JSON),
		"[account: queue:] [0] [1100] [2]",
		"[account:cms queue:long] [0] [111] [3] unseen", "[account:cms queue:__unseen__] [0] [110] [2] unseen",
		"[account:__unseen__ queue:long] [0] [101] [2] unseen", "[account:__unseen__ queue:__unseen__] [0] [100] [1] unseen")
	a, err := c.nodes[0].Answer(WithinSites(t.Context(), []string{"ayr"}), r)
	must(t, err)
	if c.expectSeries(a, "[account:__unseen__ queue:long] [0] [1] [1] unseen"); len(a.Warnings) != 1 || !strings.Contains(a.Warnings[0], `"account"`) {
		t.Errorf("the warnings are %q", a.Warnings)
	}
}

func TestAPartialAnswerLeavesOutEveryGroupThatALostTargetMayHave(t *testing.T) {
	c := newCluster(t, 6)
	for _, site := range []string{"ayr", "troon"} {
		c.declareTarget("ce."+site, site, upTo100, nil)
		c.scrape("ce."+site, 1, job(5, "account", "cms"))
	}
	for _, n := range c.nodes {
		n.setFault(func(_ context.Context, shard int) error {
			return map[bool]error{true: errors.New("down")}[shard == c.latest().Machine("ce.troon").Shard]
		})
	}
	r := jobsByMinute(2, "site", "account")
	if _, err := c.nodes[0].Answer(t.Context(), r); !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("got %v", err)
	}
	r.Partial = true
	a := c.nodes[0].answer(t, r, JSON)
	c.expectSeries(a, "[account:cms site:ayr] [5 0] [5 100] [0 1]", "[account:__unseen__ site:ayr] [0 0] [0 100] [0 1] unseen")
	if fmt.Sprint(a.Unavailable) != "[{map[site:troon]}]" || len(a.Sources) != 1 {
		t.Errorf("got %+v", a)
	}
	r.By = []string{"account"}
	if a = c.nodes[0].answer(t, r, Binary); len(a.Series)+len(a.Sources) > 0 || len(a.Unavailable) != 1 || a.Complete {
		t.Errorf("got %+v", a)
	}
}

func TestQuestionsOnSeriesThatAreRefused(t *testing.T) {
	c := newCluster(t, 3)
	c.declareTarget("a", "ayr", wire.Rule{}, nil)
	var samples []scrape.Sample
	for i := range 5000 {
		samples = append(samples, job(1, "id", fmt.Sprint(i)))
	}
	c.scrape("a", 1, samples...)
	own, elsewhere := jobsByMinute(1), jobsByMinute(1)
	own.Metric, elsewhere.Match = slurm, `{site="air"}`
	for want, r := range map[string]Request{"name one of its metrics": own, "fewer series": jobsByMinute(3000, "id"), `the nearest site is "ayr"`: elsewhere} {
		if _, err := c.nodes[0].Answer(t.Context(), r); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if a := c.nodes[0].answer(t, jobsByMinute(10, "id"), Binary); len(a.Series) != 5001 || a.Series[4999].Observed[0] != 1 {
		t.Errorf("got %d series", len(a.Series))
	}
}

func TestSeriesThatComeAndGoCountAgainstTheAccount(t *testing.T) {
	c := newCluster(t, 3)
	c.declareTarget("a", "ayr", wire.Rule{}, nil)
	for n := range int64(8) {
		var samples []scrape.Sample
		for i := range 2000 {
			samples = append(samples, job(1, "id", fmt.Sprintf("%d-%01000d", n, i)))
		}
		c.scrape("a", n+1, samples...)
	}
	for _, n := range c.nodes {
		n.Account = memory.NewAccount(16 << 20)
	}
	if a := c.nodes[0].answer(t, jobsByMinute(1), Binary); a.Series[0].Observed[0] != 2000 {
		t.Errorf("got %+v", a.Series)
	}
	if _, err := c.nodes[0].Answer(t.Context(), jobsByMinute(8)); !wire.HasCode(err, wire.CodeTooLarge) {
		t.Errorf("16 MB of names give %v", err)
	}
}

func TestABackupPaysForOneLargeScrapeAtATime(t *testing.T) {
	c, noise, id := newCluster(t, 3), rand.NewChaCha8([32]byte{}), make([]byte, 750)
	c.declareTarget("a", "ayr", wire.Rule{}, nil)
	for n := range int64(2) {
		var samples []scrape.Sample
		for range 12_000 {
			_, _ = noise.Read(id)
			samples = append(samples, job(1, "id", base64.StdEncoding.EncodeToString(id)))
		}
		c.scrape("a", n+1, samples...)
	}
	for _, n := range c.nodes {
		n.Account = memory.NewAccount(64 << 20)
	}
	for _, n := range c.nodes {
		waittest.Eventually(t, "a backup succeeds", func() bool { // a hedge may take the memory of one try
			ctx, request := n.Account.Begin(t.Context(), "", nil)
			defer request.Release()
			selection := wire.Selection{Metric: slurm, From: start, To: start + model.Hour, Scrapes: true}
			return n.WriteBackupReadings(ctx, "", selection, Binary, io.Discard) == nil
		})
	}
}

func TestCalendarStepsListAGroupInEveryPiece(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(wire.Machine{Name: "a", Site: "ayr", Start: new(start), Streams: map[string]wire.Stream{slurm: targetStream(model.Day, 1, upTo100, nil)}})
	for day := range int64(59) {
		c.save(c.takingsOf("a", slurm, nil)[0].fact(taken{start + day*model.Day, day + 1, []scrape.Sample{job(7, "account", []string{"jan", "feb"}[day/31])}}))
	}
	a, err := c.nodes[0].Answer(t.Context(), Request{Query: wire.Query{Metric: "jobs", From: start, To: start + 90*model.Day, Calendar: "month", By: []string{"account"}}})
	must(t, err)
	c.expectSeries(a, "[account:feb] [0 7 0] [0 7 100] [0 0 31]", "[account:jan] [7 0 0] [7 0 100] [0 0 31]", "[account:__unseen__] [0 0 0] [0 0 100] [0 0 31] unseen")
}

func TestCalendarStepsThatFindNoGroupGiveAnEmptyList(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(wire.Machine{Name: "a", Site: "ayr", Start: new(start), Streams: map[string]wire.Stream{slurm: targetStream(model.Day, 1, upTo100, nil)}})
	for day := range int64(2) {
		c.save(c.takingsOf("a", slurm, nil)[0].fact(taken{start + day*model.Day, day + 1, []scrape.Sample{job(7, "account", "atlas")}}))
	}
	a, err := c.nodes[0].Answer(t.Context(), Request{Query: wire.Query{
		Metric: "jobs", Match: `{account="cms"}`, From: start + model.Day/2, To: start + 2*model.Day, Calendar: "day", By: []string{"account"},
	}})
	must(t, err)
	if a.Series == nil || len(a.Series) > 0 {
		t.Errorf("got the series %#v", a.Series)
	}
}

// The stored totals come with chains of scrapes that reach beyond the range, and so beyond the holes that were loaded.
func TestLevelsOfSealedSeriesAreThoseOfRecentOnes(t *testing.T) {
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	var machines []wire.Machine
	for i := range 56 {
		machines = append(machines, wire.Machine{
			Name: fmt.Sprint("m", i), Site: "ayr", Start: new(start), Streams: map[string]wire.Stream{slurm: targetStream(minute, 3, upTo100, nil)},
		})
	}
	c.declare(machines...)
	for _, m := range machines {
		var facts []model.Fact
		target := c.takingsOf(m.Name, slurm, nil)[0]
		for i := range int64(3 * 240) {
			if n := i/240*2*1440 + i%240; rng.IntN(60) > 0 {
				facts = append(facts, target.fact(taken{start + n*minute, n + 1, []scrape.Sample{job(float64(rng.IntN(9)))}}))
			}
		}
		c.save(facts...)
	}
	ask := func() (all []string) {
		for i := range int64(3 * 8) {
			from := start + i/8*2*model.Day + i%8*30*minute
			a, err := c.nodes[0].Answer(t.Context(), Request{Query: wire.Query{Metric: "jobs", From: from, To: from + 30*minute}})
			must(t, err)
			all = append(all, fmt.Sprint(a.Series))
		}
		return all
	}
	recent := ask()
	for _, s := range c.stores {
		must(t, s.Flush())
	}
	c.seal(start + 10*model.Day)
	if sealed := ask(); !slices.Equal(sealed, recent) {
		t.Errorf("got %v, want %v", sealed, recent)
	}
}

func TestAGroupThatComesBetweenTwoPiecesIsListed(t *testing.T) {
	series := func(account string, upper float64, missing int64) wire.Series {
		return wire.Series{Labels: map[string]string{"account": account}, Unseen: account == wire.Unseen, Lower: wire.Floats{0}, Upper: wire.Floats{upper}, Missing: []int64{missing}}
	}
	answer := &wire.Answer{Series: []wire.Series{series(wire.Unseen, 100, 1)}}
	piece := &wire.Answer{Series: []wire.Series{series("cms", 5, 0), series(wire.Unseen, 0, 0)}}
	alignGroups(answer, piece, []string{"account"})
	must(t, appendPiece(answer, piece))
	(&testCluster{t: t}).expectSeries(answer, "[account:cms] [0 0] [100 5] [1 0]", "[account:__unseen__] [0 0] [100 0] [1 0] unseen")
}

func TestAvailabilityGoesByScrapes(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(wire.Machine{Name: "a", Site: "ayr", Start: new(start), Streams: map[string]wire.Stream{
		slurm: targetStream(minute, 1, upTo100, map[string]string{"job": "slurm"}), "target/pbs": targetStream(minute, 1, upTo100, nil),
	}})
	c.scrape("a", 1, job(1, "account", "atlas"), job(math.NaN(), "account", "cms"))
	c.scrape("a", 3)
	c.nodes[0].Now = func() time.Time { return time.UnixMilli(start + 10*minute) }
	for metric, want := range map[string]string{
		"jobs": "[map[job:] 0 0 1 map[job:slurm] 0.2 0.1 0.7 target/pbs 70 target/slurm 70]",
		slurm:  "[map[job:] 0.2 0.1 0.7  0]",
	} {
		q := wire.AvailabilityQuery{Metric: metric, From: start, To: start + 10*minute, By: []string{"job"}, SilentFor: wire.Minute}
		report, err := c.nodes[0].Availability(t.Context(), "", q)
		must(t, err)
		var got []any
		for _, g := range report.Groups {
			got = append(got, g.Labels, g.Reporting, g.Lost, g.Unknown)
		}
		for _, s := range report.Silent {
			got = append(got, s.Target, s.UpperFalls)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%s: got %v, want %s", metric, got, want)
		}
	}
}

// evening is when the random federations begin, so that they run over a midnight.
const evening = start + 22*model.Hour

// seriesFederation declares targets of every kind and some streams of the same metric, and returns all that they take.
func (c *testCluster) seriesFederation(rng *rand.Rand, length int64) (all []takings) {
	for i := range 9 {
		m := wire.Machine{Name: fmt.Sprint("m", i), Site: pick(rng, "ayr", "troon", "oban"), Start: new(evening + pick[int64](rng, 0, 0, 50)*minute)}
		m.Labels, m.Streams = pick(rng, nil, nil, map[string]string{"queue": "long"}), map[string]wire.Stream{}
		for _, name := range pick(rng, []string{"jobs"}, []string{slurm}, []string{slurm}, []string{slurm, "target/pbs"}) {
			limits := pick(rng, upTo100, wire.Rule{Min: new(-1.0), Max: new(9.5), MaxSeries: 6})
			s := targetStream(pick(rng, instant, minute, 5*minute), pick[int64](rng, 0, 1, 1, 3, 7), limits, pick(rng, nil, nil, map[string]string{"account": "a"}))
			if s.Interval = s.Period * pick[wire.Duration](rng, 0, 0, 2); name == "jobs" {
				s.Target, s.Summed, s.Min, s.Max = nil, &wire.Summed{Complete: true}, new(wire.Float(0)), new(wire.Float(10))
			}
			m.Streams[name] = s
		}
		c.declare(m)
		if rng.IntN(3) == 0 {
			c.declare(wire.Machine{Name: m.Name, Term: 2, Since: new(evening + 100*minute), Site: pick(rng, m.Site, "wick")})
		}
		for _, stream := range c.latest().Terms(m.Name)[0].Streams {
			all = append(all, c.takingsOf(m.Name, c.latest().MetricName(stream.Metric), randomScrapes(rng, &stream, evening+length))...)
		}
	}
	return all
}

// crowdedFederation is seriesFederation for one site whose targets are so many and so alike that totals serve for them.
func (c *testCluster) crowdedFederation(rng *rand.Rand, length int64, kind uint64) (all []takings) {
	for i := range 12 {
		s := targetStream(5*minute, 1+2*int64(kind%3), pick(rng, upTo100, wire.Rule{Min: new(-1.0), Max: new(9.5), MaxSeries: 6}), nil)
		if kind%3 == 2 {
			s.Period, s.Hold, s.Interval = wire.Minute, 6*wire.Minute, 4*wire.Minute
		}
		m := wire.Machine{Name: fmt.Sprint("m", i), Site: "ayr", Start: new(evening + pick[int64](rng, 0, 0, 50)*minute), Streams: map[string]wire.Stream{slurm: s}}
		if c.declare(m); i == 0 {
			c.declare(wire.Machine{Name: m.Name, Term: 2, Since: new(evening + 100*minute)})
		}
		scrapes := randomScrapes(rng, &c.latest().Terms(m.Name)[0].Streams[0], evening+length)
		if i > 1 || kind < 3 {
			scrapes = resolved(scrapes)
		} else {
			scrapes[3].samples = []scrape.Sample{job(math.NaN(), "account", "b")}
		}
		if i == 5 && kind%2 == 1 {
			from := evening + pick[int64](rng, 60, 115, 120)*minute
			c.declareAt(evening+length, wire.Machine{Name: "m5", Retracted: map[string][]wire.Span{slurm: {{From: from, To: from + 5*minute}}}})
		}
		all = append(all, c.takingsOf(m.Name, slurm, scrapes)...)
	}
	return all
}

// jitteryFederation is seriesFederation for a few targets with a fine period, whose times may stray into the next slot.
func (c *testCluster) jitteryFederation(rng *rand.Rand, length int64) (all []takings) {
	for i := range 4 {
		s := targetStream(instant, pick[int64](rng, 1, 2, 3, 5), upTo100, nil)
		s.Interval = s.Period * wire.Duration(max(3-i, 2))
		m := wire.Machine{Name: fmt.Sprint("m", i), Site: pick(rng, "ayr", "troon"), Start: new(evening), Streams: map[string]wire.Stream{slurm: s}}
		c.declare(m)
		scrapes, phase := randomScrapes(rng, &c.latest().Machine(m.Name).Streams[0], evening+length), []int64{0, 500, instant - 40, instant - 78}[i]
		for k := range scrapes {
			scrapes[k].time = model.Floor(scrapes[k].time, instant) + phase + rng.Int64N(80)
		}
		all = append(all, c.takingsOf(m.Name, slurm, scrapes)...)
	}
	return all
}

func (c *testCluster) declareAt(now int64, machines ...wire.Machine) {
	draft := c.latest().Draft(now)
	must(c.t, draft.Declare(&wire.Declaration{Backdate: true, Machines: machines}))
	c.change(c.latest().With(draft.Change()))
}

// unretracted returns what counts as observed.
func unretracted(stored []takings) (all []takings) {
	for _, h := range stored {
		h.taken = slices.DeleteFunc(slices.Clone(h.taken), func(t taken) bool {
			return slices.ContainsFunc(h.Amendments().Retracted, func(r model.Span) bool { return r.From <= t.time && t.time < r.To })
		})
		all = append(all, h)
	}
	return all
}

// between is the value of a scrape that lies between two usual ones, and comes last. The store's chains pass over it.
const between = 9

func randomScrapes(rng *rand.Rand, s *catalog.Stream, end int64) (all []taken) {
	labels := [][]string{{}, {"account", "a"}, {"account", "a", "queue", "short"}, {"account", "b", "queue", "long"}, {"account", "c", "site", "ayr"}}
	present, restless, offset := rng.IntN(32), pick(rng, 3, 60, 1000), rng.Int64N(s.Period)
	for at := s.Start; at < end; at += max(s.Period, s.Interval) {
		if rng.IntN(3*restless) == 0 {
			at += s.Period * rng.Int64N(9)
		}
		if s.Interval > 2*s.Period && len(all) > 0 && rng.IntN(20) == 0 {
			all = append(all, taken{all[len(all)-1].time + s.Period, int64(len(all) + 1), []scrape.Sample{job(between, "account", "a")}})
		}
		if rng.IntN(restless) == 0 {
			present = rng.IntN(32)
		}
		t := taken{time: at + offset, seq: int64(len(all) + 1)}
		for i := range labels {
			v := float64(rng.IntN(90)) / 10
			if s.Target != nil && s.Interval == 0 && rng.IntN(20*restless) == 0 {
				v = math.NaN()
			}
			if s.Target == nil && i == 0 || s.Target != nil && present>>i&1 != 0 {
				t.samples = append(t.samples, job(v, labels[i]...))
			}
		}
		all = append(all, t)
	}
	return all
}

func randomSeriesQuestions(rng *rand.Rand, length int64) []Request {
	all := reductions(Request{Query: wire.Query{Metric: "jobs", To: evening + length}})
	rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	all[0].Over, all[0].Then, all[0].Across = "", "avg", "sum"
	for i := range all {
		r := &all[i]
		r.From, r.Step = evening+pick[int64](rng, 0, 0, 15, 133, 240, 243)*instant, pick(rng, 0, wire.Hour, wire.Hour, 450*wire.Second)
		if rng.IntN(6) == 0 {
			r.Step, r.Window = 20*wire.Minute, pick(rng, 90*wire.Minute, 5*wire.Minute)
		}
		r.By = pick(rng, nil, []string{"site"}, []string{"account"}, []string{"site", "account"}, []string{"queue", "account"},
			[]string{"machine"}, []string{"account", "machine"}, []string{"exported_site", "exported_account"})
		r.Match = pick(rng, "", "", `{account=~"a|b"}`, `{queue!="long",site!="oban"}`)
	}
	return all[:24]
}

func TestSeriesBesideStreamsHoldTheTruthAndGiveTheSameBitsByEveryWay(t *testing.T) {
	const length = 4 * model.Hour
	for seed := range uint64(max(12, 40**worldSlots)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, c := rand.New(rand.NewPCG(seed, 44)), newCluster(t, 6)
			var all []takings
			switch {
			case seed%12 >= 9:
				all = c.jitteryFederation(rng, length)
			case seed%3 == 0:
				all = c.seriesFederation(rng, length)
			default:
				all = c.crowdedFederation(rng, length, (seed-seed/3)%6)
			}
			stored, late := slices.Clone(all), slices.Clone(all)
			for i := range stored {
				stored[i].taken, all[i].taken = nil, resolved(all[i].taken)
			}
			questions, before := randomSeriesQuestions(rng, length), map[int]*groupsOf{}
			for i := 0; i < 8 && seed%12 >= 9; i++ {
				questions[i].Over, questions[i].Then, questions[i].Across = "", pick(rng, "avg", "integral", "max"), pick(rng, "sum", "sum", "count")
			}
			for _, share := range []float64{0.6, 0.9, 1} {
				c.deliver(rng, share, stored, late)
				var texts []string
				for i, r := range questions {
					a, err := c.nodes[i%6].Answer(t.Context(), r)
					if wire.HasCode(err, wire.CodeNoMatch) {
						questions[i].Match, r.Match = "", ""
						a, err = c.nodes[0].Answer(t.Context(), r)
					}
					must(t, err)
					groups := new(byKey(a, r.By))
					fault := judge(groups, truthOf(r, all), excludes) + judge(groups, truthOf(r, unretracted(stored)), misobserves)
					if before[i] != nil {
						fault += judgeNarrowing(before[i], groups, all[0].Interval <= 2*all[0].Period)
					}
					if before[i], texts = groups, append(texts, c.nodes[0].text(t, r)); fault != "" {
						t.Fatalf("%v, window %d: %.600s", r.Values(), r.Window, fault)
					}
				}
				for _, s := range c.stores {
					must(t, s.Flush())
					for merged := share == 1; merged; {
						var err error
						merged, err = s.Compact(start + 9*model.Day)
						must(t, err)
					}
				}
				for i, r := range questions {
					if got := c.nodes[1+i%5].text(t, r); got != texts[i] {
						t.Fatalf("%v: the files give\n%s\nand the head gave\n%s", r.Values(), got, texts[i])
					}
				}
			}
		})
	}
}

// resolved gives each unknown sample a value that it may have had.
func resolved(written []taken) (all []taken) {
	for _, t := range written {
		t.samples = slices.Clone(t.samples)
		for i := range t.samples {
			if math.IsNaN(t.samples[i].Value) {
				t.samples[i].Value = float64(t.seq % 10)
			}
		}
		all = append(all, t)
	}
	return all
}

// deliver saves about a share of what is late, in stretches.
func (c *testCluster) deliver(rng *rand.Rand, share float64, stored, late []takings) {
	for i := range late {
		comes := rng.Float64() < share
		late[i].taken = slices.DeleteFunc(slices.Clone(late[i].taken), func(t taken) bool {
			if rng.IntN(12) == 0 {
				comes = rng.Float64() < share
			}
			if share < 1 && len(t.samples) == 1 && t.samples[0].Value == between {
				return false
			}
			if comes {
				stored[i].taken = append(stored[i].taken, t)
				c.save(stored[i].fact(t))
			}
			return comes
		})
		slices.SortFunc(stored[i].taken, func(a, b taken) int { return int(a.seq - b.seq) })
	}
}

func TestSeriesOfMoreBucketsThanAStretch(t *testing.T) {
	c := newCluster(t, 6)
	c.declareTarget("a", "ayr", upTo100, nil)
	c.declareTarget("b", "troon", upTo100, nil)
	c.scrape("a", 1, job(5, "account", "early"))
	c.scrape("a", 17_000, job(6, "account", "late"))
	for _, r := range []Request{jobsByMinute(17_000, "account"), jobsByMinute(17_000, "account", "site")} {
		for _, r.Then = range []string{"avg", "max", ""} {
			r.Over = map[string]string{"": "max"}[r.Then]
			a := c.nodes[0].answer(t, r, Binary)
			if early, late := a.Series[0], a.Series[1]; early.Observed[0] != 5 || late.Observed[16_999] != 6 || early.Lower[16_999] > 0 || a.Stored != 2 {
				t.Errorf("%v gives %v and %v", r.Values(), early.Observed[0], late.Observed[16_999])
			}
		}
	}
}
