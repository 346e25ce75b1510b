package inventory

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// A retired machine leaves the inventory when its days expire, so a backup knows its archive's
// machines only from that archive's horizon on. In an archive that keeps more, the time before
// would look complete without them. So the inventory records which spans its backups covered, and
// questions about earlier time that none covered are refused. Unlike a horizon, that deletes
// nothing, and ends when an older backup is restored.

// joinSpans returns the union of two lists of spans, in order and with none touching another.
func joinSpans(a, b []wire.Span) (joined []wire.Span) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y wire.Span) int { return cmp.Compare(x.From, y.From) })
	for _, s := range all {
		if last := len(joined) - 1; last >= 0 && s.From <= joined[last].To {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// Forgotten returns the spans of kept time, in order, in which machines may have run that no
// restored backup knew of.
func (s *Snapshot) Forgotten() (spans []wire.Span) {
	from := max(s.Horizon, 0)
	for _, covered := range s.restored {
		if from < covered.From {
			spans = append(spans, wire.Span{From: from, To: covered.From})
		}
		from = max(from, covered.To)
	}
	return spans
}

// A machine that was declared after the last backup is lost with its archive, and answers about that
// time are complete without it. Only its producer knows of it. So a restore, which an administrator
// runs, lets any token declare a stream that starts between the backup and this archive's beginning.

// rebirth returns from when the archive has known machines by itself, given the time of a restore.
func (s *Snapshot) rebirth(now int64) int64 {
	if s.restored != nil {
		return s.reborn
	}
	for m := range s.Machines() {
		now = min(now, m.Start)
	}
	return now
}

// lostSinceBackup tells whether a stream with some start may have been declared in an archive that was lost.
func (s *Snapshot) lostSinceBackup(start, period int64) bool {
	if len(s.restored) == 0 {
		return false
	}
	backedUp := s.restored[len(s.restored)-1].To
	return backedUp < s.reborn && backedUp < start+period && start <= s.reborn
}

// NamesKnownMachines tells whether matchers list machines by name, and the inventory has them all.
// No forgotten machine could match those.
func (s *Snapshot) NamesKnownMachines(matchers Matchers) bool {
	names := matchers.only(MachineLabel)
	return names != nil && !slices.ContainsFunc(names, func(name string) bool { return s.Machine(name) == nil })
}

func validateRestored(d *wire.Declaration) error {
	const most = 1000
	if len(d.Restored) > 0 && !d.Backdate {
		return backdatedf(`"restored" changes what is known of the past; an administrator may send "backdate": true`)
	}
	if len(d.Restored) > most {
		return wire.Invalidf(`"restored" has %d spans, limit %d; join them`, len(d.Restored), most)
	}
	for _, s := range d.Restored {
		if s.From < 0 || s.From >= s.To || s.To > wire.MaxTime {
			return wire.Invalidf(
				`"restored" has a span from %d to %d; give Unix milliseconds, with from before to`, s.From, s.To)
		}
	}
	return validateAncestors(d)
}
