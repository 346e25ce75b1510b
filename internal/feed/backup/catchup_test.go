package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// The archive has begun a term with a short hold, while the producer went on feeding the backup's.
func TestFactsThatAreRestoredIntoALaterTermClaimNoNewPause(t *testing.T) {
	t.Parallel()
	for name, was := range map[string]client.Stream{
		"hold":   {Period: client.Minute, Hold: 6 * client.Minute},
		"period": {Period: 4 * client.Minute, Hold: 4 * client.Minute},
		"listed": {Period: client.Minute, Hold: 6 * client.Minute},
		"same":   {Period: client.Minute, Hold: client.Minute},
		"none":   {Period: client.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, fresh := newStory(t), newStory(t)
			old.declare(client.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]client.Stream{"jobs": was}})
			fresh.restore(backUp(t, old.Client))
			jobs := client.Stream{Period: client.Minute, Hold: client.Minute}
			term := client.Machine{Name: "m", Term: 2, Since: minuteAt(60), Streams: map[string]client.Stream{"jobs": jobs}}
			if name == "listed" { // it gets no former hold
				term.Site = "ayr"
			}
			fresh.declare(term)
			run := client.Run{Machine: "m", Metric: "jobs", Epoch: *minuteAt(60), Seq: 1, Time: *minuteAt(60), Step: 4 * client.Minute, Values: []float64{8, 8, 8, 8}}
			write(t, old.Client, client.Write{Runs: []client.Run{run}})
			if err := fresh.attempt(backUp(t, old.Client)); errors.Is(err, errUntrustedPauses) != (name == "none") || err != nil && name != "none" {
				t.Errorf("the restore gave %v", err)
			}
			if a := levelOf(t, fresh.Client, "m", 60, 72); a.Complete != (name == "same") {
				t.Errorf("got %+v", a)
			}
		})
	}
}

func TestARepeatedRestoreDoesNotTakeAStartThatLayAheadForExpired(t *testing.T) {
	t.Parallel()
	ahead := model.Ceil(time.Now().UnixMilli(), 60_000) + 300_000
	jobs := client.Stream{Period: client.Minute, Hold: 5 * client.Minute}
	old, fresh := newStory(t), newStory(t)
	fresh.expireBefore(20)
	fresh.declare(client.Machine{Name: "m", Site: "ayr", Streams: map[string]client.Stream{"jobs": jobs}})
	jobs.History = new(day(0))
	old.declare(client.Machine{Name: "m", Site: "ayr", Start: &ahead, Streams: map[string]client.Stream{"jobs": jobs}})
	write(t, old.Client, client.Write{Runs: []client.Run{{Machine: "m", Metric: "jobs", Epoch: day(25), Seq: 1, Time: day(25), Values: []float64{8}}}})
	file := backUp(t, old.Client)
	fresh.restore(file, file)
	listing, err := fresh.Machines(t.Context(), "")
	if check(t, err); len(listing.Machines) != 1 || listing.Machines[0].End != nil {
		t.Errorf("got %+v", listing.Machines)
	}
}

// The machine is off in the five minutes before a seam that only the archive has. Its next readings come in the last
// backup, whose mark after them conflicts with an epoch that an earlier one brought.
func TestARefusedMarkIsRestatedInTheTermOfItsTime(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	take := func(epoch, seq, minute int64, n int) {
		run := client.Run{Machine: "m", Metric: "jobs", Epoch: *minuteAt(epoch), Seq: seq, Time: *minuteAt(minute), Values: make([]float64, n)}
		write(t, old.Client, client.Write{Runs: []client.Run{run}})
		fresh.restore(backUp(t, old.Client))
	}
	jobs := client.Stream{Period: client.Minute, Hold: client.Minute}
	old.declare(client.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]client.Stream{"jobs": jobs}})
	take(0, 1, 0, 55)
	fresh.declare(client.Machine{Name: "m", Term: 2, Since: minuteAt(60), Labels: map[string]string{"rack": "7"}})
	write(t, old.Client, client.Write{Marks: []client.Mark{{Machine: "m", Metric: "jobs", Epoch: *minuteAt(65), Through: *minuteAt(70)}}})
	take(70, 1, 70, 10)
	take(0, 56, 60, 5)
	if a := levelOf(t, fresh.Client, "m", 55, 60); a.AtLeast != 0 {
		t.Errorf("before the seam: got %+v", a.Counts)
	}
	if a := levelOf(t, fresh.Client, "m", 60, 80); !a.Complete || a.Stored != 15 {
		t.Errorf("after the seam: got %+v", a.Counts)
	}
}

// The archive has a seam in a pause, and a mark soon after it. The last backup has forgotten the empty epoch that follows.
func TestAPauseAcrossTheArchivesSeamIsNoConflict(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	mark := func(epoch, seq, through int64) {
		write(t, old.Client, client.Write{Marks: []client.Mark{{Machine: "m", Metric: "jobs", Epoch: *minuteAt(epoch), Seq: seq, Through: *minuteAt(through)}}})
	}
	take := func(minute int64, n int) {
		run := client.Run{Machine: "m", Metric: "jobs", Epoch: *minuteAt(minute), Seq: 1, Time: *minuteAt(minute), Values: make([]float64, n)}
		write(t, old.Client, client.Write{Runs: []client.Run{run}})
	}
	catchUp := func() { restore(t, fresh.Client, backUp(t, old.Client)) }
	jobs := client.Stream{Period: client.Minute, Hold: client.Minute}
	old.declare(client.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]client.Stream{"jobs": jobs}})
	take(0, 20)
	catchUp()
	fresh.declare(client.Machine{Name: "m", Term: 2, Since: minuteAt(21), Labels: map[string]string{"rack": "7"}})
	mark(0, 20, 23)
	catchUp()
	mark(23, 0, 35)
	mark(35, 0, 37)
	take(42, 5)
	catchUp()
	mark(35, 0, 42)
	catchUp()
	if a := levelOf(t, fresh.Client, "m", 23, 47); !a.Complete || a.Stored != 5 {
		t.Errorf("got %+v", a.Counts)
	}
}
