package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// An agent may find its name fed by a predecessor that is silent: ever, if its spool is new or a copy, and otherwise since the
// spool's last reading, which is all that gives away a copy of a whole virtual machine. That may have been this very
// machine, or be another that has lost its link. Unless the hardware shows the first, the agent declares a stand-in before it
// sends anything: the predecessor's declaration under a spare name, which is a tail. The stand-in ends when:
//
//	an administrator retires it, or the agent gets --replaces      there was no other machine
//	a second agent on this very machine stops                      likewise
//	either of the two takes another name; see rival.go             both count from then on

// StandsForLabel holds the name whose earlier machine a stand-in stands for.
const StandsForLabel = wire.StandsFor

// standIn is one that has not ended.
type standIn struct {
	// Machine is its declaration, with the predecessor's feeder.
	Machine client.Machine `json:"machine"`
	// Local is the caller's name for this machine.
	Local string `json:"local"`
	// Twin says that the predecessor ran on this machine, and that a second agent did too.
	Twin bool `json:"twin,omitzero"`
	// Until is when this machine took another name, or zero.
	Until int64 `json:"until,omitzero"`
	// Term is set if it stands for a lost term of this very machine instead; see lostterms.go.
	Term int `json:"term,omitzero"`
	// Refused says that the archive has turned its declaration down; see unplaced.go.
	Refused bool `json:"refused,omitzero"`
	// Overruled is from when this machine's readings wait, or zero; see overruled.go.
	Overruled int64 `json:"overruled,omitzero"`
}

// isNewName tells whether the spool has yet to find out who fed a machine's name before it.
func (s *Spool) isNewName(local string) bool {
	if !s.cfg.OwnMachine {
		return false
	}
	for _, source := range s.byName {
		if source.local == local && !source.stranger {
			return false
		}
	}
	return true
}

// arrive notes that a source which is a stranger takes readings from a time on.
func (s *Spool) arrive(source *Source, t int64) {
	if source.stranger {
		source.arrived, s.unsettled[source] = earliest(source.arrived, t), true
	}
}

// estrange has an agent find out who else has fed a source's name: ever, or since it last ran.
func (s *Source) estrange(ever bool) {
	switch {
	case s.successor != 0:
	case ever:
		s.stranger, s.arrived, s.left = true, 0, 0
	case !s.stranger:
		s.stranger, s.arrived, s.left = true, 0, max(s.Next, s.ahead.until, 1)
	}
}

func (s *Source) hasArrived() bool { return s.stranger && s.arrived != 0 }

// meetPredecessors declares the stand-ins that the copies need, and lets them go on.
func (d *declarer) meetPredecessors(ctx context.Context) error {
	met := map[string]bool{}
	for i := range d.copies {
		source := &d.copies[i]
		if !source.hasArrived() || met[source.Machine] {
			continue
		}
		met[source.Machine] = true
		d.mu.Lock()
		family := d.families(func(machine string) bool { return machine == source.Machine })[source.Machine]
		d.mu.Unlock()
		if err := d.meet(ctx, source, family); err != nil {
			return err
		}
		d.change(append(family, *source), func(source *Source) { source.stranger, source.left = false, 0 })
	}
	return nil
}

func (d *declarer) meet(ctx context.Context, source *Source, family []Source) error {
	terms := d.known[source.Machine]
	at := slices.IndexFunc(terms, func(m client.Machine) bool { return m.End == nil || *m.End > d.now })
	if at < 0 {
		return nil
	}
	if d.cfg.Replaces {
		return d.inheritStandIns(ctx, source)
	}
	predecessor := &terms[at]
	same := d.ranHere(terms[len(terms)-1].Feeder)
	if same && !d.hasTwin() {
		return nil
	}
	if fed, err := d.wasFed(ctx, terms, family); !fed {
		return err
	}
	from := source.Tick(d.now) + 2*int64(source.Period) // it runs by then, whatever its clock says
	for i := range family {
		from = earliest(family[i].arrived, from)
	}
	in := standIn{Machine: d.describeStandIn(predecessor, max(from, d.expired)), Local: source.local, Twin: same}
	if len(in.Machine.Streams) == 0 {
		return nil
	}
	in.Machine.Feeder = terms[len(terms)-1].Feeder
	in, err := d.noteStandIn(in)
	if err == nil {
		err = d.settleStandIn(ctx, in)
	}
	if err != nil {
		return fmt.Errorf("declaring a stand-in for the machine that had this name, which --replaces makes needless: %w", err)
	}
	return nil
}

// inheritStandIns takes over those that earlier spools have declared for a source's name, in order to end them.
func (d *declarer) inheritStandIns(ctx context.Context, source *Source) error {
	listed, err := d.listTerms(ctx, fmt.Sprintf("{%s=%q}", StandsForLabel, source.Machine))
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, terms := range listed {
		if m := terms[len(terms)-1]; m.End == nil {
			m.Start = new(countsFrom(&m))
			d.state.StandIns = append(slices.Clip(d.state.StandIns), standIn{Machine: m, Local: source.local})
		}
	}
	return err
}

// countsFrom returns the first time at which a term has a reading or a hole.
func countsFrom(m *client.Machine) int64 {
	from := int64(model.Forever)
	for _, s := range m.Streams {
		from = min(from, *cmp.Or(s.Waiting, s.History, s.Start))
	}
	return from
}

// wasFed tells whether a name has had a producer that may still run.
func (d *declarer) wasFed(ctx context.Context, terms []client.Machine, family []Source) (bool, error) {
	latest, left := &terms[len(terms)-1], int64(0)
	for i := range family {
		left = max(left, family[i].left)
	}
	switch feeder := strings.TrimSuffix(latest.Feeder, relayFeeder); {
	case left != 0:
	case slices.ContainsFunc(family, func(s Source) bool { return s.term != 0 }): // by the original of this spool
		return true, nil
	case feeder != "":
		return feeder != wire.ImportFeeder, nil
	}
	found, to := errors.New("it has readings"), d.now+2*client.MaxAhead
	from := min(max(left, d.expired), to-1) // the clock may have been far ahead
	for _, metric := range slices.Sorted(maps.Keys(latest.Streams)) {
		all := client.Selection{Metric: metric, Match: client.MatchMachines(latest.Name), From: from, To: to}
		_, err := d.archive.StreamReadings(ctx, all, func(held *client.SourceReadings) error {
			if len(held.Runs) > 0 {
				return found
			}
			return nil
		})
		if errors.Is(err, found) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

func (d *declarer) describeStandIn(of *client.Machine, from int64) client.Machine {
	m := client.Machine{
		Name: siteName(of.Name, of.Site) + "-" + newSuffix(), Site: of.Site, Start: &from,
		Labels: map[string]string{}, Streams: map[string]client.Stream{},
	}
	maps.Copy(m.Labels, of.Labels)
	delete(m.Labels, SharedNameLabel)
	delete(m.Labels, MaybeDoubleLabel)
	m.Labels[StandsForLabel] = of.Name
	for metric, s := range of.Streams {
		if s.End == nil || *s.End > from {
			m.Streams[metric] = client.Stream{
				Period: s.Period, Hold: s.Hold, Interval: s.Interval, Min: s.Min, Max: s.Max, Start: &from,
				Summed: s.Summed, Target: bare(s.Target),
			}
		}
	}
	return m
}

// noteStandIn stores a stand-in, and returns it, or the one that an earlier try has stored.
func (s *Spool) noteStandIn(in standIn) (standIn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, old := range s.state.StandIns {
		if old.Machine.Labels[StandsForLabel] == in.Machine.Labels[StandsForLabel] && old.Term == in.Term {
			return old, nil
		}
	}
	s.state.StandIns = append(slices.Clip(s.state.StandIns), in)
	return in, s.commit(nil, nil)
}

// leaveName ends the stand-ins of a machine that takes another name from a time on.
func (s *Spool) leaveName(local string, t int64) {
	s.state.StandIns = slices.Clone(s.state.StandIns)
	for i := range s.state.StandIns {
		if in := &s.state.StandIns[i]; in.Local == local {
			in.Until = earliest(in.Until, t)
		}
	}
}

// settleStandIns ends those that are no longer needed. It looks at the others when that is due.
func (s *Spool) settleStandIns(ctx context.Context, archive *client.Client) error {
	s.mu.Lock()
	all, due := s.state.StandIns, !s.standInsSeen
	s.standInsSeen = true
	s.mu.Unlock()
	var err error
	if due {
		err = s.settleDisplaced(ctx, archive)
	}
	if err != nil { // a lost term's stand-in must not end before the one that takes its place is declared
		return err
	}
	for _, in := range all {
		if due || s.knownEnd(in) != 0 {
			err = errors.Join(err, (&declarer{Spool: s, archive: archive}).settleStandIn(ctx, in))
		}
	}
	return err
}

// knownEnd returns where a stand-in is to end, as far as the agent knows without asking, or zero.
func (s *Spool) knownEnd(in standIn) int64 {
	switch {
	case in.Term != 0:
	case s.cfg.Replaces, in.Twin && !s.hasTwin():
		return *in.Machine.Start
	case in.Until != 0:
		return max(in.Until, *in.Machine.Start)
	}
	return 0
}

func (d *declarer) settleStandIn(ctx context.Context, in standIn) error {
	if _, err := d.askTime(ctx, d.archive); err != nil {
		return err
	}
	name := in.Machine.Name
	known, err := d.listTerms(ctx, client.MatchMachines(name))
	if err != nil {
		return err
	}
	terms := known[name]
	if len(terms) > 0 && terms[len(terms)-1].End != nil {
		return d.forgetStandIn(name)
	}
	returned, err := d.predecessorReturned(ctx, in)
	if err != nil {
		return err
	}
	end := cmp.Or(d.knownEnd(in), returned)
	if len(terms) == 0 && end == *in.Machine.Start {
		return d.forgetStandIn(name)
	}
	if len(terms) == 0 {
		err = d.declareFromFirst(ctx, []client.Machine{in.Machine})
	}
	if _, refused := lastingRefusal(err); refused || err == nil {
		d.noteRefusedStandIn(name, refused)
	}
	if err != nil {
		return err
	}
	if end == 0 && in.Term != 0 {
		return nil
	}
	if end == 0 {
		d.warnStandIn.Do(func() {
			d.cfg.Log.Error("another machine has fed this name, and may only have lost its link, so totals are incomplete: if this one "+
				"takes its place, restart the agent once with --replaces, or run lacuna machines retire "+name+" --at last --yes",
				"machine", in.Local, "stand_in", name)
		})
		return nil
	}
	err = d.tell(ctx, d.archive, client.Declaration{Machines: []client.Machine{{Name: name, End: &end}}})
	if _, refused := lastingRefusal(err); refused {
		d.cfg.Log.Error("the archive refused to end a stand-in: retire it with lacuna machines retire --at last", "name", name, "error", err)
	} else if err != nil {
		return err
	}
	return d.forgetStandIn(name)
}

func (s *Spool) noteRefusedStandIn(name string, isRefused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.StandIns = slices.Clone(s.state.StandIns)
	for i := range s.state.StandIns {
		if in := &s.state.StandIns[i]; in.Machine.Name == name && in.Refused != isRefused {
			in.Refused, s.tellRefusedAt = isRefused, time.Time{}
		}
	}
}

// predecessorReturned returns from when the machine of a stand-in counts under a name that it has taken, or zero.
func (d *declarer) predecessorReturned(ctx context.Context, in standIn) (int64, error) {
	if in.Term != 0 {
		return d.termReturned(ctx, d.archive, in)
	}
	was, ok := parseFeeder(in.Machine.Feeder)
	if !ok {
		return 0, nil
	}
	renamed, err := d.listTerms(ctx, fmt.Sprintf("{site=%q,%s=%q}", in.Machine.Site, SharedNameLabel, in.Local))
	for name, terms := range renamed {
		now, ok := parseFeeder(terms[len(terms)-1].Feeder)
		if !ok || !d.sameMachine(now, was) || name == in.Machine.Labels[StandsForLabel] || terms[len(terms)-1].End != nil {
			continue
		}
		return max(countsFrom(&terms[0]), *in.Machine.Start), nil
	}
	return 0, err
}

func (s *Spool) forgetStandIn(name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.StandIns = slices.DeleteFunc(slices.Clone(s.state.StandIns), func(in standIn) bool { return in.Machine.Name == name })
	return s.commit(nil, nil)
}

// firstSlotAfter returns the first slot in which a source that is used now can take a reading.
func (s *Source) firstSlotAfter(now time.Time) int64 {
	return s.Tick(now.UnixMilli()) + int64(s.Period)
}
