package client

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

var savingAll = saving(func(*Write) []Refusal { return nil })

// writeAt returns how much virtual time it took to save a reading of some age.
func writeAt(t *testing.T, c *Client, age time.Duration) time.Duration {
	began := time.Now()
	run := Run{Machine: "m", Metric: "load", Seq: 1, Time: began.Add(-age).UnixMilli(), Values: []float64{1}}
	if _, err := c.Write(t.Context(), &Write{Runs: []Run{run}}); err != nil {
		t.Error(err)
	}
	return time.Since(began)
}

// distantCluster has three nodes that save everything, 40 ms away.
func distantCluster(t *testing.T) (*Client, []*fakeNode) {
	c, nodes := fakeCluster(t, Config{}, 3, savingAll)
	for _, n := range nodes {
		n.distance = 40 * time.Millisecond
	}
	return c, nodes
}

// tick writes as an agent does for some periods, and returns the longest wait.
func tick(t *testing.T, c *Client, periods int) (longest time.Duration) {
	for range periods {
		longest = max(longest, writeAt(t, c, 0))
		time.Sleep(30 * time.Second)
	}
	return longest
}

func askedOf(nodes []*fakeNode) (counts []int) {
	for _, n := range nodes {
		counts = append(counts, n.asked())
		n.set(func() { n.calls = nil })
	}
	return counts
}

func TestQuietProducerLeavesItsNodeOnlyWhileThatFails(t *testing.T) {
	for name, fault := range map[string]func(*fakeNode){
		"dead":      func(n *fakeNode) { n.dead = true },
		"frozen":    func(n *fakeNode) { n.frozen = true },
		"not ready": func(n *fakeNode) { n.serve = refusing(503, CodeUnavailable, "1") },
		"slow":      func(n *fakeNode) { n.distance = time.Second },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := distantCluster(t)
			tick(t, c, 10)
			if got := askedOf(nodes); !slices.Equal(got, []int{10, 0, 0}) || nodes[0].probes > 0 {
				t.Errorf("in good health: asked %v, with %d probes", got, nodes[0].probes)
			}
			nodes[0].set(func() { fault(nodes[0]) })
			if stall := tick(t, c, 40); stall > 300*time.Millisecond {
				t.Errorf("%s: stalled for %v", name, stall)
			}
			if got := askedOf(nodes); got[1] != 40 || got[2] != 0 || name == "slow" && got[0] > 8 {
				t.Errorf("%s: asked %v", name, got)
			}
			nodes[0].set(func() {
				nodes[0].dead, nodes[0].frozen = false, false
				nodes[0].serve, nodes[0].distance = savingAll, 40*time.Millisecond
			})
			if tick(t, c, 4); name == "slow" {
				tick(t, c, 50)
			}
			askedOf(nodes)
			tick(t, c, 3)
			if got := askedOf(nodes); !slices.Equal(got, []int{3, 0, 0}) {
				t.Errorf("%s: after the node came back, asked %v", name, got)
			}
		})
	}
}

func TestAProducerThatNobodyServesSendsNoProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{Patience: time.Hour}, 3, savingAll)
		for _, n := range nodes {
			n.dead = true
			time.AfterFunc(time.Minute, func() { n.set(func() { n.dead, n.hangsUp = false, true }) })
			time.AfterFunc(3*time.Minute, func() {
				n.set(func() {
					if n.hangsUp = false; n.probes > 0 {
						t.Errorf("a node got %d probes", n.probes)
					}
				})
			})
		}
		writeAt(t, c, 0)
	})
}

func TestHeldBacklogIsNotDuplicatedButLeavesAFrozenNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := distantCluster(t)
		nodes[0].serve = func(w http.ResponseWriter, r *http.Request) {
			pass(r.Context(), time.Minute)
			savingAll(w, r)
		}
		writeAt(t, c, time.Hour)
		if got := askedOf(nodes); !slices.Equal(got, []int{1, 0, 0}) {
			t.Errorf("asked %v", got)
		}
		nodes[0].set(func() { nodes[0].frozen = true })
		if took := writeAt(t, c, time.Hour); took > 600*time.Millisecond {
			t.Errorf("stalled for %v", took)
		}
	})
}

func TestSlownessEverywhereAddsLittleLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 6, savingAll)
		writeAt(t, c, 0)
		for _, n := range nodes {
			n.set(func() { n.distance = 3 * time.Second })
		}
		writeAt(t, c, 0)
		if got := askedOf(nodes); !slices.Equal(got, []int{2, 1, 1, 0, 0, 0}) || c.nodes[0].suspect {
			t.Errorf("asked %v; left its node: %v", got, c.nodes[0].suspect)
		}
	})
}

func TestBusyProducerTakesTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, savingAll)
		for range busyCalls + 300 {
			writeAt(t, c, 0)
		}
		if got := askedOf(nodes); !slices.Equal(got, []int{busyCalls + 100, 100, 100}) {
			t.Errorf("asked %v", got)
		}
	})
}

func TestProducersSpreadEvenlyAlsoWithoutANode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes, urls := fakeNetwork{}, []*fakeNode{}, []string{}
		for _, host := range []string{"a", "b", "c", "d"} {
			network[host] = &fakeNode{serve: savingAll, dead: host == "a"}
			nodes, urls = append(nodes, network[host]), append(urls, "https://"+host)
		}
		for range 1200 {
			c := must(New(Config{URLs: urls, Transport: network}))
			writeAt(t, c, 0)
			c.Close()
		}
		// Each bound is six standard deviations from 400.
		if got := askedOf(nodes)[1:]; slices.Min(got) < 300 || slices.Max(got) > 500 {
			t.Errorf("asked %v", got)
		}
	})
}

func TestHandshakeTellsProducersFromAskers(t *testing.T) {
	var mu sync.Mutex
	var named []bool
	server := httptest.NewUnstartedServer(refusing(404, CodeNoMatch, ""))
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		mu.Lock()
		defer mu.Unlock()
		named = append(named, !slices.Contains(hello.SupportedProtos, wire.ProducerProtocol))
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	listing := func(c *Client) { _, _ = c.Machines(t.Context(), "") }
	for i, call := range []struct {
		producer, asker bool
		make            func(*Client)
	}{
		{false, true, func(c *Client) { _, _ = ask(t, c) }},
		{false, true, listing},
		{true, false, listing},
		{false, false, func(c *Client) { _, _ = c.Write(t.Context(), new(Write)) }},
	} {
		trusting := &tls.Config{InsecureSkipVerify: true}
		c := must(New(Config{URLs: []string{server.URL}, TLS: trusting, Producer: call.producer}))
		call.make(c)
		c.Close()
		mu.Lock()
		if !slices.Contains(named, call.asker) || call.asker && slices.Contains(named, false) {
			t.Errorf("call %d passed for an asker: %v", i, named)
		}
		named = nil
		mu.Unlock()
	}
}

func TestProducerIsBackHomeWhenItsLinkReturns(t *testing.T) {
	for outage := time.Second; outage < 2*time.Minute; outage += 7321 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := fakeCluster(t, Config{Patience: time.Hour}, 6, savingAll)
			setLink := func(down bool) {
				for _, n := range nodes {
					n.set(func() { n.dead = down })
				}
			}
			setLink(true)
			time.AfterFunc(outage, func() { setLink(false) })
			writeAt(t, c, 0)
			askedOf(nodes)
			tick(t, c, 1)
			if got := askedOf(nodes); got[0] != 1 {
				t.Errorf("after %v, asked %v", outage, got)
			}
		})
	}
}
