package backup

import (
	"bytes"
	"context"
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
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

// begunStory returns an archive in which n1's second term has begun, and a backup that says it is from just before that.
func begunStory(t *testing.T, since int64) (old story, older []byte) {
	old = newStory(t)
	stream := client.Stream{Period: client.Second, Hold: client.Minute, Min: new(client.Float(0)), Max: new(client.Float(64))}
	old.declare(client.Machine{Name: "n1", Site: "ayr", Start: new(since - model.Hour), Streams: map[string]client.Stream{"jobs": stream}})
	old.declare(client.Machine{Name: "n1", Term: 2, Since: &since, Labels: map[string]string{"rack": "b"}})
	old.readAt(since-model.Hour, 8)
	return old, rewrite(t, backUp(t, old.Client), func(h *Header) { h.Began = since - 5000 }, nil)
}

func TestANewerBackupRetractsOnlyWhatContradictsIt(t *testing.T) {
	t.Parallel()
	since := model.Floor(time.Now().UnixMilli(), 1000) - 60_000
	old, older := begunStory(t, since)
	empty := backUp(t, old.Client)
	old.readAt(since, 10)
	newer := backUp(t, old.Client)
	for _, file := range [][]byte{empty, newer} {
		fresh := newStory(t).restore(older)
		fresh.readAt(since, 10) // its producer is back
		fresh.readAt(since+20_000, 11)
		for _, m := range fresh.restore(file).machines() {
			if len(m.Retracted) > 0 {
				t.Errorf("term %d has %v retracted", m.Term, m.Retracted)
			}
		}
	}
	fresh := newStory(t).restore(older)
	fresh.readAt(since, 50)
	if fresh.attempt(newer) == nil {
		t.Error("two values in one slot pass")
	}
	fresh.expectUnknownAt(since)
}

// withoutReadings is a link that fails when readings are asked for.
type withoutReadings struct{ cancel func() }

func (w withoutReadings) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/readings" {
		w.cancel()
		return nil, context.Canceled
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestARepeatedRestoreRetractsWhatAnInterruptedOneHasNot(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	_, _, older, newer := plannedStory(t, ahead, ahead-5000)
	cluster := nodetest.Start(t, 3)
	fresh := story{t, cluster.Client()}.restore(older)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c, err := client.New(client.Config{URLs: []string{cluster.URL(0)}, Transport: withoutReadings{cancel}})
	check(t, err)
	defer c.Close()
	if _, err := Restore(ctx, c, bytes.NewReader(newer), quietly); err == nil {
		t.Fatal("the restore was not interrupted")
	}
	fresh.restore(newer).expectUnknownAt(ahead)
	fresh.restore(older).expectUnknownAt(ahead)
	state, err := fresh.CurrentCluster(t.Context())
	check(t, err)
	file, err := newFileReader(bytes.NewReader(newer))
	if check(t, err); state.Lineage.Histories[0].Newest != file.header.backup() {
		t.Errorf("the newest backup is %+v", state.Lineage.Histories[0].Newest)
	}
}

func TestATermThatEndsBetweenTwoRestoresKeepsItsReadings(t *testing.T) {
	t.Parallel()
	since := model.Floor(time.Now().UnixMilli(), 1000) - 60_000
	old, older := begunStory(t, since)
	old.readAt(since, 10)
	fresh := newStory(t).restore(older)
	fresh.declare(client.Machine{Name: "n1", Term: 3, Since: new(since + 30_000), Labels: map[string]string{"rack": "c"}})
	for _, m := range fresh.restore(backUp(t, old.Client)).machines() {
		if len(m.Retracted) > 0 {
			t.Errorf("term %d has %v retracted", m.Term, m.Retracted)
		}
	}
}
