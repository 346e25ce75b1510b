package backup

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// plannedStory returns an archive in which n1 has a reading ahead and a planned term that gives it an interval, and its backups
// from before that reading, and from before and after a reset. The machine began an hour before the reading.
func plannedStory(t *testing.T, ahead, since int64) (old story, oldest, older, newer []byte) {
	old = newStory(t)
	stream := client.Stream{Period: client.Second, Hold: client.Minute, Min: new(client.Float(0)), Max: new(client.Float(64))}
	old.declare(client.Machine{Name: "n1", Site: "ayr", Start: new(ahead - model.Hour), Streams: map[string]client.Stream{"jobs": stream}})
	old.declare(client.Machine{Name: "n1", Term: 2, Since: &since, Streams: map[string]client.Stream{"jobs": {Interval: client.Minute}}})
	old.readAt(ahead-model.Hour, 8)
	oldest = backUp(t, old.Client)
	old.readAt(ahead, 50)
	older = backUp(t, old.Client)
	check(t, old.ResetMachine(t.Context(), "n1"))
	return old, oldest, older, backUp(t, old.Client)
}

// readAt saves a reading of n1, in an epoch of its own.
func (s story) readAt(at int64, value float64) {
	s.Helper()
	write(s.T, s.Client, client.Write{Runs: []client.Run{{Machine: "n1", Metric: "jobs", Epoch: at, Seq: 1, Time: at, Values: []float64{value}}}})
}

func (s story) machines() []client.Machine {
	s.Helper()
	listing, err := s.Machines(s.Context(), "")
	check(s, err)
	return listing.Machines
}

func TestAPlannedTermIsNotJoinedWithThatOfAReset(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	planned := ahead + model.Day
	old, oldest, older, newer := plannedStory(t, ahead, planned)
	want := old.machines()
	for _, s := range []story{newStory(t).restore(newer), old} {
		if got := s.restore(older).machines(); !reflect.DeepEqual(got, want) {
			t.Errorf("got  %+v\nwant %+v", got, want)
		}
	}
	split := newStory(t).restore(oldest, newer)
	split.readAt(ahead+1000, 10) // its producer carries on
	for _, m := range split.machines() {
		if m.Streams["jobs"].Interval == client.Minute && *m.Since != planned {
			t.Errorf("oldest first, term %d of %s has the planned interval from %d on", m.Term, m.Name, *m.Since)
		}
	}
}

func TestAnOlderBackupUndoesNoResetInAPlannedTerm(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	old, _, older, newer := plannedStory(t, ahead, ahead-5000)
	for _, s := range []story{newStory(t).restore(newer), old} {
		restored, err := Options{}.Restore(t.Context(), s.Client, bytes.NewReader(older), quietly)
		if check(t, err); restored.Saved != 1 || restored.Expired != 0 {
			t.Errorf("got %+v", restored)
		}
		s.expectUnknownAt(ahead)
		s.readAt(ahead, 10)
	}
}

func TestANewerBackupRetractsWhatAResetHasDroppedFromAPlannedTerm(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	_, _, older, newer := plannedStory(t, ahead, ahead-5000)
	newStory(t).restore(older, newer).expectUnknownAt(ahead)
}

func TestANewerBackupRetractsNothingOfAPlannedTermWithoutAReset(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	old, _, _, empty := plannedStory(t, ahead, ahead-5000)
	old.readAt(ahead, 10)
	one := backUp(t, old.Client)
	write(t, old.Client, client.Write{Runs: []client.Run{
		{Machine: "n1", Metric: "jobs", Epoch: ahead, Seq: 2, Time: ahead + 5000, Values: []float64{11}},
		{Machine: "n1", Metric: "jobs", Epoch: ahead, Seq: 5, Time: ahead + 20_000, Values: []float64{12}},
	}})
	three := backUp(t, old.Client)
	if got, want := newStory(t).restore(empty, one, three, backUp(t, old.Client)).machines(), old.machines(); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestAPlannedTermKeepsItsReadingsIfNothingLaterIsKnown(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	_, _, older, _ := plannedStory(t, ahead, ahead-5000)
	fresh := newStory(t)
	for range 2 {
		if restored := restore(t, fresh.Client, older); restored.Saved != 2 {
			t.Errorf("got %+v", restored)
		}
	}
}
