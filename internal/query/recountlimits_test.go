package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// aroundRecounts puts a function between every node and the requests for a recount that it gets.
func (c *testCluster) aroundRecounts(around func(r *recountRequest, serve func() ([]byte, error)) ([]byte, error)) {
	c.aroundDoubts(methodRecount, (*Service).serveRecount, around)
}

func (c *testCluster) aroundDoubts(
	method string, serve func(*Service, context.Context, string, []byte) ([]byte, error),
	around func(r *recountRequest, serve func() ([]byte, error)) ([]byte, error),
) {
	for _, n := range c.nodes {
		n.Transport.HandleLent(method, func(ctx context.Context, from string, payload []byte) ([]byte, error) {
			var body recountRequest
			if _, err := decode(payload, new(request), &body); err != nil {
				return nil, err
			}
			return around(&body, func() ([]byte, error) { return serve(n.Service, ctx, from, payload) })
		})
	}
}

func isExactly(s *wire.Series, i int, v float64) bool {
	return s.Observed[i] == v && s.Lower[i] == v && s.Upper[i] == v
}

// The busy machine works until noon. Each has one negative reading: the idle one in hour 5, and the busy one on the next day.
func TestOnlyCellsWithANegativeReadingAreRecountedForAnIdleMetric(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("idle", "a", minute, 1, -1, 9), held("busy", "b", minute, 1, -1, 9))
	c.declare(held("idler", "a", minute, 1, -1, 9))
	c.save(c.run("idler", 1, 1440, 0))
	c.save(c.run("idle", 1, 330, 0), c.run("idle", 331, 331, -0.5), c.run("idle", 332, 1440, 0))
	c.save(c.run("busy", 1, 720, 3), c.run("busy", 721, 1500, 0), c.run("busy", 1501, 1501, -1))
	var asked atomic.Int64
	c.aroundDoubts(methodWhole, (*Service).serveWhole, func(r *recountRequest, serve func() ([]byte, error)) ([]byte, error) {
		if asked.Add(1); len(r.Doubts) != 1 || !slices.Equal(r.Doubts[0].Buckets, []int{5}) {
			t.Errorf("recounted %v", r.Doubts)
		}
		return serve()
	})
	for _, then := range []string{"max", "p50"} {
		r := levelHours(24, then)
		r.By = []string{"site"}
		a := c.nodes[0].answer(t, r, Binary)
		for i := range 24 {
			if !isExactly(&a.Series[0], i, 0) || !isExactly(&a.Series[1], i, float64(3*(1-i/12))) {
				t.Fatalf("%s, hour %d: got %+v", then, i, a.Series)
			}
		}
		c.flush()
	}
	if asked.Load() == 0 {
		t.Error("the hour with -0.5 was not looked at")
	}
}

func TestTheLastTotalOfAGroupThatIsOffIsExactlyZero(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("m", "a", minute, 1, -9999, 9))
	c.save(c.run("m", 1, 10, 8), c.run("m", 11, 11, -9999), c.run("m", 12, 30, 8))
	c.save(model.Fact{Source: c.source("m").ID, Kind: model.Mark, Period: minute, Epoch: start, Seq: 30, Time: start + model.Day})
	if a := c.nodes[0].answer(t, levelHours(1, "last"), Binary); !a.Complete || !isExactly(&a.Series[0], 0, 0) {
		t.Errorf("got %+v", a.Series)
	}
}

// cancellingPairs has two groups whose sum is 1, each with two machines on shards of their own.
func cancellingPairs(t *testing.T) (c *testCluster, r Request, names []string) {
	c = newCluster(t, 3)
	var shards []int
	for i := 0; len(names) < 4; i++ {
		name := fmt.Sprint("m", i)
		m := held(name, name, minute, 1, math.Inf(-1), math.Inf(1))
		m.Labels = map[string]string{"kind": fmt.Sprint(len(names) / 2)}
		c.declare(m)
		if shard := c.source(name).Machine.Shard; slices.Contains(shards, shard) {
			c.save(c.run(name, 1, 60, 0))
		} else {
			c.save(c.run(name, 1, 60, []float64{1e12 + 1, -1e12}[len(names)%2]))
			names, shards = append(names, name), append(shards, shard)
		}
	}
	r = levelHours(1, "max")
	r.By = []string{"kind"}
	return c, r, names
}

func isAround(s *wire.Series, v float64) bool { return s.Lower[0] < v && v < s.Upper[0] }

func TestAGroupThatLosesAShardBeforeItsRecountKeepsItsBoundsOnlyInAPartialAnswer(t *testing.T) {
	for _, partial := range []bool{true, false} {
		c, r, names := cancellingPairs(t)
		lost := c.source(names[0]).Machine.Shard
		c.aroundRecounts(func(_ *recountRequest, serve func() ([]byte, error)) ([]byte, error) {
			for _, n := range c.nodes {
				n.setFault(func(_ context.Context, shard int) error {
					if shard == lost {
						return errors.New("no second replica")
					}
					return nil
				})
			}
			return serve()
		})
		if r.Partial = partial; !partial {
			if _, err := c.nodes[0].Query(t.Context(), r, Binary); !wire.HasCode(err, wire.CodeUnavailable) {
				t.Errorf("got %v", err)
			}
		} else if a := c.nodes[0].answer(t, r, Binary); !isAround(&a.Series[0], 1) || !isExactly(&a.Series[1], 0, 1) {
			t.Errorf("got %+v", a.Series)
		}
	}
}

func TestARecountThatCanNeverFitRefusesTheQuestion(t *testing.T) {
	for name, around := range map[string]func(*recountRequest, func() ([]byte, error)) ([]byte, error){
		"on the replicas": func(*recountRequest, func() ([]byte, error)) ([]byte, error) { return nil, wire.TooLargef("never") },
		// Three such replies fit, but one does not once it is decoded.
		"on the asked node": func(_ *recountRequest, serve func() ([]byte, error)) ([]byte, error) {
			reply, err := serve()
			for range 200_000 {
				reply = subanswer.AppendShare(reply, math.MaxUint32, 0, func(b []byte) []byte { return b })
			}
			return reply, err
		},
	} {
		c, r, _ := cancellingPairs(t)
		c.aroundRecounts(around)
		asked := c.nodes[0]
		asked.Account = memory.NewAccount(12 << 20)
		if _, err := asked.Query(t.Context(), r, Binary); !isRefusedForCancelling(err) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func isRefusedForCancelling(err error) bool {
	return wire.HasCode(err, wire.CodeTooLarge) && strings.Contains(err.Error(), "readings cancel")
}

func TestAnOverloadedRecountRefusesTheQuestion(t *testing.T) {
	c, r, _ := cancellingPairs(t)
	c.aroundRecounts(func(*recountRequest, func() ([]byte, error)) ([]byte, error) { return nil, overloaded() })
	for _, r.Partial = range []bool{false, true} {
		if _, err := c.nodes[0].Query(t.Context(), r, Binary); !wire.HasCode(err, wire.CodeOverloaded) {
			t.Errorf("partial %v: got %v", r.Partial, err)
		}
	}
}

// byTurns has a machine that reads -10^11, and then a little more than 10^11, each second for some days.
func byTurns(t *testing.T, days int64, rest float64) *testCluster {
	c := newCluster(t, 3)
	c.declare(held("m", "a", second, 1, math.Inf(-1), math.Inf(1)))
	c.save(c.byTurns(1, days*86400, rest))
	return c
}

func (c *testCluster) byTurns(first, last int64, rest float64) model.Fact {
	run := c.run("m", first, last, 1e11+rest)
	for i := 0; i < run.Len(); i += 2 {
		run.Values[i] = -1e11
	}
	return run
}

// Each window has a day of readings, which cancel. All the windows have 249 million.
func TestWindowsThatOverlapShareTheirRecount(t *testing.T) {
	c := byTurns(t, 3, 0.25)
	for _, test := range []struct {
		wire.Query
		want float64
	}{
		{wire.Query{Over: "sum"}, 10800}, {wire.Query{Over: "avg", Across: "avg"}, 0.125},
		{wire.Query{Then: "integral"}, 10800}, {wire.Query{Then: "avg"}, 0.125},
	} {
		r := hours(3 * 24)
		r.Over, r.Then, r.Across, r.Step, r.Window = test.Over, test.Then, test.Across, wire.Minute, 24*wire.Hour
		s := &c.nodes[0].answer(t, r, Binary).Series[0]
		for i := range s.Observed {
			if !isExactly(s, i, test.want) {
				t.Fatalf("%+v: cell %d is from %v to %v", test.Query, i, s.Lower[i], s.Upper[i])
			}
		}
	}
}

// Windows of ten days at steps of 30 ms would take 2,800 passes, of 864,000 readings each.
func TestALargeRecountIsRefusedUnlessNoValueIsInDoubt(t *testing.T) {
	for rest, refused := range map[float64]bool{0.25: true, 1e5 + 0.25: false} {
		c := byTurns(t, 11, rest)
		c.aroundRecounts(func(*recountRequest, func() ([]byte, error)) ([]byte, error) {
			t.Error("it was recounted")
			return nil, wire.TooLargef("not in this test")
		})
		r := hours(11 * 24)
		r.Over, r.Step, r.Window = "sum", 30*wire.Millisecond, 240*wire.Hour
		a, err := c.nodes[0].Answer(t.Context(), r)
		if refused && !isRefusedForCancelling(err) || !refused && (err != nil || !isAround(&a.Series[0], 432000*rest)) {
			t.Errorf("%v: got %v", rest, err)
		}
	}
}

// The first windows are complete, and few enough for a recount. With those that a backlog completes, they are not.
func TestABacklogDoesNotWidenCellsByEndingTheirRecount(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("m", "a", second, 1, math.Inf(-1), math.Inf(1)))
	r := hours(41 * 24)
	r.Over, r.Step, r.Window = "sum", 120*wire.Millisecond, 40*wire.Day
	after := func(first, last int64) *wire.Series {
		c.save(c.byTurns(first, last, 1e5+0.25))
		a, err := c.nodes[0].Answer(t.Context(), r)
		must(t, err)
		return &a.Series[0]
	}
	early, late := after(1, 40*86400+10), after(40*86400+11, 41*86400)
	if early.Missing[0] > 0 || !isAround(late, 20*86400*(1e5+0.25)) {
		t.Fatal("the first cell was not complete, or the whole question was recounted")
	}
	if late.Lower[0] < early.Lower[0] || late.Upper[0] > early.Upper[0] {
		t.Errorf("[%v, %v] became [%v, %v]", early.Lower[0], early.Upper[0], late.Lower[0], late.Upper[0])
	}
}
