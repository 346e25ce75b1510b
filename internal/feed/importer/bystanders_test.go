package importer

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestARowThatMayBeATotalIsNotDropped(t *testing.T) {
	for _, word := range []string{"Average", "mean", "Total"} {
		content := "time,v,severity\n2024-01-31 14:30,1,OK\n2024-01-31 14:35,2," + word + "\n"
		if got, err := readText(t, content, Options{}); err == nil || !strings.Contains(err.Error(), "--ignore-column 3") {
			t.Errorf("%s: got %q, %v", word, got, err)
		}
		got, err := readText(t, content, Options{IgnoredColumns: []string{"3"}})
		if err != nil || got != "m 2024-01-31T14:30:00Z 1; m 2024-01-31T14:35:00Z 2" {
			t.Errorf("%s, ignored: got %q, %v", word, got, err)
		}
	}
	if got, err := readText(t, "date,v,outage\n2024-01-30,1,\n2024-01-31,2,total\n", Options{}); err == nil {
		t.Errorf("daily rows: got %q", got)
	}
}

func TestOtherColumnsAreNoZones(t *testing.T) {
	for column, isZone := range map[string]bool{
		"thermal_zone0=45000": false, "hertz=50": false, "ozone=12": false, "method=GET": false, "env=TEST": false,
		"zone=1": true, "LocalTZ=60": true, "zoneOffset=-5": true, "zone=ABCT": true, "note=MESZ": true, "fuseau=NPT": true,
	} {
		heading, cell, _ := strings.Cut(column, "=")
		_, err := readText(t, "time,cpu,"+heading+"\n2024-01-31 14:30,1,"+cell+"\n", Options{ValueColumn: "cpu"})
		if (err != nil) != isZone {
			t.Errorf("%s: got %v", column, err)
		}
	}
}

func TestAtAnEvenPaceOnlyACycleShowsSeveralSeries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, cycle := range []string{"ab", "abc", "abac", ""} {
		var seen turns
		for i := range 288 {
			tag := uint8(random.IntN(8))
			if cycle != "" {
				tag = cycle[i%len(cycle)]
			}
			seen.observe(row{time: int64(i) * 300_000, origin: origin(tag)})
		}
		if seen.showSeveralSeries() != (cycle != "") {
			t.Errorf("the cycle %q: %+v", cycle, seen)
		}
	}
}
