package gauge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

func ofSix() *Gauge {
	g := new(Gauge)
	for i := range 6 {
		g.Pinged(fmt.Sprint("n", i), ms)
	}
	return g
}

// work gives a node a request that others do in 10 ms, or a trial if it is shunned. It tells whether
// somebody waited for the node.
func work(g *Gauge, node string, kind Kind, takes time.Duration) (waited bool) {
	if !g.Shunned(node, kind) {
		time.Sleep(takes)
		g.Report(node, kind, Reply{Took: takes, Usual: 10 * ms})
		return true
	}
	if trial := g.Trial(node, kind); trial != nil {
		trial.Start(func(context.Context) bool { time.Sleep(takes); return true })
		trial.Compare(10 * ms)
	}
	time.Sleep(10 * ms)
	return false
}

func waits(g *Gauge, node string, kind Kind, during time.Duration, takes func() time.Duration) (n int) {
	for end := time.Now().Add(during); time.Now().Before(end); {
		if work(g, node, kind, takes()) {
			n++
		}
	}
	return n
}

func always(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func TestASlowNodeIsWaitedForThriceAndReturnsWhenItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ofSix()
		if n := waits(g, "n1", LiveWrite, 10*time.Minute, always(400*ms)); n != 3 {
			t.Errorf("in ten minutes, %d requests waited for it", n)
		}
		if !g.Shunned("n1", WideQuestion) {
			t.Error("it has failed its trials, and still gets other work")
		}
		waits(g, "n1", LiveWrite, mostRest+time.Second, always(10*ms))
		if n, now := g.Shuns("n1"); n != 1 || now {
			t.Errorf("after its recovery: %d shuns, and shunned now: %v", n, now)
		}
	})
}

func TestOneLostRaceShunsForBacklogAlone(t *testing.T) {
	for kind := range kinds {
		g := ofSix()
		if g.Report("n1", kind, Reply{Took: time.Second, Outrun: true}); g.Shunned("n1", kind) != (kind == Backlog) {
			t.Errorf("kind %d: shunned is %v", kind, g.Shunned("n1", kind))
		}
	}
}

func TestAVerdictLapsesWithoutTrials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ofSix()
		waits(g, "n1", Backlog, 5*time.Second, always(400*ms))
		if time.Sleep(lapseAfter + time.Second); g.Shunned("n1", WideQuestion) {
			t.Error("backlog has long ended, and its verdict holds")
		}
	})
}

func TestOneStallAndStrayLateRepliesShunNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := ofSix()
		for range 1000 {
			g.Report("n1", SmallQuestion, Reply{Took: time.Second, Usual: ms})
		}
		rng := rand.New(rand.NewPCG(1, 2))
		waits(g, "n1", SmallQuestion, time.Minute, func() time.Duration {
			return []time.Duration{80 * ms, 10 * ms}[min(1, rng.IntN(20))]
		})
		if n, _ := g.Shuns("n1"); n > 0 {
			t.Errorf("shunned %d times", n)
		}
	})
}

func TestANodeThatKeepsRelapsingStaysAwayLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, rng, late := ofSix(), rand.New(rand.NewPCG(1, 2)), 0
		for range 6000 {
			takes := []time.Duration{300 * ms, 10 * ms}[min(1, rng.IntN(3))]
			if work(g, "n1", SmallQuestion, takes) && takes > 10*ms {
				late++
			}
		}
		if time.Sleep(time.Second); late > 40 {
			t.Errorf("a third of its replies are late, and %d of 6000 requests waited for one", late)
		}
	})
}

func TestTwoThirdsOfTheNodesStayInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, shunned := ofSix(), 0
		for i := range 6 {
			node := fmt.Sprint("n", i)
			for range 5 {
				time.Sleep(200 * ms)
				g.Report(node, Kind(i)%kinds, Reply{Took: 100 * ms, Outrun: true})
			}
			if _, now := g.Shuns(node); now {
				shunned++
			}
		}
		if shunned != 2 {
			t.Errorf("%d of 6 are shunned", shunned)
		}
	})
}

func TestDistanceIsNoSicknessAndNoiseIsNoDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := new(Gauge)
		for _, trip := range []time.Duration{1, 90, 80, 300, 85, 82} {
			g.Pinged("far", trip*ms)
			g.Pinged("busy", trip*ms%80)
		}
		if far, busy := g.Distance("far"), g.Distance("busy"); far != 80*ms || busy != 0 {
			t.Errorf("the distances are %v and %v", far, busy)
		}
		waits(g, "far", LiveWrite, 10*time.Second, always(90*ms))
		if n, _ := g.Shuns("far"); n > 0 {
			t.Errorf("shunned %d times", n)
		}
	})
}

func TestTheBusiestNodeDoesNotSetTheStandard(t *testing.T) {
	var u Usual
	if _, known := u.Add("sick", time.Second); known {
		t.Error("a node is compared with itself")
	}
	u.Add("a", 2*ms)
	u.Add("b", 3*ms)
	for range 100 {
		if others, _ := u.Add("sick", time.Second); others != 2*ms {
			t.Fatalf("the others take %v", others)
		}
	}
	if got := u.Typical(); got != 3*ms {
		t.Errorf("typical: %v", got)
	}
}
