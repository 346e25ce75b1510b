package spool

import (
	"crypto/rand"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// Two machines of one site that have the same name, as clones do, feed the same sources. The one
// whose facts come second gets a conflict. But so does a machine that meets its own past, after its
// disk or its clock went back. A dispute tells the two apart:
//
//  1. After a conflict, the refused readings are held, and the source begins a new epoch.
//  2. If a fact of a later epoch is saved, there is no rival, and the held readings go on their way.
//  3. If an epoch conflicts that began after the dispute did, by the archive's clock, then somebody
//     is still feeding the source. The machine takes another name, and its held readings with it.

// SharedNameLabel is the label that holds a machine's own name, if it was declared under another.
const SharedNameLabel = "shared_name"

// yield holds back an epoch whose first reading is due at time t, for a period after that. By then a
// machine that has the name already has sent its reading of that slot, and so keeps the name.
func (s *Spool) yield(source *Source, t int64) {
	period := source.Period.Std()
	wait := min(time.Until(time.UnixMilli(t))+period, 3*period)
	if wait <= 0 {
		return
	}
	source.yieldUntil = time.Now().Add(wait)
	time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.resweep()
	})
}

// dispute takes note that a fact which begins with an entry has met a conflict. It returns the
// sources that it has changed.
func (s *Spool) dispute(source *Source, e entry) []*Source {
	epoch := source.shifted(e).epoch
	isNew := source.noticed != 0 && epoch > source.disputed && epoch+int64(source.Period) > source.noticed
	// What the source itself saved while its clock was ahead is no rival's.
	if isNew && !source.ahead.contains(e.last()) {
		return s.giveWay(source.local)
	}
	source.disputed = earliest(source.disputed, source.Tick(e.last()))
	s.unsettled[source] = true
	return []*Source{source}
}

// endDispute takes note that a fact which begins with an entry is saved, and tells whether that
// changed its source.
func (s *Spool) endDispute(e entry) bool {
	source := s.sources[e.source]
	if source == nil || source.disputed == 0 || source.successor != 0 || source.shifted(e).epoch <= source.disputed {
		return false
	}
	source.disputed, source.noticed = 0, 0
	s.resweep()
	return true
}

// giveWay leaves a machine's name to its rival. Each of its sources gets a successor under a new name.
func (s *Spool) giveWay(machine string) (changed []*Source) {
	var from int64
	for _, source := range s.byName {
		if source.local == machine {
			changed = append(changed, source)
			if source.disputed != 0 {
				from = earliest(from, source.disputed)
			}
		}
	}
	renamed := siteName(machine, s.cfg.Site) + "-" + strings.ToLower(rand.Text()[:6])
	s.cfg.Log.Error("another machine of this site has the same name, so this one takes another: "+
		"give each machine its own host name or --machine", "machine", machine, "now", renamed)
	for _, old := range changed {
		successor := &Source{
			Counter: client.Counter{Machine: renamed, Metric: old.Metric, Period: old.Period, Next: old.Next},
			Broken:  true, Interval: old.Interval, id: s.nextSource, local: machine, site: old.site, first: old.Tick(from),
		}
		old.successor, old.disputed = successor.id, successor.first
		s.register(successor)
		s.unsettled[successor], changed = true, append(changed, successor)
	}
	s.resweep()
	return changed
}

// handsOver tells whether an entry belongs to the source's successor.
func (s *Source) handsOver(e entry) bool {
	return s.successor != 0 && (e.attempt != inRun || e.last() >= s.disputed)
}

// siteName is the name of a machine whose own belongs to another site.
func siteName(machine, site string) string { return machine + "@" + site }
