package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/naming"
)

// futureSlack is how far ahead of its clock the archive takes a reading.
const futureSlack = 10 * time.Minute

// input is what reading all the files has shown.
type input struct {
	Skipped
	// metric is the name to take from tables that name one in each row, in metricColumn. others are some of the rest.
	metric, metricColumn string
	others               []string
	names                *names
	// unused are the columns that may name a series, and file is the index of the one being read.
	unused []*unused
	file   int
	// choices are the ways in which tables were read.
	choices []string
	// outsized are the machines that are large enough to be totals, where the figures cannot show whether they are.
	outsized []string
	// open are the questions so far.
	open Questions
}

// readFiles hands every row of the files to the sorter. The input may have open questions.
func readFiles(ctx context.Context, o *Options, site *naming.Site, rows *sorter) (*input, error) {
	o.Zone = cmp.Or(o.Zone, noZone)
	var size int64
	canRepeat := true
	for _, name := range o.Files {
		info, err := os.Stat(name)
		if err != nil {
			return nil, err
		}
		size, canRepeat = size+info.Size(), canRepeat && info.Mode().IsRegular()
	}
	in := &input{metric: o.Metric, names: newNames(site)}
	err := in.read(ctx, o, rows, o.Progress("reading", size))
	if err == nil && rows.total == 0 && len(in.others) == 1 && canRepeat { // all the files have one metric, by another name
		in = &input{metric: in.others[0], names: in.names}
		err = in.read(ctx, o, rows, o.Progress("reading", size))
	}
	switch {
	case err != nil:
	case rows.total > 0:
		if err = cmp.Or(in.open.add(in.confirmOneSeries()), in.open.add(in.confirmMachines(o, rows))); err == nil {
			return in, nil
		}
	case in.others != nil:
		err = fmt.Errorf("the column %q names the metrics %q, and not %q: choose one with --where %s=NAME",
			in.metricColumn, in.others, o.Metric, in.metricColumn)
	case in.Others > 0:
		err = errors.New("every row belongs to another series: check --where and --metric")
	default:
		err = errors.New("the files have no rows")
	}
	return nil, in.open.or(err)
}

func (in *input) read(ctx context.Context, o *Options, rows *sorter, advance func(int64)) error {
	for i, name := range o.Files {
		in.file = i
		f := &fileReader{
			Options: o, index: i, input: in, rows: rows, latest: time.Now().Add(futureSlack).UnixMilli(),
			times:   timeReader{zone: o.Zone, excluded: ordersOtherThan(o.DateOrder)},
			numbers: numberReader{decimal: decimalSigns[o.Decimal]},
			folds:   folds{},
		}
		if err := f.read(ctx, advance); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		in.Notes += f.table.skipped.Notes
		in.Others += f.table.skipped.Others
		in.Short += f.table.skipped.Short
	}
	return nil
}

// appendNew adds what a short list lacks.
func appendNew(list []string, texts ...string) []string {
	const shown = 20
	for _, text := range texts {
		if len(list) < shown && !slices.Contains(list, text) {
			list = append(list, strings.Clone(text))
		}
	}
	return list
}

// fileReader turns the text of one file into rows.
type fileReader struct {
	*Options
	index int
	input *input
	// table belongs to the goroutine that splits it, while that runs.
	table     *table
	separator rune
	rows      *sorter
	latest    int64
	times     timeReader
	numbers   numberReader
	folds     folds
	days      days
	// clockSpellings are those of the times of day so far.
	clockSpellings []spelling
	// These are of the last row.
	current      *series
	machine      string
	under        *layout
	lastTimeText string
	lastTime     instant
}

func (f *fileReader) read(ctx context.Context, advance func(int64)) (err error) {
	if f.table, err = openTable(ctx, f.Files[f.index], f.Options, f.input, advance); err != nil {
		return err
	}
	defer f.table.close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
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
			for f.assume(c, err) {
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
	if f.times.lacksZone {
		_ = f.postpone(askZone(f.IsUsualZone))
	}
	if err := cmp.Or(f.postpone(f.table.cutOff), f.postpone(f.days.confirm(f.Options))); err != nil {
		return err
	}
	return f.folds.resolve(f.rows, f.Zone)
}

// postpone notes an error that is a question about this file, and returns any other.
func (f *fileReader) postpone(err error) error {
	if err == nil || f.input.open.add(fmt.Errorf("%s: %w", f.Files[f.index], err)) == nil {
		return nil
	}
	return err
}

// assume postpones a row's question about the order of dates or the decimal sign, and reads on by its first answer.
// It tells whether err was such a question.
func (f *fileReader) assume(c fields, err error) bool {
	var q *Question
	if !errors.Is(err, errUndecided) || !errors.As(err, &q) {
		return false
	}
	if first := q.Answers[0]; first.Flag == "--decimal" {
		f.numbers.decimal = decimalSigns[first.Value]
	} else {
		f.times.excluded = ordersOtherThan(first.Value)
	}
	return f.postpone(fmt.Errorf("line %d: %w", c.line, err)) == nil
}

func (f *fileReader) add(c fields) (err error) {
	if c.under != f.under {
		f.follow(c.under)
	}
	if c.under.metric >= 0 && c.metric != f.input.metric {
		f.input.Others, f.input.others = f.input.Others+1, appendNew(f.input.others, c.metric)
		return nil
	}
	when, err := f.when(c)
	if err != nil {
		return err
	}
	if when.at > f.latest && noValue[strings.ToLower(c.value)] {
		return nil // its reading is yet to be taken
	}
	if when.at <= 0 || when.at > f.latest && !f.times.lacksZone {
		return fmt.Errorf("time %.40q is %s, which is not between 1970 and now: check --time-column and --timezone", c.time,
			formatTime(when.at))
	}
	r := row{time: when.at, origin: newOrigin(f.index, c.line)}
	if r.value, err = f.numbers.read(c.value); err != nil {
		return err
	}
	if f.current == nil || f.machine != c.machine {
		name, err := f.input.names.of(c.machine, f.Options)
		if err != nil {
			return err
		}
		if f.current, err = f.rows.seriesOf(name); err != nil {
			return err
		}
		f.machine = c.machine
	}
	if f.Zone != noZone && f.Zone != time.UTC && f.folds.hold(f.current, r, when.again) {
		return nil
	}
	return f.rows.add(f.current, r)
}

// follow goes on to the rows under another header or title.
func (f *fileReader) follow(l *layout) {
	f.under, f.lastTimeText = l, ""
	f.times.headed, f.times.checkedHour = l.zone, 0
	f.times.zone = f.Zone
	if f.IsUsualZone && l.zone.text != "" {
		f.times.zone = noZone
	}
	f.times.takesOffsets = len(l.times) > 1 && headsZone(field(l.header, l.times[len(l.times)-1]))
	if l.metric >= 0 {
		f.input.metricColumn = l.header[l.metric]
	}
	var basis []string
	if l.zone.isFixed {
		basis = append(basis, fmt.Sprintf("in %.60q unless they tell", l.zone.text))
	} else if f.Zone != noZone {
		basis = append(basis, fmt.Sprintf("in %s unless they tell", f.Zone))
	}
	if l.date != "" {
		basis = append(basis, fmt.Sprintf("beginning on %.20q", l.date))
	}
	choice := fmt.Sprintf("values from column %s, times from %s", l.called(l.value)[0], strings.Join(l.called(l.times...), " and "))
	if basis != nil {
		choice += " (" + strings.Join(basis, ", ") + ")"
	}
	f.input.choices = appendNew(f.input.choices, choice)
}

// when returns the time of a row.
func (f *fileReader) when(c fields) (when instant, err error) {
	if c.date != "" {
		return f.onItsDay(c)
	}
	// Where many machines share a file, a time usually repeats.
	if c.time == f.lastTimeText && c.time != "" {
		return f.lastTime, nil
	}
	if when, err = f.times.read(c.time); err == nil {
		f.lastTimeText, f.lastTime = c.time, when
	}
	return when, err
}

// onItsDay returns the time of a row that has only a time of day.
func (f *fileReader) onItsDay(c fields) (instant, error) {
	if f.DateOrder == "" && strings.Contains(c.date, "/") {
		f.times.excluded |= yearFirst // sysstat's title has all four digits of a year that comes first
	}
	// The order of the rows is judged by the clock alone, whatever its zone.
	clockOf := func(text string) (int64, error) {
		plain := timeReader{zone: noZone, used: f.clockSpellings, takesOffsets: true}
		text, _ = tidy("2000-01-01 " + text)
		t, err := plain.read(text)
		f.clockSpellings = plain.used
		return t.at, err
	}
	at, err := clockOf(c.time)
	if err == nil {
		f.times.days, err = f.days.of(c, at, clockOf, f.Options)
	}
	if err != nil {
		return instant{}, err
	}
	return f.times.read(c.dated())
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
	table, err := openTable(ctx, f.Files[f.index], f.Options, &input{metric: f.input.metric}, func(int64) {})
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
