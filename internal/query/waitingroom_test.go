package query

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/memory"
)

func TestOnlyTriesThatFailUseUpTheShareOfRetries(t *testing.T) {
	const waiters, cost, cores = 2000, time.Millisecond, 4
	wakeAll := func(succeed bool) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			room := newWaitingRoom(&Config{Account: memory.NewAccount(1 << 40), Cores: cores})
			service, began := &Service{waiting: room}, time.Now()
			var woken sync.WaitGroup
			for range waiters {
				w := service.NewWaiter(Awaited{})
				w.party, _ = room.enter(w.Token)
				w.last = &try{cost: cost}
				woken.Go(func() {
					w.awaitTurn(t.Context(), tryPause)
					time.Sleep(cost)
					if succeed {
						w.Close()
					}
				})
			}
			woken.Wait()
			took = time.Since(began)
		})
		return took
	}
	if took := wakeAll(true); took > time.Second {
		t.Errorf("waits that are all over take %v to end", took)
	}
	if took, least := wakeAll(false), (waiters*cost-retryBurst)*retryShare/cores; took < least {
		t.Errorf("tries that fail are made within %v, and not %v", took, least)
	}
}
