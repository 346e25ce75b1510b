package sim

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// ledger is a sink that counts how often each reading comes, and checks it against its source.
type ledger struct {
	t *testing.T
	f *Federation

	mu        sync.Mutex
	seen      map[reading]int
	newest    map[Source]int64
	reordered int
}

type reading struct {
	Source
	slot int64
}

func newLedger(t *testing.T, f *Federation) *ledger {
	return &ledger{t: t, f: f, seen: map[reading]int{}, newest: map[Source]int64{}}
}

func (l *ledger) sink(_ context.Context, w *client.Write) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, run := range w.Runs {
		stream, _ := l.f.Stream(Metric(run.Metric))
		src, _ := l.f.Machine(run.Machine).Source(stream)
		first, last := ReadingTime(&run, 0)/Period, len(run.Values)-1
		slot := first + int64(last)
		if src.AppendSpans(nil, slot, slot+1)[0].Seq != run.Seq+int64(last) ||
			src.Time(slot) != ReadingTime(&run, last) || src.AppendValues(nil, slot, 1)[0] != run.Values[last] {
			l.t.Errorf("the last reading of %+v is not the source's", run)
		}
		for s := first; s <= slot; s++ {
			l.seen[reading{src, s}]++
		}
		if first < l.newest[src] {
			l.reordered++
		}
		l.newest[src] = max(l.newest[src], slot)
	}
	return nil
}

// expect checks that the slots [from, to) came if, and only if, their fate is as given.
func (l *ledger) expect(from, to int64, lost bool) (duplicates int) {
	l.t.Helper()
	for _, m := range l.f.AllMachines {
		for src := range l.f.sourcesOf(m) {
			for _, span := range src.AppendSpans(nil, from, to) {
				for slot := span.Slot; slot < span.End(); slot++ {
					n := l.seen[reading{src, slot}]
					if (n > 0) != (span.Lost == lost) {
						l.t.Fatalf("slot %d of %s came %d times, in %+v", slot, m.Name, n, span)
					}
					duplicates += max(0, n-1)
				}
			}
		}
	}
	return duplicates
}

func TestHistoryBringsEveryReadingInAnyOrder(t *testing.T) {
	f := newFederation(t, Config{Machines: 12, GapsPerWeek: 300, Streams: []Stream{{LoadAverage, testStart}, {RunningJobs, testStart + Day}}})
	const to = testStart + 2*Day + Hour
	for _, h := range []History{{}, {Unruly: true}, {Unruly: true, Order: Random, Window: Hour}, {Lost: true, Order: Backwards}} {
		h.From, h.To = testStart, to
		l := newLedger(t, f)
		sent, err := f.Load(t.Context(), h, l.sink)
		if err != nil {
			t.Fatal(err)
		}
		duplicates := l.expect(testStart/Period, to/Period, h.Lost)
		if sent.Readings != int64(len(l.seen)+duplicates) || (duplicates > 0) != h.Unruly || (l.reordered > 0) != (h.Unruly || h.Order != "") {
			t.Errorf("%+v: sent %s; %d distinct, %d duplicates, %d reordered", h, sent, len(l.seen), duplicates, l.reordered)
		}
	}
}

func TestHistoryStopsAtTheFirstFailure(t *testing.T) {
	f, full := newFederation(t, Config{Machines: 12}), errors.New("full")
	_, err := f.Load(t.Context(), History{From: testStart, To: testStart + Week}, func(context.Context, *client.Write) error { return full })
	if !errors.Is(err, full) {
		t.Fatal(err)
	}
}

func TestFeedDrainsAStormAtItsPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		ms := now.UnixMilli()
		f := newFederation(t, Config{Machines: 30, Streams: []Stream{{RunningJobs, ms - Day}}})
		l := newLedger(t, f)
		var drained time.Duration // when a steady site last sent backlog
		err := f.Run(t.Context(), Feed{From: now, Until: now.Add(time.Hour), OwedFrom: ms - 2*Hour, OwedTo: ms, Send: func(ctx context.Context, d Delivery) error {
			if !d.Due.Equal(time.Now()) {
				t.Errorf("a write due at %s was sent at %s", d.Due, time.Now())
			}
			if d.Backlog && d.Site.Index == 0 {
				l.mu.Lock()
				drained = time.Since(now)
				l.mu.Unlock()
			}
			return l.sink(ctx, d.Write)
		}})
		if err != nil {
			t.Fatal(err)
		}
		if l.expect((ms-2*Hour)/Period, (ms+55*Minute)/Period, false) == 0 {
			t.Error("nothing came twice")
		}
		if drained < 5*time.Minute+30*time.Second || drained > 6*time.Minute+time.Second {
			t.Errorf("two hours at 20 times the rate took %s, want six minutes", drained)
		}
	})
}
