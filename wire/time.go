package wire

import (
	"net/url"
	"strconv"
	"strings"
)

// Times is the reply to GET /v1/time.
type Times struct {
	// Now is the time by the nodes' clocks.
	Now int64 `json:"now"`
	// Witnessed says that a time service, or the clocks of most sites, agree with Now. A producer whose clock differs then goes by Now.
	Witnessed bool `json:"witnessed,omitzero"`
	// Horizon is the beginning of the oldest kept day; zero if nothing expires.
	Horizon  int64    `json:"horizon,omitempty"`
	Horizons Horizons `json:"horizons,omitempty"`
	// Archive is the archive's id. One that was founded anew has another, also if it holds a backup of the first.
	Archive string `json:"archive,omitempty"`
	// Features is the set of features that is on. Nodes that know no more than the second do not say.
	Features int `json:"features,omitzero"`
	// Backdating is how far back a write token may date its sites' starts, terms and streams.
	Backdating Duration `json:"backdating,omitzero"`
}

// DatedFeatures is the least [Times.Features] with which an archive lets a write token date its sites' past.
const DatedFeatures = 5

// Horizons has the beginning of the oldest kept day, by their name, of the streams for which that is after the cluster's.
type Horizons map[string]int64

// HorizonOf returns the beginning of the oldest kept day of the streams with some name.
func (t *Times) HorizonOf(name string) int64 { return max(t.Horizon, t.Horizons[name]) }

// HorizonOf is [Times.HorizonOf].
func (c *Cluster) HorizonOf(name string) int64 { return max(c.Horizon, c.Horizons[name]) }

const (
	// SoonAfter is how far ahead a fact may lie and still pass for one of the present, in milliseconds. Clocks differ.
	SoonAfter = int64(5 * Second)
	// PlannedAhead is how far ahead an end may lie, and a start or a since that an administrator gives, in milliseconds.
	PlannedAhead = int64(90 * Day)
)

// ClockHeader tells what a producer's clock shows, and the producer's site. The acknowledgement of a write that has it
// has it too, with only the archive's time.
const ClockHeader = "Lacuna-Clock"

// FormatClock returns the value of a [ClockHeader].
func FormatClock(now int64, site string) string {
	return strconv.FormatInt(now, 10) + " " + url.PathEscape(site)
}

// ParseClock reads the value of a [ClockHeader].
func ParseClock(value string) (now int64, site string, ok bool) {
	digits, escaped, _ := strings.Cut(value, " ")
	now, err := strconv.ParseInt(digits, 10, 64)
	site, malformed := url.PathUnescape(escaped)
	return now, site, err == nil && malformed == nil && site != "" && now >= 0 && now <= MaxTime
}
