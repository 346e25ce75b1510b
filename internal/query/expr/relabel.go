package expr

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/wire"
)

// maxLabelBytes bounds the arguments of label_replace and label_join, and the values that they make.
// Nested calls would otherwise double a label each time.
const maxLabelBytes = 1 << 10

// relabel is label_replace or label_join.
func (c *compiler) relabel(e *parser.Call, s scope) node {
	var texts []string
	for _, argument := range e.Args[1:] {
		texts = append(texts, Unwrap(argument).(*parser.StringLiteral).Val)
	}
	target := texts[0]
	switch all := strings.Join(texts, " "); {
	case len(all) > maxLabelBytes:
		return c.fail(wire.TooLargef("the texts of %s have %d bytes, limit %d", e.Func.Name, len(all), maxLabelBytes))
	case target == "" || target == VariantLabel || !utf8.ValidString(all):
		return c.fail(wire.Invalidf("%s cannot set the label %.60q: choose another name, in UTF-8",
			e.Func.Name, target))
	}
	value, cost, sources := joining(texts[1], texts[2:]), len(texts), texts[2:]
	keeps := func(labels.Labels) bool { return false } // the label as it is
	if e.Func.Name == "label_replace" {
		pattern, err := c.pattern(texts[3])
		if err != nil {
			return c.fail(err)
		}
		value, cost = replacing(target, texts[1], texts[2], pattern), len(texts[3])
		sources, keeps = texts[2:3], func(set labels.Labels) bool { return !pattern.MatchString(set.Get(texts[2])) }
	}
	return c.columns(e.Args[0], s).then(func(v vector) (vector, error) {
		if err := c.hold(c.held + int64(len(v))*2*maxLabelBytes); err != nil {
			return nil, err
		}
		if err := c.inRuns(len(v), labelPoints+8*cost, func(from, to int) error {
			for i := from; i < to; i++ {
				text := value(v[i].Labels)
				if len(text) > maxLabelBytes {
					return wire.TooLargef("%s makes a label of %d bytes, limit %d",
						e.Func.Name, len(text), maxLabelBytes)
				}
				if u := v[i].unseen; u != nil && slices.ContainsFunc(sources, u.open.Has) {
					text, v[i].unseen = "", opening(u.open.Or(points.Only(target)), u.most)
				} else if u != nil && keeps(v[i].Labels) {
					v[i].unseen = opening(u.open, u.most)
				} else if u != nil {
					v[i].unseen = opening(u.open.Without(target), u.most)
				}
				v[i].Labels = labels.NewBuilder(v[i].Labels).Set(target, text).Labels()
			}
			return nil
		}); err != nil {
			return nil, err
		}
		return v.merged()
	})
}

// pattern compiles a regular expression, within the limits of a matcher's.
func (e *evaluation) pattern(text string) (*regexp.Regexp, error) {
	var set catalog.MatcherSet
	var pattern *regexp.Regexp
	_, err := set.New(labels.MatchRegexp, "", text)
	if err == nil {
		if err := memory.Grow(e.ctx, set.Memory()); err != nil {
			return nil, err
		}
		pattern, err = regexp.Compile("^(?s:" + text + ")$")
	}
	if err != nil {
		return nil, wire.Invalidf("the regular expression of label_replace is refused: %.200s", err.Error())
	}
	return pattern, nil
}

func replacing(target, replacement, source string, pattern *regexp.Regexp) func(labels.Labels) string {
	return func(set labels.Labels) string {
		text := set.Get(source)
		if match := pattern.FindStringSubmatchIndex(text); match != nil {
			return string(pattern.ExpandString(nil, replacement, text, match))
		}
		return set.Get(target)
	}
}

func joining(separator string, sources []string) func(labels.Labels) string {
	return func(set labels.Labels) string {
		values := make([]string, len(sources))
		for i, name := range sources {
			values[i] = set.Get(name)
		}
		return strings.Join(values, separator)
	}
}
