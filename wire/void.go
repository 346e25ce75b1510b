package wire

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
)

// Void is the body of POST /v1/corrections/void. It says that nothing was due from some sources for some time.
type Void struct {
	// ID names the correction, so that the request can be repeated. By default the archive chooses one.
	ID string `json:"id,omitempty"`
	// Match selects terms of machines, as in a [Query]. Only their time is voided.
	Match string `json:"match"`
	// Metric names a stream or a target. Empty means all, also those that are declared later.
	Metric string `json:"metric,omitempty"`
	From   int64  `json:"from,omitzero"`
	// To is for ever if it is 0.
	To     int64  `json:"to,omitzero"`
	Reason string `json:"reason"`
	// Preview changes nothing, and gives the entries that would be made.
	Preview bool `json:"preview,omitzero"`
}

// Reversal is the body of POST /v1/corrections/reverse. It ends the void with that id.
type Reversal struct {
	ID      string `json:"id"`
	Reason  string `json:"reason,omitempty"`
	Preview bool   `json:"preview,omitzero"`
}

// CorrectionList is the reply to those two, and to GET /v1/corrections. It has an entry for each machine. Late
// descriptions come last, and each has one entry for all its machines, unless it is asked for by its id.
type CorrectionList struct {
	Inventory   uint64       `json:"inventory"`
	Corrections []Correction `json:"corrections"`
}

// Standing returns the voids that are not reversed.
func (l *CorrectionList) Standing() (voids []Correction) {
	reversed := map[[2]string]bool{}
	for _, c := range l.Corrections {
		if c.Kind == Reversed {
			reversed[[2]string{c.ID, c.Machine}] = true
		}
	}
	for _, c := range l.Corrections {
		if c.Kind == Voided && !reversed[[2]string{c.ID, c.Machine}] {
			voids = append(voids, c)
		}
	}
	return voids
}

// VoidFeatures is the least [Times.Features] with which an archive takes a void.
const VoidFeatures = 3

// MaxReasonBytes is the longest reason of a correction, and MaxNamedCorrections the most that an answer names.
const MaxReasonBytes, MaxNamedCorrections = 500, 100

// CodeVoided is the code of a [Refusal] for a fact in voided time. It need not be sent again: the archive keeps it aside,
// and it counts if the void is reversed. The rest of its run counts at once.
const CodeVoided = "voided"

// AsStoredHeader, on a query or a request for readings, has it pay no heed to voids. Programs that copy or complete facts need that.
const AsStoredHeader = "Lacuna-As-Stored"

// MayBeOlder ends the message of a conflict that a declaration gets only for lack of a recent [Declaration.Seen].
const MayBeOlder = `and this request may be older; to say it anew, give as "seen" the "inventory" of a new listing`

const correctionIDLength = 16

// NewCorrectionID returns a random [Void.ID].
func NewCorrectionID() string {
	var id [correctionIDLength / 2]byte
	_, _ = rand.Read(id[:]) // it never fails
	return hex.EncodeToString(id[:])
}

// IsCorrectionID tells whether a text is 16 hexadecimal digits, in lower case.
func IsCorrectionID(id string) bool {
	return len(id) == correctionIDLength && isHexadecimal(id)
}

// ReplacementPrefix, and then 16 hexadecimal digits, names a stream that counts only where a void has it as [Correction.By].
// With a slash and a metric after that, it names a [Substitute].
const ReplacementPrefix = "replacement/"

// IsReplacement tells whether a stream has such a name.
func IsReplacement(metric string) bool {
	id, has := strings.CutPrefix(metric, ReplacementPrefix)
	id, _, _ = strings.Cut(id, "/")
	return has && IsCorrectionID(id)
}

// String describes a correction that an answer names.
func (c Correction) String() string {
	spell := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }
	text := fmt.Sprintf("correction %s (%s) of ", c.ID, c.Kind)
	if c.Kind == Late { // it stands for many, whose times say little when they are joined
		text, c.From, c.To = fmt.Sprintf("correction %s (late description) of ", c.ID), 0, MaxTime
	}
	if c.Metric != "" {
		text += c.Metric + " on "
	}
	if text += c.Machine; c.Machines > 1 {
		text += fmt.Sprintf(" and %d more", c.Machines-1)
	}
	if c.From > 0 {
		text += " from " + spell(c.From)
	}
	if c.To < MaxTime {
		text += " until " + spell(c.To)
	}
	if c.Reason != "" {
		text += ": " + c.Reason
	}
	return text
}

// DescribeCorrections returns a note for each of the first few that an answer names, one for its late descriptions, and one for the rest.
func DescribeCorrections(named []Correction) (notes []string) {
	const few = 5
	more := false
	for i, c := range named {
		if i < few || c.Kind == Late {
			notes = append(notes, "touched by "+c.String())
		} else {
			more = true
		}
	}
	if more {
		notes = append(notes, "touched by more corrections: see lacuna corrections")
	}
	return notes
}

// AddedInfix follows a target's name in those of the targets that have the metrics which a later copy has added to its scrapes.
const AddedInfix = "/added@"

// AddedTo returns the name of the target to which a named one is such an addition, or else "".
func AddedTo(name string) string {
	if target, _, is := strings.Cut(name, AddedInfix); is && IsTarget(target) {
		return target
	}
	return ""
}

// SeriesOf returns the name of the target whose series a named one has: its own, unless it is an addition, a substitute or an uncounted tail.
func SeriesOf(name string) string {
	if named, is := ParseSubstitute(name); is && IsTarget(name) {
		return named.For
	}
	if target := AddedTo(name); target != "" && !strings.Contains(name[len(target)+1:], "/") {
		return target
	}
	target, _ := CutUncounted(name)
	return target
}

// Covers tells whether a void or a retirement for a metric, which may be empty, applies to the stream with some name.
func Covers(metric, stream string) bool {
	return metric == "" || metric == stream || metric == AddedTo(stream)
}
