package spool

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

func TestALossIsGivenUpOnceNothingWaits(t *testing.T) {
	s := open(t, t.TempDir())
	now := time.Now()
	givenUp := func() (before int64) {
		now = now.Add(2 * lookForLosses)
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
}
