package promapi

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/query/expr"
)

const (
	root = "/api/v1/"
	// lineParameter is for clients that can add a parameter to a data source, but no path.
	lineParameter = "lacuna"
)

// Paths returns where the API lies. All but one begin with the name of an [expr.Line].
func Paths() []string {
	paths := []string{root}
	for _, line := range expr.Lines {
		paths = append(paths, "/"+string(line)+root)
	}
	return paths
}

// Probe returns the path of Prometheus's probe of some name, beside one of [Paths].
func Probe(under, name string) string { return strings.TrimSuffix(under, root) + "/-/" + name }

// Serves tells whether a path is one of the API's.
func Serves(path string) bool {
	return slices.ContainsFunc(Paths(), func(under string) bool { return strings.HasPrefix(path, under) })
}

// line returns the one that a request's address chooses, if any.
func (f *form) line(r *http.Request) expr.Line {
	before, _, _ := strings.Cut(r.URL.Path, root)
	byPath, given := strings.TrimPrefix(before, "/"), f.Get(lineParameter)
	switch {
	case given == "":
	case !slices.Contains(expr.Lines, expr.Line(given)):
		f.fail("%s=%.60q is not known: give certain, possible or observed", lineParameter, given)
	case byPath != "" && byPath != given:
		f.fail("the address asks for both %s and %s: leave one out", byPath, given)
	}
	return expr.Line(cmp.Or(byPath, given))
}
