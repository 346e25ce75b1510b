package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const bothRows = "m 2024-01-31T14:30:00Z 1; m 2024-01-31T14:35:00Z 2"

func expectRows(t *testing.T, content string, o Options, want string) {
	t.Helper()
	if got, err := readText(t, content, o); err != nil || got != want {
		t.Errorf("%q: got %q, %v; want %q", content, got, err, want)
	}
}

func expectRefusal(t *testing.T, content string, o Options, want string) {
	t.Helper()
	if got, err := readText(t, content, o); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%q: got %q, %v; want an error with %q", content, got, err, want)
	}
}

// expectZoneDoubt checks that rows in Berlin's time are refused under some lines, until --timezone is given.
func expectZoneDoubt(t *testing.T, top, end string) {
	t.Helper()
	content := top + "\n2024-01-31 15:30,1" + end + "\n2024-01-31 15:35,2" + end + "\n"
	expectRefusal(t, content, Options{}, "--timezone")
	expectRows(t, content, Options{Zone: zone(t, "Europe/Berlin")}, bothRows)
}

const rowsInUTC = "\n2024-01-31 14:30,1\n2024-01-31 14:35,2\n"

func TestAHeadingIsAppliedOnlyIfItsZoneIsCertain(t *testing.T) {
	for _, remark := range []string{
		"(UTC + 1)", "(UTC+1h)", "(UTC+1, no DST)", "(UTC+1 / UTC+2)", "(no UTC)",
		"(UTC plus 1)", "(+1h)", "(not UTC)", "(UTC+01:00) Amsterdam, Berlin", "(UTC+1 DST)", "utc_1",
	} {
		expectZoneDoubt(t, `"Time `+remark+`",v`, "")
	}
	for remark, place := range map[string]*time.Location{
		"(GMT - 05:00)": zone(t, "America/New_York"), "(UTC–5)": zone(t, "Etc/GMT+5"), "(GMT/BST)": zone(t, "Europe/London"),
		"(UTC+5.5)": zone(t, "Asia/Kolkata"), "(UTC+5 30)": zone(t, "Asia/Kolkata"), "(UTC+0.5)": time.FixedZone("half", 1800),
		"(GMT - 5 m/d/y)": zone(t, "America/New_York"), "(GMT - 5 d.m.y)": zone(t, "America/New_York"),
	} {
		first := time.Date(2024, time.January, 31, 14, 30, 0, 0, time.UTC).In(place)
		content := `"Time ` + remark + "\",v\n" + first.Format(time.DateTime) + ",1\n" + first.Add(5*time.Minute).Format(time.DateTime) + ",2\n"
		expectRefusal(t, content, Options{}, "--timezone")
		expectRefusal(t, content, Options{Zone: zone(t, "Europe/Berlin")}, "--timezone")
		expectRows(t, content, Options{Zone: place}, bothRows)
	}
	const eastern = "Time (Etc/GMT+5),v\n2024-01-31 09:30,1\n2024-01-31 09:35,2\n"
	expectRefusal(t, eastern, Options{}, "--timezone")
	expectRows(t, eastern, Options{Zone: zone(t, "Etc/GMT+5")}, bothRows)
	for _, remark := range []string{
		"(UTC)", "(UTC + 0)", "(UTC±00:00)", "(UTC+00:00)", "(Etc/UTC)", "(UTC, ISO-8601)", "(UTC 24h)", "(UTC, not CET)", "(GMT, no DST)",
		"(UTC) of the reading", "(UTC) - 5 min", "(yyyy-mm-dd)",
	} {
		expectRows(t, `"Time `+remark+`",v`+rowsInUTC, Options{}, bothRows)
	}
	expectRows(t, "Time (UTC+09:00) Tokyo,v\n2024-01-31 23:30,1\n2024-01-31 23:35,2\n", Options{}, bothRows)
}

func TestAZoneInWordsStopsTheImport(t *testing.T) {
	for _, title := range []string{
		"# Times are in CET.", "# timezone:CET", `# timezone: "Europe/Berlin"`, "# All times CET/CEST", "# Zeitzone: MEZ", "# TZ='Europe/Berlin'",
		"Time zone: W. Europe Standard Time", "# All times are local", "# Time zone: UTC + 1", "Time zone,Berlin", "# Berlin time",
		"# times are UTC + 1", "# UTC offset: 1", "# times in ET",
	} {
		expectZoneDoubt(t, title+"\ntime,v", "")
	}
	expectZoneDoubt(t, "time,v,zone", ",W. Europe Standard Time")
	expectZoneDoubt(t, "time,v,Zeitzone", ",Berlin")
	for _, title := range []string{
		"# Times are in UTC.", `# timezone: "UTC"`, "# Time zone: Etc/UTC", "# Time zone: Coordinated Universal Time", "# UTC offset: 0",
		"# time series from localhost", "# run time /usr/local/bin/x on n1.local", "# Berlin, hall 2", "# zone: eu-west-1a", "# SST anomaly",
		"# times in UTC, not local time", "# exported 2024-02-01 10:00 UTC", "# local disks", "# time in UTC, from -5 to 40 degrees",
	} {
		expectRows(t, title+"\ntime,v"+rowsInUTC, Options{}, bothRows)
	}
	expectRows(t, "time,v,zone\n2024-01-31 14:30,1,eu-west-1a\n2024-01-31 14:35,2,eu-west-1a\n", Options{}, bothRows)
}

func TestAnEmptyRowToComeSettlesNoOrder(t *testing.T) {
	coming := fmt.Sprintf("13/06/%02d;\n", (time.Now().Year()+1)%100)
	for _, content := range []string{"date;v\n13/12/24;1\n" + coming, "date;v\n" + coming + "13/12/24;1\n"} {
		expectRefusal(t, content, Options{}, "--date-order")
		expectRows(t, content, Options{DateOrder: "dmy"}, "m 2024-12-13T00:00:00Z 1")
	}
	expectRows(t, "taken;expires;value\n2024-01-31 14:30;31.12.60;1\n2024-01-31 14:35;31.12.60;2\n", Options{}, bothRows)
	soon := "13/" + time.Now().AddDate(0, 2, 0).Format("01/06")
	expectRefusal(t, "date;v\n13/12/24;1\n"+soon+";0,0\n", Options{}, "--date-order")
	expectRows(t, "date;v\n"+coming+"13/12/24;1\n13/12/2024;1\n", Options{}, "m 2024-12-13T00:00:00Z 1; m 2024-12-13T00:00:00Z 1")
}

func TestEachTableOfSarBeginsAtItsTitle(t *testing.T) {
	const io, disk = "00:00:00 tps rtps\n00:10:00 1 9\n23:50:00 2 9\n\n", "00:00:00 DEV tps await\n00:10:00 vda 1 9\n23:50:00 vda 2 9\n\n"
	const early, late = "m 2024-01-31T00:10:00Z 1; ", "m 2024-01-31T23:50:00Z 2"
	dated := func(date string) string { return strings.Replace(banner, "01/31/24", date, 1) }
	stated := Options{ValueColumn: "tps", Date: "2024-01-31"}
	for _, o := range []Options{{ValueColumn: "tps"}, stated} {
		expectRows(t, banner+io+banner+io, o, early+early+late+"; "+late)
		expectRows(t, banner+io+disk, o, early+early+late+"; "+late)
		expectRows(t, banner+io+dated("02/01/24")+io, o, early+late+"; m 2024-02-01T00:10:00Z 1; m 2024-02-01T23:50:00Z 2")
		expectRows(t, banner+io+"23:50:00 tps rtps\n00:00:00 3 9\n\n00:00:00 tps rtps\n00:10:00 4 9\n", o,
			early+late+"; m 2024-02-01T00:00:00Z 3; m 2024-02-01T00:10:00Z 4")
		expectRefusal(t, banner+io+io, o, "--date")
	}
	expectRefusal(t, io+disk, stated, "--date")
	expectRefusal(t, banner+io+dated("02/05/24")+io, stated, "--date")
}

func TestASpanIsNoOffset(t *testing.T) {
	for _, times := range []string{
		"31 08:00-08:15,31 08:15-08:30", "31 08:00-09:00,31 09:00-10:00", "30 08:00-09:00,31 08:00-09:00", "30 06:00-22:00,31 06:00-22:00",
		"31T08:00-09:00,31T09:00-10:00,31T10:00-11:00",
	} {
		expectRefusal(t, "time;v\n2024-01-"+strings.ReplaceAll(times, ",", ";1\n2024-01-")+";1\n", Options{}, "may be a span")
	}
	expectRows(t, "time,v\n2024-01-31 06:30-08:00,1\n2024-01-31 06:35-08:00,2\n", Options{}, bothRows)
	expectRows(t, "time,v\n2024-01-31T00:00-05:00,1\n", Options{}, "m 2024-01-31T05:00:00Z 1")
	expectRows(t, "time,v\n2024-01-31 00:00-05:00,1\n", Options{Zone: zone(t, "America/New_York")}, "m 2024-01-31T05:00:00Z 1")
}

func TestUnixTimeDoesNotLoseToADate(t *testing.T) {
	const content = "sampled,uploaded,value\n1706711400,2024-01-31 17:30,1\n1706711700,2024-01-31 17:35,2\n"
	expectRefusal(t, content, Options{}, "--time-column")
	expectRows(t, content, Options{TimeColumns: []string{"sampled"}}, bothRows)
	expectRows(t, strings.ReplaceAll(content, " 17:", " 14:"), Options{}, bothRows)
	expectRows(t, "bytes,taken,value\n1206711400,2024-01-31 14:30,1\n1306711700,2024-01-31 14:35,2\n", Options{}, bothRows)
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
		expectRows(t, "2024-01-31 14:30,"+word+",1\n2024-01-31 14:35,,2\n", Options{}, bothRows)
	}
}
