package importer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/naming"
)

const (
	bothRows  = "m 2024-01-31T14:30:00Z 1; m 2024-01-31T14:35:00Z 2"
	rowsInUTC = "2024-01-31 14:30,1\n2024-01-31 14:35,2\n"
)

// zoneless gives no zone, which a test otherwise has as UTC.
var zoneless = Options{Zone: noZone}

func expectRows(t *testing.T, content string, o Options, want string) {
	t.Helper()
	if got, err := readText(t, content, o); err != nil || got != want {
		t.Errorf("%.300q: got %.300q, %v; want %.300q", content, got, err, want)
	}
}

func expectRefusal(t *testing.T, content string, o Options, want string) {
	t.Helper()
	if got, err := readText(t, content, o); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%.300q: got %.300q, %v; want an error with %q", content, got, err, want)
	}
}

// expectQuestion checks that a file is refused, and which flag is offered first.
func expectQuestion(t *testing.T, content string, o Options, want string) {
	t.Helper()
	got, err := readText(t, content, o)
	if q := Questions(nil); !errors.As(err, &q) || q[0].Answers[0].Flag+" "+q[0].Answers[0].Value != want {
		t.Errorf("%.300q: got %.300q, %v; want to be asked for %s", content, got, err, want)
	}
}

// sheet returns lines whose times have a layout and whose values count from first, and the rows that they mean.
func sheet(from string, step time.Duration, count int, layout string, first int) (lines, rows string) {
	at, _ := time.Parse(time.DateTime, from)
	var all []string
	for i := range count {
		lines += fmt.Sprint(at.Format(layout), first+i, "\n")
		all, at = append(all, fmt.Sprint("m ", at.Format(time.RFC3339), " ", first+i)), at.Add(step)
	}
	return lines, strings.Join(all, "; ")
}

func TestAPlaceMustFitTheHeading(t *testing.T) {
	berlin := Options{Zone: zone(t, "Europe/Berlin")}
	for _, heading := range []string{"Time (GMT - 05:00)", "Time (UTC+5.5)", "timestamp_utc_5min", "Time (UTC - 60 min)", "Time (GMT/BST)", "Time (EST)", "Time (UTC+1)"} {
		expectRefusal(t, heading+",v\n2024-07-31 16:30,1\n", berlin, "--timezone")
	}
	for _, heading := range []string{"Time (UTC+01:00) Amsterdam", "Time (UTC+1 / UTC+2)", "Time (local not UTC)", "Time (CET)", "Time (UTC+2)"} {
		expectRows(t, heading+",v\n2024-07-31 16:30,1\n", berlin, "m 2024-07-31T14:30:00Z 1")
	}
}

func TestAnOffsetAfterTheMinutesMayBeASpan(t *testing.T) {
	spans, _ := sheet("2025-03-04 08:00:00", 24*time.Hour, 10, "2006-01-02T15:04-09:00,", 0)
	for _, o := range []Options{zoneless, {}} {
		expectQuestion(t, "time,value\n"+spans, o, "--timezone Etc/GMT+9")
	}
	starts, want := sheet("2025-03-04 08:00:00", 24*time.Hour, 10, "2006-01-02T15:04,", 0)
	expectRows(t, "time,value\n"+starts, Options{}, want)
	expectRows(t, "time,value\n"+spans, Options{Zone: zone(t, "Etc/GMT+9")}, strings.ReplaceAll(want, "T08", "T17"))
	expectRefusal(t, "time,v\n2024-01-31 08:00-08:15,1\n", Options{}, "may be a span")
	expectRows(t, "time,v\n2024-01-31T15:30+01:00,1\n2024-01-31T09:35:00-05:00,2\n", Options{}, bothRows)
}

func TestTodayIsNoEvidenceOfAnOrder(t *testing.T) {
	past, want := sheet("2024-01-13 00:00:00", 24*time.Hour, 7, "02/01/06,", 10)
	coming, _ := sheet(fmt.Sprint(time.Now().Year()+2, "-01-13 00:00:00"), 24*time.Hour, 7, "02/01/06,", 17)
	for _, lines := range []string{past, past + coming, "31/01/24,1\n"} {
		expectRefusal(t, "date,value\n"+lines, Options{}, "--date-order")
	}
	expectQuestion(t, "date,value\n"+past, Options{}, "--date-order dmy")
	expectRows(t, "date,value\n"+past, Options{DateOrder: "dmy"}, want)
	expectRefusal(t, "date,value\n"+past+coming, Options{DateOrder: "dmy"}, "not between 1970 and now")
}

func TestTimesOfDayNeedTheirFirstAndLastDay(t *testing.T) {
	days := func(first, last string) Options {
		return Options{Date: "2025-03-0" + first, LastDate: "2025-03-0" + last}
	}
	lines, want := sheet("2025-03-04 08:00:00", 5*time.Minute, 24, "15:04,", 0)
	expectQuestion(t, lines, Options{Date: "2025-03-04"}, "--date 2025-03-04..2025-03-04")
	expectRows(t, lines, days("4", "4"), want)
	expectRefusal(t, lines, days("4", "5"), "end on 2025-03-04") // a day is silent, and nothing tells where

	lines, want = sheet("2025-03-04 08:00:00", 5*time.Hour, 12, "15:04,", 0)
	expectQuestion(t, lines, Options{Date: "2025-03-04"}, "--date 2025-03-04..2025-03-06")
	expectRows(t, lines, days("4", "6"), want)
	expectRefusal(t, lines, days("4", "4"), "end on 2025-03-06")

	expectRows(t, "14:35,2\n09:00,1\n", days("4", "4"), "m 2025-03-04T09:00:00Z 1; m 2025-03-04T14:35:00Z 2")
	byHost := days("4", "5")
	byHost.MachineColumns = []string{"1"}
	expectRefusal(t, "a,22:00,1\na,01:00,2\nb,22:00,3\n", byHost, "rows of b end on 2025-03-04")
	expectRows(t, "a,22:00,1\na,01:00,2\nb,22:00,3\nb,01:00,4\n", byHost,
		"a 2025-03-04T22:00:00Z 1; a 2025-03-05T01:00:00Z 2; b 2025-03-04T22:00:00Z 3; b 2025-03-05T01:00:00Z 4")
}

func TestEachTableOfSarNeedsItsTitle(t *testing.T) {
	const header, restart = "00:00:00 CPU %idle %user\n", "Average: all 91 9\n\n23:35:00 LINUX RESTART\t(4 CPU)\n\n"
	lines, want := sheet("2024-01-31 00:10:00", 10*time.Minute, 141, "15:04:05 all 99 ", 1)
	_, nextDay := sheet("2024-02-01 00:10:00", 10*time.Minute, 141, "", 1)
	report, user := header+lines+restart, Options{ValueColumn: "%user"}
	for _, repeated := range []string{
		report + report, header + lines + header + lines, strings.Repeat(header+lines+"00:00:00 all 99 1\n", 2),
		header + lines + "23:45:00 CPU %idle %user\n23:55:00 all 99 1\n",
	} {
		expectRefusal(t, banner+repeated, user, "--date FIRST..LAST")
	}
	var twice []string
	for row := range strings.SplitSeq(want, "; ") {
		twice = append(twice, row, row)
	}
	expectRows(t, banner+report+banner+report, user, strings.Join(twice, "; "))
	expectRows(t, banner+report+strings.Replace(banner, "01/31", "02/01", 1)+report, user, want+"; "+nextDay)
	expectRows(t, banner+report+"23:40:00 CPU %idle %user\n00:00:00 all 99 7\n", user, want+"; m 2024-02-01T00:00:00Z 7")
	user.Date, user.LastDate = "2024-01-31", "2024-02-01"
	expectRows(t, banner+report+report, user, want+"; "+nextDay)
	expectRefusal(t, banner+report, user, "end on 2024-01-31")
	expectRefusal(t, banner+report+strings.Replace(banner, "01/31", "02/05", 1)+report, user, "several dates")
}

// beside returns a file in which a third column has the given texts, each for some rows.
func beside(heading string, each int, texts ...string) string {
	lines := "time,value," + heading + "\n"
	for i := range each * len(texts) {
		lines += fmt.Sprintf("%d,1,%s\n", begin+i*interval, strings.Trim(texts[i/each], "_"))
	}
	return lines
}

func TestAColumnThatVariesMayNameSeries(t *testing.T) {
	for _, content := range []string{
		beside("gpu", 24, "0", "1"), beside("gpu", 1, "0", "1", "2"), beside("state", 24, "on", "off"), beside("remark", 3, "_", "debug"),
		beside("band", 12, "2.4", "5.2"), beside("index", 2, "0", "1"), beside("id", 1, "0", "1", "0"), beside("queue", 1, "batch", "_", "_", "debug", "_"),
		beside("job", 1, "2024-01-01T00:01:00Z", "2024-01-01T00:02:00Z", "2024-01-01T00:01:00Z"), beside("target", 1, "10.1.0.1", "10.1.0.2"),
	} {
		expectQuestion(t, content, Options{}, "--ignore-column *")
		for _, ignored := range []string{AllColumns, "3"} {
			if got, err := readText(t, content, Options{IgnoredColumns: []string{ignored}}); strings.Count(got, "m ") != strings.Count(content, "\n")-1 {
				t.Errorf("%.60q without %s: got %.60q, %v", content, ignored, got, err)
			}
		}
	}
	expectRows(t, beside("gpu", 1, "0", "1"), Options{Where: map[string]string{"gpu": "1"}}, "m 2024-01-01T00:05:00Z 1")
	expectQuestion(t, banner+"14:25:00 DEV tps\n14:30:00 sda 1\n14:35:00 sdb 2\n", Options{ValueColumn: "tps"}, "--ignore-column *")
	// Saying that rows are one series leaves their times alone.
	expectRows(t, "time,v,tz\n2024-01-31 15:30,1,+01:00\n2024-01-31 16:35,2,+02:00\n", Options{IgnoredColumns: []string{AllColumns}}, bothRows)
}

func TestAColumnThatCanNameNoSeriesNeedsNoFlag(t *testing.T) {
	for _, content := range []string{
		beside("unit", 9, "%"), beside("load5", 1, "0.5", "0.75", "1"), beside("row", 1, "8", "9", "10"), beside("remark", 1, "_", "reboot", "_"),
		beside("shown", 1, "2024-01-01 01:00", "2024-01-01 01:05"),
		"time,value,host,rack\n1706711400,1,a,1\n1706711400,1,b,2\n1706711700,1,a,1\n",
	} {
		o := Options{}
		if strings.Contains(content, "host") {
			o.MachineColumns = []string{"host"}
		}
		if _, err := readText(t, content, o); err != nil {
			t.Errorf("%.60q: %v", content, err)
		}
	}
}

func TestTwoPortsOfAHostAreOneMachineOrTwo(t *testing.T) {
	const content = "time,host,value\n1706711400,m:9100,1\n1706711700,m:9200,2\n"
	told := func(told naming.Told) Options { return Options{MachineColumns: []string{"host"}, Naming: told} }
	expectQuestion(t, content, told(naming.Told{}), "--alike same")
	expectQuestion(t, content, told(naming.Told{Alike: naming.Distinct}), "--alike same")
	expectRows(t, content, told(naming.Told{Alike: naming.Same}), bothRows)
	expectRows(t, content, told(naming.Told{KeepPort: true}), "m:9100 2024-01-31T14:30:00Z 1; m:9200 2024-01-31T14:35:00Z 2")
}

func TestALastRowWithoutALineEndIsWholeOnlyIfItsLastFieldIsClosed(t *testing.T) {
	for _, rows := range []string{"1706711400,1%\n1706711700,2%", "1706711400,1\n1706711700,\"2\""} {
		expectRows(t, "time,v\n"+rows, Options{}, bothRows)
	}
	for _, rows := range []string{"1706711700,2", "1706711400,99\n1706711700,10", "1706711400,1.5\n1706711700,2.7", "1706711400,10\n1706711700,2."} {
		expectQuestion(t, "time,v\n"+rows, Options{}, "--short-rows keep")
	}
	expectQuestion(t, "time,v,host\n1706711400,1,m\n1706711700,2,m", Options{MachineColumns: []string{"host"}}, "--short-rows keep")
	expectRows(t, "time,v\r\n1706711400,1\r\n1706711700,2", Options{ShortRows: Keep}, bothRows)
}

func TestOnlyItsHeadingSaysThatAColumnHoldsMeasurements(t *testing.T) {
	var fractions, whole []string
	for i := range 40 {
		fractions, whole = append(fractions, fmt.Sprint(2400.5+float64(i))), append(whole, fmt.Sprint(i%3))
	}
	for _, content := range []string{
		beside("Frequency (MHz)", 2, fractions...), beside("depth", 1, fractions...), beside("cpu", 1, whole...), beside("user", 1, whole...),
		beside("load balancer", 1, whole...), beside("MHz", 1, fractions...), beside("gpu", 1, "_", "gpu1", "_"), beside("disk", 1, "1.2.1", "1.2.2"),
	} {
		expectQuestion(t, content, Options{}, "--ignore-column *")
	}
	for _, content := range []string{
		beside("cpu", 2, fractions...), beside("mem_used_bytes", 1, whole...), beside("CPU (%)", 1, whole...), beside("runningJobs", 1, whole...),
		beside("Temp [°C]", 9, "20.5", "21"), strings.Replace(beside("wn2", 1, whole...), "value", "wn1", 1),
	} {
		if _, err := readText(t, content, Options{ValueColumn: "2"}); err != nil {
			t.Errorf("%.60q: %v", content, err)
		}
	}
}
