package sched

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
)

// load is wide questions that come at a steady rate, whether or not earlier ones have been answered.
type load struct {
	user              func(i int) string
	from, every, cost time.Duration
	count, retries    int
	brief             bool
	firstRank         time.Duration
	// Each new try waits so much longer than the last. Otherwise it keeps step with the node on this exact clock.
	backoff time.Duration

	mu                sync.Mutex
	answered, refused []time.Duration // the waits, in the order in which they ended
}

func by(user string) func(int) string { return func(int) string { return user } }

func manyUsers(i int) string { return asker.For("grafana", strconv.Itoa(i)) }

// offer puts loads to a node of one core, and checks that they leave nothing behind.
func offer(t *testing.T, loads ...*load) { offerBeside(t, nil, loads...) }

// offerBeside is offer while small questions of some users queue, unless small is nil.
func offerBeside(t *testing.T, small func(int) string, loads ...*load) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		end := func() {}
		if small != nil {
			end = crowdSmall(t, s, small)
		}
		var asking sync.WaitGroup
		for _, l := range loads {
			for i := range l.count {
				asking.Go(func() {
					time.Sleep(l.from + time.Duration(i)*l.every)
					for try := 0; !l.ask(t, s, i) && try < l.retries; {
						try++
						time.Sleep(time.Duration(try) * l.backoff)
					}
				})
			}
		}
		asking.Wait()
		end()
		expectEmpty(t, s)
	})
}

func expectEmpty(t *testing.T, s *Scheduler) {
	for _, g := range []*gate{s.small, s.wide} {
		if left := len(g.waiting) + len(g.working) + g.lapsed + len(g.askers) + len(g.users); left != 0 {
			t.Errorf("a gate is left with %+v", g)
		}
	}
}

func (l *load) ask(t *testing.T, s *Scheduler, i int) (answered bool) {
	const task = 10 * time.Millisecond
	user := l.user(i)
	ctx, ticket := s.Begin(t.Context(), user)
	defer ticket.Done()
	ticket.Question = uint64(l.from) + uint64(i) + 1
	SetBrief(ctx, l.brief)
	began, waits := time.Now(), &l.answered
	err := errors.Join(Admit(ctx, l.firstRank), Admit(ctx, l.cost))
	if errors.Is(err, ErrBusy) {
		waits = &l.refused
	} else if err := s.Run(ctx, Job{Client: user, Cost: l.cost, Tasks: int(l.cost / task), Run: func(int) error { time.Sleep(task); return nil }}); err != nil {
		t.Error(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	*waits = append(*waits, time.Since(began))
	return err == nil
}

const usual = 20 * time.Millisecond

func TestAnOverloadKeepsTheCoreBusyAndNobodyWaitingLong(t *testing.T) {
	for name, user := range map[string]func(int) string{"one user": by("a"), "many users": manyUsers, "many askers": strconv.Itoa} {
		for _, times := range []int{5, 10} {
			flood := &load{user: user, cost: usual, every: usual / time.Duration(times), count: 500 * times}
			after := &load{user: user, cost: usual, from: 10 * time.Second, every: 2 * usual, count: 100}
			offer(t, flood, after)
			longest := slices.Max(slices.Concat(flood.answered, flood.refused))
			if len(flood.answered) < 500 || longest > 2*time.Second || slices.Min(flood.refused) < patience || len(after.refused) > 0 {
				t.Errorf("%s at %d times: %d answers, a wait of %v, and %d refusals afterwards", name, times, len(flood.answered), longest, len(after.refused))
			}
		}
	}
}

func TestAnOverloadOfFewSlowQuestionsKeepsNoneWaitingForSevenSeconds(t *testing.T) {
	const cost = 500 * time.Millisecond
	flood := &load{user: by("a"), cost: cost, every: cost / 8, count: 320}
	offer(t, flood)
	if longest := slices.Max(slices.Concat(flood.answered, flood.refused)); longest > 7*time.Second || len(flood.answered) < 40 {
		t.Errorf("%d answers, and a wait of %v", len(flood.answered), longest)
	}
}

func TestACostlyQuestionThatIsLetInDuringAnOverloadHasHalfTheCore(t *testing.T) {
	costly := &load{user: by(manyUsers(-1)), cost: time.Second, count: 1}
	offer(t, costly, &load{user: manyUsers, cost: usual, from: time.Millisecond, every: usual / 5, count: 2500})
	if len(costly.answered) != 1 || costly.answered[0] > 2*time.Second+moment {
		t.Errorf("it took %v", costly.answered)
	}
}

func TestNewTriesOfAPastOverloadKeepNoNewQuestionOut(t *testing.T) {
	after := &load{user: by("a"), cost: usual, from: 4 * time.Second, every: 2 * usual, count: 100}
	offer(t, after, &load{user: by("a"), cost: usual, every: usual / 5, count: 1000, retries: 10})
	if len(after.refused) > 0 {
		t.Errorf("%d were refused", len(after.refused))
	}
}

func TestPatientQuestionsAreAnsweredInAFloodThatLasts(t *testing.T) {
	const length = 40 * time.Second
	patient := &load{user: by("a"), cost: usual, from: 5 * time.Second, every: 101 * time.Millisecond, count: 10, retries: 30, backoff: time.Millisecond}
	offer(t, patient, &load{user: by("a"), cost: usual, every: usual * 3 / 7, count: int(length / usual * 7 / 3)})
	if len(patient.answered) != patient.count || len(patient.refused) == 0 {
		t.Errorf("%d were answered, after %d refusals", len(patient.answered), len(patient.refused))
	}
}

func TestBurstsAndStallsAreQueued(t *testing.T) {
	busy := func() *load { return &load{user: by("a"), cost: usual, every: usual * 100 / 85, count: 1000} }
	for name, loads := range map[string][]*load{
		"a huge question":            {{user: by("a"), cost: time.Minute, count: 1}},
		"a dashboard of slow panels": {{user: by("a"), cost: time.Second, every: 40 * time.Millisecond, count: 50}},
		"a large one, sent at once":  {{user: by("a"), cost: 5 * usual, every: time.Millisecond, count: 200}},
		"that beside another user": {
			{user: by(manyUsers(-1)), cost: time.Second, count: 50}, {user: manyUsers, cost: usual, every: 10 * usual, count: 200},
		},
		"a burst on a busy node": {busy(), {user: by("a"), cost: usual, from: 10 * time.Second, count: 100}},
		"a stall of two seconds": {busy(), {user: by("a"), cost: time.Second / 2, from: 10 * time.Second, count: 4}},
	} {
		offer(t, loads...)
		for _, l := range loads {
			if len(l.refused) > 0 {
				t.Errorf("%s: %d of %d were refused", name, len(l.refused), l.count)
			}
		}
	}
}

func TestAFloodCostsOthersNoAnswerAndAtMostHalfTheirSpeed(t *testing.T) {
	for name, c := range map[string]struct{ greedy, modest func(int) string }{
		"a user":                  {by(manyUsers(1)), by(manyUsers(2))},
		"an asker":                {by("a"), by("b")},
		"an asker with new names": {manyUsers, by("b")},
	} {
		for _, from := range []time.Duration{0, 5 * time.Second} {
			flood := &load{user: c.greedy, cost: usual, every: usual / 10, count: 10_000}
			dashboard := &load{user: c.modest, cost: 5 * usual, from: from, count: 50}
			offer(t, flood, dashboard)
			if took := slices.Max(dashboard.answered); len(dashboard.refused) > 0 || took > 11*time.Second || len(flood.refused) == 0 {
				t.Errorf("beside %s, five seconds of panels took %v, and %d were refused", name, took, len(dashboard.refused))
			}
		}
	}
}

func TestSlotsThatWaitForNoCoreGoToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		began := time.Now()
		var hanging []*Ticket
		for range 2 * s.wide.slots {
			ctx, ticket := s.Begin(t.Context(), "a")
			if hanging = append(hanging, ticket); Admit(ctx, time.Second) != nil {
				t.Error("one was refused")
			}
		}
		if took := time.Since(began); took != lapseAfter {
			t.Errorf("the second lot waited %v", took)
		}
		for _, ticket := range hanging {
			ticket.Done()
		}
		expectEmpty(t, s)
	})
}

func TestAWaitEndsWithItsRequestAndAFullQueueRefusesTheGreediest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(0, 3, func() bool { return true })
		ctx, cancel := context.WithTimeout(t.Context(), patience/2)
		defer cancel()
		var asking sync.WaitGroup
		for i, user := range []string{"modest", "greedy", "greedy", "late"} {
			want := context.DeadlineExceeded
			if i == 1 {
				want = ErrBusy
			}
			asking.Go(func() {
				if _, err := g.enter(ctx, user, 0, false); !errors.Is(err, want) {
					t.Errorf("%s got %v", user, err)
				}
			})
			synctest.Wait()
		}
		asking.Wait()
		expectEmpty(t, &Scheduler{small: g, wide: g})
	})
}

func TestAllWorkOfAWideRequestIsHeavy(t *testing.T) {
	s := New(1)
	defer s.Close()
	for rank, want := range map[time.Duration]*pool{LightCost: s.light, LightCost + 1: s.heavy} {
		ctx, ticket := s.Begin(t.Context(), "a")
		err := Admit(ctx, rank)
		ticket.Done()
		if err != nil || s.classify(&Job{Rank: Ranked(ctx, 0)}) != want {
			t.Errorf("after a slot for %v, a cheap job is in the other class: %v", rank, err)
		}
	}
}

func TestBriefQuestionsPassLongOnesAndStarveNone(t *testing.T) {
	brief := &load{user: by("a"), brief: true, cost: usual, from: time.Millisecond, every: 5 * usual, count: 40}
	offer(t, brief, &load{user: by("a"), cost: 10 * usual, count: 20})
	if longest := slices.Max(brief.answered); longest > time.Second {
		t.Errorf("behind four seconds of long questions, a brief one took %v", longest)
	}
	long := &load{user: by("a"), cost: 5 * usual, from: time.Millisecond, every: time.Second, count: 10}
	offer(t, long, &load{user: by("a"), brief: true, cost: usual, every: usual * 10 / 9, count: 500})
	if longest := slices.Max(long.answered); longest > time.Second || len(long.refused) > 0 {
		t.Errorf("among brief questions, a long one took %v, and %d were refused", longest, len(long.refused))
	}
}

// crowdSmall keeps a queue at the small gate, by some users, until the function that it returns is called.
func crowdSmall(t *testing.T, s *Scheduler, user func(int) string) (end func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	for i := range (1+mostLapsed)*s.small.slots + burst {
		asking.Go(func() {
			for ctx.Err() == nil {
				ctx, ticket := s.Begin(ctx, user(i))
				if Admit(ctx, 0) == nil {
					<-ctx.Done()
				}
				ticket.Done()
			}
		})
	}
	return func() { cancel(); asking.Wait() }
}

func TestAWideFloodGivesWayToItsOwnSmallQuestionsAlone(t *testing.T) {
	for name, c := range map[string]struct {
		small, wide func(int) string
		every       time.Duration
		givesWay    bool
	}{
		"its asker's":     {manyUsers, manyUsers, usual / 5, true},
		"another asker's": {by("b"), manyUsers, usual / 5, false},
		"another user's":  {by(manyUsers(-1)), manyUsers, usual / 5, false},
		"no flood":        {manyUsers, manyUsers, 2 * usual, false},
		"a backup":        {manyUsers, by(asker.For("grafana", asker.Copying)), usual / 5, false},
	} {
		const length = 6 * time.Second
		wide := &load{user: c.wide, cost: usual, firstRank: usual, every: c.every, count: int(length / c.every)}
		offerBeside(t, c.small, wide)
		if gaveWay := len(wide.answered) < int(length/usual/3); gaveWay != c.givesWay {
			t.Errorf("%s: %d wide questions were answered", name, len(wide.answered))
		}
	}
}

func TestFirstTriesWaitTheirTurnBesideAFloodOfNewTries(t *testing.T) {
	dashboard := &load{user: by("a"), cost: 5 * usual, from: 6 * time.Second, count: 30}
	offer(t, dashboard, &load{user: by("a"), brief: true, cost: usual, every: usual / 5, count: 1000, retries: 10})
	if len(dashboard.refused) > 0 || slices.Max(dashboard.answered) > 4*time.Second {
		t.Errorf("%d were refused, and the others took %v", len(dashboard.refused), dashboard.answered)
	}
}
