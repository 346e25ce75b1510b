package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Share returns what one of several hosts feeds: whole sites, with about as many machines as each other host has.
// With more hosts than sites it is an equal run of machines, in copies of their sites that list no others.
func (f *Federation) Share(index, hosts int) []*Site {
	var share []*Site
	if hosts > len(f.AllSites) {
		from, to := index*f.Machines/hosts, (index+1)*f.Machines/hosts
		for _, s := range f.AllSites {
			if first, end := max(from, 0), min(to, len(s.Machines)); first < end {
				part := *s
				part.Machines = s.Machines[first:end]
				share = append(share, &part)
			}
			from, to = from-len(s.Machines), to-len(s.Machines)
		}
		return share
	}
	load := make([]int, hosts)
	for _, s := range f.AllSites {
		host := slices.Index(load, slices.Min(load))
		load[host] += len(s.Machines)
		if host == index {
			share = append(share, s)
		}
	}
	return share
}

// Matching returns a selector for exactly the machines of a share.
func (f *Federation) Matching(share []*Site) string {
	var sites, machines []string
	whole := true
	for _, s := range share {
		sites = append(sites, s.Name)
		whole = whole && len(s.Machines) == len(f.AllSites[s.Index].Machines)
	}
	if whole {
		return fmt.Sprintf("{site=~%q}", strings.Join(sites, "|"))
	}
	for _, m := range MachinesOf(share) {
		machines = append(machines, regexp.QuoteMeta(m.Name))
	}
	return fmt.Sprintf("{site=~%q,machine=~%q}", strings.Join(sites, "|"), strings.Join(machines, "|"))
}
