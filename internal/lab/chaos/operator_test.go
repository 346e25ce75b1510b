package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/model"
)

// mends are the flags that the operator adds to a command whose refusal names them.
var mends = []string{"--merge"}

// command runs lacuna as an administrator, and returns its standard output.
func (f *federation) command(patience time.Duration, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	process := f.network.Start("operator")
	defer process.Kill()
	var out, notes bytes.Buffer
	console := &cli.Console{In: strings.NewReader(""), Out: &out, Err: &notes, Transport: f.transport(process)}
	code := cli.Main(ctx, slices.Concat(args, f.connection("")), console)
	f.log.note("lacuna %s: status %d\n%.2000s%s", strings.Join(args, " "), code, &out, &notes)
	if code != 0 {
		return "", errors.New(out.String() + notes.String())
	}
	return out.String(), nil
}

// operate runs a command until it succeeds. If it fails beside the nodes' faults, the operator ends those first.
func (f *federation) operate(args ...string) string {
	patience := 8 * time.Second
	for tries := 0; ; tries++ {
		out, err := f.command(patience, args...)
		if err == nil {
			return out
		}
		named := func(mend string) bool { return strings.Contains(err.Error(), mend) && !slices.Contains(args, mend) }
		if i := slices.IndexFunc(mends, named); i >= 0 {
			args = append(args, mends[i])
			continue
		}
		if tries == 4 {
			f.fail(breaks("the operator's "+args[0]+" succeeds", "lacuna %s: %v", strings.Join(args, " "), err))
		}
		f.healNodes()
		time.Sleep(3 * time.Second)
		patience = healWithin
	}
}

// deed is something that the operator must do again after a restore from an earlier backup.
type deed struct {
	at   int64
	redo func()
}

func (f *federation) record(do func()) {
	do()
	f.deeds = append(f.deeds, deed{now(), do})
	f.corrected()
}

// anyRack stands for a label that the documents leave open.
const anyRack = "?"

// relabelled notes a machine's new label. Of two changes between healings, either may come last.
func (f *federation) relabelled(m *machine, rack string) {
	if m.rack = rack; f.changed[m] || m.planned > now() {
		m.rack = anyRack
	}
	f.changed[m] = true
}

const learning = "its producer has yet to learn of a new period or hold"

func (f *federation) paceChanged(m *machine) {
	m.excuse(vague, learning, from(now()))
	f.paces = append(f.paces, paceChange{m, now()})
}

type paceChange struct {
	machine *machine
	at      int64
}

// change begins a term.
func (f *federation) change(m *machine, flag, value string) {
	if m.planned > now() {
		return
	}
	args := []string{"machines", "change", m.name, "--" + flag + "=" + value, "--yes"}
	do := func() {
		if f.isMistaken(m.source(jobs)) { // no term can end before its facts do
			f.reset(m)
		}
		f.operate(args...)
	}
	switch flag {
	case "label":
		f.relabelled(m, strings.TrimPrefix(value, "rack="))
	case "period":
		args = append(args, "--hold="+value)
		f.paceChanged(m)
	case "hold":
		f.paceChanged(m)
		if m.site == "big" && value == "5s" {
			m.excuse(vague, "the program keeps its pace under a shorter hold", from(now()))
		}
	}
	do() // no correction, so earlier answers still bind
	f.deeds = append(f.deeds, deed{now(), do})
}

// plan declares a term that begins later.
func (f *federation) plan(m *machine, lead time.Duration) {
	if m.planned > now() || f.isMistaken(m.source(jobs)) {
		return
	}
	since := model.Floor(now()+lead.Milliseconds(), step)
	f.operate("machines", "change", m.name, fmt.Sprint("--label=plan=", since), fmt.Sprint("--since=", since), "--yes")
	m.planned, m.rack = since, anyRack
}

const retractedByOperator = "the operator has retracted it"

func (f *federation) retract(m *machine, ago, length time.Duration) {
	begin := model.Floor(now()-ago.Milliseconds(), step)
	span := model.Span{From: max(begin, m.life.From+3*step), To: min(begin+length.Milliseconds(), model.Floor(now(), step))}
	if span.Empty() || m.source(jobs).excused(unclear, span) {
		return
	}
	m.source(jobs).excuse(vague, retractedByOperator, span)
	f.record(func() {
		f.apply(client.Declaration{Machines: []client.Machine{{
			Name: m.name, Retracted: map[string][]client.Span{jobs: {{From: span.From, To: span.To}}},
		}}})
	})
}

func (f *federation) takeBack(m *machine) {
	m.source(jobs).dropExcuses(retractedByOperator)
	f.record(func() {
		f.apply(client.Declaration{Machines: []client.Machine{{Name: m.name, TakeBack: []string{jobs}}}})
	})
}

// mistake is some readings that a wrong clock has put in the future.
type mistake struct {
	source *source
	model.Span
	// reset is when the operator dropped them. They stand until then, and may again after a restore.
	reset  int64
	stands bool
}

func (f *federation) isMistaken(s *source) bool {
	return slices.ContainsFunc(f.mistakes, func(m *mistake) bool { return m.source == s && m.stands })
}

func (m *mistake) setStanding(stands bool) {
	reason := fmt.Sprint("a wrong clock wrote at ", m.From)
	m.source.dropExcuses(reason)
	if m.stands = stands; stands {
		m.source.excuse(unclear, reason, model.Span{From: m.From, To: m.To + longestHold})
	}
}

// writeAhead writes false readings in an epoch of their own.
func (f *federation) writeAhead(m *machine, lead time.Duration) {
	s := m.source(jobs)
	if f.isMistaken(s) {
		return
	}
	f.healNodes()
	at := model.Floor(now()+lead.Milliseconds(), step)
	ctx, cancel := context.WithTimeout(context.Background(), healWithin)
	defer cancel()
	result, err := f.admin.Write(ctx, &client.Write{Runs: []client.Run{{
		Machine: m.name, Metric: jobs, Epoch: at, Seq: 1, Time: at, Step: client.Duration(step), Values: []float64{falseValue, falseValue},
	}}})
	if err = errors.Join(err, result.Err()); err != nil {
		f.fail(breaks("a sound write is saved", "%v", err))
	}
	wrong := &mistake{source: s, Span: model.Span{From: at, To: at + 2*step}}
	wrong.setStanding(true)
	f.mistakes = append(f.mistakes, wrong)
}

func (f *federation) reset(m *machine) {
	began := now()
	f.operate("machines", "reset", m.name, "--yes")
	f.corrected()
	for _, wrong := range f.mistakes {
		if wrong.source.machine == m && wrong.stands {
			wrong.reset = now()
			wrong.setStanding(false)
			m.excuse(vague, "a reset ends the term", model.Span{From: began - step, To: now() + step})
		}
	}
}

// backup is a file, and what it must hold.
type backup struct {
	file  string
	began int64
	shown map[*source]map[int64]bool
	known map[*machine]bool
}

func (f *federation) backUp() {
	f.readAll()
	b := &backup{
		file: filepath.Join(f.newFolder(), "backup"), began: now(),
		shown: map[*source]map[int64]bool{}, known: map[*machine]bool{},
	}
	for _, m := range f.machines {
		b.known[m] = m.known
		for _, s := range m.sources {
			b.shown[s] = maps.Clone(s.shown)
		}
	}
	f.operate("backup", b.file)
	f.backups = append(f.backups, b)
	time.Sleep(time.Millisecond) // so that what follows has a later time
}

func (f *federation) newestBackup() *backup { return f.backups[len(f.backups)-1] }

// loseCluster founds an empty one at the same addresses. Agents and relays run on, and get new tokens.
func (f *federation) loseCluster() {
	b := f.newestBackup()
	f.killAll()
	f.restoring, f.restored, f.correcting = true, nil, true
	f.corrected()
	for _, p := range f.feeders {
		acknowledged := now()
		if holds("kept") {
			acknowledged = p.spoolMade
		} else if p.cutAt != 0 {
			acknowledged = max(p.cutAt, p.spoolMade)
		}
		for _, m := range p.machines {
			for _, s := range m.sources {
				s.loseUnshown("it came after the backup", b.shown[s], acknowledged)
			}
			if !b.known[m] && p.spoolMade > m.life.From+step {
				m.excuse(unclear, forgotten, from(m.life.From))
			}
			m.rack, f.changed[m] = anyRack, true
		}
	}
	for _, m := range f.machines {
		for _, s := range m.sources {
			clear(s.shown)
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
	f.found()
}

const forgotten = "nobody knows that it ran"

// restore loads a backup, which may have been loaded before or be of this very cluster.
func (f *federation) restore(b *backup) {
	f.operate("restore", b.file)
	f.corrected()
	f.restored, f.correcting = append(f.restored, b), true
	for s, shown := range b.shown {
		maps.Copy(s.shown, shown)
	}
	for _, wrong := range f.mistakes {
		if wrong.reset != 0 && wrong.reset <= b.began {
			wrong.setStanding(false)
		}
	}
}

var noRestoreComes = regexp.MustCompile(`machines vouch --no-restore-of \w+ --yes`)

// endWaits tells producers of an archive which was lost without a backup, as lacuna status says to.
func (f *federation) endWaits() {
	for _, command := range slices.Compact(noRestoreComes.FindAllString(f.operate("status"), -1)) {
		f.operate(strings.Fields(command)...)
	}
}

// awaitProducers waits until agents and relays have declared what the backup lacks, and deliver again.
func (f *federation) awaitProducers() {
	since := now()
	f.eventually(settleWithin, func(ctx context.Context) error {
		f.endWaits()
		found, err := f.read(ctx, f.admin, queue, "")
		for s, h := range found {
			if len(h.times) == 0 || slices.Max(h.times) < since {
				return breaks(exactlyTheLost, "%v has had no reading since the restore", s)
			}
		}
		return err
	})
}

// recover does what the manual asks after losing a cluster, up to the vouch.
func (f *federation) recover() {
	b := f.newestBackup()
	if !slices.Contains(f.restored, b) {
		f.restore(b)
	}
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
