package relay

import (
	"sync"

	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// spellings gives all that senders call one machine under --alike same the first of those names, so that it has one sum and
// one stream. The spool then finds the archive's spelling for that.
type spellings struct {
	mu   sync.Mutex
	site *naming.Site
	// names holds the outcome for each name that has been given.
	names sync.Map
}

// machineNamed returns the name of the machine that the value of a label stands for.
func (r *Relay) machineNamed(given string) string {
	name, _ := r.Names.Name(given)
	if r.spellings.site == nil || name == "" {
		return name
	}
	if known, ok := r.spellings.names.Load(given); ok {
		return known.(string)
	}
	r.spellings.mu.Lock()
	defer r.spellings.mu.Unlock()
	if first, clash := r.spellings.site.Resolve(given, ""); clash == nil { // or the spool reports that
		name = first
	}
	r.spellings.names.Store(given, name)
	return name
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
