package trail

import (
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
)

// pair is two processes with a live and a bulk connection. Each call of exchange has the same result.
type pair struct {
	a, b       Trail
	live, bulk [2]*Track
}

func exchange(t *testing.T, marks int) *pair {
	p := new(pair)
	p.live = [2]*Track{p.a.Open("b"), p.b.Open("a")}
	p.bulk = [2]*Track{p.a.Open("b"), p.b.Open("a")}
	for i := range marks {
		if err := p.live[1].TakeMark(p.live[0].AppendMark(nil, time.Duration(i+1)*time.Second)); err != nil {
			t.Fatal(err)
		}
	}
	return p
}

func TestOneForgottenMarkShowsHoweverManyFollow(t *testing.T) {
	snapshot, present := exchange(t, 30), exchange(t, 31)
	for i := range 100_000 { // into a connection that is dead
		snapshot.live[0].AppendMark(nil, 30*time.Second+time.Duration(i)*41*time.Microsecond)
	}
	present.live[1].Close()
	if err := snapshot.a.Check(present.b.Had()["a"]); !errors.Is(err, ErrPutBack) {
		t.Errorf("a greeting gives %v", err)
	}
	if err := snapshot.bulk[0].TakeMark(present.bulk[1].AppendMark(nil, time.Minute)); !errors.Is(err, ErrPutBack) {
		t.Errorf("a connection that was idle, and still works, gives %v", err)
	}
	if err := present.a.Check(present.b.Had()["a"]); err != nil {
		t.Errorf("the process that was not put back gets %v", err)
	}
}

func TestAConnectionThatGoesOnDoesNotWipeOutTheEvidence(t *testing.T) {
	snapshot, present := exchange(t, 3), exchange(t, 4)
	snapshot.live[0].AppendMark(nil, 4*time.Second+1) // TCP drops it as a repeat
	if err := present.live[1].TakeMark(snapshot.live[0].AppendMark(nil, 5*time.Second)); !errors.Is(err, ErrBroken) {
		t.Errorf("the next mark gives %v", err)
	}
	if err := snapshot.a.Check(present.b.Had()["a"]); !errors.Is(err, ErrPutBack) {
		t.Errorf("the next greeting gives %v", err)
	}
}

func TestTheStampsOfAnEarlierProcessAreKept(t *testing.T) {
	snapshot, present := exchange(t, 3), exchange(t, 4)
	present.live[1].Close()
	present.b.Open("the next process of a")
	if err := snapshot.a.Check(present.b.Had()["a"]); !errors.Is(err, ErrPutBack) {
		t.Errorf("got %v", err)
	}
}

func TestATrailStaysSmallAndOldStampsRaiseNoAlarm(t *testing.T) {
	p := exchange(t, 1)
	for i := range 1000 {
		near, far := p.a.Open("b"), p.b.Open("a")
		if err := errors.Join(far.TakeMark(near.AppendMark(nil, time.Duration(i)*time.Second)), p.a.Check(p.b.Had()["a"])); err != nil {
			t.Fatal(err)
		}
		near.Close()
		far.Close()
	}
	if issued, had := len(p.a.issued), len(p.b.Had()["a"])/stampSize; issued > 11 || had != 1+keptTracks {
		t.Errorf("%d stamps are kept, and %d repeated", issued, had)
	}
}

func TestAMarkKeepsItsBytes(t *testing.T) {
	p := exchange(t, 2)
	p.live[1].AppendMark(nil, time.Minute)
	goldentest.Compare(t, "mark", "5", p.live[1].AppendMark(nil, time.Hour))
}
