package engine

import (
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

func TestQuietBringsACheckpointOnlyAfterBacklog(t *testing.T) {
	c := newCluster(t, 3)
	seq := int64(1)
	for i, step := range []struct {
		bulk bool
		want int64
	}{{false, 0}, {true, 1}, {false, 1}} {
		for range 20 {
			run := model.Fact{Kind: model.Run, Period: 1000, Epoch: 1000, Seq: seq, Time: 1000 * seq, Step: 1000}
			for range 100 {
				run.Values = append(run.Values, c.Float64())
			}
			facts := []model.Fact{run}
			seq += int64(run.Len())
			c.engines["n00"].Write(0, facts, codec.AppendFacts(nil, facts), step.bulk, func(verdicts []error, _ uint64) {
				if err := errors.Join(verdicts...); err != nil {
					t.Error(err)
				}
			})
			c.pass(tick)
		}
		c.pass(1000 * tick)
		for name, e := range c.engines {
			if got := e.Counters.Checkpoints.Load(); got != step.want {
				t.Errorf("after step %d, %s has made %d checkpoints", i, name, got)
			}
		}
	}
}
