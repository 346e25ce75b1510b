package importer

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/lacuna-archive/lacuna/internal/feed/naming"
)

func noProgress(string, int64) func(int64) { return func(int64) {} }

func tempFile(t testing.TB, content string) string {
	t.Helper()
	name := filepath.Join(t.TempDir(), "in.csv")
	if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}

// readText returns the rows of a file, as "machine time value" with semicolons between. The zone is UTC unless one is given.
func readText(t testing.TB, content string, o Options) (string, error) {
	t.Helper()
	o.Files, o.Metric, o.Machine, o.Progress, o.Zone = []string{
		tempFile(t, content),
	}, "load", "m", noProgress, cmp.Or(o.Zone, time.UTC)
	rows := newSorter(rowsInMemory)
	defer rows.close()
	in, err := readFiles(t.Context(), &o, naming.NewSite(o.Naming, nil), rows)
	if err == nil {
		err = in.open.or(nil)
	}
	if err != nil {
		return "", err
	}
	var lines []string
	for _, one := range rows.series {
		err := rows.each(one, func(r row) error {
			lines = append(lines, fmt.Sprint(one.machine, " ", formatTime(r.time), " ", r.value))
			return nil
		})
		if err != nil {
			return "", err
		}
	}
	return strings.Join(lines, "; "), nil
}

func zone(t *testing.T, name string) *time.Location {
	t.Helper()
	z, err := time.LoadLocation(name)
	if err != nil {
		t.Skip(err)
	}
	return z
}

func TestLayouts(t *testing.T) {
	const plain = "time,value\n2024-01-31 14:30:00,1.5\n2024-01-31 14:35:00,\n2024-01-31 14:40:00,2000\n"
	const want = "m 2024-01-31T14:30:00Z 1.5; m 2024-01-31T14:35:00Z NaN; m 2024-01-31T14:40:00Z 2000"
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	fmt.Fprint(w, plain)
	w.Close()
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	swap := strings.ReplaceAll
	for name, content := range map[string]string{
		"plain":              plain,
		"gzip":               zipped.String(),
		"byte-order mark":    "\ufeff" + plain,
		"UTF-16":             wide,
		"Windows line ends":  swap(plain, "\n", "\r\n"),
		"Mac line ends":      swap(plain, "\n", "\r"),
		"no last line end":   strings.TrimSpace(swap(plain, "\n", ",x\n")),
		"tabs":               swap(plain, ",", "\t"),
		"bars":               swap(plain, ",", " | "),
		"semicolon and tab":  swap(plain, ",", ";\t"),
		"decimal comma":      swap(swap(plain, ",", ";"), "1.5", "1,5"),
		"no header":          plain[len("time,value\n"):],
		"title":              "\"Load\" report, weekly\nExported:,2024-02-01\n\n" + plain,
		"separator hint":     "sep=;\n" + swap(plain, ",", ";"),
		"units":              swap(plain, "value\n", "value\nUTC,jobs\n"),
		"blank and comments": swap(plain, "1.5\n", "1.5\n\n,\n# page 2\ntime,value\n"),
		"total and remark":   plain + "Total,2001.5\nEnd of report\n",
		"trailing separator": swap(plain, "\n", ",\n"),
		"value first":        "v,when\n1.5,1706711400\nN/A,1706711700\n\"2,000\",1706712000\n",
		"date and time":      "Date,Time,load,other\n2024-01-31,14:30,1.5,7\n2024-01-31,14:35,,7\n2024-01-31,14:40,2e3,7\n",
		"spaces":             "1706711400 1.5\n1706711700  nan\n1706712000 2000\n",
	} {
		if got, err := readText(t, content, Options{}); err != nil || got != want {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestColumnsByNameOrPosition(t *testing.T) {
	const content = "host,seen,CPU usage [%],mem\nb,1706711400,1,9\na,1706711400,2,9\n"
	for _, o := range []Options{
		{MachineColumns: []string{"host"}, TimeColumns: []string{"seen"}, ValueColumn: "cpu usage [%]"},
		{MachineColumns: []string{"1"}, TimeColumns: []string{"2"}, ValueColumn: "3"},
	} {
		if got, err := readText(t, content, o); err != nil || got != "b 2024-01-31T14:30:00Z 1; a 2024-01-31T14:30:00Z 2" {
			t.Errorf("%+v: got %q, %v", o, got, err)
		}
	}
}

func TestSpellingsOfTimes(t *testing.T) {
	for _, text := range []string{
		"1706711400", "1706711400.0", "1706711400000", "1706711400000000", "1706711400000000000", "20240131143000", "202401311430",
		"2024-01-31T14:30:00Z", "2024-01-31t14:30:00z", "2024-01-31T15:30:00+01:00", "2024-01-31 09:30:00.000 -0500", "2024-01-31 14:30:00+00",
		"2024-01-31 14:30:00 UTC", "2024-01-31 15:30:00 +0100 CET", "2024/1/31 14:30", "20240131T143000Z", "31.01.2024 14:30", "31/01/2024 14:30:00",
		"1/31/2024 2:30 PM", "1/31/24 2:30:00 pm", "31-Jan-24 14:30", "Jan 31, 2024, 2:30 PM", "31st January 2024 at 14:30",
		"Wed, 31 Jan 2024 14:30:00 GMT", "Wed Jan 31 14:30:00 UTC 2024", "31/Jan/2024:14:30:00 +0000",
	} {
		if got, err := readText(t, "time;value\n"+text+";1\n", Options{}); err != nil || got != "m 2024-01-31T14:30:00Z 1" {
			t.Errorf("%s: got %q, %v", text, got, err)
		}
	}
}

func TestSpellingsOfNumbers(t *testing.T) {
	for _, text := range []string{"-1234.5", "-1,234.5", "-1.234,5", "-1 234,5", "-1\u00a0234,5", "-1'234.5", "−1234.5", "-1.2345E3", "(1,234.50)", "-1234.5 %"} {
		if got, err := readText(t, "time;value\n1706711400;"+text+"\n", Options{}); err != nil ||
			got != "m 2024-01-31T14:30:00Z -1234.5" {
			t.Errorf("%s: got %q, %v", text, got, err)
		}
	}
}

func TestAmbiguityIsSettledByTheFileOrAnOption(t *testing.T) {
	york := zone(t, "America/New_York")
	for _, c := range []struct {
		rows    string
		options Options
		want    string
	}{
		{"01/02/2024;1\n13/02/2024;2", Options{}, "m 2024-02-01T00:00:00Z 1; m 2024-02-13T00:00:00Z 2"},
		{"01/02/2024;1\n01/13/2024;2", Options{}, "m 2024-01-02T00:00:00Z 1; m 2024-01-13T00:00:00Z 2"},
		{"01/02/2024;1", Options{DateOrder: "dmy"}, "m 2024-02-01T00:00:00Z 1"},
		{"2024-01-01;1.234\n2024-01-02;0,5", Options{}, "m 2024-01-01T00:00:00Z 1234; m 2024-01-02T00:00:00Z 0.5"},
		{"2024-01-01;1.234\n2024-01-02;0.5", Options{}, "m 2024-01-01T00:00:00Z 1.234; m 2024-01-02T00:00:00Z 0.5"},
		{"2024-01-01;1,234", Options{Decimal: "point"}, "m 2024-01-01T00:00:00Z 1234"},
		{"2024-07-01 12:00;1\n2024-12-01 12:00;2", Options{Zone: york}, "m 2024-07-01T16:00:00Z 1; m 2024-12-01T17:00:00Z 2"},
		{"2024-11-03 01:30 EST;1", Options{Zone: york}, "m 2024-11-03T06:30:00Z 1"},
		{"2024-11-03 00:30;1\n2024-11-03 01:30;2\n2024-11-03 01:30;3\n2024-11-03 02:30;4", Options{Zone: york},
			"m 2024-11-03T04:30:00Z 1; m 2024-11-03T05:30:00Z 2; m 2024-11-03T06:30:00Z 3; m 2024-11-03T07:30:00Z 4"},
	} {
		if got, err := readText(t, "time;value\n"+c.rows+"\n", c.options); err != nil || got != c.want {
			t.Errorf("%q: got %q, %v", c.rows, got, err)
		}
	}
}

func TestBadInputNamesTheCause(t *testing.T) {
	york := Options{Zone: zone(t, "America/New_York")}
	for _, c := range []struct {
		content string
		options Options
		want    []string
	}{
		{"time,value\n01/02/2024,1\n02/02/2024,1", Options{}, []string{"line 2", "01/02/2024", "day or the month", "--date-order"}},
		{"time,value\n13/02/2024,1\n02/14/2024,1", Options{}, []string{"line 3", "order dmy"}},
		{"time;value\n2024-01-01;1,234", Options{}, []string{"line 2", "1,234", "thousands", "--decimal"}},
		{"time;value\n2024-01-01;1,5\n2024-01-02;1.5", Options{}, []string{"line 3", "decimal sign"}},
		{"time,value\n2024-01-01,1\n2024-01-02,1,5", Options{}, []string{"line 3", "3 fields"}},
		{"time,value\n2024-01-01,high", Options{}, []string{"line 2", `"high"`}},
		{"time,value\n2024-01-01,Inf", Options{}, []string{"line 2", "finite"}},
		{"time,value\n2024-01-01,1e999", Options{}, []string{"line 2", "finite"}},
		{"time,value\n2024-02-30,1\n2024-03-01,1", Options{}, []string{"line 2", "2024-02-30"}},
		{"2024-02-30,1\n2024-03-01,1", Options{}, []string{"line 1", "2024-02-30"}},
		{"time,value\n2024-03-01,1\n,2", Options{}, []string{"line 3", "not a date"}},
		{"time,value\n45322.5,1", Options{}, []string{"line 2", "spreadsheet"}},
		{"time,value\n2924-01-01,1", Options{}, []string{"line 2", "between 1970 and now"}},
		{"time,value\n2024-01-01 10:00 CST,1", Options{}, []string{"CST", "--timezone"}},
		{"time,value\n2024-03-10 02:30,1", york, []string{"line 2", "skipped"}},
		{"time,value\n2024-11-03 01:30,1", york, []string{"line 2", "twice"}},
		{"time,a,b\n2024-01-01,1,2", Options{}, []string{"--value-column", `2 "a", 3 "b"`}},
		{"time,a\n2024-01-01,1", Options{ValueColumn: "c"}, []string{`no column "c"`}},
		{"time,h,a\n2024-01-01,,1", Options{MachineColumns: []string{"h"}}, []string{"line 2", "machine is empty"}},
		{"time,value\n2024-01-01,1\n\"" + strings.Repeat("x\n", maxLine*2), Options{}, []string{"line 3", "quote"}},
		{"time,value\n2024-01-01,1\n" + strings.Repeat("x", maxLine*3), Options{}, []string{"longer than 1 MiB"}},
		{"time,value\n", Options{}, []string{"no rows"}},
		{"", Options{}, []string{"no rows"}},
		{"\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xffcut", Options{}, []string{"in.csv"}},
	} {
		c.options.ShortRows = Keep
		got, err := readText(t, c.content, c.options)
		for _, part := range c.want {
			if err == nil || !strings.Contains(err.Error(), part) {
				t.Errorf("%.60q: got %q, %v; want an error with %q", c.content, got, err, part)
			}
		}
	}
}

func TestSorterOnDiskAgreesWithASort(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	rows := newSorter(97)
	defer rows.close()
	want := map[*series][]row{}
	for line := range 5000 {
		to, _ := rows.seriesOf(fmt.Sprint("m", random.IntN(7)))
		r := row{random.Int64N(300), random.Float64(), newOrigin(0, line)}
		if err := rows.add(to, r); err != nil {
			t.Fatal(err)
		}
		want[to] = append(want[to], r)
	}
	for one, added := range want {
		var got []row
		if err := rows.each(one, func(r row) error { got = append(got, r); return nil }); err != nil {
			t.Fatal(err)
		}
		slices.SortStableFunc(added, func(a, b row) int { return cmp.Compare(a.time, b.time) })
		if !slices.Equal(got, added) || len(one.pieces) < 2 {
			t.Errorf("%s: rows from %d pieces differ", one.machine, len(one.pieces))
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("time,value\n2024-01-31 14:30:00,1.5\n")
	f.Add("Title\nDate;Time;v\n31/01/2024;2:30 PM;\"1.234,5\"\nTotal;;3\n")
	f.Add("1706711400.5\t(1 000)\n")
	f.Fuzz(func(t *testing.T, content string) {
		if got, err := readText(t, content, Options{}); err == nil && (got == "" || strings.Contains(got, "Inf")) {
			t.Errorf("read %q without an error", got)
		}
	})
}
