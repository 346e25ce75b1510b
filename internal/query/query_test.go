package query

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	start  int64 = 1798761600000 // a midnight
	second int64 = 1000
	minute       = 60 * second
)

func machine(name, site string, period int64, lo, hi float64) wire.Machine {
	stream := wire.Stream{Period: wire.Duration(period), Min: new(wire.Float(lo)), Max: new(wire.Float(hi))}
	return wire.Machine{Name: name, Site: site, Start: new(start), Streams: map[string]wire.Stream{"load": stream}}
}

// run returns the readings from first to last of a source that never pauses, all of one value.
func (c *testCluster) run(machine string, first, last int64, value float64) model.Fact {
	s := c.source(machine)
	return model.Fact{
		Source: s.ID, Period: s.Period, Step: s.Period, Epoch: start, Seq: first, Time: start + (first-1)*s.Period,
		Values: slices.Repeat([]float64{value}, int(last-first+1)),
	}
}

func (n *testNode) text(t testing.TB, r Request) string {
	t.Helper()
	result, err := n.Query(t.Context(), r, JSON)
	must(t, err)
	defer result.Close()
	var text strings.Builder
	written, err := result.WriteTo(&text)
	if must(t, err); written != result.Len() && result.Len() != -1 || written != int64(text.Len()) {
		t.Fatalf("wrote %d bytes, but announced %d and reported %d", text.Len(), result.Len(), written)
	}
	return text.String()
}

func (n *testNode) answer(t testing.TB, r Request, format Format) *wire.Answer {
	t.Helper()
	if format == Binary {
		result, err := n.Query(t.Context(), r, Binary)
		must(t, err)
		defer result.Close()
		var encoded bytes.Buffer
		_, err = result.WriteTo(&encoded)
		a := new(wire.Answer)
		must(t, cmp.Or(err, a.UnmarshalBinary(encoded.Bytes())))
		return a
	}
	a, decoder := new(wire.Answer), json.NewDecoder(strings.NewReader(n.text(t, r)))
	decoder.DisallowUnknownFields()
	must(t, decoder.Decode(a))
	return a
}

func (c *testCluster) expectTwin(r Request) *wire.Answer {
	c.t.Helper()
	got := c.nodes[0].answer(c.t, r, JSON)
	if d := difference(got, c.twin().answer(r)); d != "" {
		c.t.Fatalf("%+v: %s", r, d)
	}
	return got
}

func hours(n int64) Request {
	return Request{Query: wire.Query{Metric: "load", From: start, To: start + n*model.Hour, Step: wire.Hour, Over: "avg"}}
}

// This is the worked example of `over` in docs/reference/bounds.md.
func TestAGapAndATailInTheSecondHour(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("n1.ayr", "ayr", 30*second, 0, 64))
	c.save(c.run("n1.ayr", 1, 130, 8), c.run("n1.ayr", 161, 230, 8))
	r := hours(2)
	r.By = []string{"site"}
	var want bytes.Buffer
	must(t, json.Compact(&want, []byte(`{"metric": "load", "from": 1798761600000, "to": 1798768800000, "step": "1h",
		"over": "avg", "across": "sum", "inventory": 1, "complete": false,
		"stored": 200, "missing": 40, "at_least": 30, "in_gaps": 30, "in_tail": 10, "source_count": 1, "holes_listed": true,
		"series": [{"labels": {"site": "ayr"},
			"observed": [8, 8], "lower": [8, 5.333333333333333], "upper": [8, 26.666666666666668],
			"stored": [120, 80], "missing": [0, 40], "in_tail": [0, 10]}],
		"sources": [{"machine": "n1.ayr", "stored": 200, "missing": 40, "at_least": 30, "in_gaps": 30, "in_tail": 10,
			"gap_count": 1, "tail_count": 1,
			"gaps": [{"epoch": 1798761600000, "first": 131, "last": 160, "from": 1798765500000, "to": 1798766400000}],
			"tails": [{"epoch": 1798761600000, "seq": 230, "from": 1798768500000}]}]}`)))
	if got := c.nodes[0].text(t, r); got != want.String()+"\n" {
		t.Errorf("got\n%swant\n%s", got, &want)
	}
}

// randomFederation declares machines of every kind, and returns their facts in a random order.
func (c *testCluster) randomFederation(rng *rand.Rand, length int64) (facts []model.Fact) {
	var machines []wire.Machine
	for i := range 330 {
		site, period := "big", 40*minute // more than one slice
		if i >= 300 {
			site, period = []string{"a", `b"<`, "é"}[i%3], []int64{2 * minute, 7*minute + 1, model.Hour}[rng.IntN(3)]
		}
		limits := [][2]float64{{0, 60}, {-20, 100}, {0, math.Inf(1)}, {math.Inf(-1), math.Inf(1)}}[rng.IntN(30)/9]
		m := machine(fmt.Sprintf("m%d.%s", rng.Int64(), site), site, period, limits[0], limits[1])
		m.Start = new(start + rng.Int64N(4)/3*rng.Int64N(length/2))
		if rng.IntN(5) == 0 {
			m.End = new(*m.Start + length/3)
		}
		if gpu := []string{"", "a100", "l4"}[rng.IntN(3)]; gpu != "" {
			m.Labels = map[string]string{"gpu": gpu}
		}
		machines = append(machines, m)
	}
	c.declare(machines[:200]...)
	c.declare(machines[200:]...)
	for _, m := range machines[1:] { // the first is never heard from
		s := c.source(m.Name)
		history := facttest.History(rng, s.ID, s.Period, s.Start, int((min(s.End, start+length)-s.Start)/s.Period), []int{2, 10, 60}[rng.IntN(3)])
		for _, f := range history {
			for i := range f.Values {
				f.Values[i] = float64(rng.IntN(6002)-1) / 100 // now and then outside the limits
			}
		}
		facts = append(facts, facttest.Scatter(rng, history)...)
	}
	rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
	return facts
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func randomRequest(rng *rand.Rand, length int64) Request {
	r := Request{Query: wire.Query{
		Metric: "load", From: start - model.Hour + rng.Int64N(length),
		Match:  pick(rng, "", "", `{site="big"}`, `{site!="big"}`, `{gpu=~"a.*"}`, `{gpu="",site=~"a|big"}`),
		By:     pick(rng, nil, []string{"site"}, []string{"site"}, []string{"machine"}, []string{"gpu"}, []string{"gpu", "site"}, []string{"site", "machine"}),
		Over:   pick(rng, facttest.Overs...).String(),
		Across: pick(rng, facttest.Acrosses...).String(),
		Detail: pick(rng, "", wire.DetailHoles, wire.DetailSummary),
		Step:   pick(rng, 0, wire.Hour, wire.Hour, 30*wire.Minute, wire.Day, wire.Duration(20*minute+rng.Int64N(5*model.Hour))),
	}}
	r.To = r.From + 1 + rng.Int64N(length)
	if r.Step != 0 && rng.IntN(2) == 0 {
		r.From = model.Floor(r.From, pick(rng, int64(r.Step), model.Hour, minute)) + rng.Int64N(2)
	}
	if r.Step != 0 && rng.IntN(5) == 0 {
		r.Window = min(pick(rng, r.Step, r.Step*3, 5*wire.Minute, 1+wire.Duration(rng.Int64N(3*int64(r.Step)))), wire.Duration(r.To-r.From))
	}
	return r
}

// The same questions are asked again as facts arrive.
func TestAnswersMatchTheSlowTwin(t *testing.T) {
	const length = 3 * model.Day
	for seed := range uint64(2) {
		rng := rand.New(rand.NewPCG(seed, 1))
		c := newCluster(t, 3+3*int(seed))
		facts := c.randomFederation(rng, length)
		var requests []Request
		for range 60 {
			requests = append(requests, randomRequest(rng, length))
		}
		for round, n := range []int{0, len(facts) / 2, 3, len(facts)/2 - 10, 2, 2} {
			c.save(facts[:n]...)
			facts = facts[n:]
			for _, s := range c.stores {
				if round%2 == 1 && rng.IntN(2) == 0 {
					must(t, s.Flush())
				}
			}
			tw := c.twin()
			for i, r := range append(requests[:40:40], pick(rng, requests[40:]...), randomRequest(rng, length)) {
				got := c.nodes[i%len(c.nodes)].answer(t, r, pick(rng, JSON, Binary))
				if d := difference(got, tw.answer(r)); d != "" {
					t.Fatalf("seed %d, round %d, %+v: %s", seed, round, r, d)
				}
			}
		}
	}
}

func TestMoreBucketsThanATaskFoldsAtOnce(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	c := newCluster(t, 3)
	c.save(c.randomFederation(rng, model.Day)...)
	for _, by := range [][]string{nil, {"site"}, {"machine"}} {
		for _, step := range []wire.Duration{5001, 2500} { // two stretches, and three
			r := Request{Query: wire.Query{Metric: "load", Match: `{site=~"a|é"}`, From: start + 1, To: start + model.Day, Step: step, By: by, Over: "avg"}}
			if d := difference(c.nodes[0].answer(t, r, Binary), c.expectTwin(r)); d != "" {
				t.Errorf("%+v in binary: %s", r, d)
			}
		}
	}
}

func TestAnAnswerOfCellsAloneClaimsNothingElse(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 64))
	c.save(c.run("a", 1, 30, 8), c.run("a", 61, 180, 8))
	r := hours(2)
	want := c.expectTwin(r)
	r.CellsOnly = true
	if got := c.nodes[0].answer(t, r, Binary); got.Complete || len(got.Sources) > 0 || !reflect.DeepEqual(got.Series, want.Series) {
		t.Errorf("got %+v, want the series of %+v", got, want)
	}
}

func TestSourcesThatShareALongHole(t *testing.T) {
	c := newCluster(t, 3)
	for i := range int64(12) {
		name := fmt.Sprint("m", i)
		c.declare(machine(name, []string{"ayr", "bude"}[i%2], minute, []float64{0, -3, math.Inf(-1)}[i%3], []float64{9, 64}[i/6]))
		c.save(c.run(name, 1, 20+i, 2))
		back := c.run(name, 150+2*i, 170+i*i, 3)
		switch i % 5 {
		case 0: // a tail
		case 1: // a gap that does not fill its slots
			back.Time += 10 * minute
			fallthrough
		default:
			c.save(back)
		}
	}
	for _, over := range facttest.Overs {
		for i, across := range facttest.Acrosses {
			for _, step := range []wire.Duration{25 * wire.Second, 83 * wire.Second, 5 * wire.Minute} {
				r := hours(6)
				r.Over, r.Across, r.Step, r.By = over.String(), across.String(), step, [][]string{nil, {"site"}, {"machine"}}[i%3]
				c.expectTwin(r)
				r.From, r.Detail = r.From+1, wire.DetailSummary
				c.expectTwin(r)
				r.Window = 3 * step
				c.expectTwin(r)
			}
		}
	}
}

func TestWideBucketsWithManyHoles(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", 10*minute, 0, 9))
	for seq := int64(1); seq < 1500; seq += 3 {
		c.save(c.run("a", seq, seq+1, float64(seq%7)))
	}
	for _, over := range facttest.Overs {
		for _, from := range []int64{start + 7, start + 10*minute + 7} {
			c.expectTwin(Request{Query: wire.Query{Metric: "load", From: from, To: from + 11*model.Day, Step: 3 * wire.Day, Over: over.String()}})
		}
	}
}

func TestOverlappingWindowsSeeANewMachine(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 64))
	r := hours(27)
	r.Window = 3 * wire.Hour // the first day's last windows reach into the second
	c.expectTwin(r)
	late := machine("b", "ayr", minute, 0, 64)
	late.Start = new(start + model.Day + minute)
	c.declare(late)
	c.expectTwin(r)
}

func TestTotalsCountAHoleOnceHoweverManyBucketsShareIt(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("full", "ayr", minute, 0, 9), machine("sparse", "bude", minute, 0, 9), machine("odd", "cork", 7*minute, 0, 9))
	sparse := c.run("sparse", 60, 70, 1)
	sparse.Time += 30 * minute
	c.save(c.run("full", 1, 50, 1), c.run("full", 70, 150, 1), c.run("sparse", 1, 50, 1), sparse)
	for _, offset := range []int64{0, 1} {
		r := hours(4)
		r.From, r.Detail = r.From+offset, wire.DetailSummary
		c.expectTwin(r)
	}
}

func TestBoundsFollowTheLimits(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 64))
	c.save(c.run("a", 1, 30, 8), c.run("a", 61, 180, 8))
	if a := c.expectTwin(hours(2)); a.Series[0].Upper[0] != 36 {
		t.Errorf("within limits: %+v", a)
	}
	c.save(c.run("a", 181, 181, 100)) // hours after the range
	if a := c.expectTwin(hours(2)); !math.IsInf(a.Series[0].Upper[0], 1) || !a.Sources[0].LimitsBroken {
		t.Errorf("with a broken limit: %+v", a)
	}
	complete := hours(2)
	complete.From += model.Hour
	if a := c.expectTwin(complete); !a.Complete || len(a.Sources) != 1 || !a.Sources[0].LimitsBroken {
		t.Errorf("a complete source with a broken limit: %+v", a)
	}
	c.declare(machine("a", "ayr", minute, 0, 100))
	if a := c.expectTwin(hours(2)); a.Series[0].Upper[0] != 54 || a.Sources[0].LimitsBroken {
		t.Errorf("after widening: %+v", a)
	}
}

func TestHolesAreListedUpToTenThousand(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", second, 0, 9), machine("b", "bude", second, 0, 9))
	for seq := int64(2); seq <= 10_002; seq += 2 {
		c.save(c.run("a", seq, seq, 1), c.run("b", seq+1, seq+1, 1))
	}
	for _, over := range []string{"avg", "last"} {
		for slots, listed := range map[int64]bool{9_999: true, 10_000: true, 10_001: false} {
			r := Request{Query: wire.Query{Metric: "load", From: start, To: start + slots*second, Over: over}}
			if a := c.expectTwin(r); a.HolesListed != listed {
				t.Errorf("%d slots: holes listed is %v", slots, a.HolesListed)
			}
		}
	}
}

func TestHolesAreListedWhenOneSourceHasThemAll(t *testing.T) {
	c := newCluster(t, 3)
	machines := []wire.Machine{machine("a", "ayr", second, 0, 9)}
	for i := range 20 {
		m := machine(fmt.Sprint("b", i), "bude", second, 0, 9)
		m.Start = new(start + model.Day)
		machines = append(machines, m)
	}
	c.declare(machines...)
	for seq := int64(2); seq <= 9000; seq += 2 {
		c.save(c.run("a", seq, seq, 1))
	}
	for i, n := range c.nodes { // the node that scans a sees no other source
		n.setFault(func(_ context.Context, shard int) error {
			if (i == 0) != (shard == c.source("a").Machine.Shard) {
				return errors.New("ask another")
			}
			return nil
		})
	}
	if a := c.expectTwin(hours(3)); len(a.Sources[0].Gaps) != 4500 {
		t.Errorf("%d gaps are listed", len(a.Sources[0].Gaps))
	}
}

func TestBadQueriesAreRefusedBeforeAnyWork(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", second, 0, 9), machine("b", "bude", second, 0, 9))
	c.change(c.latest().With(c.latest().Expire(start)))
	c.forbidBarriers()
	for _, bad := range []struct {
		status int
		says   string
		change func(*Request)
	}{
		{404, `metric "laod"`, func(r *Request) { r.Metric = "laod" }},
		{404, "matches", func(r *Request) { r.Match = `{site="cork"}` }},
		{400, "match", func(r *Request) { r.Match = `{site=}` }},
		{400, "over", func(r *Request) { r.Over = "median" }},
		{400, "empty", func(r *Request) { r.To = r.From }},
		{422, "2027-01-01", func(r *Request) { r.From-- }},
		{413, "1000000000 buckets", func(r *Request) { r.To, r.Step = r.From+1e9, 1 }},
		{413, "2 series", func(r *Request) { r.To, r.Step, r.By = r.From+5_000_001, 1, []string{"site"} }},
	} {
		r := hours(1)
		bad.change(&r)
		_, err := c.nodes[0].Query(t.Context(), r, JSON)
		if e, ok := err.(*wire.Error); !ok || e.Status != bad.status || !strings.Contains(e.Message, bad.says) { //nolint:errorlint // it must not be wrapped
			t.Errorf("%+v: got %v, want status %d and %q", r, err, bad.status, bad.says)
		}
	}
}
