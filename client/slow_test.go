package client

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Such a node answers probes at once, and now and then a question too, so its distance tells nothing.
func TestANodeThatIsSlowOnlyOverWorkIsLeftUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, answering)
		late := func(questions int) (n int) {
			for range questions {
				began := time.Now()
				if must(ask(t, c)); time.Since(began) > 0 {
					n++
				}
				time.Sleep(20 * time.Millisecond)
			}
			return n
		}
		late(30)
		nodes[1].set(func() {
			nodes[1].serve = func(w http.ResponseWriter, r *http.Request) {
				pass(r.Context(), time.Second)
				answering(w, r)
			}
		})
		if n := late(3000); n > 3 {
			t.Errorf("%d questions waited for it", n)
		}
		if asked := askedOf(nodes); asked[1] > 10+3+25 {
			t.Errorf("with trials, asked %v", asked)
		}
		nodes[1].set(func() { nodes[1].serve = answering })
		if late(900); askedOf(nodes)[1] < 200 {
			t.Error("it has recovered, and is not asked")
		}
	})
}

func TestCallsDoNotPileUpAtANodeBeforeAnyHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, answering)
		nodes[1].serve = func(w http.ResponseWriter, r *http.Request) {
			pass(r.Context(), 4*time.Second)
			answering(w, r)
		}
		var calls sync.WaitGroup
		for range 300 {
			calls.Go(func() { must(ask(t, c)) })
			time.Sleep(10 * time.Millisecond)
		}
		if calls.Wait(); nodes[1].asked() > spareCalls+1 {
			t.Errorf("asked %v", askedOf(nodes))
		}
	})
}

// Every call crosses from the nearest centre to the next, so replies differ by far less than the ways to the nodes do.
func TestCallsStayInTheNearestCentre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 6, func(w http.ResponseWriter, r *http.Request) {
			pass(r.Context(), 35*time.Millisecond)
			answering(w, r)
		})
		for i, n := range nodes {
			n.distance = []time.Duration{80, 30, 1}[i%3] * time.Millisecond
		}
		askOften := func() []int {
			for range 200 {
				must(ask(t, c))
			}
			return askedOf(nodes)
		}
		askOften()
		if asked := askOften(); asked[2] != 100 || asked[5] != 100 {
			t.Errorf("asked %v", asked)
		}
		for _, n := range []*fakeNode{nodes[2], nodes[5]} {
			n.set(func() { n.dead = true })
		}
		askOften()
		if asked := askOften(); asked[1] != 100 || asked[4] != 100 {
			t.Errorf("with the nearest centre lost, asked %v", asked)
		}
	})
}

func TestTheFirstNodeBackAfterAStallGetsNoCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 60
		c, nodes := fakeCluster(t, Config{}, 3, answering)
		for i, n := range nodes { // all replies are held up, and one node's come first
			n.distance = 2*time.Second + time.Duration(min(i, 1))*500*time.Millisecond
		}
		var asking sync.WaitGroup
		back := time.Now().Add(nodes[0].distance)
		for range calls {
			asking.Go(func() {
				if _, err := c.Query(t.Context(), Query{Metric: "load", From: 1, To: 2}); err != nil {
					t.Error(err)
				}
			})
		}
		asking.Wait()
		if last := slices.MaxFunc(nodes[0].calls, time.Time.Compare); !last.Before(back) {
			t.Errorf("it was asked again, %d times in all", nodes[0].asked())
		}
	})
}

func TestAnOverloadedArchiveIsAskedLessAndLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 6, refusing(http.StatusTooManyRequests, CodeOverloaded, "1"))
		_, err := c.Query(t.Context(), Query{Metric: "load", From: 1, To: 2})
		asked := 0
		for _, n := range nodes {
			asked += n.asked()
		}
		if err == nil || asked != 7 { // twice at once, and then after about 1, 3, 7, 15 and 23 of its 30 s
			t.Errorf("asked %d times: %v", asked, err)
		}
	})
}
