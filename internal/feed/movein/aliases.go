package movein

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/model"
)

// An old archive may know a machine by an address, or as localhost, and an agent or a relay that scrapes it by its name.

// checkAliases refuses to declare a machine that may be one which the site has, or which its relay scrapes, and the old archive lacks.
func (j *job) checkAliases(machines []*machine, listed []client.Machine) error {
	type scraped struct {
		machine, instance string
		model.Span
	}
	byPort, known, old := map[string][]scraped{}, j.statedNames(), map[[2]string]bool{}
	for _, m := range machines {
		for _, l := range m.lives {
			old[[2]string{m.given, portOf(l.of.instance)}] = true
		}
	}
	note := func(s scraped) {
		port := portOf(s.instance)
		known[s.machine] = s.machine
		if port != "" && !old[[2]string{s.machine, port}] {
			byPort[port] = append(byPort[port], s)
		}
	}
	for _, e := range j.Relay.Exporters {
		note(scraped{e.Machine, e.Instance, model.Span{To: model.Forever}})
	}
	for i := range listed {
		for _, h := range homesIn(listed[i : i+1]) {
			if h.Target != nil {
				note(scraped{strings.TrimSuffix(listed[i].Name, "@"+j.Site), h.Target.Labels["instance"], h.span})
			}
		}
	}
	for _, m := range machines {
		if known[m.given] != "" || j.Relay.Names.Alike == naming.Distinct {
			continue
		}
		for _, l := range m.lives {
			for _, s := range byPort[portOf(l.of.instance)] {
				if s.From <= l.last && l.first < s.To && kindOf(s.machine) != kindOf(m.given) {
					return fmt.Errorf("the old archive has %s, and the site also scrapes %s, so totals could count one exporter twice: "+
						"if they are one machine, give --machine-name %q; if they are two, give --machine-name %q, or --alike distinct",
						l.of.instance, s.instance, m.given+"="+s.machine, m.given+"="+m.given)
				}
			}
		}
	}
	return nil
}

func kindOf(machine string) string {
	switch ip, err := netip.ParseAddr(strings.Trim(machine, "[]")); {
	case ip.IsLoopback() || ip.IsUnspecified() || strings.EqualFold(machine, "localhost"):
		return "loopback"
	case err == nil:
		return "address"
	}
	return "name"
}

// portOf returns what follows the host in an instance.
func portOf(instance string) string {
	return strings.TrimPrefix(strings.TrimPrefix(strings.TrimPrefix(instance, "["), naming.Machine(instance)), "]")
}
