package backup

import (
	"os"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// waitsFrom returns a machine whose readings wait from some time to its start.
func waitsFrom(waiting, start int64) client.Machine {
	m := hourly("n1", "ayr", &start, 64)
	jobs := m.Streams["jobs"]
	jobs.Waiting = &waiting
	m.Streams["jobs"] = jobs
	return m
}

// The sample is by f8b9c46, which left the tails of waiting time out. Its n1 waits for the day before its start.
func TestWaitingTimeThatABackupLeftOutStaysOpen(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile("testdata/format2-waiting.backup")
	check(t, err)
	const waiting = 1_700_006_400_000
	fresh := newStory(t).restore(file)
	a, err := fresh.Query(t.Context(), client.Query{Metric: "jobs", Over: "avg", From: waiting, To: waiting + model.Day})
	if check(t, err); a.Complete {
		t.Errorf("the time that waits is complete: %+v", a.Series)
	}
	fresh.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {History: new(int64(waiting))}}})
	run := eights("n1", waiting, 24)
	run.Epoch = waiting
	write(t, fresh.Client, client.Write{Runs: []client.Run{run}})
}

func TestAWaitWithinOneSlotOfALaterTermClosesNoHole(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.declare(waitsFrom(day(0), day(0)+int64(client.Hour)))
	old.declare(client.Machine{Name: "n1", Term: 2, Since: new(day(1)), Streams: map[string]client.Stream{"jobs": {Period: 2 * client.Hour}}})
	old.relabel("n1", 3, 2)
	run := eights("n1", day(3), 1)
	run.Epoch = day(3)
	write(t, old.Client, client.Write{Runs: []client.Run{run}})
	fresh := newStory(t).restore(backUp(t, old.Client))
	for n := range 4 {
		fresh.expect("", n, old.total("", n))
	}
}

func TestReadingsThatWaitedInAnOlderBackupWaitInNoOtherTime(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.declare(waitsFrom(day(0), day(1)))
	older := old.backUpOn(2)
	old.declare(client.Machine{Name: "n1", End: new(day(2)), Streams: map[string]client.Stream{"jobs": {History: new(day(0))}}})
	old.relabel("n1", 2, 4)
	old.expect("", 3, off)
	inBothOrders(t, older, old.backUpOn(5), func(s story) { s.expect("", 3, off) })
	old.restore(older).expect("", 3, off)
}

// The sample is by f8b9c46. Its n1 waits for the day before its start, and for the day before its second term, which
// that version did not list then.
func TestTimeBetweenTermsThatABackupSaysNothingOfStaysOpen(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile("testdata/format2-two-waits.backup")
	check(t, err)
	const between = 1_700_006_400_000 + 3*model.Day
	a, err := newStory(t).restore(file).Query(t.Context(), client.Query{Metric: "jobs", From: between, To: between + model.Day})
	if check(t, err); a.Complete {
		t.Errorf("the time that waits is complete: %+v", a.Series)
	}
}

func TestAGapInWaitingTimeStaysOpen(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 1)
	old.declare(client.Machine{Name: "n1", End: new(day(1))})
	old.declare(client.Machine{Name: "n1", Term: 2, Since: new(day(2)), Streams: map[string]client.Stream{"jobs": {Waiting: new(day(1))}}})
	write(t, old.Client, client.Write{Marks: []client.Mark{{Machine: "n1", Metric: "jobs", Epoch: day(1), Seq: 25, Through: day(3)}}})
	old.write("n1", 3, 3, 4)
	fresh := newStory(t).restore(backUp(t, old.Client))
	for n, want := range []string{"8..8 of 24", "0..64 of 0", "0..64 of 0", "8..8 of 24"} {
		old.expect("", n, want)
		fresh.expect("", n, want)
	}
}
