package sim

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestGridsHaveOneShape(t *testing.T) {
	one, err := New(Config{Machines: 1000, Streams: AllStreams(400 * Day)})
	if err != nil {
		t.Fatal(err)
	}
	three, err := New(Config{Machines: 3000, Grids: 3, Streams: one.Streams})
	if err != nil {
		t.Fatal(err)
	}
	for _, site := range three.AllSites {
		if like := one.AllSites[site.Rank]; len(site.Machines) != len(like.Machines) || site.Flaps != like.Flaps || site.tier != like.tier {
			t.Errorf("%s differs from %s of a single grid", site.Name, like.Name)
		}
	}
	groups, err := three.Select(client.Query{Metric: string(Metrics[0]), Match: `{grid="g02"}`})
	if err != nil || len(groups) != 1 || len(groups[0].Sources) != 1000 || groups[0].Sources[0].Index != 2000 {
		t.Errorf("the last grid is not the last 1,000 machines: %d groups, %v", len(groups), err)
	}
	for _, grids := range []int{-1, 7, 2000} {
		if _, err := New(Config{Machines: 1000, Grids: grids, Streams: one.Streams}); err == nil {
			t.Errorf("1,000 machines were divided into %d grids", grids)
		}
	}
}
