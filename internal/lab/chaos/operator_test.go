package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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

// overtaken matches the refusals of a backup that should have come first, after which the operator starts over.
var overtaken = regexp.MustCompile(`producers have written past terms that the archive lacks|its readings lie in the way of a term of the backup|` +
	`some (scrapes|facts) lie in a later term`)

var twinsCopy = regexp.MustCompile(`readings are restored, but the archive refused .* on e\d: reading .* differs from the saved reading`)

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
		if f.keptByAll != 0 && named("--skip-expired") { // the operator has given those days up
			args = append(args, "--skip-expired")
			continue
		}
		refused := func(m *machine) bool {
			return strings.Contains(err.Error(), " of "+m.name+": it has pauses") || strings.Contains(err.Error(), " on "+m.name+": the archive has pauses")
		}
		onlyHistories := len(f.histories) > 0 && !slices.ContainsFunc(f.machines, refused)
		lacksHold := strings.Contains(err.Error(), "no hold in the backup, but a hold in the archive") ||
			f.keptByAll != 0 && strings.Contains(err.Error(), "which the backup does not know, and no hold") // an older backup had expired days
		if lacksHold && named("--trust-pauses") && onlyHistories {
			args = append(args, "--trust-pauses") // a history's pauses are true
			continue
		}
		if p := f.feeders["r1"]; p != nil && p.replaced && len(p.senders) > 1 && twinsCopy.MatchString(err.Error()) {
			return "" // a new spool has saved the other twin's scrape in that slot, and all else is restored
		}
		if f.keptByAll != 0 && strings.Contains(err.Error(), "but was shorter before") {
			return err.Error() // a node's flag has lengthened the retention again, and all that is kept is restored
		}
		if found := plannedFor.FindStringSubmatch(err.Error()); found != nil && tries == 0 { // the operator comes back then
			since, err := time.Parse(time.RFC3339, found[1])
			f.must(err)
			time.Sleep(time.Until(since))
		}
		if tries == 4 {
			f.fail(breaks("the operator's "+args[0]+" succeeds", "lacuna %s: %v", strings.Join(args, " "), err))
		}
		if overtaken.MatchString(err.Error()) {
			f.loseCluster()
			args = untold(args) // without what it was told of that cluster
		}
		f.healNodes()
		for _, found := range inTimeOfReset.FindAllStringSubmatch(err.Error(), -1) {
			args = append(args, f.judgeReadings(found[1])...)
		}
		args = append(args, f.judgeClashes(err.Error())...)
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
func (f *federation) change(m *machine, flag, value string, more ...string) {
	if m.planned > now() {
		return
	}
	args := []string{"machines", "change", m.name, "--" + flag + "=" + value, "--yes"}
	args = append(args, more...)
	m.changes = append(m.changes, model.Span{From: now(), To: model.MaxTime})
	do := func() {
		if f.isMistaken(m.sources...) { // no term can end before its facts do
			f.reset(m)
		}
		if flag != "label" {
			f.operate(args...)
			return
		}
		l := m.relabelByHand("rack", strings.TrimPrefix(value, "rack="))
		f.operate(args...)
		l.To, l.heard = now()+step, true
	}
	switch flag {
	case "label":
		f.changed[m] = true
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

var doubtsPauses = regexp.MustCompile(`machines doubt-pauses .*? --yes`)

// doubtPauses lets the fleet's program write again, if its last refusal says how.
func (f *federation) doubtPauses() {
	if f.fleet == nil {
		return
	}
	if command := doubtsPauses.FindString(*f.fleet.refusal.Swap(new(""))); command != "" {
		f.operate(strings.Fields(strings.ReplaceAll(command, `"`, ""))...)
		f.corrected()
	}
}

// plan declares a term that begins later.
func (f *federation) plan(m *machine, lead time.Duration) {
	if m.planned > now() || f.isMistaken(m.sources...) {
		return
	}
	since := model.Floor(now()+lead.Milliseconds(), step)
	f.operate("machines", "change", m.name, fmt.Sprint("--label=plan=", since), fmt.Sprint("--since=", since), "--yes")
	m.planned, m.changes = since, append(m.changes, from(since))
}

const retractedByOperator = "the operator has retracted it"

func (f *federation) retract(s *source, ago, length time.Duration) {
	begin := model.Floor(now()-ago.Milliseconds(), step)
	span := model.Span{From: max(begin, s.start()+3*step), To: min(begin+length.Milliseconds(), model.Floor(now(), step))}
	if span.Empty() || s.excused(unclear, span) {
		return
	}
	s.excuse(vague, retractedByOperator, span)
	f.record(func() {
		f.apply(client.Declaration{Machines: []client.Machine{{
			Name: s.machine.name, Retracted: map[string][]client.Span{stream(s.metric): {{From: span.From, To: span.To}}},
		}}})
	})
}

func (f *federation) takeBack(s *source) {
	s.dropExcuses(retractedByOperator)
	f.record(func() {
		f.apply(client.Declaration{Machines: []client.Machine{{Name: s.machine.name, TakeBack: []string{stream(s.metric)}}}})
	})
}

// mistake is some readings that a wrong clock has put in the future.
type mistake struct {
	source *source
	model.Span
	// They stand from when they were written until they were reset, and may again after a restore.
	written, reset int64
	stands         bool
}

// noticedAhead is how long before their time the operator notices them at the latest.
const noticedAhead = 12 * step

func (f *federation) resetAll() {
	for _, wrong := range f.mistakes {
		if wrong.stands {
			f.reset(wrong.source.machine)
		}
	}
}

func (f *federation) isMistaken(some ...*source) bool {
	return slices.ContainsFunc(f.mistakes, func(m *mistake) bool { return slices.Contains(some, m.source) && m.stands })
}

func (m *mistake) setStanding(stands bool) {
	reason := fmt.Sprint("a wrong clock wrote at ", m.From)
	m.source.dropExcuses(reason)
	if m.stands = stands; stands {
		m.source.excuse(unclear, reason, model.Span{From: m.From, To: m.To + longestHold})
	}
}

// writeAhead writes false readings in an epoch of their own.
func (f *federation) writeAhead(s *source, lead time.Duration) {
	if f.isMistaken(s.machine.sources...) {
		return
	}
	f.healNodes()
	at := model.Floor(now()+lead.Milliseconds(), step)
	ctx, cancel := context.WithTimeout(context.Background(), healWithin)
	defer cancel()
	run := client.Run{
		Machine: s.machine.name, Metric: stream(s.metric), Epoch: at, Seq: 1, Time: at, Step: client.Duration(step),
		Values: []float64{falseValue, falseValue}, Belief: client.Belief{Hold: client.Duration(step / 2)},
	}
	if s.metric == slots {
		run.Values, run.Scrapes = nil, client.Scrapes{falseScrape(), falseScrape()}
	}
	result, err := f.admin.Write(ctx, &client.Write{Runs: []client.Run{run}})
	if err = errors.Join(err, result.Err()); err != nil {
		f.fail(breaks("a sound write is saved", "%v", err))
	}
	wrong := &mistake{source: s, written: now(), Span: model.Span{From: at, To: at + 2*step}}
	wrong.setStanding(true)
	f.mistakes = append(f.mistakes, wrong)
}

func (f *federation) reset(m *machine) {
	began := now()
	f.operate("machines", "reset", m.name, "--yes")
	f.corrected()
	for _, wrong := range f.mistakes {
		if wrong.source.machine == m && wrong.stands {
			wrong.reset, m.changes = now(), append(m.changes, from(began-step))
			wrong.setStanding(false)
			m.excuse(vague, "a reset ends the term", model.Span{From: began - step, To: now() + step})
		}
	}
}

var plannedFor = regexp.MustCompile(`its next term is planned for (\S+), so it cannot end before that`)
