package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// Each file holds 1 at 14:30 and 2 at 14:35, in UTC.
func TestEveryColumnHeadingAndLineIsAccountedFor(t *testing.T) {
	value := func(name string) Options { return Options{ValueColumn: name} }
	berlin := Options{Zone: zone(t, "Europe/Berlin")}
	const plain, local = "2024-01-31 14:30,1\n2024-01-31 14:35,2\n", "2024-01-31 15:30,1\n2024-01-31 15:35,2\n"
	const cpu = "14:25:00 CPU %user %idle\n14:30:00 all 1,00 9,00\n14:35:00 all 2,00 9,00\nMoyenne: all 1,50 9,00\n\n"
	const queue = "14:25:00 runq-sz ldavg-1\n14:30:00 3 1,00\n14:35:00 3 2,00\nSummary: 3 1,50\n\n"
	for name, c := range map[string]struct {
		content string
		options Options
	}{
		"an offset in the header":      {"Time (UTC+1),v\n" + local, zoneless},
		"an offset among the units":    {"time,v\n+01:00,jobs\n" + local, zoneless},
		"a zone in the header":         {"timestamp_CET,v\n" + local, berlin},
		"UTC in the header":            {"Time (UTC),v\n" + plain, berlin},
		"a format in the header":       {"Time (yyyy-mm-dd hh:mm),v\n" + plain, Options{}},
		"a clock after a dash":         {"time,v\n2024-01-31-15:30,1\n2024-01-31-15:35,2\n", berlin},
		"points, month first":          {"01.31.2024 14:30,1\n01.31.2024 14:35,2\n", Options{DateOrder: "mdy"}},
		"a date in words":              {"Wed Jan 31 14:30:00 UTC 2024 1\nWed Jan 31 14:35:00 UTC 2024 2\n", Options{}},
		"PM in the last column":        {"date,clock,v,ampm\n2024-01-31,2:30,1,PM\n2024-01-31,2:35,2,PM\n", Options{}},
		"a later header with a zone":   {"time,v\n2024-01-31 14:30,1\ntime,v,tz\n2024-01-31 09:35,2,-05:00\n", Options{}},
		"a later header with a metric": {"time,v\n1706711400,1\ntime,metric,v\n1706711700,load,2\n1706711711,mem,9\n", Options{}},
		"a comment under the header":   {"time,cpu,mem\n# before: time, mem, cpu\n1706711400,1,9\n1706711700,2,9\n", value("cpu")},
		"a comment like a row":         {"# exported 2024-02-01 10:00 step 300\ntime v\n1706711400 1\n1706711700 2\n", Options{}},
		"a title like a row":           {"Report,2024-02-01 10:00,Page,1\ntime,v\n" + plain, Options{}},
		"many comments":                {strings.Repeat("# a remark\n", 2*linesSniffed) + "time,v\n" + plain, Options{}},
		"a count of rows":              {"| time | v |\n+--+--+\n| 1706711400 | 1 |\n| 1706711700 | 2 |\n+--+--+\n2 rows in set\n", Options{}},
		"joined files":                 {"\ufeff\"time\",v\n1706711400,1\n\ufeff\"time\",v\n1706711700,2\n", Options{}},
		"a cell that begins with #":    {"rack,time,v\nr1,1706711400,1\n#N/A,1706711700,2\n", Options{IgnoredColumns: []string{AllColumns}}},
		"a total with a time":          {"time,v,remark\n1706711400,1,\n1706711700,2,\n2024-01-31,3,Total\n", Options{}},
		"a total among the machines":   {"h,time,v\nm,1706711400,1\nTotal,1706711400,1\nm,1706711700,2\n", Options{MachineColumns: []string{"h"}}},
		"how the values were made":     {"time,v,statistic\n1706711400,1,Average\n1706711700,2,Average\n", Options{}},
		"an empty row to come":         {"time,v\n" + plain + time.Now().AddDate(0, 0, 2).Format(time.DateTime) + ",\n", Options{}},
		"a separator after each row":   {"time,v,a,b\n1706711400,1.0,7,9,\n1706711700,2.0,7,9,\n", value("v")},
		"units of other metrics":       {"time,metric,unit,v\n1706711400,load,%,1\n1706711400,mem,MB,9\n1706711700,load,%,2\n", Options{}},
		"a quoted last field":          {"time,v\n1706711400,1\n1706711700,\"2\"", Options{}},
		"a kernel like a date":         {strings.Replace(banner, "6.1.0", "6.6.21", 1) + cpu, value("%user")},
		"sar's first table":            {banner + cpu + queue, value("%user")},
		"sar's second table":           {banner + cpu + queue, value("ldavg-1")},
		"sar started before midnight":  {strings.Replace(banner+cpu, "14:25", "23:55", 1), Options{ValueColumn: "%user", Date: "2024-01-31"}},
		"the day after sar's title":    {strings.NewReplacer("14:25", "23:55", "01/31", "01/30").Replace(banner + cpu), value("%user")},
		"sadf's table far down": {"# hostname;interval;timestamp;a\n" + strings.Repeat("n1;300;2024-01-31 14:30:00 UTC;9\n", maxLine/30) +
			"# hostname;interval;timestamp;b\nn1;300;2024-01-31 14:30:00 UTC;1\nn1;300;2024-01-31 14:35:00 UTC;2\n", value("b")},
	} {
		if got, err := readText(t, c.content, c.options); err != nil || got != "m 2024-01-31T14:30:00Z 1; m 2024-01-31T14:35:00Z 2" {
			t.Errorf("%s: got %.200q, %v", name, got, err)
		}
	}
}

func TestWhatCouldChangeARowStopsTheImport(t *testing.T) {
	cpu, day := Options{ValueColumn: "cpu"}, Options{Date: "2024-01-31"}
	york := Options{Zone: zone(t, "America/New_York")}
	for _, c := range []struct {
		content string
		options Options
		want    string
	}{
		{"Date,Time (CET),v\n2024-01-31,14:30,1\n", Options{}, "--timezone"},
		{"Time (Berlin),v\n2024-01-31 14:30,1\n", zoneless, "--timezone"},
		{"time,v\nMEZ,jobs\n20240131143000,1\n", zoneless, "--timezone"},
		{"Zone: Europe/Berlin\ntime,v\n2024-01-31 14:30,1\n", zoneless, "--timezone"},
		{"(PDH-CSV 4.0) (Mountain Standard Time)(420),v\n01/31/2024 14:30:00,1\n", zoneless, "--timezone"},
		{"Time (GMT-05:00),v\n2024-07-31 14:30,1\n", york, "--timezone"},
		{"Time (CET),v\n2024-01-31 14:30,1\n", york, "--timezone"},
		{"2024-01-31 14:30,1,+01:00\n", Options{}, "--time-column"},
		{"time,cpu,where\n2024-01-31 14:30,1,NOVT\n", cpu, "--time-column"},
		{"time,cpu,where\n2024-01-31 14:30,1,WITA\n", cpu, "--time-column"},
		{"time,cpu,note\n2024-01-31 14:30,1,\n2024-01-31,9,Daily total\n", cpu, "only a date"},
		{"time,cpu,note\n2024-01-31 14:30,1,\n2024-01-31,9,Max\n", cpu, "only a date"},
		{"time,offset,cpu\n2024-01-31 14:30,-5,1\n", cpu, "--time-column"},
		{"time,cpu,note\n2024-01-31 14:30,1,UTC+1\n", cpu, "--time-column"},
		{"time_berlin,v\n2024-01-31 14:30,1\n", zoneless, "--timezone"},
		{"time,v\n2024-01-31 14:30,1\n# from here in CET\n2024-01-31 15:35,2\n", zoneless, "--timezone"},
		{"time,cpu,tz\n" + strings.Repeat("2024-01-31 14:30,1,\n", 2*linesSniffed) + "2024-01-31 15:35,2,CET\n", cpu, "--ignore-column"},
		{"time,cpu,unit\n1706711400,900,MB\n1706711700,1,GB\n", cpu, "--where"},
		{"n1.load 1 1706711400\nn1.mem 9 1706711700\n", Options{}, "--where"},
		{"[2024-01-31] 14:30 1\n", day, "no whole date"},
		{"2024-01-31 14:30 MEZ 1\n", Options{}, "--time-column"},
		{"2024-01-31 02:30 p. m. 1\n", Options{}, "--time-column"},
		{"date,hour,cpu\n2024-01-31,14,1\n", cpu, "--time-column"},
		{"date,wait,cpu\n2024-01-30,02:10,1\n2024-01-31,03:10,1\n", cpu, "--time-column"},
		{"sampled,last_update,v\n2024-01-31 14:30,2024-01-31 14:00,1\n", Options{}, "--time-column"},
		{"date,time,v\n2024-01-31,14:30,1\n2024-01-31,,2\n", Options{}, "a part of the time is empty"},
		{"Jan 31 14:30:00 1\n", Options{Date: "2024-01-31", ValueColumn: "4"}, "no whole date"},
		{"time,v\n00:10,1\n00:00,1\n23:50,2\n", day, "on which day"},
		{"cpu mem time\n1 55 900 2024-01-31 14:30\n", cpu, "give a position"},
		{"time load cpu free mem\n2024-01-31 14:30 1 55 900\n", cpu, "give a position"},
		{"clock,cpu\n1706711400,1\nstamp,mem\n1706711700,9\n", cpu, "another header"},
		{"   cpu\n\n1706711400: 1\n   mem\n\n1706711700: 9\n", cpu, "another header"},
		{"time,cpu,remark\n1706711400,990,\n1706711700,1,250,\n", cpu, "must be quoted"},
		{"time,cpu,remark\n1706711400,1,5,\n1706711700,1,5,\n", cpu, "must be quoted"},
		{"rack,time,cpu\nr1,1706711400,1\n#r2,1706711700,2\n", cpu, "--ignore-column"},
		{"time,node,cpu\n1706711400,101,1\n1706711411,102,9\n", cpu, "--machine-column"},
		{"time,cpu\n1706711400,85\n1706711700,145\n1706712000,14", cpu, "--short-rows"},
		{"2024-11-03 00:45,1\n2024-11-03 01:00,2\n2024-11-03 01:15,3\n2024-11-03 01:15,3\n2024-11-03 02:00,4\n", york, "twice"},
	} {
		if got, err := readText(t, c.content, c.options); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %q, %v; want an error with %q", c.content, got, err, c.want)
		}
	}
}

// with puts rows under a header that has one more column.
func with(column, text, lines string) string {
	return "time,value," + column + "\n" + strings.ReplaceAll(lines, "\n", ","+text+"\n")
}

// failsWith checks that an import of files with headers of their own fails with a message.
func (h *history) failsWith(want string, files ...string) {
	h.t.Helper()
	if _, err := h.try(files...); err == nil || !strings.Contains(err.Error(), want) {
		h.t.Errorf("got %v, want an error with %q", err, want)
	}
}

var storiesOfDoubts = map[string]func(*history){
	"series that take turns": func(h *history) {
		files := []string{with("job", "node", steady(begin, interval, 12)), with("job", "batch", steady(begin+11_000, interval, 12))}
		h.failsWith("--ignore-column", files...)
		h.options.IgnoredColumns = []string{"job"}
		h.load(files...)
	},
	"averages beside maxima are no totals": func(h *history) {
		lines := strings.TrimPrefix(with("statistic", "Maximum", rows(0, "999")), "time,value,statistic\n")
		h.options.IgnoredColumns = []string{AllColumns}
		h.failsWith("two values for one time", with("statistic", "Average", rows(0, "111"))+lines)
	},
	"a host in each file": func(h *history) {
		h.failsWith("--machine-column", with("host", "a", rows(0, "123")), with("host", "b", rows(3, "456")))
	},
	"a file that has only another metric": func(h *history) {
		other := with("metric", "mem", rows(3, "999"))
		h.load(with("metric", "load", rows(0, "123")), other, with("metric", "load", rows(6, "789")))
		h.expect("123???789", 3+2)
		h.failsWith("--where", other)
	},
	"the pace of a new source, and a slower one, must be stated": func(h *history) {
		h.asksPace = true
		h.failsWith("give --period 10m", rows(0, "1 1 1 1"))
		h.options.Interval = interval
		h.load(rows(0, "1111"))
		h.options.Interval = 0
		h.load(rows(4, "2222"))
		h.refuse(rows(8, "3 3 3 3"), "give --period 10m", "every 5m")
	},
}

func TestDoubts(t *testing.T) {
	archive := nodetest.Start(t, 3).Client()
	for name, story := range storiesOfDoubts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(&history{t: t, archive: archive})
		})
	}
}
