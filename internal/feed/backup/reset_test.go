package backup

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// resets is an archive in which each machine was reset in another way, and its backups.
type resets struct {
	story
	// start is an hour ago, and ahead in five minutes.
	start, ahead int64
	// oldest is from before the wrong clock, older from before the resets, and newer from after them.
	oldest, older, newer []byte
}

func secondly(name string, start int64) client.Machine {
	stream := client.Stream{Period: client.Second, Hold: client.Second, Min: new(client.Float(0)), Max: new(client.Float(64))}
	return client.Machine{Name: name, Site: "ayr", Start: &start, Streams: map[string]client.Stream{"jobs": stream}}
}

func (s story) take(name string, epoch, seq, at int64, values ...float64) {
	s.Helper()
	write(s.T, s.Client, client.Write{Runs: []client.Run{{Machine: name, Metric: "jobs", Epoch: epoch, Seq: seq, Time: at, Values: values}}})
}

func (s story) machines() []client.Machine {
	s.Helper()
	listing, err := s.Machines(s.Context(), "")
	check(s, err)
	return listing.Machines
}

// The wrong clock reads 50, and the right one 8 before the resets and 10 after.
func newResets(t *testing.T) *resets {
	r := &resets{story: newStory(t)}
	now := model.Floor(time.Now().UnixMilli(), 1000)
	r.start, r.ahead = now-model.Hour, now+300_000
	start, ahead := r.start, r.ahead
	for _, name := range []string{"pause", "gap", "epoch", "mark", "planned", "renumbered", "retired", "far"} {
		r.declare(secondly(name, start))
		r.take(name, 0, 1, start, 8, 8)
	}
	history := secondly("history", ahead)
	jobs := history.Streams["jobs"]
	jobs.History = &start
	history.Streams["jobs"] = jobs
	r.declare(history, secondly("start", ahead), secondly("unborn", ahead))
	r.take("history", start, 1, start, 8, 8)
	r.declare(client.Machine{Name: "planned", Term: 2, Since: new(ahead - 5000), Site: "troon"},
		client.Machine{Name: "renumbered", Term: 2, Since: new(ahead + model.Hour), Labels: map[string]string{"rack": "7"}},
		client.Machine{Name: "renumbered", Term: 3, Since: new(ahead + model.Day), Site: "troon"},
		client.Machine{Name: "far", End: new(now + 400*model.Day)}, client.Machine{Name: "unborn", End: new(now + 400*model.Day)})
	r.oldest = backUp(t, r.Client)

	for _, name := range []string{"pause", "planned", "renumbered", "retired"} {
		r.take(name, 0, 3, ahead, 50, 50)
	}
	r.take("gap", 0, 9, ahead, 50)
	for _, name := range []string{"epoch", "history", "start"} {
		r.take(name, ahead, 1, ahead, 50)
	}
	write(t, r.Client, client.Write{Marks: []client.Mark{{Machine: "mark", Metric: "jobs", Seq: 2, Through: ahead + 1000}}})
	r.older = backUp(t, r.Client)

	for _, name := range r.names() {
		check(t, r.ResetMachine(t.Context(), name))
	}
	r.declare(client.Machine{Name: "retired", End: new(now - model.Hour/2)})
	for _, name := range []string{"pause", "gap", "mark"} {
		r.take(name, 0, 3, start+2000, 10, 10)
	}
	r.take("epoch", ahead, 1, ahead, 10)
	r.take("planned", ahead-5000, 1, ahead-5000, 10)
	r.newer = backUp(t, r.Client)
	return r
}

// spell returns all that an archive says of each machine.
func (r *resets) spell(s story) map[string]string {
	s.Helper()
	said := map[string]string{}
	for _, m := range s.machines() {
		said[m.Name] += fmt.Sprintln("term", m.Term, sinceOf(&m), m.Site, m.Labels, m.End != nil, *m.Streams["jobs"].Start, m.Retracted, m.Corrections)
	}
	readings, err := s.Readings(s.Context(), client.Selection{Metric: "jobs", From: r.start, To: r.ahead + 60_000})
	check(s, err)
	for _, source := range readings.Sources {
		said[source.Machine] += fmt.Sprintf("%+v %+v\n", source.Counts, source.Runs)
	}
	return said
}

func (r *resets) expectSame(s story) {
	s.Helper()
	got, want := r.spell(s), r.spell(r.story)
	if len(got) != len(want) {
		s.Errorf("the archive has %q", s.names())
	}
	for name := range want {
		if got[name] != want[name] {
			s.Errorf("%s is\n%swant\n%s", name, got[name], want[name])
		}
	}
}

// expectNoneDropped checks that no level in the minutes after the resets rests on a dropped reading.
func (r *resets) expectNoneDropped(s story) {
	s.Helper()
	a, err := s.Query(s.Context(), client.Query{Metric: "jobs", By: []string{"machine"}, Step: client.Second, From: r.ahead, To: r.ahead + 2000})
	check(s, err)
	for _, series := range a.Series {
		if slices.ContainsFunc(series.Lower, func(lower float64) bool { return lower > 10 }) {
			s.Errorf("a dropped reading counts: %+v", series)
		}
	}
}

func TestBackupsAroundResetsGiveTheSameInAnyOrder(t *testing.T) {
	t.Parallel()
	r := newResets(t)
	for name, files := range map[string][][]byte{
		"newest first": {r.newer, r.older, r.oldest},
		"oldest first": {r.oldest, r.older, r.newer, r.older, r.newer},
		"no dropped":   {r.oldest, r.newer, r.older},
	} {
		t.Run(name, func(t *testing.T) { r.expectSame(newStory(t).restore(files...)) })
	}
	want := r.spell(r.story)
	if restored := restore(t, r.Client, r.older); restored.Expired != 0 || !reflect.DeepEqual(r.spell(r.story), want) {
		t.Errorf("its own archive is changed by %+v", restored)
	}
}

func TestABackupUndoesNoResetInTheArchiveThatItWentTo(t *testing.T) {
	t.Parallel()
	r := newResets(t)
	fresh := newStory(t).restore(r.older)
	for _, name := range fresh.names() {
		check(t, fresh.ResetMachine(t.Context(), name))
	}
	want := r.spell(fresh)
	if got := r.spell(fresh.restore(r.older)); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
	r.expectNoneDropped(fresh.restore(r.newer))
}

func TestARepeatedResetHidesNothingThatAProducerHasWritten(t *testing.T) {
	t.Parallel()
	r := newResets(t)
	dirty, clean := newStory(t).restore(r.older), newStory(t).restore(r.oldest)
	later := r.ahead + 30_000
	for _, s := range []story{dirty, clean} {
		for _, name := range []string{"pause", "planned"} {
			s.take(name, later, 1, later, 9)
		}
		if s == dirty {
			s.expectClashes(Options{}, r.newer, Reset, "pause", "planned")
			_, _ = Options{DropReadings: []string{EveryClash}}.Restore(t.Context(), s.Client, bytes.NewReader(r.newer), quietly) // may refuse marks
			vouch(t, s.Client)
		} else {
			s.restore(r.newer)
		}
		r.expectNoneDropped(s)
		stored, err := s.Readings(t.Context(), client.Selection{Metric: "jobs", From: later, To: later + 1000})
		if check(t, err); stored.Stored != 2 {
			t.Errorf("the producer's readings are %+v", stored)
		}
		a, err := s.Query(t.Context(), client.Query{Metric: "jobs", Match: `machine=~"pause.*"`, From: r.start + 2000, To: r.start + 4000})
		if check(t, err); a.Series[0].Lower[0] != 10 || s == clean && !a.Complete {
			t.Errorf("the newer backup's readings give %+v", a)
		}
	}
	if !slices.Equal(clean.names(), r.names()) {
		t.Errorf("without dropped facts, the archive has %q", clean.names())
	}
}

func TestNodesRefuseDroppedFactsThatAreSentAgain(t *testing.T) {
	t.Parallel()
	r := newResets(t)
	before := r.start
	codes := func(w client.Write) (codes []string) {
		result, err := r.Write(t.Context(), &w)
		check(t, err)
		for _, refusal := range result.Refused {
			codes = append(codes, refusal.Code)
		}
		return codes
	}
	dropped := client.Run{Machine: "renumbered", Metric: "jobs", Seq: 3, Time: r.ahead, Values: []float64{50}}
	restored, kept := dropped, client.Run{Machine: "renumbered", Metric: "jobs", Seq: 1, Time: r.start, Values: []float64{8}}
	restored.Belief = wire.AnyHold
	mark := client.Mark{Machine: "renumbered", Metric: "jobs", Seq: 2, Through: r.ahead}
	got := slices.Concat(
		codes(client.Write{FirstSent: before, Runs: []client.Run{dropped, kept}, Marks: []client.Mark{mark}}),
		codes(client.Write{Runs: []client.Run{restored}}),
		codes(client.Write{FirstSent: time.Now().UnixMilli() + 1000, Runs: []client.Run{dropped}}))
	if !slices.Equal(got, slices.Repeat([]string{wire.CodeDropped}, 3)) {
		t.Errorf("the refusals are %q", got)
	}
}

// asFormat2 returns a backup as an archive without corrections would have made it.
func asFormat2(t *testing.T, file []byte) []byte {
	return rewriteMachines(t, rewrite(t, file, func(h *Header) { h.Corrections, h.Identities = false, nil }, nil),
		func(m *client.Machine) { m.Corrections = nil })
}

func TestBackupsWithoutCorrectionsMustComeNewestFirst(t *testing.T) {
	t.Parallel()
	r := newResets(t)
	older, newer := asFormat2(t, r.older), asFormat2(t, r.newer)
	right := newStory(t).restore(newer, older)
	if r.expectNoneDropped(right); !slices.Equal(right.names(), r.names()) {
		t.Errorf("the archive has %q", right.names())
	}
	wrong := newStory(t).restore(asFormat2(t, r.oldest))
	want := wrong.machines()
	for _, file := range [][]byte{newer, r.newer} {
		if err := wrong.attempt(file); !errors.Is(err, ErrOlderFirst) || !reflect.DeepEqual(wrong.machines(), want) {
			t.Errorf("got %v", err)
		}
	}
	_, err := Options{NoResets: true}.Restore(t.Context(), wrong.Client, bytes.NewReader(older), quietly)
	check(t, err)
}

func TestAnOlderBackupUndoesNoTakeBack(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 1)
	old.declare(client.Machine{
		Name: "n1", Retracted: map[string][]client.Span{"jobs": {{From: day(0), To: day(1)}}},
		Streams: map[string]client.Stream{"jobs": {Max: new(client.Float(1e9))}},
	})
	older := backUp(t, old.Client)
	old.declare(client.Machine{Name: "n1", TakeBack: []string{"jobs"}, Streams: map[string]client.Stream{"jobs": {Max: new(client.Float(64))}}})
	newer := backUp(t, old.Client)
	for _, s := range []story{old.restore(older), newStory(t).restore(newer, older)} {
		s.expect("", 0, once)
		s.expect("", 1, unknown)
	}
	newStory(t).restore(older, newer).expect("", 0, once)
}

func TestAnEarlierBackupIsRefusedWhatItWouldLeaveOut(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	s, now := story{t, cluster.Client()}, model.Floor(time.Now().UnixMilli(), 1000)
	s.declare(secondly("n1", now-model.Hour))
	s.take("n1", 0, 1, now+300_000, 50)
	earlier := through(t, func(r *http.Request) string {
		r.Header.Set("Accept", strings.TrimSuffix(r.Header.Get("Accept"), wire.ToldListings))
		return cluster.URL(0)
	}, bytes.Clone)
	backUp(t, earlier)
	check(t, s.ResetMachine(t.Context(), "n1"))
	if _, err := Write(t.Context(), earlier, new(bytes.Buffer), quietly); !strings.Contains(fmt.Sprint(err), "the lacuna that the nodes have") {
		t.Errorf("got %v", err)
	}
}

func TestAResetDuringABackup(t *testing.T) {
	t.Parallel()
	for _, planned := range []bool{false, true} {
		r := &resets{story: newStory(t), start: model.Floor(time.Now().UnixMilli(), 1000) - model.Hour}
		r.ahead = r.start + model.Hour + 300_000
		r.declare(secondly("n1", r.start))
		r.take("n1", 0, 1, r.ahead, 50)
		if planned {
			r.declare(client.Machine{Name: "n1", Term: 2, Since: new(r.ahead + model.Day), Site: "troon"})
		}
		var file bytes.Buffer
		_, err := Write(t.Context(), r.Client, &file, func(done, total int64) {
			if done == total { // the dropped reading is in the file
				check(t, r.ResetMachine(t.Context(), "n1"))
			}
		})
		if !planned {
			check(t, err)
			r.expectSame(newStory(t).restore(file.Bytes()))
		} else if !strings.Contains(fmt.Sprint(err), "back up again") {
			t.Errorf("with renumbered terms: %v", err)
		}
	}
}

func TestAFastClockBetweenTwoRestoresIsNoReset(t *testing.T) {
	t.Parallel()
	old, since := newStory(t), model.Floor(time.Now().UnixMilli(), 1000)-10_000
	old.declare(secondly("n1", since-model.Hour))
	old.declare(client.Machine{Name: "n1", Term: 2, Since: &since, Labels: map[string]string{"rack": "b"}})
	fresh := newStory(t).restore(rewrite(t, backUp(t, old.Client), func(h *Header) { h.Began = since - 5000 }, nil))
	old.take("n1", since, 1, since, 10, 10, 10, 10)
	fresh.take("n1", since+120_000, 1, since+120_000, 10)
	a, err := fresh.restore(backUp(t, old.Client)).Query(t.Context(), client.Query{Metric: "jobs", From: since, To: since + 4000})
	if check(t, err); !a.Complete || a.Series[0].Lower[0] != 10 {
		t.Errorf("got %+v", a)
	}
}

func TestAResetIsRepeatedAfterWhatAProducerHasWrittenBeforeTheDroppedFacts(t *testing.T) {
	t.Parallel()
	r := newResets(t)
	fresh := newStory(t).restore(r.older)
	fresh.take("epoch", 0, 3, r.start+2000, 9, 9)
	fresh.restore(r.newer, r.newer, r.older)
	if r.expectNoneDropped(fresh); !slices.Equal(fresh.names(), r.names()) {
		t.Errorf("the archive has %q", fresh.names())
	}
	for at, want := range map[int64]float64{r.start + 3000: 9, r.ahead: 10} {
		a, err := fresh.Query(t.Context(), client.Query{Metric: "jobs", Match: `machine="epoch"`, From: at, To: at + 1000})
		if check(t, err); a.Missing != 0 || a.Series[0].Lower[0] != want {
			t.Errorf("got %+v, want %v and no hole", a, want)
		}
	}
}
