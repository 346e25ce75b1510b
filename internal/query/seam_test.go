package query

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// The machine's hold is ten minutes. Its last reading is some time before its second term, which has none.
func TestOnlyAReadingThatCanStillStandMakesASeamUnknown(t *testing.T) {
	const seam = start + 2*model.Hour
	for died, missing := range map[int64]int64{seam - model.Hour: 0, seam - 9*minute: 0, seam - 8*minute: 9} {
		for _, ended := range []int64{died, seam} {
			c := newCluster(t, 3)
			m := held("m", "ayr", minute, 10, 0, 64)
			m.End = &ended
			c.declare(m)
			run := c.run("m", 1, (died-start)/minute, 8)
			c.save(run)
			c.declare(wire.Machine{Name: "m", Term: 2, Since: new(seam), End: new(seam)})
			if a := c.expectTwin(levelHours(3, "")); ended > died && a.Missing != (seam-died)/minute+9 {
				t.Errorf("with a tail of %d minutes: got %+v", (seam-died)/minute, a.Counts)
			}
			c.save(model.Fact{Source: run.Source, Kind: model.Mark, Period: minute, Epoch: start, Seq: int64(run.Len()), Time: ended})
			if a := c.expectTwin(levelHours(3, "")); a.Missing != missing {
				t.Errorf("off for %d minutes before the seam: got %+v", (seam-died)/minute, a.Counts)
			}
		}
	}
}

func TestASeamStaysCompleteWhenTheTermBeforeItExpires(t *testing.T) {
	const seam = start + 2*model.Day
	c := newCluster(t, 3)
	m := held("m", "ayr", minute, 10, 0, 64)
	m.End = new(start + model.Hour)
	c.declare(m)
	c.declare(wire.Machine{Name: "m", Term: 2, Since: new(seam)})
	c.save(model.Fact{Source: c.source("m").ID, Kind: model.Mark, Period: minute, Epoch: seam, Time: seam + model.Hour})
	r := levelHours(1, "")
	r.From, r.To = seam, seam+model.Hour
	for day, terms := range []int{2, 1} {
		if a := c.nodes[0].answer(t, r, JSON); !a.Complete || len(c.latest().Terms("m")) != terms {
			t.Errorf("with %d terms: got %+v", len(c.latest().Terms("m")), a.Counts)
		}
		c.change(c.latest().With(c.latest().Expire(start + int64(day+1)*model.Day)))
	}
}

// Both terms are off by their marks. Those of a term without a hold say nothing of its level.
func TestASeamIsUnknownAfterATermWithoutAHold(t *testing.T) {
	const seam = start + 2*model.Hour
	for periods, missing := range map[int64]int64{10: 0, 0: 9} {
		c := newCluster(t, 3)
		c.declare(held("m", "ayr", minute, periods, 0, 64))
		c.save(model.Fact{Source: c.source("m").ID, Kind: model.Mark, Period: minute, Epoch: start, Time: seam})
		c.declare(wire.Machine{Name: "m", Term: 2, Since: new(seam), Streams: held("m", "ayr", minute, 10, 0, 64).Streams})
		c.save(model.Fact{Source: c.source("m").ID, Kind: model.Mark, Period: minute, Epoch: seam, Time: seam + model.Hour})
		r := levelHours(1, "")
		r.From, r.To = seam, seam+model.Hour
		if a := c.nodes[0].answer(t, r, JSON); a.Missing != missing {
			t.Errorf("after a hold of %d periods: got %+v", periods, a.Counts)
		}
	}
}

// The first term's last reading is within the second's hold of the seam. That it has expired does not show that
// the machine was off.
func TestASeamIsUnknownOnceTheHoldBeforeItHasExpired(t *testing.T) {
	const midnight, seam = start + model.Day, start + model.Day + 5*minute
	c := newCluster(t, 3)
	m := held("m", "ayr", minute, 1, 0, 64)
	m.End = new(midnight - minute)
	c.declare(m)
	c.save(c.run("m", 1, 1439, 8))
	c.declare(wire.Machine{Name: "m", Term: 2, Since: new(seam), Streams: held("m", "ayr", minute, 10, 0, 64).Streams})
	c.save(model.Fact{Source: c.source("m").ID, Kind: model.Mark, Period: minute, Epoch: seam, Time: seam + 2*model.Hour})
	c.change(c.latest().With(c.latest().Expire(midnight)))
	r := levelHours(1, "")
	r.From, r.To = midnight+10*minute, midnight+70*minute
	if a := c.nodes[0].answer(t, r, JSON); a.Complete || len(c.latest().Terms("m")) != 1 {
		t.Errorf("with %d terms: got %+v", len(c.latest().Terms("m")), a.Counts)
	}
}
