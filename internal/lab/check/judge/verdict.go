// Package judge checks a record against the promises. It shares no arithmetic with the
// archive: every hole, count and bound is worked out here again, from the definitions.
//
// The record tells in the end which facts were saved. So for each answer and source there is a
// least state, of the facts that were acknowledged or shown before the question was sent, and a
// greatest, of all saved facts that were sent before the answer came. Every answer must lie
// between the two. If few facts were in flight, it must also equal the answer for one of the
// states in between.
package judge

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// Promise is something that the archive undertakes.
type Promise string

// The promises, by the names that a verdict gives them.
const (
	Saved     Promise = "P1 saved"
	Once      Promise = "P2 once"
	Honest    Promise = "P3 honest"
	Monotonic Promise = "P4 monotonic"
	NotSilent Promise = "P5 never silently wrong"
	Narrowing Promise = "P6 narrowing"
	Available Promise = "P7 available"
	Conflicts Promise = "conflicts and refusals"
	Inventory Promise = "inventory"
	Form      Promise = "form of replies"
	Feeds     Promise = "agent, relay and import"
	Restores  Promise = "backup and restore"
	Terms     Promise = "terms"
	Retention Promise = "retention"
)

// Promises lists them in the order of a report.
var Promises = []Promise{
	Saved, Once, Honest, Monotonic, NotSilent, Narrowing, Available,
	Conflicts, Inventory, Form, Feeds, Restores, Terms, Retention,
}

// Violation is a broken promise, with the event that shows it.
type Violation struct {
	Promise Promise
	Event   *record.Event
	Detail  string
}

// Verdict is what a record shows.
type Verdict struct {
	// Violations are in the order of the record.
	Violations []Violation
	// Exercised counts, for each promise, what put it to the test.
	Exercised map[Promise]map[string]int
	// Phases has the refusals and waits, by time.
	Phases []*Phase
	// idleAgents has matchers for the agents that took no sample.
	idleAgents []string

	mu sync.Mutex
}

func (v *Verdict) fail(p Promise, e *record.Event, format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.Violations = append(v.Violations, Violation{p, e, fmt.Sprintf(format, args...)})
}

func (v *Verdict) count(p Promise, what string, n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.Exercised[p] == nil {
		v.Exercised[p] = map[string]int{}
	}
	v.Exercised[p][what] += n
}

type judge struct {
	*Verdict
	events   []*record.Event
	machines map[string]*machine
	// ordered is the machines by name.
	ordered []*machine
	// fed holds the machines that an agent, a relay or an import feeds.
	fed map[string]*fedSource
	// layouts are the events of that kind.
	layouts []*record.Event
	// outages are those of nodes, and wrongClocks the times when all clocks were wrong.
	outages, wrongClocks outages

	shownMu sync.Mutex
	shown   map[string][]showing
}

// Judge checks the events of a record. The faults, if any, divide it into phases. The retention,
// if it is not zero, is the one that the nodes had in the end.
func Judge(events []*record.Event, faults []Fault, retention time.Duration) *Verdict {
	movers := slices.DeleteFunc(slices.Clone(events), func(e *record.Event) bool { return e.Mover == "" })
	events = slices.DeleteFunc(slices.Clone(events), func(e *record.Event) bool { return e.Mover != "" })
	j := &judge{Verdict: &Verdict{Exercised: map[Promise]map[string]int{}}, events: events,
		machines: map[string]*machine{}, fed: map[string]*fedSource{}, shown: map[string][]showing{}}
	j.layouts = slices.DeleteFunc(slices.Clone(events), func(e *record.Event) bool { return e.Kind != record.Layout })
	j.readFaults(faults)
	j.checkHorizon(retention)
	j.readDeclarations()
	j.dateStages()
	j.readWrites()
	j.readFeeds()
	j.checkVersions()
	var answers errgroup.Group
	answers.SetLimit(runtime.GOMAXPROCS(0))
	for _, e := range events {
		answers.Go(func() error { j.checkReply(e); return nil })
	}
	_ = answers.Wait()
	j.checkRepeats()
	j.checkMovers(movers)
	j.checkAvailability()
	slices.SortStableFunc(j.Violations, func(a, b Violation) int { return cmp.Compare(a.Event.Line, b.Event.Line) })
	return j.Verdict
}

func (j *judge) checkReply(e *record.Event) {
	switch {
	case e.Kind == record.Probe || e.Kind == record.Fed:
		return
	case e.Kind == record.Restored:
		j.checkRestored(e)
		return
	case e.Malformed != "":
		j.fail(Form, e, "%s", e.Malformed)
	case e.Status >= 500 && e.Status != 503:
		j.fail(Form, e, "status %d: %s", e.Status, e.Error)
	case !e.Decided() || e.Query == nil || j.aboutFed(e):
	case e.Status == 404 && e.Code == "no_match":
		j.checkNoMatch(e)
	case e.Kind != record.List && j.reach(e, true) < j.horizonBy(e):
		j.checkNearExpiry(e)
	case e.Status != 200:
		j.fail(Form, e, "a sound question got %d: %s", e.Status, e.Error)
	case e.Kind == record.List:
		j.checkListing(e)
	default:
		j.checkFigures(e)
	}
	if e.Status != 0 {
		j.count(Form, fmt.Sprintf("%s by %s", e.Kind, e.Way), 1)
	}
}

// checkFigures checks a successful reply to a question of any kind.
func (j *judge) checkFigures(e *record.Event) {
	j.countEdge(e)
	if e.Kind == record.Readings {
		j.checkReadings(e)
	} else {
		j.checkAnswer(e)
	}
}

// answered reports whether e is a well-formed, successful reply of the given kind.
func answered(e *record.Event, kind record.Kind) bool {
	return e.Kind == kind && e.Status == 200 && e.Malformed == ""
}
