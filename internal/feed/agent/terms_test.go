package agent_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// A term begins a little ahead of the archive's time, so these agents take readings in the near future.

func (m *machine) administrator() *client.Client {
	if m.admin == nil {
		m.admin = m.cluster.Client()
	}
	return m.admin
}

func (m *machine) terms() []client.Machine {
	listing, err := m.administrator().Machines(m.t.Context(), client.MatchMachines(m.t.Name()))
	m.must(err)
	return listing.Machines
}

// awaitTerm returns a term once the archive has it.
func (m *machine) awaitTerm(term int) client.Machine {
	m.t.Helper()
	waittest.Eventually(m.t, fmt.Sprint("term ", term), func() bool { return len(m.terms()) >= term })
	return m.terms()[term-1]
}

// reconfigure restarts the agent with other flags, ahead of a slot.
func (m *machine) reconfigure(slot int64, every client.Duration, change func(*spool.Config)) {
	m.Drained()
	change(&m.config)
	m.restart()
	m.agent.Period = every
	m.agent.Announce(m.origin + slot*period)
}

// tickEvery takes readings of 1 between two slots.
func (m *machine) tickEvery(step, from, to int64) {
	m.next.Store('1')
	for m.wall = m.origin + from*period + 1000; m.wall < m.origin+to*period; m.wall += step {
		m.agent.Tick(m.t.Context(), m.wall)
	}
}

// awaitSeam waits until the spool has the outcome of a term.
func (m *machine) awaitSeam() {
	waittest.Eventually(m.t, "the outcome of the term", func() (known bool) {
		m.must(m.Update(func(tx *spool.Tx) {
			source, err := tx.Source(m.t.Name(), "jobs", m.agent.Period)
			known = err == nil && source.Start != 0 && source.Seam != 0
		}))
		return known
	})
}

// expectLevel checks the counts and the mean level of the slots up to one.
func (m *machine) expectLevel(slots int64, want string) {
	m.t.Helper()
	m.Drained()
	a, err := m.administrator().Query(m.t.Context(), client.Query{
		Metric: "jobs", Match: client.MatchMachines(m.t.Name()), From: m.origin, To: m.origin + slots*period,
	})
	m.must(err)
	s := a.Series[0]
	if got := fmt.Sprintf("%d stored, %d missing, at least %.3g", a.Stored, a.Missing, s.Lower[0]); got != want {
		m.t.Errorf("got %s, want %s: %+v", got, want, a.Sources)
	}
}

// longer gives the stream a period and a hold of some slots.
func longer(slots client.Duration) map[string]client.Stream {
	return map[string]client.Stream{"jobs": {Period: slots * period, Hold: slots * period}}
}

func noChange(*spool.Config) {}

var termStories = map[string]func(*machine){
	"changed flags begin one term": func(m *machine) {
		m.reconfigure(2, period, func(c *spool.Config) {
			c.Labels, c.Limits = map[string]string{"gpu": "l4"}, limits(8)
		})
		term := m.awaitTerm(2)
		if term.Labels["gpu"] != "l4" || *term.Streams["jobs"].Max != 8 || *term.Since != m.origin+2*period {
			m.t.Errorf("got %+v", term)
		}
		m.take(2, "11")
		m.expectLevel(4, "4 stored, 0 missing, at least 1")
		// Somebody else's change stands.
		m.amend(client.Machine{Term: 3, Since: new(m.origin + 4*period), Labels: map[string]string{"gpu": "none"}})
		m.reconfigure(4, period, noChange)
		m.take(4, "1")
		if m.expectLevel(5, "5 stored, 0 missing, at least 1"); len(m.terms()) != 3 {
			m.t.Errorf("the terms are %+v", m.terms())
		}
	},
	"readings that wait go to the term of their time": func(m *machine) {
		m.Drained()
		m.link.Down.Store(true)
		m.take(2, "11")
		m.config.Site = "troon"
		m.restart()
		m.agent.Announce(m.origin + 4*period)
		m.link.Down.Store(false)
		if term := m.awaitTerm(2); term.Site != "troon" || *term.Since != m.origin+4*period {
			m.t.Errorf("got %+v", term)
		}
		m.take(4, "11")
		m.expectLevel(6, "6 stored, 0 missing, at least 1")
	},
	"a stream that is new with a term keeps its readings from before the seam": func(m *machine) {
		m.Drained()
		m.link.Down.Store(true)
		m.config.Limits = limits(5)
		m.restart()
		queue := agent.Collector{Metric: "queue", Read: m.agent.Collectors[0].Read}
		m.agent.Collectors = append(m.agent.Collectors, queue)
		m.take(2, "12")
		m.link.Down.Store(false)
		m.awaitTerm(2)
		m.Drained()
		feedtest.Expect(m.t, m.administrator(), m.t.Name(), "queue", m.origin+2*period, period, "12")
	},
	"a machine moves only from the site that the spool knows": func(m *machine) {
		m.Drained()
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 2*period), Site: "perth"})
		m.reconfigure(2, period, func(c *spool.Config) { c.Site = "troon" })
		m.take(2, "11")
		if m.expectLevel(4, "4 stored, 0 missing, at least 1"); len(m.terms()) != 2 {
			m.t.Errorf("the terms are %+v", m.terms())
		}
	},
	"a shorter period": func(m *machine) {
		m.reconfigure(2, period/3, noChange)
		if jobs := m.awaitTerm(2).Streams["jobs"]; jobs.RequireHold == nil {
			m.t.Errorf("the term takes writes that state no hold: %+v", jobs)
		}
		m.awaitSeam()
		m.tickEvery(period/3, 2, 4)
		m.expectLevel(4, "8 stored, 0 missing, at least 1")
	},
	"the old period holds until a seam in both": func(m *machine) {
		m.reconfigure(2, 3*period, noChange)
		if term := m.awaitTerm(2); *term.Since != m.origin+3*period || term.Streams["jobs"].Hold != 3*period {
			m.t.Errorf("got %+v", term)
		}
		m.awaitSeam()
		m.take(2, "1")
		m.tickEvery(3*period, 3, 9)
		m.expectLevel(9, "5 stored, 0 missing, at least 1")
	},
	"slots that were skipped at the old period are no pause": func(m *machine) {
		m.Drained()
		m.link.Down.Store(true)
		m.take(2, "11")
		finer := client.Stream{Period: period / 3, Hold: period / 3}
		m.amend(
			client.Machine{Term: 2, Since: new(m.origin + 2*period), Streams: map[string]client.Stream{"jobs": finer}},
		)
		m.restart()
		m.link.Down.Store(false)
		m.expectLevel(4, "4 stored, 4 missing, at least 0.667")
	},
	"terms that are planned change no period before their seams": func(m *machine) {
		m.Drained()
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 6*period), Streams: longer(3)})
		m.amend(client.Machine{Term: 3, Since: new(m.origin + 9*period), Labels: map[string]string{"rack": "7"}})
		m.amend(client.Machine{Term: 4, Since: new(m.origin + 12*period), Streams: finer})
		m.reconfigure(2, period, noChange)
		m.take(2, "1")
		m.awaitSeam()
		m.take(3, "111111111")
		m.tickEvery(period/3, 12, 13)
		m.expectLevel(13, "11 stored, 0 missing, at least 1")
	},
	"downtime before the seam to a longer period is no pause": func(m *machine) {
		m.Drained()
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 3*period), Streams: longer(3)})
		m.reconfigure(3, 3*period, noChange)
		m.awaitSeam()
		m.take(3, "1")
		m.expectOn(2, 3)
	},
	"what it numbered past a seam starts no dispute, though another term follows": func(m *machine) {
		m.Drained()
		m.link.Down.Store(true)
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 3*period), Streams: longer(3)})
		m.amend(client.Machine{Term: 3, Since: new(m.origin + 9*period), Labels: map[string]string{"rack": "7"}})
		m.take(2, "11")
		m.restart()
		m.link.Down.Store(false)
		m.expectOn(0, 6)
		spares, err := m.administrator().Machines(m.t.Context(), fmt.Sprintf("{shared_name=%q}", m.t.Name()))
		m.must(err)
		if len(spares.Machines) > 0 {
			m.t.Errorf("got %+v", spares.Machines)
		}
	},
	"nor does a period that changed and changed back": func(m *machine) {
		m.Drained()
		m.link.Down.Store(true)
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 3*period), Streams: longer(3)})
		m.amend(client.Machine{Term: 3, Since: new(m.origin + 9*period), Streams: longer(1)})
		m.take(2, "11x1111x1")
		m.restart()
		m.link.Down.Store(false)
		m.Drained()
		spares, err := m.administrator().Machines(m.t.Context(), fmt.Sprintf("{shared_name=%q}", m.t.Name()))
		m.must(err)
		if len(spares.Machines) > 0 {
			m.t.Errorf("got %+v", spares.Machines)
		}
	},
	"a longer period that ended while it had no link costs no later slot": func(m *machine) {
		m.Drained()
		m.link.Down.Store(true)
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 3*period), Streams: longer(3)})
		m.amend(client.Machine{Term: 3, Since: new(m.origin + 6*period), Streams: finer})
		m.take(6, "1")
		m.restart()
		m.link.Down.Store(false)
		m.Drained()
		m.tickEvery(period/3, 7, 9)
		m.expectLevel(9, "9 stored, 4 missing, at least 0.481")
	},
	"a limit that is no longer given is lifted": func(m *machine) {
		m.reconfigure(2, period, func(c *spool.Config) {
			c.Limits = map[string]spool.Limits{"jobs": {Min: new(client.Float(0))}}
		})
		m.take(2, "1")
		m.Drained()
		if most := m.terms()[0].Streams["jobs"].Max; most != nil && *most < 1e300 {
			m.t.Errorf("the limit is %v", *most)
		}
	},
	"a wider limit reaches the present term, though another is planned": func(m *machine) {
		m.Drained()
		m.amend(client.Machine{Term: 2, Since: new(m.origin + model.Day), Labels: map[string]string{"rack": "7"}})
		m.reconfigure(2, period, func(c *spool.Config) { c.Limits = limits(64) })
		m.take(2, "1")
		m.Drained()
		for _, term := range m.terms() {
			if most := *term.Streams["jobs"].Max; most != 64 {
				m.t.Errorf("the limit of term %d is %v", term.Term, most)
			}
		}
	},
	"a limit that an administrator has narrowed stands": func(m *machine) {
		m.Drained()
		narrower := map[string]client.Stream{"jobs": {Max: new(client.Float(4))}}
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 2*period), Streams: narrower})
		for slot := int64(2); slot < 4; slot++ {
			m.reconfigure(slot, period, noChange)
			m.take(slot, "1")
		}
		if m.Drained(); *m.terms()[1].Streams["jobs"].Max != 4 {
			m.t.Errorf("the terms are %+v", m.terms())
		}
	},
	"an interval that an earlier feeder left is shortened": func(m *machine) {
		m.Drained()
		slower := map[string]client.Stream{"jobs": {Hold: 6 * period, Interval: 4 * period}}
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 2*period), Streams: slower})
		m.reconfigure(2, period, noChange)
		m.take(2, "1")
		if m.Drained(); m.terms()[1].Streams["jobs"].Interval > period {
			m.t.Errorf("the terms are %+v", m.terms())
		}
	},
	"a retired machine returns from the first reading that a full spool has dropped": func(m *machine) {
		m.Drained()
		m.amend(client.Machine{End: new(m.origin + 2*period)})
		m.link.Down.Store(true)
		m.config.Limit = 100
		m.restart()
		m.setClock(2) // so that the agent says nothing of the time before
		m.take(4, "111111")
		m.restart()
		m.link.Down.Store(false)
		if term := m.awaitTerm(2); *term.Since != m.origin+4*period {
			m.t.Errorf("the term begins in slot %d", (*term.Since-m.origin)/period)
		}
	},
	"one that was retired while its agent was frozen returns from its end": func(m *machine) {
		m.Drained()
		m.amend(client.Machine{End: new(m.origin + 2*period)})
		m.take(5, "1")
		if term := m.awaitTerm(2); *term.Since != m.origin+2*period {
			m.t.Errorf("the term begins in slot %d", (*term.Since-m.origin)/period)
		}
	},
	"a retired machine returns": func(m *machine) {
		m.Drained()
		m.amend(client.Machine{End: new(m.origin + 2*period)})
		m.take(2, "11")
		if term := m.awaitTerm(2); *term.Since != m.origin+2*period {
			m.t.Errorf("got %+v", term)
		}
		m.expectLevel(4, "4 stored, 0 missing, at least 1")
	},
}

func (m *machine) amend(entry client.Machine) {
	m.t.Helper()
	entry.Name = m.t.Name()
	_, err := m.administrator().
		Declare(m.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry}})
	m.must(err)
}

func limits(most client.Float) map[string]spool.Limits {
	return map[string]spool.Limits{"jobs": {Min: new(client.Float(0)), Max: &most}}
}

func TestTerms(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for name, story := range termStories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &machine{t: t, cluster: cluster, config: spool.Config{Dir: t.TempDir(), Limits: limits(9)}}
			m.origin = model.Ceil(time.Now().UnixMilli()+period, 3*period)
			m.start()
			m.take(0, "11")
			story(m)
		})
	}
}

// With a write token, a retired machine returns only from now on, and an administrator admits the rest.
func TestReadingsFromBetweenTermsWait(t *testing.T) {
	t.Parallel()
	option, config := nodetest.Secured(t)
	cluster := nodetest.Start(t, 3, option)
	config.URLs = cluster.URLs()
	admin, err := client.New(config)
	m := &machine{t: t, cluster: cluster, admin: admin}
	m.must(err)
	m.origin = model.Floor(time.Now().UnixMilli(), period) - 10*period
	token, err := admin.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}})
	m.must(err)
	feedtest.ForbidBackdating(t, admin)
	config.Token = token
	writer, err := client.New(config)
	m.must(err)
	jobs := client.Stream{Period: period, Hold: period}
	m.amend(
		client.Machine{
			Site:    "ayr",
			Start:   &m.origin,
			End:     new(m.origin + period),
			Streams: map[string]client.Stream{"jobs": jobs},
		},
	)
	m.Forwarder = feedtest.Forward(t, spool.Config{Dir: t.TempDir(), Limits: limits(9)}, writer)
	m.agent = &agent.Agent{Machine: t.Name(), Period: period, Host: m, Spool: m.Spool, Log: feedtest.Log(t)}
	m.agent.Collectors = []agent.Collector{
		{Metric: "jobs", Read: func(context.Context) (float64, error) { return 1, nil }},
	}
	m.take(0, strings.Repeat("1", 4))
	waittest.Eventually(t, "word of the readings", func() bool { return m.awaitTerm(2).Streams["jobs"].Waiting != nil })
	waiting := m.awaitTerm(2).Streams["jobs"].Waiting
	if *waiting != m.origin+period {
		t.Errorf("readings wait from %d, want %d", *waiting, m.origin+period)
	}
	waittest.Eventually(t, "the first term's reading", func() bool {
		return feedtest.Held(t, admin, t.Name(), "jobs", m.origin, m.origin+period).Stored == 1
	})
	a, err := admin.Query(t.Context(), client.Query{Metric: "jobs", From: m.origin, To: m.origin + 4*period})
	if err != nil || a.Complete || a.Stored != 1 || a.InTail != 3 {
		t.Errorf("while three readings wait: %+v, %v", a, err)
	}
	m.amend(client.Machine{Term: 2, Since: waiting})
	m.expectLevel(4, "4 stored, 0 missing, at least 1")
}
