package backup

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func (f *fragile) jobsOn(s story, day int64, over string) *client.Answer {
	f.Helper()
	a, err := s.Query(f.Context(), client.Query{Metric: "jobs", Over: over, From: f.start + day*model.Day, To: f.start + (day+1)*model.Day})
	check(f, err)
	return a
}

func jobsAs(s client.Stream) map[string]client.Stream { return map[string]client.Stream{"jobs": s} }

func TestARestoreDoubtsNoPauseThatIsTrustedSince(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.declare(client.Machine{Name: "n1", Site: "ayr", Start: &f.start, Streams: jobsAs(client.Stream{Period: client.Hour, Hold: 6 * client.Hour})})
		f.load("n1", 0, 8)
		f.declare(client.Machine{Name: "n1", Term: 2, Since: new(f.start + model.Day), Streams: jobsAs(client.Stream{Hold: client.Hour})})
		f.take("n1", f.start, 25, f.start+model.Day, 8)
		f.take("n1", f.start, 26, f.start+model.Day+3*model.Hour, make([]float64, 24)...)
		older := backUp(f.T, f.Client)
		if f.jobsOn(f.story, 1, "").Complete {
			f.Fatal("the pause is not doubted")
		}
		f.declare(client.Machine{Name: "n1", TakeBack: []string{"jobs"}, Unaware: map[string][]client.Span{"jobs": {}}})
		newer := backUp(f.T, f.Client)
		for i, s := range []story{f.restore(older), inMemory(f.T).restore(newer, older), inMemory(f.T).restore(older, newer)} {
			if !f.jobsOn(s, 1, "").Complete {
				f.Errorf("archive %d doubts the pause again", i)
			}
		}
	})
}

func TestAnIntervalThatWasShortenedToThePeriodStaysShort(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.declare(client.Machine{Name: "n1", Site: "ayr", Start: &f.start, Streams: jobsAs(client.Stream{Period: client.Hour, Interval: 6 * client.Hour})})
		older := backUp(f.T, f.Client)
		f.declare(client.Machine{Name: "n1", Streams: jobsAs(client.Stream{Interval: client.Hour})})
		newer := backUp(f.T, f.Client)
		for i, s := range []story{f.restore(older), inMemory(f.T).restore(newer, older), inMemory(f.T).restore(older, newer, older)} {
			if a := f.jobsOn(s, 0, "sum"); a.Missing != 24 {
				f.Errorf("archive %d lacks up to %d readings", i, a.Missing)
			}
		}
	})
}

func TestAMachineThatOldDisksLackIsNotTakenForExpired(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		f.keepDays(7)
		f.copyDisks()
		f.declare(hourly("silent", "ayr", &f.start, 64))
		file := backUp(f.T, f.Client)
		f.goBack(true)
		restored, err := Options{}.Restore(f.Context(), f.Client, bytes.NewReader(file), quietly)
		if all := f.machines(); err != nil || len(restored.Revived) != 1 || len(all) != 2 || all[1].End != nil {
			f.Errorf("got %+v after %+v, %v", all, restored, err)
		}
	})
}

func TestATermThatHasExpiredStaysGone(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		older := backUp(f.T, f.Client)
		f.declare(client.Machine{Name: "n1", End: new(f.start + model.Day)})
		f.declare(client.Machine{Name: "n1", Term: 2, Since: new(time.Now().UnixMilli() - model.Day)})
		f.keepDays(7)
		waittest.Eventually(f.T, "the first term expires", func() bool { return len(f.machines()) == 1 })
		if all := f.restore(older).machines(); len(all) != 1 {
			f.Errorf("got %+v", all)
		}
	})
}

func TestAnOlderBackupFitsBeforeATargetThatHasTakenOver(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		older, seam := backUp(f.T, f.Client), f.start+model.Day
		target := client.Stream{Period: client.Minute, Start: &seam, Target: scraped(0, "jobs").Streams[nodeTarget].Target}
		f.declare(client.Machine{Name: "n1", Streams: jobsAs(client.Stream{End: &seam})})
		f.declare(client.Machine{Name: "n1", Term: 2, Since: &seam, Streams: map[string]client.Stream{nodeTarget: target}})
		since := seam + model.Day + model.Hour/2
		f.declare(client.Machine{Name: "n1", Term: 3, Since: &since, Site: "troon"})
		f.keepDays(7)
		newer := backUp(f.T, f.Client)
		for _, s := range []story{inMemory(f.T).restore(newer, older), inMemory(f.T).restore(older, newer)} {
			between, err := s.Query(f.Context(), client.Query{Metric: "jobs", Over: "sum", From: since - model.Hour/2, To: since})
			if a := f.jobsOn(s, 0, "sum"); err != nil || between.Complete || !a.Complete || a.Stored != 24 {
				f.Errorf("got %+v, and before the seam %+v, %v", a, between, err)
			}
		}
	})
}

func TestAReadingThatTheArchiveHasInAnotherEpochIsNoConflict(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.declare(hourly("n1", "ayr", &f.start, 64))
		f.take("n1", f.start, 1, f.start, 1, 2)
		older, later := backUp(f.T, f.Client), f.start+2*model.Hour
		f.take("n1", f.start, 3, later, 3, 4)
		write(f.T, f.Client, client.Write{Marks: []client.Mark{{Machine: "n1", Metric: "jobs", Epoch: f.start, Seq: 4, Through: f.start + model.Day}}})
		newer := backUp(f.T, f.Client)
		for _, last := range []float64{4, 5} {
			s := inMemory(f.T).restore(older)
			s.take("n1", later, 1, later, 3, last)
			restored, err := Restore(f.Context(), s.Client, bytes.NewReader(newer), quietly)
			if same := last == 4; (err == nil) != same || (restored.Saved == 4) != same {
				f.Errorf("beside a %v, got %+v, %v", last, restored, err)
			}
		}
	})
}

// swappedNames restores a backup of n1, and then one of an archive in which that is an alias beside another n1.
func (f *fragile) swappedNames(retired bool) error {
	f.load("n1", 0, 8)
	older, second := backUp(f.T, f.Client), inMemory(f.T)
	second.declare(hourly("n1", "troon", new(f.start+model.Hour), 64))
	second.told(Options{Merge: true, TwoMachines: []string{"n1"}}, older)
	if retired {
		second.declare(client.Machine{Name: second.names()[1], End: new(f.start + model.Day)})
	}
	if got := inMemory(f.T).restore(older, backUp(f.T, second.Client), older).machines(); len(byMachine(got)) != 2 || got[0].Site != "troon" ||
		retired != (got[len(got)-1].End != nil) {
		return fmt.Errorf("%d machines, and n1 is at %s", len(got), got[0].Site)
	}
	return nil
}

func TestAnOlderBackupSwapsNoNames(t *testing.T) {
	withFragile(t, func(f *fragile) { check(f, f.swappedNames(true)) })
}

func TestAnOlderBackupSwapsNoNamesOfMachinesThatRun(t *testing.T) {
	withFragile(t, func(f *fragile) { check(f, f.swappedNames(false)) })
}

func TestALimitIsTakenBackAgainUnlessSomebodyHasWidenedIt(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.declare(hourly("n1", "ayr", &f.start, 1000))
		first := backUp(f.T, f.Client)
		f.declare(hourly("n1", "ayr", &f.start, 1500))
		older := backUp(f.T, f.Client)
		f.declare(client.Machine{Name: "n1", TakeBack: []string{"jobs"}, Streams: jobsAs(client.Stream{Max: new(client.Float(64))})})
		newer := backUp(f.T, f.Client)
		if limit := *inMemory(f.T).restore(first, older, newer, older).machines()[0].Streams["jobs"].Max; limit != 64 {
			f.Errorf("the limit is %v", limit)
		}
		widened := inMemory(f.T).restore(older)
		widened.declare(hourly("n1", "ayr", &f.start, 2000))
		restored := restore(f.T, widened.Client, newer)
		if limit := *widened.machines()[0].Streams["jobs"].Max; limit != 2000 || !slices.Equal(restored.Wider, []string{"jobs of n1"}) {
			f.Errorf("the limit is %v after %+v", limit, restored)
		}
	})
}

func TestASuccessorsBackupFollowsThatOfItsOriginal(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		first := backUp(f.T, f.Client)
		second := backUp(f.T, inMemory(f.T).restore(first).Client)
		_, err := Options{}.Restore(f.Context(), inMemory(f.T).restore(first).Client, bytes.NewReader(second), quietly)
		check(f, err)
	})
}

func TestAnEarlierHistoryIsNoLostPause(t *testing.T) {
	withFragile(t, func(f *fragile) {
		shelf := newMemory()
		f.declare(hourly("n1", "ayr", &f.start, 64))
		f.night(shelf)
		f.declare(client.Machine{Name: "n1", Streams: jobsAs(client.Stream{History: new(f.start - 9*model.Day)})})
		f.night(shelf)
		f.expectPrune(shelf)
	})
}

func TestASourceThatDiedBeforeItsNamesHorizonIsSilentFromThen(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		older, shelf := backUp(f.T, f.Client), newMemory()
		check(f, f.SetRetention(f.Context(), wire.RetentionChange{Retention: "7d", Metric: new("jobs"), Confirm: true}))
		waittest.Eventually(f.T, "the days expire", func() bool { return f.status().HorizonOf("jobs") > 0 })
		time.Sleep(time.Minute) // of virtual time, in which the nodes delete them
		for i, s := range []story{inMemory(f.T).restore(backUp(f.T, f.Client)), inMemory(f.T).restoreNight(shelf, f.night(shelf))} {
			held, err := s.Readings(f.Context(), client.Selection{Metric: "jobs", From: f.start + 2*model.Day, To: f.start + 3*model.Day})
			if err != nil || held.Sources[0].Tails[0].From != f.start+model.Day {
				f.Errorf("archive %d has %+v, %v", i, held, err)
			}
			if a := f.jobsOn(s.restore(older), 0, "sum"); !a.Complete || a.Stored != 24 {
				f.Errorf("archive %d has %+v with the older backup", i, a)
			}
		}
	})
}

func TestPromQLCountsNoSplitMachineTwice(t *testing.T) {
	withFragile(t, func(f *fragile) {
		f.load("n1", 0, 8)
		fresh := &fragile{story: inMemory(f.T).restore(f.backUpAfter(1)), start: f.start}
		f.declare(client.Machine{Name: "n1", Term: 2, Since: new(f.start + model.Day), Streams: jobsAs(client.Stream{Hold: 12 * client.Hour})})
		f.load("n1", 1, 8)
		fresh.load("n1", 2, 8)
		fresh.told(Options{OneMachine: []string{"n1"}}, f.backUpAfter(2))
		var reply struct {
			Data struct {
				Result []struct {
					Value [2]any `json:"value"`
				} `json:"result"`
			} `json:"data"`
		}
		ask := func(query string, hour int64) (bounds []string, _ error) {
			question := url.Values{"query": {query}, "time": {fmt.Sprint((f.start + 2*model.Day + hour*model.Hour) / 1000)}}
			reply.Data.Result = nil
			err := fresh.Call(f.Context(), "GET", "/api/v1/query", question, nil, &reply)
			for _, bound := range reply.Data.Result {
				bounds = append(bounds, fmt.Sprint(bound.Value[1]))
			}
			return bounds, err
		}
		if bounds, err := ask("count(jobs)", 3); !slices.Equal(bounds, []string{"1", "2"}) {
			f.Errorf("while the other name's last reading is held, got %q, %v", bounds, err)
		}
		refusesAt := func(hour int64) {
			for _, query := range []string{"count(last_over_time(jobs[2d]))", "sum(avg_over_time(jobs[2d]))", "count(delta(jobs[2d]))"} {
				if bounds, err := ask(query, hour); !strings.Contains(fmt.Sprint(err), "count the machine twice") {
					f.Errorf("at hour %d, %s gives %q, %v", hour, query, bounds, err)
				}
			}
		}
		refusesAt(3)
		fresh.declare(client.Machine{Name: fresh.names()[1], End: new(f.start + 2*model.Day)})
		refusesAt(20)
		for _, query := range []string{"count(last_over_time(jobs[2h]))", "count(jobs)"} {
			if bounds, err := ask(query, 20); !slices.Equal(bounds, []string{"1"}) {
				f.Errorf("%s gives %q, %v", query, bounds, err)
			}
		}
	})
}

// backUpAfter returns a backup that says it was made after some of the days.
func (f *fragile) backUpAfter(days int64) []byte {
	return rewrite(f.T, backUp(f.T, f.Client), func(h *Header) { h.Began = f.start + days*model.Day }, nil)
}
