package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

type restoreCmd struct {
	Files        []string `arg:"" name:"place" help:"The backups to read, in any order: files, folders, s3://BUCKET/PREFIX, or - for standard input. The newest is restored first."`
	Night        []string `placeholder:"NAME" help:"Of a folder or a bucket, take the last night whose name begins like this, such as 2027-01-05. Default: the last of all, and earlier ones with what it lacks."`
	WithTokens   bool     `help:"Restore the newest backup's tokens too. Those that were revoked after it work again."`
	Check        bool     `help:"Only verify that the backups are whole. This needs no archive."`
	Merge        bool     `help:"Restore even into an archive that has machines already, such as those of its agents. This cannot be undone."`
	OneMachine   []string `placeholder:"NAME" sep:"none" help:"This machine is the archive's of that name, although they are declared otherwise. '*' stands for all such."`
	TwoMachines  []string `placeholder:"NAME" sep:"none" help:"This machine is not the archive's of that name, and is restored as NAME@START. '*' stands for all that are declared otherwise."`
	DropReadings []string `placeholder:"NAME" sep:"none" help:"This machine's readings in the time of a reset are those that it has dropped, so hide them. '*' stands for all such."`
	KeepReadings []string `placeholder:"NAME" sep:"none" help:"This machine's readings in the time of a reset are true ones that its producer has written since. '*' stands for all such."`
	NoResets     bool     `help:"Say that no machine was reset since a restored backup whose format records no resets, so that this one may follow it."`
	TrustPauses  bool     `xor:"pauses" help:"Trust the pauses of streams that have a hold on one side only, or whose earlier terms had expired. Their machines then count as off."`
	DoubtPauses  bool     `xor:"pauses" help:"Make the pauses unknown of streams whose earlier terms had expired, and may have had a longer hold."`
	SkipExpired  bool     `help:"Go on although the archive's retention leaves out the backup's earliest days. They can never be added later."`
	s3Flags
	Connection
}

// backupFile is a backup that is about to be restored.
type backupFile struct {
	name  string
	began int64
	// It has either a stream, or a night on a shelf.
	in    io.Reader
	shelf backup.Shelf
	night *backup.Night
}

func (c *restoreCmd) Run(ctx context.Context, console *Console) error {
	if len(c.Night) > 0 && !slices.ContainsFunc(c.Files, isShelf) {
		return usageError(errors.New("--night chooses among the nights of a folder or a bucket: give one, or leave it out"))
	}
	var files []backupFile
	for _, name := range c.Files {
		if isShelf(name) {
			nights, err := c.verifiedNights(ctx, name, console)
			if err != nil {
				return err
			}
			files = append(files, nights...)
			continue
		}
		file := backupFile{name: name, in: console.In}
		if name != "-" {
			opened, err := os.Open(name)
			if err != nil {
				return err
			}
			defer opened.Close()
			file.in = opened
		}
		if err := c.verify(&file, console); err != nil {
			return err
		}
		files = append(files, file)
	}
	if c.Check {
		return nil
	}
	slices.SortStableFunc(files, func(a, b backupFile) int { return cmp.Compare(b.began, a.began) })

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
	if err := c.checkKept(ctx, archive, files[1:]); err != nil {
		return err
	}
	var tokens backup.TokenStates
	declared := false
	err = c.restoreAll(ctx, archive, files, console, func(restored backup.Restored) {
		known := restored.Tokens.Known
		tokens.Live, tokens.Revoked = append(tokens.Live, known.Live...), append(tokens.Revoked, known.Revoked...)
		declared = declared || restored.Held.Sources > 0 || len(known.Revoked) > 0
	})
	if err != nil && !declared {
		return err
	}
	return errors.Join(err, revokeAgain(ctx, archive, tokens, console.Out))
}

// checkKept stops before the first backup is restored if the horizon would cut a later one. None of those is a pipe.
func (c *restoreCmd) checkKept(ctx context.Context, archive *client.Client, later []backupFile) error {
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	options := backup.Options{SkipExpired: c.SkipExpired}
	for _, file := range later {
		if file.night != nil {
			err = options.CheckNightKept(ctx, cluster, file.shelf, *file.night)
		} else {
			err = options.CheckKept(cluster, file.in.(*backup.Salvage).Again())
		}
		if err != nil {
			return fmt.Errorf("%s: %w. Nothing was changed: %s", file.name, err, cmp.Or(mendOf(err), "leave it out"))
		}
	}
	return nil
}

func revokeAgain(ctx context.Context, archive *client.Client, tokens backup.TokenStates, out io.Writer) error {
	revocations, err := backup.Revoke(ctx, archive, tokens)
	for _, name := range revocations.Done {
		fmt.Fprintf(out, "REVOKED the token %s, as it was before the backup. If you are using it, go on with another.\n", printable(name))
	}
	for _, name := range revocations.Refused {
		fmt.Fprintf(out, "The token %s was revoked before the backup, and WORKS AGAIN, since it is the only admin token that never expires. "+
			"Create another, and run lacuna token revoke %[1]s.\n", printable(name))
	}
	for _, name := range revocations.Unknown {
		fmt.Fprintf(out, "The admin token %s works here, and the backup does not know it. If you had revoked it, revoke it again.\n", printable(name))
	}
	return err
}

func (c *restoreCmd) restoreAll(ctx context.Context, archive *client.Client, files []backupFile, console *Console, each func(backup.Restored)) error {
	var expired int64
	lost := map[string]bool{}
	for i, file := range files {
		restored, err := c.restore(ctx, archive, file, i == 0, console)
		each(restored)
		if err != nil && len(files) > 1 {
			return fmt.Errorf("%s: %w\nAny older backups were not restored", file.name, err)
		} else if err != nil {
			return err
		}
		expired += restored.Expired
		for _, damage := range restored.Lost {
			lost[damage.Error()] = true
		}
	}
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return err
	}
	if expired > 0 {
		fmt.Fprintf(console.Out, "LEFT OUT %s from before this archive's oldest kept day. To keep them, restore into a new "+
			"cluster that has a longer retention before its first machine is declared.\n", plural(expired, "reading"))
	}
	writeDoubts(console.Out, cluster)
	if len(lost) > 0 {
		return lostError(slices.Sorted(maps.Keys(lost)))
	}
	if expired > 0 && keepsLessThanAsked(cluster, time.Now()) {
		return fmt.Errorf("the retention is %s, but was shorter before, and the days that expired then stay expired: "+
			"keep the backup", cluster.Retention)
	}
	return nil
}

// verify finds a damaged file before anything is changed, and learns its time. A pipe can be read only once.
func (c *restoreCmd) verify(file *backupFile, console *Console) error {
	var again *backup.Salvage
	if opened, ok := file.in.(*os.File); ok && file.name != "-" {
		info, err := opened.Stat()
		if err != nil {
			return err
		} else if info.Mode().IsRegular() {
			again = backup.NewSalvage(file.name, opened, info.Size())
		}
	}
	var header backup.Header
	var totals backup.Totals
	var lost []*backup.Damage
	var err error
	switch {
	case again != nil:
		header, totals, lost, err = again.Check()
	case c.Check:
		header, totals, err = backup.Check(file.in)
	case len(c.Files) > 1:
		return usageError(fmt.Errorf("%s is a pipe, which cannot be sorted among other backups: restore it by itself", file.name))
	default:
		return nil
	}
	if errors.Is(err, backup.ErrCutShort) {
		return fmt.Errorf("%s: %w. If there is none, give it to lacuna restore - on standard input, which restores what comes before that byte", file.name, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", file.name, err)
	}
	file.in, file.began = again, header.Began
	for _, damage := range lost {
		fmt.Fprintf(console.Out, "LOST: %v.\n", damage)
	}
	if len(lost) > 0 && c.Check {
		return fmt.Errorf("%s is damaged: use another copy. A restore of this one takes its sound parts, and leaves holes for the rest", file.name)
	} else if len(lost) > 0 {
		return nil
	}
	_, err = fmt.Fprintf(console.Out, "The backup of %s is whole: %s.\n", clock(header.Began), describeTotals(totals))
	return err
}

func (c *restoreCmd) restore(ctx context.Context, archive *client.Client, file backupFile, newest bool, console *Console) (restored backup.Restored, err error) {
	options := backup.Options{
		Merge: c.Merge, TrustPauses: c.TrustPauses, DoubtPauses: c.DoubtPauses,
		OneMachine: c.OneMachine, TwoMachines: c.TwoMachines, NoResets: c.NoResets,
		DropReadings: c.DropReadings, KeepReadings: c.KeepReadings, Tokens: c.WithTokens && newest, SkipExpired: c.SkipExpired,
	}
	if file.night != nil {
		restored, err = options.RestoreNight(ctx, archive, file.shelf, *file.night, sourceProgress(console, "Restoring"))
	} else {
		restored, err = options.Restore(ctx, archive, file.in, sourceProgress(console, "Restoring"))
	}
	if mend := mendOf(err); mend != "" {
		return restored, fmt.Errorf("%w. Nothing was changed: %s", err, mend)
	}
	for _, m := range restored.Renamed {
		fmt.Fprintf(console.Out, "RENAMED %s to %s: the archive has another machine of that name, or another declaration of it. "+
			"If it runs no more under this one, retire it with lacuna machines retire --at last.\n",
			printable(m.From), printable(m.To))
	}
	for _, m := range restored.Superseded {
		fmt.Fprintf(console.Out, "KEPT the archive's declaration of %s from %s on. If the backup's is right, "+
			"repeat it with lacuna machines change.\n", printable(m.Name), clock(m.From))
	}
	for _, name := range restored.Revived {
		fmt.Fprintf(console.Out, "DECLARED %s again, since the archive may have lost it. If it was retired after the backup, retire it again.\n", printable(name))
	}
	for _, stream := range restored.Wider {
		fmt.Fprintf(console.Out, "KEPT the archive's limits of %s, which the backup had taken back. Unless they were widened again since, "+
			"repeat the take_back with lacuna machines apply --backdate.\n", printable(stream))
	}
	if restored.SetAside > 0 {
		fmt.Fprintf(console.Out, "SET ASIDE %s, since the archive has other facts in the same slots. No query uses them, "+
			"and lacuna readings target/NAME/aside prints those of a metric or a target.\n", plural(restored.SetAside, "reading"))
	}
	if newest {
		c.writeTokens(console.Out, restored.Tokens)
	}
	if restored.Held.Sources > 0 {
		admitted, admitErr := admitLost(ctx, archive)
		if err = errors.Join(err, admitErr); admitted > 0 {
			fmt.Fprintf(console.Out, "Admitted the earlier readings of %s that the backup lacks.\n", plural(admitted, "machine"))
		}
	}
	if err != nil {
		return restored, fmt.Errorf("%w\nWhat is restored so far is correct, and it is safe to run the restore again", err)
	}
	if len(restored.Lost) > 0 && file.night != nil {
		fmt.Fprintf(console.Out, "LEFT OUT up to %s of night %s, whose objects are lost.\n", plural(restored.Held.Readings-restored.Saved-restored.SetAside, "reading"), file.name)
	}
	_, err = fmt.Fprintf(console.Out, "Restored %s of %s.\n", plural(restored.Saved, "reading"), plural(restored.Held.Sources, "source"))
	return restored, err
}

func (c *restoreCmd) writeTokens(out io.Writer, tokens backup.RestoredTokens) {
	for _, name := range tokens.Taken {
		fmt.Fprintf(out, "LEFT OUT the token %s: the archive has another of that name.\n", printable(name))
	}
	if tokens.Saved > 0 {
		fmt.Fprintf(out, "Restored %s. Revoke again those that were revoked after the backup.\n", plural(tokens.Saved, "token"))
	} else if tokens.Held > 0 && !c.WithTokens {
		fmt.Fprintf(out, "The backup also has %s, which --with-tokens restores.\n", plural(tokens.Held, "token"))
	}
}

// namedClashes is how many clashes an error lists.
const namedClashes = 20

// mendOf returns what to do about a restore that was refused before it changed anything, or else "".
func mendOf(err error) string {
	clash, clashes := errors.AsType[*backup.ClashError](err)
	cut, cuts := errors.AsType[*backup.CutError](err)
	switch {
	case cuts:
		return mendOfCut(cut)
	case errors.Is(err, backup.ErrForeign):
		return "check --url. If this archive replaces the backup's, or the two are to be joined for good, add --merge"
	case errors.Is(err, backup.ErrOlderFirst):
		return "add --no-resets if lacuna machines reset was not run between the two backups. Otherwise start a new cluster, " +
			"and give all the files to one lacuna restore"
	case errors.Is(err, backup.ErrNoMachines):
		return "put a sound copy in its place, or choose another night with --night"
	case errors.Is(err, backup.ErrNoTokens):
		return "leave out --with-tokens, and make the tokens again"
	case !clashes:
		return ""
	}
	var mend strings.Builder
	for kind, remedy := range clashMends {
		some := slices.DeleteFunc(slices.Clone(clash.Clashes), func(c backup.Clash) bool { return c.Kind != backup.ClashKind(kind) })
		if len(some) == 0 {
			continue
		}
		fmt.Fprintf(&mend, "%s\n", remedy)
		for _, c := range some[:min(len(some), namedClashes)] {
			fmt.Fprintf(&mend, "  %s: %s\n", printable(c.Name), c.Reason)
		}
		if more := len(some) - namedClashes; more > 0 {
			fmt.Fprintf(&mend, "  and %d more\n", more)
		}
	}
	return strings.TrimSpace(mend.String())
}

func mendOfCut(cut *backup.CutError) string {
	set := fmt.Sprintf("lacuna retention set %dd", (time.Now().UnixMilli()-cut.From)/model.Day+1)
	if cut.Metric != "" {
		set += " --metric " + printable(cut.Metric)
	}
	return "run " + set + ", or choose a longer retention, and restore again. That adds earlier days only to an archive that has no machine yet, " +
		"so otherwise start a new cluster. To do without those days, add --skip-expired"
}

const orAll = ". '*' stands for all of them"

var clashMends = [...]string{
	backup.Namesake: "add --one-machine NAME for each that is the same machine, as when its agent has declared it again, " +
		"and --two-machines NAME for each that is another" + orAll,
	backup.Overtaken: "producers have written past terms that the archive lacks. Start a new cluster, and give all the files to one " +
		"lacuna restore. Or add --one-machine NAME: such a term may then become NAME@START, and its time be retracted under NAME" + orAll,
	backup.SecondName: "if these are one machine, void the archive's in that time, with lacuna machines void NAME --from TIME --to TIME, and restore again. " +
		"If they are two, add --two-machines with each name below, for which '*' does not stand",
	backup.Reset: "see what each has in that time, with lacuna readings. If false readings still lie ahead, run lacuna machines reset NAME " +
		"first. Otherwise add --drop-readings NAME if an older backup has brought them, or --keep-readings NAME if its producer has written them" + orAll,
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
	if cluster.Unheard > 0 && len(cluster.Unconfirmed) == 0 {
		fmt.Fprintf(out, "Questions by labels about the time since the backup are REFUSED until the agents and relays of %s have connected. "+
			"To list those, or go on without them, run: lacuna machines vouch --unheard '*'\n", plural(cluster.Unheard, "machine"))
	}
	if n := len(cluster.Unconfirmed); n > 0 {
		fmt.Fprintf(out, `Questions about %s are REFUSED until you vouch for it. Only what a backup has is declared yet.
  1. Restore any other backups.
  2. Let agents and relays connect, and give them a minute to declare their machines and retractions again.
  3. Repeat the imports, retractions and changes to machines that no backup has.
  4. Run: lacuna machines vouch --yes
`, describeSpan(wire.Span{From: cluster.Unconfirmed[0].From, To: cluster.Unconfirmed[n-1].To}))
		if cluster.Unconfirmed[n-1].To == wire.MaxTime {
			fmt.Fprintln(out, "Once all machines that run are declared, lacuna machines vouch --from now --yes allows questions from then on.")
		}
	}
}
