package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

// futureSlack is how far ahead of its clock the archive takes a reading.
const futureSlack = 10 * time.Minute

// readFiles hands every row of the files to the sorter. It counts the lines that give none.
func readFiles(ctx context.Context, o *Options, rows *sorter) (skipped Skipped, err error) {
	var size int64
	for _, name := range o.Files {
		info, err := os.Stat(name)
		if err != nil {
			return skipped, err
		}
		size += info.Size()
	}
	advance := o.Progress("reading", size)
	for i, name := range o.Files {
		f := &fileReader{
			Options: o, index: i, rows: rows, latest: time.Now().Add(futureSlack).UnixMilli(),
			times:   timeReader{zone: o.Zone, excluded: ordersOtherThan(o.DateOrder)},
			numbers: numberReader{decimal: map[string]byte{"point": '.', "comma": ','}[o.Decimal]},
			folds:   folds{},
		}
		if err := f.read(ctx, advance); err != nil {
			return skipped, fmt.Errorf("%s: %w", name, err)
		}
		skipped.Notes += f.table.skipped.Notes
		skipped.Others += f.table.skipped.Others + f.otherMetrics
		skipped.Unended += f.table.skipped.Unended
		skipped.Short += f.table.skipped.Short
	}
	if rows.total == 0 && skipped.Others > 0 {
		return skipped, errors.New("every row belongs to another series: check --where and --metric")
	} else if rows.total == 0 {
		return skipped, errors.New("the files have no rows")
	}
	return skipped, nil
}

// fileReader turns the text of one file into rows.
type fileReader struct {
	*Options
	index int
	// table belongs to the goroutine that splits it, while that runs.
	table     *table
	separator rune
	rows      *sorter
	latest    int64
	times     timeReader
	numbers   numberReader
	folds     folds
	// wanted is the metric to take from a table that names one in each row.
	wanted       string
	otherMetrics int64
	// These are of the last row.
	current                *series
	lastDate, lastTimeText string
	lastTime               instant
}

func (f *fileReader) read(ctx context.Context, advance func(int64)) (err error) {
	if f.table, err = openTable(ctx, f.Files[f.index], f.Options, advance); err != nil {
		return err
	}
	defer f.table.close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if f.table.metric >= 0 {
		if f.wanted, err = f.chooseMetric(ctx); err != nil {
			return err
		}
	}
	f.separator = f.table.separator
	// One goroutine cuts the text into fields while this one reads them.
	ahead := make(chan []fields, 4)
	var splitErr error
	go func() {
		defer close(ahead)
		splitErr = f.table.split(ctx, ahead)
	}()
	for batch := range ahead {
		for _, c := range batch {
			if err = f.add(c); errors.Is(err, errUndecided) {
				f.lookAhead(ctx, c)
				err = f.add(c)
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", c.line, err)
			}
		}
	}
	if splitErr != nil {
		return splitErr
	}
	return f.folds.resolve(f.rows, f.Zone)
}

func (f *fileReader) add(c fields) (err error) {
	if c.metric != f.wanted {
		f.otherMetrics++
		return nil
	}
	when, err := f.when(c)
	if err != nil {
		return err
	}
	if when.at <= 0 || when.at > f.latest {
		return fmt.Errorf("time %.40q is %s, which is not between 1970 and now: check --time-column and --timezone", c.time,
			formatTime(when.at))
	}
	r := row{time: when.at, origin: newOrigin(f.index, c.line)}
	if r.value, err = f.numbers.read(c.value); err != nil {
		return err
	}
	if f.current == nil || f.current.machine != c.machine {
		if f.current, err = f.rows.seriesOf(c.machine); err != nil {
			return err
		}
	}
	if f.Zone != time.UTC && f.folds.hold(f.current, r, when.again) {
		return nil
	}
	return f.rows.add(f.current, r)
}

// when returns the time of a row.
func (f *fileReader) when(c fields) (when instant, err error) {
	// Where many machines share a file, a time usually repeats.
	if c.time == f.lastTimeText && c.date == f.lastDate && c.time != "" {
		return f.lastTime, nil
	}
	if c.date != f.lastDate {
		f.times.days, f.lastTime = 0, instant{}
		if f.DateOrder == "" && strings.Contains(c.date, "/") {
			f.times.excluded |= yearFirst // sysstat's title has all four digits of a year that comes first
		}
	}
	when, err = f.times.read(c.dated())
	// A time of day that goes back further than clocks are ever put back is on the next day.
	if err == nil && c.date != "" && when.at < f.lastTime.at-model.Hour {
		f.times.days++
		when, err = f.times.read(c.dated())
	}
	if err == nil {
		f.lastDate, f.lastTimeText, f.lastTime = c.date, c.time, when
	}
	return when, err
}

func (c fields) dated() string {
	if c.date == "" {
		return c.time
	}
	return c.date + " " + c.time
}

// again reads the file a second time, as far as it can and visit wants.
func (f *fileReader) again(ctx context.Context, visit func(fields) (more bool)) {
	if info, err := os.Stat(f.Files[f.index]); err != nil || !info.Mode().IsRegular() {
		return
	}
	table, err := openTable(ctx, f.Files[f.index], f.Options, func(int64) {})
	if err != nil {
		return
	}
	defer table.close()
	for {
		if c, err := table.next(); err != nil || !visit(c) {
			return
		}
	}
}

// chooseMetric returns which rows to take from a table that names a metric in each: those of the
// metric that is imported, or of the only one there is.
func (f *fileReader) chooseMetric(ctx context.Context) (string, error) {
	const shown = 20
	var names []string
	f.again(ctx, func(c fields) bool {
		if c.metric == f.Metric {
			names = nil
		} else if len(names) < shown && !slices.Contains(names, c.metric) {
			names = append(names, c.metric)
		}
		return c.metric != f.Metric
	})
	switch len(names) {
	case 0:
		return f.Metric, nil
	case 1:
		return names[0], nil
	}
	column := f.table.header[f.table.metric]
	return "", fmt.Errorf("the column %q names the metrics %q, and not %q: choose one with --where %s=NAME", column, names,
		f.Metric, column)
}

// lookAhead reads the file a second time, for dates and numbers that settle what a row leaves
// open. Whatever goes wrong here, the row stays ambiguous and is reported as that.
func (f *fileReader) lookAhead(ctx context.Context, open fields) {
	undecided := func() (date, number bool) {
		_, timeErr := f.times.read(open.dated())
		_, numberErr := f.numbers.read(open.value)
		return errors.Is(timeErr, errUndecided), errors.Is(numberErr, errUndecided)
	}
	date, number := undecided()
	f.again(ctx, func(c fields) bool {
		// Reading a field that has only one meaning teaches the reader.
		if date && !f.times.knowsOrder() {
			_, _ = f.times.read(c.dated())
		}
		_, _ = f.numbers.read(c.value)
		return date && !f.times.knowsOrder() || number && f.numbers.decimal == 0
	})
	// Where commas separate the fields, 1.234 is no thousand.
	if f.separator == ',' && f.numbers.decimal == 0 && !strings.Contains(open.value, ",") && number {
		f.numbers.decimal = '.'
	}
}
