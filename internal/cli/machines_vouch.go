package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

type machinesVouchCmd struct {
	From        string   `placeholder:"TIME" help:"Vouch for all time since this one, also for days that no backup reached. 0 is all time, and now the present alone."`
	NoRestoreOf []string `placeholder:"ARCHIVE" help:"Say instead that no backup of the archive with this id will be restored, so that its agents and relays stop waiting."`
	RefusedAt   string   `placeholder:"SITE" help:"Say instead that totals need none of the readings whose declarations were refused at this site."`
	Unheard     []string `placeholder:"NAME" sep:"none" help:"Say instead that this restored machine has the right labels, although its agent or relay has not connected. '*' stands for all such."`
	Yes         bool     `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesVouchCmd) Run(ctx context.Context, console *Console) error {
	if len(c.Unheard) > 0 {
		return c.endUnheard(ctx, console)
	}
	if c.RefusedAt != "" {
		return c.endRefused(ctx, console)
	}
	if len(c.NoRestoreOf) > 0 {
		return c.endWaits(ctx, console)
	}
	var from int64
	if c.From != "" {
		var err error
		if from, err = parseTime(c.From, time.Now()); err != nil {
			return usageError(fmt.Errorf("--from: %w", err))
		}
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	d := client.Declaration{Backdate: true, Machines: []client.Machine{}}
	for _, span := range cluster.Forgotten {
		if c.From == "" && span.To == wire.MaxTime {
			return errors.New("a restore has yet to declare some of its machines: run it again. " +
				"If its backup is lost, give --from")
		}
		if span.From = max(span.From, from); c.From != "" && span.From < span.To {
			d.Restored = append(d.Restored, span)
			fmt.Fprintf(console.Out, "No backup knew the machines of %s.\n", describeSpan(span))
		}
	}
	for _, span := range cluster.Unconfirmed {
		if span.From = max(span.From, from); span.From < span.To {
			d.Confirmed = append(d.Confirmed, span)
			fmt.Fprintf(console.Out, "The backups may lack machines and retractions of %s.\n", describeSpan(span))
		}
	}
	switch {
	case len(d.Restored)+len(d.Confirmed) == 0 && c.From == "" && len(cluster.Forgotten) > 0:
		_, err := fmt.Fprintln(console.Out, "Only days that no backup reached are unknown. To vouch for those, give --from.")
		return err
	case len(d.Restored)+len(d.Confirmed) == 0:
		fmt.Fprintln(console.Out, "Nothing to vouch for: no restore has left that time unknown.")
		writeWaits(console.Out, cluster)
		return nil
	case !c.Yes:
		return usageError(errors.New("nothing is changed yet. Answers will assume that every machine that ran then is declared, " +
			"with the right site and labels, and that every false reading is retracted. " +
			"An agent or relay that has not connected since the restore may know better. This cannot be undone: add --yes to go ahead"))
	}
	if _, err := archive.Declare(ctx, d); err != nil {
		return err
	}
	if cluster, err = archive.CurrentCluster(ctx); err != nil {
		return err
	}
	fmt.Fprintln(console.Out, "Vouched for.")
	writeDoubts(console.Out, cluster)
	return nil
}

// endWaits lets the producers of other archives declare their machines without a restore.
func (c *machinesVouchCmd) endWaits(ctx context.Context, console *Console) error {
	if c.From != "" {
		return usageError(errors.New("--from and --no-restore-of say different things: give them in two commands"))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	for _, id := range c.NoRestoreOf {
		sites := len(slices.DeleteFunc(slices.Clone(cluster.Waits), func(w wire.Wait) bool { return w.Archive != id }))
		fmt.Fprintf(console.Out, "Producers of %s wait for a restore of archive %s.\n", plural(sites, "site"), printable(id))
	}
	if !c.Yes {
		return usageError(errors.New("nothing is changed yet. They will declare their machines anew, and all questions " +
			"are refused until you vouch that they have. This cannot be undone: add --yes to go ahead"))
	}
	if _, err := archive.Declare(ctx, client.Declaration{Backdate: true, Machines: []client.Machine{}, NoRestoreOf: c.NoRestoreOf}); err != nil {
		return err
	}
	if cluster, err = archive.CurrentCluster(ctx); err != nil {
		return err
	}
	fmt.Fprintln(console.Out, "Nobody waits for that any more.")
	writeDoubts(console.Out, cluster)
	return nil
}

// endRefused lets questions be answered without the readings that a site's producers could not declare.
func (c *machinesVouchCmd) endRefused(ctx context.Context, console *Console) error {
	if c.From != "" || len(c.NoRestoreOf) > 0 {
		return usageError(errors.New("--refused-at goes without --from and --no-restore-of: give them in two commands"))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	refused := slices.DeleteFunc(cluster.Refused, func(r wire.Refused) bool { return r.Site != c.RefusedAt })
	for _, r := range refused {
		fmt.Fprintf(console.Out, "Refused: %s of %s, for %s.\n", printable(strings.Join(r.Metrics, " ")),
			printable(cmp.Or(r.Machine, "several machines")), describeSpan(wire.Span{From: r.From, To: cmp.Or(r.To, wire.MaxTime)}))
	}
	switch {
	case len(refused) == 0:
		_, err := fmt.Fprintln(console.Out, "Nothing to vouch for: no producer of that site has told of a refusal.")
		return err
	case !c.Yes:
		return usageError(errors.New("nothing is changed yet. Totals will be complete without those readings, " +
			"until a producer that still has them says so again: add --yes to go ahead"))
	}
	if _, err := archive.Declare(ctx, client.Declaration{Backdate: true, Machines: []client.Machine{}, Refused: &wire.Refused{Site: c.RefusedAt}}); err != nil {
		return err
	}
	_, err = fmt.Fprintln(console.Out, "Vouched for.")
	return err
}

// endUnheard lets questions go by the labels that machines had in a restored backup.
func (c *machinesVouchCmd) endUnheard(ctx context.Context, console *Console) error {
	if c.From != "" || len(c.NoRestoreOf) > 0 || c.RefusedAt != "" {
		return usageError(errors.New("--unheard goes without --from, --no-restore-of and --refused-at: give them in two commands"))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	listing, err := archive.Machines(ctx, "")
	if err != nil {
		return err
	}
	var heard []client.Machine
	for _, m := range listing.Machines {
		isNamed := slices.Contains(c.Unheard, m.Name) || slices.Contains(c.Unheard, "*")
		if m.Unheard != nil && isNamed && (heard == nil || heard[len(heard)-1].Name != m.Name) {
			fmt.Fprintf(console.Out, "Not heard since %s: %s at %s.\n", clock(*m.Unheard), printable(m.Name), printable(m.Site))
			heard = append(heard, client.Machine{Name: m.Name, Unheard: new(int64)})
		}
	}
	switch {
	case heard == nil:
		_, err := fmt.Fprintln(console.Out, "Nothing to vouch for: no such machine waits for its agent or relay.")
		return err
	case !c.Yes:
		return usageError(errors.New("nothing is changed yet. Answers will go by the labels that these machines have here: " +
			"repeat any lacuna machines change since the backup, and add --yes to go ahead"))
	}
	const atOnce = 10_000
	for some := range slices.Chunk(heard, atOnce) {
		if _, err := archive.Declare(ctx, client.Declaration{Machines: some}); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintln(console.Out, "Vouched for.")
	return err
}

// writeWaits names the archives for whose restore producers wait.
func writeWaits(out io.Writer, cluster *client.Cluster) {
	named := map[string]bool{}
	for _, w := range cluster.Waits {
		if !named[w.Archive] {
			fmt.Fprintf(out, "Producers that have fed archive %s WAIT, and totals with their sites are refused: %s\n", w.Archive, w.Mend())
		}
		named[w.Archive] = true
	}
}

func describeSpan(s wire.Span) string {
	switch {
	case s.From == 0 && s.To == wire.MaxTime:
		return "any time"
	case s.From == 0:
		return "the time before " + clock(s.To)
	case s.To == wire.MaxTime:
		return "the time since " + clock(s.From)
	}
	return clock(s.From) + " to " + clock(s.To)
}
