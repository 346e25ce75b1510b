package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/backup"
)

// verifiedNights returns the chosen nights of a place, once every byte of them has been read.
func (c *restoreCmd) verifiedNights(ctx context.Context, place string, console *Console) (files []backupFile, _ error) {
	shelf, all, err := (&shelfArgument{place, c.s3Flags}).read(ctx)
	if err != nil {
		return nil, err
	}
	nights := make([]backup.Night, len(c.Night))
	for i := 0; i < len(nights) && err == nil; i++ {
		nights[i], err = all.Pick(c.Night[i])
	}
	if len(nights) == 0 {
		nights, err = c.lastNights(ctx, shelf, all, console)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", place, err)
	}
	for _, night := range nights {
		file := backupFile{name: night.Name, began: night.Began, shelf: shelf, night: &night}
		for _, other := range nights { // an archive is newer than one that was restored into it, even if that has run on
			if slices.Contains(night.Archives[1:], other.Archives[0]) {
				file.began = max(file.began, other.Began+int64(len(night.Archives)))
			}
		}
		files = append(files, file)
	}
	if c.Check {
		return files, verifyNights(ctx, shelf, nights, console.Out)
	}
	_, err = reportLost(ctx, shelf, nights, console.Out)
	return files, err
}

// namedObjects is how many lost objects an error lists.
const namedObjects = 20

// lostError ends a restore that has taken all but some lost objects.
func lostError(lost []string) error {
	n := len(lost)
	if n > namedObjects {
		lost = append(lost[:namedObjects], fmt.Sprintf("and %d more, which are listed above", n-namedObjects))
	}
	return fmt.Errorf("all is restored but for %s, whose readings are holes now:\n  %s\n"+
		"To fill those, put sound copies in their places and restore again, or restore another backup too, as with --night. Otherwise go on as usual",
		plural(n, "lost object"), strings.Join(lost, "\n  "))
}

// lastNights returns the last night, and the earlier ones that have what its archive has lost or was yet to be given.
func (c *restoreCmd) lastNights(ctx context.Context, shelf backup.Shelf, all backup.Nights, console *Console) ([]backup.Night, error) {
	last, err := all.Pick("")
	if err != nil {
		return nil, err
	}
	needed, err := shelf.Unsurpassed(ctx, all)
	if err != nil {
		return nil, fmt.Errorf("%w. To restore the last night alone, add --night %s", err, last.Name)
	}
	for _, damage := range all.Unreadable {
		fmt.Fprintf(console.Out, "LEFT OUT an earlier night, which cannot be compared with the last: %v.\n", damage)
	}
	var into string
	if len(needed) > 0 && !c.Check {
		if into, err = c.archiveID(ctx); err != nil {
			return nil, err
		}
	}
	nights := []backup.Night{last}
	for _, n := range needed {
		if belongsWith(n.Night, last, into) {
			nights = append(nights, n.Night)
			fmt.Fprintf(console.Out, "Night %s is needed too, since the last %s.\n", n.Name, printable(n.Why))
		} else if last.Unvouched && slices.Contains(last.Archives[1:], n.Archives[0]) {
			return nil, fmt.Errorf("the last night is of an unfinished restore of another backup than night %s, and %s. To restore both, "+
				"add --night %s --night %[1]s. Otherwise give only the one that you want", n.Name, printable(n.Why), last.Name)
		} else {
			fmt.Fprintf(console.Out, "LEFT OUT night %s, which may have been given up on purpose: the last %s. To restore both, add --night %s --night %[1]s.\n",
				n.Name, printable(n.Why), last.Name)
		}
	}
	return nights, nil
}

// belongsWith tells whether an earlier night is restored with the last, into some archive. A rollback without --trust-disk,
// or a restore of an older night, may have been meant to undo what this one has.
func belongsWith(night, last backup.Night, into string) bool {
	switch own := night.Archives[0]; {
	case own == last.Archives[0]:
		return own == into || night.Series != last.Series || night.Series == ""
	case slices.Contains(last.Archives, own):
		return night.Began == last.Restored[own] || last.Unvouched && last.Restored[own] == 0
	}
	return slices.Contains(night.Archives, last.Archives[0]) && into != last.Archives[0]
}

func (c *restoreCmd) archiveID(ctx context.Context) (string, error) {
	archive, err := c.changer(ctx, copyingPatience)
	if err != nil {
		return "", err
	}
	defer archive.Close()
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return "", err
	}
	return cluster.Lineage.ID, nil
}
