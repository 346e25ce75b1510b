package e2e

import (
	"fmt"
	"math"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// checkCalendar holds an integral by the calendar against the truth, and against plain questions about the whole
// range and about one bucket.
func checkCalendar(t *testing.T, archive *client.Client, sources []knownSource, q client.Query) {
	a, err := archive.Query(t.Context(), q)
	must(t, err)
	q.Calendar, q.Zone = "", ""
	whole, err := archive.Query(t.Context(), q)
	must(t, err)
	if a.Counts != whole.Counts || a.Complete != whole.Complete || a.Then != q.Then ||
		!reflect.DeepEqual(a.Sources, whole.Sources) {
		t.Errorf("%s in %s: the totals are %+v, and without a step %+v", a.Calendar, a.Zone, a.Counts, whole.Counts)
	}
	middle := len(a.Edges) / 3
	q.From, q.To = a.Bucket(middle)
	one, err := archive.Query(t.Context(), q)
	must(t, err)
	cell := func(s *client.Series, i int) string {
		return fmt.Sprintf("%v %.9g %.9g %.9g %d %d %d %.9g",
			s.Labels, s.Observed[i], s.Lower[i], s.Upper[i], s.Stored[i], s.Missing[i], s.InTail[i], s.Coverage[i])
	}
	for k, s := range a.Series {
		if got, want := cell(&s, middle), cell(&one.Series[k], 0); got != want || len(s.Lower) != len(a.Edges)-1 {
			t.Fatalf("%s in %s: bucket %d of %d is %s, and alone %s",
				a.Calendar, a.Zone, middle, len(s.Lower), got, want)
		}
		for i := range s.Lower {
			truth := 0.0
			for _, source := range inGroup(sources, s.Labels) {
				_, area := source.integrate(source.taken, model.Span{From: a.Edges[i], To: a.Edges[i+1]})
				truth += area / 1000
			}
			if (!atMost(s.Lower[i], truth) || !atMost(truth, s.Upper[i])) && (truth != 0 || !math.IsNaN(s.Lower[i])) {
				t.Errorf("%s in %s: bucket %d is %s, and in truth %v", a.Calendar, a.Zone, i, cell(&s, i), truth)
			}
		}
	}
}
