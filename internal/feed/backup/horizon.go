package backup

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// An archive can add earlier days only until its first machine is declared. So a restore that would leave out history
// stops before it declares any.

// freshFor is the age up to which a backup loses, without a stop, the days that its own archive would have dropped since.
const freshFor = 7 * model.Day

// CutError refuses a restore that the archive's horizon would cut. Nothing has been changed.
type CutError struct {
	// Metric is set if its own retention is the cause, and not the cluster's.
	Metric string
	// From is where the backup's history begins, and Horizon where the archive's does.
	From, Horizon int64
}

func (e *CutError) Error() string {
	of := ""
	if e.Metric != "" {
		of = " of " + e.Metric
	}
	return fmt.Sprintf("the backup reaches back to %s, and this archive keeps nothing%s before %s", spellTime(e.From), of, spellTime(e.Horizon))
}

// checkKept returns a [CutError] unless a cluster keeps all the time of a backup's machines. The backup's own archive has
// let its early days go already.
func (o Options) checkKept(cluster *client.Cluster, header *Header, entries []client.Machine) error {
	if o.SkipExpired || header.archive() == cluster.Lineage.ID {
		return nil
	}
	var aged int64
	if now := time.Now().UnixMilli(); header.Began < now && now < header.Began+freshFor {
		aged = model.Floor(now, model.Day) - model.Floor(header.Began-model.Hour, model.Day) // a horizon moves a little after midnight
	}
	earliest := map[string]int64{}
	for name, l := range livesOf(entries) {
		own := max(header.backup().Horizon, header.Horizons[name.metric])
		from, horizon := max(l.begin, own), cluster.HorizonOf(name.metric)
		if known, seen := earliest[name.metric]; from < min(l.end, horizon) && horizon > own+aged && (!seen || from < known) {
			earliest[name.metric] = from
		}
	}
	var cut *CutError
	for _, metric := range slices.Sorted(maps.Keys(earliest)) {
		if cut != nil && cut.From <= earliest[metric] {
			continue
		}
		cut = &CutError{From: earliest[metric], Horizon: cluster.HorizonOf(metric)}
		if cut.Horizon > cluster.Horizon {
			cut.Metric = metric
		}
	}
	if cut == nil {
		return nil
	}
	return cut
}

// CheckKept returns the [CutError] that a restore of a file would. It is for those who restore several backups in turn.
func (o Options) CheckKept(cluster *client.Cluster, in io.Reader) error {
	file, err := newFileReader(in)
	if err != nil {
		return err
	}
	entries, _, err := readMachines(file)
	if err != nil {
		return err
	}
	return o.checkKept(cluster, &file.header, entries)
}

// CheckNightKept is [Options.CheckKept] for a night.
func (o Options) CheckNightKept(ctx context.Context, cluster *client.Cluster, shelf Shelf, night Night) error {
	opened, err := shelf.openMachines(ctx, night)
	if err != nil {
		return err
	}
	return o.checkKept(cluster, &opened.contents.Header, opened.entries)
}
