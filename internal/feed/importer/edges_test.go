package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
)

func (h *history) declare(m client.Machine) {
	h.t.Helper()
	m.Name = h.t.Name()
	if _, err := h.archive.Declare(h.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}}); err != nil {
		h.t.Fatal(err)
	}
}

func (h *history) count(from, to int64) *client.Answer {
	h.t.Helper()
	answer, err := h.archive.Query(h.t.Context(), client.Query{
		Metric: "load", Match: client.MatchMachines(h.t.Name()), From: from, To: to, Over: "count",
	})
	if err != nil {
		h.t.Fatal(err)
	}
	return answer
}

var storiesOfEdges = map[string]func(*history){
	"a last row does not vouch for time to come": func(h *history) {
		// The pace is so slow, and so chosen, that the next row is not due for hours.
		pace, now := int64(model.Day), time.Now().UnixMilli()
		for now%pace < model.Hour || now%pace > pace/2 {
			pace += model.Hour
		}
		last := model.Floor(now, pace)
		h.options.Resolution = 1000
		h.load(steady(last-9*pace, pace, 10))
		if h.count(now, now+60_000).Complete {
			h.t.Error("the coming minute is complete")
		}
		if s := h.load(steady(last-9*pace, pace, 10) + fmt.Sprintf("%d,60\n", now)); s.Saved != 1 || !h.count(last, now).Complete {
			h.t.Errorf("got %+v", s)
		}
	},
	"a dispute among the files retracts the stored reading": func(h *history) {
		h.load(rows(0, "12345"))
		h.options.OnConflict = Skip
		h.load(rows(0, "12345"), rows(0, "12945"))
		h.expect("12345", 1)
	},
	"the whole log reveals the losses in a part": func(h *history) {
		part := rows(20, strings.Repeat("1 ", 20))
		h.load(part)
		h.refuse(rows(0, strings.Repeat("1", 20))+part+rows(60, strings.Repeat("1", 20)), "as complete", "--on-conflict skip")
	},
	"rows after the end stop the import": func(h *history) {
		h.load(rows(0, "123"))
		h.declare(client.Machine{End: new(int64(begin + 3*interval))})
		h.options.OnConflict = KeepFirst
		h.refuse(rows(3, "456"), "retired", "--revive")
	},
	"a new metric reaches into terms that have ended": func(h *history) {
		h.declare(client.Machine{Site: "ayr", Start: new(int64(begin)), Streams: map[string]client.Stream{"cpu": {Period: 1000}}})
		h.declare(client.Machine{Term: 2, Since: new(int64(begin + 4*interval + 1000)), Labels: map[string]string{"gpu": "a"}})
		h.declare(client.Machine{Term: 3, Since: new(int64(begin + 10*interval)), Labels: map[string]string{"gpu": "b"}})
		h.declare(client.Machine{End: new(int64(begin + 20*interval))})
		for _, want := range []int64{8, 0} {
			if s := h.load(rows(0, "22222222")); s.Saved != want || !h.count(begin, begin+8*interval).Complete ||
				h.count(begin+12*interval, begin+13*interval).Complete {
				h.t.Errorf("got %+v", s)
			}
		}
		level, err := h.archive.Query(h.t.Context(), client.Query{
			Metric: "load", Match: client.MatchMachines(h.t.Name()), From: begin + 4*interval, To: begin + 5*interval,
		})
		if err != nil || level.Series[0].Upper[0] < 2 {
			h.t.Errorf("the level after the seam is %+v, %v", level, err)
		}
	},
	"history reaches into a term from before its stream": func(h *history) {
		h.declare(client.Machine{Site: "ayr", Start: new(int64(begin)), Streams: map[string]client.Stream{"cpu": {Period: 1000}}})
		h.declare(client.Machine{
			Term: 2, Since: new(int64(begin + 10*interval)), Streams: map[string]client.Stream{"load": {Period: 30_000}},
		})
		for _, want := range []int64{8, 0} {
			if s := h.load(rows(0, "22222222")); s.Saved != want || !h.count(begin, begin+8*interval).Complete ||
				h.count(begin+8*interval, begin+9*interval).Complete {
				h.t.Errorf("got %+v", s)
			}
		}
	},
	"a step across a seam is judged like any other": func(h *history) {
		lines := steady(begin+20_000, interval, 10) + steady(begin+20_000+13*interval, interval, 10)
		h.load(steady(begin+20_000, interval, 3))
		h.declare(client.Machine{Term: 2, Since: new(int64(begin + 4*interval + 90_000)), Labels: map[string]string{"gpu": "a"}})
		h.declare(client.Machine{Term: 3, Since: new(int64(begin + 11*interval)), Labels: map[string]string{"gpu": "b"}})
		for range 2 {
			if s := h.load(lines); s.Silences != 1 || !h.count(begin+20_000, begin+10*interval).Complete ||
				h.count(begin+11*interval, begin+12*interval).Complete {
				h.t.Errorf("got %+v and %+v", s, h.count(begin+20_000, begin+10*interval))
			}
		}
	},
}

func TestEdges(t *testing.T) {
	archive := nodetest.Start(t, 3).Client()
	for name, story := range storiesOfEdges {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(&history{t: t, archive: archive})
		})
	}
}

func TestAnExpiredRowShowsThatItsMachineExisted(t *testing.T) {
	archive := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 10 * 24 * time.Hour }).Client()
	waittest.Eventually(t, "a horizon", func() bool { c, err := archive.Cluster(t.Context()); return err == nil && c.Horizon > 0 })
	back := time.Now().UnixMilli() - model.Day
	of := func(host, lines string) string { return strings.ReplaceAll(lines, "\n", ","+host+"\n") }
	text := "time,value,host\n" + of("gone", rows(0, "123")) + of("back", rows(0, "123")+steady(back, interval, 10))
	_, err := Import(t.Context(), archive, Options{
		Files: []string{tempFile(t, text)}, Metric: "load", Site: "ayr", MachineColumns: []string{"host"},
		Interval: interval, SkipExpired: true, Zone: time.UTC, Progress: noProgress,
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, machine := range []string{"gone", "back"} {
		answer, err := archive.Query(t.Context(), client.Query{
			Metric: "load", Match: client.MatchMachines(machine), From: back - 5*model.Day, To: back - model.Day,
		})
		if err != nil || answer.Complete {
			t.Errorf("%s: got %+v, %v", machine, answer, err)
		}
	}
}

func TestTheValueIsChosenOnlyIfNoOtherColumnCouldBeMeant(t *testing.T) {
	for _, content := range []string{
		"time,index,used\n1706711400,0,841 MiB\n",
		",time,state\n0,1706711400,up\n",
		"time,running,queued\n" + strings.Repeat("1706711400,,900\n", 2*linesSniffed) + "1706711700,5,900\n",
		"time,LOAD,%user\n1706711400,-1,5\n",
		"time,load,value\n1706711400,0,5\n",
	} {
		if got, err := readText(t, content, Options{}); err == nil || !strings.Contains(err.Error(), "--value-column") {
			t.Errorf("%.60q: got %.60q, %v", content, got, err)
		}
	}
	if _, err := readText(t, "time,host,jobs,remark\n1706711400,10.0.0.1,5,\n", Options{}); err != nil {
		t.Error(err)
	}
}
