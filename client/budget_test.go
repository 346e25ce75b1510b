package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

func askedInAll(nodes []*fakeNode) (sum int) {
	for _, n := range askedOf(nodes) {
		sum += n
	}
	return sum
}

func serveAll(nodes []*fakeNode, serve http.HandlerFunc) {
	for _, n := range nodes {
		n.set(func() { n.serve = serve })
	}
}

func TestRetriesAddLittleToAnOverloadOrAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, refusing(429, CodeOverloaded, "1"))
		var calls sync.WaitGroup
		defer calls.Wait()
		for _, serve := range []http.HandlerFunc{refusing(429, CodeOverloaded, "1"), answering} {
			serveAll(nodes, serve)
			for range 1000 {
				calls.Go(func() { _, _ = ask(t, c) })
				time.Sleep(10 * time.Millisecond)
			}
			if n := askedInAll(nodes); n < 1000 || n > 1300 {
				t.Errorf("1000 calls made %d requests", n)
			}
		}
	})
}

func TestABurstThatWasRefusedIsWorkedOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, refusing(429, CodeOverloaded, "1"))
		time.AfterFunc(time.Second, func() { serveAll(nodes, answering) })
		var calls sync.WaitGroup
		for range 1000 {
			calls.Go(func() {
				if took, err := ask(t, c); err != nil || took > 10*time.Second {
					t.Errorf("after %v: %v", took, err)
				}
			})
		}
		calls.Wait()
	})
}

func TestAnEmptyBudgetKeepsNoCallAtALostNode(t *testing.T) {
	for name, fault := range map[string]func(*fakeNode){
		"dead":      func(n *fakeNode) { n.dead = true },
		"frozen":    func(n *fakeNode) { n.frozen = true },
		"not ready": func(n *fakeNode) { n.serve = refusing(503, CodeUnavailable, "1") },
	} {
		synctest.Test(t, func(t *testing.T) {
			asker, nodes := fakeCluster(t, Config{}, 3, answering)
			fault(nodes[0])
			asker.budget.pay(savedRetries, time.Now())
			if took, err := ask(t, asker); err != nil || took > 200*time.Millisecond {
				t.Errorf("%s: a question took %v: %v", name, took, err)
			}
			producer, nodes := fakeCluster(t, Config{}, 3, savingAll)
			fault(nodes[0])
			producer.budget.pay(savedRetries, time.Now())
			if took := writeAt(t, producer, 0); took > 200*time.Millisecond {
				t.Errorf("%s: a write took %v", name, took)
			}
		})
	}
}

func TestRefusedCallsKeepNoOtherAtAFrozenNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, answering)
		nodes[0].frozen = true
		c.budget.pay(savedRetries, time.Now())
		c.budget.noteOverload(time.Now())
		if took, err := ask(t, c); err != nil || took > 200*time.Millisecond {
			t.Errorf("a question took %v: %v", took, err)
		}
	})
}

func TestAProducerSeldomAsksAnArchiveThatCannotSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{Patience: time.Hour}, 6, refusing(503, CodeUnavailable, "1"))
		time.AfterFunc(100*time.Second, func() { nodes[4].set(func() { nodes[4].serve = savingAll }) })
		if took, n := writeAt(t, c, 0), askedInAll(nodes); took > 115*time.Second || n > 70 {
			t.Errorf("%d requests in %v", n, took)
		}
	})
}

func TestAllCallsOfAProducerStayAwayAfterAHangUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{Patience: time.Hour, Producer: true}, 3, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") })
		setCrowd := func(crowded bool) {
			for _, n := range nodes {
				n.set(func() { n.hangsUp = crowded })
			}
		}
		setCrowd(true)
		time.AfterFunc(time.Minute, func() { setCrowd(false) })
		var calls sync.WaitGroup
		began := time.Now()
		for range 2 {
			calls.Go(func() { must(c.Cluster(t.Context())) })
			time.Sleep(time.Second)
		}
		if n := askedInAll(nodes); n != 1 {
			t.Errorf("dialled %d times at once", n)
		}
		calls.Wait()
		if n := askedInAll(nodes); n > 20 || time.Since(began) > 110*time.Second {
			t.Errorf("dialled %d times in %v", n, time.Since(began))
		}
		synctest.Wait() // for any probe by which the producer returns to a node that it prefers
		began = time.Now()
		for range 6 {
			must(c.Cluster(t.Context()))
		}
		got := askedOf(nodes)
		if slices.Max(got) < 6 || time.Since(began) > 0 {
			t.Errorf("afterwards asked %v in %v", got, time.Since(began))
		}
	})
}

func TestAShedHandshakeIsToldFromADeadNode(t *testing.T) {
	for _, lives := range []bool{true, false} {
		server := httptest.NewUnstartedServer(nil)
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if !lives {
				hello.Conn.Close()
			}
			return nil, net.ErrClosed
		}}
		server.StartTLS()
		c := must(New(Config{URLs: []string{server.URL}, Patience: -1}))
		if _, err := c.Write(t.Context(), new(Write)); err == nil || hungUp(err) != lives {
			t.Errorf("the node lives: %v; got %v", lives, err)
		}
		server.Close()
	}
}

func TestAQuestionCarriesItsDeadlineAndUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []string
		c, _ := fakeCluster(t, Config{}, 2, func(w http.ResponseWriter, r *http.Request) {
			got = append(got, r.Header.Get(wire.TimeoutHeader)+" "+r.Header.Get(wire.UserHeader))
			pass(r.Context(), 2*time.Second)
			refusing(503, CodeUnavailable, "1")(w, r)
		})
		ctx, cancel := context.WithTimeout(WithUser(t.Context(), "zoë\n"), 3*time.Second)
		defer cancel()
		_, err := c.Query(ctx, Query{Metric: "jobs", To: 1})
		synctest.Wait()
		if want := []string{"3001 zo%C3%AB%0A", "1001 zo%C3%AB%0A"}; !errors.Is(err, context.DeadlineExceeded) || !slices.Equal(got, want) {
			t.Errorf("sent %q, and got %v", got, err)
		}
	})
}

func TestACallAfterAnOverloadHasItsRetryAheadOfTheOldOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, refusing(429, CodeOverloaded, "1"))
		var calls sync.WaitGroup
		defer calls.Wait()
		for range 1000 {
			calls.Go(func() { _, _ = ask(t, c) })
		}
		time.Sleep(10 * time.Second)
		time.AfterFunc(time.Second/2, func() { serveAll(nodes, answering) })
		if took, err := ask(t, c); err != nil || took > 1500*time.Millisecond {
			t.Errorf("after %v: %v", took, err)
		}
	})
}
