package wire

import (
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// TargetPrefix begins the name of each stream that is a target, and of no other.
const TargetPrefix = "target/"

// IsTarget tells whether a stream's name is that of a target.
func IsTarget(name string) bool { return strings.HasPrefix(name, TargetPrefix) }

// TargetFeatures is the least [Times.Features] with which an archive takes targets.
const TargetFeatures = 3

// Rule is [scrape.Rule].
type Rule = scrape.Rule

// Target makes a stream one whose readings are scrapes. In a declaration, an omitted field stays as it is, or in
// a new term carries over.
type Target struct {
	// Labels, such as job and instance, are fixed for all its series in a term.
	Labels map[string]string `json:"labels,omitzero"`
	// Profile says which metrics it may give. Within a term its limits may widen, and nothing else may change.
	Profile []Rule `json:"profile,omitempty"`
	// Aside keeps it out of all questions. It then only stores samples, such as those of scrapes that were not whole.
	Aside bool `json:"aside,omitzero"`
	// Quota takes the place of [DefaultQuota], and frees it from [SiteQuota]. It needs [Declaration.Backdate], and only grows.
	Quota int `json:"quota,omitzero"`
	// LeftOut has the metrics of its profile for which a stream of the machine answers in this term. The archive sets it.
	LeftOut []string `json:"left_out,omitempty"`
	// Broken has, by metric, the limits that a scrape has broken. They are infinite for the rest of the term. The
	// empty name stands for every metric. The archive sets it, and a declaration can only add to it.
	Broken map[string][]string `json:"broken,omitempty"`
}

// SelectsAs tells whether two listed targets have the same labels, and allow the same metrics. Only then does a scrape mean
// the same in both. Either may be nil.
func (t *Target) SelectsAs(other *Target) bool {
	if t == nil || other == nil {
		return t == other
	}
	return maps.Equal(t.Labels, other.Labels) && slices.EqualFunc(t.Profile, other.Profile, func(a, b Rule) bool { return a.AllowsAs(b) })
}

// AnswersAs tells whether they also leave the same metrics out, so that their terms could be one.
func (t *Target) AnswersAs(other *Target) bool {
	return t.SelectsAs(other) && (t == nil || slices.Equal(t.LeftOut, other.LeftOut))
}

// Quotas of series.
const (
	// DefaultQuota is the most samples in a scrape. In a UTC day a target may have DailyQuotas times as many series.
	DefaultQuota = 20_000
	DailyQuotas  = 10
	// SiteQuota is the most series of a site in a UTC day.
	SiteQuota = 10_000_000
)

// CodeQuota is the code of a [Refusal] for a run with too many series. The producer should keep it, and send it again
// once an administrator has raised [Target.Quota].
const CodeQuota = "quota"
