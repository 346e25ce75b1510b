package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// passing declares machines that run for the first hour of a day.
func passing(s *Catalog, day int64, n int, site, metric func(i int) string) (*Catalog, error) {
	start := model.Ceil(now, model.Day) + day*model.Day
	d := wire.Declaration{Backdate: true}
	for i := range n {
		d.Machines = append(d.Machines, wire.Machine{
			Name: fmt.Sprint("vm", day, "-", i), Site: site(i), Start: &start, End: new(start + model.Hour),
			Streams: map[string]wire.Stream{metric(i): {Period: 30_000}},
		})
	}
	draft := s.Draft(start)
	if err := draft.Declare(&d); err != nil {
		return nil, err
	}
	return s.Apply(draft.Change()), nil
}

func expireBefore(s *Catalog, day int64) *Catalog {
	return s.Apply(s.Expire(model.Ceil(now, model.Day) + day*model.Day))
}

func always(name string) func(int) string { return func(int) string { return name } }

func TestThreeYearsOfPassingMachinesLeaveTheInventoryLevel(t *testing.T) {
	const kept, daily = 10, 60
	s := founded("a", "b", "c")
	var first [3]int64
	for day := range int64(3 * 365) {
		var err error
		if s, err = passing(s, day, daily, always("cloud"), always("jobs")); err != nil {
			t.Fatal(err)
		}
		s = expireBefore(s, day-kept)
		blocks := 0
		for _, block := range s.byID {
			blocks += one(block != nil)
		}
		sizes := [3]int64{s.Size(), int64(len(s.Slices())), int64(blocks)}
		if day == 2*kept {
			first = sizes
		}
		if day > 2*kept && (sizes[0] > first[0]*101/100 || sizes[1] > first[1] || sizes[2] > first[2]+first[1]) {
			t.Fatalf("the bytes, slices and blocks of ids are %v on day %d, and were %v", sizes, day, first)
		}
	}
}

func TestNamesWhoseMachinesHaveExpiredDoNotCount(t *testing.T) {
	for _, kind := range []string{"site", "metric"} {
		s := founded("a", "b", "c")
		add := func(s *Catalog, day int64, n int) (*Catalog, error) {
			fresh := func(i int) string { return fmt.Sprint(kind, day, "_", i) }
			if kind == "site" {
				return passing(s, day, n, fresh, always("jobs"))
			}
			return passing(s, day, n, always("cloud"), fresh)
		}
		s, err := add(s, 0, map[string]int{"site": MaxSites, "metric": maxMetrics}[kind])
		if err != nil {
			t.Fatal(err)
		}
		if _, err := add(s, 1, 1); !wire.HasCode(err, wire.CodeTooLarge) {
			t.Errorf("one %s too many: %v", kind, err)
		}
		if _, err := add(expireBefore(s, 1), 1, 1); err != nil {
			t.Errorf("a new %s after the others have expired: %v", kind, err)
		}
	}
}

func TestAMetricLeavesWithItsLastMachineAndReturnsUnderANewID(t *testing.T) {
	s := founded("a", "b", "c")
	for day, metric := range []string{"gone", "jobs", "gone"} {
		var err error
		if s, err = passing(expireBefore(s, int64(day-1)), int64(day), 1, always("cloud"), always(metric)); err != nil {
			t.Fatal(err)
		}
	}
	for _, s := range []*Catalog{s, Empty().In(s.cluster).Apply(s.Whole())} {
		source, _ := s.Source("vm2-0", "gone")
		if !slices.Equal(s.Metrics(), []string{"jobs", "gone"}) || source.ID.Metric() != 3 ||
			s.MetricName(2) != "jobs" {
			t.Errorf("the metrics are %q, and the returned one is number %d", s.Metrics(), source.ID.Metric())
		}
	}
}
