package memory

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// In an account of this size, a request is large from 5 MiB, and may hold 768 MiB.
const (
	mib     = 1 << 20
	testMiB = 1024
)

func hold(t *testing.T, a *Account, asker string, mibs int64) *Reservation {
	t.Helper()
	r := a.Open(t.Context(), asker)
	if err := r.TryGrow(mibs * mib); err != nil {
		t.Fatalf("%s asks for %d MiB: %v", asker, mibs, err)
	}
	return r
}

// growLater returns where the result of a wait will arrive, once the wait has begun or ended.
func growLater(ctx context.Context, r *Reservation, mibs int64) <-chan error {
	result := make(chan error, 1)
	go func() { result <- r.Grow(ctx, mibs*mib) }()
	synctest.Wait()
	return result
}

func TestWhatCanNeverFitIsRefusedAtOnceAndTheLargestOtherRuns(t *testing.T) {
	a := NewAccount(testMiB * mib)
	ctx, request := a.Begin(t.Context(), "a", nil)
	if err := Grow(ctx, 700*mib); err != nil {
		t.Fatal(err)
	}
	part := a.Open(ctx, "a")
	if err := part.TryGrow(68 * mib); err != nil {
		t.Fatalf("a part of the request is held up by the rest: %v", err)
	}
	if err := part.Grow(ctx, 1); !wire.HasCode(err, wire.CodeTooLarge) || !strings.Contains(err.Error(), "768 MiB") {
		t.Errorf("one byte past the limit: %v", err)
	}
	if part.Release(); a.Held() != 700*mib {
		t.Errorf("%d bytes are held without the part", a.Held())
	}
	if request.Release(); a.Held() != 0 || len(a.shares) != 0 {
		t.Errorf("%d bytes and %d shares are left", a.Held(), len(a.shares))
	}
}

func TestGreedyAskersLeaveRoomForOthers(t *testing.T) {
	a := NewAccount(testMiB * mib)
	fill := func(asker string, each int64) (got int64) {
		for a.Open(t.Context(), asker).TryGrow(each*mib) == nil {
			got += each
		}
		return got
	}
	if got := fill("first", 8); got != 448 {
		t.Errorf("an asker by itself got %d MiB, not half of what large requests may hold", got)
	}
	for i := range 20 {
		fill(strconv.Itoa(i), 8)
	}
	hold(t, a, "first", 1) // its small requests count apart
	if got := fill("flood", 1); got < 60 || got > 70 {
		t.Errorf("small requests got %d MiB, not half of their reserve", got)
	}
	hold(t, a, "newcomer", 4)
}

func TestNoFloodOfQuestionsKeepsAWriteOut(t *testing.T) {
	a := NewAccount(testMiB * mib)
	for asker := range testMiB {
		for size := int64(8 * mib); size >= 1<<10; size /= 2 {
			for a.Open(t.Context(), strconv.Itoa(asker)).TryGrow(size) == nil {
				continue
			}
		}
	}
	if a.Open(t.Context(), "another").TryGrow(1<<10) == nil {
		t.Fatal("the questions have left room")
	}
	for _, asker := range []string{"0", "another"} {
		write := a.Open(t.Context(), asker)
		if write.ForWrite(); write.TryGrow(mib) != nil {
			t.Errorf("a write by %s is refused", asker)
		}
	}
}

func TestWaitersAreServedInTurnOrGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAccount(testMiB * mib)
		running := hold(t, a, "a", 300)
		leaving, leave := context.WithCancel(t.Context())
		gone := growLater(leaving, a.Open(t.Context(), "a"), 700)
		large := growLater(t.Context(), a.Open(t.Context(), "a"), 700)
		later := growLater(t.Context(), a.Open(t.Context(), "a"), 10)
		if len(later) > 0 {
			t.Fatal("a later request passed one of its asker's that waits")
		}
		hold(t, a, "b", 10).Release()
		if leave(); !errors.Is(<-gone, context.Canceled) {
			t.Error("a request whose client left did not say so")
		}
		if running.Release(); <-large != nil {
			t.Error("the large request did not get what was given back")
		}
		began := time.Now()
		if err := <-later; !wire.HasCode(err, wire.CodeOverloaded) || time.Since(began) != Patience {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestTwoThatNeedEachOthersMemoryDoNotBothWait(t *testing.T) {
	for _, olderFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			a := NewAccount(testMiB * mib)
			older, younger := hold(t, a, "a", 400), hold(t, a, "b", 400)
			var won, lost <-chan error
			if olderFirst {
				won, lost = growLater(t.Context(), older, 200), growLater(t.Context(), younger, 200)
			} else {
				lost, won = growLater(t.Context(), younger, 200), growLater(t.Context(), older, 200)
			}
			if len(lost) == 0 || !wire.HasCode(<-lost, wire.CodeOverloaded) {
				t.Fatal("the younger was not refused at once")
			}
			if younger.Release(); <-won != nil {
				t.Error("the older did not finish")
			}
		})
	}
}

func TestOnlyOtherAskersWhoHoldMuchAreAskedToYield(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAccount(testMiB * mib)
		asked := map[string]bool{}
		for asker, mibs := range map[string]int64{"hoarder": 600, "modest": 50, "waiter": 200} {
			_, r := a.Begin(t.Context(), asker, func() bool { asked[asker] = true; return false })
			if err := r.TryGrow(mibs * mib); err != nil {
				t.Fatal(err)
			}
		}
		err := a.Open(t.Context(), "waiter").Grow(t.Context(), 100*mib)
		if err == nil || len(asked) != 1 || !asked["hoarder"] {
			t.Errorf("asked: %v; result: %v", asked, err)
		}
	})
}

func TestTheLimitHoldsUnderACrowdAndAllIsGivenBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewAccount(testMiB * mib)
		var inUse, served atomic.Int64
		var crowd sync.WaitGroup
		for i := range 2000 {
			crowd.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(i)))
				time.Sleep(time.Duration(random.IntN(10_000)) * time.Millisecond)
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(4000))*time.Millisecond)
				defer cancel()
				ctx, r := a.Begin(ctx, strconv.Itoa(i%7), func() bool { return false })
				defer r.Release()
				for range 3 {
					bytes := int64(1) << random.IntN(29)
					if Grow(ctx, bytes) != nil {
						return
					}
					defer inUse.Add(-bytes)
					if now := inUse.Add(bytes); now > a.Limit() {
						t.Errorf("%d bytes are in use", now)
					}
					time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
				}
				served.Add(1)
			})
		}
		crowd.Wait()
		if a.held != 0 || len(a.shares)+len(a.queued)+len(a.yielding) != 0 || a.growing != nil || served.Load() < 500 {
			t.Errorf("%d were served, and this is left: %+v", served.Load(), a)
		}
	})
}

// BenchmarkSmallWrite does what the account does for one write of one of 40,000 agents.
func BenchmarkSmallWrite(b *testing.B) {
	a, askers := NewAccount(2<<30), make([]string, 40_000)
	for i := range askers {
		askers[i] = "agents@10.0." + strconv.Itoa(i)
	}
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for i := rand.IntN(len(askers)); pb.Next(); i++ {
			ctx, r := a.Begin(context.Background(), askers[i%len(askers)], nil)
			if errors.Join(r.Grow(ctx, 32<<10), Grow(ctx, 4<<10), TryGrow(ctx, 4<<10)) != nil {
				b.Error("refused")
			}
			r.Release()
		}
	})
}
