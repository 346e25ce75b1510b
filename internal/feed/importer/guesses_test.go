package importer

import (
	"errors"
	"strings"
	"testing"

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

func TestATimeWithoutAZoneBesideOneWithAnOffset(t *testing.T) {
	const mixed = "time,v\n2024-01-31T15:30:00+01:00,1\n2024-01-31T15:35:00,2\n"
	expectRead(t, mixed, Options{}, "--timezone")
	expectRead(t, "time,v\n2024-01-31 15:30,1\n2024-01-31T15:35:00+01:00,2\n", Options{}, "--timezone")
	expectRead(t, mixed, Options{Zone: zone(t, "Europe/Berlin")}, oneAndTwo)
	inUTC := strings.Replace(mixed, "15:35", "14:35", 1)
	expectRead(t, inUTC, Options{Zone: statedAsUTC}, oneAndTwo)
	expectRead(t, "# All times are UTC\n"+inUTC, Options{}, oneAndTwo)
	expectRead(t, "time,v\n2024-01-31T14:30:00+00:00,1\n2024-01-31T14:35:00,2\n", Options{}, oneAndTwo)
}

func TestAValueWithASpaceIsNotCutInTwo(t *testing.T) {
	for _, content := range []string{
		"date  time  load\n2024-01-31  14:30  1 234\n",
		"Datum Uhrzeit load\n31.01.2024 14:30 1 234,5\n",
		"timestamp load\n2024-01-31 14:30 1 234\n",
		"time load\n2024-01-31T14:30:00Z 1 234\n",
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
	for _, name := range []string{"Cluster total", "m Total", "m Average", "All hosts", "Overall", "Avg", "Total (all nodes)", "Sum of m", "site_total"} {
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

func TestOpenSomeTotalsAndSpacedValuesPassForReadings(t *testing.T) {
	for want, content := range map[string]string{
		"GrandTotal 2024": "time,host,v\n1706711400,m,1\n1706711400,GrandTotal,9\n",
		"Z 234":           "start_time load\n2024-01-31 14:30 1 234\n",
	} {
		var o Options
		if strings.Contains(content, "host") {
			o.MachineColumns = []string{"host"}
		}
		got, err := readText(t, content, o)
		var found error
		if err == nil && strings.Contains(got, want) {
			found = errors.New(got)
		}
		knowntest.Open(t, want, found)
	}
}
