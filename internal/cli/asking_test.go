package cli

import (
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// operator runs commands against a cluster.
type operator struct {
	*testing.T
	cluster *nodetest.Cluster
}

// run returns the command's output and notes, once it has exited with the given code.
func (o operator) run(code int, stdin string, args ...string) (out, notes string) {
	o.Helper()
	var stdout, stderr strings.Builder
	args = append(args, "--url", strings.Join(o.cluster.URLs(), ","))
	if got := Main(o.Context(), args, &Console{In: strings.NewReader(stdin), Out: &stdout, Err: &stderr}); got != code {
		o.Fatalf("%q exited with %d, want %d:\n%s%s", args, got, code, &stdout, &stderr)
	}
	return stdout.String(), stderr.String()
}

func (o operator) expect(code int, command, want string) {
	o.Helper()
	if got, _ := o.run(code, "", strings.Fields(command)...); got != strings.TrimPrefix(want, "\n") {
		o.Errorf("%s printed:\n%s\nwant:%s", command, got, want)
	}
}

func (o operator) expectNote(code int, command, want string) {
	o.Helper()
	if _, got := o.run(code, "", strings.Fields(command)...); !strings.Contains(got, want) {
		o.Errorf("%s noted %q, want %q", command, got, want)
	}
}

const (
	newYear     = 1767225600000
	fourHours   = " --from 2026-01-01T00:00:00Z --to 2026-01-01T04:00:00Z"
	twoMachines = `{"machines": [
	  {"name": "n1", "site": "ayr", "start": 1767225600000, "streams": {"jobs": {"period": "20m", "min": 0, "max": 64}}},
	  {"name": "n2", "site": "bude", "labels": {"value": "=1+1"}, "start": 1767225600000, "streams": {"jobs": {"period": "1h", "min": 0}}}]}`
)

// newOperator starts an archive in which n1 has a whole hour, a gap, a pause and a tail, and n2 has never been heard from.
func newOperator(t *testing.T) operator {
	o := operator{t, nodetest.Start(t, 3)}
	if _, notes := o.run(exitFailed, twoMachines, "machines", "apply", "-"); !strings.Contains(notes, "--backdate") {
		t.Errorf("backdating is not explained: %s", notes)
	}
	o.run(0, twoMachines, "machines", "apply", "-", "--backdate")
	result, err := o.cluster.Client().Write(t.Context(), &client.Write{
		Runs: []client.Run{
			{Machine: "n1", Metric: "jobs", Seq: 1, Time: newYear, Values: []float64{8, 8, 8, 8}},
			{Machine: "n1", Metric: "jobs", Seq: 6, Time: newYear + 6_000_000, Values: []float64{8}},
		},
		Marks: []client.Mark{{Machine: "n1", Metric: "jobs", Seq: 6, Through: newYear + 12_000_000}},
	})
	if err := errors.Join(err, result.Err()); err != nil {
		t.Fatal(err)
	}
	return o
}

func TestAsking(t *testing.T) {
	o := newOperator(t)
	o.expect(exitIncomplete, `query jobs --over avg --step 1h --by site --match {site="ayr"} --require-complete`+fourHours, `
jobs: sum across sources of the avg over time, 2026-01-01T00:00:00Z to 2026-01-01T04:00:00Z

SITE  FROM                  VALUE                 STORED  STATE
ayr   2026-01-01T00:00:00Z  8                     3       complete
ayr   2026-01-01T01:00:00Z  [5.33333 .. 26.6667]  2       INCOMPLETE: up to 1 missing; the stored give 8
ayr   2026-01-01T02:00:00Z  -                     0       complete: no reading was taken
ayr   2026-01-01T03:00:00Z  [0 .. 64]             0       INCOMPLETE: up to 2 missing, 2 in tails

INCOMPLETE: 5 readings stored from 1 source; up to 3 missing (1 in gaps, 2 in unknown tails), at least 1.

MACHINE  STORED  GAPS  TAILS  LACKS
n1       5       1     1      up to 3 missing (1 in gaps, 2 in unknown tails), at least 1
`)
	o.expect(0, "query jobs --over avg --step 1h --by value --format csv --from 1767225600000 --to 1767232800000", `
label_value,from,to,complete,value,observed,lower,upper,stored,missing,in_tail
,1767225600000,1767229200000,true,8,8,8,8,3,0,0
,1767229200000,1767232800000,false,,8,5.333333333333333,26.666666666666668,2,1,0
'=1+1,1767225600000,1767229200000,false,,NaN,0,Infinity,0,1,1
'=1+1,1767229200000,1767232800000,false,,NaN,0,Infinity,0,1,1
`)
	o.expectNote(exitUsage, "machines give-up n1 --before 2026-01-01T02:00", "--yes")
	o.expect(0, "machines give-up n1 --before 2026-01-01T02:00 --yes",
		"Gave up the holes of 1 source before 2026-01-01T02:00:00Z.\n")
	o.expect(0, "availability jobs --tz Europe/Paris --from 2026-01-01T01:00 --to 2026-01-01T05:00", `
jobs: shares of the time in service, 2026-01-01T01:00:00+01:00 to 2026-01-01T05:00:00+01:00

SITE   SOURCES  REPORTING  OFF  LOST   UNKNOWN  COVERAGE  MAY_FILL  GIVEN_UP
ayr    1        41.67%     0    8.33%  50.00%   75.00%    16.67%    8.33%
bude   1        0          0    0      100%     0         100%      0
(all)  2        20.83%     0    4.17%  75.00%   37.50%    58.33%    4.17%

The sources were on for 25% to 100% of the time.

2 machines silent for 1d or longer. Retiring one moves the bounds on its group's mean total by at least:

MACHINE  SITE  SINCE                      LOWER_RISES  UPPER_FALLS
n2       bude  2026-01-01T01:00:00+01:00  0            +inf
n1       ayr   2026-01-01T04:20:00+01:00  0            10.6666

If one died when it fell silent: lacuna machines retire MACHINE --at last
`)
	o.expect(0, `availability jobs --month 2026-02 --by machine --match {site="ayr"} --format csv`, `
machine,from,to,sources,seconds,reporting,off,lost,unknown,coverage,may_fill,given_up,silent,lower_rises,upper_falls
n1,1769904000000,1772323200000,1,2419200,0,0,0,1,0,1,0,1,0,64
`)
	o.expect(0,
		"query jobs --over count --step month --tz America/Nuuk --from 2025-12-31 --to 2026-01-02 --format csv "+
			`--match {site="ayr"}`, `
from,to,complete,value,observed,lower,upper,stored,missing,in_tail
1767146400000,1767232800000,false,,5,6,6,5,1,0
1767232800000,1767319200000,false,,NaN,0,68,0,68,68
`)
	o.expect(0, "holes jobs"+fourHours, `
MACHINE  HOLE  FROM                  TO                    READINGS  NUMBERS  EPOCH
n1       gap   2026-01-01T01:20:00Z  2026-01-01T01:40:00Z  1         5        2026-01-01T00:00:00Z
n1       tail  2026-01-01T03:20:00Z  (open)                unknown   -        -
n2       tail  2026-01-01T00:00:00Z  (open)                unknown   -        -

INCOMPLETE: 5 readings stored from 2 sources; up to 7 missing (1 in gaps, 6 in unknown tails), at least 1.
`)
	o.expect(0, `readings jobs --match {machine="n1"} --from 2026-01-01T01:00:00Z --to 2026-01-01T04:00:00Z`, `
MACHINE  TIME                  NUMBER  VALUE
n1       2026-01-01T01:00:00Z  4       8
n1       2026-01-01T01:20:00Z  5       GAP until 2026-01-01T01:40:00Z
n1       2026-01-01T01:40:00Z  6       8
n1       2026-01-01T03:20:00Z  ?       TAIL: unknown from here on

INCOMPLETE: 2 readings stored from 1 source; up to 3 missing (1 in gaps, 2 in unknown tails), at least 1.
`)
	o.expectNote(0, "readings jobs --format csv"+fourHours, "INCOMPLETE")
	for _, command := range []string{"query --over avg", "holes", "readings"} {
		out, _ := o.run(0, "", strings.Fields(command+" jobs --format json"+fourHours)...)
		var got struct {
			client.Counts
			Sources []client.Report
		}
		if err := json.Unmarshal([]byte(out), &got); err != nil || got.Missing != 7 || len(got.Sources) != 2 {
			t.Errorf("%s printed %s: %v", command, out, err)
		}
	}
	o.run(0, "", "query", "jobs", "--match", `{site="ayr"}`, "--from", "1767225600000", "--to", "1767229200000", "--require-complete")
	o.expectNote(exitFailed, "query jbos", "no_match")
	o.expectNote(exitUsage, "query jobs --over mean", "choose from avg")
	o.expectNote(exitUsage, "holes jobs --from yesterday", "is not a time")
}

func TestRetiringAndClosing(t *testing.T) {
	o := newOperator(t)
	if out, _ := o.run(0, "", "machines", "silent", "--for", "1d", "--format", "csv"); !strings.Contains(out, "n1,ayr,jobs,1767237600000,") || strings.Count(out, "\n") != 3 {
		t.Errorf("silent sources:\n%s", out)
	}
	o.expect(0, "machines silent --for 200y --format json", `{"sources":[]}`+"\n")
	o.expectNote(exitUsage, "machines retire", "name the machines")
	o.expectNote(exitFailed, "machines retire n1 n3 --yes", `no machine is named "n3"`)
	o.expectNote(exitUsage, "machines retire --silent-for 1d", "add --yes")
	o.expectNote(exitUsage, "machines close n1", "add --yes")

	const sinceTheGap = "query jobs --over avg --from 2026-01-01T02:00:00Z --to now --require-complete"
	o.run(0, "", "machines", "retire", "n1", "--at", "last", "--yes")
	o.run(0, "", "machines", "retire", "--silent-for", "1d", "--at", "2026-01-02T00:10:00Z", "--yes")
	o.expectNote(exitIncomplete, sinceTheGap, "not complete")
	o.expect(0, "machines close --match {site=~\".+\"} --yes", `
MACHINE  METRIC  FROM                  THROUGH
n2       jobs    2026-01-01T00:00:00Z  2026-01-02T01:00:00Z

Closed 1 tail.
`)
	o.expectNote(0, sinceTheGap, "")
	o.expect(0, "machines --format csv", `
machine,site,labels,metric,period,min,max,start,history,end,lowest,highest,hold,term,since
n1,ayr,,jobs,20m,0,64,1767225600000,,1767237600000,,,,1,
n2,bude,"value=""=1+1""",jobs,1h,0,,1767225600000,,1767312600000,,,,1,
`)
	listing, _ := o.run(0, "", "machines", "--format", "json")
	o.run(0, listing, "machines", "apply", "-")
	if again, _ := o.run(0, "", "machines", "--format", "json"); again != listing {
		t.Errorf("applying the listing changed it to %s", again)
	}
}

func TestBackupCommands(t *testing.T) {
	o, file := newOperator(t), filepath.Join(t.TempDir(), "archive.backup")
	o.run(0, "", "backup", file)
	if _, notes := o.run(exitFailed, "", "backup", file); !strings.Contains(notes, "--overwrite") {
		t.Errorf("got %s", notes)
	}
	whole, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	fresh := operator{t, nodetest.Start(t, 3)}
	if err := os.WriteFile(file, whole[:len(whole)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	fresh.run(exitFailed, "", "restore", file)
	fresh.expect(0, "machines --format csv", "machine,site,labels,metric,period,min,max,start,history,end,lowest,highest,hold,term,since\n")

	fresh.run(0, string(whole), "restore", "-")
	fresh.run(0, "", "machines", "vouch", "--yes")
	want, _ := o.run(0, "", strings.Fields("readings jobs"+fourHours)...)
	fresh.expect(0, "readings jobs"+fourHours, want)

	o.cluster.Stop(0)
	if out, _ := o.run(0, "", "status"); !strings.Contains(out, "down") || !strings.Contains(out, "SHORT of a copy, 0 of them too short") {
		t.Errorf("status with a node stopped:\n%s", out)
	}
}

func TestBadInventoryFileNamesItsLine(t *testing.T) {
	for text, cause := range map[string]string{
		"{\"machines\": [\n{\"name\": \"a\",\n\"stream\": {}}]}":                 "line 3",
		"{\"machines\": [\n{\"name\": \"a\", \"name\": \"b\"}]}":                 "line 2",
		"{\"machines\": [{\"streams\":\n{\"load\": {\"period\": \"30 sec\"}}}]}": "is not a duration",
		"{}": "declares no machine",
	} {
		if _, err := readDeclaration(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", text, err, cause)
		}
	}
}

func TestTheRangeAskedIsTheRangeAnswered(t *testing.T) {
	o := newOperator(t)
	for _, step := range []string{"7d", "5d", "83m"} {
		before := time.Now().UnixMilli()
		out, _ := o.run(0, "", strings.Fields("query jobs --from now-7d --format json --step "+step)...)
		var a client.Answer
		if err := json.Unmarshal([]byte(out), &a); err != nil || a.To < before || a.To > time.Now().UnixMilli() || a.To-a.From != int64(7*client.Day) {
			t.Errorf("step %s: asked at %d, answered for %d to %d: %v", step, before, a.From, a.To, err)
		}
	}
	byDate, _ := o.run(0, "", strings.Fields("holes jobs --from 2026-01-01 --to 2026-01-01T04:00:00Z")...)
	o.expect(0, "holes jobs"+fourHours, byDate)
	for _, digits := range []string{"2027", "202701", "270105", "20270105", "05012027", "2027010514", "202701051400"} {
		o.expectNote(exitUsage, "query jobs --from "+digits, "Unix milliseconds")
		o.expectNote(exitUsage, "machines retire n1 --yes --at "+digits, "Unix milliseconds")
	}
}

func TestUnknownLabelsAreRefused(t *testing.T) {
	o := newOperator(t)
	for command, nearest := range map[string]string{
		`query jobs --by sit`:                        "site",
		`query jobs --by site,Value`:                 "value",
		`readings jobs --match machin!="n1"`:         "machine",
		`holes jobs --match {site="ayr",valeu=""}`:   "value",
		`machines --match stie!="ayr"`:               "site",
		`machines silent --for 1d --match sites!~""`: "site",
		`machines retire --yes --match sight!="ayr"`: "site",
	} {
		o.expectNote(exitUsage, command, `the nearest is "`+nearest+`"`)
	}
}

func TestARoundedFigureDoesNotPassForAWholeNumber(t *testing.T) {
	for f, want := range map[float64]string{0.9999996: "1.00000", -64.00001: "-64.0000", 64: "64", 0.1 + 1e-9: "0.1"} {
		if got := figure(f, 0); got != want {
			t.Errorf("%v is printed as %s, want %s", f, got, want)
		}
	}
}

func TestPrintedBoundsContainTheExactOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 50000 {
		f := random.NormFloat64() * math.Pow10(random.IntN(640)-330)
		lower, _ := strconv.ParseFloat(figure(f, roundDown), 64)
		upper, _ := strconv.ParseFloat(figure(f, roundUp), 64)
		if lower > f || upper < f || upper-lower > math.Abs(f)*1e-4 {
			t.Fatalf("%v is printed as [%v .. %v]", f, lower, upper)
		}
	}
}

func TestUsersTextStaysText(t *testing.T) {
	var out strings.Builder
	s := newSheet(&out, formatCSV, "name")
	for _, text := range []string{"Zürich", " @SUM(1)", "a\x1b[2J\tb\n\u202e\x9b"} {
		s.row(s.text(text))
	}
	if want := "name\nZürich\n' @SUM(1)\na\\x1b[2J\\tb\\n\\u202e\uFFFD\n"; s.flush() != nil || out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}
