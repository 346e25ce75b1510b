package chaos

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// schedulers ask questions that wait, through whatever happens meanwhile.
type schedulers struct {
	random  *rand.Rand // their own, so that they change no other choice
	clients map[string]*client.Client
	waiting atomic.Int32
	begun   int
}

func newSchedulers() *schedulers {
	return &schedulers{random: rand.New(rand.NewPCG(1, 5)), clients: map[string]*client.Client{}}
}

const (
	mostSchedulers = 2
	// A wait must end early if its answer would have done all through the last noticedWithin.
	noticedWithin = 14 * time.Second
)

// waits are taken in turn. A watch starts afresh every 30 seconds, which would hide a lost signal, so most end just before that.
var waits = []client.Duration{29 * client.Second, 59 * client.Second, 29 * client.Second, 40 * client.Second}

func pick[T any](s *schedulers, from ...T) T { return from[s.random.IntN(len(from))] }

func (s *schedulers) tolerance() string { return pick(s, "", "", "", "0", "20", "300", "5%", "150%") }

// verdict is what a reply says to a scheduler.
type verdict struct {
	// reason is why it ends a wait, as worked out from its figures alone.
	reason string
	waited *client.Waited
}

type waitingQuestion func(context.Context, client.Duration) (verdict, error)

// schedule starts a question about the next moments, at one node.
func (f *federation) schedule() {
	s := f.schedulers
	if s.waiting.Load() == mostSchedulers || f.running.Err() != nil {
		return
	}
	url := pick(s, f.urls...)
	if s.clients[url] == nil {
		s.clients[url] = f.newClient("users", []string{url}, -1)
	}
	node, end := s.clients[url], model.Floor(now(), step)+pick[int64](s, -1, 1, 1)*step
	q := pick(s, f.usefulQuestions()...)
	q.From, q.To, q.Tolerance, q.Detail = end-pick[int64](s, 1, 3, 12)*step, end, s.tolerance(), client.DetailSummary
	if q.Match == "" {
		q.Match = pick(s, "", `{site="ayr"}`, `{site!="ayr",site!="big"}`)
	}
	what, ask := q.Values().Encode(), f.waitForAnswer(node, q)
	if texts := f.usefulExpressions(); len(texts) > 0 && s.random.IntN(3) == 0 {
		x := expression(pick(s, texts...), model.Span{From: q.From, To: q.To})
		x.Tolerance = q.Tolerance
		what, ask = x.Values().Encode(), waitForEvaluation(node, x)
	}
	s.waiting.Add(1)
	running, wait := f.running, waits[s.begun%len(waits)]
	s.begun++
	f.background.Go(func() {
		defer s.waiting.Add(-1)
		reason, err := checkWait(running, ask, wait)
		if errors.As(err, new(broken)) {
			f.failf("%v, in %s at %s", err, what, url)
		} else if err == nil {
			f.log.note("a scheduler's wait has ended as %s", reason)
		}
	})
}

func checkWait(ctx context.Context, ask waitingQuestion, wait client.Duration) (reason string, _ error) {
	var got verdict
	var err error
	returned := make(chan struct{})
	go func() {
		got, err = ask(ctx, wait)
		close(returned)
	}()
	overdue := wouldHaveDone(ctx, ask, wait, returned)
	<-returned
	if err != nil {
		return "", err
	}
	ranOut := got.waited.For >= wait-client.Millisecond
	switch reason = got.waited.Reason; {
	case got.reason != reason && (got.reason != "" || got.waited.Met()), reason == client.WaitedTimeout && !ranOut:
		return "", breaks("a wait says why it has ended", "it says %+v, and its figures %q", *got.waited, got.reason)
	case ranOut && overdue:
		return "", breaks("a wait ends as soon as it can", "it says %+v, and would have done %v earlier", *got.waited, noticedWithin)
	}
	return reason, nil
}

// wouldHaveDone asks without waiting towards the end of a wait, and tells whether each answer would have ended it.
func wouldHaveDone(ctx context.Context, ask waitingQuestion, wait client.Duration, returned <-chan struct{}) bool {
	const every = 2 * time.Second
	end := time.Now().Add(wait.Std())
	for left := noticedWithin; left > 0; left -= every {
		select {
		case <-returned:
			return false
		case <-time.After(time.Until(end.Add(-left))):
		}
		quick, cancel := context.WithTimeout(ctx, every/4)
		v, err := ask(quick, 0)
		cancel()
		if err != nil || v.reason == "" {
			return false
		}
	}
	return true
}

func (f *federation) waitForAnswer(node *client.Client, q client.Query) waitingQuestion {
	return func(ctx context.Context, wait client.Duration) (verdict, error) {
		waiting := q
		waiting.Wait = wait
		a, err := node.Query(ctx, waiting)
		if err != nil {
			return verdict{}, err
		}
		v := verdict{waited: a.Waited}
		switch {
		case a.Complete:
			v.reason = client.WaitedComplete
		case q.Tolerance != "" && *a.GoodEnough:
			v.reason = client.WaitedGoodEnough
		case wait != 0 && a.Waited.Reason == client.WaitedGivenUp:
			err = checkGivenUp(ctx, node, q, a.Inventory)
		}
		return v, errors.Join(err, f.checkMarks(ctx, node, q, a))
	}
}

// checkGivenUp demands that each hole in a question's range is of the kind that nothing fills, or is declared as given up.
func checkGivenUp(ctx context.Context, node *client.Client, q client.Query, inventory uint64) error {
	q.Detail = client.DetailHoles
	a, err := node.Query(ctx, q)
	if err != nil || a.Inventory != inventory {
		return err
	}
	listing, err := node.Machines(ctx, "")
	if err != nil || listing.Inventory != inventory {
		return err
	}
	for _, r := range a.Sources {
		if r.Target != "" { // a metric's report also has a tail for each stored scrape whose sample is not finite
			own := client.Query{Metric: r.Target, Match: client.MatchMachines(r.Machine), From: q.From, To: q.To, Over: "count", Detail: q.Detail}
			scrapes, err := node.Query(ctx, own)
			if err != nil || scrapes.Inventory != inventory {
				return err
			}
			r.Gaps, r.Tails = nil, nil
			if i := slices.IndexFunc(scrapes.Sources, func(s client.Report) bool { return s.Term == r.Term }); i >= 0 {
				r.Gaps, r.Tails = scrapes.Sources[i].Gaps, scrapes.Sources[i].Tails
			}
		}
		var holes []model.Span
		for _, gap := range r.Gaps {
			holes = append(holes, model.Span{From: gap.From, To: gap.To})
		}
		for _, tail := range slices.DeleteFunc(r.Tails, client.Tail.Retracted) {
			holes = append(holes, model.Span{From: tail.From, To: cmp.Or(tail.To, model.MaxTime)})
		}
		lost := lostTime(listing, r.Machine, cmp.Or(r.Target, q.Metric))
		for _, hole := range holes {
			part := hole.Intersect(model.Span{From: q.From, To: q.To})
			if !part.Empty() && !slices.ContainsFunc(lost, func(s model.Span) bool { return s.Intersect(part) == part }) {
				return breaks("what may fill is not given up", "%s has a hole from %s", r.Machine, spell(hole))
			}
		}
	}
	return nil
}

// lostTime returns what is given up or retracted of a source, in any term.
func lostTime(listing *client.Listing, machine, metric string) (lost []model.Span) {
	for _, m := range listing.Machines {
		if m.Name != machine {
			continue
		}
		if before := m.Streams[metric].GivenUp; before != nil {
			lost = append(lost, model.Span{To: *before})
		}
		for _, span := range slices.Concat(m.GivenUp[metric], m.Retracted[metric]) {
			lost = append(lost, model.Span(span))
		}
	}
	return model.Union(lost, len(lost))
}

func waitForEvaluation(node *client.Client, x client.Expression) waitingQuestion {
	chooses := thresholdOf(x.Expr) != "" || strings.HasPrefix(x.Expr, "absent") || strings.Contains(x.Expr, " unless ")
	return func(ctx context.Context, wait client.Duration) (verdict, error) {
		waiting := x
		waiting.Wait = wait
		e, err := node.Evaluate(ctx, waiting)
		if err != nil || !slices.Contains(e.Times, x.To) && wait == 0 { // which leaves out what has not settled
			return verdict{}, err
		}
		v, decided, narrow := verdict{waited: e.Waited}, true, true
		for _, list := range pointsOf(e) {
			for _, p := range list {
				decided, narrow = decided && p.certain, narrow && isWithin(x.Tolerance, p.lower, p.upper)
			}
		}
		switch {
		case e.Exact:
			v.reason = client.WaitedExact
		case x.Tolerance != "" && *e.GoodEnough && decided && narrow:
			v.reason = client.WaitedGoodEnough
		case x.Tolerance == "" && chooses && decided:
			v.reason = client.WaitedDecided
		}
		return v, nil
	}
}
