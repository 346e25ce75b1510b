package spool

import (
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

func TestALossIsGivenUpOnceNothingWaits(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	now := time.Now()
	givenUp := func() (before int64) {
		now, s.cfg.OwnMachine = now.Add(2*lookForLosses), true
		machines, _ := s.lossesToDeclare(now)
		for _, m := range machines {
			before = *m.Streams["load"].GivenUp
		}
		return before
	}
	drain := func() (first int64) {
		batch, err := queue{s}.Take(t.Context(), client.Live)
		must(t, err)
		must(t, batch.Done(client.WriteResult{}))
		return origin + (batch.Runs[0].Seq-1)*30_000
	}
	_, err := take(s, 1, 0)
	must(t, err)
	if drain(); givenUp() != 0 {
		t.Error("a source that lost nothing was given up")
	}
	s.cfg.Limit = 200
	for slot := range int64(20) {
		_, err := take(s, 1, slot+1)
		must(t, err)
	}
	if givenUp() != 0 {
		t.Error("a source was given up while its readings wait")
	}
	first := drain()
	_, err = take(s, 1, 21) // a busy source always has a reading on its way
	must(t, err)
	if before := givenUp(); before != first || first <= origin+30_000 {
		t.Errorf("the first kept reading is at %d, and the time before %d is given up", first, before)
	}
	drain()
	start := s.sources[0].Start
	must(t, s.Close()) // before the archive has been told
	s = open(t, dir)
	if s.sources[0].Start = start; givenUp() != first {
		t.Error("a restart forgot the loss")
	}
}

func TestARelayGivesUpNoSilence(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 1, 0)
	must(t, err)
	drain(t, s)
	s.cfg.Limit, s.sources[0].Broken = 1, true // the next epoch begins after a silence
	for slot := range int64(3) {
		_, err := take(s, 1, 10+slot)
		must(t, err)
	}
	drain(t, s)
	got, _ := s.lossesToDeclare(time.Now().Add(2 * lookForLosses))
	want := []client.Span{{From: origin + 10*30_000, To: origin + 12*30_000}}
	if len(got) != 1 || len(got[0].Streams) != 0 || !slices.Equal(got[0].GivenUp["load"], want) {
		t.Errorf("got %+v, want only %v given up", got, want)
	}
}
