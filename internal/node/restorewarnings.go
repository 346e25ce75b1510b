package node

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// restoreWarnings says which questions are refused for the sake of a restore, and how to end that.
func restoreWarnings(c *wire.Cluster) (warnings []string) {
	if len(c.Unconfirmed) > 0 {
		warnings = append(warnings, "questions are refused since this archive has taken the place of another; finish any restore, "+
			"declare again what no backup has, and run lacuna machines vouch")
	} else if c.Unheard > 0 {
		warnings = append(warnings, fmt.Sprintf("the agents or relays of %d restored machines have not connected, so questions by labels "+
			"about the time since the backup are refused; see lacuna machines vouch --unheard '*'", c.Unheard))
	}
	sites := map[string][]string{}
	for _, w := range c.Waits {
		sites[w.Archive] = append(sites[w.Archive], w.Site)
	}
	for _, archive := range slices.Sorted(maps.Keys(sites)) {
		where := fmt.Sprintf("site %q", sites[archive][0])
		if more := len(sites[archive]) - 1; more > 0 {
			where += fmt.Sprintf(" and %d more", more)
		}
		warnings = append(warnings, fmt.Sprintf("producers of %s have fed archive %s, and wait, so totals with them are refused; %s",
			where, archive, wire.Wait{Archive: archive}.Mend()))
	}
	if len(c.Refused) > 0 {
		r := &c.Refused[0]
		warnings = append(warnings, fmt.Sprintf("declarations were refused at a limit, as at site %q, so totals with them are refused too; %s", r.Site, r.Mend()))
	}
	return warnings
}
