package importer

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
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
		"start_time load\n2024-01-31 14:30 1 234\n",
		"Zeitpunkt load\n1706711400 1 234\n",
		"Päivä Kello load\n2024-01-31 14:30 1 234\n2024-01-31 14:35 987\n",
		"date time zone load\n2024-01-31 14:30 UTC 1 234\n",
		"time load comment\n1706711400 987 fine\n1706711700 1 234\n",
	} {
		expectRead(t, content, Options{}, "quote")
	}
	expectRead(t, "date time load\n2024-01-31 14:30 \"1 234\"\n", Options{}, "m 2024-01-31T14:30:00Z 1234")
	for _, header := range []string{"date time jobs load", "timestamp uptime load", "timestamp hours load", "date jobs load", "jobs load"} {
		expectRead(t, header+"\n2024-01-31 14:30 7 1\n2024-01-31 14:35 7 2\n", Options{}, oneAndTwo)
	}
	for _, content := range []string{
		"timestamp foo load\n2024-01-31 14:30 7 100\n2024-01-31 14:35 7 200\n",
		"jobs load\n2024-01-31 14:30 7 100\n2024-01-31 14:35 7 200\n",
	} {
		expectRead(t, content, Options{}, "m 2024-01-31T14:30:00Z 100; m 2024-01-31T14:35:00Z 200")
	}
	for _, between := range []string{"", "foo load\n"} {
		expectRead(t, "foo load\n1706711400 7 1\n"+between+"1706711700 7 200\n", Options{}, "m 2024-01-31T14:30:00Z 1; m 2024-01-31T14:35:00Z 200")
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

// besideThree returns a file with three machines, and one more whose values follow from theirs.
func besideThree(name string, value func(a, b, c float64) float64) string {
	content := "time,host,v\n"
	for i := range 12 {
		at, a, b, c := 1706711400+300*i, float64(10+i*i%7), float64(20+i*5%11), 40.5+float64(i%5)
		content += fmt.Sprintf("%d,ash,%v\n%[1]d,elm,%[3]v\n%[1]d,oak,%[4]v\n%[1]d,%[5]s,%.1[6]f\n", at, a, b, c, name, value(a, b, c))
	}
	return content
}

func TestFiguresTellATotalFromAMachine(t *testing.T) {
	byHost := Options{MachineColumns: []string{"host"}}
	sum := func(a, b, c float64) float64 { return a + b + c }
	for _, c := range []struct {
		names string
		value func(a, b, c float64) float64
		want  string
	}{
		{"GrandTotal grandtotal ClusterTotal", sum, "left out"},
		{"Ayr Yhteensä 合计 all x-all AllNodes", sum, "asked about"},
		{"Moyenne AVG-SERVER avg node-avg all", func(a, b, c float64) float64 { return sum(a, b, c) / 3 }, "asked about"},
		{"all avg", func(a, b, c float64) float64 { return (4*a + b + c) / 6 }, "asked about"},
		{"all Max Sum_Node", func(a, b, c float64) float64 { return sum(a, b, c) + 30 }, "asked about"},
		{"Max", func(_, _, c float64) float64 { return c }, "asked about"},
		{"Min", func(a, _, _ float64) float64 { return a }, "asked about"},
		{"Count", func(_, b, c float64) float64 { return b + c }, "asked about"},
		{"AVG-SERVER Max Min Sum_Node total-server yew", func(a, _, _ float64) float64 { return a + 5 }, "stored"},
		{"all avg yew", func(_, _, c float64) float64 { return c + 5 }, "stored"},
		{"yew", func(a, _, _ float64) float64 { return a }, "stored"},
	} {
		for name := range strings.FieldsSeq(c.names) {
			content, outcome := besideThree(name, c.value), "left out"
			got, err := readText(t, content, byHost)
			if err != nil && strings.Contains(err.Error(), fmt.Sprintf("--machine-name %q", name+"="+name)) {
				told := byHost
				told.Naming = naming.Told{Names: map[string]string{name: name}}
				if got, err = readText(t, content, told); strings.Contains(got, name+" 2024") {
					outcome = "asked about"
				}
			} else if strings.Contains(got, name+" 2024") {
				outcome = "stored"
			}
			if err != nil || outcome != c.want {
				t.Errorf("%s is %s, %v; want it %s", name, outcome, err, c.want)
			}
		}
	}
	expectRead(t, "time,host,v\n1706711400,Max,1\n", byHost, "Max 2024-01-31T14:30:00Z 1")
	expectRead(t, "time,rack,host,v\n1706711400,a,m,1\n1706711400,a,all,1\n", Options{MachineColumns: []string{"rack", "host"}}, "may be a machine or a total")
	if _, err := readText(t, "time,host,v\n1706711400,a,4\n1706711400,b,4\n1706711400,c,8\n1706711700,a,4\n1706711700,b,4\n1706711700,c,8\n", byHost); err != nil {
		t.Errorf("constant values: %v", err)
	}
}

func TestOpenATotalOfOtherMachinesPassesForOne(t *testing.T) {
	got, err := readText(t, besideThree("Ayr", func(a, b, _ float64) float64 { return a + b }), Options{MachineColumns: []string{"host"}})
	if err == nil && strings.Contains(got, "Ayr 2024") {
		err = errors.New("the subtotal is stored")
	}
	knowntest.Open(t, "is stored", err)
}
