package wire

import (
	"bytes"
	"math"
	"slices"
)

// AnswerNotes is what an answer about series, or one with corrections, has beyond the others.
type AnswerNotes struct {
	Warnings []string
	// Unseen has the index of each unseen series, in order.
	Unseen []int
	// Bases is empty, or has for each series the one whose cells it takes. That is itself or an earlier one. Each series then
	// ends with its patches, and has no cells unless it is its own base.
	Bases []int
	// Targets is empty, or has that of each report.
	Targets     []string
	Corrections []Correction
}

func (a *Answer) notes() *AnswerNotes {
	n := &AnswerNotes{Warnings: a.Warnings, Corrections: a.Corrections}
	for i := range a.Series {
		if a.Series[i].Unseen {
			n.Unseen = append(n.Unseen, i)
		}
	}
	if slices.ContainsFunc(a.Sources, func(r Report) bool { return r.Target != "" }) {
		for i := range a.Sources {
			n.Targets = append(n.Targets, a.Sources[i].Target)
		}
	}
	return n
}

// Append appends the notes, if there are any. They come before [AppendAnswerHead].
func (n *AnswerNotes) Append(b []byte) []byte {
	if len(n.Corrections) > 0 {
		b = appendCorrections(append(b, correctionsMagic...), n.Corrections)
	}
	if len(n.Bases) > 0 {
		b = appendIndexes(append(b, basesMagic...), n.Bases)
	}
	if len(n.Warnings)+len(n.Unseen)+len(n.Targets) == 0 {
		return b
	}
	b = append(b, notesMagic...)
	for _, list := range [][]string{n.Warnings, n.Targets} {
		b = appendNumbers(b, int64(len(list)))
		for _, text := range list {
			b = appendString(b, text)
		}
	}
	return appendIndexes(b, n.Unseen)
}

func appendIndexes(b []byte, list []int) []byte {
	b = appendNumbers(b, int64(len(list)))
	for _, i := range list {
		b = appendNumbers(b, int64(i))
	}
	return b
}

func (d *recordDecoder) notes() (n AnswerNotes) {
	if bytes.HasPrefix(d.B, []byte(correctionsMagic)) {
		d.Bytes(len(correctionsMagic))
		n.Corrections = d.corrections()
	}
	if bytes.HasPrefix(d.B, []byte(basesMagic)) {
		d.Bytes(len(basesMagic))
		n.Bases = d.indexes()
	}
	if !bytes.HasPrefix(d.B, []byte(notesMagic)) {
		return n
	}
	d.Bytes(len(notesMagic))
	for _, list := range []*[]string{&n.Warnings, &n.Targets} {
		for range d.length(1) {
			*list = append(*list, d.string())
		}
	}
	n.Unseen = d.indexes()
	return n
}

func (d *recordDecoder) indexes() (list []int) {
	for range d.length(1) {
		list = append(list, d.Int(math.MaxInt32))
	}
	return list
}

// addTo tells whether the notes fit the answer.
func (n *AnswerNotes) addTo(a *Answer) bool {
	if len(n.Targets) > len(a.Sources) || slices.ContainsFunc(n.Unseen, func(i int) bool { return i >= len(a.Series) }) {
		return false
	}
	a.Warnings, a.Corrections = n.Warnings, n.Corrections
	for _, i := range n.Unseen {
		a.Series[i].Unseen = true
	}
	for i, target := range n.Targets {
		a.Sources[i].Target = target
	}
	return true
}

func appendCorrections(b []byte, list []Correction) []byte {
	b = appendNumbers(b, int64(len(list)))
	for _, c := range list {
		for _, text := range [...]string{c.ID, string(c.Kind), string(c.Of), c.Machine, c.Metric, c.Reason, c.By} {
			b = appendString(b, text)
		}
		b = appendNumbers(b, int64(c.Machines), c.From, c.To, c.Made)
	}
	return b
}

func (d *recordDecoder) corrections() (list []Correction) {
	const leastBytes = 11
	for range d.length(leastBytes) {
		list = append(list, Correction{
			ID: d.string(), Kind: CorrectionKind(d.string()), Of: CorrectionKind(d.string()),
			Machine: d.string(), Metric: d.string(), Reason: d.string(), By: d.string(),
			Machines: int(d.number()), From: d.number(), To: d.number(), Made: d.number(),
		})
	}
	return list
}
