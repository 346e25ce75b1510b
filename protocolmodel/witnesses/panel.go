package witnesses

import "slices"

// The panel model has one node, its folder, a copy of that, and up to four witnesses, A to D. A witness is silent for as
// long as it takes no step. Of a note, the rules ask only which folders have all that it names. The model keeps no more
// than that, so it needs no budget: a run may have any number of syncs, starts, copies, swaps and faults.

// panelVariant breaks one rule, or goes beyond what the rules promise.
type panelVariant uint8

const (
	asDesigned         panelVariant = iota
	actsOnOne                       // rule 1
	hearsTooFew                     // rule 2
	checksOneNote                   // rule 2
	countsEmpty                     // rule 3
	startFillsEmpty                 // rule 3
	overwritesAnyNote               // rule 4
	forgetsGivingUp                 // rule 4
	takesLateNotes                  // rule 5
	announcesToTwo                  // rule 6
	markerAlone                     // rule 6
	tellsOnlyNewPanel               // rule 7
	tellsOnlyFormer                 // rule 7
	asksOnlyNewPanel                // rule 7
	firstPanelAtOnce                // rule 7
	oldIsNotRefreshed               // rule 8
	formerKeepsNote                 // rule 8
	peersDoNotOverrule              // rule 9
	leavesInSameLife                // rule 10
	twoOldDisks                     // beyond the promises
)

// note is what one witness holds. The zero note is that of an empty witness.
type note uint8

const (
	written note = 1 << iota
	inDisk       // the folder in use has all that the note names
	inCopy       // the other folder has
	latest       // the note names the last sync of the running life
	old          // the witness is on an old disk, and has not caught up
)

func (n note) is(flags note) bool { return n&flags == flags }

// swapped is the note once the two folders have changed places.
func (n note) swapped() note { return n&(written|old) | n&inDisk<<1 | n&inCopy>>1 }

// What a folder lacks, of the syncs that the node has acted on. Only the checker knows.
const (
	lacksNothing = iota
	lacksAStart  // a ticket or a fence, of a life that did not serve
	lacksASave
)

type folder struct {
	panel, former set // the former panel counts until the change is witnessed
	changing      bool
	current       bool // it had caught up, and has not given up its proof
	marked        bool // some machine's own marker proves it
	hasOther      bool // it has every sync of the other folder
	lacks         uint8
	overruled     bool // a later life, which this folder lacks, has fenced the peers
}

type phase uint8

const (
	down       phase = iota
	starting         // it follows the usual rules of a start, and may yet be proved
	announcing       // witnesses have proved it, and too few know of this life
	serving
)

type panelState struct {
	disk, copy    folder
	phase         phase
	copiedInLife  bool // the copy was made in the running life
	copyHasMemory bool // and is a snapshot of the serving process too
	notes         [4]note
	late          note // on its way from a life that has ended
	lateTo        set  // the witnesses that would take it
	provedWrongly bool
	servesThePast bool
}

// panelModel is one case.
type panelModel struct {
	variant panelVariant
	panels  []set // the first is the one to begin with, and the node may change to any

	markers, lateNotes, wipes, oldWitnesses, reverts bool
}

func (m panelModel) first() panelState {
	s := panelState{phase: serving, disk: folder{panel: m.panels[0], current: true, marked: m.markers, hasOther: true}}
	for w := range s.notes {
		if s.disk.panel.has(w) {
			s.notes[w] = written | inDisk | inCopy | latest
		}
	}
	s.copy, s.copiedInLife = s.disk, true
	return s
}

func (m panelModel) violation(s panelState) string {
	switch {
	case s.provedWrongly:
		return "AN OLD FOLDER IS PROVED"
	case s.servesThePast:
		return "A PROCESS THAT WAS PUT BACK SAVES"
	}
	return ""
}

// holding returns the witnesses whose notes have all the flags.
func (s *panelState) holding(flags note) (witnesses set) {
	for w, n := range s.notes {
		if n.is(flags) {
			witnesses |= only(w)
		}
	}
	return witnesses
}

// sync adds something to the folder in use.
func (s *panelState) sync() {
	if s.disk.marked && s.disk.hasOther && s.copy.hasOther {
		s.copy.marked = false // the two had one marker, which has now moved on
	}
	s.copy.hasOther = false
	s.forgetLatest()
}

func (s *panelState) forgetLatest() {
	for w := range s.notes {
		s.notes[w] &^= latest
	}
}

// ownNote is the note that names all of the folder in use.
func (s *panelState) ownNote() note {
	if s.copy.hasOther {
		return written | inDisk | inCopy
	}
	return written | inDisk
}

func (m panelModel) steps(s panelState, found func(panelState, step)) {
	emit := func(t panelState, what step) {
		if t.lateTo == 0 {
			t.late = 0
		}
		found(m.sorted(t), what)
	}
	if s.phase == down {
		m.start(s, emit)
	} else {
		m.sendNotes(s, emit)
		m.prove(s, emit)
		m.run(s, emit)
		m.crash(s, emit)
	}
	m.folderFaults(s, emit)
	m.witnessFaults(s, emit)
}

// sorted puts the witnesses of a fixed panel in order, since nothing tells them apart. So a letter in a run names a place
// in that order, and not always the same witness.
func (m panelModel) sorted(s panelState) panelState {
	if len(m.panels) > 1 {
		return s
	}
	const awaitsLate = old << 1
	notes := s.notes[:m.panels[0].size()]
	for w := range notes {
		if s.lateTo.has(w) {
			notes[w] |= awaitsLate
		}
	}
	slices.Sort(notes)
	s.lateTo = s.holding(awaitsLate)
	for w := range notes {
		notes[w] &^= awaitsLate
	}
	return s
}

func (m panelModel) start(s panelState, emit func(panelState, step)) {
	s.phase = starting
	if s.disk.marked {
		t := s
		t.sync()
		emit(t, step{text: "the node starts beside its own marker"})
	}
	s.disk.marked = false
	s.sync()
	emit(s, step{text: "the node starts without a marker"})
}

// mayReplace is rules 3 and 4: a folder that may yet be proved destroys no evidence against itself.
func (m panelModel) mayReplace(s *panelState, n note) bool {
	switch {
	case !s.disk.current:
		return true
	case n == 0:
		return s.phase != starting || m.variant == startFillsEmpty
	}
	return n.is(inDisk) || m.variant == overwritesAnyNote
}

// writable returns the witnesses that would take the node's note.
func (m panelModel) writable(s *panelState) (witnesses set) {
	for w, n := range s.notes {
		if (s.disk.panel | s.disk.former).has(w) && m.mayReplace(s, n) {
			witnesses |= only(w)
		}
	}
	return witnesses
}

// put changes what a witness holds. By rule 5, a note that is on its way names the one that it replaces, and is now refused.
func (m panelModel) put(s *panelState, w int, n note) {
	s.notes[w] = n
	if m.variant != takesLateNotes {
		s.lateTo &^= only(w)
	}
}

func (m panelModel) sendNotes(s panelState, emit func(panelState, step)) {
	witnesses := m.writable(&s)
	for w := range s.notes {
		if witnesses.has(w) {
			t := s
			m.put(&t, w, s.ownNote()|latest)
			emit(t, step{"%v syncs the node's note", only(w)})
		}
	}
}

// isWitnessed is rules 1, 6 and 7.
func (m panelModel) isWitnessed(s *panelState) bool {
	holders := s.holding(latest)
	enough := func(panel set) bool {
		need := 2
		switch {
		case s.phase == announcing && m.variant != announcesToTwo:
			need = panel.size() - 1
		case m.variant == actsOnOne:
			need = 1
		}
		return panel == 0 || (holders&panel).size() >= need
	}
	return (enough(s.disk.panel) || m.variant == tellsOnlyFormer && s.disk.former != 0) &&
		(enough(s.disk.former) || m.variant == tellsOnlyNewPanel)
}

// prove is rules 2, 3, 6, 7 and 9. A witness whose note the folder lacks may always be one of the silent ones.
func (m panelModel) prove(s panelState, emit func(panelState, step)) {
	d := s.disk
	if s.phase != starting || !d.current || d.overruled && m.variant != peersDoNotOverrule {
		return
	}
	heard := s.holding(written | inDisk)
	if m.variant == countsEmpty {
		heard |= ^s.holding(written)
	}
	if m.variant == checksOneNote && heard != 0 {
		heard = s.holding(written)
	}
	if m.variant == asksOnlyNewPanel {
		d.former = 0
	}
	silent := 1
	if m.variant == hearsTooFew {
		silent = 2
	}
	two := func(panel set) bool { return panel == 0 || (panel&heard).size() >= 2 || m.variant == markerAlone }
	switch {
	case d.marked && two(d.panel) && two(d.former):
		// As today, a machine's marker knows nothing of a copy that began a start elsewhere, and never served.
		s.phase, s.provedWrongly, s.disk.lacks = serving, d.lacks == lacksASave, lacksNothing
		if d.lacks == lacksAStart && s.copy.lacks == lacksAStart {
			s.copy.lacks = lacksNothing // a copy of this folder, which lacks the same
		}
		emit(s, step{"its own marker proves the folder, and it hears %v", heard & (d.panel | d.former)})
	case d.changing && s.disk.former == 0 && m.variant != firstPanelAtOnce:
	case d.panel != 0 && (d.panel&^heard).size() <= silent && (d.former&^heard).size() <= silent:
		s.phase, s.provedWrongly = announcing, d.lacks != lacksNothing
		emit(s, step{"%v prove the folder", heard & (d.panel | d.former)})
	}
}

func (m panelModel) run(s panelState, emit func(panelState, step)) {
	t := s
	t.sync()
	emit(t, step{text: "the node syncs"})
	if s.disk.current {
		t.phase, t.disk.current, t.disk.marked = starting, false, false
		t.copiedInLife = s.copiedInLife && m.variant == leavesInSameLife
		emit(t, step{text: "the node gives up its proof, and starts again"})
	}
	for _, panel := range m.panels {
		t = s
		t.sync()
		if !s.disk.current {
			t.disk.panel, t.disk.former, t.disk.changing = panel, 0, false
			emit(t, step{"the node leaves its panel untold, and takes [%v]", panel})
		} else if s.phase == serving && !s.disk.changing && panel != s.disk.panel {
			t.disk.panel, t.disk.former, t.disk.changing = panel, s.disk.panel, true
			emit(t, step{"the node changes its panel to [%v]", panel})
		}
	}
	if m.isWitnessed(&s) {
		m.act(s, emit)
	}
}

// act has the steps that wait for the witnesses.
func (m panelModel) act(s panelState, emit func(panelState, step)) {
	t := s
	switch s.phase {
	case starting:
		// An old or empty folder answers fences too, and the latest one is rightly proved without those.
		if s.disk.current && s.disk.lacks == lacksNothing && !s.disk.overruled && !s.copy.hasOther {
			t.copy.lacks = max(s.copy.lacks, lacksAStart)
			emit(t, step{text: "the node answers a peer's fence"})
		}
		t.sync()
		t.phase, t.disk.current, t.disk.marked = serving, true, m.markers
		t.disk.lacks, t.disk.overruled, t.copy.overruled = lacksNothing, false, s.copy.overruled || !s.copiedInLife
		emit(t, step{text: "the node catches up from its peers"})
	case announcing, serving:
		if !s.copy.hasOther && (!s.disk.overruled || m.variant == peersDoNotOverrule) {
			t.copy.lacks, t.servesThePast = lacksASave, s.disk.lacks == lacksASave
		}
		t.phase, t.disk.marked = serving, m.markers
		emit(t, step{text: "the node acts on its syncs"})
		t.disk.former, t.disk.changing = 0, false
		emit(t, step{text: "the node acts on its syncs, and lets its former panel go"})
	}
}

func (m panelModel) crash(s panelState, emit func(panelState, step)) {
	t := s
	t.forgetLatest()
	t.phase, t.copiedInLife = down, false
	if m.variant == forgetsGivingUp {
		t.disk.current = true
	}
	emit(t, step{text: "the node loses power, or crashes"})
	if m.lateNotes {
		t.late, t.lateTo = s.ownNote(), m.writable(&s)
		emit(t, step{text: "the node crashes with notes on their way"})
	}
}

// copied is the note once the copy is of the folder in use.
func (n note) copied() note { return n&^inCopy | n&inDisk<<1 }

func (s *panelState) changeNotes(change func(note) note) {
	for w, n := range s.notes {
		s.notes[w] = change(n)
	}
	s.late = change(s.late)
}

func (m panelModel) folderFaults(s panelState, emit func(panelState, step)) {
	t := s
	t.disk.hasOther = true
	t.copy, t.copiedInLife, t.copyHasMemory = t.disk, s.phase != down, m.reverts && s.phase == serving
	t.changeNotes(note.copied)
	emit(t, step{text: "the folder is copied"})
	if s.phase != down || s.holding(old) != 0 && m.variant != twoOldDisks {
		return
	}
	t = s
	t.disk, t.copy, t.copyHasMemory = s.copy, s.disk, false
	t.changeNotes(note.swapped)
	emit(t, step{text: "THE FOLDER AND ITS COPY ARE SWAPPED"})
	if s.copyHasMemory {
		t.phase, t.disk.marked = serving, m.markers
		t.sync()
		emit(t, step{text: "THE PROCESS IS PUT BACK WITH ITS MEMORY, and syncs"})
	}
}

func (m panelModel) witnessFaults(s panelState, emit func(panelState, step)) {
	for w, n := range s.notes {
		change := func(to note, text string) {
			t := s
			m.put(&t, w, to)
			emit(t, step{text, only(w)})
		}
		if s.lateTo.has(w) {
			t := s
			t.notes[w], t.lateTo = s.late|n&old, s.lateTo&^only(w)
			emit(t, step{"%v syncs a late note", only(w)})
		}
		if m.wipes && n != 0 {
			change(0, "%v IS WIPED")
		}
		// The worst old note is one that every folder has. The promises allow for one old disk at a time.
		isSound := s.disk.lacks == lacksNothing && !s.disk.overruled && s.holding(old) == 0
		if m.oldWitnesses && n != 0 && isSound {
			change(written|inDisk|inCopy|old, "%v GOES BACK TO AN OLD DISK")
		}
		isMember := (s.disk.panel | s.disk.former).has(w)
		switch {
		case !n.is(old):
		case isMember && m.variant == oldIsNotRefreshed, !isMember && m.variant == formerKeepsNote:
			change(n&^old, "%v counts as caught up")
		case !isMember:
			change(0, "%v learns that it has left the panel, and erases its note")
		}
	}
}
