package wire

import (
	"net/url"
	"strings"
	"time"
)

// DefaultSilentFor is how long a source must have been silent for an availability report to list it.
const DefaultSilentFor = Day

// AvailabilityQuery asks how the sources of a metric spent a range.
type AvailabilityQuery struct {
	Metric   string
	From, To int64
	// Match holds Prometheus label matchers, such as {site="ayr"}.
	Match string
	// By lists the labels to group by. Default: one group.
	By []string
	// SilentFor is how long a source must have been silent to be listed. Default: [DefaultSilentFor].
	SilentFor Duration
}

// Selection returns the sources and the range that q is about.
func (q AvailabilityQuery) Selection() Selection {
	return Selection{Metric: q.Metric, From: q.From, To: q.To, Match: q.Match}
}

// Values returns q as the parameters of /v1/availability.
func (q AvailabilityQuery) Values() url.Values {
	v := q.Selection().Values()
	setUnlessEmpty(v, "by", strings.Join(q.By, ","))
	if q.SilentFor != 0 {
		v.Set("silent_for", q.SilentFor.String())
	}
	return v
}

// ParseAvailabilityQuery reads the parameters of /v1/availability. Its errors are of type *[Error].
func ParseAvailabilityQuery(v url.Values, now time.Time) (q AvailabilityQuery, _ error) {
	if err := CheckParameters(v, "metric", "from", "to", "tz", "match", "by", "silent_for"); err != nil {
		return q, err
	}
	s, err := parseSelection(v, now)
	if err != nil {
		return q, err
	}
	q = AvailabilityQuery{Metric: s.Metric, From: s.From, To: s.To, Match: s.Match}
	if text := v.Get("silent_for"); text != "" {
		if q.SilentFor, err = ParseDuration(text); err != nil || q.SilentFor == 0 {
			return q, Invalidf("silent_for=%.60q is no length of time: write one such as 12h or 7d", text)
		}
	}
	q.By, err = parseBy(v.Get("by"))
	return q, err
}

// Availability is the reply to an [AvailabilityQuery].
type Availability struct {
	Metric string `json:"metric"`
	// From and To are the range, which ends now at the latest.
	From      int64  `json:"from"`
	To        int64  `json:"to"`
	Inventory uint64 `json:"inventory"`
	// Complete is true only if no gap or tail touches the range.
	Complete bool `json:"complete"`
	// Sites are those that the asker's token is limited to, if it is.
	Sites []string `json:"sites,omitempty"`
	// Corrections are the voids and retractions that touch it: at most [MaxNamedCorrections], the voids first.
	Corrections []Correction `json:"corrections,omitempty"`
	// Warnings name the labels of the question that no machine and no matched target has.
	Warnings []string `json:"warnings,omitempty"`
	// Total is about all the matched sources.
	Total Shares `json:"total"`
	// Groups has those with a source in service in the range, in the order of their labels.
	Groups []AvailabilityGroup `json:"groups"`
	// Silent has the sources, not retired, of which nothing has been known for SilentFor, the longest first.
	SilentFor Duration       `json:"silent_for"`
	Silent    []SilentSource `json:"silent"`
}

// Shares divides the time that some sources were in service, in two ways. Each adds up to 1. All are NaN if there
// is no such time.
type Shares struct {
	Sources int64 `json:"sources"`
	// Seconds is that time, summed over the sources.
	Seconds float64 `json:"seconds"`

	// Reporting is the share for which a stored reading stands.
	Reporting Float `json:"reporting"`
	// Off is the share in which the source certainly took no reading.
	Off Float `json:"off"`
	// Lost is the share for which it certainly took one that is not stored.
	Lost Float `json:"lost"`
	// Unknown is the rest. The true share in which the sources were on is at least Reporting + Lost, and at
	// most Unknown more.
	Unknown Float `json:"unknown"`

	// Coverage is the share that lies in no hole.
	Coverage Float `json:"coverage"`
	// MayFill is the share in holes that late readings may still fill.
	MayFill Float `json:"may_fill"`
	// GivenUp is the share in holes that their producers have given up, or in retracted time.
	GivenUp Float `json:"given_up"`
}

// AvailabilityGroup is one group of an [Availability].
type AvailabilityGroup struct {
	Labels map[string]string `json:"labels"`
	Shares
	// Silent counts its silent sources, and Narrowing is what retiring them all would do.
	Silent int64 `json:"silent"`
	Narrowing
}

// Narrowing is the least by which the bounds on a group's mean total in the range (then=avg, across=sum) would
// move if silent sources ended where they fell silent. It is infinite on a side on which they have no limit.
type Narrowing struct {
	LowerRises Float `json:"lower_rises"`
	UpperFalls Float `json:"upper_falls"`
}

// SilentSource is a source of which nothing is known from Since on.
type SilentSource struct {
	Machine string `json:"machine"`
	// Target is that of a [Report].
	Target string `json:"target,omitempty"`
	Site   string `json:"site"`
	// Labels are those of its group.
	Labels map[string]string `json:"labels"`
	Since  int64             `json:"since"`
	Narrowing
}
