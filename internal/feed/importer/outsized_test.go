package importer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestALargeNewMachineOfAShortFileIsAskedAboutOnce(t *testing.T) {
	archive := nodetest.Start(t, 3).Client()
	load := func(t *testing.T, f fleet, site string, names ...string) error {
		told, err := naming.ParseNames(names)
		if err != nil {
			t.Fatal(err)
		}
		_, err = Import(t.Context(), archive, Options{
			Files: []string{tempFile(t, f.file())}, Metric: "load", Site: site, MachineColumns: []string{"host"}, Naming: naming.Told{Names: told},
			Zone: time.UTC, AcceptPace: true, OnConflict: Stop, Progress: noProgress,
		})
		return err
	}
	isAsked := func(err error) bool { return err != nil && strings.Contains(err.Error(), `--machine-name "nord=nord"`) }
	total := func(sum func(v []float64) float64) func([]float64) []float64 {
		return func(v []float64) []float64 { return []float64{sum(v)} }
	}
	order := rand.New(rand.NewPCG(5, 5)).Perm(200)
	firstHundred := func(v []float64) (sum float64) {
		for m := range v {
			sum += v[m] * float64(1-order[m]/100)
		}
		return sum
	}
	for name, f := range map[string]fleet{
		"a third":       {200, 24, numbered, nil, everyThird},
		"a third of 60": {60, 24, numbered, nil, everyThird},
		"a third of 30": {30, 24, numbered, nil, everyThird},
		"own names":     {200, 24, lettered, nil, everyThird},
		"a kind":        {200, 24, func(m int) string { return fmt.Sprint([]string{"wn", "gpu"}[m%2], m) }, nil, total(func(v []float64) float64 { return every(2, 1, v) })},
		"a rack":        {200, 24, func(m int) string { return fmt.Sprintf("r%dn%d", m%4, m/4) }, nil, total(func(v []float64) float64 { return every(4, 1, v) })},
		"two halves":    {200, 24, numbered, nil, func(v []float64) []float64 { return []float64{every(2, 0, v), every(2, 1, v)} }},
		"three thirds":  {200, 24, numbered, nil, func(v []float64) []float64 { return []float64{every(3, 0, v), every(3, 1, v), every(3, 2, v)} }},
		"all but one":   {200, 24, numbered, nil, total(func(v []float64) float64 { return every(1, 0, v) - v[90] })},
		"all but three": {200, 24, numbered, nil, total(func(v []float64) float64 { return every(1, 0, v) - v[7] - v[90] - v[150] })},
		"shuffled":      {200, 24, func(m int) string { return fmt.Sprintf("wn%03d", order[m]) }, nil, total(firstHundred)},
	} {
		t.Run(name, func(t *testing.T) {
			err := load(t, f, "refused")
			if !isAsked(err) {
				t.Errorf("the import gave %v", err)
			}
		})
	}

	server := fleet{40, 24, numbered, nil, total(func(v []float64) float64 { return 2000 + math.Mod(v[0]*v[2], 1000) })}
	err := load(t, server, "ayr")
	if !isAsked(err) {
		t.Errorf("a large new machine gave %v", err)
	}
	err = load(t, server, "ayr", "nord=nord")
	if err != nil {
		t.Errorf("the answer gave %v", err)
	}
	server.times = 30
	err = load(t, server, "ayr")
	if err != nil {
		t.Errorf("a machine that the archive knows gave %v", err)
	}
}
