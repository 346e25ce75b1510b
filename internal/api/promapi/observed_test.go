package promapi_test

import (
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
)

var incompleteSteps = regexp.MustCompile(`incomplete at \d+ of \d+ steps, from (\S+) to (\S+):`)

// Each short range is asked by itself, so that a warning cannot cover one hole by naming another.
func TestTheObservedLineWarnsOfEveryStepThatLacksReadings(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(11, 12))
	a := startScraped(t, exporters(random))
	a.fill(t)
	observed, warned, quiet := connect(t, a.url+"/observed"), 0, 0
	for _, expr := range slices.Concat(onSeries(random), onSeries(random)) {
		start := begin.Add(20*time.Minute + time.Duration(random.IntN(1800))*time.Second)
		r := v1.Range{Start: start, End: start.Add(2 * time.Minute), Step: 29 * time.Second}
		bounded, err := a.native.Evaluate(t.Context(), over(r, expr))
		_, warnings, _, refusal := observed.QueryRange(t.Context(), expr, r)
		if err != nil || refusal != nil {
			continue
		}
		var from, to time.Time
		named := incompleteSteps.FindStringSubmatch(strings.Join(warnings, "\n"))
		if named == nil {
			quiet++
		} else {
			warned++
			from, _ = time.Parse(time.RFC3339, named[1])
			to, _ = time.Parse(time.RFC3339, named[2])
		}
		for _, s := range bounded.Series {
			for step, missing := range s.Missing {
				at := r.Start.Add(time.Duration(step) * r.Step)
				if missing > 0 && (at.Before(from) || at.After(to)) {
					t.Errorf("%s: %v lacks %d readings at %v, but the warnings are %q", expr, s.Labels, missing, at, warnings)
				}
			}
		}
	}
	if warned < 20 || quiet < 20 {
		t.Errorf("%d answers have the warning, and %d lack it", warned, quiet)
	}
}

func TestWithoutHolesTheObservedLineIsThePlainOne(t *testing.T) {
	t.Parallel()
	a := startScraped(t, whole())
	a.fill(t)
	observed := connect(t, a.url+"/observed")
	for _, expr := range append(onSeries(rand.New(rand.NewPCG(13, 14))), `rate(load[4m]) / 3 * 3 == rate(load[4m])`, `floor(load / 3 * 3 - load)`) {
		plain, _, _, err := a.QueryRange(t.Context(), expr, acrossHoles)
		if err != nil {
			continue
		}
		value, warnings := ask(t, observed, expr, acrossHoles)
		if slices.ContainsFunc(warnings, incompleteSteps.MatchString) {
			t.Errorf("%s: nothing is missing, but the warnings are %q", expr, warnings)
		}
		got := pointsOf(value)
		for at, want := range pointsOf(plain) {
			v, has := got[at]
			if at.variant == "" && (!has || math.Abs(v-want) > 1e-12*max(math.Abs(want), 1)) {
				t.Errorf("%s: %v is %v (present: %t), and at the plain address %v", expr, at, v, has, want)
				break
			}
		}
	}
}
