package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// machinesPerDeclaration keeps a declaration well under the size of a request.
const machinesPerDeclaration = 10_000

// namesPerListing keeps a URL within what proxies take.
const namesPerListing = 100

// longestHold is within what the archive allows.
const longestHold = 365 * model.Day

// listSite returns every term of the site's machines.
func (j *job) listSite(ctx context.Context) ([]client.Machine, error) {
	listing, err := j.archive.Machines(ctx, fmt.Sprintf("{site=%q}", j.Site))
	if client.HasCode(err, client.CodeNoMatch) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return listing.Machines, nil
}

// listTerms learns those of the rows' machines at all sites, given those at this one.
func (j *job) listTerms(ctx context.Context, here map[string][]client.Machine) error {
	j.terms = map[string][]client.Machine{}
	var mayHaveMoved []string
	for _, s := range j.sources {
		if terms := here[s.machine]; len(terms) > 0 && (terms[len(terms)-1].End != nil || terms[len(terms)-1].Term > len(terms)) {
			mayHaveMoved = append(mayHaveMoved, s.machine)
		} else {
			j.terms[s.machine] = terms
		}
	}
	for some := range slices.Chunk(mayHaveMoved, namesPerListing) {
		listing, err := j.archive.Machines(ctx, client.MatchMachines(some...))
		if err != nil {
			return err
		}
		for _, term := range listing.Machines {
			j.terms[term.Name] = append(j.terms[term.Name], term)
		}
	}
	return nil
}

// lookUp finds what is declared already, and chooses a period for the other sources. A machine with
// several terms has a source in each.
func (j *job) lookUp(ctx context.Context) error {
	machines, err := j.listSite(ctx)
	if err != nil {
		return err
	}
	declared := map[string][]client.Machine{}
	for _, term := range machines {
		declared[term.Name] = append(declared[term.Name], term)
	}
	if err := j.listTerms(ctx, declared); err != nil {
		return err
	}
	for _, s := range slices.Clone(j.sources) {
		s.period = cmp.Or(int64(j.Resolution), s.finestPeriod())
		s.metric, s.grid = j.streamFor(s.machine, declared[s.machine]), 1
		if s.replaces() {
			j.fitSlots(s, declared[s.machine])
		}
		s.start, s.end, s.own = model.Forever, model.Forever, model.Always
		undeclared, terms := *s, []*source{s}
		for i, term := range declared[s.machine] {
			if i == 0 {
				s.adopt(term, j.Metric)
				continue
			}
			next := undeclared
			next.adopt(term, j.Metric)
			s.own.To, next.own.From, next.isLaterTerm = next.seam, next.seam, true
			s, j.sources, terms = &next, append(j.sources, &next), append(terms, &next)
		}
		var ended *int64
		for i, term := range declared[s.machine] {
			if stream, has := term.Streams[j.Metric]; has {
				ended = stream.End
			}
			if terms[i].metricEnd = ended; s.replaces() {
				j.spareOtherSites(terms[i], term)
			}
		}
		isNew := true // a term that lacks the stream of an earlier one was meant to
		for _, s := range terms {
			isNew = isNew && s.stream == nil
			reachesBack := s.stream != nil && max(s.existed(), s.seam) < s.start
			s.isImplied = max(s.existed(), j.horizonOf("")) < min(s.end, s.own.To) && (isNew || reachesBack)
		}
	}
	return nil
}

// adopt gives a source what one term of its machine declares. A replacement has the seam of its metric.
func (s *source) adopt(machine client.Machine, metric string) {
	s.machineKnown, s.term = true, machine.Term
	stream, ok := machine.Streams[s.metric]
	if ok {
		s.stream, s.period, s.hold = &stream, int64(stream.Period), int64(stream.Hold)
		s.start = model.Floor(*cmp.Or(stream.History, stream.Start, machine.Start), s.period)
	}
	for _, span := range machine.Retracted[s.metric] {
		s.retractedBefore = append(s.retractedBefore, model.Span(span))
	}
	if machine.Since != nil {
		s.seam = model.Ceil(machine.SinceOf(machine.Streams[metric]), s.period)
		s.resumes = s.seam < *machine.Since
	}
	for _, end := range []*int64{machine.End, stream.End} {
		if end != nil {
			s.end = min(s.end, model.Ceil(*end, s.period))
		}
	}
}

// chooseHold gives a hold to a source that has none. One that exists gets it only if the rows cover
// all that it stores, since a pause elsewhere that outlasted the hold would pass for a machine that
// was off.
func (j *job) chooseHold(ctx context.Context, s *source) error {
	if s.hold != 0 || !s.hasRows && s.stream != nil {
		return nil
	}
	if s.stream != nil {
		answer, err := j.archive.Query(ctx, client.Query{
			Metric: s.metric, Match: client.MatchMachines(s.machine), Over: "count", Detail: client.DetailSummary,
			From: max(j.horizonOf(s.metric), s.seam), To: min(time.Now().Add(futureSlack).UnixMilli(), s.end),
		})
		if client.HasCode(err, client.CodeExpired) { // a restore leaves it in doubt
			return nil
		} else if err != nil {
			return fmt.Errorf("counting what the archive holds of %s: %w", s.machine, err)
		}
		if answer.Stored == 0 || answer.Stored != s.known {
			return nil
		}
	}
	s.hold = model.Ceil(min(s.holdNeeded, longestHold), s.period)
	return nil
}

// submit declares machines, in halves if a proxy finds the request too large.
func (j *job) submit(ctx context.Context, machines [][]client.Machine, backdate bool) error {
	_, err := j.archive.Declare(ctx, client.Declaration{Backdate: backdate, Machines: slices.Concat(machines...)})
	var refusal *client.Error
	if len(machines) == 1 || !errors.As(err, &refusal) || refusal.Status != http.StatusRequestEntityTooLarge {
		return err
	}
	half := len(machines) / 2
	if err := j.submit(ctx, machines[:half], backdate); err != nil {
		return err
	}
	return j.submit(ctx, machines[half:], backdate)
}

// declare adds the new sources, and lets known ones reach back to their first row.
func (j *job) declare(ctx context.Context) error {
	var machines []client.Machine
	backdate := false
	// A stream has one start for all its machine's terms.
	hasStart := map[string]bool{}
	for _, s := range j.sources {
		hasStart[s.machine] = slices.ContainsFunc(j.terms[s.machine], func(m client.Machine) bool { return m.Streams[s.metric].Period != 0 })
	}
	j.shareReaches()
	for _, s := range j.sources {
		if !s.hasRows && !s.isImplied || s.replaces() && s.replacesTo() <= s.seam {
			continue
		}
		machine := client.Machine{Name: s.machine, Term: s.term, Site: j.Site}
		stream := client.Stream{Period: client.Duration(s.period), Min: j.Min, Max: j.Max}
		if s.stream == nil || s.hold != int64(s.stream.Hold) {
			stream.Hold, backdate = client.Duration(s.hold), true
		}
		// Only rows that show all of a source may give it an interval, as with a hold. Any may shorten it.
		if stream.Hold != 0 || s.hasRows && s.stream != nil && s.stream.Interval != 0 {
			stream.Interval = client.Duration(max(model.Floor(s.fastest, s.period), s.period))
		}
		if s.stream == nil && wire.LooksRelayed(s.period, int64(stream.Interval)) {
			stream.Summed = &client.Summed{Complete: true}
		}
		s.retracted = model.Union(s.retracted, wire.MaxRetracted)
		for _, span := range s.retracted {
			spans := append(machine.Retracted[s.metric], client.Span(span))
			machine.Retracted = map[string][]client.Span{s.metric: spans}
		}
		if begins := max(s.existed(), s.seam); begins < s.start {
			s.start, backdate = model.Floor(begins, s.period), true
			if hasStart[s.machine] {
				stream.History = &s.start
			} else {
				stream.Start, hasStart[s.machine] = &s.start, true
			}
		}
		if s.replaces() && s.resumes {
			stream.Since = &s.seam
		}
		if s.replaces() && s.own.To < s.end && s.stream == nil { // the next term resumes there
			stream.End = new(min(s.own.To, s.replacesTo()))
		} else if s.replaces() && s.end == model.Forever { // so that no later term has it, and nobody waits for more
			stream.End = new(s.replacesTo())
		}
		if s.stream == nil && !s.replaces() {
			if stream.End = j.endBeforeTarget(s.machine, s.term, stream); stream.End != nil && *stream.End <= s.start && !s.hasRows {
				hasStart[s.machine] = stream.Start == nil
				continue
			} else if stream.End != nil && s.hasRows && *stream.End < min(s.reach, s.end) { // the archive says why it refuses that
				stream.End = nil
			}
		}
		if !s.machineKnown {
			machine.Start, machine.Feeder = &s.start, wire.ImportFeeder
		}
		machine.Streams = map[string]client.Stream{s.metric: stream}
		machines = append(machines, machine)
	}
	tails := j.uncovered(machines)
	for part := range slices.Chunk(byMachine(append(machines, tails...)), machinesPerDeclaration) {
		if err := j.submit(ctx, part, backdate || len(tails) > 0); err != nil {
			return fmt.Errorf("declaring the machines: %w\nno reading was written", err)
		}
	}
	return nil
}
