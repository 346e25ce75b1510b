package wire

import (
	"fmt"
	"slices"
)

// Write is the body of POST /v1/write. Its facts may come in any order, overlap,
// and be sent again.
type Write struct {
	// Archive, if set, is the [Times.Archive] in which the producer has declared its sources.
	Archive string `json:"archive,omitempty"`
	// FirstSent is for facts that were saved before, and are sent again: a time by the archive's clock, no later than
	// any of them was first sent. Those that a reset has dropped since then are refused as [CodeDropped].
	FirstSent int64 `json:"first_sent,omitzero"`
	// NoQuota takes scrapes whatever the quotas of series, as a restore must. It counts only from an administrator.
	NoQuota bool   `json:"no_quota,omitzero"`
	Runs    []Run  `json:"runs,omitempty"`
	Marks   []Mark `json:"marks,omitempty"`
}

// CodeOutdated is the code of a [Refusal] for a [Belief], or a [Write.Archive], that does not hold. The producer
// should keep the fact, and list its machine again.
const CodeOutdated = "outdated"

// CodeDropped is the code of a [Refusal] for a fact that a reset has dropped, or a run with such a reading. See
// [Write.FirstSent]. The run's readings before [Refusal.Since] may be sent again.
const CodeDropped = "dropped"

// Belief is what a producer took for granted when it numbered a fact. A field that is zero is not checked.
type Belief struct {
	// Term is the latest term of the machine.
	Term int `json:"term,omitzero"`
	// Hold is how long a reading is meant to stand. Under a shorter hold, the machine would count as off
	// between readings.
	Hold Duration `json:"hold,omitzero"`
}

// AnyHold is the belief of a fact whose pauses are meant, whatever the hold.
var AnyHold = Belief{Hold: Millisecond}

func (w *Write) hasBeliefs() bool {
	return w.Archive != "" || slices.ContainsFunc(w.Runs, func(r Run) bool { return r.Belief != Belief{} }) ||
		slices.ContainsFunc(w.Marks, func(m Mark) bool { return m.Belief != Belief{} })
}

// Run is consecutively numbered readings of one source. It has either Times, or
// Time and Step.
type Run struct {
	Machine string `json:"machine,omitempty"`
	Metric  string `json:"metric,omitempty"`
	// Epoch is when this numbering began. Zero means the source's first epoch.
	Epoch int64 `json:"epoch,omitempty"`
	// Seq is the number of the first reading, counted from 1.
	Seq int64 `json:"seq"`
	// Time is when the first reading was taken.
	Time int64 `json:"time,omitempty"`
	// Step is the time between readings. Zero means the source's period.
	Step   Duration  `json:"step,omitempty"`
	Times  []int64   `json:"times,omitempty"`
	Values []float64 `json:"values,omitzero"`
	// Scrapes takes the place of Values if Metric names a target.
	Scrapes Scrapes `json:"scrapes,omitzero"`
	Belief
}

// Len returns the number of its readings. A scrape is one.
func (r *Run) Len() int { return max(len(r.Values), len(r.Scrapes)) }

// Mark says that, before the slot boundary Through, an epoch took exactly Seq readings.
type Mark struct {
	Machine string `json:"machine"`
	Metric  string `json:"metric"`
	// Epoch is when this numbering began. Zero means the source's first epoch.
	Epoch   int64 `json:"epoch,omitempty"`
	Seq     int64 `json:"seq"`
	Through int64 `json:"through"`
	Belief
}

// Readings counts the readings in w's runs.
func (w *Write) Readings() int {
	n := 0
	for i := range w.Runs {
		n += w.Runs[i].Len()
	}
	return n
}

// WriteResult is the reply to a [Write]. Every fact that is not refused is saved.
type WriteResult struct {
	// Saved counts the request's readings that are saved, now or earlier.
	Saved   int64     `json:"saved"`
	Refused []Refusal `json:"refused,omitempty"`
}

// Err returns nil if nothing was refused, and otherwise describes the first refusal.
func (r WriteResult) Err() error {
	if len(r.Refused) == 0 {
		return nil
	}
	first := r.Refused[0]
	return Errorf(422, first.Code, "%d refused; the first is %s: %s", len(r.Refused), first.subject(), first.Message)
}

// Refusal names a run or a mark, by its index in the [Write], that was not saved.
type Refusal struct {
	Run     *int   `json:"run,omitempty"`
	Mark    *int   `json:"mark,omitempty"`
	Code    string `json:"code"`
	Message string `json:"message"`
	// Hold is the shorter hold for which a fact is [CodeOutdated], and Since the beginning of its term. For
	// [CodeDropped], Since is where the dropped facts begin.
	Hold  Duration `json:"hold,omitzero"`
	Since int64    `json:"since,omitzero"`
}

func (r Refusal) subject() string {
	switch {
	case r.Run != nil:
		return fmt.Sprint("run ", *r.Run)
	case r.Mark != nil:
		return fmt.Sprint("mark ", *r.Mark)
	}
	return "a fact"
}
