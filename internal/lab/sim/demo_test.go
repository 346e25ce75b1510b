package sim

import (
	"slices"
	"testing"
)

func TestTheDemosSiteAloneHasNoOutage(t *testing.T) {
	f, err := New(Config{Seed: 1, Machines: demoMachines, Sites: 12, Streams: AllStreams(20_000 * Day)})
	if err != nil {
		t.Fatal(err)
	}
	f.spare(DemoSite)
	for _, site := range f.AllSites {
		outage := (&Site{key: site.key}).nextOutage(20_000 * Day / Period)
		isHeard := slices.ContainsFunc(site.Machines, func(m *Machine) bool {
			return slices.ContainsFunc(m.splitByLoss(nil, Span{}, outage.from, outage.to), func(s Span) bool { return !s.Lost })
		})
		if isHeard != (site.Name == DemoSite) {
			t.Errorf("%s is heard in its outage: %v", site.Name, isHeard)
		}
	}
}
