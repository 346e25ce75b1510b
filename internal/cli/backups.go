package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/lacuna-archive/lacuna/internal/feed/backup"
)

type backupsCmd struct {
	List   backupsListCmd   `cmd:"" help:"List the nights."`
	Verify backupsVerifyCmd `cmd:"" help:"Read every object of the nights, and name those that are missing or damaged."`
	Prune  backupsPruneCmd  `cmd:"" help:"Remove old nights, and all that the others do not need."`
}

type shelfArgument struct {
	Place string `arg:"" help:"The folder, or s3://BUCKET/PREFIX."`
	s3Flags
}

func (c *shelfArgument) read(ctx context.Context) (backup.Shelf, backup.Nights, error) {
	shelf, err := c.openShelf(c.Place)
	if err != nil {
		return shelf, backup.Nights{}, err
	}
	all, err := shelf.Nights(ctx)
	if err != nil {
		return shelf, all, fmt.Errorf("%s: %w", c.Place, err)
	} else if len(all.Finished)+len(all.Unreadable)+len(all.Unfinished) == 0 {
		return shelf, all, fmt.Errorf("%s has no backups: give a place that lacuna backup wrote to", c.Place)
	}
	return shelf, all, nil
}

type backupsListCmd struct {
	shelfArgument
	formatFlag
}

func (c *backupsListCmd) Run(ctx context.Context, console *Console) error {
	_, all, err := c.read(ctx)
	if err != nil {
		return err
	}
	for _, name := range all.Unfinished {
		fmt.Fprintf(console.Err, "Backup %s is running, or was killed.\n", name)
	}
	if c.Format == formatJSON {
		return errors.Join(writeJSON(console.Out, map[string]any{"nights": append([]backup.Night{}, all.Finished...)}), unreadable(all))
	}
	s := newSheet(console.Out, c.Format, "night", "archive", "machines", "readings", "tokens", "size", "added")
	for _, n := range all.Finished {
		s.row(n.Name, s.text(n.Archives[0]), itoa(n.Machines), itoa(n.Readings), itoa(int64(n.Tokens)), s.size(n.Bytes), s.size(n.Added))
	}
	return errors.Join(s.flush(), unreadable(all))
}

func unreadable(all backup.Nights) (err error) {
	for _, damage := range all.Unreadable {
		err = errors.Join(err, damage)
	}
	return err
}

type backupsVerifyCmd struct {
	shelfArgument
	Night string `placeholder:"NAME" help:"Only the last night whose name begins like this, such as 2027-01-05."`
}

func (c *backupsVerifyCmd) Run(ctx context.Context, console *Console) error {
	shelf, all, err := c.read(ctx)
	if err != nil {
		return err
	}
	if c.Night != "" || len(all.Finished) == 0 {
		night, err := all.Pick(c.Night)
		if err != nil {
			return fmt.Errorf("%s: %w", c.Place, err)
		}
		all = backup.Nights{Finished: []backup.Night{night}}
	}
	return errors.Join(verifyNights(ctx, shelf, all.Finished, console.Out), unreadable(all))
}

// verifyNights fails if any object of some nights is lost, even one that has a second copy.
func verifyNights(ctx context.Context, shelf backup.Shelf, nights []backup.Night, out io.Writer) error {
	broken, err := reportLost(ctx, shelf, nights, out)
	if err != nil {
		return err
	}
	worn, err := shelf.Worn(ctx, nights)
	for _, damage := range worn {
		fmt.Fprintf(out, "%v, but its second copy is sound.\n", damage)
	}
	switch {
	case broken > 0:
		return fmt.Errorf("%s cannot be restored whole: put copies of the lost objects in their places, or choose another with --night. "+
			"While the archive runs, lacuna backup --repair makes a whole one", plural(broken, "night"))
	case len(worn) > 0:
		return fmt.Errorf("no reading is lost, but %s must be replaced: check the disk, and run lacuna backup --repair, "+
			"which mends the last night. A prune clears the others away", plural(len(worn), "object"))
	}
	return err
}

// reportLost says of each night whether it is whole, and names each lost object once. It returns how many nights are not whole.
func reportLost(ctx context.Context, shelf backup.Shelf, nights []backup.Night, out io.Writer) (broken int, _ error) {
	verifier, named := shelf.Verifier(), map[string]bool{}
	for _, night := range nights {
		lost, err := verifier.Lost(ctx, night)
		if err != nil {
			return 0, err
		} else if len(lost) == 0 {
			fmt.Fprintf(out, "Night %s is whole: %s.\n", night.Name, describeNight(night))
			continue
		}
		broken++
		fmt.Fprintf(out, "Night %s has LOST %s.\n", night.Name, plural(len(lost), "object"))
		for _, damage := range slices.DeleteFunc(lost, func(d *backup.Damage) bool { return named[d.Object] }) {
			named[damage.Object] = true
			fmt.Fprintf(out, "  %v\n", damage)
		}
	}
	return broken, nil
}

type backupsPruneCmd struct {
	shelfArgument
	KeepLast    uint16   `placeholder:"N" help:"Keep the last N nights."`
	KeepDaily   uint16   `placeholder:"N" help:"Keep the last night of each of the last N UTC days that have one."`
	KeepMonthly uint16   `placeholder:"N" help:"The same for months."`
	Drop        []string `placeholder:"NAME" help:"Remove this night or unfinished backup. Without a --keep flag, all other nights stay."`
	Yes         bool     `help:"Remove them. Without this, they are only shown."`
}

func (c *backupsPruneCmd) Run(ctx context.Context, console *Console) error {
	if max(c.KeepLast, c.KeepDaily, c.KeepMonthly) == 0 && len(c.Drop) == 0 {
		return usageError(errors.New("say which nights to keep, as in --keep-daily 14 --keep-monthly 12"))
	}
	shelf, err := c.openShelf(c.Place)
	if err != nil {
		return err
	}
	policy := backup.Policy{Last: int(c.KeepLast), Daily: int(c.KeepDaily), Monthly: int(c.KeepMonthly), Drop: c.Drop}
	pruned, err := shelf.Prune(ctx, policy, !c.Yes)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Place, err)
	}
	removed, kept := "Removed", "kept"
	if !c.Yes {
		removed, kept = "Would remove", "keep"
	}
	for _, night := range pruned.Needed {
		fmt.Fprintf(console.Out, "KEPT %s, since no later night can replace it: the last %s. To let it go, restore it or run lacuna backup --repair, "+
			"and back up again. To give it up, add --drop %[1]s.\n", night.Name, printable(night.Why))
	}
	for _, name := range pruned.Removed {
		fmt.Fprintf(console.Out, "%s %s.\n", removed, name)
	}
	fmt.Fprintf(console.Out, "%s %s in %s, and %s %s.\n",
		removed, humanize.Bytes(uint64(pruned.Bytes)), plural(pruned.Objects, "object"), kept, plural(len(pruned.Kept), "night"))
	if !c.Yes && (len(pruned.Removed) > 0 || pruned.Objects > 0) {
		return usageError(errors.New("nothing is removed yet: add --yes to go ahead"))
	}
	return nil
}
