package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// expectOn checks that the bounds of the level in each slot between two hold the 1 that the machine ran.
func (m *machine) expectOn(from, to int64) {
	m.t.Helper()
	m.Drained()
	a, err := m.administrator().Query(m.t.Context(), client.Query{
		Metric: "jobs", Match: client.MatchMachines(m.t.Name()), From: m.origin + from*period, To: m.origin + to*period,
		Step: period,
	})
	m.must(err)
	if s := a.Series[0]; slices.Max(s.Lower) > 1 || slices.Min(s.Upper) < 1 {
		m.t.Errorf("the level is %v to %v: %+v", s.Lower, s.Upper, a.Sources)
	}
}

// loseArchive replaces the cluster, under the running agent, by a new one that has only some terms of the machine.
func (m *machine) loseArchive(backup []client.Machine) {
	m.Drained()
	m.link.Down.Store(true)
	lost := feedtest.ArchiveID(m.t, m.administrator())
	for i := range 3 {
		m.cluster.Wipe(i)
	}
	for i := range 3 {
		m.cluster.Start(i)
	}
	m.cluster.WaitReady()
	m.admin = nil
	_, err := m.administrator().Declare(m.t.Context(), client.Declaration{Backdate: true, Machines: backup})
	m.must(err)
	feedtest.NoRestore(m.t, m.administrator(), lost)
	m.link.Down.Store(false)
}

var finer = map[string]client.Stream{"jobs": {Period: period / 3, Hold: period / 3}}

var beliefStories = map[string]func(*machine){
	"an administrator shortens the period under it": func(m *machine) {
		m.amend(client.Machine{Term: 2, Since: new(m.origin + 2*period), Streams: finer})
		m.take(2, "111")
		m.expectOn(0, 5)
		m.tickEvery(period/3, 5, 7)
		m.expectLevel(7, "11 stored, 6 missing, at least 0.714")
	},
	"a new spool has a longer period, and no link": func(m *machine) {
		m.link.Down.Store(true)
		m.reconfigure(3, 3*period, func(c *spool.Config) { c.Dir = m.t.TempDir() })
		m.tickEvery(3*period, 3, 12)
		m.link.Down.Store(false)
		m.expectOn(3, 12)
	},
	"a restore loses its period": func(m *machine) {
		backup := m.terms()
		m.reconfigure(2, 3*period, noChange)
		m.awaitTerm(2)
		m.awaitSeam()
		m.take(2, "1")
		m.tickEvery(3*period, 3, 6)
		m.loseArchive(backup)
		m.tickEvery(3*period, 6, 12)
		m.expectOn(0, 12)
		if stream := m.awaitTerm(2).Streams["jobs"]; stream.Period != 3*period {
			m.t.Errorf("got %+v", stream)
		}
	},
	"a restore loses its site and labels": func(m *machine) {
		backup := m.terms()
		m.reconfigure(2, period, func(c *spool.Config) { c.Labels = map[string]string{"gpu": "l4"} })
		m.awaitTerm(2)
		m.awaitSeam()
		m.take(2, "1")
		m.loseArchive(backup)
		m.take(3, "1")
		if term := m.awaitTerm(2); term.Labels["gpu"] != "l4" {
			m.t.Errorf("got %+v", term)
		}
		m.take(4, "1")
		m.Drained()
		backup = m.terms()
		m.reconfigure(5, period, func(c *spool.Config) { c.Site = "troon" })
		m.awaitTerm(3)
		m.take(5, "1")
		m.loseArchive(backup)
		m.take(6, "1")
		if term := m.awaitTerm(3); term.Site != "troon" {
			m.t.Errorf("got %+v", term)
		}
	},
	"a restore loses its wider limit": func(m *machine) {
		backup := m.terms()
		m.reconfigure(2, period, func(c *spool.Config) { c.Limits = limits(99) })
		m.take(2, "1")
		m.loseArchive(backup)
		m.take(3, "1")
		waittest.Eventually(m.t, "the wider limit", func() bool { return *m.terms()[0].Streams["jobs"].Max == 99 })
	},
	"a restore loses its return": func(m *machine) {
		m.amend(client.Machine{End: new(m.origin + 2*period)})
		backup := m.terms()
		m.take(2, "111")
		m.awaitTerm(2)
		m.loseArchive(backup)
		m.take(5, "1")
		m.awaitTerm(2)
		m.expectOn(2, 5)
	},
}

func TestAnAgentLearnsThatItsBeliefsAreOutdated(t *testing.T) {
	t.Parallel()
	for name, story := range beliefStories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &machine{t: t, cluster: nodetest.Start(t, 3), config: spool.Config{Dir: t.TempDir(), Limits: limits(9)}}
			m.origin = model.Ceil(time.Now().UnixMilli()+period, 3*period)
			m.start()
			m.take(0, "11")
			m.Drained()
			story(m)
		})
	}
}
