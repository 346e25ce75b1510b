package spool_test

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/wire"
)

func (r *recovery) relabel(term int, slot int64, gpu string) {
	r.amend(client.Machine{Term: term, Since: r.at(slot), Labels: map[string]string{"gpu": gpu}})
}

// fedByAnother has another producer save a reading of n1.
func (r *recovery) fedByAnother(slot int64) { r.feed("jobs", slot) }

func (r *recovery) feed(metric string, slot int64) {
	run := client.Run{Machine: "n1", Metric: metric, Belief: client.Belief{Hold: period}}
	run.Extend(*r.at(slot), 1, *r.at(slot), 7)
	result, err := r.archive.Write(r.Context(), &client.Write{Runs: []client.Run{run}})
	r.must(err)
	r.must(result.Err())
}

// admitDisplaced waits for some stand-ins that have an end, restarts the spool, and admits them.
func (r *recovery) admitDisplaced(n int) {
	if !r.writeToken {
		return
	}
	var entries []client.Machine
	waittest.Eventually(r, "the stand-ins", func() bool {
		entries = nil
		listing, err := r.archive.Machines(r.Context(), `{stands_for="n1"}`)
		for i := 0; err == nil && i < len(listing.Machines); i++ {
			m := listing.Machines[i]
			if from := m.Streams["jobs"].Waiting; from != nil && m.End != nil && *m.End > *from {
				for metric := range m.Streams {
					m.Streams[metric] = client.Stream{History: from}
				}
				entries = append(entries, client.Machine{Name: m.Name, Streams: m.Streams})
			}
		}
		return len(entries) == n
	})
	r.expectNoneDropped()
	r.Stop()
	r.Forwarder = feedtest.Forward(r, r.cfg, r.producer)
	_, err := r.archive.Declare(r.Context(), client.Declaration{Backdate: true, Machines: entries})
	r.must(err)
}

func (r *recovery) expectNoneDropped() {
	if _, dropped := r.Status(); dropped > 0 {
		r.Fatalf("%d readings were dropped", dropped)
	}
}

func TestUnsavedReadingsOutlastATermThatCannotBeGivenBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile func(*recovery)
		// later is the label of the machine itself in slot 7, if the spool can have that saved without anybody's help.
		later string
	}{
		"another producer feeds it":   {meanwhile: func(r *recovery) { r.fedByAnother(2) }},
		"an administrator changes it": {func(r *recovery) { r.relabel(2, 6, "h100") }, "h100"},
		"and changes it again":        {func(r *recovery) { r.relabel(2, 6, "t4"); r.relabel(3, 7, "h100") }, "h100"},
		"an administrator retires it": {meanwhile: func(r *recovery) { r.amend(client.Machine{End: r.at(6)}) }},
	} {
		for _, writeToken := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", write token ", writeToken), func(t *testing.T) {
				t.Parallel()
				r := newRecovery(t, false, writeToken)
				r.relabel(2, 2, "a100")
				r.relabel(3, 4, "l4")
				r.relists(2)
				r.cutOff(3)
				r.cutOff(4)
				r.lose(func() { c.meanwhile(r) })
				if c.later != "" {
					r.take(r.Forwarder, "n1", *r.at(7))
					r.expectUnder(c.later, 7, 1, 0)
				}
				r.admitDisplaced(2)
				r.expectUnder("a100", 3, 1, 0)
				r.expectUnder("l4", 4, 1, 0)
				r.expectUnder("a100", 2, 1, 0)
				r.expectUnder("", 3, 0, 1)
				r.expectUnder("", 4, 0, 1)
				r.Drained()
				r.expectNoneDropped()
			})
		}
	}
}

func TestAWaitForLostTermsEndsOnceTheyCannotBeGivenBack(t *testing.T) {
	t.Parallel()
	r := newRecovery(t, false, true)
	r.link.RefusesBackdating.Store(true)
	r.relabel(2, 2, "a100")
	r.relabel(3, 4, "l4")
	r.relists(2)
	r.cutOff(3)
	r.lose()
	r.expectUnder("l4", 4, 0, 1)
	r.fedByAnother(2)
	r.admitDisplaced(2)
	r.expectUnder("a100", 3, 1, 0)
}

func TestADisplacedReadingNeverCountsBesideAnothersOfItsMachine(t *testing.T) {
	t.Parallel()
	r := newRecovery(t, true, true)
	r.cfg.Replaces = true
	r.relabel(2, 2, "l4")
	r.relists(2)
	r.cutOff(3)
	r.lose(func() { r.fedByAnother(3); r.fedByAnother(4) })
	r.admitDisplaced(1)
	r.expectUnder("l4", 3, 1, 0)
	r.vouch()
	for slot, want := range map[int64]float64{3: 40, 4: 7} {
		a, err := r.archive.Query(t.Context(), client.Query{Metric: "jobs", From: *r.at(slot), To: *r.at(slot + 1), Over: "sum"})
		if r.must(err); a.Complete || a.Series[0].Observed[0] != want {
			t.Errorf("slot %d: got %+v, want %v and incomplete", slot, a, want)
		}
	}
}

func (r *recovery) vouch() {
	_, err := r.archive.Declare(r.Context(), client.Declaration{
		Backdate: true, Machines: []client.Machine{}, Confirmed: []client.Span{{To: client.MaxTime}},
	})
	r.must(err)
}

func TestQuestionsByLabelsWaitForThoseThatAnEarlierReleaseForgot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, meanwhile, mend func(*recovery) }{
		"one change": {func(*recovery) {}, func(*recovery) {}, func(r *recovery) { r.relabel(2, 2, "l4") }},
		"one that was undone": {
			func(r *recovery) { r.relabel(3, 5, "") }, func(*recovery) {},
			func(r *recovery) { r.relabel(2, 2, "l4"); r.relabel(3, 5, "") },
		},
		"another producer feeds it": {func(*recovery) {}, func(r *recovery) { r.fedByAnother(4) }, func(r *recovery) { r.relabel(2, 6, "l4") }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecovery(t, false, false)
			r.relabel(2, 2, "l4")
			c.before(r)
			r.relists(2)
			r.cutOff(3)
			downgrade(t, r.cfg, r.terms()[len(r.terms())-1])
			r.lose(func() { c.meanwhile(r) })
			r.vouch()
			ask := func(match string, by ...string) error {
				_, err := r.archive.Query(t.Context(), client.Query{Metric: "jobs", From: *r.at(3), To: *r.at(4), Match: match, By: by})
				return err
			}
			waittest.Eventually(t, "refusals", func() bool {
				return client.HasCode(ask(`{gpu="l4"}`), wire.CodeExpired) && client.HasCode(ask("", "gpu"), wire.CodeExpired)
			})
			r.must(ask(`{site="ayr"}`, "site"))
			c.mend(r)
			r.expectUnder("l4", 3, 1, 0)
			waittest.Eventually(t, "an answer", func() bool { return ask(`{gpu="l4"}`) == nil })
		})
	}
}

func TestAnEarlierReleasesSpoolLearnsTheLabelsOfIdleMachines(t *testing.T) {
	t.Parallel()
	r := newRecovery(t, false, false)
	r.relabel(2, 2, "l4")
	r.relists(2)
	r.Stop()
	downgrade(t, r.cfg, r.terms()[1])
	r.Forwarder = feedtest.Forward(t, r.cfg, r.producer)
	r.take(r.Forwarder, "busy", *r.at(3))
	r.Drained()
	r.lose()
	r.take(r.Forwarder, "n1", *r.at(3))
	r.expectUnder("l4", 3, 1, 0)
}

func TestAStandInIsNotHeldIntoItsMachinesNextTerm(t *testing.T) {
	t.Parallel()
	r := newRecovery(t, false, false)
	r.amend(client.Machine{Term: 2, Since: r.at(2), Labels: map[string]string{"gpu": "l4"}, Streams: longHold})
	r.relists(2)
	r.cutOff(5)
	r.lose(func() { r.relabel(2, 6, "h100") })
	r.expectUnder("l4", 2, 1, 0)
	r.Drained()
	a, err := r.archive.Query(t.Context(), client.Query{
		Metric: "jobs", Match: `{gpu="l4"}`, Across: "count", Then: "max", From: *r.at(6), To: *r.at(7), Partial: true,
	})
	if r.must(err); a.Series[0].Lower[0] > 0 {
		t.Errorf("after its end, the stand-in counts as %+v", a.Series[0])
	}
}
