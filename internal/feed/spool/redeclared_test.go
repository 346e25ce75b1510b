package spool_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
)

// loseAndDeclare loses the archive with no backup, and has an administrator declare the machine from a slot before its spool is back.
func (r *recovery) loseAndDeclare(slot int64, labels map[string]string, then ...func()) {
	r.file = nil
	r.lose(slices.Insert(then, 0, func() {
		r.amend(client.Machine{Site: "ayr", Start: r.at(slot), Labels: labels, Streams: map[string]client.Stream{"jobs": {Period: period, Hold: period}}})
	})...)
}

// admitAll takes in the readings that wait before the start of any machine, until the spool is empty.
func (r *recovery) admitAll() {
	waittest.Eventually(r, "the spool to drain", func() bool {
		listing, err := r.archive.Machines(r.Context(), "")
		r.must(err)
		for _, m := range listing.Machines {
			if from := m.Streams["jobs"].Waiting; from != nil {
				entry := client.Machine{Name: m.Name, Term: m.Term, Streams: map[string]client.Stream{"jobs": {History: from}}}
				if m.Since != nil {
					entry.Since = from
				}
				_, err := r.archive.Declare(r.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry}})
				r.must(err)
			}
		}
		waiting, _ := r.Status()
		return waiting == 0
	})
}

func TestAMachineThatIsDeclaredWithAnotherStartIsNoNamesake(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*recovery){
		"a later term comes again": func(r *recovery) {
			r.relabel(2, 2, "l4")
			r.relists(2)
			r.cutOff(3)
			r.loseAndDeclare(-4, nil)
			r.admitAll()
			r.expectUnder("l4", 3, 1, 0)
		},
		"a retraction comes again": func(r *recovery) {
			r.amend(client.Machine{Retracted: map[string][]client.Span{"jobs": {{From: *r.at(1), To: *r.at(2)}}}})
			r.relists(2)
			r.loseAndDeclare(-4, nil)
			r.saves(3)
			r.expectUnder("", 2, 1, 0)
			if got := r.terms()[0].Retracted["jobs"]; len(got) != 1 {
				r.Errorf("%v is retracted", got)
			}
		},
		"a backlog from before that start keeps its labels": func(r *recovery) {
			r.relabel(2, 3, "l4")
			r.relists()
			r.saves(2)
			r.cutOff(3)
			r.loseAndDeclare(8, map[string]string{"gpu": "h100"})
			r.admitAll()
			r.expectUnder("l4", 3, 1, 0)
		},
		"so does one of the first term": func(r *recovery) {
			r.cutOff(2)
			r.loseAndDeclare(8, map[string]string{"gpu": "h100"})
			r.admitAll()
			r.expectUnder("", 2, 1, 0)
		},
		"the same labels need no stand-in": func(r *recovery) {
			r.relabel(2, 2, "l4")
			r.relists(2)
			r.cutOff(3)
			r.loseAndDeclare(8, map[string]string{"gpu": "l4"})
			r.admitAll()
			r.expectUnder("l4", 3, 1, 0)
			if held := feedtest.Held(r, r.archive, "n1", "jobs", *r.at(0), *r.at(2)); held != nil && held.Stored > 0 {
				r.Errorf("readings from before the label count under it: %+v", held)
			}
		},
	} {
		for _, writeToken := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, write token %v", name, writeToken), func(t *testing.T) {
				t.Parallel()
				story(newRecovery(t, true, writeToken))
			})
		}
	}
}

func TestKeptReadingsOfAMachineThatIsDeclaredOtherwiseCountOnce(t *testing.T) {
	t.Parallel()
	one, two := backup.Options{Merge: true, OneMachine: []string{"n1"}}, backup.Options{Merge: true, TwoMachines: []string{"n1"}}
	for name, c := range map[string]struct{ early, late *backup.Options }{
		"no backup": {}, "a late backup of one machine": {late: &one}, "a late one of two": {late: &two}, "an early one of two": {early: &two},
	} {
		for _, writeToken := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, write token %v", name, writeToken), func(t *testing.T) {
				t.Parallel()
				r := newRecovery(t, true, writeToken)
				file := r.file.Bytes()
				restore := func(o *backup.Options) {
					if o != nil {
						_, err := o.Restore(t.Context(), r.archive, bytes.NewReader(file), func(_, _ int64) {})
						r.must(err)
					}
				}
				r.saves(2)
				r.cutOff(3)
				r.loseAndDeclare(8, map[string]string{"gpu": "h100"}, func() { restore(c.early) })
				r.admitAll()
				if c.early == nil {
					r.expectUnder("", 2, 1, 0)
				}
				waittest.Eventually(r, "the audit", r.Audit())
				restore(c.late)
				held, err := r.archive.Readings(t.Context(), client.Selection{Metric: "jobs", Match: `{gpu=""}`, From: *r.at(0), To: *r.at(4)})
				r.must(err)
				counts, want := [4]int{}, [4]int{1, 1, 1, 1}
				for _, source := range held.Sources {
					for _, run := range source.Runs {
						for _, at := range run.Times {
							if !slices.ContainsFunc(source.Tails, func(h client.Tail) bool { return h.Retracted() && h.From <= at && at < h.To }) {
								counts[(at-r.origin)/period]++
							}
						}
					}
				}
				if c.early != nil { // that is the tail of a machine which was said to be another
					want[2] = 0
				}
				if counts != want {
					t.Errorf("the slots have %v readings, want %v", counts, want)
				}
			})
		}
	}
}

func TestKeptReadingsFollowAnAdministratorsDeclarationOfTheirTime(t *testing.T) {
	t.Parallel()
	alike := client.Stream{Period: period, Hold: period}
	for name, c := range map[string]struct {
		start  int64
		stream client.Stream
	}{
		"the same start": {0, alike}, "an earlier start": {-4, alike}, "a finer period": {-4, client.Stream{Period: period / 2, Hold: period / 2}},
		"a longer hold": {-4, client.Stream{Period: period, Hold: 3 * period}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecovery(t, true, true)
			if c.start != 0 {
				r.relabel(2, 2, "l4")
			}
			r.relists(2, 3)
			r.file = nil
			r.lose(func() {
				r.amend(client.Machine{
					Site: "ayr", Start: r.at(c.start), Labels: map[string]string{"gpu": "h100"}, Streams: map[string]client.Stream{"jobs": c.stream},
				})
			})
			r.await("xxxx")
		})
	}
}
