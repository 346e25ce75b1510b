package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

func wideSite(t *testing.T, s *Catalog, streams map[string]wire.Stream) *Catalog {
	for batch := range 10 {
		var d wire.Declaration
		for i := range 100 {
			d.Machines = append(d.Machines, wire.Machine{Name: fmt.Sprint("w", batch, ".", i), Site: "wide", Streams: streams})
		}
		var err error
		if s, err = declare(t, s, &d); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func TestASiteOfWideMachinesLoadsAllNodesAlike(t *testing.T) {
	const series = 400
	plain := map[string]wire.Stream{}
	for i := range series {
		plain[fmt.Sprint("metric", i)] = wire.Stream{Period: wire.Minute}
	}
	target := map[string]wire.Stream{"target/node": {Period: wire.Minute, Target: &wire.Target{Profile: []wire.Rule{{Pattern: "node_.*"}}}}}
	for kind, streams := range map[string]map[string]wire.Stream{"streams": plain, "a target": target} {
		s := founded(threeZones(12)...)
		s.cluster.Features = withFeatures(placement.ToldFeatures).cluster.Features
		s, err := declare(t, wideSite(t, s, streams), machines(0, 10_000))
		if err != nil {
			t.Fatal(err)
		}
		load := map[string]int{}
		for m := range s.Machines() {
			for _, node := range s.cluster.Shards[m.Shard].Holders() {
				load[node] += max(seriesPerWeight, series*one(m.Site == "wide"))
			}
		}
		if loads := slices.Sorted(maps.Values(load)); 10*loads[11] > 13*loads[0] {
			t.Errorf("with %s, the nodes have %v series", kind, loads)
		}
	}
}

func TestEachSliceOfASiteHasItsOwnHomeAmongManyNodes(t *testing.T) {
	s, homes := wideSite(t, founded(threeZones(48)...), map[string]wire.Stream{"a": {Period: wire.Minute}}), map[string]bool{}
	for _, slice := range s.SiteSlices("wide") {
		homes[s.cluster.Shards[slice.Shard].Holders()[0]] = true
	}
	if len(homes) != 4 {
		t.Errorf("four slices have the homes %v", homes)
	}
}
