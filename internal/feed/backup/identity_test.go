package backup

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

const once, unknown, off = "8..8 of 24", "0..64 of 0", "off"

func unheld(name string, start *int64) client.Machine {
	m := hourly(name, "ayr", start, 64)
	m.Streams["jobs"] = client.Stream{Period: client.Hour, Min: new(client.Float(0)), Max: new(client.Float(64))}
	return m
}

func relabelledBetweenBackups(t *testing.T) (monday, tuesday []byte) {
	old := newStory(t)
	old.run("n1", 0, 1)
	monday = old.backUpOn(1)
	old.relabel("n1", 2, 2)
	old.write("n1", 0, 1, 4)
	return monday, old.backUpOn(4)
}

func TestTwoBackupsBehindAnAgentCountOnceAndKeepItsLabels(t *testing.T) {
	t.Parallel()
	monday, tuesday := relabelledBetweenBackups(t)
	fresh, again := newStory(t), hourly("n1", "ayr", nil, 64)
	again.Term = 2
	fresh.declare(again)
	fresh.restore(monday, tuesday)
	fresh.expect("", 0, once)
	fresh.expect(`rack="2"`, 3, once)
	if listing, err := fresh.Machines(t.Context(), `rack="2"`); err != nil || listing.Machines[0].End != nil || len(fresh.names()) != 1 {
		t.Errorf("the label has %+v, %v, of %q", listing, err, fresh.names())
	}
}

func TestTermsThatNoLongerFitCountOnce(t *testing.T) {
	t.Parallel()
	monday, tuesday := relabelledBetweenBackups(t)
	fresh := newStory(t)
	fresh.declare(hourly("n1", "ayr", new(day(5)), 64))
	fresh.write("n1", 5, 5, 6)
	fresh.restore(monday).expectClashes(Options{}, tuesday, Overtaken, "n1")
	fresh.told(asOne, tuesday)
	fresh.restore(tuesday, monday)
	fresh.write("n1", 0, 3, 4) // the producer repeats what it has, under the name that it knows
	next := newStory(t).restore(backUp(t, fresh.Client), tuesday, monday)
	for _, s := range []story{fresh, next} {
		s.expect("", 0, once)
		s.expect("", 1, "8..10 of 24") // its last reading would be held into the other name's time
		s.expect(`rack="2"`, 3, once)
		if got := s.total("", 3); got[:5] != "8..72" {
			t.Errorf("the day that both names have is %s", got)
		}
	}
}

func TestARestoreGoesWhereItWentBefore(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.declare(unheld("n1", new(day(0))))
	old.write("n1", 0, 0, 1)
	file := old.backUpOn(1)
	fresh.declare(unheld("n1", nil))
	fresh.restore(file).declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {Hold: client.Hour}}})
	fresh.restore(file).expect("", 0, once)
}

func TestANamesakeWithTheSameHistoryIsNotAddedToIt(t *testing.T) {
	t.Parallel()
	old, fresh, other := newStory(t), newStory(t), hourly("n1", "ayr", nil, 64)
	old.run("n1", 0, 1)
	other.Labels = map[string]string{"rack": "7"}
	file := backUp(t, old.Client)
	fresh.declare(other)
	fresh.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {History: new(day(0))}}})
	fresh.write("n1", 0, 0, 1)
	for range 2 {
		if _, clashes := errors.AsType[*ClashError](fresh.attempt(file)); !clashes {
			t.Error("they were taken for one, or for two")
		}
		fresh.expect("", 0, once)
	}
	fresh.told(Options{OneMachine: []string{"n1"}}, file)
	fresh.expect("", 0, "8..72 of 48")
}

func TestARenamedMachineEndsOnlyWhereABackupSaysSo(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.run("n1", 0, 1)
	monday := old.backUpOn(1)
	old.write("n1", 0, 1, 2)
	old.declare(client.Machine{Name: "n1", End: new(day(2))})
	fresh.declare(hourly("n1", "troon", new(day(5)), 64))
	fresh.told(asTwo, monday)
	fresh.expect(`site="ayr"`, 6, unknown)
	fresh.restore(old.backUpOn(3)).expect(`site="ayr"`, 1, once)
	fresh.expect(`site="ayr"`, 6, off)
}

func TestBackupsMergeOverATermThatNeitherHas(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 1)
	first := old.backUpOn(1)
	old.relabel("n1", 2, 2)
	old.write("n1", 0, 1, 3)
	second := old.backUpOn(3)
	old.relabel("n1", 3, 4)
	old.write("n1", 0, 3, 9)
	old.expireBefore(6)
	inBothOrders(t, first, old.backUpOn(9), func(s story) {
		s.expect("", 0, once)
		s.expect(`machine="n1"`, 2, unknown)
		s.expect(`rack="3"`, 8, once)
		s.restore(second).expect(`rack="2"`, 2, once)
		s.expect("", 2, once)
	})
}

func TestTheLaterMachineOfANameHasIt(t *testing.T) {
	t.Parallel()
	old, later := newStory(t), hourly("n1", "ayr", new(day(7)), 64)
	old.run("n1", 0, 1)
	january := old.backUpOn(1)
	old.declare(client.Machine{Name: "n1", End: new(day(1))})
	old.expireBefore(6)
	later.Labels = map[string]string{"gpu": "l4"}
	old.declare(later)
	old.write("n1", 7, 7, 8)
	inBothOrders(t, january, old.backUpOn(8), func(s story) {
		s.expect("", 0, once)
		s.expect("", 7, once)
		s.expect(`machine="n1"`, 7, once)
	})
}

func TestAMachineThatHasExpiredStaysGone(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 9)
	old.run("n2", 0, 1)
	january := backUp(t, old.Client)
	old.declare(client.Machine{Name: "n2", End: new(day(1))})
	old.expireBefore(6)
	inBothOrders(t, january, backUp(t, old.Client), func(s story) { s.expect("", 8, once) })
	_, err := Options{}.Restore(t.Context(), old.Client, bytes.NewReader(january), quietly)
	check(t, err)
	old.expect("", 8, once)
}

func TestNothingCarriesOverFromOneBackupIntoAnother(t *testing.T) {
	t.Parallel()
	old, m := newStory(t), hourly("n1", "ayr", new(day(0)), 64)
	m.Streams["queue"] = client.Stream{Period: client.Hour}
	old.declare(m)
	january := old.backUpOn(1)
	old.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"queue": {End: new(day(1))}}})
	old.declare(client.Machine{
		Name: "n1", Term: 2, Since: new(day(2)), Streams: map[string]client.Stream{"jobs": {Max: new(client.Float(math.Inf(1)))}},
	})
	old.expireBefore(6)
	inBothOrders(t, january, old.backUpOn(9), func(s story) {
		for _, s := range []story{s, newStory(t).restore(backUp(t, s.Client))} {
			s.expect("", 8, "0..+Inf of 0")
			if listing, err := s.Machines(t.Context(), ""); err != nil || len(listing.Machines[1].Streams) != 1 {
				t.Errorf("got %+v, %v", listing, err)
			}
		}
	})
}

func TestANewerBackupsHoldVouchesForNoOlderPause(t *testing.T) {
	t.Parallel()
	old, late := newStory(t), eights("n1", day(2), 7*24)
	old.declare(unheld("n1", new(day(0))))
	late.Seq = 25
	write(t, old.Client, client.Write{Runs: []client.Run{eights("n1", day(0), 24), late}})
	fresh := newStory(t).restore(old.backUpOn(9))
	old.expireBefore(6)
	old.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {Hold: client.Hour}}})
	err := fresh.attempt(old.backUpOn(10))
	a, queryErr := fresh.Query(t.Context(), client.Query{Metric: "jobs", From: day(1), To: day(2)})
	if check(t, queryErr); err == nil || a.Complete {
		t.Errorf("got %+v after %v", a, err)
	}
}

func TestARestoreAdmitsNoDouble(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	for s, start := range map[story]int64{old: day(1), fresh: day(5)} {
		m := hourly("n1", "ayr", &start, 64)
		stream := m.Streams["jobs"]
		stream.Waiting = new(day(0))
		m.Labels, m.Streams["jobs"] = map[string]string{spool.MaybeDoubleLabel: "true"}, stream
		s.declare(m)
	}
	listing, err := fresh.restore(old.backUpOn(2)).Machines(t.Context(), "")
	if check(t, err); len(listing.Machines) != 1 || listing.Machines[0].Streams["jobs"].History != nil {
		t.Errorf("got %+v", listing.Machines)
	}
}

func TestABackupOfARecoveredArchiveRestores(t *testing.T) {
	t.Parallel()
	old, fresh, slow := newStory(t), newStory(t), hourly("n1", "ayr", new(day(0)), 64)
	slow.Streams["jobs"] = client.Stream{Period: 4 * client.Hour}
	old.declare(slow, hourly("n2", "ayr", new(day(0)), 64))
	quick := hourly("n1", "ayr", nil, 64)
	quick.Term, quick.Since = 2, new(day(1))
	old.declare(quick)
	old.write("n1", 1, 1, 2)
	quick.Start, quick.Since = new(day(5)+model.Hour), new(day(5)+model.Hour) // on no boundary of the first period
	fresh.declare(quick)
	fresh.restore(old.backUpOn(2))
	newStory(t).restore(backUp(t, fresh.Client)).expect(`machine="n1"`, 1, once)
}

func TestATermThatIsHeldBeyondTheHorizonIsRestored(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.run("n1", 5, 7)
	old.run("n2", 5, 6)
	old.declare(client.Machine{Name: "n2", End: new(day(6))})
	fresh.expireBefore(6)
	if names := fresh.restore(old.backUpOn(7)).names(); !slices.Contains(names, "n2") {
		t.Errorf("the archive has %q", names)
	}
}

func TestClosedWaitingTimeStaysClosed(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 2, 3)
	old.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {Waiting: new(day(0))}}})
	write(t, old.Client, client.Write{Marks: []client.Mark{{Machine: "n1", Metric: "jobs", Epoch: day(0), Through: day(1)}}})
	fresh := newStory(t).restore(old.backUpOn(3))
	fresh.expect("", 0, off)
	fresh.expect("", 1, unknown)
}

func TestARetractionInALongSlotRestores(t *testing.T) {
	t.Parallel()
	old, m := newStory(t), hourly("n1", "ayr", new(day(0)), 64)
	for metric, days := range map[string]client.Duration{"a": 359, "b": 365} { // one has days of its slot to run
		m.Streams[metric] = client.Stream{Period: days * client.Day}
	}
	today := []client.Span{{From: day(29), To: day(30) + 1}}
	m.Feeder = "agent"
	m.Retracted = map[string][]client.Span{"a": today, "b": today}
	old.declare(m)
	fresh := newStory(t).restore(backUp(t, old.Client))
	fresh.declare(client.Machine{Name: m.Name, Feeder: m.Feeder}) // its agent connects
	got, err := fresh.Machines(t.Context(), "")
	want, wantErr := old.Machines(t.Context(), "")
	if check(t, errors.Join(err, wantErr)); !reflect.DeepEqual(got.Machines, want.Machines) {
		t.Errorf("got %+v, want %+v", got.Machines, want.Machines)
	}
}
