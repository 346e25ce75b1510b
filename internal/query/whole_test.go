package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

// spreadValues has machines on shards of their own, each of which reads one value for an hour.
func spreadValues(t *testing.T, values ...float64) (c *testCluster, shards []int) {
	c = newCluster(t, 3)
	for i := 0; len(shards) < len(values); i++ {
		name := fmt.Sprint("m", i)
		c.declare(held(name, name, minute, 1, math.Inf(-1), math.Inf(1)))
		if shard := c.source(name).Machine.Shard; slices.Contains(shards, shard) {
			c.save(c.run(name, 1, 60, 0))
		} else {
			c.save(c.run(name, 1, 60, values[len(shards)]))
			shards = append(shards, shard)
		}
	}
	return c, shards
}

// eachSumOfAnHour asks for the first hour's total in several ways.
func eachSumOfAnHour(t *testing.T, c *testCluster, check func(q wire.Query, s *wire.Series)) {
	for _, q := range []wire.Query{{Over: "last"}, {Over: "min"}, {Then: "max"}, {Then: "p50"}, {Then: "last"}, {Then: "avg"}} {
		q.Metric, q.From, q.To, q.Step = "load", start, start+60*minute, wire.Hour
		check(q, &c.nodes[0].answer(t, Request{Query: q}, Binary).Series[0])
	}
}

func TestWholeNumbersThatCancelNeedNoRecount(t *testing.T) {
	c, _ := spreadValues(t, 700, -300, -400)
	c.aroundRecounts(func(*recountRequest, func() ([]byte, error)) ([]byte, error) {
		return nil, wire.TooLargef("past the limit")
	})
	for range 2 {
		eachSumOfAnHour(t, c, func(q wire.Query, s *wire.Series) {
			if !isExactly(s, 0, 0) || math.Signbit(s.Observed[0]) {
				t.Errorf("%+v: got %v to %v", q, s.Lower, s.Upper)
			}
		})
		c.flush()
	}
}

func TestCellsInWhichNothingCanCancelNeedNoRecount(t *testing.T) {
	for then, values := range map[string][][]float64{"max": {{-0.1, 0}, {-700.3, 0}}, "p50": {{-0.1, 0, 0.1}}} {
		c := newCluster(t, 3)
		for i, some := range values {
			name := fmt.Sprint("m", i)
			c.declare(held(name, name, minute, 1, math.Inf(-1), math.Inf(1)))
			run := c.run(name, 1, 60, 0)
			for j := range run.Values {
				run.Values[j] = some[j%len(some)]
			}
			c.save(run)
		}
		c.aroundRecounts(func(*recountRequest, func() ([]byte, error)) ([]byte, error) {
			return nil, wire.TooLargef("past the limit")
		})
		if s := &c.nodes[0].answer(t, levelHours(1, then), Binary).Series[0]; !isExactly(s, 0, 0) {
			t.Errorf("%s: got %v to %v", then, s.Lower, s.Upper)
		}
	}
}

func TestAFractionOnAnotherShardIsNotRoundedAway(t *testing.T) {
	c, _ := spreadValues(t, 700, 1e-20, -700)
	eachSumOfAnHour(t, c, func(q wire.Query, s *wire.Series) {
		if !isExactly(s, 0, 1e-20) {
			t.Errorf("%+v: got %v to %v", q, s.Lower, s.Upper)
		}
	})
}

func TestALostShardDoesNotPassForWhole(t *testing.T) {
	c, shards := spreadValues(t, 700, 1e-20, -700)
	c.aroundDoubts(methodWhole, (*Service).serveWhole, func(_ *recountRequest, serve func() ([]byte, error)) ([]byte, error) {
		for _, n := range c.nodes {
			n.setFault(func(_ context.Context, shard int) error {
				if shard == shards[1] {
					return errors.New("no second replica")
				}
				return nil
			})
		}
		return serve()
	})
	r := levelHours(1, "max")
	r.Partial = true
	if s := &c.nodes[0].answer(t, r, Binary).Series[0]; !isAround(s, 1e-20) {
		t.Errorf("got %v to %v", s.Lower, s.Upper)
	}
}
