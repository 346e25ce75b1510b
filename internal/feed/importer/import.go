// Package importer loads history from CSV files.
//
// An import reads every file and sorts its rows, on disk if there are many. It then surveys each
// machine's rows for conflicts and for their usual interval, and checks them against what the
// archive holds. Only then does it declare and write. It writes only into holes, so running it
// again changes nothing, and finishes an import that was cut short.
package importer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
)

// Values of [Options.OnConflict] and [Options.ShortRows].
const (
	Stop      = "stop"
	Keep      = "keep"
	KeepFirst = "first"
	KeepLast  = "last"
	Skip      = "skip"
)

// Options says what to load, and how to read it.
type Options struct {
	Files        []string
	Metric, Site string
	// Machine names the machine of every row, unless MachineColumns do.
	Machine string
	// Columns are given by name, or by position from 1. The fields of several MachineColumns are
	// joined with slashes, and those of several TimeColumns with spaces.
	MachineColumns, TimeColumns []string
	ValueColumn                 string
	// Naming says which names are one machine.
	Naming naming.Told
	// IgnoredColumns have no bearing on a row's time, value or series, whatever they look like. One may be [AllColumns].
	IgnoredColumns []string
	// Where maps columns to the text that they must have in a row that is imported.
	Where    map[string]string
	Min, Max *client.Float
	// Interval is the usual time between readings. Zero means that the rows tell.
	Interval client.Duration
	// AcceptPace lets the rows tell the pace of a new source, or a slower one than the archive knows.
	AcceptPace bool
	// Resolution is the period declared for a new source. Zero means that the rows tell.
	Resolution client.Duration
	// Date and LastDate are the days of the first and the last row, if the rows have only times of day.
	Date, LastDate string
	// ShortRows says what becomes of a row that may be cut off: Stop, Keep or Skip.
	ShortRows string
	// Zone applies to times that name none. If it is nil, such times stop the import.
	Zone *time.Location
	// IsUsualZone says that Zone was not given for these files, so that it applies only under a plain heading.
	IsUsualZone bool
	// Through is the time up to which the files are whole. If it is zero, they say nothing of the time after a machine's last row.
	Through int64
	// SkipExpired leaves out the rows that are older than the archive keeps, which otherwise stop the import.
	SkipExpired bool
	// Separator is "comma", "semicolon", "tab", "bar" or "space". If empty, each file tells.
	Separator string
	// DateOrder is "dmy", "mdy" or "ymd", and Decimal is "point" or "comma". If empty, each file tells.
	DateOrder, Decimal string
	// OnConflict says what becomes of two values for one time.
	OnConflict string
	// Replace puts the rows in place of all that their machines have of the metric in their time, for a Reason.
	Replace bool
	Reason  string
	// Progress is told of each stage and its size, and returns a function to call as work gets
	// done, which must be safe for concurrent use.
	Progress func(stage string, size int64) (advance func(int64))
}

// Summary tells what an import did.
type Summary struct {
	Machines int
	// From and To are the times of the first and the last row.
	From, To int64
	// Intervals counts the machines by their usual interval.
	Intervals map[client.Duration]int
	// Saved readings are new to the archive, and Known ones were there already.
	Saved, Known int64
	// Empty rows have no value. Silences, which they may be part of, are tails.
	Empty, Silences int64
	// Regular silences come so evenly that they may be the pace. Changing machines keep several paces.
	Regular, Changing int64
	// Repeats counts rows identical to another, and Conflicts the times with several values.
	Repeats, Conflicts int64
	// Expired rows are older than the archive keeps. LeftOut rows contradict what it holds.
	Expired, LeftOut int64
	// Retracted counts the stretches that were complete in the archive, and are now unknown.
	Retracted int64
	// BeyondLimits counts the values outside Min and Max.
	BeyondLimits int64
	// Outlasted counts the steps that are no silence, but longer than their source's declared hold.
	Outlasted int64
	// WithoutHold counts the sources that were declared without a hold, and still have none.
	WithoutHold int64
	// Correction is the id of the void by which the rows replace others, if they do.
	Correction string
	// Choices say from which columns, and in which zone, the rows were read.
	Choices []string
	Skipped
}

// Skipped counts the lines of the files that give no row.
type Skipped struct {
	// Notes hold only words, or a total.
	Notes int64
	// Others are the rows of other series or tables.
	Others int64
	// Short rows are cut off, or may be.
	Short int64
}

// workers is how many machines are worked on at once.
const workers = 4

// job is one import.
type job struct {
	Options
	archive   *client.Client
	rows      *sorter
	input     *input
	sources   []*source
	horizonOf func(metric string) int64
	// terms has all those of each machine that has one at the site.
	terms map[string][]client.Machine
	// began is a time before the files were read.
	began int64
	// voids has the standing ones, by machine. replacement names the stream of [Options.Replace], and correction its void.
	voids                   map[string][]client.Correction
	replacement, correction string
	// reversed has the replacements that no longer count.
	reversed map[string]bool
}

// Import loads the files into the archive.
func Import(ctx context.Context, archive *client.Client, o Options) (*Summary, error) {
	ctx = client.AsStored(ctx)
	cluster, err := archive.CurrentCluster(ctx)
	if err != nil {
		return nil, err
	}
	j := &job{Options: o, archive: archive, rows: newSorter(rowsInMemory), horizonOf: cluster.HorizonOf, began: time.Now().UnixMilli()}
	defer j.rows.close()
	if err := j.prepare(ctx); err != nil {
		return nil, fmt.Errorf("%w\nnothing was written", err)
	}
	if err := j.declare(ctx); err != nil {
		return nil, err
	}
	if err := j.write(ctx); err != nil {
		return nil, fmt.Errorf("%w\nsome rows may be saved: run the same import again to finish it", err)
	}
	if err := j.replace(ctx); err != nil {
		return nil, fmt.Errorf("%w\nthe rows are saved, but may not count yet: run the same import again to finish it", err)
	}
	return j.summary(), nil
}

// prepare reads and checks all, and changes nothing.
func (j *job) prepare(ctx context.Context) error {
	if j.Through > j.began {
		return fmt.Errorf("--through %s is still to come, so no file is whole up to then", formatTime(j.Through))
	}
	if err := j.read(ctx); err != nil {
		return err
	}
	var err error
	for _, stage := range []func(context.Context) error{j.survey, j.listVoids, j.nameReplacement, j.lookUp, j.confirmSizes, j.check} {
		if err = stage(ctx); err != nil {
			break
		}
	}
	return j.input.open.or(err)
}

func (j *job) read(ctx context.Context) error {
	machines, err := j.listSite(ctx)
	if err != nil {
		return err
	}
	j.input, err = readFiles(ctx, &j.Options, naming.NewSite(j.Naming, machines), j.rows)
	return err
}

// inParallel shares the sources out to the workers.
func (j *job) inParallel(ctx context.Context, work func(context.Context, <-chan *source) error) error {
	queue := make(chan *source, len(j.sources))
	for _, s := range j.sources {
		queue <- s
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range workers {
		group.Go(func() error { return work(ctx, queue) })
	}
	return group.Wait()
}

// stage calls visit for every source, and shows progress.
func (j *job) stage(ctx context.Context, name string, visit func(context.Context, *source, func(int64)) error) error {
	advance := j.Progress(name, j.rows.total)
	return j.inParallel(ctx, func(ctx context.Context, queue <-chan *source) error {
		for s := range queue {
			if err := visit(ctx, s, advance); err != nil {
				return err
			}
		}
		return nil
	})
}

func (j *job) summary() *Summary {
	sum := &Summary{From: client.MaxTime, Skipped: j.input.Skipped, Choices: append(j.input.choices, j.input.names.changes()...), Intervals: map[client.Duration]int{}}
	sum.Correction = j.correction
	for _, s := range j.sources {
		sum.Saved += s.saved
		sum.Known += s.known
		sum.LeftOut += s.misfits.count + s.crowdedOut
		sum.Silences += s.silences
		sum.Retracted += int64(len(s.retracted))
		sum.Regular += s.regular
		sum.Outlasted += s.outlasted
		if s.hasRows && s.hold == 0 {
			sum.WithoutHold++
		}
		if s.isLaterTerm { // the rest is counted for the machine
			continue
		}
		if sum.Expired += s.expired; s.count == 0 {
			continue
		}
		if sum.Machines++; s.paces.Changes() && j.Interval == 0 {
			sum.Changing++
		}
		sum.From, sum.To = min(sum.From, s.first), max(sum.To, s.last)
		sum.Intervals[client.Duration(s.interval)]++
		sum.Empty += s.empty
		sum.Repeats += s.repeats
		sum.Conflicts += s.conflicts.count
		sum.BeyondLimits += s.beyondLimits
	}
	return sum
}

// complaints counts rows that have something wrong with them, and describes the first few.
type complaints struct {
	count int64
	first []string
}

const complaintsShown = 10

func (c *complaints) add(describe func() string) {
	if c.count++; len(c.first) < complaintsShown {
		c.first = append(c.first, describe())
	}
}

// complain joins the complaints of all sources into one error, if there are any.
func (j *job) complain(of func(*source) *complaints, what, remedy string) error {
	var all complaints
	for _, s := range j.sources {
		all.count += of(s).count
		all.first = append(all.first, of(s).first[:min(len(of(s).first), complaintsShown-len(all.first))]...)
	}
	return all.asError(what, remedy)
}

func (c *complaints) asError(what, remedy string) error {
	if c.count == 0 {
		return nil
	}
	lines := strings.Join(c.first, "\n  ")
	if more := c.count - int64(len(c.first)); more > 0 {
		lines += fmt.Sprintf("\n  and %d more", more)
	}
	return errors.New(what + ":\n  " + lines + "\n" + remedy)
}

// place names the file and line of a row.
func (j *job) place(r row) string {
	return fmt.Sprintf("%s line %d", j.Files[r.origin.file()], r.origin.line())
}

func formatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }
