package relay

import (
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/pool"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Package pool decides when the members of a pool are off. This file gives it their reports, and numbers their pauses.

// newKeeper returns the keeper of a pool.
func (r *Relay) newKeeper(p *pool.Pool) *pool.Keeper {
	cfg := pool.Config{
		Pool: *p, Site: r.Site, Profile: r.Series.OpenProfile(p.Labels), Streams: r.streamsOf(p), MachineLabels: r.withEveryLabel(nil),
		Interval: int64(r.Interval), Period: periodFor(int64(r.Interval)), Settling: r.settling(),
		Feed: members{r}, Spool: r.Spool, Log: r.Log, Now: r.Now,
		Source: pool.FromSenders(p, r.Senders, func(labels map[string]string) string {
			return r.machineOfUp(new(r.listedUp(&listedTarget{labels: labels})))
		}),
	}
	if p.Command != "" {
		for name := range r.Spool.Labels() { // a member with an agent has its own
			cfg.MachineLabels[name] = ""
		}
		cfg.Source = pool.FromCommand(p, r.Interval.Std(), r.RunCommand, r.machineNamed, r.Now)
	}
	return pool.NewKeeper(cfg)
}

// streamsOf returns the limits of the streams that a pool's members may have.
func (c *Config) streamsOf(p *pool.Pool) (rules []client.Rule) {
	for _, rule := range c.Rules {
		if selection.MayMatch(rule.Matchers, func(name string) string { return p.Labels[name] }) {
			rules = append(rules, client.Rule{Metric: rule.As, Min: finite(rule.Limits.Min), Max: finite(rule.Limits.Max), MaxSeries: 1})
		}
	}
	return rules
}

// CheckPools refuses a pool whose members could give nothing, or more than a profile can say.
func (c *Config) CheckPools() error {
	for i := range c.Pools {
		p := &c.Pools[i]
		_, err := scrape.NewProfile(append(c.streamsOf(p), c.Series.OpenProfile(p.Labels)...))
		if err != nil {
			return fmt.Errorf("--pool %s: give a --metric or --series that its labels pass: %w", p.Name, err)
		}
	}
	return nil
}

// resumeMember takes up a [memberNote]. That of a pool which the relay no longer has is removed.
func (r *Relay) resumeMember(n *note) {
	at := slices.IndexFunc(r.keepers, func(k *pool.Keeper) bool { return k.Name == n.name.metric })
	if at < 0 {
		r.spentNotes = append(r.spentNotes, noteID(memberNote, n.name, 0))
		return
	}
	r.keepers[at].Resume([]byte(n.member))
}

// tellPools gives each pool the samples of an up, if that has its labels.
func (r *request) tellPools(up *arrival) {
	for _, k := range r.keepers {
		machine := r.machineOfUp(up)
		for i := 0; i < len(up.samples) && machine != "" && k.Has(up.labels.get); i++ {
			s := up.samples[i]
			k.Hear(pool.Report{
				Machine: machine, Target: uint64(up.series), Time: s.Timestamp,
				IsUp: s.Value == 1, IsMarker: !isReal(s), IsPrompt: forwarders.MatchString(r.program),
			})
		}
	}
}

// dueSince returns from when a machine's failed scrapes were due, given the time of the first, or zero. A node that is powered down may stay a target.
func (r *Relay) dueSince(machine string, failed int64) int64 {
	for _, k := range r.keepers {
		failed = k.DueSince(machine, failed)
	}
	return failed
}

// members is the relay as a [pool.Feed].
type members struct{ *Relay }

// metricsOf returns the names of the sources that a machine may have, with its targets' reports last, and how many come before those.
func (r *Relay) metricsOf(machine string) (metrics []string, withoutReports int) {
	for i := range r.Rules {
		metrics = append(metrics, r.Rules[i].As)
	}
	for _, o := range r.outlets[machine] {
		metrics = append(metrics, o.name)
	}
	withoutReports = len(metrics)
	for _, o := range r.outlets[machine] {
		for _, report := range r.Series.Reports() {
			metrics = append(metrics, selection.ReportName(o.name, report))
		}
	}
	return metrics, withoutReports
}

// Standing implements [pool.Feed].
func (r members) Standing(machine string) pool.Standing {
	r.mu.Lock()
	defer r.mu.Unlock()
	standing := pool.Standing{IsDeclared: true, IsKept: slices.ContainsFunc(r.Exporters, func(e *exporter.Exporter) bool { return e.Machine == machine })}
	metrics, withoutReports := r.metricsOf(machine)
	for i, metric := range metrics {
		source := r.Spool.Copy(machine, metric)
		if source == nil || source.Epoch == 0 { // a stale marker alone makes one that is never declared
			continue
		}
		standing.IsFed, standing.IsDeclared = true, standing.IsDeclared && source.IsDeclared()
		m := loadMemo(source)
		if len(m.stretches) > 0 {
			standing.Reach = max(standing.Reach, source.Next)
		}
		if i < withoutReports {
			standing.Last = max(standing.Last, m.newest)
		}
	}
	return standing
}

// Rest implements [pool.Feed].
func (r members) Rest(leaves []*pool.Leave) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Spool.Remark(func(tx *spool.Tx) {
		for _, l := range leaves {
			l.IsClean, l.Resumes = true, l.Due != 0
			metrics, _ := r.metricsOf(l.Machine)
			for _, metric := range metrics {
				source := tx.Peek(l.Machine, metric)
				if source != nil && source.Epoch != 0 {
					r.rest(tx, l, metric, source)
				}
			}
		}
	})
}

// rest numbers the pauses of one source.
func (r *Relay) rest(tx *spool.Tx, l *pool.Leave, metric string, source *spool.Source) {
	m, period := loadMemo(source), int64(source.Period)
	hasChanged := false
	if source.Start == 0 {
		tx.Touch(source)
	}
	l.IsClean = l.IsClean && len(m.stretches) > 0
	for i := range m.stretches {
		s, until, isLast := &m.stretches[i], model.Floor(l.Until, period), i == len(m.stretches)-1
		if !isLast {
			resumes := m.stretches[i+1].first
			until = min(until, model.Floor(resumes, period))
			if l.End == 0 && l.Broke == 0 && resumes <= l.Due+l.Slack() {
				until = model.Floor(resumes, period)
			}
		}
		if s.last > l.To || !isLast && m.stretches[i+1].first <= l.From || m.period != period {
			continue
		}
		// The pause up to the absence comes apart from the rest, since a late sample or marker may yet allow it.
		from := min(max(model.Ceil(l.From, period), s.next), until)
		isClean := l.Follows(s.last) && !m.lostIn(s.next, from) && !source.Broken
		if isClean && s.next < from {
			if s.sealed {
				s.epoch, s.seq = s.next, 0
			}
			s.epoch, s.seq = tx.RestAfter(source, s.epoch, s.seq, model.Span{From: s.next, To: from})
			s.next, hasChanged = from, true
		}
		if from < until && (until > l.Rested && isLast || !isLast && !l.HasResumed) && !m.lostIn(from, until) {
			tx.RestAfter(source, from, 0, model.Span{From: from, To: until})
			s.sealed, hasChanged = true, true
		}
		if isLast && l.Due == 0 && !s.sealed { // its epoch ends with the machine
			s.sealed, hasChanged = true, true
		}
		l.IsClean, l.Resumes = l.IsClean && (isClean || s.next >= from), l.Resumes && !isLast
	}
	if hasChanged {
		tx.Touch(source)
		newest := m.stretches[len(m.stretches)-1]
		source.Epoch, source.Seq, source.Next, source.Memo = newest.epoch, newest.seq, newest.next, m.bytes()
	}
}

// Miss implements [pool.Feed]. It declares only streams that senders feed, since an agent declares its own.
func (r members) Miss(p *pool.Pool, since map[string]int64, metrics []string) error {
	in := &request{Relay: r.Relay, now: r.Now().UnixMilli(), interval: int64(r.Interval), bySource: map[key]*delivery{}}
	for _, machine := range slices.Sorted(maps.Keys(since)) {
		for _, metric := range metrics {
			rule := r.ruleAs(metric)
			if rule == nil || r.watch.isUnmatched(rule) {
				continue
			}
			in.deliveryFor(key{machine, rule}).noteRan(instant(since[machine]))
			labels := seriesWith(rule.Name, withLabel(p.Labels, r.MachineLabel, machine))
			if r.Spool.Copy(machine, metric) == nil {
				in.sight(&sent{labels: labels, samples: []prompb.Sample{{Timestamp: since[machine]}}}, witness{metric: rule.As})
			}
		}
		for _, metric := range metrics {
			source := r.Spool.Copy(machine, metric)
			if source != nil && source.Target() != nil {
				in.deliveryFor(key{machine, targetRule(metric, source.Target())}).noteRan(instant(since[machine]))
			}
		}
	}
	return in.store()
}

// SetNote implements [pool.Feed].
func (members) SetNote(tx *spool.Tx, pool, machine string, value []byte) {
	n := note{kind: memberNote, name: name{machine, pool}, member: string(value)}
	if value != nil {
		value = n.encode()
	}
	tx.SetNote(noteID(n.kind, n.name, 0), value)
}
