package backup

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// keepOf sets the retention of one name, and returns its horizon.
func (s story) keepOf(name, retention string) int64 {
	s.Helper()
	check(s, s.SetRetention(s.Context(), wire.RetentionChange{Retention: retention, Metric: &name, Confirm: true}))
	var horizon int64
	waittest.Eventually(s.T, "its days expire", func() bool {
		cluster, err := s.CurrentCluster(s.Context())
		check(s, err)
		horizon = cluster.HorizonOf(name)
		return horizon > cluster.Horizon
	})
	return horizon
}

func (s story) sourcesOf(metric string, from int64) []client.SourceReadings {
	s.Helper()
	all, err := s.Readings(s.Context(), client.Selection{Metric: metric, From: from, To: client.MaxTime})
	check(s, err)
	return all.Sources
}

// expectKept demands each reading from a horizon on, and a hole for each earlier one from some time on.
func (s story) expectKept(metric string, want []client.SourceReadings, from, horizon int64) {
	s.Helper()
	got := s.sourcesOf(metric, from)
	for _, source := range want {
		has := got[slices.IndexFunc(got, func(g client.SourceReadings) bool { return g.Machine == source.Machine && g.Term == source.Term })]
		for _, run := range source.Runs {
			for _, t := range run.Times {
				stored := slices.ContainsFunc(has.Runs, func(r client.StoredRun) bool { return slices.Contains(r.Times, t) })
				inHole := slices.ContainsFunc(has.Gaps, func(g client.Gap) bool { return g.From <= t && t < g.To }) ||
					slices.ContainsFunc(has.Tails, func(h client.Tail) bool { return h.From <= t && (h.To == 0 || t < h.To) })
				if t >= from && (stored != (t >= horizon) || inHole == stored) {
					s.Fatalf("%s of %s, %d ms after the horizon: stored %v, in a hole %v", metric, source.Machine, t-horizon, stored, inHole)
				}
			}
		}
	}
}

func TestBackupsCarryTheHorizonsOfSingleStreams(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, m := inMemory(t), newMemory()
		facts := s.slowHistories(rand.New(rand.NewPCG(5, 6)))
		s.writeAll(facts[:len(facts)/2])
		s.night(m)
		s.writeAll(facts[len(facts)/2:])
		older, whole := backUp(t, s.Client), map[string][]client.SourceReadings{"load": s.sourcesOf("load", 0), nodeTarget: s.sourcesOf(nodeTarget, 0)}
		horizons := map[string]int64{nodeTarget: s.keepOf(nodeTarget, "100d")}
		night := s.night(afterFirstReadings(m, func() { horizons["load"] = s.keepOf("load", "50d") }))
		if s.keepOf("load", "forever") != horizons["load"] {
			t.Error("a horizon has moved back")
		}
		file := backUp(t, s.Client)
		fromFile, fromNight := inMemory(t).restore(file), inMemory(t).restoreNight(m, night)
		restored, err := Restore(t.Context(), s.Client, bytes.NewReader(older), quietly)
		if err != nil || restored.Saved != night.Readings || restored.Expired == 0 {
			t.Errorf("the archive keeps %d readings, and an older backup gave %+v, %v", night.Readings, restored, err)
		}
		for metric, horizon := range horizons {
			s.expectKept(metric, whole[metric], horizon, horizon)
			fromFile.expectKept(metric, whole[metric], 0, horizon)
			fromNight.expectKept(metric, whole[metric], 0, horizon)
		}
		fromFile.restore(older).expectKept("load", whole["load"], 0, 0)
	})
}

func TestARunThatCrossesAStreamsHorizonKeepsItsLaterReadings(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		s, start := inMemory(t), model.Floor(time.Now().UnixMilli(), model.Day)-9*model.Day
		s.declare(hourly("n1", "ayr", &start, 64))
		run := eights("n1", start, 24*8)
		horizon := s.keepOf(run.Metric, "2d")
		result, err := s.Write(t.Context(), &client.Write{Runs: []client.Run{eights("n1", start, 24), run}})
		if check(t, err); len(result.Refused) != 1 || *result.Refused[0].Run != 0 || result.Refused[0].Code != client.CodeExpired {
			t.Errorf("the verdict is %+v", result)
		}
		all := client.Selection{Metric: run.Metric, From: start, To: start + 8*model.Day}
		if _, err := s.Readings(t.Context(), all); !client.HasCode(err, client.CodeExpired) {
			t.Errorf("a question about expired time gave %v", err)
		}
		held, err := s.Readings(client.AsStored(t.Context()), all) // as a producer asks
		if check(t, err); held.Sources[0].Stored != (all.To-horizon)/model.Hour || held.Sources[0].Missing != (horizon-start)/model.Hour {
			t.Errorf("a producer is told %+v", held.Sources[0].Report)
		}
	})
}
