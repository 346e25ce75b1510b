package chaos

import (
	"context"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
)

// backup is a file or a copy of every node's disk, and what it must hold.
type backup struct {
	file  string
	night string // if file is a folder of those
	disks map[*host]*image
	began int64
	shown map[*source]map[int64]bool
	// isExact says that shown is all that the archive had. atMost is all that it had after a night, if it told.
	isExact bool
	atMost  map[*source]map[int64]bool
	known   map[*machine]bool
	heard   map[*labelling]bool
	// healed is when the last healing before it ended.
	healed      int64
	wasRestored bool
}

func (f *federation) newBackup() *backup {
	isExact := f.readAll()
	b := &backup{began: now(), healed: f.healed, shown: map[*source]map[int64]bool{}, known: map[*machine]bool{}}
	b.heard, b.isExact = map[*labelling]bool{}, isExact
	for _, m := range f.machines {
		b.known[m] = m.known
		for _, l := range m.labellings {
			b.heard[l] = l.heard
		}
		for _, s := range m.sources {
			b.shown[s] = maps.Clone(s.shown)
		}
	}
	return b
}

func (f *federation) backUp() {
	b := f.newBackup()
	b.file = filepath.Join(f.newFolder(), "backup")
	f.operate("backup", b.file)
	f.backups = append(f.backups, b)
}

func (f *federation) copyDisks() {
	f.healNodes()
	f.snapshot = f.newBackup()
	f.snapshot.disks = map[*host]*image{}
	for _, h := range f.members() {
		f.snapshot.disks[h] = h.copyDisk()
	}
}

// loseCluster founds an empty one at the same addresses. Agents and relays run on, and get new tokens.
func (f *federation) loseCluster() {
	if f.isTooLate(f.backups[len(f.backups)-1]) {
		return
	}
	f.killAll()
	f.fallBack(f.backups[len(f.backups)-1])
	f.snapshot = nil
	f.found()
}

// rollBack reboots every node on the last copy of its disk. Later backups are lost too.
func (f *federation) rollBack() {
	b := f.snapshot
	if f.isTooLate(b) {
		return
	}
	f.killAll()
	f.fallBack(b)
	f.backups = slices.DeleteFunc(f.backups, func(later *backup) bool { return later.began >= b.began })
	for _, h := range f.hosts {
		h.replaceDisk(b.disks[h])
		h.inUse = b.disks[h] != nil
	}
	f.faulty, f.loser, f.rolledBack = true, nil, true
	f.healNodes()
	f.regain(b)
}

// isTooLate tells whether a backup has false readings whose time would come before the operator could reset them again.
func (f *federation) isTooLate(b *backup) bool {
	return slices.ContainsFunc(f.mistakes, func(m *mistake) bool {
		return m.written <= b.began && (m.reset == 0 || m.reset > b.began) && m.From < now()+noticedAhead
	})
}

const forgotten, offAndUnknown = "nobody knows that it ran", "only its spool knows that it ran, and it is off"

// fallBack notes what may be lost for good when the archive has no more than a backup.
func (f *federation) fallBack(b *backup) {
	f.base, f.restored, f.correcting = b, nil, true
	f.forgetExpired()
	f.corrected()
	clear(f.answered)
	for _, p := range f.feeders {
		p.replaced = p.replaced || p.spoolMade > b.began
		for _, m := range p.machines {
			f.changed[m] = true
			m.loseLabels(b, p)
			f.loseAcknowledged(p, m, b)
			if !b.known[m] && p.spoolMade > m.life.From+step {
				m.excuse(unclear, forgotten, from(m.life.From))
			}
			if !b.known[m] && p.isOff() {
				m.known = false
				m.excuse(unclear, offAndUnknown, model.Span{From: m.life.From, To: now()})
			}
			m.excuseReselections(b.healed - 2*step)
			for _, s := range m.sources {
				if s.begun.Load() > b.healed-step {
					s.doubtStart()
					s.forgetStart(p)
				}
			}
		}
	}
	for _, m := range f.machines {
		m.dropped = false
		m.loseLabels(b, nil)
		for _, s := range m.sources {
			clear(s.shown)
		}
		for _, off := range m.off {
			if off.From >= b.began-step || off.To >= b.began-3*step && off.To < now()+step {
				m.excuse(vague, "its retirement or return is lost", *off)
				m.excuse(unclear, reviving, from(min(off.To, now())))
				m.forgetReturn(off.To, f.feeder(m.name), b.shown[m.source(jobs)])
			}
		}
	}
	for _, change := range f.paces {
		change.machine.excuse(vague, learning, from(change.at))
	}
	for _, wrong := range f.mistakes {
		wrong.setStanding(true)
	}
	if f.fleet != nil {
		f.fleet.held.Store(true)
	}
}

// loseAcknowledged excuses what a spool has not kept, and what it may not send again because its term is lost.
func (f *federation) loseAcknowledged(p *feeder, m *machine, b *backup) {
	through := now()
	if p.cutAt != 0 {
		through = max(p.cutAt, p.spoolMade)
	}
	for _, s := range m.sources {
		s.loseUnshown("it came after the backup", b.shown[s], model.Span{To: max(p.spoolMade+1, p.keepsSince)})
		if p.isOff() || !b.known[m] && len(m.changes) > 0 {
			s.loseUnshown("it came after the backup", b.shown[s], model.Span{To: through + 1})
		}
		for _, change := range m.changes {
			m.lostTerm = m.lostTerm || change.To >= b.began
			if change.To >= b.began && f.credentials != "" {
				s.excuse(lost, lostTerm, from(change.From))
			}
		}
	}
}

const lostTerm = "a write token cannot backdate the term that is lost"

var renamed = regexp.MustCompile(`RENAMED (\S+) to (\S+): .*|RENAMED.*`)

// restore loads a backup, which may have been loaded before or be of this very cluster.
func (f *federation) restore(b *backup) {
	for _, found := range renamed.FindAllStringSubmatch(f.operate(b.restoring()...), -1) {
		// With another spool, a machine that is back from retirement looks like a later one of that name. And one that had
		// only just been declared leaves no time for the backup's term.
		m := f.byName[found[1]]
		if m != nil && m.dropped && f.isFed(m) && !f.isTooLate(f.backups[len(f.backups)-1]) {
			f.restored = append(f.restored, b)
			f.postponed = append(f.postponed, breaks("dropping false readings splits no machine", "%s", found[0]))
			f.regain(b)
			f.readAll()     // the split must have lost nothing
			f.loseCluster() // the operator starts over, as for any backup that a producer has overtaken
			f.restore(b)
			return
		}
		if m == nil || len(m.off) == 0 && b.known[m] || f.feeders[m.name] == nil || f.feeders[m.name].spoolMade < b.began {
			f.fail(breaks("a restore splits no machine", "%s", found[0]))
		}
		m.renamed = true
		f.operate("machines", "retire", found[2], "--yes")
		f.operate("machines", "vouch", "--unheard", found[2], "--yes") // its spool is gone
	}
	f.restored, f.correcting, f.sound = append(f.restored, b), true, now()
	f.corrected()
	clear(f.answered)
	f.regain(b)
}

// isFed tells whether an agent or a relay reaches the archive with a machine's readings.
func (f *federation) isFed(m *machine) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f.feeders)), func(p *feeder) bool {
		return p.kill != nil && p.cutAt == 0 && slices.Contains(p.machines, m)
	})
}

var inTimeOfReset = regexp.MustCompile(`(\S+): a reset has dropped facts`)

// judgeReadings does what a restore asks about a machine's readings in the time of a reset, and returns the flags to add.
func (f *federation) judgeReadings(name string) []string {
	for _, wrong := range f.mistakes {
		brings := func(b *backup) bool { return wrong.written <= b.began && (wrong.reset == 0 || b.began < wrong.reset) }
		switch {
		case wrong.source.machine.name != name || !wrong.stands || !slices.ContainsFunc(f.restored, brings):
		case wrong.From > now()+step:
			f.operate("machines", "reset", name, "--yes")
			return nil
		default:
			wrong.source.machine.dropped = true
			return []string{"--drop-readings", name}
		}
	}
	return []string{"--keep-readings", name}
}

// judgeClashes returns the flags for the machines that a restore has found otherwise. Only a spool that knows nothing of the
// lost cluster can have declared them again.
func (f *federation) judgeClashes(refusal string) (flags []string) {
	for _, p := range f.feeders {
		for _, m := range p.machines {
			clashes := strings.Contains(refusal, "add --one-machine NAME for each") && strings.Contains(refusal, "\n  "+m.name+": ")
			if clashes && p.replaced {
				flags = append(flags, "--one-machine", m.name)
			}
		}
	}
	return flags
}

func (f *federation) regain(b *backup) {
	b.wasRestored = true
	for s, shown := range b.shown {
		maps.Copy(s.shown, shown)
	}
	for _, wrong := range f.mistakes {
		if wrong.reset != 0 && wrong.reset <= b.began {
			wrong.setStanding(false)
		}
	}
}

// vouchForRetired answers for the labels of the machines whose agents will not connect.
func (f *federation) vouchForRetired() {
	for _, name := range slices.Sorted(maps.Keys(f.feeders)) {
		if f.feeders[name].isOff() {
			_, _ = f.command(healWithin, "machines", "vouch", "--unheard", name, "--yes") // the backup may have it as retired
		}
	}
}

var noRestoreComes = regexp.MustCompile(`machines vouch --no-restore-of \w+ --yes`)

// endWaits frees the producers of an archive which was lost without a backup, as lacuna status says to.
func (f *federation) endWaits() {
	for _, command := range slices.Compact(noRestoreComes.FindAllString(f.operate("status"), -1)) {
		f.operate(strings.Fields(command)...)
	}
}

// awaitProducers waits until agents and relays have declared what the backup lacks, and deliver again.
func (f *federation) awaitProducers() {
	since := now()
	f.eventually(settleWithin, func(ctx context.Context) error {
		f.healNodes()
		f.endWaits()
		f.applyLostTerms()
		for _, metric := range []string{queue, slots} {
			found, err := f.read(ctx, f.admin, metric, "")
			if err != nil {
				return err
			}
			for s, h := range found {
				isFed := s.machine.runsAt(now()) && (metric == slots || !s.machine.cedesQueue)
				if isFed && (len(h.times) == 0 || slices.Max(h.times) < since) {
					return breaks(exactlyTheLost, "%v has had no reading since the restore", s)
				}
			}
		}
		return nil
	})
}

// recover does what the manual asks after losing a cluster, up to the vouch.
func (f *federation) recover() {
	b := f.base
	if b.file != "" && !slices.Contains(f.restored, b) {
		f.restore(b)
	}
	f.resetAll()
	f.awaitProducers()
	for i, d := range f.deeds {
		if d.at > b.began {
			d.redo()
			f.deeds[i].at = now()
		}
	}
	if f.fleet != nil {
		f.fleet.sent.Store(f.fleet.start)
		f.fleet.held.Store(false)
	}
}
