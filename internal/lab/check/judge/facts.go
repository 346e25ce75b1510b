package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// atom is one reading or mark. A mark's time is its boundary.
type atom struct {
	epoch, seq, time int64
	bits             uint64
	mark             bool
}

func (a atom) value() float64 { return math.Float64frombits(a.bits) }

func (a atom) String() string {
	if a.mark {
		return fmt.Sprintf("mark (epoch %d, %d before %d)", a.epoch, a.seq, a.time)
	}
	return fmt.Sprintf("reading (epoch %d, number %d, time %d, value %v)", a.epoch, a.seq, a.time, a.value())
}

// compareAtoms orders by epoch and time, with a mark before the reading that follows it.
func compareAtoms(a, b atom) int {
	rank := func(a atom) int64 {
		if a.mark {
			return 2 * a.time
		}
		return 2*a.time + 1
	}
	return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(rank(a), rank(b)), cmp.Compare(a.seq, b.seq), cmp.Compare(a.bits, b.bits))
}

// fact is a run or a mark.
type fact struct {
	fate
	atoms []atom
	// code is that of the first refusal.
	code string
	// doubtful is set if a try got no verdict, or may have: the Go client does not show its tries.
	doubtful bool
	// places are the atoms' indexes in the source, if the fact was not refused.
	places []int
}

// held is an atom of a fact that was not refused.
type held struct {
	atom
	sent time.Duration
	// known is when proof first acknowledged or showed it.
	known time.Duration
	proof *record.Event
}

type source struct {
	machine       *machine
	metric        string
	period, start int64
	// hold is 0 if none is declared.
	hold int64

	facts []*fact
	// atoms are in order.
	atoms []held
	// truth is every reading that was taken, in order.
	truth []atom
	// murky is set if the facts that were not refused conflict, so that no answer can be worked out.
	murky bool
}

func (s *source) String() string { return s.metric + " of " + s.machine.name }

func (j *judge) source(machine, metric string) *source {
	if m := j.machines[machine]; m != nil {
		return m.sources[metric]
	}
	return nil
}

func (s *source) epoch(named int64) int64 { return floor(cmp.Or(named, s.start), s.period) }

func (s *source) runAtoms(r client.Run) []atom {
	atoms := make([]atom, len(r.Values))
	for i, v := range r.Values {
		t := r.Time + int64(i)*cmp.Or(int64(r.Step), s.period)
		if i < len(r.Times) {
			t = r.Times[i]
		}
		atoms[i] = atom{epoch: s.epoch(r.Epoch), seq: r.Seq + int64(i), time: t, bits: math.Float64bits(v)}
	}
	return atoms
}

func (s *source) find(a atom) (int, bool) {
	return slices.BinarySearchFunc(s.atoms, a, func(h held, a atom) int { return compareAtoms(h.atom, a) })
}

// readWrites finds the fate of every fact, and checks the verdicts on them.
func (j *judge) readWrites() {
	type identity struct {
		*source
		atoms string
	}
	known := map[identity]*fact{}
	for _, e := range j.events {
		if e.Kind == record.Taken {
			for _, r := range e.Write.Runs {
				if s := j.source(r.Machine, r.Metric); s != nil {
					s.truth = append(s.truth, s.runAtoms(r)...)
				}
			}
		}
		if e.Kind != record.Write {
			continue
		}
		runCodes, markCodes := j.refusals(e)
		note := func(s *source, code string, atoms func() []atom) {
			if s == nil {
				if e.Result != nil && code != "unknown_source" {
					j.fail(Conflicts, e, "a fact of an undeclared source got %q instead of unknown_source", code)
				}
				return
			}
			f := &fact{atoms: atoms()}
			if id := (identity{s, fmt.Sprint(f.atoms)}); known[id] != nil {
				f = known[id]
			} else if len(f.atoms) > 0 {
				known[id], s.facts = f, append(s.facts, f)
			}
			if len(f.atoms) > 0 && e.Result != nil {
				j.checkExpiry(e, s, f.atoms[0], code)
			}
			f.note(e, e.Result != nil && code == "", code != "")
			f.code, f.doubtful = cmp.Or(f.code, code), f.doubtful || !e.Decided() || e.Way == record.Client
		}
		for i, r := range e.Write.Runs {
			s := j.source(r.Machine, r.Metric)
			note(s, runCodes[i], func() []atom { return s.runAtoms(r) })
		}
		for i, m := range e.Write.Marks {
			s := j.source(m.Machine, m.Metric)
			note(s, markCodes[i], func() []atom { return []atom{{epoch: s.epoch(m.Epoch), seq: m.Seq, time: m.Through, mark: true}} })
		}
	}
	for _, m := range j.ordered {
		for _, s := range m.sources {
			s.collect()
			j.checkVerdicts(s)
		}
		j.checkRetirement(m)
	}
	j.noteShown()
}

// refusals returns the codes of a write's refused runs and marks, by index.
func (j *judge) refusals(e *record.Event) (runs, marks map[int]string) {
	if e.Result == nil {
		if e.Decided() && e.Malformed == "" {
			j.fail(Form, e, "a well-formed write got %d: %s", e.Status, e.Error)
		}
		return nil, nil
	}
	runs, marks = map[int]string{}, map[int]string{}
	for _, r := range e.Result.Refused {
		switch {
		case r.Code == "" || r.Message == "" || (r.Run == nil) == (r.Mark == nil):
			j.fail(Form, e, "a refusal lacks its index, code or message")
		case r.Run != nil:
			runs[*r.Run] = r.Code
		default:
			marks[*r.Mark] = r.Code
		}
	}
	var saved int64
	for i, r := range e.Write.Runs {
		if runs[i] == "" {
			saved += int64(len(r.Values))
		}
	}
	if e.Result.Saved != saved || (e.Status == 200) != (len(e.Result.Refused) == 0) {
		j.fail(Form, e, "status %d with %d refusals and saved=%d, for %d readings that were not refused", e.Status, len(e.Result.Refused), e.Result.Saved, saved)
	}
	return runs, marks
}

// collect puts together the atoms of the facts that were not refused.
func (s *source) collect() {
	var kept []*fact
	for _, f := range s.facts {
		// A fact that expired before it had a verdict may have been saved, and stays in flight.
		if f.refused == nil || f.accepted != nil || f.code == expired && f.doubtful {
			kept = append(kept, f)
		} else if f.code == expired && !f.atoms[0].mark {
			s.truth = append(s.truth, f.atoms...)
		}
	}
	atoms := union(kept)
	s.murky = s.conflict(atoms) != ""
	for _, a := range atoms {
		s.atoms = append(s.atoms, held{atom: a, sent: never, known: never})
		if !a.mark {
			s.truth = append(s.truth, a)
		}
	}
	slices.SortFunc(s.truth, compareAtoms)
	s.truth = slices.Compact(s.truth)
	for _, f := range kept {
		for _, a := range f.atoms {
			i, _ := s.find(a)
			f.places = append(f.places, i)
			h := &s.atoms[i]
			if h.sent = min(h.sent, f.sent); f.acked < h.known {
				h.known, h.proof = f.acked, f.accepted
			}
		}
	}
}

func union(facts []*fact) []atom {
	var atoms []atom
	for _, f := range facts {
		atoms = append(atoms, f.atoms...)
	}
	slices.SortFunc(atoms, compareAtoms)
	return slices.Compact(atoms)
}

// noteShown counts a reading as known from the first answer that shows it.
func (j *judge) noteShown() {
	for _, e := range j.events {
		if !answered(e, record.Readings) {
			continue
		}
		for _, got := range e.Readings.Sources {
			s := j.source(got.Machine, e.Query.Metric)
			if s == nil {
				continue
			}
			for _, a := range storedAtoms(got.Runs) {
				if i, ok := s.find(a); ok && e.End < s.atoms[i].known {
					s.atoms[i].known, s.atoms[i].proof = e.End, e
				}
			}
		}
	}
}

func storedAtoms(runs []client.StoredRun) []atom {
	var atoms []atom
	for _, r := range runs {
		for i := range min(len(r.Times), len(r.Values)) {
			atoms = append(atoms, atom{epoch: r.Epoch, seq: r.Seq + int64(i), time: r.Times[i], bits: math.Float64bits(r.Values[i])})
		}
	}
	return atoms
}
