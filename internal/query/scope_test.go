package query

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAMachinesTermsAreOneSeriesInTheMemoryThatIsNeeded(t *testing.T) {
	c := newCluster(t, 3)
	c.relabelled(10, 30, func(int) int64 { return 1 })
	c.nodes[0].Account = memory.NewAccount(64 << 20)
	r := levelHours(24, "")
	r.Step, r.By, r.Detail = 30*wire.Second, []string{"machine"}, wire.DetailSummary
	if a := c.nodes[0].answer(t, r, Binary); len(a.Series) != 10 {
		t.Errorf("got %d series, want 10", len(a.Series))
	}
}

func byLondonDay(days int64, by string) Request {
	r := levelHours(24*days, "")
	r.From, r.Step, r.Calendar, r.Zone, r.By = start+25*model.Hour, 0, "day", "Europe/London", []string{by}
	return r
}

func TestRetiredMachinesCountAgainstNoLimitOfACalendar(t *testing.T) {
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	c.churn("cloud", "live", 1, 0, rng)
	c.churn("cloud", "old", 3000, start+model.Hour, rng)
	a, err := c.nodes[0].Answer(t.Context(), byLondonDay(3500, "machine"))
	if must(t, err); len(a.Series) != 1 || len(a.Series[0].Lower) != len(a.Edges)-1 {
		t.Errorf("got %d series", len(a.Series))
	}
}

func TestAPartialAnswerByCalendarWithOnlyRetiredMachinesOutOfReach(t *testing.T) {
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	c.churn("cloud", "live", 1, 0, rng)
	c.churn("closed", "old", 1, start+model.Hour, rng)
	for _, n := range c.nodes {
		n.setFault(func(_ context.Context, shard int) error {
			if shard == c.source("old0").Machine.Shard {
				return errors.New("no quorum")
			}
			return nil
		})
	}
	r := byLondonDay(3, "")
	r.By, r.Partial = nil, true
	a, err := c.nodes[0].Answer(t.Context(), r)
	if must(t, err); len(a.Series)+len(a.Unavailable) != 1 {
		t.Errorf("got %+v", a)
	}
}

func TestAvailabilityIsAShareOfTheTimeInService(t *testing.T) {
	c := newCluster(t, 3)
	retired, before := held("a", "ayr", minute, 90, 0, 9), held("b", "ayr", minute, 90, 0, 9)
	retired.End, before.End = new(start+5*model.Hour), new(start+model.Hour)
	c.declare(retired, before)
	for _, name := range []string{"a", "b"} {
		hours := (c.source(name).End - start) / model.Hour
		run := c.run(name, 1, hours, 8)
		run.Step = model.Hour
		c.save(run, model.Fact{Source: run.Source, Kind: model.Mark, Period: minute, Epoch: start, Seq: hours, Time: c.source(name).End})
	}
	c.nodes[0].Now = func() time.Time { return time.UnixMilli(start + 2*model.Day) }
	report, err := c.nodes[0].Availability(t.Context(), "", wire.AvailabilityQuery{Metric: "load", From: start + model.Hour, To: start + model.Day})
	must(t, err)
	total := report.Total
	if got := fmt.Sprint(total.Seconds, total.Reporting, total.Off); got != "14400 1 0" || !report.Complete {
		t.Errorf("got %s seconds, reporting and off", got)
	}
}

// The first question leaves long curves in the pool, and the second needs 365 short ones.
func TestASmallQuestionIsNotChargedForALargeOnesMemory(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("fine", "ayr", second, 90, 0, 9), held("daily", "troon", model.Day, 2, 0, 9))
	dense := c.run("fine", 1, 20*24*60, 3)
	dense.Step = minute
	c.save(dense, c.run("daily", 1, 365, 5))
	large, small := levelHours(20*24, "max"), levelHours(365*24, "max")
	large.Match, large.Across, large.Step, small.Match, small.Step = `{site="ayr"}`, "max", 0, `{site="troon"}`, 0
	for range 4 {
		for _, n := range c.nodes {
			n.Account = memory.NewAccount(2 << 30)
		}
		c.nodes[0].answer(t, large, Binary)
		for _, n := range c.nodes {
			n.Account = memory.NewAccount(4 << 20)
		}
		if got := c.nodes[0].answer(t, small, Binary).Series[0].Upper; !slices.Equal(got, []float64{5}) {
			t.Fatalf("got %v", got)
		}
	}
}
