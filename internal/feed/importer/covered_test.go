package importer

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

func (h *history) change(m client.Machine) {
	h.t.Helper()
	m.Name = h.t.Name()
	if _, err := h.archive.Declare(h.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}}); err != nil {
		h.t.Fatal(err)
	}
}

// move declares the machine with another metric, at one site for four slots, and then at another.
func (h *history) move(from, to string) {
	h.t.Helper()
	h.change(client.Machine{Site: from, Start: new(int64(begin)), Streams: map[string]client.Stream{"jobs": {Period: interval}}})
	h.change(client.Machine{Term: 2, Since: new(int64(begin + 4*interval)), Site: to})
}

// expectHole checks that the machine's load is unknown in a slot.
func (h *history) expectHole(slot int64) {
	h.t.Helper()
	from := begin + slot*interval
	answer, err := h.archive.Query(h.t.Context(), client.Query{Metric: "load", Match: client.MatchMachines(h.t.Name()), From: from, To: from + interval})
	if err != nil || answer.Complete {
		h.t.Errorf("slot %d has %+v, %v", slot, answer, err)
	}
}

func TestAMachineHasASourceFromItsFirstRowOn(t *testing.T) {
	archive := nodetest.Start(t, 3).Client()
	for name, story := range map[string]func(*history){
		"a replacement before its stream": func(h *history) {
			h.load(rows(10, "123"))
			h.options.Replace, h.options.Reason = true, "x"
			h.load(rows(0, "456"))
			h.expectHole(7)
		},
		"a replacement of nothing, beside a void": func(h *history) {
			h.move("ayr", "ayr")
			if _, err := h.archive.Void(h.t.Context(), client.Void{Match: client.MatchMachines(h.t.Name()), To: begin + 1, Reason: "x"}); err != nil {
				h.t.Fatal(err)
			}
			h.options.Replace, h.options.Reason = true, "x"
			h.load(rows(1, "456"))
			h.expectHole(7)
		},
		"a replacement after its stream's end": func(h *history) {
			h.load(rows(0, "123"))
			h.change(client.Machine{Streams: map[string]client.Stream{"load": {End: new(int64(begin + 3*interval))}}})
			h.options.Replace, h.options.Reason = true, "x"
			h.refuse(rows(5, "456"), "after the end")
		},
		"a stream that resumes before its term": func(h *history) {
			h.move("ayr", "ayr")
			h.load(rows(4, "12"))
			h.change(client.Machine{Streams: map[string]client.Stream{"load": {End: new(int64(begin + 6*interval))}}})
			resumed := client.Stream{Period: 1000, Hold: 2 * interval, Interval: interval, Since: new(int64(begin + 8*interval))}
			h.change(client.Machine{Term: 3, Since: new(int64(begin + 12*interval)), Streams: map[string]client.Stream{"load": resumed}})
			h.load(rows(8, "345"))
			h.options.Replace, h.options.Reason = true, "x"
			h.load(rows(8, "678"))
		},
		"history before a target": func(h *history) {
			target := client.Stream{Period: interval, Target: &client.Target{Profile: []client.Rule{{Metric: "load"}}}}
			h.change(client.Machine{Site: "ayr", Start: new(int64(begin + 12*interval)), Streams: map[string]client.Stream{"target/node": target}})
			h.load(rows(0, "123"))
			h.expectHole(7)
		},
		"rows between the terms of two sites": func(h *history) {
			h.change(client.Machine{Site: "troon", Start: new(int64(begin)), End: new(int64(begin + interval)), Streams: map[string]client.Stream{"load": {Period: interval}}})
			h.change(client.Machine{Term: 2, Since: new(int64(begin + 4*interval)), Site: "ayr"})
			h.options.OnConflict = Skip
			h.refuse(rows(2, "12345"), "after the end")
		},
		"a replacement before a coarser stream": func(h *history) {
			h.change(client.Machine{Site: "ayr", Start: new(int64(begin + 16*interval)), Streams: map[string]client.Stream{"load": {Period: 8 * interval}}})
			h.options.Replace, h.options.Reason = true, "x"
			h.load(rows(0, "456"))
			h.expectHole(7)
		},
		"a replacement from a move within a slot": func(h *history) {
			h.change(client.Machine{Site: "troon", Start: new(int64(begin)), Streams: map[string]client.Stream{"load": {Period: 8 * interval}}})
			h.change(client.Machine{Term: 2, Since: new(int64(begin + 4*interval)), Site: "ayr"})
			h.options.Replace, h.options.Reason, h.options.OnConflict = true, "x", KeepFirst
			h.load(rows(4, "12345678"))
			h.expectHole(1)
		},
		"a replacement up to a move within a slot": func(h *history) {
			h.change(client.Machine{Site: "ayr", Start: new(int64(begin)), Streams: map[string]client.Stream{"load": {Period: 8 * interval}}})
			h.change(client.Machine{Term: 2, Since: new(int64(begin + 12*interval)), Site: "troon"})
			h.options.Replace, h.options.Reason = true, "x"
			h.refuse(rows(4, "12345678"), "after the end")
		},
		"a replacement again, after its reversal and a term": func(h *history) {
			h.load(rows(0, "12"))
			h.options.Replace, h.options.Reason = true, "x"
			summary, err := h.try(rows(0, "12345678"))
			if err == nil {
				_, err = h.archive.Reverse(h.t.Context(), client.Reversal{ID: summary.Correction})
			}
			if err != nil {
				h.t.Fatal(err)
			}
			h.change(client.Machine{Term: 2, Since: new(int64(begin + 4*interval)), Labels: map[string]string{"gpu": "l4"}})
			h.load(rows(0, "12345678"))
		},
		"a new metric before a move": func(h *history) {
			h.move("ayr", "troon")
			h.load(rows(0, "123"))
			h.expectHole(7)
		},
		"a target has the metric some time after a move": func(h *history) {
			h.move("ayr", "troon")
			target := client.Stream{Period: interval, Start: new(int64(begin + 12*interval)), Target: &client.Target{Profile: []client.Rule{{Metric: "load"}}}}
			h.change(client.Machine{Streams: map[string]client.Stream{"target/node": target}})
			h.load(rows(0, "123"))
			h.expectHole(7)
		},
		"rows from before a move are left out": func(h *history) {
			h.move("troon", "ayr")
			h.options.OnConflict = Skip
			h.load(rows(0, "12345678"))
			h.expectHole(1)
		},
		"the other site's rows came first": func(h *history) {
			h.move("ayr", "troon")
			h.change(client.Machine{Streams: map[string]client.Stream{"load": {Period: 1000, Start: new(int64(begin + 4*interval))}}})
			h.load(rows(0, "1234"))
			h.expect("1234", 0)
		},
		"the first rows are cut off": func(h *history) {
			h.options.ShortRows, h.options.ValueColumn = Skip, "value"
			h.load("time,value,load5\n" + rows(0, "123") + strings.ReplaceAll(rows(3, "456"), "\n", ",1\n"))
			h.expectHole(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(&history{t: t, archive: archive})
		})
	}
}

func TestASkippedShortRowIsOneWithoutAValue(t *testing.T) {
	expectRows(t, "time,v,w\n1706711400,1,9\n1706711500,7\n1706711700,2,9\n", Options{ValueColumn: "v", ShortRows: Skip},
		"m 2024-01-31T14:30:00Z 1; m 2024-01-31T14:31:40Z NaN; m 2024-01-31T14:35:00Z 2")
}

func TestRowsBeyondTheRetentionOfTheirName(t *testing.T) {
	h := &history{t: t, archive: nodetest.Start(t, 3).Client()}
	h.load(fmt.Sprintf("%d,1\n%d,2\n", time.Now().UnixMilli()-2*interval, time.Now().UnixMilli()-interval))
	if err := h.archive.SetRetention(t.Context(), wire.RetentionChange{Metric: new("load"), Retention: "5d", Confirm: true}); err != nil {
		t.Fatal(err)
	}
	waittest.Eventually(t, "a horizon", func() bool {
		c, err := h.archive.CurrentCluster(t.Context())
		return err == nil && c.HorizonOf("load") > begin
	})
	if _, err := h.try(rows(0, "123")); err == nil || !strings.Contains(err.Error(), "every row is older") {
		t.Errorf("got %v", err)
	}
	h.options.SkipExpired = true
	h.load(rows(0, "123") + fmt.Sprintf("%d,2\n", time.Now().UnixMilli()-9*interval))
	listing, err := h.archive.Machines(t.Context(), "")
	if err != nil || *cmp.Or(listing.Machines[0].Streams["load"].History, new(int64)) != begin {
		t.Errorf("a restore would not know since when the machine ran: %+v, %v", listing, err)
	}
}

// The silence begins a little early, and each interval that it touches could have had a row.
func TestAnImportThatLacksOneRowMayLackThree(t *testing.T) {
	h := &history{t: t, archive: nodetest.Start(t, 3).Client()}
	h.load(rows(0, "12345 789"))
	answer, err := h.archive.Query(t.Context(), client.Query{Metric: "load", From: begin, To: begin + 8*interval, Over: "sum"})
	if err != nil {
		t.Fatal(err)
	}
	if answer.Missing != 3 {
		t.Errorf("up to %d are missing, want 3", answer.Missing)
	}
}

func TestUnitsInCapitalsHeadMeasurements(t *testing.T) {
	const content = "Timestamp [ms];\tCPU capacity provisioned [MHZ];\tCPU usage [MHZ];\tCPU usage [%];\tMemory capacity provisioned [KB];\t" +
		"Network transmitted throughput [KB/s]\n1706711400;\t5851.9;\t87.7;\t1;\t8218624.0;\t1.4\n1706711700;\t5851.8;\t29.2;\t2;\t8218600.0;\t1.0\n"
	expectRows(t, content, Options{ValueColumn: "CPU usage [%]"}, bothRows)
}
