package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/wire"
)

// copyingPatience lets a backup or restore outlast a restart of several nodes.
const copyingPatience = 5 * time.Minute

type backupCmd struct {
	File       string `arg:"" name:"place" help:"A folder or s3://BUCKET/PREFIX, which gets a night: what has changed since the last. A new folder ends with a slash. Or a file to write, or - for standard output."`
	Overwrite  bool   `help:"Replace the file if it exists, once the new backup is whole."`
	WithTokens bool   `help:"Include the tokens' hashes, so that their secrets can work after a restore. This needs an admin token."`
	Repair     bool   `help:"Read all of the last night first, and copy again what is missing or damaged, or differs from the archive."`
	s3Flags
	Connection
}

func (c *backupCmd) Run(ctx context.Context, console *Console) error {
	nightly := isShelf(c.File)
	switch {
	case nightly && c.Overwrite:
		return usageError(fmt.Errorf("%s is no file, and a night replaces nothing: leave out --overwrite", c.File))
	case !nightly && c.Repair:
		return usageError(errors.New("--repair is for the nights in a folder or a bucket: a file is always written whole"))
	}
	if info, err := os.Lstat(c.File); !nightly && c.File != "-" && err == nil {
		if !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file: name a file, or - for standard output", c.File)
		} else if !c.Overwrite {
			return fmt.Errorf("%s exists: choose another name, or add --overwrite", c.File)
		}
	}
	if c.File == "-" && isTerminal(console.Out) {
		return usageError(errors.New("a backup is not text: redirect the output, or name a file"))
	}
	archive, err := c.changer(ctx, copyingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	if err := c.checkOneArchive(ctx); err != nil {
		return err
	}
	copier := backup.Copier{Tokens: c.WithTokens, Repair: c.Repair}
	if nightly {
		return c.addNight(ctx, copier, archive, console)
	}

	var totals backup.Totals
	write := func(out io.Writer) (err error) {
		buffered := bufio.NewWriterSize(out, 1<<20)
		if totals, err = copier.Write(ctx, archive, buffered, sourceProgress(console, "Backing up")); err != nil {
			return err
		}
		return buffered.Flush()
	}
	if c.File == "-" {
		err = write(console.Out)
	} else {
		err = writeWhole(ctx, archive, c.File, write)
	}
	if err != nil {
		return err
	}
	noteBackup(ctx, archive, console)
	_, err = fmt.Fprintf(console.Err, "Backed up %s.\n", describeTotals(totals))
	return err
}

func (c *backupCmd) addNight(ctx context.Context, copier backup.Copier, archive *client.Client, console *Console) error {
	shelf, err := c.openShelf(c.File)
	if err != nil {
		return err
	}
	night, err := copier.WriteNight(ctx, archive, shelf, sourceProgress(console, "Backing up"))
	if errors.Is(err, backup.ErrOtherShelf) {
		return fmt.Errorf("%s: %w: check --url, restore from there first, or choose another place", c.File, err)
	} else if err != nil {
		return fmt.Errorf("backing up to %s: %w", c.File, err)
	}
	for _, name := range slices.Sorted(slices.Values(slices.Concat(night.Damaged, night.Mended))) {
		fmt.Fprintf(console.Err, "MENDED %s, which was damaged or missing. Check the disk, and run lacuna backups verify.\n", name)
	}
	noteBackup(ctx, archive, console)
	_, err = fmt.Fprintf(console.Err, "Backed up night %s: %s. It added %s, and needs %s in all.\n",
		night.Name, describeNight(night), humanize.Bytes(uint64(night.Added)), humanize.Bytes(uint64(night.Bytes)))
	return err
}

// noteBackup tells the archive of a finished backup, which is sound whether or not the archive hears that.
func noteBackup(ctx context.Context, archive *client.Client, console *Console) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	err := archive.NoteBackup(ctx)
	if err != nil && !client.HasCode(err, client.CodeNotFound) {
		fmt.Fprintf(console.Err, "The archive has not heard of this backup, so its alert may fire: %s\n", printable(err.Error()))
	}
}

// checkOneArchive refuses addresses at which different archives answer. One that is down has no say.
func (c *Connection) checkOneArchive(ctx context.Context) error {
	cfg, err := c.Config()
	if err != nil || len(cfg.URLs) == 1 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	ids := make([]string, len(cfg.URLs))
	var asking sync.WaitGroup
	for i := range ids {
		one := cfg
		one.URLs = cfg.URLs[i : i+1]
		node, err := client.New(one)
		if err != nil {
			return err
		}
		asking.Go(func() {
			defer node.Close()
			var times wire.Times
			if node.Call(ctx, http.MethodGet, "/v1/time", nil, nil, &times) == nil {
				ids[i] = times.Archive
			}
		})
	}
	asking.Wait()
	if slices.Sort(ids); len(slices.Compact(slices.DeleteFunc(ids, func(id string) bool { return id == "" }))) > 1 {
		return errors.New("the nodes of --url are of different archives: name those of one")
	}
	return nil
}

// checkReplaces refuses to put a backup in the place of one whose archive it knows nothing of. That may be all that is
// left of a lost cluster, whose address a new one has taken. Nor may the old file have anything that the new one lacks.
func checkReplaces(ctx context.Context, fresh io.ReaderAt, name string, cluster *client.Cluster) error {
	file, err := os.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	header, err := backup.ReadHeader(io.NewSectionReader(fresh, 0, math.MaxInt64))
	switch old, unreadable := backup.ReadHeader(file); {
	case err != nil:
		return err
	case unreadable == nil && !header.Continues(&old, cluster.Lineage):
		return fmt.Errorf("%s is a backup of another archive, which was not restored into this one: "+
			"check --url, choose another name, or remove it", name)
	case len(cluster.Unconfirmed) > 0 && old.Machines > 0 && !header.SameArchive(&old):
		return fmt.Errorf("%s is a backup of another archive, and nobody has vouched for the restore into this one: "+
			"finish that and run lacuna machines vouch, or choose another name", name)
	}
	err = backup.CheckReplaces(ctx, io.NewSectionReader(file, 0, math.MaxInt64), fresh)
	if errors.As(err, new(*backup.Lack)) {
		return fmt.Errorf("%s has %s, which the archive lacks: restore it first, choose another name, or remove it", name, printable(err.Error()))
	}
	return err
}

// writeWhole makes a backup appear under its name only once it is whole and durable.
func writeWhole(ctx context.Context, archive *client.Client, name string, write func(io.Writer) error) error {
	before, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(name, renameio.WithTempDir(filepath.Dir(name)), renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", name, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	if err := checkReplaces(ctx, file, name, before); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return vfs.OS.SyncDir(filepath.Dir(name))
}

func describeTotals(t backup.Totals) string {
	return plural(t.Readings, "reading") + " and " + plural(t.Holes, "hole") + " of " + plural(t.Sources, "source")
}

// sourceProgress draws a bar on a terminal. Elsewhere it writes a line every ten seconds.
func sourceProgress(console *Console, what string) backup.Progress {
	var bar *progressbar.ProgressBar
	logged := time.Now()
	return func(done, total int64) {
		if !isTerminal(console.Err) {
			if time.Since(logged) >= 10*time.Second {
				logged = time.Now()
				fmt.Fprintf(console.Err, "%s: %d of %d sources\n", what, done, total)
			}
			return
		}
		if bar == nil {
			bar = progressbar.NewOptions64(max(total, 1), progressbar.OptionSetWriter(console.Err), progressbar.OptionSetDescription(what),
				progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
		}
		_ = bar.Set64(done)
	}
}
