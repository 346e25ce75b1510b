package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestALateCopyUndoesNoTakeBack(t *testing.T) {
	g := newGuarded(t)
	day := map[string][]client.Span{"jobs": {{From: g.yesterday, To: g.yesterday + model.Day}}}
	takeBack := jobsAt("n1.ayr", "", client.Stream{Max: new(client.Float(64))})
	takeBack.TakeBack = []string{"jobs"}
	wider := jobsAt("n1.ayr", "", client.Stream{Max: new(client.Float(1e6))})
	for _, entry := range []client.Machine{{Name: "n1.ayr", Retracted: day}, {Name: "n1.ayr", GivenUp: day}, wider} {
		g.declare(g.admin, true, takeBack)
		listing, err := g.admin.Machines(t.Context(), "")
		must(t, err)
		g.declare(g.admin, false, entry)
		g.declare(g.admin, true, takeBack)
		for _, seen := range []uint64{listing.Inventory, 0} {
			late := client.Declaration{Seen: seen, Machines: []client.Machine{entry}}
			if err := g.admin.Call(t.Context(), http.MethodPost, "/v1/machines", nil, late, nil); !client.HasCode(err, client.CodeConflict) {
				t.Errorf("a copy of %+v that has seen %d: %v", entry, seen, err)
			}
		}
		g.declare(g.admin, false, entry) // a new request may say it again
	}
}

func TestALateCopyWithoutAVersionWidensNoLimit(t *testing.T) {
	g := newGuarded(t)
	wider, takeBack := jobsAt("n1.ayr", "", client.Stream{Max: new(client.Float(1e6))}), jobsAt("n1.ayr", "", client.Stream{Max: new(client.Float(64))})
	takeBack.TakeBack = []string{"jobs"}
	narrower := jobsAt("n1.ayr", "", client.Stream{Max: new(client.Float(64))})
	narrower.Term = 2
	for _, undoing := range []client.Machine{takeBack, narrower} {
		g.declare(g.admin, false, wider)
		g.declare(g.admin, true, undoing)
		_ = g.admin.Call(t.Context(), http.MethodPost, "/v1/machines", nil, client.Declaration{Machines: []client.Machine{wider}}, nil) // the listing tells
		listing, err := g.admin.Machines(t.Context(), client.MatchMachines("n1.ayr"))
		if must(t, err); *listing.Machines[len(listing.Machines)-1].Streams["jobs"].Max != 64 {
			t.Errorf("the limit is wide again after %+v", undoing)
		}
	}
	g.declare(g.admin, false, wider) // a new request may say it again
}

func TestAProducerMayRetractAgainWithoutAListing(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.declareSlow("m")
		retraction := client.Machine{Name: "m", Retracted: map[string][]client.Span{"fast": {{From: h.from, To: h.minute(1)}}}}
		h.declare(retraction)
		h.declare(client.Machine{Name: "m", TakeBack: []string{"fast"}})
		body, err := json.Marshal(client.Declaration{Machines: []client.Machine{retraction}})
		must(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, h.URL(0)+"/v1/machines", bytes.NewReader(body))
		must(t, err)
		request.Header.Set(wire.ReceiptHeader, string(h.archive.Receipt()))
		reply, err := h.Transport.RoundTrip(request)
		must(t, err)
		if must(t, reply.Body.Close()); reply.StatusCode != http.StatusOK {
			t.Errorf("got %s", reply.Status)
		}
	})
}

// declareSlow declares a machine with six readings of 10 minutes, and sixty of one.
func (h *lateHour) declareSlow(name string, terms ...client.Machine) {
	h.declare(client.Machine{Name: name, Site: "bude", Start: &h.from, Streams: map[string]client.Stream{
		"slow": {Period: 10 * client.Minute}, "fast": {Period: client.Minute},
	}})
	for _, term := range terms {
		h.declare(term)
	}
	h.write(client.Run{Machine: name, Metric: "slow", Seq: 1, Time: h.from, Values: make([]float64, 6)},
		client.Run{Machine: name, Metric: "fast", Seq: 1, Time: h.from, Values: make([]float64, 60)})
}

func (h *lateHour) expectStored(metric string, want int64) {
	h.t.Helper()
	a, err := h.archive.Query(h.t.Context(), client.Query{Metric: metric, From: h.from, To: h.minute(60), Over: "count"})
	if must(h.t, err); a.Stored != want {
		h.t.Errorf("%d readings of %s count, want %d", a.Stored, metric, want)
	}
}

func TestALateCopyOfAVoidHidesNoOtherMachine(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		void := client.Void{ID: "00000000000000a1", Match: `{site="bude"}`, Reason: "x"}
		h.declareSlow("mistaken")
		first, err := h.archive.Void(t.Context(), void)
		must(t, err)
		h.declareSlow("true")
		again, err := h.archive.Void(t.Context(), void)
		if must(t, err); !slices.Equal(again.Corrections, first.Corrections) {
			t.Errorf("the copy has %+v", again.Corrections)
		}
		// This one was planned before the first was made, and has lingered on its way to the leader.
		first.Corrections[0].Machine = "true"
		lingering := wire.Correcting(first.Corrections)
		lingering.Seen = first.Inventory - 1
		if _, err := h.archive.Declare(t.Context(), lingering); !client.HasCode(err, client.CodeConflict) {
			t.Errorf("got %v", err)
		}
		h.expectStored("slow", 6)
	})
}

func TestAVoidOfATermBeginsAtEachSeam(t *testing.T) {
	withLateHour(t, 3, false, func(_ *testing.T, h *lateHour) {
		h.declareSlow("moved", client.Machine{Name: "moved", Term: 2, Since: new(h.minute(23)), Site: "wick"})
		h.expect(0, `machines void --match {site="wick"} --reason x --yes`)
		h.expectStored("slow", 3)
		h.expectStored("fast", 23)
	})
}

func TestThePreviewOfAVoidCountsWholeSlots(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.declareSlow("m")
		_, out := h.command("machines", "void", "m", "--from", fmt.Sprint(h.minute(13)), "--to", fmt.Sprint(h.minute(17)), "--reason", "x")
		if !regexp.MustCompile(`(?m)^m .* 5$`).MatchString(out) {
			t.Errorf("it would hide 5 readings, and says:\n%s", out)
		}
	})
}

func TestAReversedReplacementHoldsUpNoRetirement(t *testing.T) {
	withLateHour(t, 3, false, func(_ *testing.T, h *lateHour) {
		h.expect(0, h.importing("", 0, 20, 1))
		h.expect(0, h.importing("", 0, 50, 2)+" --replace --reason x")
		h.expect(1, "machines retire wn2 --at last --yes", "cannot end before its stream")
		list, err := h.archive.Corrections(h.t.Context(), "", "")
		must(h.t, err)
		h.expect(0, "corrections reverse --yes "+list.Corrections[0].ID)
		h.expect(0, "machines retire wn2 --at last --yes")
	})
}

func TestAnAdditionHoldsUpNoRetirement(t *testing.T) {
	t.Run("last", func(t *testing.T) { retireBesideAddition(t, func(*lateHour) any { return "last" }) })
	t.Run("time", func(t *testing.T) { retireBesideAddition(t, func(h *lateHour) any { return h.minute(2) }) })
}

func retireBesideAddition(t *testing.T, at func(*lateHour) any) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		target := func(metric string, end *int64) client.Stream {
			return client.Stream{Period: client.Minute, Hold: client.Minute, End: end, Target: &client.Target{Profile: []client.Rule{{Metric: metric}}}}
		}
		streams := map[string]client.Stream{"target/node": target("first", nil), "target/node" + wire.AddedInfix + "x": target("second", new(h.minute(50)))}
		h.declare(client.Machine{Name: "m", Site: "bude", Start: &h.from, Streams: streams})
		empty, err := client.NewScrape()
		must(t, err)
		for name := range streams {
			h.write(client.Run{Machine: "m", Metric: name, Seq: 1, Time: h.from, Scrapes: client.Scrapes{empty, empty}})
		}
		if _, out := h.command("holes", "first", "--from", fmt.Sprint(h.from), "--to", fmt.Sprint(h.minute(60)), "--format", "csv"); !strings.Contains(out, ",target/node\n") {
			t.Errorf("the holes name no target:\n%s", out)
		}
		h.expect(0, fmt.Sprint("machines retire m --yes --at ", at(h)))
		answer, err := h.archive.Query(t.Context(), client.Query{Metric: "second", From: h.from, To: h.minute(60)})
		if must(t, err); !answer.Complete {
			t.Errorf("got %+v", answer)
		}
	})
}

// voidAndMove voids a machine's site until some time, and then moves the machine.
func (h *lateHour) voidAndMove(t *testing.T, to int64) client.Correction {
	h.declare(client.Machine{Name: "m", Site: "trial", Start: &h.from, Streams: map[string]client.Stream{"fast": {Period: client.Minute}}})
	h.write(client.Run{Machine: "m", Metric: "fast", Seq: 1, Time: h.from, Values: make([]float64, 10)})
	void, err := h.archive.Void(t.Context(), client.Void{Match: `{site="trial"}`, To: to, Reason: "x"})
	must(t, err)
	h.declare(client.Machine{Name: "m", Term: 2, Since: new(h.minute(10)), Site: "wick"})
	h.write(client.Run{Machine: "m", Metric: "fast", Seq: 11, Time: h.minute(10), Values: make([]float64, 7)})
	h.expectStored("fast", 7)
	return void.Corrections[0]
}

func TestAVoidWithAnEndEndsWhereItsMachineLeavesToo(t *testing.T) {
	for _, minute := range []int{10, 15, 24 * 60} {
		t.Run(fmt.Sprint(minute), func(t *testing.T) {
			withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
				h.expect(0, "corrections reverse --yes "+h.voidAndMove(t, h.minute(minute)).ID)
				h.expectStored("fast", 17)
			})
		})
	}
}

func TestAReversalThatWasPlannedBeforeAMoveHoldsAfterIt(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		void := h.voidAndMove(t, 0)
		h.declare(client.Machine{Name: "m", Corrections: []client.Correction{{ID: void.ID, Kind: wire.Reversed, From: void.From, To: void.To}}})
		h.expectStored("fast", 17)
	})
}

func TestAVoidBySiteEndsWhereItsMachineLeaves(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.expect(0, "corrections reverse --yes "+h.voidAndMove(t, 0).ID)
		h.expectStored("fast", 17)
		if _, err := h.archive.Void(t.Context(), client.Void{Match: "{}", Reason: "x"}); !client.HasCode(err, client.CodeInvalid) {
			t.Errorf("a void of everything got %v", err)
		}
	})
}

func TestAReplacementStandsForItsStreamAlone(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		h.expect(0, h.importing("", 0, 20, 1))
		sum := client.Stream{End: new(h.minute(20)), Summed: &client.Summed{Labels: []string{"account"}, Mixed: []string{"account"}}}
		target := client.Stream{Period: client.Minute, Hold: client.Minute, Target: &client.Target{Profile: []client.Rule{{Metric: "load"}}}}
		h.declare(client.Machine{Name: "wn2", Streams: map[string]client.Stream{"load": sum}})
		h.declare(client.Machine{Name: "wn2", Term: 2, Since: sum.End, Streams: map[string]client.Stream{"target/node": target}})
		two, err := client.NewScrape(client.Sample{Metric: "load", Value: 2})
		must(t, err)
		h.write(client.Run{Machine: "wn2", Metric: "target/node", Epoch: *sum.End, Seq: 1, Time: *sum.End, Scrapes: client.Scrapes{two, two}})
		h.expect(0, h.importing("", 0, 20, 2)+" --replace --reason x")
		q := client.Query{Metric: "load", Match: `{machine="wn2"}`, From: *sum.End, To: h.minute(22), Then: "max"}
		answer, err := h.archive.Query(t.Context(), q)
		if must(t, err); answer.Series[0].Lower[0] != 2 {
			t.Errorf("the peak is at least %v", answer.Series[0].Lower[0])
		}
		q.Match, q.From = `{account="atlas"}`, h.from
		if _, err := h.archive.Query(t.Context(), q); !client.HasCode(err, client.CodeInvalid) {
			t.Errorf("a question by a label that is summed away got %v", err)
		}
	})
}

func TestClosingLeavesTheTimeInWhichAMachineRan(t *testing.T) {
	t.Run("running", func(t *testing.T) { closeAfter(t) })
	t.Run("retired", func(t *testing.T) {
		closeAfter(t, "machines retire m --metric fast --at last --yes", "machines retire m --yes")
	})
}

func closeAfter(t *testing.T, commands ...string) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		stream := client.Stream{Period: client.Minute, Hold: client.Minute}
		h.declare(client.Machine{Name: "m", Site: "bude", Start: &h.from, Streams: map[string]client.Stream{"early": stream, "fast": stream}})
		h.write(client.Run{Machine: "m", Metric: "early", Seq: 1, Time: h.from, Values: make([]float64, 5)},
			client.Run{Machine: "m", Metric: "fast", Seq: 1, Time: h.from, Values: make([]float64, 40)})
		for _, command := range commands {
			h.expect(0, command)
		}
		h.expect(0, "machines close m --yes")
		answer, err := h.archive.Query(t.Context(), client.Query{Metric: "early", From: h.from, To: h.minute(60), Over: "count"})
		if must(t, err); answer.Missing != 35 {
			t.Errorf("%d readings may be missing, want 35", answer.Missing)
		}
	})
}

func TestAVoidBySiteEndsWithATermThatIsShorterThanASlot(t *testing.T) {
	withLateHour(t, 3, false, func(_ *testing.T, h *lateHour) {
		streams := map[string]client.Stream{"slow": {Period: 10 * client.Minute}, "fast": {Period: client.Minute}}
		h.declare(client.Machine{Name: "m", Site: "wick", Start: &h.from, Streams: streams})
		h.declare(client.Machine{Name: "m", Term: 2, Since: new(h.minute(2)), Site: "trial"})
		h.expect(0, `machines void --match {site="trial"} --reason x --yes`)
		h.declare(client.Machine{Name: "m", Term: 3, Since: new(h.minute(5)), Site: "wick"})
		h.write(client.Run{Machine: "m", Metric: "fast", Epoch: h.minute(5), Seq: 1, Time: h.minute(5), Values: make([]float64, 20)})
		h.expectStored("fast", 20)
	})
}

func TestAnEmptyTermElsewhereEndsNoVoidBySite(t *testing.T) {
	withLateHour(t, 3, false, func(t *testing.T, h *lateHour) {
		fast := map[string]client.Stream{"fast": {Period: client.Minute}}
		h.declare(client.Machine{Name: "m", Site: "trial", Start: &h.from, Streams: fast})
		h.declare(client.Machine{Name: "other", Site: "wick", Start: &h.from, Streams: fast})
		h.write(client.Run{Machine: "other", Metric: "fast", Seq: 1, Time: h.from, Values: make([]float64, 3)})
		h.declare(client.Machine{Name: "m", Term: 2, Since: new(h.minute(10)), Site: "wick"})
		h.declare(client.Machine{Name: "m", Term: 2, End: new(h.minute(10))})
		h.declare(client.Machine{Name: "m", Term: 3, Since: new(h.minute(20)), Site: "trial", Streams: fast})
		h.write(client.Run{Machine: "m", Metric: "fast", Epoch: h.minute(20), Seq: 1, Time: h.minute(20), Values: make([]float64, 7)})
		_, err := h.archive.Void(t.Context(), client.Void{Match: `{site="trial"}`, Reason: "x"})
		must(t, err)
		h.expectStored("fast", 3)
	})
}
