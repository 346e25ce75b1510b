package wire

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Counts says how much of a range is stored, and how much may be absent.
type Counts struct {
	Stored int64 `json:"stored"`
	// Missing is InGaps + InTail: the most that can be absent. 0 means complete.
	Missing int64 `json:"missing"`
	// AtLeast is how many readings are certainly absent.
	AtLeast int64 `json:"at_least"`
	// InGaps is the most that known gaps can hide.
	InGaps int64 `json:"in_gaps"`
	// InTail is the most that unknown tails can hide.
	InTail int64 `json:"in_tail"`
}

// Answer is the reply to a [Query].
type Answer struct {
	Metric string `json:"metric"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
	// Rest is the range that is left to ask for, if the answer is a page and not the last. Only JSON has it.
	Rest Span `json:"rest,omitzero"`
	// Step is the width of a bucket, unless those follow a Calendar in a Zone. Bucket i then runs from Edges[i]
	// to Edges[i+1]. [Answer.Bucket] serves for both.
	Step     Duration `json:"step,omitzero"`
	Calendar string   `json:"calendar,omitempty"`
	Zone     string   `json:"tz,omitempty"`
	Edges    []int64  `json:"edges,omitempty"`
	// An answer names its Then, if it is about a level, or else its Over.
	Then   string `json:"then,omitempty"`
	Over   string `json:"over,omitempty"`
	Across string `json:"across"`
	// Inventory is the version of the inventory that the answer is about.
	Inventory uint64 `json:"inventory"`
	// Complete is true only if no gap or tail touches the range, the cluster's time has reached its end, and no group is unavailable.
	Complete bool `json:"complete"`
	// GoodEnough, if a tolerance was given, tells whether every cell is within it and no group is unavailable.
	GoodEnough *bool `json:"good_enough,omitzero"`
	// Waited is set if the question could wait.
	Waited *Waited `json:"waited,omitzero"`
	// Counts are the totals. They are unknown, and zero here, if a group is unavailable.
	Counts
	Series      []Series `json:"series"`
	SourceCount int64    `json:"source_count"`
	// HolesListed says whether the reports list their gaps and tails.
	HolesListed bool `json:"holes_listed"`
	// Sources reports on each source that is not complete or has broken its limits.
	Sources []Report `json:"sources"`
	// Unavailable names the groups that a partial answer leaves out. A site that waits for a restore is named too, and a
	// group without labels stands for what a restore may lack. See [Answer.MayLack].
	Unavailable []Group `json:"unavailable,omitempty"`
	// Sites are those that the asker's token is limited to, if it is. The answer is about no others.
	Sites []string `json:"sites,omitempty"`
	// Corrections are the voids and retractions that touch it: at most [MaxNamedCorrections], the voids first.
	Corrections []Correction `json:"corrections,omitempty"`
	// Warnings name the labels or the metric of the question that no target and no stored series has. They may be misspelt.
	Warnings []string `json:"warnings,omitempty"`
}

// Bucket returns the range of bucket i.
func (a *Answer) Bucket(i int) (from, to int64) {
	if a.Edges != nil {
		return a.Edges[i], a.Edges[i+1]
	}
	step := cmp.Or(int64(a.Step), a.To-a.From)
	from = a.From + int64(i)*step
	return from, min(from+step, a.To)
}

// MayLack tells whether a series of a partial answer may lack sources, so that its bounds hold only for those that are declared.
func (a *Answer) MayLack(s *Series) bool {
	return slices.ContainsFunc(a.Unavailable, func(g Group) bool {
		for name, value := range g.Labels {
			if own, grouped := s.Labels[name]; grouped && own != value && (!s.Unseen || own != Unseen) {
				return false
			}
		}
		return true
	})
}

// MarshalJSON leaves the totals out of a partial answer, so that they cannot be read as zero.
func (a Answer) MarshalJSON() ([]byte, error) {
	type plain Answer
	if len(a.Unavailable) == 0 {
		return json.Marshal(plain(a))
	}
	return json.Marshal(struct {
		plain
		Stored  *int64 `json:"stored,omitempty"`
		Missing *int64 `json:"missing,omitempty"`
		AtLeast *int64 `json:"at_least,omitempty"`
		InGaps  *int64 `json:"in_gaps,omitempty"`
		InTail  *int64 `json:"in_tail,omitempty"`
	}{plain: plain(a)})
}

// Group names a group of sources by the values of the labels in [Query.By].
type Group struct {
	Labels map[string]string `json:"labels"`
}

// Unseen is the value of each label that an unseen [Series] leaves open. So a program that does not know of such series
// cannot take one for the group in which those labels are empty.
const Unseen = scrape.UnseenLabel

// Series holds one group's cells, a column for each figure and a row for each bucket.
type Series struct {
	Labels map[string]string `json:"labels"`
	// Observed is the result on the stored readings alone; NaN if there are none.
	Observed Floats `json:"observed"`
	// Lower and Upper contain the true value; NaN if nothing is stored or missing.
	Lower   Floats  `json:"lower"`
	Upper   Floats  `json:"upper"`
	Stored  []int64 `json:"stored"`
	Missing []int64 `json:"missing"`
	InTail  []int64 `json:"in_tail"`
	// Coverage, in an answer about a level, is the share of the sources' time that lies in no hole.
	Coverage Floats `json:"coverage,omitzero"`
	// GoodEnough, if a tolerance was given, marks the cells whose bounds are within it. They need not be complete.
	GoodEnough []bool `json:"good_enough,omitzero"`
	// Rounding is for expressions, within a node. No answer has it.
	Rounding []model.Rounding `json:"-"`
	// Unseen marks a series that stands for the groups which are not listed, and which a hole of some targets may hide.
	// Its figures hold for each of them.
	Unseen bool `json:"unseen,omitzero"`
}

// Report says what one source lacks in a range.
type Report struct {
	Machine string `json:"machine"`
	// Term is the machine's term, from 2 on. Each term's stream is a source of its own.
	Term int `json:"term,omitzero"`
	Counts
	GapCount  int64 `json:"gap_count"`
	TailCount int64 `json:"tail_count"`
	// LimitsBroken is set while a stored or expired value lies outside the declared limits.
	LimitsBroken bool `json:"limits_broken,omitempty"`
	// HoldUnknown, in an answer about a level, tells that the stream declares no hold, so that its
	// pauses count as tails.
	HoldUnknown bool `json:"hold_unknown,omitempty"`
	// Gaps and Tails touch the range. They are in time order and whole, not cut to it.
	// They are nil unless the holes are listed.
	Gaps  []Gap  `json:"gaps,omitzero"`
	Tails []Tail `json:"tails,omitzero"`
	// Target is the name of a source that is one, such as target/node. Its readings are scrapes.
	Target string `json:"target,omitempty"`
}

// SameSource tells whether two reports of one answer are about the same source.
func (r *Report) SameSource(other *Report) bool {
	return r.Machine == other.Machine && r.Term == other.Term && r.Target == other.Target
}

// Gap is readings First to Last of an epoch: they were taken in [From, To) and are not stored.
type Gap struct {
	Epoch int64 `json:"epoch"`
	First int64 `json:"first"`
	Last  int64 `json:"last"`
	From  int64 `json:"from"`
	To    int64 `json:"to"`
}

// Tail is a stretch [From, To) in which a source may have taken any number of readings.
// Binary readings up to [MaxTime] may have an empty one, which only gives the count at the end of a term's first hole.
type Tail struct {
	From int64 `json:"from"`
	// To is zero if the tail is endless.
	To int64 `json:"to,omitempty"`
	// Epoch had taken Seq readings before From. A [Mark] with both closes the tail.
	Epoch int64 `json:"epoch,omitempty"`
	Seq   int64 `json:"seq,omitempty"`
}

// Retracted tells whether the tail is the part of a range that [Machine.Retracted] lists. Its Epoch is -1.
// Nothing can fill or close it, and it may have stored readings.
func (t Tail) Retracted() bool { return t.Epoch < 0 }

// Readings is the reply to GET /v1/readings.
type Readings struct {
	Metric    string `json:"metric"`
	From      int64  `json:"from"`
	To        int64  `json:"to"`
	Inventory uint64 `json:"inventory"`
	Complete  bool   `json:"complete"`
	Counts
	// Sites are those that the asker's token is limited to, if it is. The reply is about no others.
	Sites []string `json:"sites,omitempty"`
	// Corrections are the voids and retractions that touch it: at most [MaxNamedCorrections], the voids first.
	Corrections []Correction `json:"corrections,omitempty"`
	// Warnings name what no series has of the match. Only JSON has them.
	Warnings []string         `json:"warnings,omitempty"`
	Sources  []SourceReadings `json:"sources"`
}

// SourceReadings is one source's report, with its holes listed, and its stored readings.
type SourceReadings struct {
	Report
	Runs []StoredRun `json:"runs"`
}

// StoredRun is consecutively numbered readings as the archive returns them.
type StoredRun struct {
	Epoch  int64     `json:"epoch"`
	Seq    int64     `json:"seq"`
	Times  []int64   `json:"times"`
	Values []float64 `json:"values,omitzero"`
	// Scrapes takes the place of Values if samples were asked for. A target's Values are its scrapes' digests.
	Scrapes Scrapes `json:"scrapes,omitzero"`
}
