package spool_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
)

// loseAndDeclare loses the archive with no backup, and has an administrator declare the machine from a slot before its spool is back.
func (r *recovery) loseAndDeclare(slot int64, labels map[string]string) {
	r.file = nil
	r.lose(func() {
		r.amend(client.Machine{Site: "ayr", Start: r.at(slot), Labels: labels, Streams: map[string]client.Stream{"jobs": {Period: period, Hold: period}}})
	})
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

func TestOpenKeptReadingsAreNotSentToAMachineThatIsDeclaredOtherwise(t *testing.T) {
	t.Parallel()
	r := newRecovery(t, true, false)
	r.cutOff(2)
	r.loseAndDeclare(8, map[string]string{"gpu": "h100"})
	r.admitAll()
	r.expectUnder("", 2, 1, 0)
	held, err := r.archive.Readings(r.Context(), client.Selection{Metric: "jobs", Match: `{gpu=""}`, From: *r.at(0), To: *r.at(2)})
	if err == nil && !slices.ContainsFunc(held.Sources, func(s client.SourceReadings) bool { return s.Stored+s.Missing > 0 }) {
		err = errors.New("the kept readings are neither stored nor missing under their labels")
	}
	knowntest.Open(t, "neither stored nor missing", err)
}
