package catalog

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// crowd declares machines from to to of a site, each with some streams and a label of some length.
func crowd(site string, from, to, streams, label int) *wire.Declaration {
	d := &wire.Declaration{}
	for i := from; i < to; i++ {
		m := wire.Machine{Name: fmt.Sprint(site, i), Site: site, Streams: map[string]wire.Stream{}}
		m.Labels = map[string]string{"job": fmt.Sprint(i, strings.Repeat("x", label))}
		for k := range streams {
			m.Streams[fmt.Sprint("m", k)] = wire.Stream{Period: 30_000, Max: new(wire.Float(i))}
		}
		d.Machines = append(d.Machines, m)
	}
	return d
}

func TestAQuotaStopsGrowthOfAnyKind(t *testing.T) {
	base, err := declare(t, founded("", "", ""), crowd("ayr", 0, 300, 1, 1))
	if err != nil {
		t.Fatal(err)
	}
	quota := Quota{All: 2 * base.Size(), Site: base.Size()}
	one := func(m wire.Machine) *wire.Declaration { return &wire.Declaration{Machines: []wire.Machine{m}} }
	draft := base.Draft(now)
	for _, step := range []struct {
		what   string
		d      *wire.Declaration
		refuse bool
	}{
		{"a machine at a full site", crowd("ayr", 300, 301, 1, 1), true},
		{"a stream", crowd("ayr", 0, 1, 2, 1), true},
		{"a term", one(wire.Machine{Name: "ayr0", Term: 2, Since: new(int64(now + 60_000))}), true},
		{"the same again", crowd("ayr", 0, 300, 1, 1), false},
		{"a retirement", one(wire.Machine{Name: "ayr0", End: new(int64(now + 60_000))}), false},
		{"long labels", crowd("oban", 0, 200, 1, 1000), true},
		{"another site", crowd("oban", 0, 200, 1, 1), false},
		{"too much for that site, in the same change", crowd("oban", 200, 400, 1, 1), true},
		{"too much for all", crowd("wick", 0, 200, 1, 1), true},
	} {
		err := draft.DeclareWithin(step.d, quota)
		if step.refuse != wire.HasCode(err, wire.CodeTooLarge) || !step.refuse && err != nil {
			t.Errorf("%s: got %v", step.what, err)
		}
	}
	next := base.Apply(draft.Change())
	if next.MachineCount() != 500 || next.Size() != Empty().In(next.cluster).Apply(next.Whole()).Size() {
		t.Errorf("%d machines take %d bytes, and %d when loaded anew",
			next.MachineCount(), next.Size(), Empty().In(next.cluster).Apply(next.Whole()).Size())
	}
	expiry := next.Next()
	expiry.Horizon, expiry.Dropped = now+model.Day, []uint32{next.Machine("ayr0").ID}
	if freed := next.Size() - next.Apply(expiry).Size(); freed != next.Machine("ayr0").size() {
		t.Errorf("a machine that expired freed %d bytes", freed)
	}
}

func TestSizeIsNoLessThanTheMemoryTaken(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, shape := range []struct{ machines, streams, label int }{{20_000, 1, 1}, {2000, 50, 1}, {5000, 1, 1000}} {
		before := heap()
		s, err := declare(t, founded("", "", ""), crowd("ayr", 0, shape.machines, shape.streams, shape.label))
		if err != nil {
			t.Fatal(err)
		}
		if taken := heap() - before; taken > s.Size() || taken < s.Size()/3 {
			t.Errorf("%+v take %d bytes, and the estimate is %d", shape, taken, s.Size())
		} else {
			t.Logf("%+v take %d bytes, and the estimate is %d", shape, taken, s.Size())
		}
	}
}

func TestFullSitesLeaveRoomForOthers(t *testing.T) {
	base, err := declare(t, founded("", "", ""), crowd("cloud", 0, 3000, 1, 1))
	if err != nil {
		t.Fatal(err)
	}
	quota := Quota{All: base.Size() / 3, Site: base.Size() / 12, Streams: 1000}
	draft := base.Draft(now)
	for _, step := range []struct {
		site     string
		from, to int
		refuse   bool
	}{{"cloud", 3000, 3001, true}, {"oban", 0, 245, false}, {"wick", 0, 245, false}, {"bude", 0, 245, false}, {"looe", 0, 100, true}, {"ayr", 0, 10, false}, {"rye", 0, 10, false}} {
		err := draft.DeclareWithin(crowd(step.site, step.from, step.to, 1, 1), quota)
		if step.refuse != wire.HasCode(err, wire.CodeTooLarge) || !step.refuse && err != nil {
			t.Errorf("%s: got %v", step.site, err)
		}
	}
}
