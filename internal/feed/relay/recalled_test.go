package relay

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// answer returns the stored series that a range selector asks for.
func (l *listingSender) answer(r *http.Request) (result []any) {
	var metric string
	var length int64
	if _, err := fmt.Sscanf(r.FormValue("query"), "{__name__=%q}[%dms]", &metric, &length); err != nil {
		return nil
	}
	seconds, _ := strconv.ParseFloat(r.FormValue("time"), 64)
	to, bySeries := int64(math.Round(seconds*1000)), map[string]map[string]any{}
	for _, series := range l.stored {
		t, labels := series.Samples[0].Timestamp, map[string]string{}
		for _, label := range series.Labels {
			labels[label.Name] = label.Value
		}
		if labels[nameLabel] != metric || t < to-length || t > to {
			continue
		}
		id := identityOf(labels)
		if bySeries[id] == nil {
			bySeries[id] = map[string]any{"metric": labels, "values": []any{}}
			result = append(result, bySeries[id])
		}
		bySeries[id]["values"] = append(bySeries[id]["values"].([]any), []any{float64(t) / 1000, "1"})
	}
	return result
}

func (l *listingSender) stores(scrape []prompb.TimeSeries) []prompb.TimeSeries {
	l.Lock()
	defer l.Unlock()
	l.stored = append(l.stored, scrape...)
	return scrape
}

func (l *listingSender) isAsked() {
	for isBehind := true; isBehind; {
		var err error
		isBehind, err = l.handler.recallSpan(l.t.Context(), 0, true)
		l.must(err)
	}
}

// recalledBeside has the usual target deliver ten scrapes. In the slots 3 to 5, the sender also stores those of another, of
// which only some reports come. It is never listed, and the relay is restarted before it asks.
func (l *listingSender) recalledBeside(other string, reports int, lines ...string) {
	for slot := range 10 {
		l.lists(l.at(slot), "")
		l.send(l.stores(l.scrape(l.at(slot), "", "jobs 5"))...)
		if 3 <= slot && slot <= 5 {
			if came := l.stores(l.scrape(l.at(slot), other, lines...))[len(lines):][:reports]; reports > 0 {
				l.send(came...)
			}
		}
		if slot == 0 {
			_, err := l.handler.recallSpan(l.t.Context(), 0, true)
			l.must(err)
		}
		l.pass(interval * time.Millisecond)
	}
	l.restart(l.site.rule)
	l.isAsked()
	l.pass(2 * time.Minute)
}

func filtersOut(metrics string) func(*listingSender) {
	return func(l *listingSender) {
		l.filters = fmt.Sprintf("{source_labels: [__name__], regex: '%s', action: drop}", metrics)
	}
}

func (s selector) secondMachine() string { return fmt.Sprintf(`job="gpu",instance="%s-2"`, s.machine) }

var storiesOfRecalls = map[string]func(selector){
	"a stream whose samples are lost behind a filter is a hole": func(s selector) {
		s.with()
		s.restart("jobs")
		s.withSender(filtersOut("go_.*")).recalledBeside(s.secondMachine(), 2, "jobs 3")
		s.machine += "-2"
		s.awaitUnknown("load", 3)
	},
	"but not if the machine lacks the metric": func(s selector) {
		s.with()
		s.restart("jobs")
		s.withSender(filtersOut("go_.*")).recalledBeside(s.secondMachine(), 2, "go_threads 3")
		if !s.siteIsComplete("load", 4) {
			s.t.Error("a machine that lacks the metric has a stream")
		}
	},
	"or the filter drops it": func(s selector) {
		s.with()
		s.restart("jobs")
		s.withSender(func(l *listingSender) { l.filters = "{source_labels: [job], regex: gpu, action: drop}" }).recalledBeside(s.secondMachine(), 0, "jobs 3")
		if !s.siteIsComplete("load", 4) {
			s.t.Error("a series that is not sent has a stream")
		}
	},
	"a target that no list has shown is a hole, which its backlog can fill": func(s selector) {
		s.with("jobs,min=0")
		s.withSender(plainSender).recalledBeside(`job="gpu"`, 0, "jobs 3")
		s.awaitHole("target/gpu", 3)
		s.expectTotal("jobs", 1, 2, 5, 5)
		for slot := 3; slot <= 5; slot++ {
			s.send(s.scrape(s.at(slot), `job="gpu"`, "jobs 3")...)
		}
		s.expectTotal("jobs", 4, 4, 8, 8)
	},
	"so is the sum of its machine, for that time": func(s selector) {
		s.with()
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		s.withSender(plainSender).recalledBeside(`job="gpu"`, 0, "jobs 3")
		s.awaitUnknown("load", 4)
		s.expectTotal("load", 1, 1, 5, 5)
		s.expectTotal("load", 8, 8, 5, 5)
	},
	"and of a machine that was never heard": func(s selector) {
		s.with()
		s.restart("sum(jobs)")
		s.withSender(plainSender).recalledBeside(s.secondMachine(), 0, "jobs 3")
		s.machine += "-2"
		s.awaitUnknown("load", 3)
	},
	"what has come before a restart costs nothing": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		s.withSender(plainSender).recalledBeside(`job="gpu"`, 2)
		s.expectTotal("jobs", 1, 2, 5, 5)
		s.expectTotal("load", 1, 8, 5, 5)
	},
}

func TestWhatASenderHasStored(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfRecalls)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storiesOfRecalls[name](newSelector(t, cluster, fmt.Sprint("m", i), "jobs"))
		})
	}
}
