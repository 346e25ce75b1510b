package catalog

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// machines returns machines first to last−1 of a federation with 300 sites of uneven size.
func machines(first, last int) *wire.Declaration {
	d := &wire.Declaration{}
	for i := first; i < last; i++ {
		r := rand.New(rand.NewPCG(1, uint64(i)))
		x := r.Float64()
		site := fmt.Sprint("site", int(300*x*x))
		m := wire.Machine{
			Name: fmt.Sprintf("m%d.%s", i, site), Site: site,
			Labels:  map[string]string{"rack": fmt.Sprint("r", r.IntN(40)), "gpu": []string{"", "a100", "a40", "h100"}[r.IntN(4)]},
			Streams: map[string]wire.Stream{},
		}
		for _, metric := range []string{"jobs", "load", "disk", "cpus", "queue"}[:4+r.IntN(2)] {
			m.Streams[metric] = wire.Stream{Period: 30 * wire.Second}
		}
		d.Machines = append(d.Machines, m)
	}
	return d
}

func federation(t testing.TB, size, batch int) *Catalog {
	s := founded(make([]string, 6)...)
	for i := 0; i < size; i += batch {
		var err error
		if s, err = declare(t, s, machines(i, min(i+batch, size))); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

var selections = []string{
	``, `{}`, `{site="site0"}`, `site="site1"`, `{site=~"site1|site0|site1",gpu!=""}`, `{site!~"site1.*"}`, `{site="nowhere"}`,
	`{gpu=~"a.*"}`, `{gpu=""}`, `{gpu!="a40",rack=~"r[12]\\d"}`, `{absent=""}`, `{absent="x"}`, `{machine=~"m1.*7\\..*"}`,
}

func TestSelectAgreesWithTestingEveryMachine(t *testing.T) {
	s := federation(t, 6000, 700)
	all := slices.Collect(s.Machines())
	a, b := all[4], all[3999]
	for _, text := range append(selections, fmt.Sprintf(`{machine=%q}`, a.Name), fmt.Sprintf(`{machine=~%q,site=%q}`, a.Name+"|"+b.Name, b.Site)) {
		matchers, err := ParseMatchers(text)
		if err == nil {
			matchers, err = ParseMatchers(matchers.String())
		}
		if err != nil {
			t.Fatal(text, err)
		}
		var want, got []Source
		matched := 0
		for m := range s.Machines() {
			matched += one(matchers.Match(m))
			if source, ok := s.Source(m.Name, "queue"); ok && matchers.Match(m) {
				want = append(want, source)
			}
		}
		for _, selected := range s.Select("queue", matchers) {
			got = append(got, selected.Sources...)
			if selected.Whole != (len(selected.Sources) == len(selected.Slice.Sources(selected.Sources[0].Metric))) {
				t.Errorf("%s: slice %d is wrongly whole or not", text, selected.Slice.ID)
			}
		}
		var ids []uint32
		var each []Source
		for _, slice := range s.Slices() {
			ids = append(ids, slice.ID)
		}
		for _, selected := range slices.Concat(s.SelectInEach(ids[:50], "queue", matchers), s.SelectInEach(ids[50:], "queue", matchers)) {
			each = append(each, selected.Sources...)
		}
		if !slices.Equal(each, got) {
			t.Errorf("%s: slice by slice there are %d sources, and not %d", text, len(each), len(got))
		}
		same := func(a, b Source) bool { return a.ID == b.ID && a.Machine == b.Machine && *a.Stream == *b.Stream }
		if !slices.EqualFunc(got, want, same) || len(s.SelectMachines(matchers)) != matched {
			t.Errorf("%s: got %d sources, want %d", text, len(got), len(want))
		}
	}
}

func TestBadMatchersAreRefused(t *testing.T) {
	for _, text := range []string{`ayr`, `{site=ayr}`, `load{site="ayr"}`, `{site=~"("}`, `{site="a"} or {site="b"}`, `{site="a"`} {
		if _, err := ParseMatchers(text); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}

func TestAWholeChangeMakesTheSameCatalog(t *testing.T) {
	s := federation(t, 2000, 300)
	if got := Empty().In(s.cluster).Apply(s.Whole()); !reflect.DeepEqual(got.Whole(), s.Whole()) {
		t.Fatal("the snapshot changed")
	}
}

func TestSlicesAreSpread(t *testing.T) {
	for _, batch := range []int{40000, 1000} {
		s := federation(t, 40000, batch)
		load := map[string]int{}
		for _, slice := range s.Slices() {
			if len(slice.Machines) > SliceSize {
				t.Fatalf("a slice has %d machines", len(slice.Machines))
			}
			for _, node := range s.cluster.Shards[slice.Shard].Holders() {
				load[node] += len(slice.Machines)
			}
		}
		for node, n := range load {
			if n < 18500 || n > 21500 {
				t.Errorf("batches of %d: %s has %d machines, and its share is 20000", batch, node, n)
			}
		}
		shards, nodes := map[int]bool{}, map[string]bool{}
		for _, slice := range s.SiteSlices("site0") {
			shards[slice.Shard] = true
			for _, node := range s.cluster.Shards[slice.Shard].Holders() {
				nodes[node] = true
			}
		}
		const slicesTogether = 4
		if len(shards) != (len(s.SiteSlices("site0"))+slicesTogether-1)/slicesTogether || len(nodes) != 6 {
			t.Errorf("the largest site's %d slices are on %d shards and %d nodes", len(s.SiteSlices("site0")), len(shards), len(nodes))
		}
	}
}

func TestFewerSlicesThanShardsFillTheNodesEvenly(t *testing.T) {
	s, err := declare(t, founded(make([]string, 96)...), machines(0, 40000))
	if err != nil {
		t.Fatal(err)
	}
	const share = 40000 * placement.Replicas / 96
	held := map[string]int{}
	for _, slice := range s.Slices() {
		for _, node := range s.cluster.Shards[slice.Shard].Holders() {
			held[node] += len(slice.Machines)
		}
	}
	for i, node := range s.cluster.Nodes {
		if n := held[node.Name]; n < share*8/10 || n > share*12/10 {
			t.Errorf("%s has %d machines, and its share is %d", s.cluster.Nodes[i].Name, n, share)
		}
	}
}

func BenchmarkSelect(b *testing.B) {
	s := federation(b, 40000, 40000)
	for _, text := range append(selections[1:], fmt.Sprintf(`{machine=%q}`, s.MachineByID(5).Name)) {
		matchers, _ := ParseMatchers(text)
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				s.Select("jobs", matchers)
			}
		})
	}
}

func BenchmarkLargeInventory(b *testing.B) {
	const size = 400_000
	s := federation(b, size, 50_000)
	b.Run("declare one", func(b *testing.B) {
		s := s
		for i := size; b.Loop(); i++ {
			s, _ = declare(b, s, machines(i, i+1))
		}
	})
}

// Otherwise memory and time grow with the product of slices and metrics.
func TestSliceKeepsNothingForMetricsThatItLacks(t *testing.T) {
	slice := federation(t, 10, 10).Slices()[0]
	for metric := range uint32(1000) {
		if has := len(slice.Sources(metric)) > 0; has != slices.Contains(slice.Metrics(), metric) {
			t.Errorf("metric %d has sources: %v, but the list is %v", metric, has, slice.Metrics())
		}
	}
	if kept := len(*slice.byMetric.Load()); kept != len(slice.Metrics()) {
		t.Errorf("it keeps %d lists for %d metrics", kept, len(slice.Metrics()))
	}
}
