package importer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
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
	o.Metric, o.Site, o.Machine, o.Zone, o.Progress = "load", "ayr", h.t.Name(), time.UTC, noProgress
	o.OnConflict = cmp.Or(o.OnConflict, Stop)
	for _, lines := range files {
		o.Files = append(o.Files, tempFile(h.t, "time,value\n"+lines))
	}
	return Import(h.t.Context(), h.archive, o)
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

func (h *history) expect(picture string, missing int64) {
	h.t.Helper()
	feedtest.Expect(h.t, h.archive, h.t.Name(), "load", begin, interval, picture)
	if got := h.held(begin, begin+int64(len(picture))*interval).Missing; got != missing {
		h.t.Errorf("%d readings may be missing, want %d", got, missing)
	}
}

var stories = map[string]func(*history){
	"an empty value is a gap, and a silence unknown": func(h *history) {
		s := h.load(rows(0, "e12e34  567e"))
		h.expect("#12#34??567#", 3+4)
		if before := h.held(begin+interval, begin+3*interval); before.Missing != 0 {
			h.t.Errorf("the gap spreads to the readings before it: %+v", before.Report)
		}
		if s.Saved != 7 || s.Empty != 3 || s.Silences != 1 || s.Intervals[interval] != 1 {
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
		if first.Repeats != 2 || second.Saved != 0 || second.Known != 6 || !reflect.DeepEqual(before, h.held(0, begin+model.Day)) {
			h.t.Errorf("got %+v, then %+v", first, second)
		}
		h.expect("12#3??56#7?", 2+4+2)
	},
	"the next file, an earlier one, and one in between": func(h *history) {
		h.load(rows(8, "123"))
		h.load(rows(11, "456"))
		h.expect("........123456", 0)
		h.load(rows(0, "123"))
		h.expect("123?????123456", 10)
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
		h.refuse(rows(3, "456")+fmt.Sprintf("%d,7\n", begin+3*interval+1000), "line 5", "--resolution")
		h.options.OnConflict = KeepFirst
		if s := h.load(rows(1, "9345")); s.LeftOut != 1 {
			h.t.Errorf("got %+v", s)
		}
		h.expect("12345", 0)
	},
	"one row needs a period": func(h *history) {
		h.refuse(rows(0, "1"), "--period")
		h.options.Interval = interval
		h.load(rows(0, "1"))
		h.expect("1?", 2)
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
		for i := range int64(chunkRows + 10) {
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
		_, err := h.archive.Declare(h.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
			{Name: h.t.Name(), Site: "ayr", Start: new(int64(begin)), Streams: map[string]client.Stream{"load": {Period: interval / 2}}},
		}})
		result, _ := h.archive.Write(h.t.Context(), &client.Write{
			Runs:  []client.Run{{Machine: h.t.Name(), Metric: "load", Seq: 4, Time: begin + 3*interval, Values: []float64{4}}},
			Marks: []client.Mark{{Machine: h.t.Name(), Metric: "load", Seq: 6, Through: begin + 6*interval}},
		})
		if err != nil || result.Saved != 1 {
			h.t.Fatal(err, result)
		}
		h.load(rows(0, "12e4e6 78"))
		h.expect("12#4#6?78", 2+2)
	},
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

func TestRowsBeyondRetention(t *testing.T) {
	archive := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 10 * 24 * time.Hour }).Client()
	waittest.Eventually(t, "a horizon", func() bool { c, err := archive.Cluster(t.Context()); return err == nil && c.Horizon > 0 })
	h := &history{t: t, archive: archive}
	if _, err := h.try(rows(0, "123")); err == nil || !strings.Contains(err.Error(), "--retention") {
		t.Errorf("got %v", err)
	}
	if s := h.load(rows(0, "123") + rows((time.Now().UnixMilli()-begin)/interval-10, "45")); s.Expired != 3 || s.Saved != 2 {
		t.Errorf("got %+v", s)
	}
}
