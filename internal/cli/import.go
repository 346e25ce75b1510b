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
	_ "time/tzdata" // --timezone, --tz and the nodes' calendars must work on a machine without a zone database

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/importer"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

type importCmd struct {
	Connection
	Naming
	Files         []string        `arg:"" name:"file" help:"CSV files, plain or gzipped."`
	Metric        string          `required:"" help:"The metric that the values belong to."`
	Site          string          `required:"" help:"The site to which the machines belong."`
	Machine       string          `xor:"machine" required:"" placeholder:"NAME" help:"The machine of every row. Give this or --machine-column."`
	MachineColumn []string        `xor:"machine" required:"" sep:"none" placeholder:"COLUMN" help:"The column that names each row's machine: its name, or its position from 1. Several are joined with slashes."`
	KeepPort      bool            `help:"Keep the port in a name such as wn1:9100, which the relay leaves off."`
	TimeColumn    []string        `sep:"none" placeholder:"COLUMN" help:"The column of times, if there is doubt. Repeat it for a time that takes several."`
	ValueColumn   string          `placeholder:"COLUMN" help:"The column of values, if there is doubt."`
	IgnoreColumn  []string        `sep:"none" placeholder:"COLUMN" help:"A column that has no bearing on a row's time, value or series, though it may look so. May be repeated. With *, each machine's rows are one series, whatever else varies."`
	Where         []string        `sep:"none" placeholder:"COLUMN=TEXT" help:"Take only the rows that have this text in this column. May be repeated."`
	Min           *float64        `placeholder:"X" help:"The least possible value. Without it, holes have no lower bound."`
	Max           *float64        `placeholder:"X" help:"The greatest possible value. Without it, holes have no upper bound."`
	Period        client.Duration `placeholder:"DURATION" help:"The usual time between readings; a longer silence is unknown. A source's first import needs this or --accept-pace."`
	AcceptPace    bool            `help:"Go by the pace that the rows show, also for a new source. Rows that were lost evenly then pass for complete."`
	Resolution    client.Duration `placeholder:"DURATION" help:"The least time between two readings, also in files still to come (default: a second, or less if the rows need it)."`
	Date          string          `placeholder:"FIRST..LAST" help:"The days of the first and the last row, such as 2024-01-30..2024-01-31, if the rows have only times of day."`
	Timezone      string          `placeholder:"ZONE" help:"The zone of times that have no offset, such as UTC or Europe/London. They need one, unless their heading gives it. Under a plain heading, $LACUNA_TIMEZONE will do."`
	Through       string          `placeholder:"TIME" help:"The files are whole up to this time, in --timezone unless it has an offset. Without it, the time after a machine's last row is unknown."`
	SkipExpired   bool            `help:"Leave out the rows that are older than the archive keeps."`
	Separator     string          `enum:",comma,semicolon,tab,bar,space" default:"" placeholder:"comma|semicolon|tab|bar|space" help:"What parts the columns, if the file does not tell."`
	DateOrder     string          `enum:",dmy,mdy,ymd" default:"" placeholder:"dmy|mdy|ymd" help:"How to read 01/02/24, if the file does not tell."`
	Decimal       string          `enum:",point,comma" default:"" placeholder:"point|comma" help:"The decimal sign, if the file does not tell."`
	ShortRows     string          `enum:"stop,keep,skip" default:"stop" help:"Given a row that may be cut off: stop before writing, keep it as it is, or skip it."`
	OnConflict    string          `enum:"stop,first,last,skip" default:"stop" help:"Given two values for one time: stop before writing, keep the first, keep the last, or skip both and leave a gap."`
	Replace       bool            `help:"Put the rows in place of all that each machine has of the metric from its first row to its last. That can be reversed."`
	Reason        string          `placeholder:"TEXT" help:"Why they replace it. Answers show this."`
}

func (c *importCmd) Run(ctx context.Context, console *Console, command *kong.Context) error {
	if c.Reason != "" && !c.Replace {
		return usageError(errors.New("--reason goes with --replace"))
	}
	if err := wire.CheckText("--reason", c.Reason, wire.MaxReasonBytes); err != nil {
		return usageError(err)
	}
	zone, through, err := c.zoneAndThrough()
	if err != nil {
		return err
	}
	first, last, err := parseDays(c.Date)
	if err != nil {
		return err
	}
	told, err := c.told()
	if err != nil {
		return err
	}
	told.KeepPort = c.KeepPort
	where := map[string]string{}
	for _, condition := range c.Where {
		column, text, ok := strings.Cut(condition, "=")
		if _, twice := where[column]; !ok || twice {
			return fmt.Errorf("--where %s: give COLUMN=TEXT, once for each column", condition)
		}
		where[column] = text
	}
	limits := spool.Limits{Min: (*client.Float)(c.Min), Max: (*client.Float)(c.Max)}
	if err := checkNames(c.Site, cmp.Or(c.Machine, "any"), nil, map[string]spool.Limits{c.Metric: limits}); err != nil {
		return err
	}
	archive, err := c.Client()
	if err != nil {
		return err
	}
	defer archive.Close()
	bar := &stageBar{out: console.Err}
	summary, err := importer.Import(ctx, archive, importer.Options{
		Files: c.Files, Metric: c.Metric, Site: c.Site, Machine: c.Machine,
		MachineColumns: c.MachineColumn, TimeColumns: c.TimeColumn, ValueColumn: c.ValueColumn, Where: where,
		Min: limits.Min, Max: limits.Max, Interval: c.Period, Resolution: c.Resolution,
		IgnoredColumns: c.IgnoreColumn, AcceptPace: c.AcceptPace, Date: first, LastDate: last, Naming: told, ShortRows: c.ShortRows,
		Through: through, SkipExpired: c.SkipExpired, Separator: c.Separator,
		Zone: zone, IsUsualZone: zone != nil && c.Timezone == "", DateOrder: c.DateOrder, Decimal: c.Decimal, OnConflict: c.OnConflict, Progress: bar.begin,
		Replace: c.Replace, Reason: cmp.Or(strings.TrimSpace(c.Reason), "replaced by an import"),
	})
	bar.end()
	if err == nil {
		c.report(console.Out, summary)
	}
	var open importer.Questions
	if !errors.As(err, &open) {
		return err
	}
	for _, answer := range open[0].Answers {
		conditions, args := answer.If, withAnswer(command.Args, answer)
		for _, other := range open[1:] {
			conditions, args = conditions+", and "+other.Answers[0].If, withAnswer(args, other.Answers[0])
		}
		err = fmt.Errorf("%w\nif %s, run:\n  lacuna %s", err, conditions, shellWords(args))
	}
	return err
}

// zoneAndThrough reads --timezone and --through. The zone is nil if none is given.
func (c *importCmd) zoneAndThrough() (zone *time.Location, through int64, err error) {
	if name := cmp.Or(c.Timezone, os.Getenv("LACUNA_TIMEZONE")); name != "" {
		if zone, err = time.LoadLocation(name); err != nil {
			return nil, 0, fmt.Errorf("--timezone or LACUNA_TIMEZONE: %w: give a name such as UTC, Local or America/New_York", err)
		}
	}
	if c.Through == "" {
		return zone, 0, nil
	}
	now := time.Now()
	if through, err = parseTimeIn(c.Through, now, cmp.Or(zone, time.UTC)); err != nil {
		return nil, 0, usageError(fmt.Errorf("--through: %w", err))
	}
	if elsewhere, _ := parseTimeIn(c.Through, now, time.FixedZone("", 3600)); zone == nil && elsewhere != through {
		return nil, 0, usageError(fmt.Errorf("--through %s has no zone: give --timezone, or write it like 2024-02-01T00:00:00Z", c.Through))
	}
	return zone, through, nil
}

// parseDays reads --date.
func parseDays(text string) (first, last string, err error) {
	if text == "" {
		return "", "", nil
	}
	first, last, isRange := strings.Cut(text, "..")
	_, errFirst := time.Parse(time.DateOnly, first)
	_, errLast := time.Parse(time.DateOnly, last)
	if errFirst != nil || isRange && (errLast != nil || last < first) {
		return "", "", fmt.Errorf("--date %q: write the first and the last day like 2024-01-30..2024-01-31", text)
	}
	return first, last, nil
}

// withAnswer returns a command's arguments with an answer's flag, in place of an earlier one that may not be repeated.
func withAnswer(args []string, answer importer.Answer) []string {
	end := slices.Index(args, "--")
	if end < 0 {
		end = len(args)
	}
	repeats := slices.Contains([]string{"--where", "--ignore-column", "--machine-name"}, answer.Flag)
	var kept []string
	for i := 0; i < end; i++ {
		if flag, _, hasValue := strings.Cut(args[i], "="); repeats || flag != answer.Flag {
			kept = append(kept, args[i])
		} else if !hasValue && answer.Value != "" {
			i++
		}
	}
	if kept = append(kept, answer.Flag); answer.Value != "" {
		kept = append(kept, answer.Value)
	}
	return append(kept, args[end:]...)
}

func (c *importCmd) report(out io.Writer, s *importer.Summary) {
	utc := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	fmt.Fprintf(out, "%s at %s, from %s to %s\n", printable(c.Metric), printable(c.Site), utc(s.From), utc(s.To))
	for _, choice := range s.Choices {
		fmt.Fprintln(out, choice)
	}
	line := func(n int64, what string) { fmt.Fprintf(out, "%14s  %s\n", humanize.Comma(n), what) }
	intervals := slices.SortedFunc(maps.Keys(s.Intervals), func(a, b client.Duration) int {
		return cmp.Or(s.Intervals[b]-s.Intervals[a], cmp.Compare(a, b))
	})
	for _, interval := range intervals {
		line(int64(s.Intervals[interval]), fmt.Sprintf("machines that usually report every %v", interval))
	}
	line(s.Saved, "readings saved")
	for _, figure := range []struct {
		n    int64
		what string
	}{
		{s.Known, "readings that the archive held already"},
		{s.Empty, "rows without a value"},
		{s.Silences, "silences, which are unknown"},
		{s.Regular,
			"of them so regular that they may be the pace: if no rows were lost there, import again with --period"},
		{s.Changing, "machines whose pace changes: if the slower stretches lost rows, import again with --period"},
		{s.Outlasted, "steps longer than the declared hold, whose rest is unknown"},
		{s.WithoutHold, "machines without a hold, whose levels are unknown between readings: " +
			"import all their files again at once"},
		{s.Repeats, "repeated rows, counted once"},
		{s.Conflicts, "times with several values, settled by --on-conflict " + c.OnConflict},
		{s.LeftOut, "rows left out, because they do not fit what the archive holds"},
		{s.Retracted, "stretches that were complete in the archive, and are now unknown"},
		{s.Expired, "rows left out, because they are older than the archive keeps"},
		{s.BeyondLimits, "values beyond --min or --max, which no longer bound their sources"},
		{s.Short, "rows left out, because they may be cut off"},
		{s.Others, "rows of other series, passed over"},
		{s.Notes, "lines of words or totals, passed over"},
	} {
		if figure.n > 0 {
			line(figure.n, figure.what)
		}
	}
	if s.Correction != "" {
		fmt.Fprintf(out, "They replace what was there. To undo that: lacuna corrections reverse %s\n", s.Correction)
	}
}

// stageBar shows the progress of one stage after another, on a terminal.
type stageBar struct {
	out io.Writer
	bar *progressbar.ProgressBar
}

func (s *stageBar) begin(stage string, size int64) func(int64) {
	s.end()
	if !isTerminal(s.out) {
		return func(int64) {}
	}
	bar := progressbar.NewOptions64(cmp.Or(size, -1), progressbar.OptionSetWriter(s.out),
		progressbar.OptionSetDescription(stage), progressbar.OptionThrottle(time.Second/10), progressbar.OptionClearOnFinish())
	s.bar = bar
	// A bar that cannot be drawn is no reason to stop.
	return func(done int64) { _ = bar.Add64(done) }
}

func (s *stageBar) end() {
	if s.bar != nil {
		_ = s.bar.Finish()
	}
}
