package dayfile

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAWriterRefusesWhatItCannotKeep(t *testing.T) {
	run := func(period, time int64, n int) model.Fact {
		return model.Fact{Period: period, Step: period, Seq: 1, Time: someDay + time, Values: make([]float64, n)}
	}
	of := func(ids []model.SourceID, facts ...model.Fact) (c cohort) {
		for _, id := range ids {
			c.add(id, facts)
		}
		return c
	}
	one, sound := []model.SourceID{1<<32 | 5}, run(1000, 0, 3)
	for name, c := range map[string]cohort{
		"the day before":    of(one, run(1000, -1, 3)),
		"the day after":     of(one, run(1000, model.Day-2000, 3)),
		"overlapping runs":  of(one, sound, run(1000, 2000, 3)),
		"two in a slot":     of(one, sound, run(1000, 2500, 3)),
		"two periods":       of(one, sound, run(2000, 8000, 3)),
		"no period":         of(one, run(0, 0, 1)),
		"an empty run":      of(one, run(1000, 5000, 0)),
		"an earlier metric": of([]model.SourceID{5}, sound),
		"two metrics":       of(append(one, 2<<32), sound),
		"a source twice":    of(append(one, one...), sound),
	} {
		w, first := NewWriter(io.Discard, someDay), of([]model.SourceID{1 << 32}, sound)
		must(t, w.AddCohort(first.ids, first.each))
		refusal := w.AddCohort(c.ids, c.each)
		if _, err := w.Close(); refusal == nil || !errors.Is(err, refusal) {
			t.Errorf("%s gives %v, and closing then %v", name, refusal, err)
		}
	}
}

func TestAWriterReportsWhatFails(t *testing.T) {
	cohorts, _ := simulated(t, 60, wholeDay, sim.Utilisation)
	for passed := 0; ; passed++ {
		disk := &failing{left: passed}
		w := NewWriter(disk, someDay)
		for _, c := range cohorts {
			_ = w.AddCohort(c.ids, c.each)
		}
		if _, err := w.Close(); errors.Is(err, errRefused) != (disk.left < 0) {
			t.Fatalf("after %d writes, closing gives %v", passed, err)
		}
		if disk.left >= 0 {
			break
		}
	}
	w := NewWriter(io.Discard, someDay)
	err := w.AddCohort(cohorts[0].ids, func(int) iter.Seq2[model.Fact, error] {
		return func(yield func(model.Fact, error) bool) { yield(model.Fact{}, errRefused) }
	})
	if _, closing := w.Close(); !errors.Is(err, errRefused) || !errors.Is(closing, errRefused) {
		t.Fatalf("facts that fail give %v and %v", err, closing)
	}
}

func TestTheFloorPartKeepsMarksOfAnyTime(t *testing.T) {
	var c cohort
	c.add(7, []model.Fact{
		{Source: 7, Kind: model.Mark, Period: 30_000, Step: 30_000, Epoch: 60_000, Seq: 12, Time: someDay},
		{Source: 7, Kind: model.End, Period: 30_000, Step: 30_000, Seq: 1, Time: someDay + model.Day},
	})
	checkPart(t, rand.New(rand.NewPCG(1, 2)), written(t, -model.Day, c), -model.Day, []cohort{c}, map[string]int{})
}

func TestMetricsShareTheirJitterAndACopyTakesItAlong(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var first cohort
	for id := range model.SourceID(20) {
		first.add(id, inDay(scraped(r, id, 30_000, 30_000, 200, someDay, 2880, 500), someDay))
	}
	second := first.twin(r, 1)
	both, alone := written(t, someDay, first, second), written(t, someDay, second)
	if added, own := len(both)-len(alone), len(written(t, someDay, first)); added > own/2 {
		t.Fatalf("a metric of %d bytes, nearly all jitter, adds %d to another", own, added)
	}
	var copied bytes.Buffer
	w := NewWriter(&copied, someDay)
	must(t, eachGroup(both, someDay, func(g *Group) error {
		if g.Entry().Metric == 0 {
			return nil
		}
		return w.Copy(g)
	}))
	_, err := w.Close()
	must(t, err)
	checkPart(t, r, copied.Bytes(), someDay, []cohort{second}, map[string]int{})
}

func TestTheSimulatedMetricsFitTheirRoom(t *testing.T) {
	t.Parallel()
	cohorts, readings := simulated(t, 800, wholeDay, sim.Metrics...)
	part := written(t, someDay, cohorts...)
	if each := float64(len(part)) / float64(readings); each > 0.60 {
		t.Errorf("a reading takes %.3f bytes", each)
	}
	must(t, eachGroup(part, someDay, func(g *Group) error { return g.Audit() }))
}
