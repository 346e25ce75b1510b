package backup

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestARestoreBringsNothingBackThatAResetHasDropped(t *testing.T) {
	t.Parallel()
	c, start := nodetest.Start(t, 3).Client(), model.Floor(time.Now().UnixMilli(), 60_000)-2*model.Hour
	_, err := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: "n1", Site: "ayr", Start: &start, Streams: map[string]client.Stream{"jobs": {Period: client.Minute}},
	}}})
	check(t, err)
	hour := func(n int64) []client.Run {
		return []client.Run{{Machine: "n1", Metric: "jobs", Seq: 1 + 60*n, Time: start + n*model.Hour, Values: make([]float64, 60)}}
	}
	result, err := c.Write(t.Context(), &client.Write{
		Runs: hour(0), Marks: []client.Mark{{Machine: "n1", Metric: "jobs", Seq: 60, Through: start + 128*60_000}},
	})
	check(t, errors.Join(err, result.Err()))
	var file bytes.Buffer
	_, err = Write(t.Context(), c, &file, quietly)
	check(t, errors.Join(err, c.ResetMachine(t.Context(), "n1")))
	_, err = Restore(t.Context(), c, &file, quietly)
	check(t, err)
	result, err = c.Write(t.Context(), &client.Write{Runs: hour(1)})
	check(t, errors.Join(err, result.Err()))
}

// resetStory returns an archive in which n1 has a reading five minutes ahead, and its backups from before and after a reset.
func resetStory(t *testing.T, start, ahead int64) (old story, older, newer []byte) {
	old = newStory(t)
	stream := client.Stream{Period: client.Second, Hold: client.Second, Min: new(client.Float(0)), Max: new(client.Float(64))}
	old.declare(client.Machine{Name: "n1", Site: "ayr", Start: &start, Streams: map[string]client.Stream{"jobs": stream}})
	write(t, old.Client, client.Write{Runs: []client.Run{{Machine: "n1", Metric: "jobs", Seq: 1, Time: ahead, Values: []float64{50}}}})
	older = backUp(t, old.Client)
	check(t, old.ResetMachine(t.Context(), "n1"))
	return old, older, backUp(t, old.Client)
}

func (s story) expectUnknownAt(at int64) {
	s.Helper()
	a, err := s.Query(s.Context(), client.Query{Metric: "jobs", From: at, To: at + 1000})
	if check(s, err); a.Series[0].Lower[0] > 0 {
		s.Errorf("the dropped reading counts: %+v; the archive has %q", a.Series, s.names())
	}
}

func TestAnOlderBackupUndoesNoResetOfAStart(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	old, older, newer := resetStory(t, ahead, ahead)
	for _, s := range []story{newStory(t).restore(newer), old} {
		if restored := restore(t, s.Client, older); restored.Expired != 0 || len(s.names()) != 1 {
			t.Errorf("got %+v and %q", restored, s.names())
		}
		s.expectUnknownAt(ahead)
	}
	newStory(t).restore(older, newer).expectUnknownAt(ahead)
}

func TestANewerBackupRetractsWhatItsResetHasDropped(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	_, older, newer := resetStory(t, ahead-model.Hour, ahead)
	inBothOrders(t, older, newer, func(s story) { s.expectUnknownAt(ahead) })
}

func TestANewerBackupRetractsWhatItsResetHasDroppedBeyondARetirement(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	old, older, _ := resetStory(t, ahead-model.Hour, ahead)
	old.declare(client.Machine{Name: "n1", Term: 2, End: new(ahead - model.Hour/2)})
	newStory(t).restore(older, backUp(t, old.Client)).expectUnknownAt(ahead)
}

func TestAProducerThatIsBackGetsNothingThatAResetHasDropped(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	for _, start := range []int64{ahead - model.Hour, ahead} {
		old, older, newer := resetStory(t, start, ahead)
		listing, err := old.Machines(t.Context(), "")
		check(t, err)
		fresh := newStory(t)
		fresh.declare(listing.Machines[len(listing.Machines)-1])
		if fresh.restore(older, newer).expectUnknownAt(ahead); len(fresh.names()) != 1 {
			t.Errorf("got the machines %q", fresh.names())
		}
	}
}

// A start that was planned a few minutes ahead looks like one that a reset has moved, once the producer is back.
func TestAStartThatLayAheadCostsNoHistory(t *testing.T) {
	t.Parallel()
	ahead := model.Ceil(time.Now().UnixMilli(), 1000) + 300_000
	past := model.Floor(ahead, 60_000) - 2*model.Hour
	for _, reset := range []bool{false, true} {
		stream := client.Stream{Period: client.Second, Hold: client.Second, Min: new(client.Float(0)), Max: new(client.Float(64))}
		returned := client.Machine{Name: "n1", Site: "ayr", Streams: map[string]client.Stream{"jobs": stream}}
		old, fresh := newStory(t), newStory(t)
		stream.History = &past
		old.declare(client.Machine{Name: "n1", Site: "ayr", Start: &ahead, Streams: map[string]client.Stream{"jobs": stream}})
		runs := []client.Run{{Machine: "n1", Metric: "jobs", Epoch: past, Seq: 1, Time: past, Values: []float64{8}}}
		if reset {
			runs = append(runs, client.Run{Machine: "n1", Metric: "jobs", Seq: 1, Time: ahead, Values: []float64{50}})
		}
		write(t, old.Client, client.Write{Runs: runs})
		files := [][]byte{backUp(t, old.Client)}
		if reset {
			check(t, old.ResetMachine(t.Context(), "n1"))
			listing, err := old.Machines(t.Context(), "")
			check(t, err)
			returned.Start, files = listing.Machines[0].Start, append(files, backUp(t, old.Client))
		}
		fresh.declare(returned)
		for _, file := range append(files[:1:1], files...) {
			fresh.restore(file).expectUnknownAt(ahead)
			a, err := fresh.Query(t.Context(), client.Query{Metric: "jobs", From: past, To: past + 1000})
			if check(t, err); a.Stored != 1 || a.Series[0].Lower[0] != 8 || a.Series[0].Upper[0] != 8 {
				t.Errorf("reset: %v; the history is %+v, and the archive has %q", reset, a.Series, fresh.names())
			}
		}
	}
}

func TestAnOlderBackupFindsThePlannedTermsThatAResetHasRenumbered(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	old, jobs := newStory(t), map[string]client.Stream{"jobs": {Period: client.Second, Hold: client.Second}}
	old.declare(client.Machine{Name: "n1", Site: "ayr", Start: new(ahead - model.Hour), Streams: jobs})
	old.declare(client.Machine{Name: "n1", Term: 2, Since: new(ahead + model.Hour), Labels: map[string]string{"rack": "7"}})
	old.declare(client.Machine{Name: "n1", Term: 3, Since: new(ahead + model.Day), Site: "troon"})
	write(t, old.Client, client.Write{Runs: []client.Run{{Machine: "n1", Metric: "jobs", Seq: 1, Time: ahead, Values: []float64{50}}}})
	older := backUp(t, old.Client)
	check(t, old.ResetMachine(t.Context(), "n1"))
	fresh := newStory(t).restore(backUp(t, old.Client))
	restored := restore(t, fresh.Client, older)
	listing, err := fresh.Machines(t.Context(), "")
	if check(t, err); len(restored.Renamed) > 0 || len(listing.Machines) != 4 {
		t.Errorf("got %+v and the machines %q", restored, fresh.names())
	}
	fresh.expectUnknownAt(ahead)
}

func TestALaterStreamHidesNoReset(t *testing.T) {
	t.Parallel()
	ahead := model.Floor(time.Now().UnixMilli(), 1000) + 300_000
	old, older, _ := resetStory(t, ahead-model.Hour, ahead)
	old.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"gpu": {Period: client.Second}}})
	newStory(t).restore(older, backUp(t, old.Client)).expectUnknownAt(ahead)
}

func TestATermThatAddsAStreamIsNoReset(t *testing.T) {
	t.Parallel()
	since := model.Floor(time.Now().UnixMilli(), 1000) - 60_000
	old, stream := newStory(t), client.Stream{Period: client.Second}
	old.declare(client.Machine{Name: "n1", Site: "ayr", Start: new(since - model.Hour), Streams: map[string]client.Stream{"jobs": stream}})
	older := rewrite(t, backUp(t, old.Client), func(h *Header) { h.Began = since - 5000 }, nil)
	old.declare(client.Machine{Name: "n1", Term: 2, Since: &since, Streams: map[string]client.Stream{"gpu": stream}})
	newer := rewrite(t, backUp(t, old.Client), func(h *Header) { h.Began = since + 5000 }, nil)
	fresh, back := newStory(t).restore(older), since+20_000
	fresh.readAt(back, 10)
	for _, m := range fresh.restore(newer).machines() {
		if m.Name == "n1" && slices.ContainsFunc(m.Retracted["jobs"], func(s client.Span) bool { return s.To > back }) {
			t.Errorf("term %d has %v retracted, past the newer backup", m.Term, m.Retracted)
		}
	}
}
