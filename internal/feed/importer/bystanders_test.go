package importer

import (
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

func TestUnixTimeDoesNotLoseToADate(t *testing.T) {
	const content = "sampled,uploaded,value\n1706711400,2024-01-31 17:30,1\n1706711700,2024-01-31 17:35,2\n"
	expectRefusal(t, content, Options{}, "--time-column")
	expectRows(t, content, Options{TimeColumns: []string{"sampled"}}, bothRows)
	expectRows(t, strings.ReplaceAll(content, " 17:", " 14:"), Options{IgnoredColumns: []string{AllColumns}}, bothRows)
	expectRows(t, "bytes,taken,value\n1206711400,2024-01-31 14:30,1\n1306711700,2024-01-31 14:35,2\n", Options{IgnoredColumns: []string{AllColumns}}, bothRows)
	expectRows(t, "booted_at,taken,value\n1706700000,2024-01-31 14:30,1\n1706700000,2024-01-31 14:35,2\n", Options{}, bothRows)
}

func TestTicksAreNoNanoseconds(t *testing.T) {
	expectRefusal(t, "time,v\n638423082000000000,1\n", Options{}, "ticks")
	expectRefusal(t, "time,v\n133511850000000000,1\n", Options{}, "ticks")
	expectRows(t, "time,v\n1706711400000000000,1\n1706711700000000000,2\n", Options{}, bothRows)
}

func TestARowThatSaysRestartIsKept(t *testing.T) {
	for _, word := range []string{"RESTART", "COM 3"} {
		expectRows(t, "time,event,v\nJan 31 2024 14:30,"+word+",1\nJan 31 2024 14:35,,2\n", Options{}, bothRows)
		expectRows(t, "2024-01-31 14:30,"+word+",1\n2024-01-31 14:35,,2\n", Options{IgnoredColumns: []string{"2"}, Separator: "comma"}, bothRows)
	}
}

func TestVmstatsUserTimeIsNoPartOfTheTime(t *testing.T) {
	const content = "r b free us sy id UTC\n1 0 1 13 7 80 2024-01-31 14:30:00\n1 0 2 14 7 79 2024-01-31 14:35:00\n"
	expectRows(t, content, Options{ValueColumn: "free"}, bothRows)
	expectRefusal(t, "time,us,v\n2024-01-31 14:30:00,13,1\n2024-01-31 14:35:00,14,2\n", Options{ValueColumn: "v"}, "--ignore-column")
}

func TestRowsAfterSarsEventsAreKept(t *testing.T) {
	const rows = "02:25:00 PM UTC tps rtps\n02:30:00 PM UTC 1 9\n02:31:00 PM UTC COM the backup has begun\n02:35:00 PM UTC 2 9\n"
	expectRows(t, banner+rows, Options{ValueColumn: "tps"}, bothRows)
	expectRows(t, "14:30:00,1\n14:31:00,RESTART\n14:35:00,2\n", Options{Date: "2024-01-31", LastDate: "2024-01-31"}, bothRows)
}

func TestAColumnThatMayHoldPartOfTheTimeStopsTheImport(t *testing.T) {
	for content, stops := range map[string]bool{
		"time,ms,value\n2024-01-31 14:30:00,750,1\n":                true,
		"tv_sec,value,tv_usec\n1706711400,1,750000\n":               true,
		"time,value,Nanoseconds\n1706711400,1,7\n":                  true,
		"time,sec,value\n2024-01-31 14:30,45,1\n":                   true,
		"time,value\n1706711400,1\ntime,ms,value\n1706711700,7,1\n": true,
		"date,klo,value\n2024-01-31,08.00.00,1\n":                   true,
		"date,value,klo\n2024-01-31,1,08.30\n":                      true,
		"date,godz,value\n2024-01-31,0830,1\n":                      true,
		"date,h,value\n2024-01-31,8h30,1\n":                         true,
		"date,at,value\n2024-01-31,8 PM,1\n":                        true,
		"time,host,ms\n1706711400,n1,750\n":                         false,
		"time,latency_ms,value\n1706711400,750,1\n":                 false,
		"time,ms,value\n1706711400,7.5,1\n":                         false,
		"time,ms,value\n1706711400750,750,1\n":                      false,
		"time,sec,value\n2024-01-31 14:30:10,45,1\n":                false,
		"time,min,max,value\n2024-01-31 14:30,4,5,1\n":              false,
		"date,price,jobs,value\n2024-01-31,12.30,1430,1\n":          false,
		"date,share,value\n2024-01-31,0.25,1\n":                     false,
	} {
		got, err := readText(t, content, Options{})
		if (err != nil) != stops || stops && !strings.Contains(err.Error(), "--time-column") && !strings.Contains(err.Error(), "--ignore-column") {
			t.Errorf("%q: got %q, %v", content, got, err)
		}
	}
	got, err := readText(t, "date,klo,value\n2024-01-31,08.15.00,1\n", Options{TimeColumns: []string{"date", "klo"}})
	if err != nil || got != "m 2024-01-31T08:15:00Z 1" {
		t.Errorf("a named clock: got %q, %v", got, err)
	}
}

func TestAddressesRemarksAndPlainHeadingsNeedNoFlag(t *testing.T) {
	for _, content := range []string{
		"time,cpu,ip\n2024-01-31 14:30,1,10.0.0.1\n", "time,cpu,version\n2024-01-31 14:30,1,1.2.3\n",
		"time,cpu,remark\n2024-01-31 14:30Z,1,2 jobs died\n", "START,cpu\n2024-01-31 14:30,1\n", "time (start),cpu\n2024-01-31 14:30,1\n",
	} {
		if got, err := readText(t, content, Options{}); err != nil || got != "m 2024-01-31T14:30:00Z 1" {
			t.Errorf("%q: got %q, %v", content, got, err)
		}
	}
}
