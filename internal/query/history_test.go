package query

import (
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// A replica may have readings of a history that moved back after the question was planned.
func TestAnAnswerCountsNoReadingFromBeforeThePlannedStart(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		var answers [2][]any
		for imported := range answers {
			c := newCluster(t, 3)
			m := held("m", "ayr", minute, 2, 0, 64)
			m.Start = new(start + model.Hour)
			c.declare(m, held("other", "ayr", minute, 2, 0, 64))
			run := func(from int64) model.Fact {
				return model.Fact{Source: c.source("m").ID, Period: minute, Epoch: from, Seq: 1, Time: from, Step: minute, Values: []float64{1, 2, 3}}
			}
			if c.save(run(start + model.Hour)); imported == 1 {
				c.save(run(start+10*minute), run(start+57*minute))
			}
			if flushed {
				must(t, c.stores[c.source("m").Machine.Shard].Flush())
			}
			for _, over := range []string{"", "count", "max"} {
				r := levelHours(3, "")
				if over != "" {
					r.Then, r.Over = "", over
				}
				a := c.nodes[0].answer(t, r, JSON)
				answers[imported] = append(answers[imported], a.Counts, a.Series[0].Stored, a.Series[0].Upper)
			}
		}
		if !reflect.DeepEqual(answers[0], answers[1]) {
			t.Errorf("got %v, want %v", answers[1], answers[0])
		}
	}
}
