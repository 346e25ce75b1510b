package chaos

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// heardWithin is how long a producer may take to tell a sound archive of all that it knows to have run.
const heardWithin = 4 * step

// hasNews tells whether it knows of a machine, a return, a target or a label that answers may still leave out.
func (p *feeder) hasNews() bool {
	return slices.ContainsFunc(p.machines, func(m *machine) bool {
		return !m.known || m.hasUnheardLabels() || m.source(jobs).excusedAs(reviving, model.Always) ||
			slices.ContainsFunc(m.sources, func(s *source) bool { return s.excusedAs(undeclared, model.Always) })
	})
}

// hear ends those excuses for each producer that has had its link for long enough. No operator's help is needed for that.
func (f *federation) hear() {
	for _, name := range slices.Sorted(maps.Keys(f.feeders)) {
		p := f.feeders[name]
		if p.awaited() < now()-step { // it has yet to be told
			p.linked = now()
		}
		if p.kill == nil || p.cutAt != 0 || f.faulty || f.base != nil || now() < f.heardAt(p) || !p.hasNews() {
			continue
		}
		f.log.note("the archive must have heard from %s", name)
		p.endNews()
		for i := 0; i < len(p.machines) && (f.hidesQueue(p) || now() < p.hidQueue+heardWithin); i++ {
			p.machines[i].source(queue).excuse(unclear, undeclared, from(p.machines[i].life.From))
		}
	}
}

// hidesQueue tells whether a relay has had reports of scrapes that succeeded, and no queue of any machine yet. A sender's filter
// would give it the same for machines that have none.
func (f *federation) hidesQueue(p *feeder) bool {
	return !p.isAgent() && slices.ContainsFunc(p.machines, func(m *machine) bool { return f.exporter(m.name, "node").isCutShort.Load() }) &&
		!slices.ContainsFunc(p.machines, func(m *machine) bool { return len(m.source(queue).takenSoFar()) > 0 })
}

func (p *feeder) endNews() {
	for _, m := range p.machines {
		m.known = true
		for _, l := range m.labellings {
			l.heard = true
		}
		for _, s := range m.sources {
			s.dropExcuses(reviving)
			s.dropExcuses(undeclared)
		}
	}
}

func (f *federation) heardAt(p *feeder) int64 { return max(p.linked, f.sound) + heardWithin }

// awaitNews ends them for the running producers, and demands right totals by the time at which hear would have.
func (f *federation) awaitNews(within time.Duration) {
	var due, queueDue int64
	for _, p := range f.feeders {
		if p.kill != nil && p.hasNews() {
			due, queueDue = max(due, f.heardAt(p)), max(queueDue, p.hidQueue+heardWithin)
			p.endNews()
		}
	}
	f.eventually(within, func(ctx context.Context) error {
		asked := now()
		err := f.checkTotals(ctx)
		if err != nil && (asked < due || asked < queueDue && strings.Contains(err.Error(), queue)) {
			return breaks(exactlyTheLost, "%v", err)
		}
		return err
	})
}

// checkTotals holds every step of every total against the truth, by each label that may change.
func (f *federation) checkTotals(ctx context.Context) error {
	for _, metric := range f.metrics() {
		q := client.Query{Metric: metric, From: recent, Step: client.Duration(step), By: []string{"site", "rack"}, Then: "avg", Across: "sum"}
		if relayed := f.byName["e1"]; metric == slots || metric == jobs && relayed != nil && relayed.hasZone {
			q.By = changingLabels
		}
		if _, err := f.ask(ctx, f.admin, q, now()); err != nil {
			return err
		}
	}
	return nil
}
