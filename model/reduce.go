package model

import (
	"fmt"
	"slices"
	"strings"
)

// Over says how one source's readings in a bucket become one figure.
type Over uint8

// The reductions over time. The zero value is the default.
const (
	OverAvg Over = iota
	OverSum
	OverCount
	OverMin
	OverMax
	OverLast
)

// Across says how the figures of a group's sources become one.
type Across uint8

// The reductions across sources. The zero value is the default.
const (
	AcrossSum Across = iota
	AcrossAvg
	AcrossCount
	AcrossMin
	AcrossMax
)

var (
	overNames   = []string{"avg", "sum", "count", "min", "max", "last"}
	acrossNames = []string{"sum", "avg", "count", "min", "max"}
)

func (o Over) String() string   { return overNames[o] }
func (a Across) String() string { return acrossNames[a] }

// ParseOver returns the reduction with the given name, or the default for "".
func ParseOver(name string) (Over, error) {
	i, err := parseReduction("over", name, overNames)
	return Over(i), err
}

// ParseAcross returns the reduction with the given name, or the default for "".
func ParseAcross(name string) (Across, error) {
	i, err := parseReduction("across", name, acrossNames)
	return Across(i), err
}

func parseReduction(parameter, name string, names []string) (int, error) {
	if name == "" {
		return 0, nil
	}
	i := slices.Index(names, name)
	if i < 0 {
		return 0, fmt.Errorf("%s is %q; use one of %s", parameter, name, strings.Join(names, ", "))
	}
	return i, nil
}

// Sums tells whether readings are added up.
func (o Over) Sums() bool { return o == OverSum || o == OverAvg }

// Sums tells whether the sources' figures are added up.
func (a Across) Sums() bool { return a == AcrossSum || a == AcrossAvg }

// Picks tells whether the result is the figure of one source.
func (a Across) Picks() bool { return a == AcrossMin || a == AcrossMax }
