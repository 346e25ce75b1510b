package promapi_test

import (
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestOnlyADoubtBeforeItsEndCutsARangeShort(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.steady(t, wire.Machine{Name: "n", Site: "a", Start: minuteAt(0), Streams: jobs(wire.Minute, wire.Minute)}, 8, 60)
	known := []wire.Span{{From: *minuteAt(10), To: *minuteAt(30)}, {From: *minuteAt(40), To: *minuteAt(60)}}
	if _, err := a.native.Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{}, Restored: known}); err != nil {
		t.Fatal(err)
	}
	steps := v1.Range{Start: time.UnixMilli(*minuteAt(5)), End: time.UnixMilli(*minuteAt(25)), Step: 10 * time.Minute}
	value, warnings := ask(t, a, "sum(jobs)", steps)
	if len(pointsOf(value)) != 2 || len(warnings) != 1 || !strings.Contains(warnings[0], "machines vouch") {
		t.Errorf("got %v, with warnings %q", value, warnings)
	}
}
