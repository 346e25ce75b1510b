package spool_test

import (
	"errors"
	"maps"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// passing is a relay's spool that passes the labels of n1 on, over a link that can fail just after a declaration.
type passing struct {
	site
	*feedtest.Forwarder
	losesReply, down atomic.Bool
	start            func()
}

func newPassing(t *testing.T) *passing {
	p := &passing{site: newSite(t)}
	link, err := client.New(client.Config{URLs: p.cluster.URLs(), Transport: p})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	cfg := config(t.TempDir(), false)
	p.start = func() { p.Forwarder = feedtest.Forward(t, cfg, link) }
	p.start()
	return p
}

func (p *passing) restart() {
	p.Stop()
	p.start()
}

// unanswered has the archive take the gpu a100, and loses its reply.
func (p *passing) unanswered() {
	p.losesReply.Store(true)
	p.pass("jobs", "a100", "old")
	waittest.Eventually(p.T, "the loss", p.down.Load)
}

func (p *passing) unansweredTerm() {
	p.pass("jobs", "t4", "old")
	p.Drained()
	p.unanswered()
}

func (p *passing) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.down.Load() {
		return nil, errors.New("the link is down")
	}
	reply, err := http.DefaultTransport.RoundTrip(r)
	declares := r.Method != http.MethodGet && r.URL.Path == "/v1/machines"
	if err == nil && declares && reply.StatusCode == http.StatusOK && p.losesReply.Swap(false) {
		p.down.Store(true)
		reply.StatusCode = http.StatusUnauthorized // which the client does not send again by itself
	}
	return reply, err
}

func (p *passing) pass(metric, gpu, os string) {
	err := p.Update(func(tx *spool.Tx) {
		source, _ := tx.Source("n1", metric, period)
		if source.Labels = map[string]string{"gpu": gpu, "os": os}; source.Broken {
			tx.Restart(source, time.Now().UnixMilli())
		}
		if err := tx.Take(source, max(source.Next, time.Now().UnixMilli()), 40); err != nil {
			p.Error(err)
		}
	})
	if err != nil {
		p.Fatal(err)
	}
}

// awaitOS returns the latest term, once that has a label.
func (p *passing) awaitOS(os string) (latest client.Machine) {
	waittest.Eventually(p.T, "the label "+os, func() bool {
		if listing, err := p.archive.Machines(p.Context(), client.MatchMachines("n1")); err == nil && len(listing.Machines) > 0 {
			latest = listing.Machines[len(listing.Machines)-1]
		}
		return latest.Labels["os"] == os
	})
	return latest
}

func TestALabelSetByHandStandsUntilTheSenderChangesThatLabel(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before func(*passing)
		next   string
	}{
		"the reply to the declaration is lost": {(*passing).unanswered, "jobs"},
		"and another metric comes":             {(*passing).unanswered, "load"},
		"the reply to a term is lost":          {(*passing).unansweredTerm, "jobs"},
		"and the relay restarts":               {func(p *passing) { p.unansweredTerm(); p.restart() }, "jobs"},
		"another metric comes":                 {func(p *passing) { p.pass("jobs", "a100", "old"); p.Drained() }, "load"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPassing(t)
			c.before(p)
			edit := client.Machine{
				Name: "n1", Term: p.awaitOS("old").Term + 1, Since: new(time.Now().Add(2 * time.Minute).UnixMilli()),
				Labels: map[string]string{"gpu": "l4", "os": "old"},
			}
			if _, err := p.archive.Declare(t.Context(), client.Declaration{Machines: []client.Machine{edit}}); err != nil {
				t.Fatal(err)
			}
			p.pass(c.next, "a100", "new")
			p.down.Store(false)
			if got := p.awaitOS("new").Labels; !maps.Equal(got, map[string]string{"gpu": "l4", "os": "new"}) {
				t.Fatalf("got %v, want the gpu that was set by hand", got)
			}
			p.pass(c.next, "h100", "newest")
			if got := p.awaitOS("newest").Labels; got["gpu"] != "h100" {
				t.Fatalf("got %v, want the sender's new gpu", got)
			}
		})
	}
}

func TestALabelThatChangesBackAfterALostReplyIsPassedOn(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		p := newPassing(t)
		p.unansweredTerm()
		if restarts {
			p.restart()
		}
		p.pass("jobs", "t4", "new")
		p.down.Store(false)
		if got := p.awaitOS("new").Labels; got["gpu"] != "t4" {
			t.Errorf("restarted %v: got %v, want the sender's gpu", restarts, got)
		}
	}
}
