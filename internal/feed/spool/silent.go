package spool

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A relay's new selectors, metrics and limits reach a machine with its next sample. One that is silent may be cut off, retired or
// another relay's by now, so its sources are left alone. It only gets an open tail for what the new flags could give. That tail ends
// at the machine's next reading, whoever sends that, or when its sources are retired. See journal/bugs/silent-target-keeps-old-selectors.md.

const leastSilencePause, mostSilencePause = 2 * time.Second, 10 * time.Minute

// Select says what each of a relay's flags can give, by a text that changes with the flag.
func (s *Spool) Select(rules map[string][]client.Rule) {
	s.mu.Lock()
	defer s.mu.Unlock()
	since := map[string]int64{}
	for flag := range rules {
		if known, was := s.state.Selected[flag]; was || s.state.Selected == nil {
			since[flag] = known
		} else {
			since[flag] = s.openedAt()
		}
	}
	s.selected = rules
	if !maps.Equal(since, s.state.Selected) {
		s.state.Selected = since
		s.keptTrouble(s.commit(nil, nil))
	}
	s.findUnheard()
	s.findStreams()
}

// silence is the sources of a machine that has had no sample since some flag was given.
type silence struct {
	sources []Source
	// last is where their last slot begins, and next where it ends.
	last, next int64
}

// silences returns the silences of the machines that are overdue, and tells whether others may still turn out to be.
func (s *Spool) silences() (silent map[string]*silence, mayGrow bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.selected == nil {
		return nil, !s.cfg.OwnMachine
	}
	newest := s.newestFlag()
	silent, heard := map[string]*silence{}, map[string]bool{}
	for _, source := range s.byName {
		switch isDue := time.Since(s.opened) > 2*source.step(); {
		case source.isAside() || source.term == 0 || source.local == s.cfg.Unnamed:
		case source.Next-int64(source.Period) >= newest || source.Next <= s.horizon || !source.touched.IsZero() || source.waiting > 0 && !isDue:
			heard[source.Machine] = heard[source.Machine] || source.Next > s.horizon
		case !isDue:
			heard[source.Machine], mayGrow = true, true
		default:
			of := cmp.Or(silent[source.Machine], new(silence))
			of.sources, of.last, of.next = append(of.sources, *source), max(of.last, source.Next-int64(source.Period)), max(of.next, source.Next)
			silent[source.Machine] = of
		}
	}
	maps.DeleteFunc(silent, func(machine string, _ *silence) bool { return heard[machine] })
	return silent, mayGrow
}

// watchSilences declares and ends those tails, ever more rarely, until ctx ends.
func (s *Spool) watchSilences(ctx context.Context, archive *client.Client) error {
	var before map[string]*silence
	for pause := leastSilencePause; sleep.For(ctx, pause) == nil; {
		silent, mayGrow := s.silences()
		s.mu.Lock()
		for machine, of := range before {
			if source := s.sources[of.sources[0].id]; source != nil && silent[machine] == nil {
				s.redeclare(source) // which ends the tail
			}
		}
		s.mu.Unlock()
		before = silent
		if len(silent) == 0 && !mayGrow {
			return nil
		}
		if err := s.tendSilences(ctx, archive, silent); err != nil && ctx.Err() == nil {
			s.linkTrouble(err)
		} else if !mayGrow {
			pause = min(pause+pause/4, mostSilencePause)
		}
	}
	return ctx.Err()
}

func (s *Spool) tendSilences(ctx context.Context, archive *client.Client, silent map[string]*silence) (err error) {
	d := &declarer{Spool: s, archive: archive, unsent: map[name]int64{}}
	for names := range inLookUps(slices.Sorted(maps.Keys(silent))) {
		if d.now, err = s.askTime(ctx, archive); err != nil {
			return err
		}
		if d.known, err = d.listTerms(ctx, client.MatchMachines(names...)); err != nil {
			return err
		}
		wanted := entries{}
		for _, machine := range names {
			latest, isListed := d.latest(machine)
			if !isListed || latest.End != nil || latest.Site != s.cfg.Site {
				continue
			}
			of := silent[machine]
			end, err := d.silenceEnd(ctx, of.sources, of.next)
			switch {
			case err != nil:
				return err
			case end != model.Forever:
				endSilentTails(wanted, &latest, end)
			default:
				d.addSilentTails(wanted, &latest, of)
			}
		}
		if err := d.submitSilent(ctx, wanted.inOrder()); err != nil {
			return err
		}
	}
	return nil
}

// submitSilent declares or ends such tails. A machine that the archive refuses holds up no other.
func (d *declarer) submitSilent(ctx context.Context, machines []client.Machine) error {
	if len(machines) == 0 {
		return nil
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: machines})
	if _, refused := lastingRefusal(err); !refused {
		return err
	} else if half := len(machines) / 2; half > 0 {
		return cmp.Or(d.submitSilent(ctx, machines[:half]), d.submitSilent(ctx, machines[half:]))
	}
	d.warnRefused.Do(func() {
		d.cfg.Log.Error("the archive refused a tail for what a silent machine may have under new flags", "machine", machines[0].Name, "error", err)
	})
	return nil
}

// silenceEnd returns the first slot from a time on in which a machine has a reading, or else where its last source is retired, or Forever.
func (d *declarer) silenceEnd(ctx context.Context, sources []Source, from int64) (int64, error) {
	d.mu.Lock()
	end, retired := d.firstUnsent(sources[0].Machine, ""), int64(0)
	d.mu.Unlock()
	for i := range sources {
		lives := livesOf(d.known[sources[i].Machine], sources[i].Metric)
		if len(lives) == 0 || sources[i].isAside() {
			continue
		}
		retired = max(retired, *cmp.Or(lives[len(lives)-1].End, new(int64(model.Forever))))
		asked := client.Selection{Metric: sources[i].Metric, Match: client.MatchMachines(sources[i].Machine), From: max(from, d.expired), To: d.now + 1}
		if asked.From >= asked.To {
			continue
		}
		_, err := d.archive.StreamReadings(ctx, asked, func(held *client.SourceReadings) error {
			if len(held.Runs) > 0 {
				end = min(end, sources[i].Tick(held.Runs[0].Times[0]))
			}
			return nil
		})
		if _, refused := lastingRefusal(err); err != nil && !refused {
			return 0, err
		}
	}
	return min(end, cmp.Or(retired, model.Forever)), nil
}

// addSilentTails declares a tail for the flags of each start since a machine's last sample, unless it has had that.
func (d *declarer) addSilentTails(wanted entries, latest *client.Machine, of *silence) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for since, rules := range d.rulesGivenAfter(of.last) {
		name, period := silentTailOf(since), of.sources[0].Period
		if len(rules) > 0 && len(livesOf(d.known[latest.Name], name)) == 0 {
			wanted.of(latest.Name, latest.Term).Streams[name] = client.Stream{
				Period: period, Hold: period, Target: bare(&client.Target{Profile: rules}), Waiting: new(max(since, of.next, timeOf(latest).From)),
			}
		}
	}
}

// silentTailOf names the open tail for the flags that were given at some time.
func silentTailOf(since int64) string {
	return fmt.Sprintf("%s%08x", tailPrefix(wire.SilentTarget), uint32(since))
}

func isSilentTail(name string) bool { return strings.HasPrefix(name, tailPrefix(wire.SilentTarget)) }

// endSilentTails ends those of a term at some time, or leaves them empty.
func endSilentTails(wanted entries, term *client.Machine, end int64) {
	for _, name := range openTails(term, wire.SilentTarget) {
		wanted.of(term.Name, term.Term).Streams[name] = client.Stream{End: new(max(end, slotsOf(term, term.Streams[name]).From))}
	}
}

// heardAfter returns the end of all that a source has said, if some of that is about the slots from a time on. Or zero.
func (s *Source) heardAfter(t int64) int64 {
	if reach := s.reach(); !s.isAside() && s.Tick(reach-1) >= t {
		return reach
	}
	return 0
}

// noteHeard has the tails ended of the machines of which a transaction has news.
func (tx *Tx) noteHeard() {
	s := tx.spool
	if len(s.silentSince) == 0 {
		return
	}
	for source := range tx.before {
		from, isSilent := s.silentSince[source.Machine]
		if isSilent && source.heardAfter(from) != 0 {
			delete(s.silentSince, source.Machine)
			s.redeclare(source)
		}
	}
}

// endSilences ends the tails of the copies' machines that are heard again. That must come before any new term, which would fix their ends.
func (d *declarer) endSilences(ctx context.Context) error {
	wanted := entries{}
	for machine := range d.machines() {
		latest, _ := d.latest(machine)
		tails := openTails(&latest, wire.SilentTarget)
		if len(tails) == 0 || latest.End != nil {
			continue
		}
		from := int64(model.Forever)
		for _, name := range tails {
			from = min(from, slotsOf(&latest, latest.Streams[name]).From)
		}
		d.mu.Lock()
		family := d.families(func(name string) bool { return name == machine })[machine]
		var heardTo int64
		for i := range family {
			heardTo = max(heardTo, family[i].heardAfter(from))
			if d.mayResume(&family[i]) { // the new flags have reached it with an earlier scrape, and its term would fix the tail's end
				heardTo = max(heardTo, from)
			}
		}
		if heardTo == 0 {
			d.silentSince[machine] = from
		}
		d.mu.Unlock()
		if heardTo == 0 { // its backlog may be on the way
			continue
		}
		end, err := d.silenceEnd(ctx, family, from)
		if err != nil {
			return err
		}
		endSilentTails(wanted, &latest, min(end, heardTo, d.now))
	}
	if len(wanted) == 0 {
		return nil
	}
	return cmp.Or(d.submitSilent(ctx, wanted.inOrder()), d.list(ctx))
}
