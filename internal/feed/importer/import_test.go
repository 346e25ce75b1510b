package importer

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	begin    = 1_704_067_200_000 // 2024
	interval = 300_000
)

// history imports into one machine.
type history struct {
	t       *testing.T
	archive *client.Client
	options Options
	// asksPace leaves out AcceptPace.
	asksPace bool
	// endsOpen leaves out Through, which is otherwise the end of the last row's interval.
	endsOpen bool
}

// rows has a line for each character, from a slot on: a digit is its value, e is an empty value,
// and a space is no line.
func rows(slot int64, values string) (lines string) {
	for i, c := range values {
		if c != ' ' {
			lines += fmt.Sprintf("%d,%s\n", begin+(slot+int64(i))*interval, strings.Trim(string(c), "e"))
		}
	}
	return lines
}

func (h *history) try(files ...string) (*Summary, error) {
	o := h.options
	o.Metric, o.Site, o.Machine, o.Zone, o.Progress = "load", "ayr", h.t.Name(), cmp.Or(o.Zone, time.UTC), noProgress
	o.OnConflict, o.AcceptPace = cmp.Or(o.OnConflict, Stop), !h.asksPace
	for _, lines := range files {
		if !strings.HasPrefix(lines, "time,") {
			lines = "time,value\n" + lines
		}
		o.Files = append(o.Files, tempFile(h.t, lines))
	}
	if end := endOfLastInterval(files); o.Through == 0 && !h.endsOpen && end < time.Now().UnixMilli() {
		o.Through = end
	}
	return Import(h.t.Context(), h.archive, o)
}

func endOfLastInterval(files []string) (end int64) {
	for line := range strings.Lines(strings.Join(files, "")) {
		text, _, _ := strings.Cut(line, ",")
		if at, err := strconv.ParseInt(text, 10, 64); err == nil {
			end = max(end, model.Floor(at, interval)+interval)
		}
	}
	return end
}

func (h *history) load(files ...string) *Summary {
	h.t.Helper()
	summary, err := h.try(files...)
	if err != nil {
		h.t.Fatal(err)
	}
	return summary
}

// refuse checks that an import fails with a message, and changes nothing.
func (h *history) refuse(lines string, want ...string) {
	h.t.Helper()
	before := h.held(0, begin+400*model.Day)
	_, err := h.try(lines)
	for _, part := range want {
		if err == nil || !strings.Contains(err.Error(), part) {
			h.t.Errorf("got %v, want an error with %q", err, part)
		}
	}
	if after := h.held(0, begin+400*model.Day); !reflect.DeepEqual(before, after) {
		h.t.Errorf("the archive changed from %+v to %+v", before, after)
	}
}

func (h *history) held(from, to int64) *client.SourceReadings {
	return feedtest.Held(h.t, h.archive, h.t.Name(), "load", from, to)
}

// expect takes the count that is shown. That has more for early readings, since a silence begins in the interval before a row was due.
func (h *history) expect(picture string, missing int64) {
	h.t.Helper()
	feedtest.Expect(h.t, h.archive, h.t.Name(), "load", begin, interval, picture)
	if got := h.held(begin, begin+int64(len(picture))*interval).Missing; got != missing {
		h.t.Errorf("%d readings may be missing, want %d", got, missing)
	}
}

var stories = map[string]func(*history){
	"an empty value and a silence are unknown": func(h *history) {
		s := h.load(rows(0, "e12e34  567e"))
		h.expect("?12?34??567?", 5+7)
		if before := h.held(begin+interval, begin+3*interval-interval/20); before.Missing != 0 {
			h.t.Errorf("the hole spreads to the readings before it: %+v", before.Report)
		}
		if s.Saved != 7 || s.Empty != 3 || s.Silences != 2 || s.Intervals[interval] != 1 {
			h.t.Errorf("got %+v", s)
		}
	},
	"a silence short of two intervals is unknown too": func(h *history) {
		h.load(rows(0, "12345") + fmt.Sprintf("%d,6\n", begin+5*interval+interval*9/10))
		if held := h.held(begin, begin+6*interval); held.Stored != 6 || held.InTail == 0 {
			h.t.Errorf("got %+v", held.Report)
		}
	},
	"twice changes nothing": func(h *history) {
		lines := rows(6, "56e7") + rows(0, "12e3") + rows(0, "12")
		first, before := h.load(lines), h.held(0, begin+model.Day)
		second := h.load(lines)
		if first.Repeats != 2 || second.Saved != 0 || second.Known != 6 ||
			!reflect.DeepEqual(before, h.held(0, begin+model.Day)) {
			h.t.Errorf("got %+v, then %+v", first, second)
		}
		h.expect("12?3??56?7?", 5+6)
	},
	"the next file, an earlier one, and one in between": func(h *history) {
		h.load(rows(8, "123"))
		h.load(rows(11, "456"))
		h.expect("........123456", 0)
		h.load(rows(0, "123"))
		h.expect("123?????123456", 5+2)
		h.load(rows(3, "45678"))
		h.expect("12345678123456", 0)
	},
	"a file that has grown, and had a value put in": func(h *history) {
		h.load(rows(0, "12e4 6"))
		if s := h.load(rows(0, "12345678")); s.Saved != 4 || s.Known != 4 {
			h.t.Errorf("got %+v", s)
		}
		h.expect("12345678", 0)
	},
	"two values for one time": func(h *history) {
		lines := rows(0, "123") + rows(1, "9")
		h.refuse(lines, "is 2 in", "line 3", "but 9 in", "line 5", "--on-conflict", "nothing was written")
		for i, policy := range []string{KeepFirst, KeepLast, Skip} {
			h.options.OnConflict = policy
			h.load(rows(int64(3*i), "123"), rows(int64(3*i+1), "9"))
		}
		h.expect("1231931#3", 1)
	},
	"what is saved never changes": func(h *history) {
		h.load(rows(0, "123"))
		h.refuse(rows(1, "9345"), "line 2", "the archive holds 2")
		h.refuse(rows(3, "45")+fmt.Sprintf("%d,7\n", begin+interval/2), "line 4", "no reading was taken")
		h.refuse(rows(3, "456")+fmt.Sprintf("%d,7\n", begin+3*interval+999), "line 5", "--resolution")
		h.options.OnConflict = KeepFirst
		if s := h.load(rows(1, "9345")); s.LeftOut != 1 {
			h.t.Errorf("got %+v", s)
		}
		h.expect("12345", 0)
	},
	"a row that is left out leaves no complete answer behind": func(h *history) {
		h.load(rows(0, "12345678"))
		h.options.OnConflict = KeepFirst
		h.load(rows(0, "1294") + fmt.Sprintf("%d,9\n%d,7\n", begin+interval+100_000, begin+5*interval+500))
		h.expect("12345678", 2)
		h.options.OnConflict = Skip
		h.load(rows(0, "1294"))
		h.expect("12345678", 3)
	},
	"a stray row does not inflate the count of a lost one": func(h *history) {
		h.load(rows(0, "1111111111111111 11111111") + fmt.Sprintf("%d,1\n", begin+4*interval+1000))
		h.expect("1111111111111111?11111111", 2+1) // it may have come as early as the stray did
	},
	"regular losses are unknown until --period says that they are the pace": func(h *history) {
		lines := rows(0, "1111111111"+strings.Repeat(" 1", 40)+"111111111")
		if s := h.load(lines); s.Regular != 40 {
			h.t.Errorf("got %+v", s)
		}
		h.expect("1111111111?1?1", 2+4)
		h.options.Interval = 2 * interval
		h.load(lines)
		h.expect("1111111111.1.1", 0)
	},
	"--period reveals the losses that an import took for the pace": func(h *history) {
		lines := rows(0, "1 1 1 1")
		h.load(lines)
		h.options.Interval = interval
		h.refuse(lines, "as complete", "--on-conflict skip")
		h.options.OnConflict = Skip
		if s := h.load(lines); s.Retracted != 3 {
			h.t.Errorf("got %+v", s)
		}
		h.options.OnConflict = Stop
		h.load(lines)
		if held := h.held(begin, begin+6*interval); held.Missing < 3 || held.Missing > 6+1 {
			h.t.Errorf("got %+v", held.Report)
		}
	},
	"a faster file shortens the interval": func(h *history) {
		h.load(rows(0, "11111  111"))
		h.load(steady(begin+10*interval, 60_000, 10) + steady(begin+13*interval, 60_000, 10))
		h.expect("11111??11111?11", 3*5+4)
	},
	"an import that was cut short before its marks": func(h *history) {
		h.declareWithoutHold()
		_, err := h.archive.Write(h.t.Context(), &client.Write{Runs: []client.Run{
			{Machine: h.t.Name(), Metric: "load", Seq: 1, Time: begin, Step: interval, Values: []float64{1, 2, 3}},
			{
				Machine: h.t.Name(), Metric: "load", Epoch: begin + 4*interval,
				Seq: 1, Time: begin + 4*interval, Values: []float64{5},
			},
		}})
		if err != nil {
			h.t.Fatal(err)
		}
		h.load(rows(0, "123 5678"))
		h.expect("123?5678", 1+2)
	},
	"a lost row counts once if the period is the interval": func(h *history) {
		h.options.Resolution = interval
		h.load(rows(0, "1111111 11   111"))
		h.expect("1111111?11???111", 4)
		h.options.Interval = interval
		h.load(rows(7, "2"))
		h.expect("1111111211", 0)
	},
	"any silence takes rows of another pace": func(h *history) {
		h.load(rows(0, "11111"+strings.Repeat(" ", 40)+"11111"))
		h.load(rows(50, "11111  11111"))
		if s := h.load(steady(begin+20*interval+7000, 60_000, 30) + steady(begin+55*interval+7000, 60_000, 10)); s.Saved != 40 {
			h.t.Errorf("got %+v", s)
		}
	},
	"coverage is the share of the time that was not silent": func(h *history) {
		h.load(rows(0, "11111111    11111 11"))
		answer, err := h.archive.Query(h.t.Context(), client.Query{
			Metric: "load", Match: client.MatchMachines(h.t.Name()), From: begin, To: begin + 20*interval,
		})
		if err != nil || math.Abs(float64(answer.Series[0].Coverage[0])-0.75) > 0.01 {
			h.t.Errorf("got %+v, %v", answer, err)
		}
	},
	"a later file may be finer": func(h *history) {
		h.load(rows(0, "111111111111"))
		h.options.Through = begin + 12*interval + 100_000
		h.load(steady(begin+12*interval, 2000, 50))
		if held := h.held(begin, begin+12*interval+100_000); held.Stored != 62 || held.Missing != 0 {
			h.t.Errorf("got %+v", held.Report)
		}
	},
	"the hold spans the slowest pace": func(h *history) {
		h.load(steady(begin, 60_000, 100) + steady(begin+20*interval, interval, 20))
		if held := h.held(begin, begin+40*interval); held.Missing != 0 || h.stream().Hold != interval*3/2 {
			h.t.Errorf("got %+v and %+v", held.Report, h.stream())
		}
	},
	"no pause outlasts the hold": func(h *history) {
		h.load(steady(begin, 60_000, 10))
		if s := h.load(rows(2, "123")); s.Outlasted != 2 {
			h.t.Errorf("got %+v", s)
		}
		if held := h.held(begin+2*interval, begin+3*interval); len(held.Tails) != 1 ||
			held.Tails[0].From != begin+2*interval+90_000 || held.Tails[0].To != begin+3*interval {
			h.t.Errorf("got %+v, want a tail from the end of the hold", held.Report)
		}
	},
	"rows that are there for another column are no readings": func(h *history) {
		h.load(rows(0, "12345") + strings.ReplaceAll(steady(begin-interval+17_000, interval, 6), ",1\n", ",\n"))
		h.expect("12345", 0)
	},
	"every other value is empty": func(h *history) {
		h.load(rows(0, "1e2e3e4e5"))
		h.expect("1?2?3?4?5", 4+5)
	},
	"a slot with two rows stays unknown": func(h *history) {
		h.options.Resolution, h.options.OnConflict = interval/2, KeepFirst
		if s := h.load(rows(0, "1111111111") + fmt.Sprintf("%d,9\n", begin+2*interval+1000)); s.LeftOut != 2 {
			h.t.Errorf("got %+v", s)
		}
		h.expect("11?1111111", 1)
	},
	"a source without a hold gets one from all its files": func(h *history) {
		h.declareWithoutHold()
		_, err := h.archive.Write(h.t.Context(), &client.Write{Runs: []client.Run{
			{Machine: h.t.Name(), Metric: "load", Seq: 1, Time: begin, Step: interval, Values: []float64{1, 2, 3, 4}},
		}})
		if s := h.load(rows(2, "345")); err != nil || s.WithoutHold != 1 || h.stream().Hold != 0 {
			h.t.Errorf("got %+v and %v", s, err)
		}
		if s := h.load(rows(0, "12345")); s.WithoutHold != 0 || h.stream().Hold != interval*3/2 {
			h.t.Errorf("got %+v and %+v", s, h.stream())
		}
	},
	"the level is exact between rows, and unknown for the silent time": func(h *history) {
		h.options.Min, h.options.Max = new(client.Float(0)), new(client.Float(10))
		h.load(rows(0, "2222  4444"))
		answer, err := h.archive.Query(h.t.Context(), client.Query{
			Metric: "load", Match: client.MatchMachines(h.t.Name()), From: begin, To: begin + 10*interval, Step: 2 * interval,
		})
		if err != nil {
			h.t.Fatal(err)
		}
		if got := fmt.Sprint(answer.Series[0].Lower, answer.Series[0].Upper); got != "[2 1.95 0 4 4] [2 2.2 10 4 4]" {
			h.t.Errorf("got the bounds %s", got)
		}
	},
	"rows go to the term of their time": func(h *history) {
		h.load(rows(0, "12"))
		_, err := h.archive.Declare(h.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
			Name: h.t.Name(), Term: 2, Since: new(int64(begin + 4*interval)),
			Streams: map[string]client.Stream{"load": {Period: interval, Hold: interval}},
		}}})
		if err != nil {
			h.t.Fatal(err)
		}
		for _, want := range []int64{6, 0} {
			s := h.load(rows(0, "12345678"))
			held, err := h.archive.Readings(h.t.Context(), client.Selection{
				Metric: "load", Match: client.MatchMachines(h.t.Name()), From: begin, To: begin + 8*interval,
			})
			if err != nil || s.Saved != want || s.Machines != 1 || held.Stored != 8 || !held.Complete {
				h.t.Errorf("got %+v, and then %+v, %v", s, held, err)
			}
		}
	},
	"one row needs a period": func(h *history) {
		h.refuse(rows(0, "1"), "--period")
		h.options.Interval = interval
		h.load(rows(0, "1"))
		h.expect("1?", 1+1)
	},
	"jitter and drift, over files in any order": func(h *history) {
		random := rand.New(rand.NewPCG(7, 8))
		var want []int64
		files := make([]string, 6)
		for i, at := 0, int64(begin); i < 3000; i++ {
			want, files[i/500] = append(want, at), files[i/500]+fmt.Sprintf("%d,%d\n", at, i)
			at += interval + 1000*(random.Int64N(9)-3)
		}
		for _, i := range []int{2, 3, 0, 5, 1, 4} {
			h.load(files[i])
		}
		h.expectAll(want)
	},
	"more rows than are placed at a time": func(h *history) {
		var want []int64
		var lines strings.Builder
		for i := range int64(chunkRows + 100) {
			want = append(want, begin+1000*i)
			fmt.Fprintf(&lines, "%d,%d\n", want[i], i%7)
		}
		h.load(lines.String())
		h.expectAll(want)
		if s := h.load(lines.String()); s.Saved != 0 {
			h.t.Errorf("got %+v", s)
		}
	},
	"an import that was cut short": func(h *history) {
		// The declaration, the mark and one of the runs got through.
		h.declareWithoutHold()
		result, err := h.archive.Write(h.t.Context(), &client.Write{
			Runs:  []client.Run{{Machine: h.t.Name(), Metric: "load", Seq: 4, Time: begin + 3*interval, Values: []float64{4}}},
			Marks: []client.Mark{{Machine: h.t.Name(), Metric: "load", Seq: 6, Through: begin + 6*interval}},
		})
		if err != nil || result.Saved != 1 {
			h.t.Fatal(err, result)
		}
		h.load(rows(0, "12e4e6 78"))
		h.expect("12#4#6?78", 2+1+1)
	},
}

// steady has n lines, a step apart.
func steady(from, step, n int64) (lines string) {
	for i := range n {
		lines += fmt.Sprintf("%d,1\n", from+i*step)
	}
	return lines
}

func (h *history) declareWithoutHold() {
	_, err := h.archive.Declare(h.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{
			Name:    h.t.Name(),
			Site:    "ayr",
			Start:   new(int64(begin)),
			Streams: map[string]client.Stream{"load": {Period: interval / 2}},
		},
	}})
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *history) stream() client.Stream {
	listing, err := h.archive.Machines(h.t.Context(), client.MatchMachines(h.t.Name()))
	if err != nil {
		h.t.Fatal(err)
	}
	return listing.Machines[0].Streams["load"]
}

// expectAll checks that exactly these times are stored, with no hole between them.
func (h *history) expectAll(want []int64) {
	h.t.Helper()
	held := h.held(want[0], want[len(want)-1]+1)
	var got []int64
	for _, run := range held.Runs {
		got = append(got, run.Times...)
	}
	if !slices.Equal(got, want) || held.Missing != 0 {
		h.t.Errorf("got %d of %d readings, and %+v", len(got), len(want), held.Report)
	}
}

func TestStories(t *testing.T) {
	archive := nodetest.Start(t, 3).Client()
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(&history{t: t, archive: archive})
		})
	}
}

// smallProxy refuses large requests, as nginx does.
type smallProxy struct{ limit int64 }

func (p smallProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.ContentLength <= p.limit {
		return http.DefaultTransport.RoundTrip(r)
	}
	reply := httptest.NewRecorder()
	http.Error(reply, "<html>too large</html>", http.StatusRequestEntityTooLarge)
	return reply.Result(), nil
}

func TestBehindAProxyThatLimitsRequests(t *testing.T) {
	archive, err := client.New(client.Config{URLs: nodetest.Start(t, 3).URLs(), Transport: smallProxy{1 << 20}})
	if err != nil {
		t.Fatal(err)
	}
	const machines, noisyRows = 4000, 150_000
	lines := []byte("time,host,value\n")
	for i := range machines {
		lines = fmt.Appendf(lines, "%d,%0250d,1\n", begin, i)
	}
	for i := range int64(noisyRows) {
		lines = fmt.Appendf(lines, "%d,noisy,%v\n", begin+i*interval+rand.Int64N(9000), rand.NormFloat64())
	}
	s, err := Import(t.Context(), archive, Options{
		Files: []string{tempFile(t, string(lines))}, Metric: "load", Site: "ayr", MachineColumns: []string{"host"},
		Zone: time.UTC, Progress: noProgress, AcceptPace: true,
	})
	if err != nil || s.Saved != machines+noisyRows {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestRowsAtARelaysPaceAreNotTakenForSums(t *testing.T) {
	archive := nodetest.Start(t, 3).Client()
	file := tempFile(t, fmt.Sprintf("time,host,value\n%d,n,1\n%d,n,2\n", begin, begin+10_000))
	_, err := Import(t.Context(), archive, Options{
		Files: []string{file}, Metric: "load", Site: "ayr", MachineColumns: []string{"host"}, Zone: time.UTC, Progress: noProgress, Interval: 10_000,
	})
	if err == nil {
		_, err = archive.Query(t.Context(), client.Query{Metric: "load", By: []string{"instance"}, From: begin, To: begin + 10_000})
	}
	if err != nil {
		t.Error(err)
	}
}

func TestRowsBeyondRetention(t *testing.T) {
	archive := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 10 * 24 * time.Hour }).Client()
	waittest.Eventually(t, "a horizon",
		func() bool { c, err := archive.Cluster(t.Context()); return err == nil && c.Horizon > 0 })
	h := &history{t: t, archive: archive}
	if _, err := h.try(rows(0, "123")); err == nil || !strings.Contains(err.Error(), "lacuna retention set") {
		t.Errorf("got %v", err)
	}
	lines := rows(0, "123") + rows((time.Now().UnixMilli()-begin)/interval-10, "45")
	h.failsWith("lacuna retention set", lines)
	if listing, err := archive.Machines(t.Context(), ""); err == nil && len(listing.Machines) > 0 {
		t.Errorf("the stop has declared %+v", listing.Machines)
	}
	h.options.SkipExpired = true
	if s := h.load(lines); s.Expired != 3 || s.Saved != 2 {
		t.Errorf("got %+v", s)
	}
}
