package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// voiding is a machine with two metrics and two terms of 50 seconds, and the voids that stand on it, in order.
type voiding struct {
	*Catalog
	t     *testing.T
	voids []wire.Correction
}

const voidingStart = 20_000 * model.Day

func emptyVoiding(t *testing.T) *voiding {
	cluster := placement.Found("id", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, "")
	cluster.Features = placement.ToldFeatures
	return &voiding{Catalog: Empty().In(cluster), t: t}
}

func (v *voiding) take(d wire.Declaration) {
	v.t.Helper()
	draft := v.Draft(voidingStart + model.Day)
	d.Backdate = true
	if err := firstError(Validate(&d), draft.Declare(&d)); err != nil {
		v.t.Fatal(err)
	}
	v.Catalog = v.Apply(draft.Change())
}

func (v *voiding) voidOrReverse(rng *rand.Rand) {
	if i := rng.IntN(8); i < len(v.voids) {
		reversal := v.voids[i]
		reversal.Kind, reversal.By, v.voids = wire.Reversed, "", slices.Delete(v.voids, i, i+1)
		v.take(wire.Correcting([]wire.Correction{reversal}))
		return
	}
	from := voidingStart + 1000*rng.Int64N(100)
	void := wire.Correction{
		ID: fmt.Sprintf("%016x", rng.Uint64()), Kind: wire.Voided, Machine: "m", Reason: "a test", Metric: []string{"", "a", "a", "b"}[rng.IntN(4)],
		From: []int64{0, from, from, from}[rng.IntN(4)], To: []int64{from + 1000, from + 20_000, from + 40_000, wire.MaxTime}[rng.IntN(4)],
	}
	if void.Metric != "" && rng.IntN(2) == 0 {
		void.By = wire.ReplacementPrefix + void.ID
		streams := map[string]wire.Stream{void.By: {Period: 500, Hold: 3000, Start: new(int64(voidingStart))}}
		v.take(wire.Declaration{Machines: []wire.Machine{{Name: "m", Term: 1, Streams: streams}, {Name: "m", Term: 2, Streams: streams}}})
	}
	v.voids = append(v.voids, void)
	v.take(wire.Correcting([]wire.Correction{void}))
}

// check demands that at each time just the stream of the latest void has a level, or else the metric's own.
func (v *voiding) check() {
	v.t.Helper()
	counted := v.Counted()
	for _, metric := range []string{"a", "b"} {
		for at := int64(voidingStart); at < voidingStart+100_000; at += 500 {
			want := []string{metric}
			for _, void := range v.voids {
				if (void.Metric == "" || void.Metric == metric) && void.From <= at && at < void.To {
					want = slices.DeleteFunc([]string{void.By}, func(by string) bool { return by == "" })
				}
			}
			var got []string
			for _, selected := range counted.Select(metric, nil) {
				for _, s := range selected.Sources {
					if stored := v.MachineByID(s.StoredAs().Machine()); s.Start <= at && at < s.HeldTo() && stored.Site == s.Machine.Site {
						got = append(got, v.MetricName(s.StoredAs().Metric()))
					}
				}
			}
			if !slices.Equal(got, want) {
				v.t.Fatalf("%s has %v at %d, want %v, under %+v", metric, got, at, want, v.voids)
			}
		}
	}
	if slices.ContainsFunc(counted.Metrics(), wire.IsReplacement) {
		v.t.Fatalf("questions see the metrics %v", counted.Metrics())
	}
}

func TestTheLatestStandingVoidDecidesAlsoAfterRestoresInAnyOrder(t *testing.T) {
	for seed := range uint64(60) {
		v, rng := emptyVoiding(t), rand.New(rand.NewPCG(seed, 46))
		streams := map[string]wire.Stream{"a": {Period: 1000, Hold: 5000}, "b": {Period: 500}}
		v.take(wire.Declaration{Machines: []wire.Machine{
			{Name: "m", Term: 1, Site: "ayr", Start: new(int64(voidingStart)), Streams: streams},
			{Name: "m", Term: 2, Site: "bude", Since: new(int64(voidingStart + 50_000))},
		}})
		var backups [][]wire.Machine
		for range 12 {
			before := v.Counted().Naming()
			v.voidOrReverse(rng)
			v.check()
			if v.Counted().Naming() <= before {
				t.Fatal("the counted terms have changed under the same naming")
			}
			backups = append(backups, v.Listing(nil).Machines)
		}
		for _, void := range v.voids {
			first := backups[len(backups)-1][0].Corrections
			if void.From < voidingStart+50_000 && !slices.ContainsFunc(first, func(c wire.Correction) bool { return c.ID == void.ID }) {
				t.Fatalf("the first term lists %v, and lacks %v", first, void)
			}
		}
		restored := emptyVoiding(t)
		for _, i := range rng.Perm(len(backups)) {
			restored.take(wire.Declaration{Machines: backups[i], Restore: &wire.Restore{}})
		}
		restored.voids = v.voids
		restored.check()
		if got, want := restored.Corrections("m"), v.Corrections("m"); !slices.Equal(got, want) {
			t.Fatalf("the restored list is %v, want %v", got, want)
		}
	}
}
