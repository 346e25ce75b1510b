package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// ask returns how much virtual time a query took.
func ask(t *testing.T, c *Client) (time.Duration, error) {
	began := time.Now()
	_, err := c.Query(t.Context(), Query{Metric: "jobs", To: 1})
	return time.Since(began), err
}

func TestLostNodeStallsOneCallBriefly(t *testing.T) {
	for name, fault := range map[string]func(*fakeNode){
		"dead":      func(n *fakeNode) { n.dead = true },
		"frozen":    func(n *fakeNode) { n.frozen = true },
		"not ready": func(n *fakeNode) { n.serve = refusing(503, CodeUnavailable, "1") },
		"failing":   func(n *fakeNode) { n.serve = refusing(500, CodeInternal, "") },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := fakeCluster(t, Config{}, 3, answering)
			fault(nodes[0])
			for i := range 9 {
				if took, err := ask(t, c); err != nil || took > 200*time.Millisecond || (i > 0 && took > 0) {
					t.Errorf("%s: call %d took %v: %v", name, i, took, err)
				}
			}
			if n := nodes[0].asked(); n != 1 {
				t.Errorf("%s: the lost node was asked %d times", name, n)
			}

			nodes[0].set(func() { nodes[0].dead, nodes[0].frozen, nodes[0].serve = false, false, answering })
			for range 50 {
				pass(t.Context(), 100*time.Millisecond)
				must(ask(t, c))
			}
			if nodes[0].asked() == 1 {
				t.Errorf("%s: the node is not used after it came back", name)
			}
		})
	}
}

func heavy(w http.ResponseWriter, r *http.Request) {
	pass(r.Context(), time.Minute)
	answering(w, r)
}

func TestHeavyCallIsNotDuplicated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, heavy)
		if _, err := ask(t, c); err != nil || nodes[0].asked() != 1 || nodes[1].asked()+nodes[2].asked() != 0 {
			t.Errorf("%v, with %d, %d and %d requests", err, nodes[0].asked(), nodes[1].asked(), nodes[2].asked())
		}
	})
}

func TestDistantNodesAreNotTakenForFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, heavy)
		for _, n := range nodes {
			n.distance = 300 * time.Millisecond
		}
		must(ask(t, c)) // learns the distances
		before := nodes[0].asked() + nodes[1].asked() + nodes[2].asked()
		for range 6 {
			must(ask(t, c))
		}
		if n := nodes[0].asked() + nodes[1].asked() + nodes[2].asked() - before; n != 6 {
			t.Errorf("6 calls made %d requests", n)
		}
	})
}

func TestFreezeDuringHeavyCall(t *testing.T) {
	for offset := range 9 {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := fakeCluster(t, Config{}, 2, answering)
			nodes[0].serve = heavy
			freeze := time.Second + time.Duration(offset)*7*time.Millisecond
			time.AfterFunc(freeze, func() { nodes[0].set(func() { nodes[0].frozen = true }) })
			if took, err := ask(t, c); err != nil || took < freeze || took > freeze+200*time.Millisecond {
				t.Errorf("frozen after %v, answered after %v: %v", freeze, took, err)
			}
		})
	}
}

func TestCallGivesUp(t *testing.T) {
	for cause, fault := range map[string]func(*fakeNode){
		"cannot reach":     func(n *fakeNode) { n.dead = true },
		"has not answered": func(n *fakeNode) { n.frozen = true },
		"unavailable":      func(n *fakeNode) { n.serve = refusing(503, CodeUnavailable, "1") },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := fakeCluster(t, Config{Patience: 10 * time.Second}, 2, answering)
			fault(nodes[0])
			fault(nodes[1])
			took, err := ask(t, c)
			if err == nil || !strings.Contains(err.Error(), cause) || took < 7*time.Second || took > 11*time.Second {
				t.Errorf("after %v: %v; want %q", took, err, cause)
			}
		})
	}
}

func TestRefusalIsFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 2, refusing(404, CodeNoMatch, ""))
		if _, err := ask(t, c); !HasCode(err, CodeNoMatch) || nodes[0].asked()+nodes[1].asked() != 1 {
			t.Errorf("got %v", err)
		}
	})
}

func TestPacedWriteWaitsBeforeAskingAnyNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 2, refusing(429, CodeOverloaded, "2"))
		began := time.Now()
		time.AfterFunc(time.Second, func() {
			for _, n := range nodes {
				n.set(func() { n.serve = saving(func(*Write) []Refusal { return nil }) })
			}
		})
		_, err := c.Write(t.Context(), sampleWrite(3, 2))
		if took, n := time.Since(began), nodes[0].asked()+nodes[1].asked(); err != nil || n != 2 || took < 2*time.Second || took > 3*time.Second {
			t.Errorf("%d requests in %v: %v", n, took, err)
		}
	})
}

func TestCallThatMayHaveTakenEffectIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, answering)
		nodes[0].dead, nodes[1].frozen = true, true
		if err := c.Call(t.Context(), http.MethodPost, "/v1/tokens", nil, 1, nil); err == nil || nodes[1].asked() != 1 || nodes[2].asked() != 0 {
			t.Errorf("got %v, with %d and %d requests", err, nodes[1].asked(), nodes[2].asked())
		}
	})
}

func TestOversizedWriteIsSplit(t *testing.T) {
	accept := saving(func(w *Write) (refused []Refusal) {
		for i, run := range w.Runs {
			if run.Seq == 0 {
				refused = append(refused, Refusal{Run: &i, Code: CodeInvalid})
			}
		}
		for i, mark := range w.Marks {
			if mark.Seq < 0 {
				refused = append(refused, Refusal{Mark: &i, Code: CodeInvalid})
			}
		}
		return refused
	})
	c, _ := fakeCluster(t, Config{}, 1, func(w http.ResponseWriter, r *http.Request) {
		body := must(io.ReadAll(r.Body))
		if head, _ := PeekWrite(body); head.Facts > 3 || head.Readings > 50 {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		accept(w, r)
	})
	w := sampleWrite(20, 2)
	w.Marks = make([]Mark, 9)
	w.Runs[4].Values, w.Runs[13].Seq, w.Marks[7].Seq = make([]float64, 51), 0, -1
	result := must(c.Write(t.Context(), w))
	var got []string
	for _, r := range result.Refused {
		if r.Run != nil {
			got = append(got, fmt.Sprint("run ", *r.Run, " ", r.Code))
		} else {
			got = append(got, fmt.Sprint("mark ", *r.Mark, " ", r.Code))
		}
	}
	if want := "[run 4 too_large run 13 invalid mark 7 invalid]"; result.Saved != 36 || fmt.Sprint(got) != want {
		t.Errorf("saved %d and refused %v; want 36 and %s", result.Saved, got, want)
	}
}

func TestStrangersReplyIsNoAcknowledgement(t *testing.T) {
	for _, body := range []string{"", "<html>", "{}", `{"saved":1}`, `{"saved":0,"refused":[{"run":7}]}`} {
		c, _ := fakeCluster(t, Config{}, 1, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) })
		if result, err := c.Write(t.Context(), sampleWrite(1, 2)); err == nil {
			t.Errorf("%q passed for %+v", body, result)
		}
		if _, err := ask(t, c); err == nil {
			t.Errorf("%q passed for an answer", body)
		}
	}
}

func TestReadingsOutlastABrokenStream(t *testing.T) {
	serve := func(cut int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			b := appendReadings(nil, sampleReadings(3))
			w.Header().Set("Content-Type", MediaType)
			_, _ = w.Write(b[:len(b)-cut])
		}
	}
	c, nodes := fakeCluster(t, Config{}, 2, serve(0))
	nodes[0].serve = serve(1)
	got, err := c.Readings(t.Context(), Selection{})
	if err != nil || fmt.Sprint(got) != fmt.Sprint(sampleReadings(3)) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestTLSAndToken(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer secret" {
			answering(w, r)
		}
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	trusting := &tls.Config{RootCAs: x509.NewCertPool()}
	trusting.RootCAs.AddCert(server.Certificate())

	c := must(New(Config{URLs: []string{server.URL + "/"}, Token: "secret", TLS: trusting}))
	defer c.Close()
	if _, err := ask(t, c); err != nil {
		t.Error(err)
	}
	c = must(New(Config{URLs: []string{server.URL}, Patience: time.Hour}))
	defer c.Close()
	if _, err := ask(t, c); err == nil || !strings.Contains(err.Error(), "CA certificate") {
		t.Errorf("without the CA: %v", err)
	}
}

func TestBadConfig(t *testing.T) {
	for cause, cfg := range map[string]Config{
		"no node":          {},
		"write http://":    {URLs: []string{"archive.test:7700"}},
		"in the clear":     {URLs: []string{"http://archive.test"}, Token: "secret"},
		"as it was issued": {URLs: []string{"https://archive.test"}, Token: "a\nb"},
	} {
		if _, err := New(cfg); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestCancelledCallTellsWhyItWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := fakeCluster(t, Config{}, 1, refusing(503, CodeUnavailable, "1"))
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := c.Cluster(ctx); !errors.Is(err, context.DeadlineExceeded) || !HasCode(err, CodeUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestPartialAnswerGetsASecondOpinion(t *testing.T) {
	lacking := func(groups int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			list := strings.TrimSuffix(strings.Repeat(`{"labels":{}},`, groups), ",")
			fmt.Fprintf(w, `{"metric":"jobs","unavailable":[%s]}`, list)
		}
	}
	for want, groups := range map[int][]int{0: {3, 3, 0}, 1: {3, 1, 2}, 2: {2, -1, -1}} {
		synctest.Test(t, func(t *testing.T) {
			c, nodes := fakeCluster(t, Config{JSON: true}, 3, nil)
			for i, n := range nodes {
				n.serve, n.frozen = lacking(max(groups[i], 0)), groups[i] < 0
			}
			began := time.Now()
			answer := must(c.Query(t.Context(), Query{Metric: "jobs", To: 1, Partial: true}))
			if took := time.Since(began); len(answer.Unavailable) != want || took > time.Second {
				t.Errorf("nodes lack %v groups: the answer lacks %d, after %v", groups, len(answer.Unavailable), took)
			}
		})
	}
}

func TestAFinalRefusalOutranksAPartialAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{JSON: true}, 3, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusUnprocessableEntity)
			fmt.Fprint(w, `{"error":{"code":"expired","message":"the range has expired"}}`)
		})
		nodes[0].serve = func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, `{"metric":"jobs","unavailable":[{"labels":{}}]}`)
		}
		_, err := c.Query(t.Context(), Query{Metric: "jobs", To: 1, Partial: true})
		if refusal := (*Error)(nil); !errors.As(err, &refusal) || refusal.Code != "expired" || askedOf(nodes)[0] != 1 {
			t.Errorf("got %v after asking %v", err, askedOf(nodes))
		}
	})
}

func TestFarNodeIsPassedByUntilItIsNearAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := fakeCluster(t, Config{}, 3, answering)
		askAll := func(distances ...time.Duration) []int {
			for i, n := range nodes {
				n.set(func() { n.distance = distances[i] * time.Millisecond })
			}
			for range 300 {
				must(ask(t, c))
				time.Sleep(20 * time.Millisecond)
			}
			return askedOf(nodes)
		}
		if got := askAll(5, 20, 10); !slices.Equal(got, []int{100, 100, 100}) {
			t.Errorf("all near: asked %v", got)
		}
		if got := askAll(5, 105, 10); got[1] > 4 || min(got[0], got[2]) < 145 {
			t.Errorf("one far: asked %v", got)
		}
		if got := askAll(5, 5, 10); got[1] < 80 {
			t.Errorf("near again: asked %v", got)
		}
	})
}

func TestOnlyLongQuestionsAmongManyNodesAreProbedLessOften(t *testing.T) {
	for _, c := range []struct {
		nodes     int
		question  bool
		age, want time.Duration
	}{
		{6, true, time.Minute, 2 * quietLimit},
		{96, false, time.Minute, 2 * quietLimit},
		{96, true, quietLimit, quietLimit},
		{96, true, 6 * quietLimit, 3 * quietLimit},
		{96, true, time.Minute, 8 * quietLimit},
	} {
		k := &call{client: &Client{nodes: make([]*node, c.nodes)}, req: &request{question: c.question}}
		if got := k.probePause(c.age); got != c.want {
			t.Errorf("%+v: the pause is %v", c, got)
		}
	}
}
