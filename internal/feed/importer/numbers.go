package importer

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// errUndecided marks a date or number that only the rest of its file, or an option, can settle.
var errUndecided = errors.New("is ambiguous")

// numberReader reads the values of one file, which all have the same decimal sign.
type numberReader struct {
	// decimal is '.' or ',', or zero while that is not known.
	decimal byte
}

// decimalSigns has them by the names that [Options.Decimal] takes.
var decimalSigns = map[string]byte{"point": '.', "comma": ','}

var (
	noValue = map[string]bool{
		"": true, "-": true, "--": true, "–": true, "—": true, "?": true, `\n`: true,
		"na": true, "n/a": true, "#n/a": true, "nan": true, "-nan": true, "+nan": true, "null": true, "nil": true, "none": true,
	}
	numberSpelling = strings.NewReplacer("−", "-", " ", "_", "\u00a0", "_", "\u202f", "_", "\u2009", "_", "'", "_", "’",
		"_")
	// These match a number whose decimal sign is a point, and one whose sign is a comma.
	pointNumber = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([,_]\d{3})+|[1-9]\d?(,\d\d)+,\d{3})(\.\d*)?([eE][-+]?\d+)?$`)
	commaNumber = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([._]\d{3})+)(,\d*)?([eE][-+]?\d+)?$`)
	fromPoint   = strings.NewReplacer(",", "", "_", "")
	fromComma   = strings.NewReplacer(".", "", "_", "", ",", ".")
)

// read returns the value of a field, or NaN if it has none.
func (n *numberReader) read(field string) (float64, error) {
	if n.plain(field) {
		if n.decimal == ',' {
			field = strings.Replace(field, ",", ".", 1)
		}
		if v, err := strconv.ParseFloat(field, 64); err == nil {
			return v, nil
		}
	}
	if noValue[strings.ToLower(field)] {
		return math.NaN(), nil
	}
	text := numberSpelling.Replace(strings.TrimSpace(strings.TrimSuffix(field, "%")))
	if inner, ok := strings.CutPrefix(text, "("); ok && strings.HasSuffix(inner, ")") {
		text = "-" + strings.TrimSuffix(inner, ")")
	}
	point, comma := pointNumber.MatchString(text), commaNumber.MatchString(text)
	switch {
	case point && comma && n.decimal == 0 && strings.ContainsAny(text, ".,"):
		return 0, ask("value %.40q %w: "+
			"its sign may set off decimals or thousands, and no other value in the file tells: "+
			"give --decimal point or --decimal comma",
			field, errUndecided).
			answer("decimals follow a point", "--decimal", "point").answer("they follow a comma", "--decimal", "comma")
	case point && n.decimal != ',':
		text = fromPoint.Replace(text)
		if !comma {
			n.decimal = '.'
		}
	case comma && n.decimal != '.':
		text, n.decimal = fromComma.Replace(text), ','
	case point || comma:
		return 0, fmt.Errorf("value %.40q does not fit the decimal sign %q of the other values or of --decimal: "+
			"spell all values one way",
			field, n.decimal)
	default:
		text = ""
	}
	v, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, fmt.Errorf("value %.40q is not a finite number: "+
			"correct it, empty it to leave a gap, or choose another --value-column",
			field)
	}
	return v, nil
}

// plain tells whether a field has only the characters of an ordinary number.
func (n *numberReader) plain(field string) bool {
	for i := range len(field) {
		if c := field[i]; !isDigit(c) && c != '-' && c != 'e' && c != 'E' && (c != n.decimal || c == 0) {
			return false
		}
	}
	return field != ""
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// isNumber tells whether a field could be a value.
func isNumber(field string) bool {
	v, err := new(numberReader).read(field)
	return errors.Is(err, errUndecided) || err == nil && !math.IsNaN(v)
}
