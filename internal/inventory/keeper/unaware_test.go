package keeper

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestUnawareSpansAreDeclaredWhileTheTimeIsInDoubt(t *testing.T) {
	t.Parallel()
	c, ahead := withClocks(t)
	n := c.node("n1")
	c.await("all features are on", func() bool { return n.Current().Features >= placement.CheckedFeatures })
	c.declare("n1", "m")
	for i := range ahead {
		ahead[i].Store(int64(24 * time.Hour))
	}
	for _, name := range c.running() {
		c.await("the time is in doubt", func() bool { return c.node(name).doubt() != nil })
	}
	s := n.Current().Machine("m").Streams[0]
	spans := map[string][]wire.Span{n.Current().MetricName(s.Metric): {{From: s.Start, To: s.Start + s.Period}}}
	if err := n.Amend(t.Context(), []wire.Machine{{Name: "m", Unaware: spans}}); err != nil {
		t.Error(err)
	}
	if err := n.Amend(t.Context(), []wire.Machine{{Name: "m", Unaware: spans, Retracted: spans}}); !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("with a retraction: got %v", err)
	}
}

func TestOnlyWhatIsAHoleOnceQuestionsWaitIsDeclaredUnaware(t *testing.T) {
	t.Parallel()
	var blind atomic.Bool
	c := formed(t, 3, func(cfg *Config) {
		cfg.Holes = func(_ context.Context, s *inventory.Snapshot, entries []wire.Machine) ([]wire.Machine, error) {
			metric := s.MetricName(s.Machine("m").Streams[0].Metric)
			span := entries[0].Unaware[metric][0]
			if !s.Undecided(metric, nil, span.From+1) || s.Undecided(metric, nil, span.From) {
				t.Errorf("at the look for %+v, the intent is %+v", span, s.Intent())
			}
			if blind.Load() {
				return nil, errors.New("the shard is down")
			}
			span.From += model.Hour
			return []wire.Machine{{Name: "m", Unaware: map[string][]wire.Span{metric: {span}}}}, nil
		}
	})
	n := c.node("n1")
	c.await("all features are on", func() bool { return n.Current().Features >= placement.CheckedFeatures })
	c.declare("n1", "m")
	s := n.Current().Machine("m").Streams[0]
	entries := []wire.Machine{{Name: "m", Unaware: map[string][]wire.Span{
		n.Current().MetricName(s.Metric): {{From: s.Start, To: s.Start + 2*model.Hour}},
	}}}
	blind.Store(true)
	err := n.Amend(t.Context(), entries)
	if now, _ := n.Refresh(t.Context()); !wire.HasCode(err, wire.CodeUnavailable) || now.Intent() != nil || now.Machine("m").Streams[0].Corrected != nil {
		t.Fatalf("without a look: got %v, and the intent %+v", err, now.Intent())
	}
	blind.Store(false)
	if err := n.Amend(t.Context(), entries); err != nil {
		t.Fatal(err)
	}
	now, want := n.Current(), []model.Span{{From: s.Start + model.Hour, To: s.Start + 2*model.Hour}}
	if got := now.Machine("m").Streams[0].Corrected; got == nil || !slices.Equal(got.Doubted, want) || now.Intent() != nil {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAnUpgradeDoubtsAShortenedHoldOnlyOnceTheTimeIsKnown(t *testing.T) {
	t.Parallel()
	const stop = 24 * time.Hour
	c := formed(t, 3, func(cfg *Config) {
		cfg.features = featureRange{placement.OldestFeatures, placement.FirstFeatures}
		cfg.Now = func() time.Time { return time.Now().Add(-stop) }
	})
	start := model.Floor(time.Now().UnixMilli(), model.Day) - 3*model.Day
	for _, m := range []wire.Machine{
		{Name: "m", Site: "ayr", Start: &start, Streams: map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Hour}}},
		{Name: "m", Term: 2, Since: new(start + model.Hour), Streams: map[string]wire.Stream{"jobs": {Hold: wire.Minute}}},
	} {
		if _, err := c.node("n1").Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{m}}); err != nil {
			t.Fatal(err)
		}
	}
	names := c.running()
	for _, name := range names {
		c.kill(name)
	}
	c.adjust = nil
	for _, name := range names {
		c.start(name)
	}
	n := c.node("n1")
	c.await("a node leads", func() bool {
		return slices.ContainsFunc(names, func(name string) bool { return c.node(name).leader.Load() != nil })
	})
	time.Sleep(2 * surveyIdle) // for the leader to hear that all are upgraded
	c.await("the clocks are confirmed", func() bool { return n.ConfirmClock(t.Context(), time.Now().UnixMilli()) == nil })
	c.await("all features are on", func() bool { return n.Current().Features >= placement.CheckedFeatures })
	spans, now := n.Current().Machine("m").Streams[0].Doubted(), time.Now().UnixMilli()
	if len(spans) != 1 || spans[0].To < now || spans[0].To > now+model.Hour {
		t.Errorf("at %d, %v is doubted", now, spans)
	}
}
