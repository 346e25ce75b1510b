package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/holds"
)

type machinesHoldCmd struct {
	Match       string          `placeholder:"MATCHERS" help:"Only these machines, such as '{site=\"ayr\"}'."`
	Metric      []string        `sep:"none" placeholder:"METRIC" help:"Only this metric. May be repeated."`
	Hold        client.Duration `placeholder:"DURATION" help:"How long a reading stands for a source's level (default: what fits each stream's stored readings)."`
	TrustPauses bool            `help:"Also give holds to streams that have pauses. Their machines then count as off in them."`
	Yes         bool            `help:"Make the change. Without this, it is only shown."`
	Connection
}

// machinesPerDeclaration keeps a request far below the archive's limit.
const machinesPerDeclaration = 5000

func (c *machinesHoldCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	listing, err := listMachines(ctx, archive, c.Match)
	if err != nil {
		return err
	}
	streams, err := holds.Lacking(listing.Machines, c.Metric, c.Hold)
	if err != nil {
		return usageError(err)
	}
	if len(streams) == 0 {
		_, err := fmt.Fprintln(console.Out, "Nothing to do: every selected stream has a hold.")
		return err
	}
	if c.Hold == 0 || !c.TrustPauses {
		fmt.Fprintf(console.Err, "reading the history of %s\n", plural(len(streams), "stream"))
		if err := holds.Survey(ctx, archive, c.Match, streams, time.Now().UnixMilli()); err != nil {
			return err
		}
	}
	planned := planOutput(console.Out, c.Yes && slices.ContainsFunc(streams, func(s *holds.Stream) bool { return c.obstacle(s) == "" }))
	if err := c.writePlan(planned, streams); err != nil {
		return err
	}
	streams = slices.DeleteFunc(streams, func(s *holds.Stream) bool { return c.obstacle(s) != "" })
	switch {
	case len(streams) == 0:
		return errors.New("no stream was given a hold")
	case !c.Yes:
		return usageError(errors.New("nothing is changed yet. A hold cannot be changed for the past once it is given, " +
			"and level answers about that past will differ: add --yes to go ahead"))
	}
	var version uint64
	for machines := range slices.Chunk(holds.Declarations(streams), machinesPerDeclaration) {
		if version, err = archive.Declare(ctx, client.Declaration{Backdate: true, Machines: machines}); err != nil {
			return err
		}
	}
	return planned.done("\nGave holds to %s in version %d of the inventory.\n", plural(len(streams), "stream"), version)
}

// Why a stream is left without a hold.
const (
	tooFewReadings = "too few readings"
	hasPauses      = "has pauses"
	oldAgent       = "old agent"
	unread         = "forgotten days"
)

func (c *machinesHoldCmd) obstacle(s *holds.Stream) string {
	switch {
	case s.Hold == 0:
		return tooFewReadings
	case s.Pauses > 0 && !c.TrustPauses:
		return hasPauses
	case s.OldAgent && !c.TrustPauses:
		return oldAgent
	case s.Unread && !c.TrustPauses:
		return unread
	}
	return ""
}

// writePlan prints a row for each set of streams that are treated alike.
func (c *machinesHoldCmd) writePlan(out io.Writer, streams []*holds.Stream) error {
	type kind struct {
		metric       string
		period, hold client.Duration
		obstacle     string
	}
	alike, left := map[kind][]*holds.Stream{}, map[string]int{}
	for _, s := range streams {
		k := kind{s.Metric, s.Period, s.Hold, c.obstacle(s)}
		alike[k] = append(alike[k], s)
		left[k.obstacle]++
	}
	sheet := newSheet(out, "", "metric", "period", "hold", "streams", "such as", "left out")
	for _, k := range slices.SortedFunc(maps.Keys(alike), func(a, b kind) int {
		return cmp.Or(cmp.Compare(a.metric, b.metric), cmp.Compare(a.period, b.period),
			cmp.Compare(a.hold, b.hold), cmp.Compare(a.obstacle, b.obstacle))
	}) {
		hold := k.hold.String()
		if k.hold == 0 {
			hold = ""
		}
		sheet.row(sheet.text(k.metric), k.period.String(), hold, itoa(int64(len(alike[k]))),
			sheet.text(alike[k][0].Machine), k.obstacle)
	}
	if err := sheet.flush(); err != nil {
		return err
	}
	if n := left[tooFewReadings]; n > 0 {
		fmt.Fprintf(out, "\nLeft out, with too few readings to show a pace: %s. Name a hold with --hold.\n",
			plural(n, "stream"))
	}
	if n := left[hasPauses]; n > 0 {
		fmt.Fprintf(out, "\nLeft out, with PAUSES longer than the hold: %s. With a hold, a machine counts as off "+
			"in a pause, but the first version's agent also claimed one whenever it was stopped while its machine "+
			"ran on. Without a hold, that time stays unknown. If the machines were off, add --trust-pauses.\n",
			plural(n, "stream"))
	}
	if n := left[unread]; n > 0 {
		fmt.Fprintf(out, "\nLeft out, as reaching into FORGOTTEN days, whose pauses cannot be read: %s. "+
			"Restore those days or run lacuna machines vouch first, or add --trust-pauses.\n", plural(n, "stream"))
	}
	if n := left[oldAgent]; n > 0 {
		fmt.Fprintf(out,
			"\nLeft out, as still fed by the first version's AGENT, which may yet claim a false pause: %s. "+
				"Upgrade the agent first. If no such agent feeds them, add --trust-pauses.\n",
			plural(n, "stream"))
	}
	return nil
}
