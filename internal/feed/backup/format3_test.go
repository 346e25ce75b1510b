package backup

import (
	"os"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// correctedArchive returns one whose machine has a correction of each kind, and a term that requires its hold.
func correctedArchive(t *testing.T) story {
	s, first, second := newStory(t), hourly("n1", "ayr", new(int64(t0)), 64), hourly("n1", "ayr", new(int64(t0)), 64)
	first.Term, second.Term, second.Since = 1, 2, new(int64(t0+model.Day))
	jobs := second.Streams["jobs"]
	jobs.Hold, jobs.FormerHold, jobs.RequireHold = client.Hour, jobs.Hold, new(true)
	second.Streams["jobs"] = jobs
	for i, c := range []wire.Correction{
		{Kind: wire.Retracted}, {Kind: wire.Unfounded}, {Kind: wire.GivenUp}, {Kind: wire.Doubted}, {Kind: wire.ResetAway},
		{Kind: wire.TakenBack, Of: wire.Retracted}, {Kind: wire.TakenBack, Of: wire.Figures},
	} {
		c.Metric, c.From, c.To, c.Made = "jobs", t0+int64(2*i)*model.Hour, t0+int64(2*i+1)*model.Hour, t0+model.Day
		first.Corrections = append(first.Corrections, c)
	}
	_, err := s.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{first, second}, Restore: &wire.Restore{}})
	check(t, err)
	write(t, s.Client, client.Write{Runs: []client.Run{eights("n1", t0, 24)}})
	return s
}

// The sample is of correctedArchive.
func TestFormat3(t *testing.T) {
	t.Parallel()
	want := correctedArchive(t).machines()
	file, err := os.ReadFile("testdata/format3.backup")
	check(t, err)
	fresh := newStory(t)
	restored := restore(t, fresh.Client, file)
	if got := fresh.machines(); restored.Saved != 24 || len(got[0].Corrections) != 7 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v of\n%+v\nwant\n%+v", restored, got, want)
	}
}
