package query

import (
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const labelledDays = 4

func labelled(i int) wire.Machine {
	m := held(fmt.Sprint("m", i), "ayr", minute, 1, -9, 99)
	m.Labels = map[string]string{"os": fmt.Sprint("os", i%3), "rack": fmt.Sprint(i % 24 / 12), "row": fmt.Sprint(i % 4), "serial": fmt.Sprint(i)}
	return m
}

// newLabelledSlice has 24 machines in two racks and four rows, with three systems and a serial number each. All lack an hour, at different times.
func newLabelledSlice(t *testing.T) *twoWays { return newTwoWays(t, 1).withLabelledSlice() }

func (w *twoWays) withLabelledSlice() *twoWays {
	w.serveAlone()
	for i := range 24 {
		m, gap := labelled(i), int64(200*i+100)
		w.declare(m)
		w.save(w.run(m.Name, 1, gap, float64(i-5)), w.run(m.Name, gap+61, labelledDays*1440, float64(40-2*i)))
	}
	w.flushUnsealed()
	return w
}

// readsFamilies asks for means and peaks both ways, and tells whether all of those were read from families.
func (w *twoWays) readsFamilies(match string, by ...string) bool {
	w.t.Helper()
	all := true
	for _, then := range []string{"avg", "last", "max", "p95"} {
		r, before := levelHours(labelledDays*24-1, then), w.nodes[0].totals.Parts()
		r.From, r.Step, r.Match, r.By = r.From+7*minute+1, wire.Duration(197*time.Minute/time.Millisecond), match, by
		w.compare(r)
		all = all && w.nodes[0].totals.Parts() > before
	}
	return all
}

func TestSelectionsByCommonLabelsAreReadFromFamilies(t *testing.T) {
	w := newLabelledSlice(t)
	for _, step := range []func(){func() {}, func() { w.save(w.run("m7", 1510, 1520, 50)) }, w.flushUnsealed, w.settle, w.restart,
		func() { w.save(w.run("m4", 910, 915, -7)) }} {
		step()
		if !w.readsFamilies(`{os="os1"}`) || !w.readsFamilies(`{rack="0",os!="os2"}`, "os") || !w.readsFamilies("", "rack") {
			t.Error("a selection by labels was read from the sources")
		}
		if w.readsFamilies(`{serial=~"1.*"}`) {
			t.Error("a label that tells all machines apart has families")
		}
	}
	if w.loaded() == 0 {
		t.Error("no stored record was used")
	}
}

func TestWholeDaysOfAPartHaveEveryKindOfHole(t *testing.T) {
	for _, hold := range []int64{1, 5} {
		w := newTwoWays(t, 1)
		w.serveAlone()
		for i := range int64(24) {
			m := labelled(int(i))
			m.Streams = held(m.Name, "ayr", minute, hold, 0, float64(99+i%2)).Streams
			w.declare(m)
			first, rest := w.run(m.Name, 1, 1500+i, 3), w.run(m.Name, 1600, labelledDays*1440-100*i, 5)
			if i == 7 { // its gap is sparse
				rest.Seq -= 30
			}
			w.save(first, rest)
		}
		w.flushUnsealed()
		for _, then := range []string{"avg", "max"} {
			r := levelHours(labelledDays*24, then)
			r.Step, r.By = wire.Day, []string{"os"}
			w.compare(r)
		}
		if w.nodes[0].totals.Parts() == 0 {
			t.Error("no family was read")
		}
	}
}

func TestASliceThatGrowsGetsFinerFamilies(t *testing.T) {
	for _, stored := range []bool{false, true} {
		t.Run(fmt.Sprint("stored=", stored), func(t *testing.T) {
			w := newLabelledSlice(t)
			if stored {
				w.settle()
			}
			if w.readsFamilies(`{row="1"}`) {
				t.Error("each machine is a family")
			}
			w.readsFamilies(`{os="os1"}`)
			var later []wire.Machine
			for i := 24; i < 120; i++ {
				m := labelled(i)
				m.Start = new(start + 5*model.Day)
				later = append(later, m)
			}
			w.declare(later...)
			// Only the last day is derived again, beside days with the old families.
			w.declare(wire.Machine{Name: "m5", End: new(start + labelledDays*model.Day - model.Hour)})
			w.readsFamilies(`{os="os1"}`)
			w.readsFamilies(`{row="1"}`) // which finds that the old ones do not serve
			if stored {
				w.settle()
			}
			if !w.readsFamilies(`{row="1"}`) {
				t.Error("the rows have no families")
			}
		})
	}
}

func TestOnlyTheLastChoiceStoresOldDaysWithoutFamilies(t *testing.T) {
	w := newLabelledSlice(t)
	shard := w.latest().SelectMachines(nil)[0].Shard
	for i, n := range w.nodes {
		n.Now = func() time.Time { return time.UnixMilli(start + 40*model.Day) }
		n.setFault(func(context.Context, int) error { return nil })
		n.SettleTotals(t.Context())
		w.serveAlone()
		w.nodes[0].totals.Forget()
		if w.readsFamilies(`{os="os1"}`) == n.isThird(shard) {
			t.Errorf("node %d is the last choice: %t, and yet it is %[2]t that it has stored families", i, n.isThird(shard))
		}
	}
}

func TestFamiliesMayBeFarLargerThanTheirSum(t *testing.T) {
	for _, patched := range []bool{false, true} {
		t.Run(fmt.Sprint("patched=", patched), func(t *testing.T) {
			w := newTwoWays(t, 1)
			w.serveAlone()
			for i := range 8 {
				m := held(fmt.Sprint("m", i), "ayr", minute, 1, math.Inf(-1), math.Inf(1))
				m.Labels = map[string]string{"sign": fmt.Sprint(i % 2)}
				w.declare(m)
				w.save(w.run(m.Name, 1, 100, 1))
			}
			if patched {
				w.readsFamilies("", "sign")
			}
			for i := range 8 {
				w.save(w.run(fmt.Sprint("m", i), 101, 300, float64(1-i%2*2)*(1e9+1)))
			}
			if !w.readsFamilies("", "sign") {
				t.Error("the sources were read")
			}
		})
	}
}

func TestAFamilyServesWithoutItsEndedMachinesOnlyAfterTheirEnd(t *testing.T) {
	w, end := newLabelledSlice(t), start+10*minute
	w.declare(wire.Machine{Name: "m0", End: &end})
	for from, served := range map[int64]bool{end - 1: false, end: true} {
		r, before := levelHours(5, "avg"), w.nodes[0].totals.Parts()
		r.From, r.Match = from, `{os="os0",machine!="m0"}`
		w.compare(r)
		if got := w.nodes[0].totals.Parts() > before; got != served {
			t.Errorf("from %d ms after its end, families serve: %t", from-end, got)
		}
	}
}

func TestDamagedFamiliesGiveNoAnswer(t *testing.T) {
	dir := t.TempDir()
	w := newTwoWaysOn(t, 1, vfs.OS, dir).withLabelledSlice()
	w.settle()
	path := storedFiles(t, vfs.OS, dir)[0]
	sound, err := os.ReadFile(path)
	must(t, err)
	const stretch = 512
	for from := len(sound) / 2; from < len(sound); from += stretch {
		content := slices.Clone(sound)
		for at := from; at < min(from+stretch, len(content)); at += 3 {
			content[at] ^= 2
		}
		must(t, vfs.WriteFile(vfs.OS, path, content))
		w.reopenStored()
		w.readsFamilies("", "rack")
		w.readsFamilies("", "os")
	}
}
