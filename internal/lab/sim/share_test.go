package sim

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestSharesCoverAndMatchEveryMachineOnce(t *testing.T) {
	f := newFederation(t, Config{Machines: 200, Sites: 6})
	for _, hosts := range []int{1, 6, 7, 47, 200} {
		seen := map[*Machine]int{}
		for host := range hosts {
			share := f.Share(host, hosts)
			machines := MachinesOf(share)
			if each := f.Machines / hosts; hosts > f.Sites && len(machines) != each && len(machines) != each+1 {
				t.Errorf("host %d of %d has %d machines", host, hosts, len(machines))
			}
			groups, err := f.Select(client.Query{Metric: string(f.Streams[0].Metric),
				Match: f.Matching(share), To: Never})
			if err != nil || len(groups) != 1 || len(groups[0].Sources) != len(machines) {
				t.Fatalf("%s does not match the %d machines of host %d of %d: %v",
					f.Matching(share), len(machines), host, hosts, err)
			}
			for _, source := range groups[0].Sources {
				if seen[source.Machine]++; !slices.Contains(machines, source.Machine) {
					t.Errorf("host %d of %d matches %s, which is another's", host, hosts, source.Name)
				}
			}
		}
		for _, m := range MachinesOf(f.AllSites) {
			if seen[m] != 1 {
				t.Errorf("%s is on %d of %d hosts", m.Name, seen[m], hosts)
			}
		}
	}
}
