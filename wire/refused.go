package wire

import "strings"

// RefusedFeatures is the least [Times.Features] with which an archive takes a [Refused].
const RefusedFeatures = 4

// MaxRefusedMetrics is the most that a [Refused] may name.
const MaxRefusedMetrics = 16

// Refused says that a producer has readings which the archive has refused to declare, at one of its limits. Questions that
// they could change are refused too. It counts towards no quota.
type Refused struct {
	Site string `json:"site"`
	// By is the producer's name for itself. Its next entry replaces this one. An entry without a name stands for those
	// for which the site had no more room.
	By string `json:"by,omitempty"`
	// Machine is set if the readings are all of one.
	Machine string `json:"machine,omitempty"`
	// Metrics has their names. One that ends in "*" stands for all that begin like it. An entry without any ends the producer's
	// last, or if it has no By and is backdated, all those of its site.
	Metrics []string `json:"metrics,omitempty"`
	// To is zero while more are taken.
	From int64 `json:"from,omitzero"`
	To   int64 `json:"to,omitzero"`
}

// RefusedMachine returns the machine that stands for all that a site could not declare, in answers about other sites too.
func RefusedMachine(site string) string { return "refused@" + site }

// Has tells whether some of the readings may be of a metric.
func (r *Refused) Has(metric string) bool {
	for _, name := range r.Metrics {
		if prefix, isPrefix := strings.CutSuffix(name, "*"); name == metric || isPrefix && strings.HasPrefix(metric, prefix) {
			return true
		}
	}
	return false
}

// Mend says what ends it.
func (r *Refused) Mend() string {
	return "do what the producer's log says, such as declaring the machine with an administrator's token. " +
		"If that producer is gone, run lacuna machines vouch --refused-at SITE"
}
