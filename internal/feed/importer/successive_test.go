package importer

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// stretches returns a file in which a column has each of some texts for a number of rows.
func stretches(column string, each int, texts ...string) string {
	lines := "time,value," + column + "\n"
	for i := range each * len(texts) {
		lines += fmt.Sprintf("%d,1,%s\n", begin+i*interval, texts[i/each])
	}
	return lines
}

// rounds returns some rounds of a numbered text, each in the order that a function gives.
func rounds(format string, order func() []int) (texts []string) {
	for range 8 {
		for _, i := range order() {
			texts = append(texts, fmt.Sprintf(format, i))
		}
	}
	return texts
}

// calendar returns a file in which a column repeats a part of the time.
func calendar(step int64, layout string) string { return longCalendar(60, step, layout) }

func longCalendar(rows, step int64, layout string) string {
	lines := "time,value,shown\n"
	for i := range rows {
		lines += fmt.Sprintf("%d,1,%s\n", begin+i*step, time.UnixMilli(begin+i*step).UTC().Format(layout))
	}
	return lines
}

// slowly returns a file in which two texts take turns, half a day apart.
func slowly(texts ...string) string {
	lines := "time,value,name\n"
	for i := range int64(48) {
		lines += fmt.Sprintf("%d,1,%s\n", begin+i*12*model.Hour, texts[i%2])
	}
	return lines
}

func TestAPivotTableWithSeveralNamesStopsTheImport(t *testing.T) {
	lines := "queue,time,value\n"
	for i := range int64(40) {
		lines += fmt.Sprintf("%s,%d,1\n", map[int64]string{0: "batch", 20: "debug"}[i], begin+i*interval)
	}
	o := Options{Metric: "load", Site: "ayr", Machine: "m", Zone: time.UTC, Progress: noProgress, AcceptPace: true, Files: []string{tempFile(t, lines)}}
	if _, err := Import(t.Context(), nodetest.Start(t, 3).Client(), o); err == nil || !strings.Contains(err.Error(), "--ignore-column") {
		t.Errorf("got %v", err)
	}
}

func TestAColumnThatMayNameSeriesStopsTheImport(t *testing.T) {
	archive := nodetest.Start(t, 3).Client()
	random := rand.New(rand.NewPCG(1, 1))
	many := random.Perm(150)
	busy := regexp.MustCompile(`(?m)$`).ReplaceAllStringFunc(strings.TrimSpace(stretches("cpu", 1, rounds("%d", func() []int { return []int{0, 1, 2} })...)),
		func(string) string { return []string{",busy", ",idle"}[random.IntN(2)] })
	busy = regexp.MustCompile(`cpu,\w+`).ReplaceAllString(busy, "cpu,state") + "\n"
	for name, files := range map[string][]string{
		"in any order":                     {stretches("disk", 1, rounds("sd%d", func() []int { return random.Perm(8) })...)},
		"many names":                       {stretches("link", 1, rounds("Gi0/%d", func() []int { return many })...)},
		"many numbers":                     {stretches("cpu", 1, rounds("%d", func() []int { return many })...)},
		"a cycle beside a state":           {busy},
		"ports like dates":                 {stretches("link", 1, rounds("1/1/%d", func() []int { return []int{10, 11} })...)},
		"addresses like clocks":            {stretches("mac", 1, rounds("00:50:56:3c:4d:%d", func() []int { return []int{10, 11} })...)},
		"users like months":                {stretches("user", 1, strings.Fields(strings.Repeat("jan april ", 8))...)},
		"addresses":                        {stretches("target", 12, "10.1.10.11", "10.1.10.12")},
		"hashes":                           {stretches("container", 12, "3fa85f64", "9bc12aa0")},
		"a heading that ends like a state": {stretches("availability_zone", 12, "west", "east")},
		"names after other texts":          {stretches("queue", 1, strings.Fields("a b c d e f g "+strings.Repeat("p p q ", 6))...)},
		"ports twice a day":                {slowly("1/1/10", "1/1/11")},
		"countries twice a day":            {slowly("FR", "SA")},
		"countries, first like the month":  {stretches("country", 120, "DE", "ES")},
		"users, first like the month":      {stretches("user", 120, "jan", "tom")},
		"probes like the weekday":          {stretches("probe", 1, rounds("mon-%d", func() []int { return []int{1, 2} })...)},
		"countries like two weekdays":      {stretches("country", 1, strings.Fields(strings.Repeat("SU MO ", 8))...)},
		"jobs named by their start":        {stretches("job", 1, rounds("2024-01-01T00:0%d:00Z", func() []int { return []int{1, 2, 3} })...)},
		"one port after another":           {stretches("link", 12, "1/1/10", "1/1/11")},
		"one country after another":        {stretches("country", 12, "FR", "TH")},
		"two queues":                       {stretches("queue", 24, "batch", "debug")},
		"one that returns":                 {stretches("mount", 12, "/", "/home", "/")},
		"numbered devices":                 {stretches("device_id", 12, "0", "1")},
		"one in each file":                 {with("queue", "batch", steady(begin, interval, 12)), with("queue", "debug", steady(begin+12*interval, interval, 12))},
		"a word like a state":              {stretches("queue", 12, "normal", "express")},
	} {
		t.Run(name, func(t *testing.T) {
			h := &history{t: t, archive: archive}
			h.failsWith("--ignore-column", files...)
			h.options.IgnoredColumns = []string{"3"}
			h.load(files...)
		})
	}
	for name, file := range map[string]string{
		"a status":                   stretches("Job Status", 12, "running", "draining"),
		"a switch":                   stretches("turbo", 12, "on", "OFF"),
		"weekdays":                   calendar(model.Hour, "Monday"),
		"dates":                      calendar(model.Hour, "1/2/06"),
		"half days":                  calendar(model.Hour, "PM"),
		"a slow figure":              stretches("used", 12, "45G", "46G"),
		"idle time":                  stretches("id", 12, "100", "99"),
		"a remark":                   stretches("why", 12, "", "maintenance", ""),
		"a week of days":             calendar(model.Day, "Mon"),
		"short weekdays":             regexp.MustCompile(`(,[A-Z][a-z])[a-z]\n`).ReplaceAllString(calendar(model.Day, "Mon"), "$1\n"),
		"weekdays with the day":      calendar(model.Day, "Mon 2"),
		"capital weekdays":           strings.Replace(regexp.MustCompile(`(,[A-Z]{2})[A-Z]\n`).ReplaceAllString(strings.ToUpper(calendar(model.Day, "Mon")), "$1\n"), "SHOWN", "weekday", 1),
		"weekends":                   strings.NewReplacer("shown", "daytype", "Saturday", "Weekend", "Sunday", "Weekend").Replace(longCalendar(200, model.Hour, "Monday")),
		"a second time in some rows": regexp.MustCompile(`,2024-\S+[13579]:00:00Z`).ReplaceAllString(calendar(model.Hour, time.RFC3339), ","),
		"a second clock":             calendar(6*model.Hour, "15:04"),
		"months":                     calendar(model.Day, "Jan-06"),
		"a spreadsheet's switch":     stretches("aktiv", 12, "WAHR", "FALSCH"),
		"a result":                   stretches("result", 12, "success", "timeout"),
		"rare remarks":               stretches("why", 4, "", "", "reboot", "", "", "upgrade", "", ""),
		"a figure that wanders":      stretches("power", 1, rounds("%d W", func() []int { return random.Perm(20)[:9] })...),
	} {
		t.Run(name, func(t *testing.T) { (&history{t: t, archive: archive}).load(file) })
	}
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
		"time,cpu,remark\n2024-01-31 14:30,1,2 jobs died\n", "START,cpu\n2024-01-31 14:30,1\n", "time (start),cpu\n2024-01-31 14:30,1\n",
	} {
		if got, err := readText(t, content, Options{}); err != nil || got != "m 2024-01-31T14:30:00Z 1" {
			t.Errorf("%q: got %q, %v", content, got, err)
		}
	}
}

func TestNoTwoLabelsShareATag(t *testing.T) {
	l := &layout{columns: columns{times: []int{0}, labels: []int{0}, labelsCalled: []string{"1"}, tagged: []bool{true}}}
	for i := range 1000 {
		var in input
		a, b := []string{"node"}, []string{fmt.Sprint("job", i)}
		if first := in.tag("m", l, a); first == in.tag("m", l, b) || first != in.tag("m", l, a) {
			t.Fatalf("%s and %s", a, b)
		}
	}
}
