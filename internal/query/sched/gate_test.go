package sched

import (
	"context"
	"errors"
	"hash/maphash"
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
	long, rule        bool
	// Each new try waits so much longer than the last. Otherwise it keeps step with the node on this exact clock.
	backoff time.Duration

	mu                sync.Mutex
	answered, refused []time.Duration // the waits, in the order in which they ended
}

func by(user string) func(int) string { return func(int) string { return user } }

func manyUsers(i int) string { return asker.For("grafana", strconv.Itoa(i)) }

// offer puts loads to a node of one core, and checks that they leave nothing behind.
func offer(t *testing.T, loads ...*load) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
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
		expectEmpty(t, s)
	})
}

func expectEmpty(t *testing.T, s *Scheduler) {
	time.Sleep(2 * reviewsInARow * reviewEvery)
	for _, g := range []*gate{s.small, s.wide} {
		g.mu.Lock()
		left := g.waiting() + g.working.Len() + g.lapsed + len(g.floods)
		for i := range g.lanes {
			left += len(g.lanes[i].members) + g.lanes[i].working
		}
		g.mu.Unlock()
		if left != 0 || g.reviewing.Load() {
			t.Errorf("a gate is left with %+v", g)
		}
	}
}

func (l *load) ask(t *testing.T, s *Scheduler, i int) (answered bool) {
	const task = 10 * time.Millisecond
	user := l.user(i)
	ctx, ticket := s.Begin(t.Context(), Request{User: user, Rule: l.rule, Question: maphash.Comparable(seed, [2]any{l, i})})
	defer ticket.Done()
	SetBrief(ctx, !l.long)
	began, waits := time.Now(), &l.answered
	err := errors.Join(Admit(ctx, 0), Admit(ctx, l.cost))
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

var seed = maphash.MakeSeed()

const usual = 20 * time.Millisecond

func TestAnOverloadKeepsTheCoreBusyAndNobodyWaitingLong(t *testing.T) {
	for name, user := range map[string]func(int) string{"one user": by("a"), "many users": manyUsers, "many askers": strconv.Itoa} {
		for _, times := range []int{5, 10} {
			flood := &load{user: user, cost: usual, every: usual / time.Duration(times), count: 500 * times}
			after := &load{user: user, cost: usual, from: 10*time.Second + moment, every: 2 * usual, count: 100}
			offer(t, flood, after)
			longest := slices.Max(slices.Concat(flood.answered, flood.refused))
			if len(flood.answered) < 500 || longest > 2*time.Second || len(after.refused) > 0 {
				t.Errorf("%s at %d times: %d answers, a wait of %v, and %d refusals afterwards", name, times, len(flood.answered), longest, len(after.refused))
			}
			// No queue stands, and no refusal waits.
			if answer, refusal := slices.Max(flood.answered[250:]), slices.Max(flood.refused[len(flood.refused)/2:]); answer > 20*usual || refusal > 0 {
				t.Errorf("%s at %d times: late in the flood an answer took %v, and a refusal %v", name, times, answer, refusal)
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
	after := &load{user: by("a"), cost: usual, from: 4*time.Second + moment, every: 2 * usual, count: 100}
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
		for range s.wide.slots {
			ctx, ticket := s.Begin(t.Context(), Request{User: "a"})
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
		g := newGate(0, 4, func() bool { return true })
		ctx, cancel := context.WithTimeout(t.Context(), reviewEvery)
		defer cancel()
		var asking sync.WaitGroup
		for i, user := range []string{"greedy", "greedy", "greedy", "late"} {
			want := context.DeadlineExceeded
			if i == 2 {
				want = ErrBusy
			}
			asking.Go(func() {
				if _, err := g.enter(ctx, briefLane, user); !errors.Is(err, want) {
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
		ctx, ticket := s.Begin(t.Context(), Request{User: "a"})
		err := Admit(ctx, rank)
		ticket.Done()
		if err != nil || s.classify(&Job{Rank: Ranked(ctx, 0)}) != want {
			t.Errorf("after a slot for %v, a cheap job is in the other class: %v", rank, err)
		}
	}
}

func TestBriefQuestionsPassLongOnesAndStarveNone(t *testing.T) {
	brief := &load{user: by("a"), cost: usual, from: time.Millisecond, every: 5 * usual, count: 40}
	offer(t, brief, &load{user: by("a"), long: true, cost: 10 * usual, count: 20})
	if longest := slices.Max(brief.answered); longest > time.Second {
		t.Errorf("behind four seconds of long questions, a brief one took %v", longest)
	}
	long := &load{user: by("a"), long: true, cost: 5 * usual, from: time.Millisecond, every: time.Second, count: 10}
	offer(t, long, &load{user: by("a"), cost: usual, every: usual * 10 / 9, count: 500})
	if longest := slices.Max(long.answered); longest > time.Second || len(long.refused) > 0 {
		t.Errorf("among brief questions, a long one took %v, and %d were refused", longest, len(long.refused))
	}
}

func TestFirstTriesWaitTheirTurnBesideAFloodOfNewTries(t *testing.T) {
	dashboard := &load{user: by("a"), cost: 5 * usual, from: 6 * time.Second, count: 30}
	offer(t, dashboard, &load{user: by("a"), cost: usual, every: usual / 5, count: 1000, retries: 10})
	if len(dashboard.refused) > 0 || slices.Max(dashboard.answered) > 4*time.Second {
		t.Errorf("%d were refused, and the others took %v", len(dashboard.refused), dashboard.answered)
	}
}

func TestOnlyTheFirstRefusalOfAQuestionComesAtOnce(t *testing.T) {
	flood := &load{user: by("a"), cost: usual, every: usual / 5, count: 1000, retries: 5}
	offer(t, flood)
	held := len(slices.DeleteFunc(slices.Clone(flood.refused), func(wait time.Duration) bool { return wait < repeatPause }))
	if atOnce := len(flood.refused) - held; atOnce > 2*flood.count || held < flood.count {
		t.Errorf("%d refusals came at once, and %d were held back", atOnce, held)
	}
}

// smallLoad is questions that each take a core for smallCost, at a multiple of what one core can answer.
type smallLoad struct {
	user    func(int) string
	rule    bool
	times   float64
	stalled bool // they take ten times as long in the third second

	answered, refused int
	slowest           time.Duration // of the answers in the second half
}

const smallCost, smallLength = 2 * time.Millisecond, 8 * time.Second

func offerSmall(t *testing.T, loads ...*smallLoad) {
	synctest.Test(t, func(t *testing.T) {
		s, began := New(1), time.Now()
		defer s.Close()
		var asking sync.WaitGroup
		var mu sync.Mutex
		ask := func(l *smallLoad, r Request) {
			asked := time.Now()
			ctx, ticket := s.Begin(t.Context(), r)
			defer ticket.Done()
			err := s.Screen(ctx, r)
			if err == nil {
				err = Admit(ctx, 0)
			}
			if err == nil {
				err = s.Run(ctx, Single(r.User, smallCost, func() error {
					if l.stalled && time.Since(began)/time.Second == 2 {
						time.Sleep(9 * smallCost)
					}
					time.Sleep(smallCost)
					return nil
				}))
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				l.refused++
				return
			}
			l.answered++
			if asked.Sub(began) > smallLength/2 {
				l.slowest = max(l.slowest, time.Since(asked))
			}
		}
		for _, l := range loads {
			asking.Go(func() {
				for i := 0; time.Since(began) < smallLength; i++ {
					asking.Go(func() { ask(l, Request{User: l.user(i), Rule: l.rule}) })
					time.Sleep(time.Duration(float64(smallCost) / l.times))
				}
			})
		}
		asking.Wait()
		expectEmpty(t, s)
	})
}

func TestRulesGetThroughAFloodOfDashboardsOfTheirToken(t *testing.T) {
	for name, user := range map[string]func(int) string{"with users": manyUsers, "without": by("grafana")} {
		rules, dashboards := &smallLoad{user: by("grafana"), rule: true, times: 0.85}, &smallLoad{user: user, times: 5}
		offerSmall(t, rules, dashboards)
		if rules.refused > 0 || rules.slowest > moment || dashboards.answered < rules.answered/10 {
			t.Errorf("%s: rules %+v, dashboards %+v", name, *rules, *dashboards)
		}
	}
}

func TestInAFloodOfBothRulesGoFirstAndDashboardsGoOn(t *testing.T) {
	rules, dashboards := &smallLoad{user: by("grafana"), rule: true, times: 3}, &smallLoad{user: manyUsers, times: 3}
	offerSmall(t, rules, dashboards)
	if rules.answered < 4*dashboards.answered || rules.answered > 20*dashboards.answered {
		t.Errorf("rules %+v, dashboards %+v", *rules, *dashboards)
	}
}

func TestAGreedyUserHurtsOnlyItselfWhateverItAsks(t *testing.T) {
	for _, rule := range []bool{false, true} {
		greedy, others := &smallLoad{user: by(manyUsers(-1)), rule: rule, times: 5}, &smallLoad{user: manyUsers, times: 0.5}
		offerSmall(t, greedy, others)
		if others.refused > 0 || others.slowest > moment || greedy.answered < others.answered*9/10 {
			t.Errorf("greedy %+v, others %+v", *greedy, *others)
		}
	}
}

func TestAStallBelowTheCapacityRefusesNothing(t *testing.T) {
	busy := &smallLoad{user: by("a"), times: 0.85, stalled: true}
	offerSmall(t, busy)
	if busy.refused > 0 {
		t.Errorf("%+v", *busy)
	}
}

func TestACrowdThatWaitsForConnectionsIsAFloodAtTheFirstReview(t *testing.T) {
	for arriving, want := range map[int]bool{placesEachCore / 2: false, placesEachCore/2 + 1: true} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			defer s.Close()
			s.CountArriving(func() int { return arriving })
			ctx, stop := context.WithTimeout(t.Context(), 2*reviewEvery)
			defer stop()
			var asking sync.WaitGroup
			for i := range smallSlots {
				asking.Go(func() {
					ctx, ticket := s.Begin(ctx, Request{User: manyUsers(i)})
					defer ticket.Done()
					_ = Admit(ctx, 0) // the queue is looked at below
					<-ctx.Done()
				})
			}
			time.Sleep(reviewEvery + time.Millisecond)
			if refused := s.Waiting() == 0; refused != want {
				t.Errorf("with %d outside, the queue is refused: %v", arriving, refused)
			}
			asking.Wait()
			time.Sleep(2 * reviewsInARow * reviewEvery)
		})
	}
}
