package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
)

// namedLeftOvers is how many an error lists.
const namedLeftOvers = 10

// checkNothingLeftOver ends a restore. Whichever way its machines went in, the archive must now list all that the backup does.
func (r *restorer) checkNothingLeftOver(ctx context.Context) error {
	if err := r.list(ctx); err != nil {
		return err
	}
	cluster, err := r.client.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	var lost []string
	for _, name := range slices.Sorted(maps.Keys(r.listed)) {
		m := r.listed[name]
		homes := r.homes(m)
		for _, term := range m {
			homes = append(homes, r.names[termName{name, term.Term}])
		}
		slices.Sort(homes)
		var now [][]client.Machine
		for _, home := range slices.Compact(homes) {
			if known := r.target.machines[home]; known != nil {
				now = append(now, known)
			}
		}
		lost = append(lost, listings.Lost(m, now, listings.Known{From: cluster.HorizonOf, To: r.header.Began})...)
	}
	if more := len(lost) - namedLeftOvers; more > 0 {
		lost = append(lost[:namedLeftOvers], fmt.Sprintf("and %d more", more))
	}
	if len(lost) > 0 {
		return fmt.Errorf("%d readings are restored, but the archive has not taken %s: repeat that by hand, or restore into an empty archive",
			r.saved, strings.Join(lost, ", "))
	}
	return nil
}
