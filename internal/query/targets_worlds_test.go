package query

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

var worldSlots = flag.Int("slots", 0, "ask every question about all worlds of so many slots; 4 take some minutes")

// universe is a declaration of one target, and the scrapes that it may take.
type universe struct {
	name           string
	limits         wire.Rule
	low, high      float64
	hold, interval int64
	// retracted has the second slot retracted. seam, if set, has a term with those limits begin at the third.
	retracted bool
	seam      *wire.Rule
}

// scrapes returns what a slot may have. The first is a pause, and the last has an unknown sample, which in truth is
// that of one of the two before.
func (u *universe) scrapes() [][]scrape.Sample {
	of := func(account string, v float64) scrape.Sample { return job(v, "account", account) }
	return [][]scrape.Sample{
		nil, {}, {of("a", u.high)}, {of("c", u.high), of("d", u.low)},
		{of("a", u.low), of("b", u.low)}, {of("a", u.high), of("b", u.low)}, {of("a", math.NaN()), of("b", u.low)},
	}
}

// A world has, for each slot, the digit of one of those.
const pause, unknownSample = '0', '6'

func allWorlds(slots int) []string {
	if slots == 0 {
		return []string{""}
	}
	var worlds []string
	for _, w := range allWorlds(slots - 1) {
		for digit := pause; digit <= unknownSample; digit++ {
			worlds = append(worlds, w+string(digit))
		}
	}
	return worlds
}

func (u *universe) taken(world string) (all []taken) {
	for slot, digit := range world {
		if digit != pause {
			all = append(all, taken{start + int64(slot)*minute + int64(slot%2)*40*second, int64(len(all) + 1), u.scrapes()[digit-pause]})
		}
	}
	return all
}

// mayBe tells whether a target that wrote one world may in truth have had another.
func (u *universe) mayBe(written, real string) bool {
	for slot := range len(written) {
		resolves := written[slot] == unknownSample && real[slot] >= unknownSample-2
		if real[slot] == unknownSample || real[slot] != written[slot] && !resolves && (!u.retracted || slot != 1) {
			return false
		}
	}
	return true
}

// knowledge is some of a world's facts. Each is the target of a machine of its own.
type knowledge struct {
	name, spelt string
	stored      []taken
	mark        int // the scrapes that it counts, or -1
	worlds      []string
	// next has the states with one fact more, and whether a target that keeps its interval can take that step.
	next map[*knowledge]bool
}

func (u *universe) states(worlds []string) (states []*knowledge) {
	known := map[string]*knowledge{}
	for _, world := range worlds {
		all := u.taken(world)
		real := slices.DeleteFunc(slices.Clone(worlds), func(w string) bool { return !u.mayBe(world, w) })
		own := make([]*knowledge, 2<<len(all))
		for set := len(own) - 1; set >= 0; set-- {
			k := &knowledge{name: fmt.Sprint("m", len(states)), mark: (len(all)+1)*(set>>len(all)) - 1, next: map[*knowledge]bool{}}
			k.stored = slices.DeleteFunc(slices.Clone(all), func(t taken) bool { return set>>(t.seq-1)&1 == 0 })
			if k.spelt = fmt.Sprint(k.stored, k.mark); known[k.spelt] == nil {
				known[k.spelt], states = k, append(states, k)
			}
			k = known[k.spelt]
			own[set], k.worlds = k, slices.Compact(slices.Sorted(slices.Values(append(k.worlds, real...))))
			for fact := range len(all) + 1 {
				if next := own[set|1<<fact]; next != k {
					k.next[next] = k.next[next] || u.keepsInterval(all, set)
				}
			}
		}
	}
	return states
}

func targetStream(period, hold int64, limits wire.Rule, labels map[string]string) wire.Stream {
	limits.Metric = "jobs"
	return wire.Stream{Period: wire.Duration(period), Hold: wire.Duration(hold * period), Target: &wire.Target{Labels: labels, Profile: []wire.Rule{limits}}}
}

const slurm = "target/slurm"

func (u *universe) build(c *testCluster, states []*knowledge, end int64) {
	var machines, changes []wire.Machine
	for _, k := range states {
		stream := targetStream(minute, u.hold, u.limits, nil)
		stream.Interval = wire.Duration(u.interval * minute)
		machines = append(machines, wire.Machine{Name: k.name, Site: "ayr", Start: new(start), Streams: map[string]wire.Stream{slurm: stream}})
		if u.retracted {
			changes = append(changes, wire.Machine{Name: k.name, Retracted: map[string][]wire.Span{slurm: {{From: start + minute, To: start + 2*minute}}}})
		}
		if u.seam != nil {
			later := map[string]wire.Stream{slurm: targetStream(minute, u.hold, *u.seam, nil)}
			changes = append(changes, wire.Machine{Name: k.name, Term: 2, Since: new(start + 2*minute), Streams: later})
		}
	}
	if c.declare(machines...); changes != nil {
		c.declareAt(end, changes...)
	}
	for _, k := range states {
		terms := c.takingsOf(k.name, slurm, k.stored)
		for _, h := range terms {
			for _, t := range h.taken {
				c.save(h.fact(t))
			}
		}
		if k.mark >= 0 {
			c.save(model.Fact{Source: terms[len(terms)-1].ID, Kind: model.Mark, Period: minute, Epoch: start, Seq: int64(k.mark), Time: end})
		}
	}
}

func TestBoundsOnSeriesHoldEveryPossibleWorldAndOnlyNarrow(t *testing.T) {
	capped := wire.Rule{Min: new(0.0), Max: new(4.0), TotalMax: new(3.0), MaxSeries: 2}
	signed := wire.Rule{Min: new(-1.0), Max: new(2.0), MaxSeries: 2}
	positive := wire.Rule{Min: new(1.0), TotalMax: new(4.0)}
	for n, u := range []universe{
		{name: "a total", limits: capped, high: 3, hold: 2},
		{name: "negative values", limits: signed, low: -1, high: 2, hold: 1},
		{name: "any number of series", limits: positive, low: 1, high: 3, hold: 3},
		{name: "no limits", low: -0.1, high: 0.7, hold: 2},
		{name: "no hold", limits: capped, high: 3},
		{name: "an interval", limits: signed, low: -1, high: 2, hold: 2, interval: 2},
		{name: "a retraction", limits: signed, low: -1, high: 2, hold: 2, retracted: true},
		{name: "two terms", limits: wire.Rule{Min: new(0.0), Max: new(2.0), MaxSeries: 3}, high: 2, hold: 2, seam: &signed},
	} {
		t.Run(u.name, func(t *testing.T) {
			t.Parallel()
			slots := max(*worldSlots, 3)
			c, worlds, end := newCluster(t, 3), allWorlds(slots), start+int64(slots)*minute
			states := u.states(worlds)
			u.build(c, states, end)
			asked := 0
			for i, r := range reductions(Request{Query: wire.Query{Metric: "jobs", From: start, To: end, Detail: wire.DetailSummary}}) {
				for shape := range 4 {
					if r.Step, r.By = wire.Duration(shape%2*90)*wire.Second, [][]string{nil, {"account"}}[shape/2]; *worldSlots > 0 || (4*i+shape+n)%7 == 0 {
						u.check(c, states, r)
						asked++
					}
				}
			}
			t.Logf("%d questions on %d states", asked, len(states))
		})
	}
}

// keepsInterval tells whether a target lacks at most one scrape in each, given a bit for each scrape that is stored.
func (u *universe) keepsInterval(all []taken, stored int) bool {
	var lacking []int64
	for i, t := range all {
		if stored>>i&1 == 0 || len(t.samples) > 0 && math.IsNaN(t.samples[0].Value) {
			lacking = append(lacking, t.time/minute/max(u.interval, 1))
		}
	}
	return len(slices.Compact(lacking)) == len(lacking)
}

func (u *universe) check(c *testCluster, states []*knowledge, r Request) {
	each := r
	each.By = append([]string{"machine"}, r.By...)
	answer, err := c.nodes[0].Answer(c.t.Context(), each)
	must(c.t, err)
	own := map[string][]wire.Series{}
	for _, s := range answer.Series {
		own[s.Labels["machine"]] = append(own[s.Labels["machine"]], s)
	}
	groups, truths := map[*knowledge]*groupsOf{}, map[string]*truth{}
	for _, k := range states {
		groups[k] = new(byKey(&wire.Answer{Series: own[k.name]}, r.By))
	}
	for _, k := range states {
		expect := func(fault, then string) {
			if fault != "" {
				c.t.Fatalf("%v\nwith %s, %s: %s", r.Values(), k.spelt, then, fault)
			}
		}
		expect(judge(groups[k], truthOf(r, unretracted(c.takingsOf("m0", slurm, k.stored))), misobserves), "as stored")
		for _, world := range k.worlds {
			if truths[world] == nil {
				truths[world] = truthOf(r, c.takingsOf("m0", slurm, u.taken(world)))
			}
			expect(judge(groups[k], truths[world], excludes), world)
		}
		for next, counts := range k.next {
			expect(judgeNarrowing(groups[k], groups[next], counts), next.spelt)
		}
	}
}
