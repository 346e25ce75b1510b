package model

// TallyParts are the reductions whose cells make a [Tally].
var TallyParts = [3]Across{AcrossSum, AcrossMin, AcrossMax}

// Tally is the cell of some sources for every [Across] at once, in less room than the three cells
// that it is made of.
type Tally struct {
	sum             Cell
	min, max        figures
	least, greatest float64 // of the optional sources
}

// figures are the parts of a cell that combine the sources' figures.
type figures struct{ exact, observed, lower, upper float64 }

func (c *Cell) figures() figures { return figures{c.Exact, c.Observed, c.Lower, c.Upper} }

func (c *Cell) setFigures(f *figures) {
	c.Exact, c.Observed, c.Lower, c.Upper = f.exact, f.observed, f.lower, f.upper
}

// NewTally joins the cells of the same sources for the [TallyParts].
func NewTally(sum, least, greatest *Cell) Tally {
	return Tally{sum: *sum, min: least.figures(), max: greatest.figures(), least: least.Least, greatest: least.Greatest}
}

// Cell returns the cell for one reduction.
func (t *Tally) Cell(a Across) Cell {
	c := t.sum
	switch a {
	case AcrossSum:
		return c
	case AcrossMin:
		c.setFigures(&t.min)
	case AcrossMax:
		c.setFigures(&t.max)
	}
	c.Least, c.Greatest = t.least, t.greatest
	return c
}
