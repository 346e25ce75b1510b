package spool

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// An agent that may be a clone shares its name until a conflict tells. If its original has just begun a term, with other labels,
// the clone must not win that term's first slots. The original has restarted, and so holds its first reading back too.

// mayShareName tells whether a source's name may still be that of the machine which had it before.
func (d *declarer) mayShareName(source *Source) bool {
	return slices.ContainsFunc(d.state.StandIns, func(in standIn) bool { return in.Local == source.local && d.knownEnd(in) == 0 })
}

// yieldToNewTerm holds such an agent's readings back for the first steps of a term that it has not asked for.
func (d *declarer) yieldToNewTerm(source *Source, latest *client.Machine) {
	if _, isOwn := d.begun[latest.Name]; isOwn || !d.cfg.OwnMachine || latest.Since == nil || latest.Term == source.term || !d.mayShareName(source) {
		return
	}
	if wait := time.Duration(*latest.Since-d.now)*time.Millisecond + 3*source.step(); wait <= 5*source.step() {
		d.holdEpoch(source, wait)
	}
}
