package relay

import (
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// spellings gives all that senders call one machine under --alike same the first of those names, so that it has one sum and
// one stream. The spool then finds the archive's spelling for that.
type spellings struct {
	mu   sync.RWMutex
	site *naming.Site
}

// machineNamed returns the name of the machine that the value of a label stands for.
func (r *Relay) machineNamed(given string) string {
	if r.spellings.site == nil {
		name, _ := r.Names.Name(given)
		return name
	}
	r.spellings.mu.RLock()
	defer r.spellings.mu.RUnlock()
	return r.spellings.site.Spelling(given)
}

// add takes in the name that a stream's series or a stored target has. Any other, such as a probe's, might join two machines.
func (s *spellings) add(given string) {
	if s.site != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		_, _ = s.site.Resolve(given, "") // the spool reports a clash
	}
}

// isAlwaysStored tells whether a view feeds a source, whichever series it has.
func (v *view) isAlwaysStored() bool {
	return v.target != nil && v.sums == nil || slices.ContainsFunc(v.selectors, func(s *selection.Selector) bool {
		return selection.IsReport(s.Rule.Metric) && len(v.selectors.ReportProfile(s.Rule.Metric, v.labels)) > 0
	})
}

// respell gives an exporter's views the name that its machine has got since they came.
func (r *Relay) respell(of *instance) {
	for _, v := range of.views {
		if v.machine != r.Unnamed && v.machine != r.machineNamed(v.spelling) {
			v.outlet = nil
			r.resolveView(of, v)
		}
	}
}

// resumeSpellings takes up the names in the spool. If that has several for a machine, the archive's comes first.
func (r *Relay) resumeSpellings() {
	if r.Names.Alike != naming.Same {
		return
	}
	local := map[string]string{}
	r.Spool.Each(func(machine string, source *spool.Source) {
		if known := local[source.Machine]; known == "" || machine == source.Machine || known != source.Machine && machine < known {
			local[source.Machine] = machine
		}
	})
	var machines []wire.Machine
	for _, name := range local {
		machines = append(machines, wire.Machine{Name: name})
	}
	r.spellings.site = naming.NewSite(r.Names, machines)
}
