package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

func (p *feeder) isOff() bool { return p.machines != nil && !p.machines[0].runsAt(now()+2*step) }

// retire switches an agent's machine off, and the operator ends it.
func (f *federation) retire(m *machine) {
	p := f.feeder(m.name)
	if p.kill == nil || m.planned > now() || f.isMistaken(m.sources...) || f.changed[m] || m.source(jobs).excused(vague, stepOf(now())) {
		return
	}
	f.stop(p)
	f.readAll()
	for _, s := range m.sources {
		s.loseUnshown("it is in the spool of a machine that is off", s.shown, model.Always)
	}
	end := model.Ceil(now(), step)
	m.off = append(m.off, new(from(end)))
	m.endExcuse(stopped, end)
	m.excuse(unclear, "the last reading is held past the end", stepOf(end))
	f.operate("machines", "retire", m.name, fmt.Sprint("--at=", end), "--yes")
	f.wait(time.Duration(end+step-now()) * time.Millisecond)
}

const reviving = "the archive may not know that it is back"

// revive switches it on again. Its agent asks for a new term.
func (f *federation) revive(m *machine) {
	m.off[len(m.off)-1].To = model.Floor(now(), step)
	m.excuse(unclear, "the machine starts", model.Span{From: now(), To: now() + 2*step})
	m.excuse(unclear, reviving, from(now()))
	for _, s := range m.sources {
		s.dropExcuses(offAndUnknown)
	}
	m.changes = append(m.changes, from(now()))
	f.correcting, f.changed[m] = true, true
}

// forgetReturn excuses a return that only a lost spool knew of, until the next spool took over. An archive that has
// shown a later reading knows of it.
func (m *machine) forgetReturn(back int64, p *feeder, shown map[int64]bool) {
	known := slices.ContainsFunc(m.source(jobs).takenSoFar(), func(t int64) bool { return t >= back && shown[t] })
	if p.spoolMade > back && !known {
		m.excuse(unclear, forgotten, model.Span{From: back, To: p.handedOver() + step})
	}
}

// returnedWithoutReading tells whether a machine is back, and has taken no reading since. Its term need not begin before it does.
func (m *machine) returnedWithoutReading() (back int64, _ bool) {
	if len(m.off) == 0 {
		return 0, false
	}
	back = m.off[len(m.off)-1].To
	return back, back <= now() && !slices.ContainsFunc(m.source(jobs).takenSoFar(), func(t int64) bool { return t >= back })
}

const cloned = "two machines have one name"

// clone starts a copy of a running agent's machine on other hardware, with a copy of its spool or none.
// Once that has had time to reach the archive, the site's totals must allow for both.
func (f *federation) clone(m *machine, withSpool bool) {
	original := f.feeder(m.name)
	if original.kill == nil || len(f.backups) > 0 || f.snapshot != nil || f.isMistaken(m.sources...) || len(m.off) > 0 || original.hasMoved() {
		return
	}
	f.healNodes()
	p := &feeder{name: "c" + m.name, site: m.site, spool: f.newFolder(), flags: maps.Clone(original.flags), selection: original.selection}
	if p.hasSecond = original.hasSecond; withSpool {
		f.whileStopped(original, func() { f.must(os.CopyFS(p.spool, os.DirFS(original.spool))) })
	}
	f.readAll()
	f.install(p, m.name)
	twin := p.machines[0]
	m.clone, twin.clone, f.correcting = twin, twin, true
	for name, value := range p.labelsOf(twin) { // either may keep the name with its labels, or take another with those of the flags
		m.relabel(name, value)
		for _, value := range m.valuesEver(name) {
			twin.relabel(name, value)
		}
	}
	twin.excuse(unclear, "the machine starts", model.Span{From: now(), To: now() + 2*step})
	twin.excuse(lost, "it is a clone", from(now()))
	for _, s := range m.sources {
		s.loseUnshown(cloned, s.shown, model.Always)
		s.excuse(lost, cloned, from(now()))
	}
	f.start(p)
	f.clones = append(f.clones, p)
	time.Sleep(time.Duration(3*step) * time.Millisecond)
	twin.known = true
}

func (f *federation) hasClone() bool {
	return slices.ContainsFunc(f.machines, func(m *machine) bool { return m.clone != nil })
}

// admitDoubles says of each spare name that may be a double that it is a machine of its own.
func (f *federation) admitDoubles() {
	var listing client.Listing
	f.must(json.Unmarshal([]byte(f.operate("machines", "--format=json")), &listing))
	for _, m := range listing.Machines {
		if m.Labels["maybe_double"] != "" && m.End == nil {
			f.operate("machines", "admit", "--match", client.MatchMachines(m.Name), "--yes")
			f.wait(time.Minute)
		}
	}
}

// vouchForRefused does as the refused questions ask, if a clone has ended before a full quota let it take a name.
// Only its spool knew of it, so the operator gives it up.
func (f *federation) vouchForRefused(clone *feeder) {
	ctx, cancel := context.WithTimeout(context.Background(), healWithin)
	defer cancel()
	if err := f.checkTotals(ctx); errors.As(err, new(broken)) {
		f.fail(err)
	} else if err != nil && strings.Contains(err.Error(), "--refused-at") {
		f.operate("machines", "vouch", "--refused-at", clone.site, "--yes")
		clone.machines[0].known = false
	}
}

// endClones switches them off, lets the originals find a name, and retires the names that are then silent.
func (f *federation) endClones() {
	for _, p := range f.clones {
		wasRefused := f.refusedSince != 0 && now() < f.heardAt(p)
		p.kill()
		twin := p.machines[0]
		twin.life.To = model.Ceil(now(), step)
		twin.excuse(unclear, "the machine stops", model.Span{From: now() - step, To: now() + 2*step})
		f.wait(30 * time.Second)
		if wasRefused {
			f.vouchForRefused(p)
		}
		f.eventually(settleWithin, f.checkTotals)
		f.admitDoubles()
		f.wait(time.Minute)
		name := strings.TrimPrefix(p.name, "c")
		f.operate("machines", "retire", "--match", fmt.Sprintf(`{machine=~"%s(@.*)?"}`, name), "--silent-for=30s", "--yes")
		f.byName[name].endExcuse(cloned, now()+step)
	}
	f.clones = nil
}
