package importer

import (
	"strings"
	"testing"
	"time"
)

func titled(date string) string { return strings.Replace(banner, "01/31/24", date, 1) }

func TestVmstatsUserTimeIsNoPartOfTheTime(t *testing.T) {
	const content = "r free us sy id UTC\n1 1 13 7 80 2024-01-31 14:30:00\n1 2 14 7 79 2024-01-31 14:35:00\n"
	expectRows(t, content, Options{ValueColumn: "free"}, bothRows)
	expectRefusal(t, "time,us,v\n2024-01-31 14:30:00,13,1\n2024-01-31 14:35:00,14,2\n", Options{ValueColumn: "v"}, "--ignore-column")
}

func TestRowsAfterSarsEventsAreKept(t *testing.T) {
	const rows = "02:25:00 PM UTC tps rtps\n02:30:00 PM UTC 1 9\n02:31:00 PM UTC COM the backup has begun\n02:35:00 PM UTC 2 9\n"
	expectRows(t, banner+rows, Options{ValueColumn: "tps"}, bothRows)
	expectRows(t, "14:30:00,1\n14:31:00,RESTART\n14:35:00,2\n", Options{Date: "2024-01-31"}, bothRows)
}

func TestAPaceAfterUTCIsNoOffset(t *testing.T) {
	for _, heading := range []string{"timestamp_utc_5min", "Time UTC 5min", "time_utc_1m", "Time UTC (not local)", "Time UTC - 10 seconds"} {
		expectRows(t, heading+",v"+rowsInUTC, Options{Zone: zone(t, "Europe/Berlin")}, bothRows)
	}
	for _, title := range []string{
		"From 2024-01-31 08:00 UTC - 2024-01-31 18:00 UTC", "# 08:00 UTC - 18:00 UTC", "All times are UTC - 10 minute averages",
		"# Local timer interrupts", "European timeseries export", "Timezone: UTC; Station: Oslo",
		"All times are Coordinated Universal Time",
	} {
		expectRows(t, title+"\n\ntime,v"+rowsInUTC, Options{}, bothRows)
	}
	for _, title := range []string{"# times are UTC - 5", "# times are UTC - 05:00", "# times are UTC - 300 minutes", "# local timestamps"} {
		expectZoneDoubt(t, title+"\ntime,v", "")
	}
}

func TestSarsTitleIsNeverToCome(t *testing.T) {
	var r timeReader
	if r.turnTo(fields{value: "0.00", date: "01/07/27"}); !r.isTooLate(time.Now().AddDate(0, 2, 0)) {
		t.Error("a title's date two months ahead passes for possible beside a zero")
	}
	for back := 1; back < 360; back++ {
		day := time.Now().UTC().AddDate(0, 0, -back)
		if swapped, err := time.Parse("02/01/06", day.Format("01/02/06")); err == nil && time.Until(swapped) > 72*time.Hour {
			expectRows(t, titled(day.Format("01/02/06"))+"00:00:00 tps rtps\n00:10:00 0.00 9\n", Options{ValueColumn: "tps"},
				"m "+day.Format("2006-01-02")+"T00:10:00Z 0")
			break
		}
	}
}

func TestSarsTableGoesOnAfterARestart(t *testing.T) {
	const table = "00:00:00 tps rtps\n00:10:00 1 9\n23:50:00 2 9\n\n"
	o := Options{ValueColumn: "tps"}
	for _, other := range []string{"", "00:00:00 runq-sz blocked\n00:10:00 7 7\n\n"} {
		expectRows(t, banner+table+"23:55:00 LINUX RESTART (4 CPU)\n\n"+other+"00:00:00 tps rtps\n00:10:00 3 9\n", o,
			"m 2024-01-31T00:10:00Z 1; m 2024-01-31T23:50:00Z 2; m 2024-02-01T00:10:00Z 3")
	}
	expectRefusal(t, banner+table+"00:00:00 LINUX RESTART (4 CPU)\n\n"+table, o, "--date")
}

func TestAForecastSettlesNoOrder(t *testing.T) {
	soon := "13/" + time.Now().AddDate(0, 2, 0).Format("01/06")
	expectRefusal(t, "date;v\n13/12/24;1\n"+soon+";7\n", Options{}, "--date-order")
}

func TestTitlesAreReadInTheOrderOfTheStatedDate(t *testing.T) {
	const table = "14:25:00 tps rtps\n14:30:00 1 9\n\n"
	two := func(first, second string) string { return titled(first) + table + titled(second) + table }
	on := func(date, order string) Options { return Options{ValueColumn: "tps", Date: date, DateOrder: order} }
	const want = "m 2024-10-01T14:30:00Z 1; m 2024-10-02T14:30:00Z 1"
	for _, dates := range [][2]string{{"10/01/24", "10/02/24"}, {"01/10/24", "02/10/24"}, {"01. 10. 2024", "02. 10. 2024"}, {"2024년 10월 01일", "2024년 10월 02일"}} {
		expectRows(t, two(dates[0], dates[1]), on("2024-10-01", ""), want)
	}
	expectRefusal(t, two("10/01/24", "11/01/24"), on("2024-10-01", ""), "--date")
	expectRefusal(t, two("10/10/24", "11/10/24"), on("2024-10-10", ""), "--date-order")
	expectRows(t, two("10/10/24", "11/10/24"), on("2024-10-10", "dmy"), "m 2024-10-10T14:30:00Z 1; m 2024-10-11T14:30:00Z 1")
}

func TestAZoneIsHeededWhereverItIsNamed(t *testing.T) {
	for _, title := range []string{
		"All times are New York time", "# New York time", "All times are UK time", "All times Eastern",
		"Time zone: (GMT) Greenwich Mean Time : Dublin Edinburgh Lisbon London",
	} {
		expectZoneDoubt(t, title+"\n\ntime,v", "")
	}
	for _, top := range []string{"TimeCET,v", "Ortszeit,v", "Time ET,v", "# tz_offset: 3600\ntime,v", "Time (local not UTC),v"} {
		expectZoneDoubt(t, top, "")
	}
	expectRows(t, "timeUTC,v"+rowsInUTC, Options{Zone: zone(t, "Europe/Berlin")}, bothRows)
	const first, second = "time,v\n2024-01-31 15:30,1\n", "2024-01-31 15:35,2\n"
	for _, content := range []string{
		first + second + "\nTime zone: Europe/Berlin\n", first + second + "# All times are CET\n", first + "\nTime zone: Europe/Berlin\ntime,v\n" + second,
	} {
		expectRefusal(t, content, Options{}, "--timezone")
		expectRows(t, content, Options{Zone: zone(t, "Europe/Berlin")}, bothRows)
	}
	expectRows(t, "time,v\n2024-01-31T14:30:00Z,1\n2024-01-31T14:35:00Z,2\n\nTime zone: Europe/Berlin\n", Options{}, bothRows)
}

func TestAPlaceDoesNotOverruleAHeadingThatMaySayUTC(t *testing.T) {
	berlin := Options{Zone: zone(t, "Europe/Berlin")}
	for _, heading := range []string{
		"Time (UTC, site Berlin CET)", "Time (UTC - 1 hour average)", "Time (UTC - 60 min)", "Time (UTC - 60s)", "Time UTC 1h",
		"Time (UTC, DST ignored)", "Time (GMT; local is CET)", "Sample time in UTC (site is UTC + 1)", "Time (UTC + 1 hour mean)",
	} {
		content := `"` + heading + `",v` + rowsInUTC
		expectRefusal(t, content, berlin, "--timezone UTC")
		expectRows(t, content, Options{Zone: time.FixedZone("UTC", 0)}, bothRows)
	}
	expectZoneDoubt(t, "TimeNonUTC,v", "")
	const summer = "\",v\n2024-07-31 16:30,1\n"
	expectRefusal(t, `"Time (UTC+1, no DST)`+summer, berlin, "--timezone")
	for _, heading := range []string{"(UTC+01:00) Amsterdam, Berlin", "(UTC+1 / UTC+2)", "(UTC + 2)", "(local, not UTC)"} {
		expectRows(t, `"Time `+heading+summer, berlin, "m 2024-07-31T14:30:00Z 1")
	}
}

func TestARestartDoesNotExcuseARepeatedTable(t *testing.T) {
	const table = "00:00:00 tps rtps\n00:10:00 1 9\n05:00:00 2 9\nAverage: 1 9\n\n05:05:00 LINUX RESTART\n\n"
	expectRefusal(t, banner+table+table, Options{ValueColumn: "tps"}, "begins again")
}

func TestSarsTitlesWithDotsHaveTheDayFirst(t *testing.T) {
	const table = "14:25:00 tps rtps\n14:30:00 1 9\n"
	expectRows(t, titled("01.01.2024")+table+titled("02.01.2024")+table, Options{ValueColumn: "tps", Date: "2024-01-01"},
		"m 2024-01-01T14:30:00Z 1; m 2024-01-02T14:30:00Z 1")
}
