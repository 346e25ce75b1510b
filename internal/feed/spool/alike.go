package spool

import "github.com/lacuna-archive/lacuna/client"

// What history is copied into must be declared as a spool would, so that one can take it over.

// Paced returns the stream of a new source whose readings have no numbers.
func Paced(period, hold, pace client.Duration) client.Stream {
	return client.Stream{Period: period, Hold: holdFor(hold, period), Interval: intervalFor(pace, period)}
}

// NameAtSite returns the name of a machine whose own belongs to another site.
func NameAtSite(machine, site string) string { return siteName(machine, site) }
