package wire

import (
	"cmp"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Declaration is the body of POST /v1/machines. It is applied whole or not at all.
type Declaration struct {
	// Backdate lets starts, terms and streams lie in the past: for a write token, at its own sites and within [Times.Backdating].
	Backdate bool      `json:"backdate,omitempty"`
	Machines []Machine `json:"machines"`
	// Seen is the [Listing.Inventory] by which its sender decided. The client fills it in for a [Machine.TakeBack], and for spans.
	// A stream that is backdated into a term which has been changed since then carries over into the later terms.
	Seen uint64 `json:"seen,omitzero"`
	// Restore says that the machines come from a backup. Like the next three, it needs Backdate.
	Restore *Restore `json:"restore,omitempty"`
	// Restored says that all the machines which ran in these spans are declared. Earlier time that no backup
	// covered is [Cluster.Forgotten].
	Restored []Span `json:"restored,omitempty"`
	// RestoredFrom goes with Restore or Restored, and has the ids of the archives whose history the backup holds.
	RestoredFrom []string `json:"restored_from,omitempty"`
	// Confirmed takes spans out of [Cluster.Unconfirmed].
	Confirmed []Span `json:"confirmed,omitempty"`
	// Waits adds to [Cluster.Waits]. A write token may name its own sites.
	Waits []Wait `json:"waits,omitempty"`
	// Refused changes [Cluster.Refused]. A write token may name its own sites.
	Refused *Refused `json:"refused,omitempty"`
	// NoRestoreOf has the ids of archives of which no backup will be restored, so that nobody waits for one. It needs Backdate.
	NoRestoreOf []string `json:"no_restore_of,omitempty"`
	// Spool records the first spool of a site's relays. A write token may name its own sites.
	Spool *SiteSpool `json:"spool,omitempty"`
}

// Span is the time [From, To), in Unix milliseconds.
type Span struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// MaxRetracted is the most retracted spans that a source keeps. Beyond that the nearest are joined.
const MaxRetracted = 256

// Machine declares one term of a machine, or describes it in a [Listing]. In a declaration,
// an omitted field stays as it is, or in a new term carries over.
type Machine struct {
	Name string `json:"name"`
	// Term counts from 1, and 0 means the latest. The next number begins a new term, in which the
	// site, labels, periods, holds and limits may differ.
	Term int `json:"term,omitzero"`
	// Since is when a term after the first begins, by default 5 seconds ahead.
	Since *int64 `json:"since,omitempty"`
	Site  string `json:"site,omitempty"`
	// Labels that are not nil replace all those of the term before.
	Labels map[string]string `json:"labels,omitzero"`
	// Start defaults to the next slot.
	Start *int64 `json:"start,omitempty"`
	// End retires the machine. It can be set once in each term.
	End *int64 `json:"end,omitempty"`
	// Feeder is what the machine's agent or relay last said of itself, by which another agent tells whether it runs elsewhere.
	// The archive only keeps it. It carries over into a new term.
	Feeder string `json:"feeder,omitempty"`
	// Unheard is the time of the backup from which it was restored, until its agent or relay has connected. Questions by labels
	// about later time are refused. Only a restore sets it. Declaring 0, or else a Feeder, ends it in all terms.
	Unheard *int64 `json:"unheard,omitzero"`
	// Streams holds the machine's sources by metric.
	Streams map[string]Stream `json:"streams,omitempty"`
	// Retracted holds, by metric, spans in which what was written turned out to be false. Their readings
	// stay stored, but they count as tails for good. Each goes to the term of its time.
	Retracted map[string][]Span `json:"retracted,omitempty"`
	// GivenUp is [Stream.GivenUp] for a producer that may still fill earlier holes. It holds, by metric, spans from
	// which nothing more will come. They are kept as retracted ones are.
	GivenUp map[string][]Span `json:"given_up,omitempty"`
	// Unaware holds, by metric, the spans in which facts without a hold are taken. Levels count as tails the pauses
	// there that [Stream.FormerHold] would bridge. The archive sets them. They are kept as retracted ones are.
	Unaware map[string][]Span `json:"unaware,omitempty"`
	// TakeBack names metrics whose retracted and given-up spans are dropped, in the named term or else in all,
	// before this entry's own are added. The limits, outliers, interval, former hold, unaware spans and
	// given-up time that the entry gives for them replace those of its term. It needs [Declaration.Backdate]
	// and [Declaration.Seen].
	TakeBack []string `json:"take_back,omitempty"`
	// Corrections has the entries of the machine's list that touch this term. The spans above follow from them.
	// The archive sets them, and only a restore takes them all. Voids and reversals need just [Declaration.Backdate].
	Corrections []Correction `json:"corrections,omitempty"`
}

// UnheardFeatures is the least [Times.Features] with which an archive takes [Machine.Unheard].
const UnheardFeatures = 4

// SinceFeatures is the least [Times.Features] with which an archive takes a [Stream.Since].
const SinceFeatures = 4

// SinceOf returns from when a listed term has the readings of one of its streams. That is 0 in the first term.
func (m *Machine) SinceOf(s Stream) int64 { return *cmp.Or(s.Since, m.Since, new(int64)) }

// AnyFormerHold is the longest former hold, for a stream whose true one is not known.
const AnyFormerHold = 366 * Day

// Stream declares one metric of a machine.
type Stream struct {
	// Period is the width of a slot: the source takes at most one reading in each.
	Period Duration `json:"period,omitzero"`
	// Hold is how long a reading stands for the source's level, if no other follows: a whole number
	// of periods. Without one, level questions do not trust the source's pauses.
	Hold Duration `json:"hold,omitzero"`
	// NoHold keeps the hold of the term before from carrying over into a new one. It takes no hold away.
	NoHold bool `json:"no_hold,omitzero"`
	// FormerHold is a longer hold of an earlier term, by which a producer may still go. A new term gets it by itself,
	// unless it is backdated and its entry gives the site and the period. It only grows. Given later, it doubts the whole term.
	FormerHold Duration `json:"former_hold,omitzero"`
	// RequireHold decides, when a term under a former hold begins, what becomes of a write that states no hold. If true,
	// it gets 503. If false, it is saved, and the whole term is [Machine.Unaware]. That is the default where the hold
	// shortens, and otherwise the choice carries over. Later it can only turn false. True in a stream's first declaration
	// gives it [AnyFormerHold].
	RequireHold *bool `json:"require_hold,omitempty"`
	// Interval is how often readings are due, if the period is finer: a whole number of periods. Tails
	// then count one absent reading for each interval that they touch. Within a term it only shortens.
	Interval Duration `json:"interval,omitzero"`
	// Min and Max limit the values. A side that was never declared is infinite.
	Min *Float `json:"min,omitempty"`
	Max *Float `json:"max,omitempty"`
	// Lowest and Highest are the furthest values beyond Min and Max that the archive remembers,
	// even once they have expired. That limit counts as infinite until it is widened to cover them.
	// The archive sets them; declaring them, as a restore does, can only move them further out.
	Lowest  *Float `json:"lowest,omitempty"`
	Highest *Float `json:"highest,omitempty"`
	// Start defaults to a new machine's start, and later to the next slot.
	Start *int64 `json:"start,omitempty"`
	// Since lets a stream that has ended in an earlier term resume before this one begins, from the slot of that time on. The terms
	// since then must have this one's site and labels. Once it has passed, it needs Backdate. It only moves earlier.
	Since *int64 `json:"since,omitempty"`
	// End retires this stream alone, which then does not carry over into a new term. It can be set once.
	End *int64 `json:"end,omitempty"`
	// History lets the source have readings from this time on, before its start, in epochs
	// of their own. The first epoch stays Start. It needs Backdate, and only moves earlier.
	History *int64 `json:"history,omitempty"`
	// Waiting says that the producer holds readings from this time on, which lie before the start, or
	// between terms, up to the one that the entry names. That time is a tail, and takes no readings until History or
	// Since covers it. Any token may declare it. It only moves earlier.
	Waiting *int64 `json:"waiting,omitempty"`
	// GivenUp says that the producer has nothing more to send from before this time, so the holes there will stay.
	// Only an availability report heeds it, and a late reading is still saved. It only moves later, up to now.
	GivenUp *int64 `json:"given_up,omitempty"`
	// Summed says that its readings are sums. Any token may add to it, and it carries over into a new term.
	Summed *Summed `json:"summed,omitempty"`
	// Target says that its readings are scrapes. Its name must then begin with [TargetPrefix].
	Target *Target `json:"target,omitempty"`
}

// UnmarshalJSONFrom refuses a length of zero, which would pass for one that was left out.
func (s *Stream) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	type fields Stream
	given := struct {
		*fields
		Period   *Duration `json:"period"`
		Hold     *Duration `json:"hold"`
		Interval *Duration `json:"interval"`
	}{fields: (*fields)(s)}
	if err := json.UnmarshalDecode(d, &given); err != nil {
		return err
	}
	for _, length := range [...]struct {
		name      string
		given, to *Duration
	}{{"period", given.Period, &s.Period}, {"hold", given.Hold, &s.Hold}, {"interval", given.Interval, &s.Interval}} {
		if length.given == nil {
			continue
		}
		if *length.to = *length.given; *length.to == 0 {
			return fmt.Errorf("%s is zero: give a length, or leave it out", length.name)
		}
	}
	return nil
}

// Declared is the reply to a [Declaration].
type Declared struct {
	// Inventory is the version that holds the declaration.
	Inventory uint64 `json:"inventory"`
	// Waits says that one of the [Declaration.Waits] goes on.
	Waits bool `json:"waits,omitzero"`
}

// Listing is the reply to GET /v1/machines. It has an entry for each matching term, by name and term.
type Listing struct {
	Inventory uint64    `json:"inventory"`
	Machines  []Machine `json:"machines"`
	// Identities has, by name, what the backups from which a machine was restored know it as.
	Identities map[string][]string `json:"identities,omitempty"`
}
