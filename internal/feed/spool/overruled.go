package spool

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// While an agent's predecessor has a stand-in, somebody else may give their name another site or other labels. That may be an
// administrator who means this machine, or the predecessor, which means only itself. So the agent is overruled: its readings
// wait from that term on, and it changes no labels. That ends in one of two ways:
//
//	the name gets somebody else's readings      the agent takes another name, with its own labels; see rival.go
//	the stand-in ends; see predecessor.go       there was no other machine, so the readings count in that term

// overruledFrom returns from when a source's readings wait for that, or zero.
func (s *Spool) overruledFrom(source *Source) int64 {
	at := s.predecessorOf(source)
	if at < 0 {
		return 0
	}
	return s.state.StandIns[at].Overruled
}

// predecessorOf returns the index of the stand-in for another machine that may have a source's name, or -1.
func (s *Spool) predecessorOf(source *Source) int {
	return slices.IndexFunc(s.state.StandIns, func(in standIn) bool {
		return in.Term == 0 && in.Machine.Labels[StandsForLabel] == source.Machine && s.knownEnd(in) == 0
	})
}

// holdOverruled holds an overruled source's readings back, and has the source declared again, which ends the hold if it may end.
func (s *Spool) holdOverruled(source *Source) {
	from := s.overruledFrom(source)
	if from != 0 {
		source.heldFrom, s.unsettled[source], s.standInsSeen = earliest(source.heldFrom, from), true, false
		source.retry = time.Now().Add(min(source.step(), retryAfter))
	}
}

// settleOverruled finds the machines among the copies that are overruled, and has those give way whose predecessor is back.
func (d *declarer) settleOverruled(ctx context.Context) error {
	d.mu.Lock()
	families := map[string][]Source{}
	for i := range d.copies {
		source := &d.copies[i]
		if source.successor == 0 && d.predecessorOf(source) >= 0 && families[source.Machine] == nil {
			maps.Copy(families, d.families(func(machine string) bool { return machine == source.Machine }))
		}
	}
	maps.DeleteFunc(families, func(_ string, family []Source) bool { return !d.noteOverruled(family) })
	d.mu.Unlock()
	for _, family := range families {
		err := d.lookForPredecessor(ctx, family)
		if err != nil {
			return err
		}
	}
	return nil
}

// noteOverruled tells whether a machine with a predecessor is overruled.
func (d *declarer) noteOverruled(family []Source) bool {
	d.state.StandIns = slices.Clone(d.state.StandIns)
	in, terms := &d.state.StandIns[d.predecessorOf(&family[0])], d.known[family[0].Machine]
	newest := slices.MaxFunc(family, func(a, b Source) int { return a.term - b.term })
	adopted := slices.IndexFunc(terms, func(m client.Machine) bool {
		return m.Term == newest.term || newest.term == 0 && timeOf(&m).To > *in.Machine.Start
	})
	if adopted < 0 {
		return in.Overruled != 0
	}
	own := append(d.spellsOf(family), spell{description: d.descriptionOf(&newest)})
	for _, term := range terms[adopted+1:] {
		isOwn := slices.ContainsFunc(own, func(p spell) bool { return p.explains(&terms[adopted], &term) })
		if in.Overruled == 0 && !isOwn && timeOf(&term).To > *in.Machine.Start {
			in.Overruled = model.Ceil(max(*term.Since, *in.Machine.Start), int64(newest.Period))
			// A stand-in that was declared in the new term is no tail under the agent's own labels.
			if !fits(new((&displacement{Machine: in.Machine}).lostTerm()), &terms[adopted]) {
				d.spareFrom(d.sources[newest.id], in.Overruled)
			}
		}
	}
	if in.Overruled == 0 {
		return false
	}
	d.warnStandIn.Do(func() {
		d.cfg.Log.Error("the machine has got another site or other labels, perhaps from another that has its name, so its readings wait: "+
			"if there is no other, run lacuna machines retire "+in.Machine.Name+" --at last --yes", "machine", in.Local)
	})
	for i := range family {
		d.holdOverruled(d.sources[family[i].id])
	}
	return true
}

func (s *Spool) spareFrom(source *Source, t int64) {
	for _, changed := range s.reserveSpare(source, t) {
		s.unsaved[changed] = true
	}
}

// explains tells whether a description has all that differs between two terms.
func (d description) explains(before, after *client.Machine) bool {
	own := d.all()
	isForeign := func(name string) bool {
		return after.Labels[name] != before.Labels[name] && after.Labels[name] != own[name]
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(before.Labels)), maps.Keys(after.Labels))
	return (after.Site == before.Site || after.Site == d.site) && !slices.ContainsFunc(names, isForeign)
}

// lookForPredecessor has an overruled machine give way if its name has readings, none of which can be its own.
func (d *declarer) lookForPredecessor(ctx context.Context, family []Source) error {
	d.mu.Lock()
	from := d.overruledFrom(&family[0])
	d.mu.Unlock()
	isFed := false
	for i := 0; i < len(family) && !isFed && from != 0; i++ {
		// This very machine may have used the first slot, before it was put back on a snapshot.
		runs, err := readingsSince(ctx, d.archive, &family[i], max(from+int64(family[i].Period), d.now-model.Day/2))
		if err != nil {
			return err
		}
		isFed = len(runs) > 0
	}
	if !isFed {
		return nil
	}
	proved, err := d.rivalIsAnotherMachine(ctx, family)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	loser := d.sources[family[0].id]
	if loser == nil || loser.successor != 0 {
		return nil
	}
	if !proved && !d.awaitedProof { // an agent names itself only once a reading is saved
		d.awaitedProof = true
		return nil
	}
	d.spareFrom(loser, from)
	if proved && loser.spare.double {
		loser.spare.double, loser.spareOutdated = false, true
	}
	loser.disputed = earliest(loser.disputed, loser.Tick(from))
	for _, changed := range d.giveWay(loser) {
		d.unsaved[changed], changed.heldFrom = true, 0
	}
	d.copies = slices.DeleteFunc(d.copies, func(copied Source) bool { return copied.Machine == loser.Machine })
	return nil
}
