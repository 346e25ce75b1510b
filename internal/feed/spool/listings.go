package spool

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"iter"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// An archive that is restored lacks all that was declared after its backup, by anybody. So the spool stores the last listing of
// each of its machines, and replaces that only by one which lacks nothing of it, or after restate.go has declared what it could.
// loss.go compares the two.

func listingKey(machine string) recordlog.Key {
	sum := fnv.New64a()
	sum.Write([]byte(machine))
	return recordlog.Key{Kind: kindListing, ID: sum.Sum64()}
}

func encodeListing(terms []client.Machine) []byte {
	terms = slices.Clone(terms)
	for i := range terms { // these change often, and are not declared again
		terms[i].Feeder, terms[i].Unheard, terms[i].GivenUp = "", nil, nil
		terms[i].Corrections = slices.DeleteFunc(slices.Clone(terms[i].Corrections),
			func(c wire.Correction) bool {
				return !takesAway(c) && !slices.Contains([]wire.CorrectionKind{wire.Voided, wire.Reversed, wire.LostVoid}, c.Kind)
			})
	}
	b, _ := json.Marshal(terms, json.Deterministic(true)) // they came as JSON
	return b
}

// remembered returns the stored listing of a machine, if there is one that can be read.
func (s *Spool) remembered(machine string) []client.Machine {
	terms, _ := s.storedListing(machine)
	return terms
}

// storedListing also tells whether the archive has had a setback since. A second line has their number, unless that is zero.
func (s *Spool) storedListing(machine string) (terms []client.Machine, beforeSetback bool) {
	value, err := s.log.Get(listingKey(machine))
	value, setbacks, _ := bytes.Cut(value, []byte("\n"))
	if err != nil || json.Unmarshal(value, &terms) != nil || len(terms) == 0 || terms[0].Name != machine {
		return nil, false
	}
	return terms, cmp.Or(string(setbacks), "0") != strconv.Itoa(s.state.Setbacks)
}

// machines yields the archive's name for each machine of the copies, once.
func (d *declarer) machines() iter.Seq[string] {
	names := map[string]bool{}
	for i := range d.copies {
		names[d.copies[i].Machine] = true
	}
	return maps.Keys(names)
}

// listedOverSetback tells whether the listings may be of either of two archives.
func (d *declarer) listedOverSetback() bool {
	return d.setbacks != d.state.Setbacks || cmp.Or(d.Spool.archive, d.answering) != d.answering
}

// rememberListings stores those of some of the copies' machines.
func (d *declarer) rememberListings(wanted func(machine string) bool) {
	if d.listedOverSetback() {
		return
	}
	size := 0
	save := func() {
		if err := d.commit(nil, nil); err != nil {
			d.linkTrouble(err)
			clear(d.unsavedListings) // or nothing else might fit again
		}
	}
	for machine := range d.machines() {
		terms, key := d.known[machine], listingKey(machine)
		if len(terms) == 0 || !wanted(machine) {
			continue
		}
		value := encodeListing(terms)
		if d.setbacks > 0 {
			value = fmt.Append(value, "\n", d.setbacks)
		}
		if stored, _ := d.log.Get(key); !bytes.Equal(stored, value) { // one that cannot be read is replaced
			d.unsavedListings[key], size = value, size+len(value)
			d.noteRedeclared(machine)
		}
		if size > 128<<10 { // a full disk cannot reuse a file that a large commit has made
			save()
			size = 0
		}
	}
	save()
}

// noteSetback takes note that the archive has gone back, or that another has taken its place.
func (s *Spool) noteSetback() {
	s.state.Setbacks, s.state.Refused.Sum = s.state.Setbacks+1, 0
	s.reviewed, s.mayRefill, s.tellRefusedAt, s.setbackAt = false, true, time.Time{}, time.Now()
	s.doubtArchive()
	s.doubtTakeIns()
	s.dropBorrowed()
}

// keepReviewing reviews all the sources that have been declared, at the start and after each sign of a loss, until ctx ends.
// A source that has nothing to send and nothing kept may still have had a hole.
func (s *Spool) keepReviewing(ctx context.Context, archive *client.Client) error {
	for pause := time.Duration(0); sleep.For(ctx, pause) == nil; pause = time.Second {
		s.mu.Lock()
		due := !s.reviewed
		s.reviewed = true
		s.mu.Unlock()
		if !due {
			continue
		}
		intact, err := s.review(ctx, archive, func(source *Source) bool { return source.term != 0 && source.reach() > s.horizon })
		s.mu.Lock()
		s.reviewed = s.reviewed && err == nil // the senders report a link that is down
		if intact && s.archive == s.answering && s.state.Doubted.Until != 0 && s.state.Doubted.Setbacks == s.state.Setbacks {
			s.state.Doubted = doubt{}
			s.keptTrouble(s.commit(nil, nil))
		}
		s.mu.Unlock()
	}
	return ctx.Err()
}

// hasTold tells whether a source has retracted time that the archive keeps. A restore into the same archive may bring
// the facts of that time back without the retraction, and gives no sign.
func (s *Spool) hasTold(source *Source) bool {
	return len(source.told) > 0 && source.told[len(source.told)-1].To > s.horizon
}

// review lists the machines of some sources, has declared again what the archive has lost of them, and tells whether that is nothing.
func (s *Spool) review(ctx context.Context, archive *client.Client, wanted func(*Source) bool) (intact bool, _ error) {
	s.mu.Lock()
	sources := slices.DeleteFunc(slices.Collect(maps.Values(s.sources)), func(source *Source) bool { return !wanted(source) })
	slices.SortFunc(sources, func(a, b *Source) int { return cmp.Compare(a.Machine, b.Machine) })
	s.mu.Unlock()
	intact = true
	for some := range slices.Chunk(sources, auditAtOnce) {
		now, err := s.askTime(ctx, archive) // the listing lacks what has expired
		if err != nil {
			return false, err
		}
		d := &declarer{Spool: s, archive: archive, now: now}
		s.mu.Lock()
		for _, source := range some {
			if d.expired = s.horizon; wanted(source) {
				d.copies = append(d.copies, *source)
			}
		}
		s.mu.Unlock()
		if err := d.list(ctx); err != nil {
			return false, err
		}
		s.mu.Lock()
		intact = len(d.listedAsBefore()) == len(d.copies) && intact
		s.mu.Unlock()
	}
	return intact, nil
}

// listedAsBefore returns the copies of which the listing lacks nothing, and has the others declared again.
func (d *declarer) listedAsBefore() (intact []*Source) {
	lost := map[string]bool{}
	for machine := range d.machines() {
		lost[machine] = !d.lostOf(machine).isEmpty()
	}
	for i := range d.copies {
		if source := &d.copies[i]; len(source.termsBeforeLost(d.known[source.Machine])) > 0 {
			lost[source.Machine] = true
		}
	}
	d.rememberListings(func(machine string) bool { return !lost[machine] })
	for i := range d.copies {
		source := d.sources[d.copies[i].id]
		if source == nil || source.Machine != d.copies[i].Machine {
			continue
		}
		terms := d.known[source.Machine]
		if slices.Equal(source.told, d.copies[i].told) { // what is told meanwhile may be newer than the listing
			d.retell(source, terms)
		}
		isLost := lost[source.Machine] || len(livesOf(terms, source.Metric)) == 0
		if isLost || isUnheard(terms) {
			source.unlisted = true
			d.redeclare(source)
		}
		if !isLost {
			intact = append(intact, &d.copies[i])
		}
	}
	return intact
}

// retell retracts again what the archive has accepted of a source and no longer lists, unless it was taken back.
func (d *declarer) retell(source *Source, terms []client.Machine) {
	if len(source.told) == 0 {
		return
	}
	var told, takenBack []model.Span
	undone := undoneOf(nil, terms, source.Metric)
	for _, span := range undone {
		takenBack = append(takenBack, without(span, undoneOf(terms, terms, source.Metric))...)
	}
	for _, span := range source.told {
		told = append(told, without(span, takenBack)...)
		for _, l := range livesOf(terms, source.Metric) {
			life := model.Span{From: max(l.seam, d.expired), To: min(l.end, *cmp.Or(l.End, &l.end))}
			if lost := without(span.Intersect(life), undone); len(lost) > 0 {
				d.retractUnderName(source, lost...)
			}
		}
	}
	if !slices.Equal(told, source.told) {
		source.told, d.unsaved[source] = told, true
	}
}
