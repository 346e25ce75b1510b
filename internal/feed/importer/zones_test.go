package importer

import (
	"testing"
)

func TestTimesWithoutAnOffsetNeedAZone(t *testing.T) {
	for _, content := range []string{
		"time,value\n" + rowsInUTC, rowsInUTC, "# Load of the cluster in Reading\ntime,value\n" + rowsInUTC, "All times are UTC\ntime,value\n" + rowsInUTC,
		"week,value\n2024-01-29,1\n", "Time (not UTC),value\n" + rowsInUTC, banner + "14:25:00 CPU load\n14:30:00 all 1\n",
		"time,v\n2024-01-31T15:30:00+01:00,1\n2024-01-31T15:35:00,2\n", "time,v\n2024-01-31T14:30:00Z,1\n2024-01-31T14:35:00,2\n",
	} {
		expectQuestion(t, content, zoneless, "--timezone UTC")
	}
	for _, content := range []string{
		"Time (UTC),value\n" + rowsInUTC, "timeUTC,value\n" + rowsInUTC, "time,value\nUTC,jobs\n" + rowsInUTC,
		"# Load in Beijing\ntime,value\n2024-01-31T14:30Z,1\n1706711700,2\n",
	} {
		expectRows(t, content, zoneless, bothRows)
	}
	expectRows(t, "time,v\n2024-01-31T15:30:00+01:00,1\n2024-01-31T15:35:00,2\n", Options{Zone: zone(t, "Europe/Berlin")}, bothRows)
}

func TestProseChangesNothing(t *testing.T) {
	const header, first, second = "Time (UTC),value\n", "2024-01-31 14:30,1\n", "2024-01-31 14:35,2\n"
	for _, line := range []string{
		"", ",", "# a remark", "Load of the batch farm", "# exported 2025-03-05 10:00 step 300", "24 rows in set (0.00 sec)", "----------",
		"Monthly utilisation 2024-01-01 - 2024-01-31", "# Load of Mercury", "# Exportiert für Müller", "# 負荷レポート", "北京时间", "# UTC+2",
		"# TODO: ask IT why it's flat", "# (c) 2024 Example Ltd., MIT licence", "Source: MET Norway", "Generated on Sat Mar 15 10:00:00 CET 2025",
		`# made in "hall 2`, `# racks,"a`, `#see "b"`, "# up by 1,5 since 10:00", "# Load report, Zürich",
	} {
		line += "\n"
		for _, content := range []string{line + header + first + second, header + line + first + second, header + first + line + second, header + first + second + line} {
			expectRows(t, content, zoneless, bothRows)
		}
	}
}

func TestADateIsItsDaysFirstInstant(t *testing.T) {
	for _, date := range []string{"2024-09-08", "20240908", "8 Sep 2024"} {
		expectRows(t, "date,v\n"+date+",1\n", Options{Zone: zone(t, "America/Santiago")}, "m 2024-09-08T04:00:00Z 1")
	}
	expectRows(t, "date,v\n2024-11-03,1\n", Options{Zone: zone(t, "America/Havana")}, "m 2024-11-03T04:00:00Z 1")
}

func TestADayMayEndAt24(t *testing.T) {
	const want = "m 2024-01-31T22:24:00Z 1; m 2024-01-31T23:00:00Z 2; m 2024-01-31T23:30:00Z 3"
	berlin := Options{Zone: zone(t, "Europe/Berlin")}
	expectRows(t, "2024-01-31 23:24:00,1\n2024-01-31 24:00:00,2\n2024-02-01 00:30:00,3\n", berlin, want)
	expectRows(t, "Datum;Zeit;v\n31.01.2024;23:24;1\n31.01.2024;24:00;2\n01.02.2024;00:30;3\n", berlin, want)
	expectRows(t, "2024-01-31T24:00+01:00,2\n", zoneless, "m 2024-01-31T23:00:00Z 2")
	expectRefusal(t, "time,v\n2024-01-31 24:00:30,1\n", berlin, "not a date and time")
	berlin.Date, berlin.LastDate = "2024-01-31", "2024-02-01"
	expectRows(t, "23:24,1\n24:00,2\n00:30,3\n", berlin, want)
}
