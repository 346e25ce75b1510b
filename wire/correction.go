package wire

// Correction is one entry in a machine's list of all that has been said against its past. Lists merge by union.
type Correction struct {
	// ID follows from the other fields, so it is the same in every archive. The archive sets it. A void has the one that it
	// was given, on all its machines, and so has its reversal.
	ID   string         `json:"id,omitempty"`
	Kind CorrectionKind `json:"kind"`
	// Of is the kind that a take-back cancels.
	Of CorrectionKind `json:"of,omitempty"`
	// Machine is set where no listing of machines tells it. An answer names each correction once, with the first of the
	// Machines that it touches there, and the span that covers all theirs.
	Machine  string `json:"machine,omitempty"`
	Machines int    `json:"machines,omitzero"`
	// Metric is empty in a void of all.
	Metric string `json:"metric"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
	// Made is when the archive took it, or 0 if that was before it kept such a list.
	Made int64 `json:"made,omitzero"`
	// Reason is why an administrator made a void, or reversed it.
	Reason string `json:"reason,omitempty"`
	// By names the machine's stream that counts in place of the voided one. See [ReplacementPrefix].
	By string `json:"by,omitempty"`
	// Match is what a void asks of sites and labels. The void ends at a new term that does not pass it. Every term passes that
	// of a void by name, and the voids of earlier versions may have none.
	Match string `json:"match,omitempty"`
	// Token is the name of the token with which it was made, if any. Answers leave it out.
	Token string `json:"token,omitempty"`
}

// CorrectionKind says what a [Correction] means for its span.
type CorrectionKind string

// The kinds of correction.
const (
	// Retracted time counts as a tail, whatever was written.
	Retracted CorrectionKind = "retracted"
	// Unfounded time rested on a fact that a reset has dropped. It counts as retracted, and cannot be taken back.
	Unfounded CorrectionKind = "unfounded"
	// GivenUp time has holes that its producer will not fill.
	GivenUp CorrectionKind = "given_up"
	// Doubted time has pauses that count as tails where a former hold would bridge them.
	Doubted CorrectionKind = "doubted"
	// ResetAway is the time from the first reading that a reset has dropped to the end of the last fact. It is empty if
	// the reset has dropped only marks, or nothing.
	ResetAway CorrectionKind = "reset"
	// TakenBack cancels, in its span, the corrections of one kind that were made before it.
	TakenBack CorrectionKind = "take_back"
	// Voided time had nothing due. It has no readings and no holes, like the time between two terms.
	Voided CorrectionKind = "void"
	// Reversed ends the void with the same id.
	Reversed CorrectionKind = "reversal"
	// Late time had passed when it was described: by a start, a term, a stream, other limits or another pace. The descriptions of
	// one change share an id. An answer names all that touch it in one entry; see [JoinLate].
	Late CorrectionKind = "late"
	// LostVoid time counts as a tail, since a producer has seen the void with the same id, which the archive has lost. See [StillLost].
	LostVoid CorrectionKind = "lost_void"
	// TakenIn time has a [Substitute] count, which is its metric.
	TakenIn CorrectionKind = "taken_in"
	// Figures is only ever what a take-back is of: a stream's limits, outliers, interval, former hold or given-up time. It
	// keeps an older backup from bringing those back.
	Figures CorrectionKind = "figures"
)

// JoinLate returns the entry that names two late descriptions, of which the first may be empty. It has the id and the date
// of the later one, and covers the time of both.
func JoinLate(a, b Correction) Correction {
	if a.Kind == "" {
		return b
	}
	if b.Made > a.Made || b.Made == a.Made && b.ID > a.ID {
		a.ID, a.Made = b.ID, b.Made
	}
	if a.Metric != b.Metric {
		a.Metric = ""
	}
	a.Machine, a.Machines = min(a.Machine, b.Machine), max(a.Machines, b.Machines)
	a.From, a.To = min(a.From, b.From), max(a.To, b.To)
	return a
}

// Correcting returns the declaration that makes some voids or reversals. Those of one machine must be together.
func Correcting(entries []Correction) Declaration {
	d := Declaration{Backdate: true, Machines: []Machine{}}
	for _, c := range entries {
		if len(d.Machines) == 0 || d.Machines[len(d.Machines)-1].Name != c.Machine {
			d.Machines = append(d.Machines, Machine{Name: c.Machine})
		}
		m := &d.Machines[len(d.Machines)-1]
		c.Machine = ""
		m.Corrections = append(m.Corrections, c)
	}
	return d
}
