package query

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
)

func TestLooksAtYearsWaitForCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, looks = 2, 8
		sources := make([]catalog.Source, 16)
		for i := range sources {
			sources[i].Stream = &catalog.Stream{End: catalog.NoEnd}
		}
		job := sched.Single("asker", costOfLook(sources, model.Span{To: 730 * model.Day}), func() error {
			time.Sleep(time.Millisecond)
			return nil
		})
		scheduler, began := sched.New(cores), time.Now()
		defer scheduler.Close()
		var looking sync.WaitGroup
		for range looks {
			looking.Go(func() { _ = scheduler.Run(t.Context(), job) })
		}
		looking.Wait()
		if took := time.Since(began); took < looks/cores*time.Millisecond {
			t.Errorf("they ran beside each other, in %v", took)
		}
	})
}

func TestKnownIssueOfAWaitBehindThousandsThatWakeInVain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{waiting: newWaitingRoom(&Config{Account: memory.NewAccount(1 << 40), Cores: 4})}
		wake := func() {
			w := service.NewWaiter(Awaited{})
			w.party, _ = service.waiting.enter(w.Token)
			w.last = &try{cost: time.Millisecond}
			w.awaitTurn(t.Context(), tryPause)
		}
		var inVain sync.WaitGroup
		defer inVain.Wait()
		for range 2000 {
			inVain.Go(wake)
		}
		time.Sleep(time.Second)
		began := time.Now()
		var found error
		if wake(); time.Since(began) > time.Second {
			found = fmt.Errorf("its turn came after %v", time.Since(began))
		}
		knowntest.Open(t, "its turn came after", found)
	})
}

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
