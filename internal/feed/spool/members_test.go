package spool_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestBorrowedMarksDoNotReachARestoredArchive(t *testing.T) {
	t.Parallel()
	lost, next := newSite(t), newSite(t)
	var link feedtest.Link
	f := feedtest.Forward(t, config(t.TempDir(), false), link.Client(t, lost.cluster.URLs()))
	from, own, borrowed := lost.began-8*period, wire.PoolMachine("own", "ayr"), wire.PoolMachine("borrowed", "ayr")
	rest := func(slot int64) {
		err := f.Update(func(tx *spool.Tx) {
			for _, machine := range []string{own, borrowed} {
				source := tx.SourceBeyondLimit(machine, wire.PoolTarget, client.Duration(period))
				tx.Define(source, spool.NewTarget(nil, []client.Rule{{Metric: "jobs"}}))
				if machine == borrowed {
					tx.Borrow(source)
				}
				tx.Rest(source, model.Span{From: from + slot*period, To: from + (slot+1)*period})
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	rest(0)
	f.Drained()
	file := lost.backUp()
	rest(1)
	f.Drained()
	link.Redirect(next.cluster.URL(0))
	rest(2)
	next.expectWait()
	next.restore(file)
	f.Drained()
	rest(3)
	f.Drained()
	waittest.Eventually(t, "the marks of the spool's own pool", func() bool {
		return len(feedtest.Held(t, next.archive, own, wire.PoolTarget, from, from+4*period).Tails) == 0
	})
	tails := feedtest.Held(t, next.archive, borrowed, wire.PoolTarget, from, from+4*period).Tails
	if len(tails) != 1 || tails[0].From != from+period || tails[0].To != from+3*period {
		t.Errorf("the tails from %d on are %+v", from, tails)
	}
}
