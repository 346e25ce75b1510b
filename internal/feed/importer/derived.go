package importer

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// No list has every name for a total. So each machine's first figures are compared with those of the others at the same times.

const (
	// figuresCompared is how many of a machine's figures are, and mostCompared how many of all machines with plain names.
	figuresCompared = 32
	mostCompared    = 1 << 18
	// matchesNeeded is how many different figures under a plain name must equal a total.
	matchesNeeded = 3
)

var (
	namesMost  = regexp.MustCompile(`\bM(?i:ax(imum)?)\b`)
	namesLeast = regexp.MustCompile(`\bM(?i:in(imum)?)\b`)
	namesMean  = regexp.MustCompile(`(?i)avg|average|mean`)

	errEnough = errors.New("enough rows")
)

// suspect is a machine of the files whose rows could be derived from those of others.
type suspect struct {
	*series
	given string
	kind  nameKind
	// isOutermost is set for the first and the last machine of the files.
	isOutermost bool
	// figures are its first rows whose values differ from the one before.
	figures []row
}

// peers sums up the values of one time.
type peers struct {
	sum            float64
	count, nonzero int
	// least and most have two values each, so that one machine can be left out.
	least, most [2]float64
}

func (p *peers) add(v float64) {
	if p.count == 0 {
		p.least, p.most = [2]float64{math.Inf(1), math.Inf(1)}, [2]float64{math.Inf(-1), math.Inf(-1)}
	}
	p.least = [2]float64{min(v, p.least[0]), min(max(v, p.least[0]), p.least[1])}
	p.most = [2]float64{max(v, p.most[0]), max(min(v, p.most[0]), p.most[1])}
	if p.sum, p.count = p.sum+v, p.count+1; v != 0 {
		p.nonzero++
	}
}

func (p peers) without(v float64) peers {
	if v == p.least[0] {
		p.least[0] = p.least[1]
	}
	if v == p.most[0] {
		p.most[0] = p.most[1]
	}
	if p.sum, p.count = p.sum-v, p.count-1; v != 0 {
		p.nonzero--
	}
	return p
}

// hasSum and hasMean allow for each value's having been rounded to a unit.
func (p peers) hasSum(v, unit float64) bool {
	return math.Abs(v-p.sum) <= min(unit*float64(p.count+1)/2, math.Abs(v)/50)+math.Abs(v)*1e-6
}

func (p peers) hasMean(v, unit float64) bool {
	return math.Abs(v-p.sum/float64(p.count)) <= min(unit, (p.most[0]-p.least[0])/20)+math.Abs(v)*1e-9
}

// confirmMachines stops at a machine whose rows may be a total or a mean of the others.
func (in *input) confirmMachines(o *Options, rows *sorter) error {
	suspects, err := in.suspects(o, rows)
	if err != nil {
		return err
	}
	byTime, err := peersOf(suspects, rows)
	if err != nil {
		return err
	}
	var mostRows int64
	for _, one := range rows.series {
		mostRows = max(mostRows, one.rowCount())
	}
	for _, s := range suspects {
		if why := s.doubt(byTime, mostRows); why != "" {
			first, told := s.figures[0].origin, s.given+"="+s.machine
			return ask("%s: line %d: %.60q may be a machine or a total, since %s: take its rows out, or if it is a machine give --machine-name %q",
				o.Files[first.file()], first.line(), s.given, why, told).answer("it is a machine", "--machine-name", told)
		}
	}
	return nil
}

// suspects leaves out the machines that an option names, and those that are numbered like another.
func (in *input) suspects(o *Options, rows *sorter) (found []*suspect, err error) {
	alike := map[string]int{}
	for _, one := range rows.series {
		alike[digits.ReplaceAllString(one.machine, "0")]++
	}
	for i, one := range rows.series {
		s := &suspect{series: one, given: in.names.given[one.machine], isOutermost: i == 0 || i == len(rows.series)-1}
		for _, part := range strings.SplitN(s.given, "/", len(o.MachineColumns)) {
			s.kind = max(s.kind, min(kindOfName(part, nil), doubtfulName))
		}
		_, isStated := o.Naming.Name(s.given)
		if isStated || len(rows.series) == 1 ||
			s.kind == plainName && (alike[digits.ReplaceAllString(one.machine, "0")] > 1 || len(found)*figuresCompared >= mostCompared) {
			continue
		}
		err := eachFigure(rows, one, func(r row) bool {
			if n := len(s.figures); n == 0 || s.figures[n-1].value != r.value {
				s.figures = append(s.figures, r)
			}
			return len(s.figures) < figuresCompared
		})
		if err != nil {
			return nil, err
		}
		if s.figures != nil {
			found = append(found, s)
		}
	}
	return found, nil
}

// eachFigure visits a machine's first value for each time, for as long as visit wants.
func eachFigure(rows *sorter, of *series, visit func(row) (more bool)) error {
	var last int64
	err := rows.each(of, func(r row) error {
		if r.empty() || r.time == last {
			return nil
		}
		if last = r.time; !visit(r) {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// moment is a time in one file.
type moment struct {
	file int
	time int64
}

func momentOf(r row) moment { return moment{r.origin.file(), r.time} }

// peersOf sums up all machines but the doubtful ones, at the times of the suspects' figures.
func peersOf(suspects []*suspect, rows *sorter) (map[moment]*peers, error) {
	byTime, latest := map[moment]*peers{}, int64(0)
	isDoubtful := map[*series]bool{}
	for _, s := range suspects {
		isDoubtful[s.series] = s.kind == doubtfulName
		for _, r := range s.figures {
			byTime[momentOf(r)], latest = &peers{}, max(latest, r.time)
		}
	}
	for _, one := range rows.series {
		if len(suspects) == 0 || isDoubtful[one] {
			continue
		}
		err := eachFigure(rows, one, func(r row) bool {
			if p := byTime[momentOf(r)]; p != nil {
				p.add(r.value)
			}
			return r.time < latest
		})
		if err != nil {
			return nil, err
		}
	}
	return byTime, nil
}

// doubt tells why the rows may be no machine's, if they may. No machine has more than mostRows.
func (s *suspect) doubt(byTime map[moment]*peers, mostRows int64) string {
	if s.kind == doubtfulName {
		// A few rows may sum up days, and a name in several parts may be that of some of the machines.
		if 2*s.rowCount() > mostRows && !strings.ContainsAny(s.given, " /") && s.beliesName(byTime) {
			return ""
		}
		return "its name fits both"
	}
	needed := matchesNeeded
	if s.kind == likelyHost {
		needed = 1
	}
	sums, means := map[float64]bool{}, map[float64]bool{}
	var compared, matched int
	for _, r := range s.figures {
		others, unit := byTime[momentOf(r)].without(r.value), lastPlace(r.value)
		if others.nonzero < 2 {
			continue
		}
		switch compared++; {
		case others.hasSum(r.value, unit):
			sums[r.value], matched = true, matched+1
		case others.least[0] < others.most[0] && others.hasMean(r.value, unit) && (s.isOutermost || s.kind == likelyHost):
			means[r.value], matched = true, matched+1
		}
	}
	switch {
	case matched < compared-compared/8: // a machine may lack a row
	case len(sums) >= needed:
		return "its values are the sums of the others"
	case len(means) >= needed:
		return "its values are the means of the others"
	}
	return ""
}

// beliesName tells whether most figures cannot be what the name says, even if the file lacks some machines.
func (s *suspect) beliesName(byTime map[moment]*peers) bool {
	unfit := 0
	for _, r := range s.figures {
		p, v, unit := byTime[momentOf(r)], r.value, lastPlace(r.value)
		// A bare word may stand for a weighted mean.
		fits := p.hasMean(v, unit) || len(wordsOfName(s.given)) == 1 && p.least[0]-unit/2 <= v && v <= p.most[0]+unit/2
		switch {
		case namesMost.MatchString(s.given):
			fits = v >= p.most[0]-unit/2
		case namesLeast.MatchString(s.given):
			fits = v <= p.least[0]+unit/2
		case figureWord.MatchString(strings.TrimSuffix(s.given, ":")):
			fits = true
		case !namesMean.MatchString(s.given):
			fits = fits || p.hasSum(v, unit) || math.Abs(v) > math.Abs(p.sum)
		}
		if p.count > 0 && !fits {
			unfit++
		}
	}
	return 2*unfit > len(s.figures)
}

// lastPlace returns what the last decimal of a value counts.
func lastPlace(v float64) float64 {
	_, decimals, _ := strings.Cut(strconv.FormatFloat(v, 'f', -1, 64), ".")
	return math.Pow10(-len(decimals))
}
