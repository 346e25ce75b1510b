package importer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

// fleet is a file of machines with a common daily cycle, whose last rows may be totals.
type fleet struct {
	machines, times int
	name            func(m int) string
	// alter may change the machines' values of a time. NaN leaves a row out.
	alter func(k int, values []float64)
	// last returns the values of nord, and of any further totals.
	last func(values []float64) []float64
}

func (f fleet) file() string {
	var text strings.Builder
	text.WriteString("time,host,v\n")
	rng := rand.New(rand.NewPCG(1, 2))
	for k := range f.times {
		values := make([]float64, f.machines)
		for m := range values {
			values[m] = 50 + 40*math.Sin(float64(k)/9) + 10*rng.Float64()
		}
		if f.alter != nil {
			f.alter(k, values)
		}
		for m, v := range values {
			if math.IsNaN(v) {
				values[m] = 0
				continue
			}
			fmt.Fprintf(&text, "%d,%s,%.2f\n", begin+k*interval, f.name(m), v)
		}
		for i, v := range f.last(values) {
			fmt.Fprintf(&text, "%d,nord%s,%.2f\n", begin+k*interval, strings.Repeat("x", i), v)
		}
	}
	return text.String()
}

func numbered(m int) string { return fmt.Sprint("wn", m) }

func lettered(m int) string { return fmt.Sprintf("%c%cq", 'a'+m/26, 'a'+m%26) }

// every adds up the values from a first one on, at some step.
func every(step, first int, values []float64) (sum float64) {
	for m := first; m < len(values); m += step {
		sum += values[m]
	}
	return sum
}

func everyThird(values []float64) []float64 { return []float64{every(3, 0, values)} }

func TestAScatteredGroupIsFoundAmongManyMachines(t *testing.T) {
	byHost := Options{MachineColumns: []string{"host"}}
	for name, f := range map[string]fleet{
		"sum":         {300, 320, numbered, nil, everyThird},
		"mean":        {90, 200, numbered, nil, func(v []float64) []float64 { return []float64{every(3, 0, v) / 30} }},
		"own names":   {270, 300, lettered, nil, everyThird},
		"two kinds":   {90, 200, func(m int) string { return fmt.Sprint([]string{"wn", "gpu"}[m%2], m) }, nil, everyThird},
		"absent rows": {90, 200, numbered, func(k int, v []float64) { v[k%90] = math.NaN() }, everyThird},
		"twins":       {90, 200, numbered, func(_ int, v []float64) { v[1], v[6] = v[3], v[9] }, everyThird},
		"constants":   {90, 200, numbered, func(_ int, v []float64) { v[3], v[4] = 8, 16 }, everyThird},
		"few times":   {130, 24, numbered, nil, func(v []float64) []float64 { return []float64{every(50, 0, v)} }},
		"very many":   {mostFitted + 1, 40, numbered, nil, func(v []float64) []float64 { return []float64{every(700, 0, v)} }},
		"two ways to part": {90, 200, numbered, nil, func(v []float64) []float64 {
			return []float64{every(3, 0, v), every(3, 1, v), every(3, 2, v), every(2, 0, v), every(2, 1, v)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			expectQuestion(t, f.file(), byHost, "--machine-name nord=nord")
			f.last = func(v []float64) []float64 { return []float64{math.Mod(v[0]*v[2], 1000)} }
			_, err := readText(t, f.file(), byHost)
			if err != nil {
				t.Errorf("a large machine: %v", err)
			}
		})
	}
}

func TestMachinesThatHardlyDifferAreNoMeans(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	f := fleet{130, 24, lettered, func(_ int, v []float64) {
		for m := range v {
			v[m] = 40 + rng.Float64()/10
		}
	}, func([]float64) []float64 { return nil }}
	_, err := readText(t, f.file(), Options{MachineColumns: []string{"host"}})
	if err != nil {
		t.Error(err)
	}
}
