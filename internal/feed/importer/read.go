package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// futureSlack is how far ahead of its clock the archive takes a reading.
const futureSlack = 10 * time.Minute

// readFiles hands every row of the files to the sorter. It returns the number of notes among them.
func readFiles(ctx context.Context, o *Options, rows *sorter) (notes int64, err error) {
	var size int64
	for _, name := range o.Files {
		info, err := os.Stat(name)
		if err != nil {
			return 0, err
		}
		size += info.Size()
	}
	advance := o.Progress("reading", size)
	for i, name := range o.Files {
		f := &fileReader{
			Options: o, index: i, rows: rows, latest: time.Now().Add(futureSlack).UnixMilli(),
			times:   timeReader{zone: o.Zone, order: o.DateOrder},
			numbers: numberReader{decimal: map[string]byte{"point": '.', "comma": ','}[o.Decimal]},
			folds:   folds{},
		}
		if err := f.read(ctx, advance); err != nil {
			return 0, fmt.Errorf("%s: %w", name, err)
		}
		notes += f.table.notes
	}
	if rows.total == 0 {
		return 0, errors.New("the files have no rows")
	}
	return notes, nil
}

// fileReader turns the text of one file into rows.
type fileReader struct {
	*Options
	index   int
	table   *table
	rows    *sorter
	latest  int64
	times   timeReader
	numbers numberReader
	folds   folds
	// These are of the last row.
	current      *series
	lastTimeText string
	lastTime     instant
}

func (f *fileReader) read(ctx context.Context, advance func(int64)) (err error) {
	if f.table, err = openTable(ctx, f.Files[f.index], f.Options, advance); err != nil {
		return err
	}
	defer f.table.close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// One goroutine cuts the text into cells while this one reads them.
	ahead := make(chan []cells, 4)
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

func (f *fileReader) add(c cells) (err error) {
	// Where many machines share a file, a time usually repeats.
	when := f.lastTime
	if c.time != f.lastTimeText || c.time == "" {
		if when, err = f.times.read(c.time); err != nil {
			return err
		}
		f.lastTimeText, f.lastTime = c.time, when
	}
	if when.at <= 0 || when.at > f.latest {
		return fmt.Errorf("time %.40q is %s, which is not between 1970 and now: check --time-column and --timezone", c.time, formatTime(when.at))
	}
	r := row{time: when.at, origin: newOrigin(f.index, c.line)}
	if r.value, err = f.numbers.read(c.value); err != nil {
		return err
	}
	if f.table.machine < 0 {
		c.machine = f.Machine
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

// lookAhead reads the file a second time, for dates and numbers that settle what a row leaves
// open. Whatever goes wrong here, the row stays ambiguous and is reported as that.
func (f *fileReader) lookAhead(ctx context.Context, open cells) {
	undecided := func() (date, number bool) {
		_, timeErr := f.times.read(open.time)
		_, numberErr := f.numbers.read(open.value)
		return errors.Is(timeErr, errUndecided), errors.Is(numberErr, errUndecided)
	}
	date, number := undecided()
	if info, err := f.table.file.Stat(); err == nil && info.Mode().IsRegular() {
		if again, err := openTable(ctx, f.Files[f.index], f.Options, func(int64) {}); err == nil {
			defer again.close()
			for date && f.times.order == "" || number && f.numbers.decimal == 0 {
				c, err := again.next()
				if err != nil {
					break
				}
				// Reading a cell that has only one meaning teaches the reader.
				if date && f.times.order == "" {
					_, _ = f.times.read(c.time)
				}
				_, _ = f.numbers.read(c.value)
			}
		}
	}
	// Where commas separate the cells, 1.234 is no thousand.
	if f.table.separator == ',' && f.numbers.decimal == 0 && !strings.Contains(open.value, ",") && number {
		f.numbers.decimal = '.'
	}
}
