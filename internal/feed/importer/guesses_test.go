package importer

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
)

// expectRead checks that a file gives some rows, or else an error with some text.
func expectRead(t *testing.T, content string, o Options, want string) {
	t.Helper()
	if got, err := readText(t, content, o); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
		t.Errorf("%q: got %q, %v; want %q", content, got, err, want)
	}
}

const oneAndTwo = "m 2024-01-31T14:30:00Z 1; m 2024-01-31T14:35:00Z 2"

func TestAValueWithASpaceIsNotCutInTwo(t *testing.T) {
	for _, content := range []string{
		"date  time  load\n2024-01-31  14:30  1 234\n",
		"Datum Uhrzeit load\n31.01.2024 14:30 1 234,5\n",
		"timestamp load\n2024-01-31 14:30 1 234\n",
		"time load\n2024-01-31T14:30:00Z 1 234\n",
		"start_time load\n2024-01-31 14:30 1 234\n",
		"when load\n1706711400 1 234\n",
		"host date time load\nm 2024-01-31 14:30 1 234\n",
		"date time load\n2024-01-31 14:30 987\n2024-01-31 14:35 1 234\n",
		"time load comment\n1706711400 1 234 fine\n",
		"time load comment\n1706711400 987 fine\n1706711700 1 234\n",
	} {
		expectRead(t, content, Options{}, "quote")
	}
	expectRead(t, "date time load\n2024-01-31 14:30 \"1 234\"\n", Options{}, "m 2024-01-31T14:30:00Z 1234")
	for _, header := range []string{"date time jobs load", "timestamp uptime load", "timestamp hours load", "date jobs load", "jobs load"} {
		expectRead(t, header+"\n2024-01-31 14:30 7 1\n2024-01-31 14:35 7 2\n", Options{}, oneAndTwo)
	}
	expectRead(t, "time load comment\n1706711400 1 20 jobs\n1706711700 2 20 jobs\n", Options{}, oneAndTwo)
}

func TestATotalDoesNotBecomeAMachine(t *testing.T) {
	byHost := Options{MachineColumns: []string{"host"}}
	with := func(row string) string { return "time,host,v\n1706711400,m,1\n" + row + ",9\n1706711700,m,2\n" }
	for _, name := range []string{"Cluster total", "m Total", "m Average", "All hosts", "Overall", "Avg", "Total (all nodes)", "Sum of m", "site_total", "GrandTotal"} {
		expectRead(t, with("1706711400,"+name), byHost, oneAndTwo)
		expectRead(t, with(","+name), byHost, oneAndTwo)
	}
	for _, name := range []string{"Rack 3 total", "Total for Ayr", "all", "avg", "Max", "m Max", "AVG-SERVER", "Sum_Node", "total-server"} {
		expectRead(t, with("1706711400,"+name), byHost, "may be a machine or a total")
	}
	for _, name := range []string{"sum-01", "total.example.org", "summit", "max", "cluster", "rack 3", "requests_total", "x-all", "node-avg"} {
		if got, err := readText(t, with("1706711400,"+name), byHost); err != nil || !strings.Contains(got, name+" 2024") {
			t.Errorf("the machine %q: got %q, %v", name, got, err)
		}
	}
}

// machinesWith returns ten times' rows of some machines, whose values a function gives.
func machinesWith(names string, values func(k int) []float64) string {
	text := "time,host,v\n"
	for k := range 10 {
		for i, name := range strings.Fields(names) {
			text += fmt.Sprintf("%d,%s,%v\n", begin+k*interval, name, values(k)[i])
		}
	}
	return text
}

func TestFiguresThatAreThoseOfOthersStopTheImport(t *testing.T) {
	byHost := Options{MachineColumns: []string{"host"}}
	varying := func(pick func(a, b, c, d float64) []float64) func(int) []float64 {
		return func(k int) []float64 { return pick(float64(3+k), float64(5+k*k%7), float64(40-2*k), float64(11+k%3)) }
	}
	for total, content := range map[string]string{
		"Totale":  machinesWith("a b Totale", varying(func(a, b, _, _ float64) []float64 { return []float64{a, b, a + b} })),
		"cluster": machinesWith("a cluster z", varying(func(a, b, _, _ float64) []float64 { return []float64{a, a + b, b} })),
		"合計":      machinesWith("合計 wn1 wn2", func(int) []float64 { return []float64{8, 3, 5} }),
		"Suma":    machinesWith("wn1 wn2 Suma", varying(func(a, b, _, _ float64) []float64 { return []float64{a + 10.3, b + 10.3, a + b + 20.7} })),
		"Media":   machinesWith("wn1 wn2 Media", varying(func(_, b, c, _ float64) []float64 { return []float64{b, c, (b + c) / 2} })),
		"rack1":   machinesWith("wn1 wn2 rack1 wn3 wn4 rack2", varying(func(a, b, c, d float64) []float64 { return []float64{a, b, a + b, c, d, c + d} })),
		"north":   machinesWith("wn1 wn2 wn3 wn4 north", varying(func(a, b, c, d float64) []float64 { return []float64{a, b, c, d, a + b} })),
	} {
		expectQuestion(t, content, byHost, "--machine-name "+total+"="+total)
	}
	for _, content := range []string{
		machinesWith("wn1 wn2 wn3", varying(func(a, b, _, _ float64) []float64 { return []float64{a, b, a + b} })),
		machinesWith("a b c d", varying(func(a, b, c, d float64) []float64 { return []float64{a, b, c, d} })),
		machinesWith("a twin idle", varying(func(a, _, _, _ float64) []float64 { return []float64{a, a, 0} })),
	} {
		if _, err := readText(t, content, byHost); err != nil {
			t.Errorf("%.80q: %v", content, err)
		}
	}
	byHost.Naming.Names = map[string]string{"big": "big"}
	if got, err := readText(t, machinesWith("a b big", func(int) []float64 { return []float64{8, 8, 16} }), byHost); !strings.Contains(got, "big 2024") {
		t.Errorf("a stated machine: got %.80q, %v", got, err)
	}
}

func TestOpenAConstantSubtotalPassesForAMachine(t *testing.T) {
	content := machinesWith("wn1 wn2 north wn3", func(int) []float64 { return []float64{8, 8, 16, 8} })
	got, err := readText(t, content, Options{MachineColumns: []string{"host"}})
	if err == nil && strings.Contains(got, "north 2024") {
		err = errors.New("the subtotal is a machine")
	} else {
		err = nil
	}
	knowntest.Open(t, "the subtotal is a machine", err)
}

func TestADecimalCommaBetweenSpacesPartsNoColumns(t *testing.T) {
	const rows = "2024-01-31 14:30:00 -18,1\n2024-01-31 14:35:00 -18,2\n"
	for _, top := range []string{"", "time temp\n", "Freezer, hall 2\ntime temp\n", "# time, then temperature\n"} {
		expectQuestion(t, top+rows, Options{}, "--separator space")
		expectRows(t, top+rows, Options{Separator: "space"}, "m 2024-01-31T14:30:00Z -18.1; m 2024-01-31T14:35:00Z -18.2")
	}
	expectQuestion(t, "2024-01-31 14:30:00 -08,1\n", Options{}, "--separator space")
	expectQuestion(t, "2024-01-31 14:30:00,123 456\n", Options{}, "--separator space")
	const offsets = "2024-01-31 04:30:00 -10,1\n2024-01-31 04:35:00 -10,2\n"
	expectRows(t, offsets, Options{Separator: "comma"}, oneAndTwo)
	expectRows(t, "time,v\n"+offsets, Options{}, oneAndTwo)
	expectRows(t, "2024-01-31 15:30:00 +0100,1\n2024-01-31 15:35:00 +0100,2\n", Options{}, oneAndTwo)
}

func TestFiguresOfAScatteredGroupStopTheImport(t *testing.T) {
	byHost := Options{MachineColumns: []string{"host"}}
	file := func(names string, derive func(v []float64) float64) string {
		rng, text := rand.New(rand.NewPCG(1, 2)), "time,host,v\n"
		for k := range 40 {
			var values []float64
			for range len(strings.Fields(names)) - 1 {
				values = append(values, float64(rng.IntN(9999))/100)
			}
			for i, v := range append(values, derive(values)) {
				text += fmt.Sprintf("%d,%s,%.3f\n", begin+k*interval, strings.Fields(names)[i], v)
			}
		}
		return text
	}
	for _, names := range []string{"wn1 wn2 wn3 wn4 wn5 nord", "ada bob cyd dot eve nord"} {
		for _, derive := range []func([]float64) float64{
			func(v []float64) float64 { return v[0] + v[2] + v[4] },
			func(v []float64) float64 { return (v[1] + v[3]) / 2 },
			slices.Max[[]float64], slices.Min[[]float64],
		} {
			expectQuestion(t, file(names, derive), byHost, "--machine-name nord=nord")
		}
		for _, other := range []func([]float64) float64{
			func(v []float64) float64 { return v[1] },
			func(v []float64) float64 { return math.Mod(7*v[1]*v[2], 100) },
		} {
			if _, err := readText(t, file(names, other), byHost); err != nil {
				t.Error(err)
			}
		}
	}
	expectQuestion(t, file("wn1 wn2 wn3 wn99", sumOf), byHost, "--machine-name wn99=wn99")
	expectQuestion(t, machinesWith("wn1 wn2 wn3 totale media", func(int) []float64 { return []float64{8, 16, 24, 48, 16} }), byHost, "--machine-name totale=totale")
	ramps := machinesWith("ada bob cyd dot", func(k int) []float64 {
		return []float64{float64(k), float64(k + 100), float64(k + 200), float64(k + 300)}
	})
	if _, err := readText(t, ramps, byHost); err != nil {
		t.Error(err)
	}
}

func TestTheUsualZoneServesOnlyPlainHeadings(t *testing.T) {
	const rows = ",v\n2024-01-31 14:30,1\n2024-01-31 14:35,2\n"
	usual := Options{Zone: time.UTC, IsUsualZone: true}
	expectRows(t, "Time"+rows, usual, oneAndTwo)
	expectRows(t, "Time (UTC+1)"+strings.ReplaceAll(rows, " 14:", " 15:"), usual, oneAndTwo)
	for _, heading := range []string{"Time (Berlin)", "Local time", "(PDH-CSV 4.0) (W. Europe Standard Time)(-60)"} {
		expectQuestion(t, heading+rows, usual, "--timezone UTC")
	}
}
