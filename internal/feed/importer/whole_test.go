package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// dailyInLondon has a row for each of some days of March 2024, on whose 31st the clocks went forward.
func dailyInLondon(days ...int) (lines string) {
	for _, day := range days {
		lines += time.Date(2024, 3, day, 0, 0, 0, 0, time.UTC).Format("2006-01-02,1\n")
	}
	return lines
}

var storiesOfUnseenTime = map[string]func(*history){
	"the next file may begin early": func(h *history) {
		h.endsOpen = true
		h.load(rows(0, "1111"))
		if h.count(begin+3*interval+1000, begin+3*interval+2000).Complete {
			h.t.Error("the time after the last row is complete")
		}
		h.load(steady(begin+4*interval-1000, interval, 4))
		if answer := h.count(begin, begin+7*interval); !answer.Complete || answer.Stored != 8 {
			h.t.Errorf("got %+v", answer)
		}
	},
	"a silence takes the row after a short day": func(h *history) {
		h.options.Zone, h.options.Interval = zone(h.t, "Europe/London"), client.Duration(model.Day)
		h.load(dailyInLondon(25, 26, 27, 28, 29, 30, 31, 50))
		if s := h.load(dailyInLondon(32, 33)); s.Saved != 2 {
			h.t.Errorf("got %+v", s)
		}
	},
	"--through closes the last step, also later": func(h *history) {
		h.endsOpen = true
		h.load(rows(0, "1111"))
		h.options.Through = begin + 4*interval
		h.load(rows(0, "1111"))
		h.expect("1111", 0)
		h.options.Through = time.Now().Add(time.Hour).UnixMilli()
		h.refuse(rows(4, "11"), "still to come")
	},
	"--through hides no row that was due": func(h *history) {
		h.options.Through = begin + 4*interval + interval/4
		h.load(rows(0, "1111"))
		if h.count(begin+4*interval, begin+4*interval+1000).Complete || !h.count(begin, begin+3*interval+interval/2).Complete {
			h.t.Errorf("got %+v", h.held(begin, begin+5*interval).Report)
		}
		h.options.Through = begin + 8*interval + 1000
		h.load(rows(4, "1111e"))
		if h.count(begin+8*interval, begin+8*interval+1000).Complete {
			h.t.Error("the time of an empty value is complete")
		}
	},
	"a replacement says nothing of the time after its last row": func(h *history) {
		h.options.Min, h.options.Max = new(client.Float(0)), new(client.Float(9))
		h.load(rows(0, "11111111"))
		h.options.Replace, h.options.Reason, h.endsOpen = true, "wrong unit", true
		h.load(rows(2, "55"))
		answer, err := h.archive.Query(h.t.Context(), client.Query{
			Metric: "load", Match: client.MatchMachines(h.t.Name()), From: begin + 3*interval, To: begin + 4*interval,
		})
		if err != nil || answer.Series[0].Lower[0] > 5 || answer.Series[0].Upper[0] < 5 {
			h.t.Errorf("got %+v, %v", answer, err)
		}
	},
	"a weekly row counts in its own week": func(h *history) {
		const week = 7 * model.Day
		h.load(fmt.Sprintf("%d,10\n%d,900\n%d,20\n", begin, begin+week, begin+2*week))
		answer, err := h.archive.Query(h.t.Context(), client.Query{
			Metric: "load", Match: client.MatchMachines(h.t.Name()), From: begin, To: begin + week, Then: "max",
		})
		if err != nil || !answer.Complete || answer.Series[0].Upper[0] != 10 {
			h.t.Errorf("got %+v, %v", answer, err)
		}
	},
	"one stop asks for all that is lacking": func(h *history) {
		h.options.Zone, h.asksPace = noZone, true
		_, err := h.try("time,value,rack\n" + "01/02/2024 10:00,\"1,234\",a\n01/02/2024 10:05,\"2,345\",b\n01/02/2024 10:10,3,a\n01/02/2024 10:15,4\n")
		var open Questions
		var flags []string
		errors.As(err, &open)
		for _, q := range open {
			flags = append(flags, q.Answers[0].Flag)
		}
		if want := strings.Fields("--date-order --decimal --timezone --short-rows --ignore-column --period"); !slices.Equal(flags, want) {
			h.t.Errorf("got %v from %v", flags, err)
		}
		if held := h.held(begin, begin+400*model.Day); held != nil {
			h.t.Errorf("the archive holds %+v", held)
		}
	},
}

func TestAnImportClaimsNoTimeThatItHasNotSeen(t *testing.T) {
	archive := nodetest.Start(t, 3).Client()
	for name, story := range storiesOfUnseenTime {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(&history{t: t, archive: archive})
		})
	}
}
