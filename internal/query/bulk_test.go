package query

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBulkReadsTakeTurnsAndRestOnlyBesideQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const page = 10 * time.Millisecond
		pace := newBulkPace()
		eightPages := func() time.Duration {
			began := time.Now()
			var pages sync.WaitGroup
			for range 8 {
				pages.Go(func() {
					defer pace.await(t.Context())()
					time.Sleep(page)
				})
			}
			pages.Wait()
			return time.Since(began)
		}
		if took := eightPages(); took != page {
			t.Errorf("on an idle node they take %v", took)
		}
		if pace.question(); eightPages() != 15*page {
			t.Error("beside questions they do not take turns, with a rest after each")
		}
		if time.Sleep(askedFor); eightPages() != page {
			t.Error("they still wait after the questions have stopped")
		}
		pace.question()
		pace.await(t.Context()) // and it hangs
		if took := eightPages(); took != mostTurnWait+page {
			t.Errorf("behind one that hangs they take %v", took)
		}
	})
}
