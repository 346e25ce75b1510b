package model

// TallyParts are the reductions whose cells make a [Tally].
var TallyParts = [3]Across{AcrossSum, AcrossMin, AcrossMax}

// Tally is the cells of the same sources for the [TallyParts]. They serve every [Across].
type Tally [len(TallyParts)]Cell

// Cell returns the cell for one reduction.
func (t *Tally) Cell(a Across) Cell {
	c := t[a.tallyPart()]
	if a != AcrossSum {
		c.Least, c.Greatest = t[1].Least, t[1].Greatest
	}
	return c
}

func (a Across) tallyPart() int { return max(int(a)-int(AcrossMin)+1, 0) }

// MaxTallies is the most tallies that are packed together.
const MaxTallies = 24

// Tallies is up to [MaxTallies] tallies, packed without loss. Each section has one part of every tally, so that a
// reduction reads only what it needs.
type Tallies struct {
	ends [tallySections]uint32
	data []byte
}

const (
	countSection    = 0
	figureSections  = 1                                // one for each of the TallyParts
	optionalSection = figureSections + len(TallyParts) // for AcrossSum, and then one for the others
	tallySections   = optionalSection + 2
)

// With returns a copy that has other tallies from some place on.
func (p *Tallies) With(first int, tallies []Tally) (q Tallies) {
	var parts [len(TallyParts)][MaxTallies]Cell
	for k, a := range TallyParts {
		p.Cells(parts[k][:], 0, a)
		for i := range tallies {
			parts[k][first+i] = tallies[i][k]
		}
	}
	var room [4 << 10]byte
	b := room[:0]
	for section := range q.ends {
		for i := range MaxTallies {
			switch {
			case section == countSection:
				b = parts[0][i].appendCounts(b)
			case section < optionalSection:
				b = parts[section-figureSections][i].appendFigures(b)
			default:
				b = parts[section-optionalSection][i].appendOptional(b)
			}
		}
		q.ends[section] = uint32(len(b))
	}
	q.data = append([]byte(nil), b...)
	return q
}

// Cells sets cells to those for one reduction, from some place on.
func (p *Tallies) Cells(cells []Cell, first int, a Across) {
	if clear(cells); p.data == nil {
		return
	}
	counts, figures := cellReader{b: p.data}, cellReader{b: p.data[p.ends[figureSections+a.tallyPart()-1]:]}
	optional := cellReader{b: p.data[p.ends[optionalSection-1]:]}
	if a != AcrossSum {
		optional.b = p.data[p.ends[optionalSection]:]
	}
	var passed Cell
	for i := -first; i < len(cells); i++ {
		c := &passed
		if i >= 0 {
			c = &cells[i]
		}
		counts.counts(c)
		figures.figures(c)
		optional.optional(c)
	}
}

// Size returns the bytes that the tallies hold outside the struct.
func (p *Tallies) Size() int { return cap(p.data) }
