package importer

import (
	"strings"
	"testing"
)

const banner = "Linux 6.1.0 (n1) \t01/31/24 \t_x86_64_\t(4 CPU)\n\n"

// Each file holds 1 at 14:30 and 2 at 14:35, among other things.
func TestFormsOfOtherPrograms(t *testing.T) {
	value := func(name string) Options { return Options{ValueColumn: name} }
	for name, c := range map[string]struct {
		content string
		options Options
	}{
		"columns that change places": {"time,cpu,mem\n1706711400,1,9\nmem,time,cpu\n9,1706711700,2\n", value("cpu")},
		"a column more":              {"time,cpu\n1706711400,1\nSecond export\ntime,disk,cpu\nUTC,GB,%\n1706711700,9,2\n", Options{}},
		"a header in a comment":      {"# time cpu mem\n1706711400 1 9\n# time mem cpu\n1706711700 9 2\n", value("cpu")},
		"a remark about the time":    {"# time cpu mem\n1706711400 1 9\n# the time was set\n1706711700 2 9\n", value("cpu")},
		"PM between spaces":          {"01/31/2024 02:30:00 PM 1\n01/31/2024 02:35:00 PM 2\n", Options{}},
		"PM in a column":             {"date,time,am/pm,v\n01/31/2024,2:30,pm,1\n01/31/2024,2:35,pm,2\n", Options{}},
		"PM after named columns":     {"01/31/2024,2:30,PM,1\n01/31/2024,2:35,PM,2\n", Options{TimeColumns: []string{"1", "2"}}},
		"an offset between spaces":   {"time v\n2024-01-31 15:30:00 +0100 1\n2024-01-31 15:35:00 +0100 2\n", value("v")},
		"an offset further on":       {"time,v,tz\n2024-01-31 09:30,1,-05:00\n2024-01-31 09:35,2,-05:00\n", Options{}},
		"a place in a column": {
			"time,zone,v\n2024-01-31 15:30,Europe/Berlin,1\n2024-01-31 15:35,Europe/Berlin,2\n", Options{Zone: zone(t, "Europe/Berlin")},
		},
		"the output of date": {
			"Wed Jan 31 14:30:00 UTC 2024 1\nWed Jan 31 14:35:00 UTC 2024 2\n", Options{TimeColumns: []string{"2", "3", "4", "5", "6"}},
		},
		"a word that is no zone": {"2024-01-31 14:30 GET 1\n2024-01-31 14:35 GET 2\n", Options{TimeColumns: []string{"1", "2"}}},
		"a short offset":         {"2024-01-31 17:30 +03 1\n2024-01-31 17:35 +03 2\n", Options{TimeColumns: []string{"1", "2", "3"}}},
		"a year first":           {"24/01/31 14:30,1\n24/01/31 14:35,2\n", Options{DateOrder: "ymd"}},
		"twelve digits":          {"240131143000,1\n240131143500,2\n", Options{DateOrder: "ymd"}},
		"only times of day":      {"time,v\n14:30,1\n14:35,2\n", Options{Date: "2024-01-31", LastDate: "2024-01-31"}},
		"a cut-off last row":     {"time,v,w\n1706711400,1,9\n1706711700,2,9\n1706712000,3", value("v")},
		"a short row kept":       {"time,v,w\n1706711400,1\n1706711700,2,9\n", Options{ValueColumn: "v", ShortRows: Keep, IgnoredColumns: []string{"w"}}},
		"rrdtool":                {"    load   mem\n\n1706711400: 1.0e+00 -nan\n1706711700: 2.0e+00 9.0e+00\n", Options{}},
		"rrdtool with one":       {"    cpu\n\n1706711400: 1.0e+00\n1706711700: 2.0e+00\n", value("cpu")},
		"sadf": {`n1;-1;2024-01-31 14:00:00 UTC;LINUX-RESTART	(4 CPU)
# hostname;interval;timestamp;CPU;%user;%idle
n1;300;2024-01-31 14:30:00 UTC;-1;1.00;99.00
# hostname;interval;timestamp;runq-sz;plist-sz;ldavg-1;blocked
n1;300;2024-01-31 14:30:00 UTC;8;562;18.17;0
n1;-1;2024-01-31 14:31:00 UTC;LINUX-RESTART	(4 CPU)
# hostname;interval;timestamp;CPU;%user;%idle
n1;300;2024-01-31 14:35:00 UTC;-1;2.00;98.00
n1;300;2024-01-31 14:35:00 UTC;0;7.00;93.00
`, Options{ValueColumn: "%user", Where: map[string]string{"CPU": "-1"}}},
		"sadf's second table": {`# hostname;interval;timestamp;CPU;%user
n1;300;2024-01-31 14:30:00 UTC;-1;9.00
# hostname;interval;timestamp;runq-sz;ldavg-1
n1;300;2024-01-31 14:30:00 UTC;8;1.00
n1;300;2024-01-31 14:35:00 UTC;8;2.00
`, value("ldavg-1")},
		"vmstat": {`procs ---memory--- -----timestamp-----
 r  b   free                 UTC
 1  0 128539936 2024-01-31 14:30:00
procs ---memory--- -----timestamp-----
 r  b   free                 UTC
 2  0 128539936 2024-01-31 14:35:00
`, value("r")},
		"pidstat": {banner + `# Time        UID    %CPU  Command
02:30:00 PM     0    1.00  sleep 5 "now

# Time        UID    %CPU  Command
02:35:00 PM     0    2.00  sleep
`, value("%CPU")},
		"sar": {banner + `14:25:00  CPU  %user  %idle
14:30:00  all   1.00  99.00
14:31:00  LINUX RESTART	(4 CPU)

14:31:00  CPU  %user  %idle
14:35:00  all   2.00  98.00
Average:  all   1.50  98.50
`, value("%user")},
		"InfluxDB": {`#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,double,string
,result,table,_start,_time,_value,_field
,,0,2024-01-31T00:00:00Z,2024-01-31T14:30:00Z,9,other
,,1,2024-01-31T00:00:00Z,2024-01-31T14:30:00Z,1,load

#datatype,string,long,dateTime:RFC3339,long,string
,result,table,_time,_value,_field
,,2,2024-01-31T14:35:00Z,2,load
`, Options{}},
		"one metric of another name": {"time,metric,value\n1706711400,cpu,1\n1706711700,cpu,2\n", Options{}},
	} {
		if got, err := readText(t, c.content, c.options); err != nil ||
			got != "m 2024-01-31T14:30:00Z 1; m 2024-01-31T14:35:00Z 2" {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestRowsThatNeedTheirNeighbours(t *testing.T) {
	for _, c := range []struct {
		content string
		options Options
		want    string
	}{
		{banner + "# Time %CPU\n23:59:00 1\n00:01:00 2\n", Options{}, "m 2024-01-31T23:59:00Z 1; m 2024-02-01T00:01:00Z 2"},
		{"time,a,b,v\n1706711400,x,y,1\n1706711400,z,y,2\n", Options{MachineColumns: []string{"a", "b"}},
			"x/y 2024-01-31T14:30:00Z 1; z/y 2024-01-31T14:30:00Z 2"},
		{"2024-11-03 02:30,4\n2024-11-03 01:30,3\n2024-11-03 01:30,2\n2024-11-03 00:30,1\n", Options{Zone: zone(t, "America/New_York")},
			"m 2024-11-03T04:30:00Z 1; m 2024-11-03T05:30:00Z 2; m 2024-11-03T06:30:00Z 3; m 2024-11-03T07:30:00Z 4"},
		{"812345678 1706711400\n5 1706711700\n", Options{}, "m 2024-01-31T14:30:00Z 8.12345678e+08; m 2024-01-31T14:35:00Z 5"},
		{"812345678,2024-01-31\n", Options{}, "m 2024-01-31T00:00:00Z 8.12345678e+08"},
	} {
		if got, err := readText(t, c.content, c.options); err != nil || got != c.want {
			t.Errorf("%q: got %q, %v", c.content, got, err)
		}
	}
}

func TestAGuessThatCouldBeWrongNamesItsFlag(t *testing.T) {
	cpu := Options{ValueColumn: "cpu"}
	for _, c := range []struct {
		content string
		options Options
		want    string
	}{
		{"812345678 1706711400\n812345679 1706711700\n", Options{}, "--time-column"},
		{"24/01/15 14:30,1\n", Options{}, "--date-order dmy or ymd"},
		{"24.01.15 14:30,1\n", Options{}, "--date-order dmy or ymd"},
		{"240115143000,1\n", Options{}, "--date-order ymd"},
		{"time,v\n14:30,1\n", Options{}, "--date"},
		{"2024-01-31 14:30:00 CET 1\n", Options{}, "--timezone"},
		{"time,zone,v\n2024-01-31 15:30,Europe/Berlin,1\n", Options{}, "--timezone Europe/Berlin"},
		{" r cpu CET\n 1 0 2024-01-31 14:30:00\n", cpu, "--timezone"},
		{"Time (CET),v\n2024-01-31 14:30,1\n", Options{}, "--timezone"},
		{"2024-01-31 14:30:00 NPT 1\n", Options{}, "column 3 may hold the times' zone"},
		{"2024-01-31 14:30:00 +03 1\n", Options{ValueColumn: "4"}, "column 3 may hold the times' zone"},
		{"time,cpu,utc_offset\n2024-01-31 14:30,1,-5\n", cpu, "column 3 may hold the times' zone"},
		{"uptime,at\n812345678,1706711400\n", Options{}, "--time-column"},
		{"at,cpu,mem\n1706711400,1,9\nuhr,x,y\n1706711700,9,2\n", cpu, "line 3 is another header"},
		{"time,cpu,mem\n1706711400,1,9\ntime,swap,mem\n1706711700,9,2\n", cpu, "line 3 is another header"},
		{"# time cpu mem\n1706711400 1 9\n# time swap mem\n1706711700 9 2\n", cpu, "line 3 is another header"},
		{"time,cpu,mem\n1706711400,1,9\n1706711500,7\n1706711700,2,9\n", cpu, "--short-rows"},
		{"time,cpu\n1706711400,1450\n1706711500,1450\n1706711600,1450\n1706711700,14", cpu, "--short-rows"},
		{"time free mem cpu\n1706711400 9 1\n", cpu, "4 names for rows of 3 fields"},
		{"time,host,cpu\n1706711400,a,1\n1706711405,b,2\n", cpu, "--machine-column"},
		{"time,_field,_value\n1706711400,a,1\n1706711405,b,2\n", Options{}, "--where _field="},
	} {
		if got, err := readText(t, c.content, c.options); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %q, %v; want an error with %q", c.content, got, err, c.want)
		}
	}
}
