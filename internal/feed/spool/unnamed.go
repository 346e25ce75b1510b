package spool

import (
	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// noteOrphan takes note of an entry whose source is lost. Its metric is not known.
func (s *Spool) noteOrphan(e entry) {
	if e.isMark() || e.time < s.horizon {
		return
	}
	ran := model.Span{From: e.time, To: e.time + 1}
	for metric := range s.cfg.Limits {
		s.noteUnnamed(metric, nil, 5*client.Second, ran)
	}
	if e.scrape != nil && s.readList(new(Source), e.scrape) == nil {
		s.noteUnnamed("", e.scrape.list.target, 5*client.Second, ran)
	}
}

// noteUnnamed has the machine [Config.Unnamed] stand for another in some time.
func (s *Spool) noteUnnamed(metric string, target *Target, period client.Duration, ran model.Span) {
	if s.cfg.Unnamed == "" || target != nil && target.Aside {
		return
	}
	if target != nil {
		metric, target = target.Anonymous()
	}
	s.warnUnnamed.Do(func() {
		s.cfg.Log.Error("some readings belong to no machine that can be declared, so totals are incomplete "+
			"until the machine that stands for them is retired", "machine", s.cfg.Unnamed)
	})
	source := s.byName[name{s.cfg.Unnamed, metric}]
	if source == nil {
		source = s.newSource(s.cfg.Unnamed, metric, period)
	}
	source.target = target
	source.Restart(ran.To)
	source.first = earliest(source.first, source.Tick(ran.From))
	s.noteRan(source, model.Span{From: source.Tick(ran.From), To: ran.To})
	s.unsaved[source] = true
}

// standIn has the machine [Config.Unnamed] stand for a source that the archive will not declare.
func (d *declarer) standIn(source *Source) {
	if source.local == d.cfg.Unnamed || source.Next == source.stoodIn || source.has(refused) {
		return
	}
	ran := model.Span{From: max(d.firstSlot(source), source.stoodIn), To: source.Next - int64(source.Period) + 1}
	ran.From, source.stoodIn = min(ran.From, ran.To-1), source.Next
	d.noteUnnamed(source.Metric, source.target, source.Period, ran)
}
