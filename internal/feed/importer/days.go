package importer

import (
	"errors"

	"github.com/lacuna-archive/lacuna/model"
)

// days finds the day of rows that have only a time of day, from their order. Its times are all on the first day.
type days struct {
	first, last int64
	// inOrder is set if all rows are known to come oldest first, as sysstat's do.
	inOrder, passedMidnight bool
	machines                map[string]*clock
}

// clock follows the rows of one machine.
type clock struct {
	last int64
	days int
	// wentBack is set after any step back, and leapt after a step forward of over half a day.
	wentBack, leapt bool
}

var errDayUnknown = errors.New("the rows have only times of day, and their order does not tell on which day this one is: " +
	"put the date in each row, or sort each machine's rows oldest first and import each day with its own --date")

// of returns how many days after the first a machine's next row is.
func (d *days) of(machine string, at int64) (int, error) {
	if d.inOrder {
		machine = ""
	}
	c := d.machines[machine]
	if c == nil {
		if d.machines == nil {
			d.first, d.machines = at, map[string]*clock{}
		}
		// A machine begins on the first day, unless it may as well have joined after a midnight.
		mayHaveJoined := d.passedMidnight && (at > d.first+model.Hour || (at-d.last+model.Day)%model.Day <= model.Hour)
		if at < d.first-model.Hour || mayHaveJoined {
			return 0, errDayUnknown
		}
		c = &clock{last: at}
		d.machines[machine] = c
	}
	step := at - c.last
	c.last, d.last = at, at
	c.wentBack, c.leapt = c.wentBack || step < 0, c.leapt || step > model.Day/2
	isMidnight := step < -model.Hour // further than clocks are ever put back
	if !d.inOrder && (isMidnight && step > -model.Day/2 || c.wentBack && c.leapt) {
		return 0, errDayUnknown
	}
	if isMidnight {
		c.days, d.passedMidnight = c.days+1, true
	}
	return c.days, nil
}
