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

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// copyingPatience lets a backup or restore outlast a restart of several nodes.
const copyingPatience = 5 * time.Minute

type backupCmd struct {
	File      string `arg:"" help:"The file to write, or - for standard output."`
	Overwrite bool   `help:"Replace the file if it exists, once the new backup is whole."`
	Connection
}

func (c *backupCmd) Run(ctx context.Context, console *Console) error {
	if info, err := os.Lstat(c.File); c.File != "-" && err == nil {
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

	var totals backup.Totals
	write := func(out io.Writer) (err error) {
		buffered := bufio.NewWriterSize(out, 1<<20)
		if totals, err = backup.Write(ctx, archive, buffered, sourceProgress(console, "Backing up")); err != nil {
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
	_, err = fmt.Fprintf(console.Err, "Backed up %s.\n", describeTotals(totals))
	return err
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
// left of a lost cluster, whose address a new one has taken. A restore of it may have stopped half way, until somebody vouches.
func checkReplaces(fresh io.ReaderAt, name string, cluster *client.Cluster) error {
	file, err := os.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	header, err := backup.ReadHeader(io.NewSectionReader(fresh, 0, math.MaxInt64))
	switch old, unreadable := backup.ReadHeader(file); {
	case err != nil || unreadable != nil:
		return err
	case !header.Continues(&old, cluster.Lineage):
		return fmt.Errorf("%s is a backup of another archive, which was not restored into this one: "+
			"check --url, choose another name, or remove it", name)
	case len(cluster.Unconfirmed) > 0 && old.Machines > 0 && !header.SameArchive(&old):
		return fmt.Errorf("%s is a backup of another archive, and nobody has vouched for the restore into this one: "+
			"finish that and run lacuna machines vouch, or choose another name", name)
	}
	return nil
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
	if err := checkReplaces(file, name, before); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return vfs.OS.SyncDir(filepath.Dir(name))
}

type restoreCmd struct {
	File        string `arg:"" help:"The backup to read, or - for standard input."`
	Check       bool   `help:"Only verify that the backup is whole. This needs no archive."`
	Merge       bool   `help:"Restore even into an archive that has machines already, such as those of its agents. This cannot be undone."`
	TrustPauses bool   `xor:"pauses" help:"Trust the pauses of streams that have a hold on one side only, or whose earlier terms had expired. Their machines then count as off."`
	DoubtPauses bool   `xor:"pauses" help:"Make the pauses unknown of streams whose earlier terms had expired, and may have had a longer hold."`
	Connection
}

func (c *restoreCmd) Run(ctx context.Context, console *Console) error {
	in, rereadable := console.In, false
	if c.File != "-" {
		file, err := os.Open(c.File)
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if info.IsDir() {
			return fmt.Errorf("%s is a folder: give a file that lacuna backup wrote", c.File)
		}
		if in, rereadable = file, info.Mode().IsRegular(); rereadable {
			in = io.NewSectionReader(file, 0, info.Size())
		}
	}
	// A damaged file is found before anything is changed, unless it comes down a pipe.
	if c.Check || rereadable {
		header, totals, err := backup.Check(in)
		if err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
		fmt.Fprintf(console.Out, "The backup of %s is whole: %s.\n", clock(header.Began), describeTotals(totals))
		if c.Check {
			return nil
		}
		if _, err := in.(io.Seeker).Seek(0, io.SeekStart); err != nil {
			return err
		}
	}

	archive, err := c.changer(ctx, copyingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	if err := c.checkOneArchive(ctx); err != nil {
		return err
	}
	if cluster, err := archive.Cluster(ctx); err == nil && slices.ContainsFunc(cluster.Shards, func(s wire.Shard) bool { return s.Stopped }) {
		fmt.Fprintln(console.Err, "Some shards are stopped, and take no readings until they serve. A restore does not start them: see lacuna status.")
	}
	options := backup.Options{Merge: c.Merge, TrustPauses: c.TrustPauses, DoubtPauses: c.DoubtPauses}
	restored, err := options.Restore(ctx, archive, in, sourceProgress(console, "Restoring"))
	if errors.Is(err, backup.ErrForeign) {
		return fmt.Errorf("%w. Nothing was changed: check --url. If this archive replaces the backup's, "+
			"or the two are to be joined for good, add --merge", err)
	}
	for _, m := range restored.Renamed {
		fmt.Fprintf(console.Out, "RENAMED %s to %s: the archive has another machine of that name, or another declaration of it. "+
			"If it runs no more under this one, retire it with lacuna machines retire --at last.\n",
			printable(m.From), printable(m.To))
	}
	if restored.Held.Sources > 0 {
		admitted, admitErr := admitLost(ctx, archive)
		if err = errors.Join(err, admitErr); admitted > 0 {
			fmt.Fprintf(console.Out, "Admitted the earlier readings of %s that the backup lacks.\n", plural(admitted, "machine"))
		}
	}
	if err != nil {
		return fmt.Errorf("%w\nWhat is restored so far is correct, and it is safe to run the restore again", err)
	}
	fmt.Fprintf(console.Out, "Restored %s of %s.\n", plural(restored.Saved, "reading"), plural(restored.Held.Sources, "source"))
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	if restored.Expired > 0 {
		fmt.Fprintf(console.Out, "LEFT OUT %s from before this archive's oldest kept day. To keep them, restore into a new "+
			"cluster that has a longer retention before its first machine is declared.\n", plural(restored.Expired, "reading"))
	}
	writeDoubts(console.Out, cluster)
	if restored.Expired > 0 && keepsLessThanAsked(cluster, time.Now()) {
		return fmt.Errorf("the retention is %s, but was shorter before, and the days that expired then stay expired: "+
			"keep the backup", cluster.Retention)
	}
	return nil
}

// keepsLessThanAsked tells whether a cluster's oldest day is later than its retention would have it.
func keepsLessThanAsked(cluster *client.Cluster, now time.Time) bool {
	retention, err := placement.ParseRetention(cluster.Retention)
	return err == nil && cluster.Horizon > 0 && cluster.Horizon > now.UnixMilli()-retention
}

// writeDoubts says what restores have left unknown, and what the operator must do about it.
func writeDoubts(out io.Writer, cluster *client.Cluster) {
	for _, span := range cluster.Forgotten {
		fmt.Fprintf(out, "Questions about %s are refused: those days had expired, with their retired machines. "+
			"Restore an older backup too, or see lacuna machines vouch --from.\n", describeSpan(span))
	}
	writeWaits(out, cluster)
	if n := len(cluster.Unconfirmed); n > 0 {
		fmt.Fprintf(out, `Questions about %s are REFUSED until you vouch for it. A backup lacks what was declared after it.
  1. Restore any other backups.
  2. Let agents and relays connect: they declare their machines and retractions again.
  3. Repeat the imports, retractions and changes to machines that came after the backup.
  4. Run: lacuna machines vouch --yes
`, describeSpan(wire.Span{From: cluster.Unconfirmed[0].From, To: cluster.Unconfirmed[n-1].To}))
		if cluster.Unconfirmed[n-1].To == wire.MaxTime {
			fmt.Fprintln(out, "Once all machines that run are declared, lacuna machines vouch --from now --yes frees the present alone.")
		}
	}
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
